package catalog

import (
	"slices"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
)

// HolderState says whether a holder occupies slots and whether its data counts as copies.
type HolderState uint8

// The values are stored on disk.
const (
	// HolderActive occupies slots.
	HolderActive HolderState = 0
	// HolderStaged occupies slots for a transfer, and has no copies yet.
	HolderStaged HolderState = 1
	// HolderExpired gave up its slots. Its copies stay on record, in case it returns.
	HolderExpired HolderState = 2
)

// Holder is one peer's placement in a volume.
type Holder struct {
	PeerID uint64
	// Placement is unique within the volume and fences the orders that the peer receives.
	Placement uint32
	State     HolderState
	// Dropping is set from the decision to drop the placement until the peer confirms it.
	Dropping bool
	// Fenced is set when the peer refuses evicted files under this placement number.
	Fenced bool
	// Missing is the live generations that the holder lacks.
	Missing seqset.Set
	// Undelivered is the part of Missing that are initial copies, which are delivered whatever the reachable count.
	Undelivered seqset.Set
	// Corrupt is the part of Missing that failed verification. Only a new write clears it, not the peer's inventory.
	Corrupt seqset.Set
	// Unremoved is the generations whose removal the peer has not confirmed: dead ones, and evicted copies of others.
	Unremoved seqset.Set
	// Unreserved is the live and pending generations of which the holder has no slot, and so no copy.
	Unreserved seqset.Set
	// Unmarked is the live generations of whose last acknowledgement the peer may lack the mark.
	Unmarked seqset.Set
	// Refused is the part of Unreserved that the peer never accepts, because it has tombstones from a lost history.
	Refused seqset.Set
}

// SelectReserved returns those of files of which the holder has a slot that it is not giving up.
func (h *Holder) SelectReserved(files seqset.Set) seqset.Set {
	if h.State == HolderExpired || h.Dropping {
		return ""
	}
	return files.Subtract(h.Unreserved).Subtract(h.Unremoved)
}

// CanStore reports whether a live or pending generation has a slot for a new copy on the holder.
func (h *Holder) CanStore(generation uint64) bool {
	return h.IsWritable() && !h.Unreserved.Contains(generation) && !h.Unremoved.Contains(generation)
}

// IsWritable reports whether new copies may be written to the holder.
func (h *Holder) IsWritable() bool { return h.State == HolderActive && !h.Dropping }

// HasCopies reports whether the holder's data may be read and relied on.
func (h *Holder) HasCopies() bool { return h.State != HolderStaged && !h.Dropping }

// HasFile reports whether the holder is on record as having a live generation.
func (h *Holder) HasFile(generation uint64) bool {
	return h.HasCopies() && !h.Missing.Contains(generation)
}

// clearMissing records that the holder needs no copy of the generations any more.
func (h *Holder) clearMissing(generations seqset.Set) {
	h.Missing = h.Missing.Subtract(generations)
	h.Undelivered = h.Undelivered.Subtract(generations)
	h.Corrupt = h.Corrupt.Subtract(generations)
}

// Volume is a group of files that share their holders. A published Volume is never modified.
type Volume struct {
	ID uint64
	// Version increases with every change.
	Version        uint64
	LastGeneration uint64
	LastPlacement  uint32
	// Live is the committed generations, and Pending those being uploaded.
	Live, Pending seqset.Set
	// Unknown is the generations that an epoch before a restore may have issued, and that recovery has not decided.
	// A generation up to LastGeneration that is not live, pending or unknown is dead.
	Unknown seqset.Set
	// Inherited is the generations that were live in such an epoch, and that no upload has acknowledged since.
	Inherited seqset.Set
	// Purged is the dead generations that have no manifest entry any more.
	Purged seqset.Set
	// LiveBytes is the encrypted size of the live files, and FileBytes their size before encryption.
	LiveBytes, FileBytes int64
	// Holders are in the order in which they were added or rejoined.
	Holders []Holder
	// EmptiedHolders is shared between versions, so a change replaces it.
	EmptiedHolders []*catalogpb.EmptiedHolder
}

// FindPlacement returns the holder with a placement number, or nil.
func (v *Volume) FindPlacement(placement uint32) *Holder {
	return v.findHolder(func(holder *Holder) bool { return holder.Placement == placement })
}

// FindPeer returns a peer's holder, or nil.
func (v *Volume) FindPeer(peerID uint64) *Holder {
	return v.findHolder(func(holder *Holder) bool { return holder.PeerID == peerID })
}

func (v *Volume) findHolder(matches func(*Holder) bool) *Holder {
	for index := range v.Holders {
		if matches(&v.Holders[index]) {
			return &v.Holders[index]
		}
	}
	return nil
}

// CountUnexpired returns the number of active and staged holders.
func (v *Volume) CountUnexpired() (count int) {
	for index := range v.Holders {
		if v.Holders[index].State != HolderExpired {
			count++
		}
	}
	return count
}

// ListCopies returns the live generations that a holder has.
func (v *Volume) ListCopies(holder *Holder) seqset.Set {
	if !holder.HasCopies() {
		return ""
	}
	return v.Live.Subtract(holder.Missing)
}

