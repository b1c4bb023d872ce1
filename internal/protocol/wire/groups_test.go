package wire

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"
)

// countAssignments returns each coordinator's number of voters and of preferred leaderships.
func countAssignments(t *rapid.T, directory *Directory) (voterCounts, leaderCounts map[string]int) {
	voterCounts, leaderCounts = map[string]int{}, map[string]int{}
	for _, address := range directory.CoordinatorAddresses {
		voterCounts[address], leaderCounts[address] = 0, 0
	}
	for _, group := range directory.Groups {
		if distinct := slices.Compact(slices.Sorted(slices.Values(group.Voters))); len(distinct) != int(directory.Settings.ReplicaCount) {
			t.Fatalf("voters are %v, expected %d distinct ones", group.Voters, directory.Settings.ReplicaCount)
		}
		leaderCounts[group.Voters[0]]++
		for _, address := range group.Voters {
			voterCounts[address]++
		}
	}
	if len(voterCounts) != len(directory.CoordinatorAddresses) {
		t.Fatalf("voters are %v, expected only %v", voterCounts, directory.CoordinatorAddresses)
	}
	return voterCounts, leaderCounts
}

func computeRange(counts map[string]int) int {
	values := slices.Collect(maps.Values(counts))
	return slices.Max(values) - slices.Min(values)
}

func countMoves(before, after *Directory) (moveCount int) {
	for groupID, group := range after.Groups {
		for _, address := range group.Voters {
			if !slices.Contains(before.Groups[groupID].Voters, address) {
				moveCount++
			}
		}
	}
	return moveCount
}

func TestAssignGroupsBalancesWithFewMoves(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		replicaCount := rapid.SampledFrom([]int{1, 3, 5}).Draw(t, "replicas")
		directory := &Directory{Settings: &Settings{ReplicaCount: uint32(replicaCount), ShardCount: rapid.Uint32Range(1, 64).Draw(t, "shards")}}
		for index := range replicaCount + rapid.IntRange(0, 8).Draw(t, "extra") {
			directory.CoordinatorAddresses = append(directory.CoordinatorAddresses, fmt.Sprint("initial-", index))
		}
		if err := directory.AssignGroups(); err != nil {
			t.Fatal(err)
		}
		for step := range 6 {
			before, added, removed := proto.CloneOf(directory), "", ""
			countsBefore, _ := countAssignments(t, before)
			if rapid.Bool().Draw(t, "adds") {
				added = fmt.Sprint("added-", step)
				directory.CoordinatorAddresses = append(directory.CoordinatorAddresses, added)
			}
			if len(directory.CoordinatorAddresses) > replicaCount && rapid.Bool().Draw(t, "removes") {
				removed = rapid.SampledFrom(before.CoordinatorAddresses).Draw(t, "removed")
				directory.CoordinatorAddresses = slices.DeleteFunc(directory.CoordinatorAddresses, func(address string) bool { return address == removed })
			}
			if err := directory.AssignGroups(); err != nil {
				t.Fatal(err)
			}
			voterCounts, leaderCounts := countAssignments(t, directory)
			if computeRange(voterCounts) > 1 || computeRange(leaderCounts) > 1 {
				t.Fatalf("voter counts are %v and leader counts %v, expected each within 1", voterCounts, leaderCounts)
			}
			// A removal can need more moves, where the coordinators with room already vote in the vacated groups.
			if minimum := max(voterCounts[added], countsBefore[removed]); (added != "" || removed == "") && countMoves(before, directory) != minimum {
				t.Fatalf("%d replicas moved, expected %d", countMoves(before, directory), minimum)
			}
			if members := directory.Groups[RootGroup].ListAddresses(); removed != "" && !slices.Contains(members, removed) {
				t.Fatalf("root members are %v, expected them to keep %s until its release", members, removed)
			}
		}
	})
}
