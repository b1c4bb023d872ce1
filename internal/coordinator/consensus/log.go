package consensus

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/base/pebbleutil"
	"github.com/selwyn-commons/holdfast/internal/coordinator/consensus/recovery"
	"github.com/selwyn-commons/holdfast/internal/logstore"
	"github.com/selwyn-commons/holdfast/internal/logstore/logstorepb"
)

const (
	maxCachedEntryBytes = 4 << 20
	// entryOverheadBytes approximates an entry's size without its data.
	entryOverheadBytes = 128
)

// raftLog implements raft.Storage, and belongs to the Raft loop. It describes the log as it will be once the queued
// writes finish. Raft reads an entry from it only after that entry's write has finished.
type raftLog struct {
	db        *pebble.DB
	hardState *raftpb.HardState

	applied    entryID
	membership *logstorepb.Configuration // as of applied; nil in an empty replica
	// pendingMemberships are the memberships in entries after applied.
	pendingMemberships []*logstorepb.Configuration
	ballotStarts       []*logstorepb.Position // as of applied
	// committedIndex is the last entry that is committed and on this disk. Raft has applied it; the state machine may have to wait.
	committedIndex uint64

	compacted, last entryID
	// termStarts has, in order, the first entry of each term, back to one that is not after compacted.
	termStarts []entryID
	// hashes has the chain's hash at compacted and at each later entry. It is zero before the first ballot, and at a seed.
	hashes [][sha256.Size]byte
	// estimatedBytes is the size of the entries after compacted.
	estimatedBytes uint64

	// cachedEntries is a suffix of the log.
	cachedEntries []*raftpb.Entry
	cachedBytes   uint64
	// readsOneEntry lowers the size limit of Entries to zero.
	readsOneEntry bool
}

// logReadError is the panic value with which a failed read leaves Raft, which has no error path for one.
type logReadError struct{ err error }

func loadLog(db *pebble.DB) (*raftLog, error) {
	state, err := readAppliedState(db)
	hardState, compacted := &raftpb.HardState{}, &logstorepb.Position{}
	if err := errors.Join(err, readMessage(db, hardStatePrefix, hardState), readMessage(db, compactedPrefix, compacted)); err != nil {
		return nil, err
	}
	l := &raftLog{
		db: db, hardState: hardState, applied: recovery.GetEntryID(state.Entry), membership: state.Membership,
		compacted: recovery.GetEntryID(compacted), last: recovery.GetEntryID(compacted), termStarts: []entryID{recovery.GetEntryID(compacted)},
	}
	l.ballotStarts, l.hashes = state.BallotStarts, make([][sha256.Size]byte, 1)
	copy(l.hashes[0][:], compacted.Hash)
	var appendErr error
	err = l.scanEntries(l.compacted.Index+1, func(entry *raftpb.Entry) bool {
		appendErr = l.appendEntries([]*raftpb.Entry{entry})
		return appendErr == nil
	})
	if err := errors.Join(err, appendErr); err != nil {
		return nil, err
	}
	if l.applied.Index > l.last.Index {
		return nil, fmt.Errorf("applied index %d is beyond the last log index %d", l.applied.Index, l.last.Index)
	}
	l.committedIndex = l.applied.Index
	return l, nil
}

// getPosition returns the entry at index, which is between compacted and last.
func (l *raftLog) getPosition(index uint64) *logstorepb.Position {
	hash := l.hashes[index-l.compacted.Index]
	return &logstorepb.Position{Term: l.termStarts[l.findTermStart(index)].Term, Index: index, Hash: hash[:]}
}

// hasEntry reports whether entry is in the log, or is the last compacted one.
func (l *raftLog) hasEntry(entry entryID) bool {
	term, err := l.Term(entry.Index)
	return err == nil && term == entry.Term
}

// getMembershipAt returns the membership as of index, which is not before applied.
func (l *raftLog) getMembershipAt(index uint64) *logstorepb.Configuration {
	for _, membership := range slices.Backward(l.pendingMemberships) {
		if membership.Index <= index {
			return membership
		}
	}
	return l.membership
}

// getRaftMembership returns the membership whose voters Raft counts.
func (l *raftLog) getRaftMembership() *logstorepb.Configuration {
	return l.getMembershipAt(l.committedIndex)
}

// getLastMembership returns the membership whose stores govern.
func (l *raftLog) getLastMembership() *logstorepb.Configuration {
	return l.getMembershipAt(l.last.Index)
}

// scanEntries passes the stored entries, starting at index, to visit until it returns false.
func (l *raftLog) scanEntries(index uint64, visit func(*raftpb.Entry) bool) (err error) {
	iterator, err := pebbleutil.NewIterator(l.db, &pebble.IterOptions{LowerBound: makeLogKey(index), UpperBound: []byte{logPrefix + 1}})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, iterator.Close()) }()
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		entry := &raftpb.Entry{}
		if err := proto.Unmarshal(iterator.Value(), entry); err != nil {
			return fmt.Errorf("decoding log entry %d: %w", index, err)
		}
		if entry.GetIndex() != index {
			return fmt.Errorf("log entry has index %d; expected %d", entry.GetIndex(), index)
		}
		if !visit(entry) {
			break
		}
		index++
	}
	return nil
}

func estimateEntryBytes(entry *raftpb.Entry) uint64 {
	return uint64(len(entry.Data)) + entryOverheadBytes
}

