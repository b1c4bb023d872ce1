package coordinator

import (
	"context"
	"slices"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/coordinator/consensus"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// The root group's leader records in the directory what the servers report about themselves. A silent server keeps its record.

const coordinatorSiteInterval = time.Second

// recordLogStores keeps the standalone stores, and the sites of all stores, in the directory until ctx ends. Otherwise a restore
// that is given a gateway or a backup would not find the former.
func (c *coordinator) recordLogStores(ctx context.Context, root *consensus.Group) {
	for waitForLogStore(ctx, root) && syncutil.Sleep(ctx, syncutil.GetTimeToTick(storeSelectionInterval)) {
		_, state := c.getRoot()
		directory, now := state.Directory, time.Now()
		if !directory.HasCatalogVersion(wire.CatalogVersion5) {
			continue
		}
		change := &wire.UpdateDirectoryRequest{SetSites: map[string]string{}}
		change.AddLogStore, change.RemoveLogStore = c.logStores.CompareStandalone(directory.LogStoreAddresses, directory.ServerSites, now)
		for _, store := range c.logStores.ListAnnouncements(now) {
			if store.Site != directory.GetSite(store.Address) && directory.HasCatalogVersion(wire.CatalogVersion6) &&
				(slices.Contains(directory.GatewayAddresses, store.Address) || slices.Contains(directory.LogStoreAddresses, store.Address)) {
				change.SetSites[store.Address] = store.Site
			}
		}
		if change.AddLogStore != "" || change.RemoveLogStore != "" || len(change.SetSites) > 0 {
			c.recordServers(ctx, change)
		}
	}
}

// recordCoordinatorSites keeps the coordinators' sites in the directory until ctx ends. A changed site moves replicas, so it
// is recorded only while every coordinator answers: none may move from a running coordinator to one that is down.
func (c *coordinator) recordCoordinatorSites(ctx context.Context, root *consensus.Group) {
	for waitForLogStore(ctx, root) && syncutil.Sleep(ctx, syncutil.GetTimeToTick(coordinatorSiteInterval)) {
		_, state := c.getRoot()
		if !state.Directory.HasCatalogVersion(wire.CatalogVersion6) {
			continue
		}
		if sites := c.findChangedSites(ctx, state.Directory); len(sites) > 0 {
			c.recordServers(ctx, &wire.UpdateDirectoryRequest{ExpectedVersion: state.Directory.Version, SetSites: sites})
		}
	}
}

// findChangedSites returns nil if a coordinator does not answer.
func (c *coordinator) findChangedSites(ctx context.Context, directory *wire.Directory) map[string]string {
	sites := map[string]string{}
	for _, address := range directory.CoordinatorAddresses {
		status := c.askForStatus(ctx, address)
		if status == nil {
			return nil
		}
		if status.Site != directory.GetSite(address) {
			sites[address] = status.Site
		}
	}
	return sites
}

func (c *coordinator) recordServers(ctx context.Context, change *wire.UpdateDirectoryRequest) {
	if err := c.proposeToRoot(ctx, &catalogpb.RootCommand{Command: &catalogpb.RootCommand_UpdateDirectory{UpdateDirectory: change}}); err != nil {
		c.config.Logger.Debug("a change of the servers was not recorded", "error", err)
	} else if len(change.SetSites) > 0 {
		c.config.Logger.Info("sites recorded", "sites", change.SetSites)
	}
}
