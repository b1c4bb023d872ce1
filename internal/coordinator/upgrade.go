package coordinator

import (
	"context"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	versionPollInterval = 500 * time.Millisecond
	versionTimeout      = 5 * time.Second
)

// raiseCatalogVersion runs on the root group's leader until the cluster has this program's catalog version, or ctx ends.
func (c *coordinator) raiseCatalogVersion(ctx context.Context) {
	for previousReason := ""; ; {
		// The format version is never above the directory's catalog version, and a restore may leave it below.
		if _, root := c.getRoot(); root.Meta.GetFormatVersion() >= wire.CurrentCatalogVersion {
			return
		}
		if err := c.proposeCatalogVersion(ctx); err == nil {
			c.config.Logger.Info("catalog version raised; earlier releases can no longer run as coordinators", "version", wire.CurrentCatalogVersion)
		} else if ctx.Err() == nil && err.Error() != previousReason {
			previousReason = err.Error()
			c.config.Logger.Info("the catalog version stays until every coordinator runs this release", "reason", err)
		}
		if !syncutil.Sleep(ctx, versionPollInterval) {
			return
		}
	}
}

// proposeCatalogVersion asks every member of the root group, which includes the coordinators that are being removed. One
// that is added or downgraded after the question stops at the command, which it does not know.
func (c *coordinator) proposeCatalogVersion(ctx context.Context) error {
	directory, err := c.readCurrentDirectory(ctx)
	if err != nil {
		return err
	}
	for _, address := range directory.Groups[wire.RootGroup].ListAddresses() {
		if err := c.checkProgramVersion(ctx, address, wire.CurrentCatalogVersion); err != nil {
			return err
		}
	}
	return c.proposeToRoot(ctx, &catalogpb.RootCommand{
		Command: &catalogpb.RootCommand_RaiseCatalogVersion{RaiseCatalogVersion: wire.CurrentCatalogVersion},
	})
}

func (c *coordinator) checkProgramVersion(ctx context.Context, address string, version uint32) error {
	ctx, cancel := context.WithTimeout(ctx, versionTimeout)
	defer cancel()
	return wire.CheckProgramVersion(ctx, c.pool.Get(address), address, version)
}
