package consensus

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/logstore"
	"github.com/selwyn-commons/holdfast/internal/logstore/store"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
)

const testStoreCount = 5

// testStore is a log store whose address outlives its restarts.
type testStore struct {
	t          testing.TB
	address    string
	filesystem vfs.FS
	directory  string
	store      atomic.Pointer[store.Store]
	mux        atomic.Pointer[link.Mux]
	// refusesCalls leaves the store's announcement in effect, as a call's timeout does.
	refusesCalls atomic.Bool
	// onFence, if set, replaces the handler of a fence.
	onFence atomic.Pointer[func(context.Context)]
}

// Call serves a request to the store.
func (s *testStore) Call(ctx context.Context, request link.Request) (link.Response, error) {
	if onFence := s.onFence.Load(); onFence != nil && request.Method == logstore.FenceMethod.ID {
		(*onFence)(ctx)
		return link.Response{}, ctx.Err()
	}
	if mux := s.mux.Load(); mux != nil && !s.refusesCalls.Load() {
		return mux.Call(ctx, request)
	}
	return link.Response{}, link.Errorf(link.CodeUnavailable, "store %s is stopped", s.address)
}

func (s *testStore) copyDisk() vfs.FS {
	return s.filesystem.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
}

func startStores(stores ...*testStore) {
	for _, s := range stores {
		mux := link.NewMux()
		opened, err := store.Open(store.Options{Directory: s.directory, Filesystem: s.filesystem, Logger: slog.New(slog.DiscardHandler)}, mux)
		testutil.RequireNoError(s.t, err)
		s.store.Store(opened)
		s.mux.Store(mux)
	}
}

func stopStores(stores ...*testStore) {
	for _, s := range stores {
		if s.mux.Swap(nil) != nil {
			s.store.Swap(nil).Close()
		}
	}
}

func wipeStores(stores ...*testStore) {
	stopStores(stores...)
	for _, s := range stores {
		s.filesystem = vfs.NewCrashableMem()
	}
	startStores(stores...)
}

func listStoreAddresses(stores []*testStore) (addresses []string) {
	for _, s := range stores {
		addresses = append(addresses, s.address)
	}
	return addresses
}

// listFilledStores returns the stores that would announce a log of the group.
func (c *testCluster) listFilledStores(groupID uint32) (addresses []string) {
	for _, s := range c.stores {
		if running := s.store.Load(); running != nil && slices.Contains(running.ListFilledGroups(), groupID) {
			addresses = append(addresses, s.address)
		}
	}
	return addresses
}

// changeStores waits until the group has exactly these stores, and they have every applied entry.
func (c *testCluster) changeStores(stores ...*testStore) {
	c.t.Helper()
	addresses := listStoreAddresses(stores)
	testutil.WaitUntil(c.t, fmt.Sprintf("the stores are %v", addresses), func() bool {
		for _, node := range c.nodes {
			if group := node.getGroup(); group != nil {
				group.SetStores(addresses, !c.isProduction)
			}
		}
		leader := c.findLeader()
		return leader != nil && leader.hasReplicaState(func(r *replica) bool {
			applied := r.log.membership
			return r.gate != nil && isSameSet(applied.Stores, addresses) && len(applied.OldStores) == 0 &&
				!slices.ContainsFunc(addresses, func(address string) bool { return r.gate.progress[address].SyncedIndex < r.log.applied.Index })
		})
	})
}
