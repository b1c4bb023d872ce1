package coordinator

import (
	"path/filepath"
	"slices"

	"github.com/selwyn-commons/holdfast/internal/cluster/datadirectory"
	"github.com/selwyn-commons/holdfast/internal/coordinator/consensus"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// Another cluster's replica would halt its group here, and its tombstone would make the voters delete their replicas.

const groupsDirectoryName = "groups"

// claimDataDirectory refuses the replicas and tombstones of another cluster.
func claimDataDirectory(config Config) error {
	hasDatabases, hasTombstones, err := consensus.InspectDirectory(filepath.Join(config.DataDirectory, groupsDirectoryName))
	if err != nil {
		return err
	}
	if hasTombstones && !hasDatabases && !datadirectory.IsDirectoryClaimed(config.DataDirectory) {
		return link.Errorf(link.CodeConflict, "data directory %s is that of a removed coordinator of an earlier release, and does not show its cluster; "+
			"it has no replica, so start on an empty one", config.DataDirectory)
	}
	return datadirectory.ClaimDirectory(config.DataDirectory, config.Cluster.Key, hasDatabases || hasTombstones)
}

// checkRemoval refuses a coordinator that other coordinators than those of directory have removed. They may have the same key,
// as a cluster that was restored from this one's backup does.
func (c *coordinator) checkRemoval(directory *wire.Directory) error {
	voters := c.host.ListRemovingVoters(wire.RootGroup)
	isMember := func(address string) bool { return slices.Contains(directory.CoordinatorAddresses, address) }
	if len(voters) == 0 || c.host.GetGroup(wire.RootGroup) != nil || slices.ContainsFunc(voters, isMember) {
		return nil
	}
	return link.Errorf(link.CodeConflict, "coordinator %s was removed from the cluster of %v; start it on an empty data directory", c.config.AdvertiseAddress, voters)
}
