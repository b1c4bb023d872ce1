package recovery

import (
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/logstore"
	"github.com/selwyn-commons/holdfast/internal/logstore/logstorepb"
)

// Configuration lists a group's voters, learners and stores. The stores of the last one in a log govern, committed or not.
type Configuration = logstorepb.Configuration

// ListStores returns the stores of both of configuration's sets, and then extra, without repetitions.
func ListStores(configuration *Configuration, extra ...string) []string {
	return listDistinct(configuration.GetStores(), configuration.GetOldStores(), extra)
}

// ListUnfillableStores returns the stores that the applied configuration or a pending one has, and the last one does not. Such a store
// may have been emptied since. Filled from the applied state, it would show old disks a current store without its successors.
func ListUnfillableStores(applied *Configuration, pending []*Configuration) (stores []string) {
	configurations := append([]*Configuration{applied}, pending...)
	for _, configuration := range configurations {
		stores = listDistinct(stores, configuration.GetStores())
	}
	return filterAddresses(stores, func(store string) bool { return !slices.Contains(ListStores(getLast(configurations)), store) })
}

func listDistinct(lists ...[]string) (distinct []string) {
	for _, address := range slices.Concat(lists...) {
		if !slices.Contains(distinct, address) {
			distinct = append(distinct, address)
		}
	}
	return distinct
}

func filterAddresses(addresses []string, isKept func(address string) bool) []string {
	return slices.DeleteFunc(slices.Clone(addresses), func(address string) bool { return !isKept(address) })
}

// ComputeQuorumValue returns the highest value that a write quorum, half rounded up, of each of configuration's sets of
// stores has reached. Without stores it is unbounded.
func ComputeQuorumValue(configuration *Configuration, getValue func(store string) uint64) uint64 {
	result := uint64(math.MaxUint64)
	for _, stores := range [][]string{configuration.GetStores(), configuration.GetOldStores()} {
		values := make([]uint64, 0, 3)
		for _, store := range stores {
			values = append(values, getValue(store))
		}
		if slices.Sort(values); len(values) > 0 {
			result = min(result, values[len(values)-logstore.GetWriteQuorum(len(values))])
		}
	}
	return result
}

// HasWriteQuorum reports whether isCounted is true for a write quorum of each of configuration's sets of stores.
func HasWriteQuorum(configuration *Configuration, isCounted func(store string) bool) bool {
	return ComputeQuorumValue(configuration, func(store string) uint64 {
		if isCounted(store) {
			return 1
		}
		return 0
	}) > 0
}

// ComputeDurableIndex returns the index up to which a leader lets entries be applied, or zero. termStartIndex is that of its
// first entry. An earlier term's entry is not enough, even in the same ballot: an uncommitted tail of a term in between
// would win a cold start against stores that end with it.
func ComputeDurableIndex(configuration *Configuration, termStartIndex, commitIndex uint64, getSyncedIndex func(store string) uint64) uint64 {
	index := min(commitIndex, ComputeQuorumValue(configuration, getSyncedIndex))
	if index < termStartIndex {
		return 0
	}
	return index
}

// StoreChange is what a leader knows when it considers a change of stores.
type StoreChange struct {
	// Current is the last configuration in the log. IsApplied is true once it and an entry of the leader's term are applied.
	Current   *Configuration
	IsApplied bool
	Intended  []string
	IsTrial   bool
	// Destroyed has the stores of which an operator has confirmed that they lost their disks.
	Destroyed []string
	// IsFilled reports whether a store has caught up with this leader.
	IsFilled func(store string) bool
}

// Plan returns the next configuration to log, or nil.
func (c StoreChange) Plan() *Configuration {
	next := proto.CloneOf(c.Current)
	next.Index, next.OldStores = 0, nil
	next.IsForced = !HasWriteQuorum(c.Current, func(store string) bool { return c.IsFilled(store) || !slices.Contains(c.Destroyed, store) })
	switch {
	case next.IsForced:
		next.Stores, next.IsTrial = filterAddresses(c.Intended, c.IsFilled), c.IsTrial
	case !c.IsApplied:
		return nil
	case len(c.Current.OldStores) == 0:
		next.Stores, next.IsTrial = c.Intended, c.IsTrial
		isUnchanged := slices.Equal(slices.Sorted(slices.Values(c.Intended)), slices.Sorted(slices.Values(c.Current.Stores))) && c.IsTrial == c.Current.IsTrial
		isUnready := func(store string) bool { return !c.IsFilled(store) && !slices.Contains(c.Current.Stores, store) }
		if isUnchanged || slices.ContainsFunc(c.Intended, isUnready) || !HasWriteQuorum(next, c.IsFilled) {
			return nil
		}
		next.OldStores = c.Current.Stores
	}
	if len(next.Stores) == 0 {
		return nil
	}
	return next
}
