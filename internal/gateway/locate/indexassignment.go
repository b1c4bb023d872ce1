package locate

import (
	"cmp"
	"slices"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// indexReplicaCount gateways index each shard, however many there are.
const indexReplicaCount = 3

// indexAssignment has the gateways that index each shard according to one directory, in the order in which this one asks them.
type indexAssignment struct {
	directory *wire.Directory
	addresses [][]string
}

func (s *shard) listIndexGateways() []string {
	r := s.resolver
	directory := r.config.Cluster.GetDirectory()
	r.assignmentMutex.Lock()
	defer r.assignmentMutex.Unlock()
	if r.assignment.addresses == nil || r.assignment.directory != directory {
		assigned := assignIndexes(directory.ListAwaitedGateways(), directory.GetSite, len(r.shards))
		for index, addresses := range assigned {
			first := slices.Index(addresses, r.config.Address)
			if first < 0 {
				first = int(r.registration.IncarnationID / 2 % uint64(max(len(addresses), 1)))
			}
			assigned[index] = slices.Concat(addresses[first:], addresses[:first])
		}
		r.assignment = indexAssignment{directory, assigned}
	}
	return r.assignment.addresses[s.index]
}

// assignIndexes returns the gateways of each shard's index. All gateways compute the same result from a directory.
//
// A shard's copies are in as many sites as possible, and a site's gateways have about equally many. Within those rules, a shard
// has the first gateways in its rendezvous order, so that a change of the gateways moves few copies.
func assignIndexes(addresses []string, getSite func(address string) string, shardCount int) [][]string {
	ranked := make([][]string, shardCount)
	for shard := range ranked {
		ranked[shard] = wire.RankGateways(uint64(shard), addresses)
	}
	// With no capacity, each copy goes to the least loaded gateway. That shows the capacity which each site's gateways need.
	_, loads := placeIndexes(ranked, getSite, nil)
	capacities := map[string]int{}
	for address, load := range loads {
		capacities[getSite(address)] = max(capacities[getSite(address)], load)
	}
	assigned, _ := placeIndexes(ranked, getSite, capacities)
	return assigned
}

// placeIndexes places the first copy of every shard before any second one, so that only a shard's last copy meets full gateways.
func placeIndexes(ranked [][]string, getSite func(string) string, capacitiesBySite map[string]int) (assigned [][]string, loads map[string]int) {
	type candidate struct {
		address                 string
		siteCopyCount, overload int
	}
	assigned, loads = make([][]string, len(ranked)), map[string]int{}
	for range indexReplicaCount {
		for shard, addresses := range ranked {
			var best *candidate
			for _, address := range addresses {
				if slices.Contains(assigned[shard], address) {
					continue
				}
				site := getSite(address)
				next := candidate{address: address, overload: max(0, loads[address]+1-capacitiesBySite[site])}
				for _, other := range assigned[shard] {
					if site != "" && getSite(other) == site {
						next.siteCopyCount++
					}
				}
				if best == nil || cmp.Or(next.siteCopyCount-best.siteCopyCount, next.overload-best.overload) < 0 {
					best = new(next)
				}
			}
			if best != nil {
				assigned[shard] = append(assigned[shard], best.address)
				loads[best.address]++
			}
		}
	}
	return assigned, loads
}
