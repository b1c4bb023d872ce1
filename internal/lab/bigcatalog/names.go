package bigcatalog

import (
	"encoding/binary"
	"encoding/hex"
	"strconv"
	"time"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/lab/computed"
	"github.com/selwyn-commons/holdfast/internal/lab/numbered"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// uploadIntervalMs gives the archive's 10,000 uploads a minute.
const uploadIntervalMs = 6

// nameTable assigns a name to each file of a fileTable.
type nameTable struct {
	*fileTable
	// shards is indexed by number.
	shards []uint16
	// namedNumbers has the numbers of each shard's names, in ascending order.
	namedNumbers  [][]uint32
	firstUploadMs int64
}

func newNameTable(files *fileTable, uploadEnd time.Time) *nameTable {
	t := &nameTable{
		fileTable: files, shards: make([]uint16, len(files.ids)),
		firstUploadMs: uploadEnd.UnixMilli() - int64(len(files.ids))*uploadIntervalMs,
	}
	shardCount := uint32(len(files.numbersByShard))
	computed.VisitInParallel(len(t.shards), func(number int) {
		t.shards[number] = uint16(wire.GetNameShard(numbered.Bucket, numbered.FormatKey(uint32(number)), shardCount))
	})
	t.namedNumbers = groupNumbers(len(t.shards), shardCount, func(number int) uint32 { return uint32(t.shards[number]) })
	return t
}

func (t *nameTable) getUploadTime(number uint32) int64 {
	return t.firstUploadMs + int64(number)*uploadIntervalMs
}

// appendReference follows wire.NewReference, with incompressible bytes of the hash as the random ones.
func (t *nameTable) appendReference(buffer []byte, number uint32) []byte {
	buffer = binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint64(buffer, uint64(t.getUploadTime(number))), t.shards[number])
	return append(buffer, scrambleBytes(t.ids[number][:16])[:wire.ReferenceSize-10]...)
}

// scrambleBytes returns 16 bytes that depend on source, and that no compressor finds in it.
func scrambleBytes(source []byte) []byte {
	const oddFactor = 0x9e37_79b9_7f4a_7c15
	scrambled := binary.BigEndian.AppendUint64(make([]byte, 0, 16), binary.BigEndian.Uint64(source)*oddFactor)
	return binary.BigEndian.AppendUint64(scrambled, binary.BigEndian.Uint64(source[8:])*oddFactor)
}

// describeShard returns objects as holdfast put writes them, with a content type and a modification time.
func (t *nameTable) describeShard(layout *shardLayout) *catalog.BulkNames {
	numbers := t.namedNumbers[layout.Shard]
	modTime := &wire.ObjectHeader{Name: wire.ModTimeHeader}
	object := &wire.ObjectRecord{Headers: []*wire.ObjectHeader{{Name: "Content-Type", Value: []byte("image/jpeg")}, modTime}}
	return &catalog.BulkNames{
		Bucket: numbered.Bucket, IndexesByFileID: t.sortByID(numbers),
		GetFileReference: func(index uint64) []byte { return t.appendReference(nil, layout.getNumber(index)) },
		GetObject: func(index uint32) (string, *wire.ObjectRecord) {
			number := numbers[index]
			id, hash, timeMs := &t.ids[number], t.computeHash(number), t.getUploadTime(number)
			object.Sha256, object.FileId, object.Reference = append(object.Sha256[:0], hash[:]...), id[:], t.appendReference(object.Reference[:0], number)
			object.Size, object.EntityTag = t.computeSize(number), hex.EncodeToString(scrambleBytes(id[16:]))
			object.FileSize, object.ModifiedMs, object.CurrentSinceMs, object.VersionId = object.Size, timeMs, timeMs, uint64(timeMs)<<16
			modTime.Value = strconv.AppendUint(modTime.Value[:0], uint64(binary.BigEndian.Uint32(id[8:])%1_700_000_000), 10)
			modTime.Value = append(modTime.Value, ".000000000"...)
			return numbered.FormatKey(number), object
		},
	}
}
