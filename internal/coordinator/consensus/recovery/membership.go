package recovery

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// RaftChange is a change of one member's role in Raft.
type RaftChange struct {
	Type    raftpb.ConfChangeType
	Address string
}

func isMember(configuration *Configuration, address string) bool {
	return slices.Contains(configuration.GetVoters(), address) || slices.Contains(configuration.GetLearners(), address)
}

// ListRaftChanges returns the changes from previous to next, in an order that always leaves a voter.
func ListRaftChanges(previous, next *Configuration) (changes []RaftChange) {
	for _, address := range next.Voters {
		if !slices.Contains(previous.Voters, address) {
			changes = append(changes, RaftChange{raftpb.ConfChangeAddNode, address})
		}
	}
	for _, address := range next.Learners {
		if !slices.Contains(previous.Learners, address) {
			changes = append(changes, RaftChange{raftpb.ConfChangeAddLearnerNode, address})
		}
	}
	for _, address := range slices.Concat(previous.Voters, previous.Learners) {
		if !isMember(next, address) {
			changes = append(changes, RaftChange{raftpb.ConfChangeRemoveNode, address})
		}
	}
	return changes
}

// IsRemoved reports whether neither a membership that some replica has applied, nor any later one, includes the replica
// that own describes. Two different memberships with one index come from two bootstraps, so neither is evidence of a removal.
func IsRemoved(address string, own *Answer, applied *Configuration, pending []*Configuration) bool {
	return applied != nil && !isMember(applied, address) && !slices.ContainsFunc(slices.Concat(pending, listConfigurations(own)), func(membership *Configuration) bool {
		return membership.GetIndex() >= applied.Index && isMember(membership, address)
	})
}
