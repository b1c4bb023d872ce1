package names

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/gateway"
	"github.com/selwyn-commons/holdfast/internal/gateway/auth"
	"github.com/selwyn-commons/holdfast/internal/gateway/changeguard"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// maxSharedFenceAge is how long a fence saves other changes their round trip. An older fence only refuses more: the changes of keys
// that were written since, and those that miss its deadline. Operators' commands wait far longer for a gateway that lacks their directory.
const maxSharedFenceAge = 100 * time.Millisecond

// fence is the first step of package changeguard: a shard's count of changes, and its leader's clock.
type fence struct {
	sequence, directoryVersion uint64
	deadline                   changeguard.Deadline
	requestedAt                time.Time
}

// sharedFence is the latest fence of a shard.
type sharedFence struct {
	mutex  sync.Mutex
	latest fence
	// changedNames have had a change since latest arrived, so the shard would refuse their next one.
	changedNames map[Name]struct{}
}

func (f *sharedFence) storeFence(latest fence) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.latest, f.changedNames = latest, map[Name]struct{}{}
}

// findFence returns nil unless the first attempt of a change of name can do without a fence of its own.
func (f *sharedFence) findFence(name Name) *fence {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if _, isChanged := f.changedNames[name]; isChanged || time.Since(f.latest.requestedAt) > maxSharedFenceAge {
		return nil
	}
	return new(f.latest)
}

func (f *sharedFence) markChanged(name Name) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.changedNames != nil {
		f.changedNames[name] = struct{}{}
	}
}

func (s *shard) readFence(ctx context.Context) (*fence, error) {
	log, requestedAt := &wire.ChangeLog{}, time.Now()
	result := s.readValue(ctx, wire.MakeNameKey(wire.NameTable_NAME_TABLE_CHANGE_LOG))
	if _, err := result.decodeInto(log); err != nil {
		return nil, err
	}
	latest := fence{log.Sequence, result.directoryVersion, changeguard.NewDeadline(result.leaderTime), requestedAt}
	s.sharedFence.storeFence(latest)
	return &latest, nil
}

// changeGuard has what a change adds to the steps of package changeguard. Each field may be zero.
type changeGuard struct {
	// firstFence serves the first attempt.
	firstFence *fence
	// disconnectEnd is a result of changeguard.BeginDisconnectWait. The client is checked after it.
	disconnectEnd time.Time
	// check precedes each attempt, and the fence covers any change after it.
	check func() error
}

// prepareAttempt takes the first two steps of package changeguard for a command to shard.
func (s *Store) prepareAttempt(ctx context.Context, shard *shard, guard changeGuard) (used *fence, err error) {
	if used = guard.firstFence; used == nil {
		if used, err = shard.readFence(ctx); err != nil {
			return nil, err
		}
	}
	syncutil.Sleep(ctx, time.Until(guard.disconnectEnd))
	if err = s.checkRequest(ctx, used.directoryVersion); err == nil && guard.check != nil {
		err = guard.check()
	}
	return used, err
}

// checkRequest fails unless the request's client still waits, and its credential is valid at directoryVersion or later.
func (s *Store) checkRequest(ctx context.Context, directoryVersion uint64) error {
	err := changeguard.CheckCredential(ctx, s.getDirectory, directoryVersion)
	if err == nil {
		err = changeguard.CheckClient(ctx)
	}
	if err != nil && !errors.Is(err, auth.ErrInvalidCredential) {
		err = fmt.Errorf("%w: %w", gateway.ErrUnavailable, err)
	}
	return err
}

// sendFenced calls send, with a new fence after the first call, until the leader takes its command in time. When it fails, no command
// of send can still be proposed, unless ctx has ended.
func (s *Store) sendFenced(ctx context.Context, shard *shard, guard changeGuard,
	send func(sequence uint64, deadline *wire.LeaderTime) (*wire.NameResult, error),
) (*wire.NameResult, error) {
	for startedAt := time.Now(); ; guard.firstFence = nil {
		used, err := s.prepareAttempt(ctx, shard, guard)
		if err != nil {
			return nil, err
		}
		result, err := send(used.sequence, used.deadline.LeaderTime)
		if err == nil {
			return result, nil
		}
		if link.GetCode(err) != link.CodeAborted || time.Since(startedAt) > callTimeout {
			used.deadline.WaitForExpiry(ctx)
			return nil, err
		}
	}
}
