package pendingcopy

// A snapshot has a CRC-32C of the rest, the length of its message, and that wire.AnnounceCommitsRequest with the pending generations. Both
// numbers have 4 bytes, most significant first. Any bytes may follow, so a snapshot can overwrite a longer one.

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const checksumBytes, headerBytes = 4, 8

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

func encodeSnapshot(pending generationSets) []byte {
	message := &wire.AnnounceCommitsRequest{}
	for volumeID, generations := range pending {
		message.Volumes = append(message.Volumes, &wire.VolumeInventory{VolumeId: volumeID, Generations: []byte(generations)})
	}
	snapshot, _ := proto.MarshalOptions{}.MarshalAppend(make([]byte, headerBytes), message) // The message has no string that could be invalid.
	binary.BigEndian.PutUint32(snapshot[checksumBytes:], uint32(len(snapshot)-headerBytes))
	binary.BigEndian.PutUint32(snapshot, crc32.Checksum(snapshot[checksumBytes:], castagnoliTable))
	return snapshot
}

func decodeSnapshot(snapshot []byte) (pending generationSets, err error) {
	if len(snapshot) < headerBytes || uint64(binary.BigEndian.Uint32(snapshot[checksumBytes:])) > uint64(len(snapshot)-headerBytes) {
		return nil, fmt.Errorf("the snapshot is truncated at %d bytes", len(snapshot))
	}
	snapshot = snapshot[:headerBytes+int(binary.BigEndian.Uint32(snapshot[checksumBytes:]))]
	if actual, expected := crc32.Checksum(snapshot[checksumBytes:], castagnoliTable), binary.BigEndian.Uint32(snapshot); actual != expected {
		return nil, fmt.Errorf("the snapshot's checksum is %08x; expected %08x", actual, expected)
	}
	message := &wire.AnnounceCommitsRequest{}
	if err := proto.Unmarshal(snapshot[headerBytes:], message); err != nil {
		return nil, err
	}
	for _, volume := range message.Volumes {
		generations, err := seqset.Parse(volume.Generations)
		if err != nil {
			return nil, fmt.Errorf("generations of volume %016x: %w", volume.VolumeId, err)
		}
		pending.setGenerations(volume.VolumeId, generations)
	}
	return pending, nil
}

// saveChanges returns once Save has had every earlier change. Concurrent calls share a snapshot.
func (t *Table) saveChanges() {
	if t.Save == nil {
		return
	}
	t.saveMutex.Lock()
	defer t.saveMutex.Unlock()
	var snapshot []byte
	if t.mutex.Lock(); t.isUnsaved {
		snapshot, t.isUnsaved = encodeSnapshot(t.pending), false
	}
	if t.mutex.Unlock(); snapshot != nil && t.Save(snapshot) != nil {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.isUnsaved = true
	}
}

// Restore precedes every other call. After an error no copy is pending.
func (t *Table) Restore(snapshot []byte) (err error) {
	t.pending, err = decodeSnapshot(snapshot)
	t.restored = maps.Clone(t.pending)
	return err
}

// ForgetAbsentCopies takes a complete inventory of shard, and drops the restored generations that it lacks. Others may be in the middle of their write.
func (t *Table) ForgetAbsentCopies(shard uint32, inventory []*wire.VolumeInventory) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for volumeID, absent := range t.restored {
		if wire.GetVolumeShard(volumeID) != shard {
			continue
		}
		if index := slices.IndexFunc(inventory, func(listed *wire.VolumeInventory) bool { return listed.VolumeId == volumeID }); index >= 0 {
			absent = absent.Subtract(seqset.Set(inventory[index].Generations))
		}
		t.setPending(volumeID, t.pending[volumeID].Subtract(absent))
		delete(t.restored, volumeID)
	}
}
