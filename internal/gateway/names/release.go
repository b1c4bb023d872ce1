package names

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// This file removes the references whose names have ended, or never came.

const (
	// releaseInterval is the least time between two batches of released references.
	releaseInterval      = 50 * time.Millisecond
	releaseRetryInterval = 10 * time.Second
	// releaseDelegationTimeout bounds the delay that a silent owner causes.
	releaseDelegationTimeout = 3 * time.Second
)

// replacedReferenceTimeout bounds the delay of a committed write while the shard of the file that it replaced is down.
const replacedReferenceTimeout = 2 * time.Second

// removeReferences removes released references from their files. Once it has succeeded, a file that has lost its last
// name is gone by its hash too.
func (s *Store) removeReferences(ctx context.Context, entries []*wire.FileReference) error {
	const maxConcurrentCalls = 32
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(maxConcurrentCalls)
	for _, entry := range entries {
		calls.Go(func() error { return s.removeUnnamedReferences(ctx, entry, entries) })
	}
	return calls.Wait()
}

// removeUnnamedReferences removes released, and then its file's other references up to the first that has a name. Those belong
// to writes that are interrupted, or that start again. It stops at a reference in batch, whose own removal continues the work.
func (s *Store) removeUnnamedReferences(ctx context.Context, released *wire.FileReference, batch []*wire.FileReference) error {
	fileShard := s.getFileShard(released)
	removeReference := func(reference []byte) (*wire.DeleteFileResponse, error) {
		if err := s.addLostReferences(ctx, fileShard, []*wire.FileReference{released}); err != nil {
			return nil, err
		}
		return callShard(ctx, fileShard, wire.DeleteFile, &wire.DeleteFileRequest{Shard: fileShard.index, FileId: released.FileId, Reference: reference})
	}
	response, err := removeReference(released.Reference)
	// The count excludes the writes that begin later, which could prolong the loop without end.
	for range response.GetReferenceCount() {
		oldest := &wire.FileReference{FileId: released.FileId, Reference: response.GetOldestReference()}
		if len(oldest.Reference) != wire.ReferenceSize || !s.hasCatalogVersion5() ||
			slices.ContainsFunc(batch, func(entry *wire.FileReference) bool { return bytes.Equal(entry.Reference, oldest.Reference) }) {
			break
		}
		command := &wire.AbortReferences{References: []*wire.FileReference{oldest}, IncludesRecent: true}
		if aborted, err := s.abortReferences(ctx, fileShard, wire.GetReferenceShard(oldest.Reference), command); len(aborted) == 0 {
			return err
		}
		response, err = removeReference(oldest.Reference)
	}
	return err
}

// removeOverwrittenReference is removeReplacedReferences for an object that other content has replaced. Like removeReferences it
// ends a file that has no other name, but it does not wait for the gateways.
func (s *Store) removeOverwrittenReference(ctx context.Context, entry *wire.FileReference) {
	ctx, cancel := context.WithTimeout(ctx, replacedReferenceTimeout)
	defer cancel()
	_ = s.removeEndedReferences(ctx, s.getFileShard(entry), []*wire.FileReference{entry}) // The background release repeats the removal.
}

// removeEndedReferences removes references whose names have ended from their files in fileShard, and ends each file that has no other name.
func (s *Store) removeEndedReferences(ctx context.Context, fileShard *shard, entries []*wire.FileReference) error {
	command := &wire.SettleReferences{Removed: entries, ListsRemaining: s.hasCatalogVersion5()}
	result, err := s.settleReferences(ctx, fileShard, command)
	s.removeLeadingUnnamed(ctx, result.GetReferences())
	return err
}

// removeReleasedReferences takes entries of wire.NameTable_NAME_TABLE_RELEASED. Only the expired ones abort other writes of their content:
// the reference of a cancelled write would abort its client's retry.
func (s *Store) removeReleasedReferences(ctx context.Context, fileShard *shard, entries []*wire.FileReference) error {
	var expired, others []*wire.FileReference
	for _, entry := range entries {
		if entry.IsExpired {
			expired = append(expired, entry)
		} else {
			others = append(others, entry)
		}
	}
	if len(others) > 0 {
		if _, err := s.settleReferences(ctx, fileShard, &wire.SettleReferences{Removed: others}); err != nil {
			return err
		}
	}
	if len(expired) == 0 {
		return nil
	}
	return s.removeEndedReferences(ctx, fileShard, expired)
}

