package recovery

import (
	"fmt"
	"maps"
	"slices"
)

// listSuccessors returns the stores that the relocations of stores name, directly or through further relocations.
func (r reports) listSuccessors(stores []string) []string {
	all := listDistinct(stores)
	count := len(all)
	for index := 0; index < len(all); index++ {
		all = listDistinct(all, r.stores[all[index]].GetRelocation().GetStores())
	}
	return all[count:]
}

// checkRelocations refuses a winner that lacks an entry which was applied before a retired store deleted its log.
func (r reports) checkRelocations(winner reportedLog) error {
	for _, address := range slices.Sorted(maps.Keys(r.stores)) {
		if relocation := r.stores[address].GetRelocation(); relocation != nil && winner.last.IsBefore(GetEntryID(relocation.Position)) {
			return fmt.Errorf("the log store %s knows that the group has moved to the stores %v, but no voter or log store that answered has entry %d; "+
				"start those stores, or if they are gone, run 'holdfast restore --accept-loss'",
				address, relocation.Stores, relocation.Position.GetIndex())
		}
	}
	return nil
}