// computeCacheCharge lets the cache keep a few entries that exceed its size. The Raft loop would otherwise read such an entry
// from the disk for its apply and for each resend, and send no heartbeat meanwhile.
func computeCacheCharge(entry *raftpb.Entry) uint64 {
	return min(estimateEntryBytes(entry), maxCachedEntryBytes/4)
}

// appendEntries replaces the log from the first of entries onward.
func (l *raftLog) appendEntries(entries []*raftpb.Entry) error {
	if first := entries[0].GetIndex(); first <= l.last.Index {
		l.termStarts = slices.DeleteFunc(l.termStarts, func(start entryID) bool { return start.Index >= first })
		l.pendingMemberships = slices.DeleteFunc(l.pendingMemberships, func(m *logstorepb.Configuration) bool { return m.Index >= first })
		l.cachedEntries, l.cachedBytes = nil, 0
		l.hashes = l.hashes[:first-l.compacted.Index]
	}
	for _, entry := range entries {
		l.last = entryID{Term: entry.GetTerm(), Index: entry.GetIndex()}
		if l.termStarts[len(l.termStarts)-1].Term != l.last.Term {
			l.termStarts = append(l.termStarts, l.last)
		}
		if entry.GetType() == raftpb.EntryConfChange && l.last.Index > l.applied.Index {
			membership, err := decodeMembershipChange(entry)
			if err != nil {
				return err
			}
			l.pendingMemberships = append(l.pendingMemberships, membership)
		}
		// Replicas of an earlier release compacted different entries, so the chain can only begin after all of those.
		var hash [sha256.Size]byte
		if l.last.Term >= recovery.FirstBallot {
			copy(hash[:], logstore.ComputeHash(l.hashes[len(l.hashes)-1][:], l.last.Term, l.last.Index, uint32(entry.GetType()), entry.Data))
		}
		l.hashes = append(l.hashes, hash)
		l.estimatedBytes += estimateEntryBytes(entry)
		l.cachedBytes += computeCacheCharge(entry)
	}
	l.cachedEntries = append(l.cachedEntries, entries...)
	for l.cachedBytes > maxCachedEntryBytes {
		l.cachedBytes -= computeCacheCharge(l.cachedEntries[0])
		l.cachedEntries[0] = nil
		l.cachedEntries = l.cachedEntries[1:]
	}
	return nil
}

func (l *raftLog) getMeanEntryBytes() uint64 {
	return max(entryOverheadBytes, l.estimatedBytes/max(1, l.last.Index-l.compacted.Index))
}

// compactThrough forgets the entries up to and including index, which is applied.
func (l *raftLog) compactThrough(index uint64) {
	l.estimatedBytes = l.getMeanEntryBytes() * (l.last.Index - index)
	l.termStarts = l.termStarts[l.findTermStart(index):]
	l.hashes = l.hashes[index-l.compacted.Index:]
	l.compacted = entryID{Term: l.termStarts[0].Term, Index: index}
}

func (l *raftLog) findTermStart(index uint64) int {
	return sort.Search(len(l.termStarts), func(i int) bool { return l.termStarts[i].Index > index }) - 1
}

// InitialState implements raft.Storage.
func (l *raftLog) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	return l.hardState, makeConfState(l.getRaftMembership()), nil
}

// FirstIndex implements raft.Storage.
func (l *raftLog) FirstIndex() (uint64, error) { return l.compacted.Index + 1, nil }

// LastIndex implements raft.Storage.
func (l *raftLog) LastIndex() (uint64, error) { return l.last.Index, nil }

// Term implements raft.Storage.
func (l *raftLog) Term(index uint64) (uint64, error) {
	if index < l.compacted.Index {
		return 0, raft.ErrCompacted
	}
	if index > l.last.Index {
		return 0, raft.ErrUnavailable
	}
	return l.termStarts[l.findTermStart(index)].Term, nil
}

// Entries implements raft.Storage.
func (l *raftLog) Entries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	if low <= l.compacted.Index {
		return nil, raft.ErrCompacted
	}
	if high > l.last.Index+1 {
		return nil, raft.ErrUnavailable
	}
	var entries []*raftpb.Entry
	var totalBytes uint64
	collect := func(entry *raftpb.Entry) bool {
		totalBytes += uint64(proto.Size(entry))
		if len(entries) > 0 && (totalBytes > maxBytes || l.readsOneEntry) {
			return false
		}
		entries = append(entries, entry)
		return entry.GetIndex()+1 < high
	}
	if firstCached := l.last.Index + 1 - uint64(len(l.cachedEntries)); low >= firstCached {
		for _, entry := range l.cachedEntries[low-firstCached:] {
			if !collect(entry) {
				break
			}
		}
	} else if err := l.scanEntries(low, collect); err != nil {
		panic(logReadError{err})
	}
	if len(entries) == 0 {
		panic(logReadError{fmt.Errorf("log entry %d is missing", low)})
	}
	return entries, nil
}

// Snapshot implements raft.Storage. It returns only metadata: the sender streams the state, which may be newer by then.
func (l *raftLog) Snapshot() (*raftpb.Snapshot, error) {
	return makeSnapshot(l.applied, l.membership), nil
}

func makeSnapshot(entry entryID, membership *logstorepb.Configuration) *raftpb.Snapshot {
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{
		Index: new(entry.Index), Term: new(entry.Term), ConfState: makeConfState(membership),
	}}
}