// removeLeadingUnnamed removes the references of each file, or the shares of each charge, up to the first that is in use. They belong to
// writes that are interrupted, or that start again. All are in one shard, and each file's are adjacent. After a failure, the sweep removes them.
func (s *Store) removeLeadingUnnamed(ctx context.Context, entries []*wire.FileReference) {
	for len(entries) > 0 {
		groups := map[uint32][]*wire.FileReference{}
		var rest []*wire.FileReference
		for index, entry := range entries {
			if index > 0 && bytes.Equal(entry.FileId, entries[index-1].FileId) {
				rest = append(rest, entry)
			} else if len(entry.Reference) == wire.ReferenceSize {
				nameShardIndex := wire.GetReferenceShard(entry.Reference)
				groups[nameShardIndex] = append(groups[nameShardIndex], entry)
			}
		}
		isRemoved := map[string]bool{}
		for _, nameShardIndex := range slices.Sorted(maps.Keys(groups)) {
			removed, _ := s.removeUnnamed(ctx, groups[nameShardIndex])
			for _, entry := range removed {
				isRemoved[string(entry.FileId)] = true
			}
		}
		entries = slices.DeleteFunc(rest, func(entry *wire.FileReference) bool { return !isRemoved[string(entry.FileId)] })
	}
}

// removeIfUnnamed aborts and removes a reference or a share, unless it is in use. Either way, its write cannot take effect afterwards.
func (s *Store) removeIfUnnamed(ctx context.Context, entry *wire.FileReference) (isRemoved bool, err error) {
	if len(entry.Reference) != wire.ReferenceSize {
		return false, nil
	}
	removed, err := s.removeUnnamed(ctx, []*wire.FileReference{entry})
	return len(removed) > 0, err
}

// removeUnnamed is removeIfUnnamed for entries that all have one file shard and one name shard.
func (s *Store) removeUnnamed(ctx context.Context, entries []*wire.FileReference) (removed []*wire.FileReference, err error) {
	fileShard, command := s.getFileShard(entries[0]), &wire.AbortReferences{References: entries, IncludesRecent: true}
	aborted, err := s.abortReferences(ctx, fileShard, wire.GetReferenceShard(entries[0].Reference), command)
	if len(aborted) == 0 {
		return nil, err
	}
	if _, err := s.settleReferences(ctx, fileShard, &wire.SettleReferences{Removed: aborted}); err != nil {
		return nil, err
	}
	return aborted, nil
}

// abortReferences returns those references of command that may be removed from their files, because they have no name and
// never get one. All are of files in fileShard, and of names in the shard with nameShardIndex.
func (s *Store) abortReferences(ctx context.Context, fileShard *shard, nameShardIndex uint32, command *wire.AbortReferences) ([]*wire.FileReference, error) {
	shards := *s.shards.Load()
	if int(nameShardIndex) >= len(shards) {
		return nil, fmt.Errorf("reference %x names shard %d of %d", command.References[0].Reference, nameShardIndex, len(shards))
	}
	result, err := shards[nameShardIndex].applyCommand(ctx, &wire.NameCommand{Command: &wire.NameCommand_AbortReferences{AbortReferences: command}})
	if err == nil && len(result.References) > 0 {
		err = pinFilesOfLostNames(ctx, shards[nameShardIndex], fileShard, result.References)
	}
	if err != nil {
		return nil, err
	}
	return result.References, nil
}

// removeReplacedReferences lets the caller's next delete of a file's last name end the file. After a failure, the
// references are released in the background.
func (s *Store) removeReplacedReferences(ctx context.Context, entries []*wire.FileReference) {
	ctx, cancel := context.WithTimeout(ctx, replacedReferenceTimeout)
	defer cancel()
	for _, entry := range entries {
		_, _ = s.settleReferences(ctx, s.getFileShard(entry), &wire.SettleReferences{Removed: []*wire.FileReference{entry}})
	}
}

func (s *Store) initializeReleases(shard *shard) {
	shard.releases.Go, shard.releases.Call = s.readers.Go, func([]struct{}) []error { return []error{s.releaseReferences(s.ctx, shard)} }
	shard.releases.LimitRate(releaseInterval, callTimeout)
}

// joinRelease returns the result of a release that begins after the call. That continues if ctx ends.
func (s *shard) joinRelease(ctx context.Context) error {
	if err, ok := s.releases.Load(ctx, struct{}{}); ok {
		return err
	}
	return ctx.Err()
}

// requestRelease prefers the gateway that owns shard, because every release reads the same table and commits to the same shards.
func (s *Store) requestRelease(shard *shard) error {
	if s.config.Files != nil && s.config.Files.DelegateTask(s.ctx, uint64(shard.index), releaseDelegationTimeout, func(ctx context.Context, owner link.Caller) error {
		_, err := wire.ReleaseReferences.Call(ctx, owner, &wire.ShardRequest{Shard: shard.index})
		return err
	}) {
		return nil
	}
	return shard.joinRelease(s.ctx)
}

func (s *Store) releaseOnDemand(shard *shard) {
	var retry <-chan time.Time
	for syncutil.Sleep(s.ctx, releaseInterval) {
		select {
		case <-s.ctx.Done():
			return
		case <-shard.released:
		case <-retry:
		}
		if err := s.requestRelease(shard); err == nil || s.ctx.Err() != nil {
			retry = nil
		} else {
			if retry == nil {
				s.config.Logger.Warn("released references remain; retrying", "shard", shard.index, "error", err)
			}
			retry = time.After(releaseRetryInterval)
		}
	}
}

