package catalog

import (
	"maps"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
)

const (
	// maxRecentVolumes is the most volumes that an unwatched table keeps decoded, because uploads change the same few repeatedly.
	maxRecentVolumes = 64
	// conversionBatchSize bounds the time for which a change of the leader blocks the shard's readers.
	conversionBatchSize = 256
	// The field numbers of VolumeRecord.holders and HolderRecord.peer_id.
	holdersField, peerIDField = 7, 1
)

// storedVolume has one of its two fields. An encoded volume takes a sixth of the memory, and the garbage collector does not scan it.
type storedVolume struct {
	decoded *Volume
	// encoded is a VolumeRecord.
	encoded string
}

// volumeTable has a replica's published volumes. They are all decoded while a leader watches them. Shard.mutex guards it.
type volumeTable struct {
	byID      map[uint64]storedVolume
	isWatched bool
	// recentIDs has the decoded volumes of an unwatched table.
	recentIDs []uint64
}

func encodeRecord(record *catalogpb.VolumeRecord) storedVolume {
	encoded, err := proto.Marshal(record)
	if err != nil {
		panic("encode a volume: " + err.Error())
	}
	return storedVolume{encoded: string(encoded)}
}

// getVolume returns nil for an absent volume. Two results are the same pointer only while the table is watched.
func (t *volumeTable) getVolume(id uint64) *Volume {
	stored, exists := t.byID[id]
	if stored.decoded != nil || !exists {
		return stored.decoded
	}
	record := &catalogpb.VolumeRecord{}
	if err := proto.Unmarshal([]byte(stored.encoded), record); err != nil {
		panic("decode a volume: " + err.Error())
	}
	return decodeVolume(id, record)
}

// putVolume takes nil for a purged volume.
func (t *volumeTable) putVolume(id uint64, volume *Volume) {
	if volume == nil {
		delete(t.byID, id)
		return
	}
	if !t.isWatched && t.byID[id].decoded == nil {
		if len(t.recentIDs) >= maxRecentVolumes {
			t.convertVolumes(t.recentIDs)
			t.recentIDs = t.recentIDs[:0]
		}
		t.recentIDs = append(t.recentIDs, id)
	}
	t.byID[id] = storedVolume{decoded: volume}
}

// convertVolumes decodes the volumes if the table is watched, and otherwise encodes them.
func (t *volumeTable) convertVolumes(ids []uint64) {
	for _, id := range ids {
		switch stored, exists := t.byID[id]; {
		case exists && t.isWatched:
			t.byID[id] = storedVolume{decoded: t.getVolume(id)}
		case stored.decoded != nil:
			t.byID[id] = encodeRecord(stored.decoded.encode())
		}
	}
}

func (t *volumeTable) listVolumeIDs() []uint64 {
	return slices.AppendSeq(make([]uint64, 0, len(t.byID)), maps.Keys(t.byID))
}

// setWatched converts all volumes.
func (s *Shard) setWatched(isWatched bool) {
	s.mutex.Lock()
	s.volumes.isWatched, s.volumes.recentIDs = isWatched, nil
	ids := s.volumes.listVolumeIDs()
	s.mutex.Unlock()
	for batch := range slices.Chunk(ids, conversionBatchSize) {
		s.mutex.Lock()
		s.volumes.convertVolumes(batch)
		s.mutex.Unlock()
	}
}

// VisitHolders calls visit, which must not call the Shard, with the peer of each volume's holders. It decodes nothing else, because
// a new leader's requests wait for it.
func (s *Shard) VisitHolders(visit func(peerID uint64)) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	var record []byte
	for _, stored := range s.volumes.byID {
		for index := 0; stored.decoded != nil && index < len(stored.decoded.Holders); index++ {
			visit(stored.decoded.Holders[index].PeerID)
		}
		record = append(record[:0], stored.encoded...)
		visitFields(record, holdersField, func(value []byte) {
			holder, _ := protowire.ConsumeBytes(value)
			var peerID uint64
			visitFields(holder, peerIDField, func(value []byte) { peerID, _ = protowire.ConsumeFixed64(value) })
			visit(peerID)
		})
	}
}

// visitFields passes visit the encoded value of each field of a valid message that has a number.
func visitFields(message []byte, number protowire.Number, visit func(value []byte)) {
	for len(message) > 0 {
		found, kind, tagLength := protowire.ConsumeTag(message)
		length := tagLength + protowire.ConsumeFieldValue(found, kind, message[tagLength:])
		if found == number {
			visit(message[tagLength:length])
		}
		message = message[length:]
	}
}
