package bigcatalog

import (
	"encoding/binary"
	"encoding/hex"
	"slices"
	"strconv"
	"time"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// Bucket has the generated names.
	Bucket = "archive"
	// uploadIntervalMs gives the archive's 10,000 uploads a minute.
	uploadIntervalMs = 6
)

// formatKey returns keys of 45 bytes that ascend with number, such as donor-00012/album-0001234/IMG_0000123456.jpeg.
func formatKey(number uint32) string {
	key := []byte("donor-00000/album-0000000/IMG_0000000000.jpeg")
	putDigits := func(end int, value uint32) {
		for ; value > 0; value /= 10 {
			end--
			key[end] = '0' + byte(value%10)
		}
	}
	putDigits(11, number/100_000)
	putDigits(25, number/1000)
	putDigits(40, number)
	return string(key)
}

// nameTable assigns a name to each file of a fileTable.
type nameTable struct {
	*fileTable
	// shards is indexed by number.
	shards []uint16
	// namedNumbers has the numbers of each shard's names.
	namedNumbers  [][]uint32
	firstUploadMs int64
}

func newNameTable(files *fileTable, uploadEnd time.Time) *nameTable {
	t := &nameTable{
		fileTable: files, shards: make([]uint16, len(files.ids)), namedNumbers: make([][]uint32, len(files.numbersByShard)),
		firstUploadMs: uploadEnd.UnixMilli() - int64(len(files.ids))*uploadIntervalMs,
	}
	visitInParallel(len(t.shards), func(number int) {
		t.shards[number] = uint16(wire.GetNameShard(Bucket, formatKey(uint32(number)), uint32(len(t.namedNumbers))))
	})
	for _, numbers := range files.numbersByShard {
		for _, number := range numbers {
			t.namedNumbers[t.shards[number]] = append(t.namedNumbers[t.shards[number]], number)
		}
	}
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
func (t *nameTable) describeShard(shard uint32) *catalog.BulkNames {
	numbers := t.namedNumbers[shard]
	slices.Sort(numbers)
	modTime := &wire.ObjectHeader{Name: wire.ModTimeHeader}
	object := &wire.ObjectRecord{Headers: []*wire.ObjectHeader{{Name: "Content-Type", Value: []byte("image/jpeg")}, modTime}}
	return &catalog.BulkNames{
		Bucket: Bucket, IndexesByFileID: t.sortByID(numbers),
		GetFileReference: func(index uint64) []byte { return t.appendReference(nil, t.numbersByShard[shard][index]) },
		GetObject: func(index uint32) (string, *wire.ObjectRecord) {
			number := numbers[index]
			id, hash, timeMs := &t.ids[number], computeHash(number), t.getUploadTime(number)
			object.Sha256, object.FileId, object.Reference = append(object.Sha256[:0], hash[:]...), id[:], t.appendReference(object.Reference[:0], number)
			object.Size, object.EntityTag = computeSize(id), hex.EncodeToString(scrambleBytes(id[16:]))
			object.FileSize, object.ModifiedMs, object.CurrentSinceMs, object.VersionId = object.Size, timeMs, timeMs, uint64(timeMs)<<16
			modTime.Value = strconv.AppendUint(modTime.Value[:0], uint64(binary.BigEndian.Uint32(id[8:])%1_700_000_000), 10)
			modTime.Value = append(modTime.Value, ".000000000"...)
			return formatKey(number), object
		},
	}
}
