package catalog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/base/pebbleutil"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// HistoryRetention is the policy time for which uptime history is kept.
	HistoryRetention = 8 * 7 * 24 * time.Hour
	pruneInterval    = 24 * time.Hour
)

// RootState is what the root group keeps in memory.
type RootState struct {
	// Directory and Meta are nil while the replica is empty.
	Directory *wire.Directory
	Meta      *catalogpb.RootMeta
	// Changed is closed when the directory or the history version changes.
	Changed chan struct{}
}

// Root is the state machine of the root group.
type Root struct {
	// next holds the changes of the current batch.
	next RootState

	mutex sync.RWMutex
	state RootState
}

// NewRoot returns a root without state, to be filled by Load.
func NewRoot() *Root { return &Root{state: RootState{Changed: make(chan struct{})}} }

// SeedRoot writes the initial state of a new root group.
func SeedRoot(batch *pebble.Batch, directory *wire.Directory) error {
	t := transaction{batch: batch}
	t.write(makeKey(prefixMeta), &catalogpb.RootMeta{FormatVersion: max(1, directory.CatalogVersion)})
	t.write(makeKey(prefixDirectory), directory)
	return t.err
}

// Load replaces the state in memory with that on disk.
func (r *Root) Load(reader pebble.Reader) error {
	next := RootState{Directory: &wire.Directory{}, Meta: &catalogpb.RootMeta{}}
	if found, err := readRecord(reader, makeKey(prefixMeta), next.Meta); !found {
		return err
	}
	// The root's format version is the catalog version, so a program that does not implement it cannot start.
	if version := next.Meta.FormatVersion; version < 1 || version > wire.CurrentCatalogVersion {
		return newCatalogVersionError(version)
	}
	if _, err := readRecord(reader, makeKey(prefixDirectory), next.Directory); err != nil {
		return err
	}
	r.next = next
	r.Publish()
	return nil
}

// Apply executes an encoded catalogpb.RootCommand and returns a Result.
func (r *Root) Apply(batch *pebble.Batch, data []byte) (any, error) {
	command := &catalogpb.RootCommand{}
	if err := proto.Unmarshal(data, command); err != nil {
		return nil, fmt.Errorf("decode root command: %w", err)
	}
	t := &rootTransaction{transaction{batch: batch}, r.next.Directory, proto.CloneOf(r.next.Meta)}
	var result Result
	switch command := command.Command.(type) {
	case *catalogpb.RootCommand_UpdateDirectory:
		result = t.updateDirectory(command.UpdateDirectory)
	case *catalogpb.RootCommand_AcceptLoss:
		result = t.acceptLoss(command.AcceptLoss)
	case *catalogpb.RootCommand_RecordInvitations:
		t.recordInvitations(command.RecordInvitations)
	case *catalogpb.RootCommand_UseInvitation:
		result = t.useInvitation(command.UseInvitation)
	case *catalogpb.RootCommand_RecordRollout:
		result = t.recordRollout(command.RecordRollout)
	case *catalogpb.RootCommand_ImportHistory:
		t.appendHistory(command.ImportHistory.Observations)
		if command.ImportHistory.Last {
			t.meta.HistoryVersion++
		}
	case *catalogpb.RootCommand_RecordHistory:
		if version := command.RecordHistory.HistoryVersion; version != t.meta.HistoryVersion {
			return reject(link.CodeConflict, "history version is %d, not %d", t.meta.HistoryVersion, version), nil
		}
		t.appendHistory(command.RecordHistory.Observations)
	case *catalogpb.RootCommand_RaiseCatalogVersion:
		if command.RaiseCatalogVersion > wire.CurrentCatalogVersion {
			return nil, newCatalogVersionError(command.RaiseCatalogVersion)
		}
		result = t.raiseCatalogVersion(command.RaiseCatalogVersion)
	default:
		return nil, fmt.Errorf("root command of %d bytes has an unknown type; upgrade this coordinator", len(data))
	}
	t.write(makeKey(prefixMeta), t.meta)
	result.hasChangedGateways = !slices.Equal(r.next.Directory.GetGatewayAddresses(), t.directory.GetGatewayAddresses())
	r.next.Directory, r.next.Meta = t.directory, t.meta
	return result, t.err
}

