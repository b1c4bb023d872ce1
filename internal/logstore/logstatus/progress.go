package logstatus

// StoreProgress is the state of one store in the groups that have a leader.
type StoreProgress struct {
	// LaggingCount is the number of groups that cannot count on the store yet.
	LaggingCount int
	// IsFilling is true while one of them sends a snapshot. SyncedIndexSum grows while they send entries.
	IsFilling      bool
	SyncedIndexSum uint64
}

// GetStoreProgress returns the progress of the store at address.
func (views Views) GetStoreProgress(address string) (progress StoreProgress) {
	for _, view := range views {
		for _, replica := range view.GetReplicas() {
			for _, store := range replica.Stores {
				if replica.IsLeader && store.Address == address && !store.IsLeaving && (store.Error != "" || store.IsFilling || store.SyncedIndex == 0) {
					progress.LaggingCount++
					progress.IsFilling = progress.IsFilling || store.IsFilling
					progress.SyncedIndexSum += store.SyncedIndex
				}
			}
		}
	}
	return progress
}