// serveRelease continues in the background what the leader's timeout or an error leaves.
func (s *Store) serveRelease(ctx context.Context, shard *shard) error {
	err := shard.joinRelease(ctx)
	if err != nil {
		syncutil.Notify(shard.released)
	}
	return err
}

// readReferences returns the oldest entries of a table of references.
func (s *shard) readReferences(ctx context.Context, table wire.NameTable) (entries []*wire.FileReference, hasMore bool, err error) {
	page, err := callShard(ctx, s, wire.ScanNames, &wire.ScanNamesRequest{Shard: s.index, Prefix: wire.MakeNameKey(table), Limit: MaxListEntries})
	for _, value := range page.GetValues() {
		entry := &wire.FileReference{}
		if err := decodeRecord(value, entry); err != nil {
			return nil, false, err
		}
		entries = append(entries, entry)
	}
	return entries, page.GetIsTruncated(), err
}

func (s *Store) settleReferences(ctx context.Context, shard *shard, command *wire.SettleReferences) (*wire.NameResult, error) {
	if err := s.addLostReferences(ctx, shard, command.Removed); err != nil {
		return nil, err
	}
	return shard.applyCommand(ctx, &wire.NameCommand{Command: &wire.NameCommand_SettleReferences{SettleReferences: command}})
}

// releaseReferences removes from their files the references that nameShard has released.
func (s *Store) releaseReferences(ctx context.Context, nameShard *shard) error {
	for {
		entries, hasMore, err := nameShard.readReferences(ctx, wire.NameTable_NAME_TABLE_RELEASED)
		groups := map[*shard][]*wire.FileReference{}
		for _, entry := range entries {
			fileShard := s.getFileShard(entry)
			groups[fileShard] = append(groups[fileShard], entry)
		}
		var removed []*wire.FileReference
		var mutex sync.Mutex
		var commits sync.WaitGroup
		for fileShard, group := range groups {
			commits.Go(func() {
				settleErr := s.removeReleasedReferences(ctx, fileShard, group)
				mutex.Lock()
				defer mutex.Unlock()
				if err = errors.Join(err, settleErr); settleErr == nil {
					removed = append(removed, group...)
				}
			})
		}
		commits.Wait()
		if len(removed) > 0 {
			_, settleErr := s.settleReferences(ctx, nameShard, &wire.SettleReferences{Forgotten: removed})
			err = errors.Join(err, settleErr)
		}
		if err != nil || !hasMore {
			return err
		}
	}
}

// removeLeakedReferences checks each of fileShard's references once, when it is older than cutoff.
func (s *Store) removeLeakedReferences(ctx context.Context, fileShard *shard, cutoff time.Time) error {
	for {
		entries, _, err := fileShard.readReferences(ctx, wire.NameTable_NAME_TABLE_UNCONFIRMED)
		entries = slices.DeleteFunc(entries, func(entry *wire.FileReference) bool {
			return wire.GetReferenceTime(entry.Reference) >= cutoff.UnixMilli()
		})
		if err != nil || len(entries) == 0 {
			return err
		}
		groups := map[uint32][]*wire.FileReference{}
		for _, entry := range entries {
			index := wire.GetReferenceShard(entry.Reference)
			groups[index] = append(groups[index], entry)
		}
		command := &wire.SettleReferences{Confirmed: entries}
		for index, group := range groups {
			aborted, err := s.abortReferences(ctx, fileShard, index, &wire.AbortReferences{BeforeMs: cutoff.UnixMilli(), References: group})
			if err != nil {
				return err
			}
			command.Removed = append(command.Removed, aborted...)
		}
		if _, err := s.settleReferences(ctx, fileShard, command); err != nil {
			return err
		}
	}
}

// pinFilesOfLostNames gives a hash reference to the files of those aborted references that are older than a loss in
// nameShard, because their names may have been acknowledged. An earlier release could record a loss in that shard alone.
func pinFilesOfLostNames(ctx context.Context, nameShard, fileShard *shard, aborted []*wire.FileReference) error {
	status, err := callShard(ctx, nameShard, wire.GetRecoveryStatus, &wire.ShardRequest{Shard: nameShard.index})
	request := &wire.PinFilesRequest{Shard: fileShard.index}
	for _, entry := range aborted {
		if wire.GetReferenceTime(entry.Reference) <= status.GetHistory().GetRollbackTimeMs() {
			request.FileIds = append(request.FileIds, entry.FileId)
		}
	}
	if err == nil && len(request.FileIds) > 0 {
		_, err = callShard(ctx, fileShard, wire.PinFiles, request)
	}
	return err
}