// Publish makes the batch's changes visible.
func (r *Root) Publish() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.next.Directory != r.state.Directory || r.next.Meta.GetHistoryVersion() != r.state.Meta.GetHistoryVersion() {
		close(r.state.Changed)
		r.state.Changed = make(chan struct{})
	}
	r.state.Directory, r.state.Meta = r.next.Directory, r.next.Meta
}

// GetState returns the published state.
func (r *Root) GetState() RootState {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return r.state
}

// ScanPeers visits every peer on record, in ID order.
func ScanPeers(reader pebble.Reader, visit func(peerID uint64, spec *wire.PeerSpec)) error {
	return scanRecords(reader, prefixPeer, func(key []byte, spec *wire.PeerSpec) error {
		visit(binary.BigEndian.Uint64(key[1:]), spec)
		return nil
	})
}

// ScanHistory visits the retained observations after cursor in time order, and returns the cursor of the last. An empty
// cursor is the start.
func ScanHistory(reader pebble.Reader, cursor []byte, visit func(*wire.Observation)) ([]byte, error) {
	const pageBytes = 1 << 20
	for hasMore := true; hasMore; {
		page, err := ReadHistoryPage(reader, cursor, pageBytes)
		if err != nil {
			return nil, err
		}
		for _, encoded := range page.Observations {
			observation := &wire.Observation{}
			if err := proto.Unmarshal(encoded, observation); err != nil {
				return nil, fmt.Errorf("decode an observation after %x: %w", cursor, err)
			}
			visit(observation)
		}
		cursor, hasMore = page.Cursor, page.HasMore
	}
	return cursor, nil
}

// ReadHistoryPage returns the encoded observations after cursor, until they reach maxBytes. An empty cursor is the start.
func ReadHistoryPage(reader pebble.Reader, cursor []byte, maxBytes int) (*wire.HistoryPage, error) {
	prefix := makeKey(prefixHistory)
	iterator, err := pebbleutil.NewIterator(reader, &pebble.IterOptions{LowerBound: slices.Concat(prefix, cursor, []byte{0}), UpperBound: makeKey(prefixHistory + 1)})
	if err != nil {
		return nil, err
	}
	page := &wire.HistoryPage{Cursor: cursor}
	for page.HasMore = iterator.First(); page.HasMore && maxBytes > 0; page.HasMore = iterator.Next() {
		observation := bytes.Clone(iterator.Value())
		page.Observations, page.Cursor = append(page.Observations, observation), bytes.Clone(iterator.Key()[len(prefix):])
		maxBytes -= len(observation)
	}
	return page, errors.Join(iterator.Error(), iterator.Close())
}

type rootTransaction struct {
	transaction
	directory *wire.Directory
	meta      *catalogpb.RootMeta
}

func (t *rootTransaction) appendHistory(observations []*wire.Observation) {
	for _, observation := range observations {
		for _, peer := range observation.Peers {
			t.write(makeKey(prefixPeer, peer.PeerId), peer.Spec)
		}
		observation.Peers = nil
		if observation.PolicyMs > t.meta.LastObservationMs {
			t.meta.LastObservationMs, t.meta.ExpiryDelayMs = observation.PolicyMs, observation.ExpiryDelayMs
		}
		if len(observation.OnlinePeerIds)+len(observation.OfflinePeerIds)+len(observation.UnknownPeerIds) > 0 {
			t.meta.ObservationCount++
			t.write(makeKey(prefixHistory, uint64(max(0, observation.PolicyMs)), t.meta.ObservationCount), observation)
		}
	}
	cutoffMs := t.meta.LastObservationMs - HistoryRetention.Milliseconds()
	if cutoffMs > t.meta.PrunedBeforeMs+pruneInterval.Milliseconds() {
		t.meta.PrunedBeforeMs = cutoffMs
		t.fail(t.batch.DeleteRange(makeKey(prefixHistory), makeKey(prefixHistory, uint64(cutoffMs)), nil))
	}
}

// clearHistory discards observations whose times belong to another clock.
func (t *rootTransaction) clearHistory() {
	t.fail(t.batch.DeleteRange(makeKey(prefixHistory), makeKey(prefixHistory+1), nil))
	t.meta.LastObservationMs, t.meta.PrunedBeforeMs = 0, 0
	t.meta.HistoryVersion++
}
