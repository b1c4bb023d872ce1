package locate

import (
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"testing"
)

// listSiteGateways returns addresses that start with their site and a slash.
func listSiteGateways(seed int, countsBySite map[string]int) (addresses []string) {
	for site, count := range countsBySite {
		for index := range count {
			addresses = append(addresses, fmt.Sprintf("%s/g%d.cluster%d:7402", site, index, seed))
		}
	}
	return addresses
}

func cutSite(address string) string {
	site, _, _ := strings.Cut(address, "/")
	return site
}

func TestIndexesAreSpreadOverSitesAndBalanced(t *testing.T) {
	for _, test := range []struct {
		countsBySite        map[string]int
		shardCount, maxLoad int
	}{
		{map[string]int{"": 1}, 4, 4}, {map[string]int{"": 2}, 4, 4}, {map[string]int{"a": 8}, 84, 33}, {map[string]int{"": 8}, 16, 7},
		{map[string]int{"": 64}, 84, 5}, {map[string]int{"a": 4, "b": 4}, 84, 33}, {map[string]int{"a": 3, "b": 3, "c": 2}, 84, 42},
		{map[string]int{"a": 4, "b": 4, "c": 4, "d": 4}, 84, 18}, {map[string]int{"a": 7, "b": 1}, 84, 84},
	} {
		for seed := range 50 {
			addresses := listSiteGateways(seed, test.countsBySite)
			assigned, loads := assignIndexes(addresses, cutSite, test.shardCount), map[string]int{}
			for shard, gateways := range assigned {
				sites, distinct := map[string]bool{}, map[string]bool{}
				for _, address := range gateways {
					sites[cutSite(address)], distinct[address] = true, true
					loads[address]++
				}
				if len(distinct) != min(len(addresses), indexReplicaCount) || len(sites) != min(len(test.countsBySite), indexReplicaCount) {
					t.Fatalf("%+v, seed %d: shard %d has the gateways %v", test, seed, shard, gateways)
				}
			}
			if slices.Max(slices.Collect(maps.Values(loads))) > test.maxLoad {
				t.Errorf("%+v, seed %d: the loads are %v", test, seed, loads)
			}
			if slices.Reverse(addresses); !reflect.DeepEqual(assigned, assignIndexes(addresses, cutSite, test.shardCount)) {
				t.Fatalf("%+v, seed %d: the order of the addresses changes the result", test, seed)
			}
		}
	}
}

func TestChangeOfOneGatewayLeavesEveryShardAnIndex(t *testing.T) {
	const shardCount = 84
	for _, countsBySite := range []map[string]int{{"": 9}, {"": 64}, {"a": 3, "b": 3, "c": 3}} {
		for seed := range 50 {
			addresses := slices.Sorted(slices.Values(listSiteGateways(seed, countsBySite)))
			before, after := assignIndexes(addresses, cutSite, shardCount), assignIndexes(addresses[1:], cutSite, shardCount)
			totalMovedCount := 0
			for shard := range before {
				moved := slices.DeleteFunc(slices.Clone(after[shard]), func(address string) bool { return slices.Contains(before[shard], address) })
				if totalMovedCount += len(moved); len(moved) == indexReplicaCount {
					t.Errorf("%v, seed %d: shard %d moved from %v to %v", countsBySite, seed, shard, before[shard], after[shard])
				}
			}
			if totalMovedCount > shardCount*indexReplicaCount/4 {
				t.Errorf("%v, seed %d: %d copies moved; expected at most a quarter", countsBySite, seed, totalMovedCount)
			}
		}
	}
}
