package consensus

import (
	"errors"
	"fmt"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/coordinator/consensus/consensuspb"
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
	membership *consensuspb.Membership // as of applied; nil in an empty replica
	// pendingMemberships are the memberships in entries after applied.
	pendingMemberships []*consensuspb.Membership

	compacted, last entryID
	// termStarts has, in order, the first entry of each term, back to one that is not after compacted.
	termStarts []entryID
	// estimatedBytes is the size of the entries after compacted.
	estimatedBytes uint64

	// cachedEntries is a suffix of the log.
	cachedEntries []*raftpb.Entry
	cachedBytes   uint64
}

// logReadError is the panic value with which a failed read leaves Raft, which has no error path for one.
type logReadError struct{ err error }

func loadLog(db *pebble.DB) (*raftLog, error) {
	state, err := readAppliedState(db)
	hardState, compacted := &raftpb.HardState{}, &consensuspb.EntryID{}
	if err := errors.Join(err, readMessage(db, hardStatePrefix, hardState), readMessage(db, compactedPrefix, compacted)); err != nil {
		return nil, err
	}
	l := &raftLog{
		db: db, hardState: hardState, applied: decodeEntryID(state.Entry), membership: state.Membership,
		compacted: decodeEntryID(compacted), last: decodeEntryID(compacted), termStarts: []entryID{decodeEntryID(compacted)},
	}
	// A change of the commit index alone is not written.
	hardState.Commit = new(max(hardState.GetCommit(), l.applied.index))
	var appendErr error
	err = l.scanEntries(l.compacted.index+1, func(entry *raftpb.Entry) bool {
		appendErr = l.appendEntries([]*raftpb.Entry{entry})
		return appendErr == nil
	})
	if err := errors.Join(err, appendErr); err != nil {
		return nil, err
	}
	if hardState.GetCommit() > l.last.index {
		return nil, fmt.Errorf("commit index %d is beyond the last log index %d", hardState.GetCommit(), l.last.index)
	}
	return l, nil
}

// scanEntries passes the stored entries, starting at index, to visit until it returns false.
func (l *raftLog) scanEntries(index uint64, visit func(*raftpb.Entry) bool) (err error) {
	iterator, err := l.db.NewIter(&pebble.IterOptions{LowerBound: makeLogKey(index), UpperBound: []byte{logPrefix + 1}})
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
	return min(estimateEntryBytes(entry), maxAppendMessageBytes)
}

// appendEntries replaces the log from the first of entries onward.
func (l *raftLog) appendEntries(entries []*raftpb.Entry) error {
	if first := entries[0].GetIndex(); first <= l.last.index {
		l.termStarts = slices.DeleteFunc(l.termStarts, func(start entryID) bool { return start.index >= first })
		l.pendingMemberships = slices.DeleteFunc(l.pendingMemberships, func(m *consensuspb.Membership) bool { return m.Index >= first })
		l.cachedEntries, l.cachedBytes = nil, 0
	}
	for _, entry := range entries {
		l.last = entryID{entry.GetTerm(), entry.GetIndex()}
		if l.termStarts[len(l.termStarts)-1].term != l.last.term {
			l.termStarts = append(l.termStarts, l.last)
		}
		if entry.GetType() == raftpb.EntryConfChange && l.last.index > l.applied.index {
			_, membership, err := decodeMembershipChange(entry)
			if err != nil {
				return err
			}
			l.pendingMemberships = append(l.pendingMemberships, membership)
		}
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
	return max(entryOverheadBytes, l.estimatedBytes/max(1, l.last.index-l.compacted.index))
}

// compactThrough forgets the entries up to and including index, which is applied.
func (l *raftLog) compactThrough(index uint64) {
	l.estimatedBytes = l.getMeanEntryBytes() * (l.last.index - index)
	l.termStarts = l.termStarts[l.findTermStart(index):]
	l.compacted = entryID{l.termStarts[0].term, index}
}

func (l *raftLog) findTermStart(index uint64) int {
	return sort.Search(len(l.termStarts), func(i int) bool { return l.termStarts[i].index > index }) - 1
}

// InitialState implements raft.Storage.
func (l *raftLog) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	return l.hardState, makeConfState(l.membership), nil
}

// FirstIndex implements raft.Storage.
func (l *raftLog) FirstIndex() (uint64, error) { return l.compacted.index + 1, nil }

// LastIndex implements raft.Storage.
func (l *raftLog) LastIndex() (uint64, error) { return l.last.index, nil }

// Term implements raft.Storage.
func (l *raftLog) Term(index uint64) (uint64, error) {
	if index < l.compacted.index {
		return 0, raft.ErrCompacted
	}
	if index > l.last.index {
		return 0, raft.ErrUnavailable
	}
	return l.termStarts[l.findTermStart(index)].term, nil
}

// Entries implements raft.Storage.
func (l *raftLog) Entries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	if low <= l.compacted.index {
		return nil, raft.ErrCompacted
	}
	if high > l.last.index+1 {
		return nil, raft.ErrUnavailable
	}
	var entries []*raftpb.Entry
	var totalBytes uint64
	collect := func(entry *raftpb.Entry) bool {
		totalBytes += uint64(proto.Size(entry))
		if len(entries) > 0 && totalBytes > maxBytes {
			return false
		}
		entries = append(entries, entry)
		return entry.GetIndex()+1 < high
	}
	if firstCached := l.last.index + 1 - uint64(len(l.cachedEntries)); low >= firstCached {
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

func makeSnapshot(entry entryID, membership *consensuspb.Membership) *raftpb.Snapshot {
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{
		Index: new(entry.index), Term: new(entry.term), ConfState: makeConfState(membership),
	}}
}