// CanConfirm reports whether a holder's synced copy counts toward the acknowledgement of an upload. A holder without
// a slot receives no writes, so it confirms only the copies on record.
func (v *Volume) CanConfirm(holder *Holder, generation uint64) bool {
	return holder.CanStore(generation) || v.Live.Contains(generation) && holder.HasFile(generation)
}

// ListDead returns the generations that were deleted or aborted.
func (v *Volume) ListDead() seqset.Set {
	return seqset.Range(1, v.LastGeneration+1).Subtract(v.Live).Subtract(v.Pending).Subtract(v.Unknown)
}

func (v *Volume) addHolder(peerID uint64, state HolderState) *Holder {
	v.LastPlacement++
	v.Holders = append(v.Holders, Holder{PeerID: peerID, Placement: v.LastPlacement, State: state, Missing: v.Live})
	return &v.Holders[len(v.Holders)-1]
}

// addBytes adds a file's size to the volume's totals, or with sign -1 subtracts it.
func (v *Volume) addBytes(sealedSize, sign int64) {
	chunkCount := (sealedSize + crypt.SealedChunkSize - 1) / crypt.SealedChunkSize
	v.LiveBytes += sign * sealedSize
	v.FileBytes += sign * (sealedSize - chunkCount*(crypt.SealedChunkSize-crypt.ChunkSize))
}

// killGeneration makes a pending or live generation dead, and orders the holders that may have it to remove it.
func (v *Volume) killGeneration(generation uint64) {
	dead := seqset.Of(generation)
	v.Live, v.Pending = v.Live.Subtract(dead), v.Pending.Subtract(dead)
	for index := range v.Holders {
		holder := &v.Holders[index]
		holder.clearMissing(dead)
		holder.Unremoved = holder.Unremoved.Union(dead.Subtract(holder.Unreserved))
		holder.Unreserved, holder.Unmarked = holder.Unreserved.Subtract(dead), holder.Unmarked.Subtract(dead)
		holder.Refused = holder.Refused.Subtract(dead)
	}
}

// reopenGenerations makes dead generations unknown, and cancels the orders to remove them.
func (v *Volume) reopenGenerations(generations seqset.Set) {
	v.Unknown, v.Purged = v.Unknown.Union(generations), v.Purged.Subtract(generations)
	for index := range v.Holders {
		v.Holders[index].Unremoved = v.Holders[index].Unremoved.Subtract(generations)
	}
}

// countUnremoved counts the unexpired holders that have yet to confirm the removal of a dead generation.
func (v *Volume) countUnremoved(generation uint64) (count int) {
	for index := range v.Holders {
		if holder := &v.Holders[index]; holder.State != HolderExpired && holder.Unremoved.Contains(generation) {
			count++
		}
	}
	return count
}

func (v *Volume) clone() *Volume {
	result := *v
	result.Holders = slices.Clone(v.Holders)
	return &result
}

func (v *Volume) encode() *catalogpb.VolumeRecord {
	record := &catalogpb.VolumeRecord{
		Version: v.Version, LastGeneration: v.LastGeneration, LastPlacement: v.LastPlacement,
		Live: []byte(v.Live), Pending: []byte(v.Pending), LiveBytes: v.LiveBytes, FileBytes: v.FileBytes,
		Unknown: []byte(v.Unknown), Inherited: []byte(v.Inherited), Purged: []byte(v.Purged),
		Holders: make([]*catalogpb.HolderRecord, len(v.Holders)), EmptiedHolders: v.EmptiedHolders,
	}
	for index, holder := range v.Holders {
		record.Holders[index] = &catalogpb.HolderRecord{
			PeerId: holder.PeerID, Placement: holder.Placement, State: uint32(holder.State), Dropping: holder.Dropping, Fenced: holder.Fenced,
			Missing: []byte(holder.Missing), Undelivered: []byte(holder.Undelivered),
			Corrupt: []byte(holder.Corrupt), Unremoved: []byte(holder.Unremoved), Unreserved: []byte(holder.Unreserved), Unmarked: []byte(holder.Unmarked),
			Refused: []byte(holder.Refused),
		}
	}
	return record
}

func decodeVolume(id uint64, record *catalogpb.VolumeRecord) *Volume {
	volume := &Volume{
		ID: id, Version: record.Version, LastGeneration: record.LastGeneration, LastPlacement: record.LastPlacement,
		Live: seqset.Set(record.Live), Pending: seqset.Set(record.Pending), LiveBytes: record.LiveBytes, FileBytes: record.FileBytes,
		Unknown: seqset.Set(record.Unknown), Inherited: seqset.Set(record.Inherited), Purged: seqset.Set(record.Purged),
		Holders: make([]Holder, len(record.Holders)), EmptiedHolders: record.EmptiedHolders,
	}
	for index, holder := range record.Holders {
		volume.Holders[index] = Holder{
			PeerID: holder.PeerId, Placement: holder.Placement, State: HolderState(holder.State), Dropping: holder.Dropping, Fenced: holder.Fenced,
			Missing: seqset.Set(holder.Missing), Undelivered: seqset.Set(holder.Undelivered),
			Corrupt: seqset.Set(holder.Corrupt), Unremoved: seqset.Set(holder.Unremoved), Unreserved: seqset.Set(holder.Unreserved),
			Unmarked: seqset.Set(holder.Unmarked), Refused: seqset.Set(holder.Refused),
		}
	}
	return volume
}
