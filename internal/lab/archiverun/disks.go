package archiverun

import (
	"slices"

	"github.com/selwyn-commons/holdfast/internal/lab/bigcatalog"
	"github.com/selwyn-commons/holdfast/internal/logstore/selection"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// A file with its name takes these measured sizes in a replica and in a log store's snapshot.
const replicaBytesPerFile, snapshotBytesPerFile = 475, 740

// estimateDisks sets Node.DiskBytes from the assignments that the cluster will make. Log stores are chosen by a hash, so some
// get twice the mean.
func (p *Plan) estimateDisks() error {
	directory, err := bigcatalog.NewDirectory(p.listLinkAddresses(RoleCoordinator), p.mapCoordinatorSites(), p.Settings)
	if err != nil {
		return err
	}
	var candidates []selection.Candidate
	for _, node := range p.listNodes(RoleLogStore, RoleGateway) {
		candidates = append(candidates, selection.Candidate{
			Address: node.getAddress(linkPort), Site: node.Site, IsStandalone: node.Role == RoleLogStore, Health: selection.Settled,
		})
	}
	filesPerShard := int64(p.FileCount / p.Settings.ShardCount)
	for shard := range p.Settings.ShardCount {
		groupID := wire.GetShardGroup(shard)
		voters := directory.Groups[groupID].Voters
		stores := selection.ChooseStores(selection.Group{ID: groupID, Voters: voters, PrimarySite: directory.FindMajoritySite(voters)}, candidates)
		for index, node := range p.Nodes {
			if address := node.getAddress(linkPort); slices.Contains(voters, address) {
				p.Nodes[index].DiskBytes += filesPerShard * replicaBytesPerFile
			} else if slices.Contains(stores, address) {
				p.Nodes[index].DiskBytes += filesPerShard * snapshotBytesPerFile
			}
		}
	}
	return nil
}

func (p *Plan) findFullestHost() (host string, diskBytes int64) {
	bytesByHost := map[string]int64{}
	for _, node := range p.Nodes {
		if bytesByHost[node.Host] += node.DiskBytes; bytesByHost[node.Host] > diskBytes {
			host, diskBytes = node.Host, bytesByHost[node.Host]
		}
	}
	return host, diskBytes
}
