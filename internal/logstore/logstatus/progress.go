package logstatus

// StoreProgress is the state of one store in the groups that have a leader.
type StoreProgress struct {
	// LaggingCount is the number of groups that cannot count on the store yet.
	LaggingCount int
	// IsFilling is true while one of them sends a snapshot. SyncedIndexSum grows while they send entries.
	IsFilling      bool
	SyncedIndexSum uint64
	// HasAllLeaders is true if the leader of every group has answered.
	HasAllLeaders bool
}

// GetStoreProgress returns the progress of the store at address.
func (views Views) GetStoreProgress(address string) (progress StoreProgress) {
	groupCount, hasLeader := uint32(1), map[uint32]bool{}
	for _, view := range views {
		groupCount = max(groupCount, view.GetGroupCount())
		for _, replica := range view.GetReplicas() {
			if replica.IsLeader {
				hasLeader[replica.GroupId] = true
			}
			for _, store := range replica.Stores {
				if replica.IsLeader && store.Address == address && !store.IsLeaving && (store.Error != "" || store.IsFilling || store.IsLagging || store.SyncedIndex == 0) {
					progress.LaggingCount++
					progress.IsFilling = progress.IsFilling || store.IsFilling
					progress.SyncedIndexSum += store.SyncedIndex
				}
			}
		}
	}
	progress.HasAllLeaders = len(hasLeader) >= int(groupCount)
	return progress
}
