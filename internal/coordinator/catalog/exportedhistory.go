package catalog

import (
	"encoding/binary"
	"math"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
)

// ExportedHistory identifies the changes that an export of a shard includes. The zero value has no records.
type ExportedHistory struct {
	meta     catalogpb.ShardMeta
	termEnds map[uint64]uint64
}

// AddRecord takes any record of the export, and retains neither key nor value.
func (h *ExportedHistory) AddRecord(key, value []byte) error {
	switch {
	case len(key) == 1 && key[0] == prefixMeta:
		return proto.Unmarshal(value, &h.meta)
	case len(key) == 1+8 && key[0] == prefixTermEnd:
		termEnd := &wrapperspb.UInt64Value{}
		if err := proto.Unmarshal(value, termEnd); err != nil {
			return err
		}
		if h.termEnds == nil {
			h.termEnds = map[uint64]uint64{}
		}
		h.termEnds[binary.BigEndian.Uint64(key[1:])] = termEnd.Value
	}
	return nil
}

// IncludesHistory reports whether the records prove that h has applied every command of earlier. It depends neither on
// clocks nor on the detection of a rollback. A restore erases that proof for the last term of its backup.
func (h *ExportedHistory) IncludesHistory(earlier *ExportedHistory) bool {
	own, other := h.meta.History, earlier.meta.History
	switch other.GetTermId() {
	case 0: // Catalog version 1 records no terms.
		return h.meta.Epoch == earlier.meta.Epoch && own.GetRollbackTimeMs() == other.GetRollbackTimeMs()
	case own.GetTermId():
		return own.ChangeCount >= other.ChangeCount
	}
	// applyDetectedRollback marks a lost term with math.MaxUint64.
	termEnd, isKnown := h.termEnds[other.TermId]
	return isKnown && termEnd != math.MaxUint64 && termEnd >= other.ChangeCount
}

// IsRecoveringInEpoch reports whether h awaits holdfast recover, and no restore separates it from earlier.
func (h *ExportedHistory) IsRecoveringInEpoch(earlier *ExportedHistory) bool {
	return h.meta.History.GetMayLackNames() && h.meta.Epoch == earlier.meta.Epoch
}
