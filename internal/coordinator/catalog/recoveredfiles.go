package catalog

// A recovered file has no name, so its hash is the only way to read or delete it. The command that records the file
// also records the hash, which no interrupted run of holdfast recover can then lose.

import (
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/base/pebbleutil"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const prefixRecovered = 'x' // file ID -> wire.RecoveredFile; kept as long as the file's record

func (t *shardTransaction) recordRecoveredHash(entry *wire.FileEntry, sha256 []byte) {
	if t.hasCatalogVersion3() && len(sha256) > 0 {
		t.write(makeIDKey(prefixRecovered, entry.FileId), &wire.RecoveredFile{FileId: entry.FileId, Sha256: sha256, SealedSize: entry.SealedSize})
	}
}

func (t *shardTransaction) forgetRecoveredHash(fileID []byte) {
	if key := makeIDKey(prefixRecovered, fileID); t.read(key, &wire.Empty{}) {
		t.remove(key)
	}
}

// ListRecoveredFiles returns the first limit committed files after afterFileID that a recovery has recorded.
func ListRecoveredFiles(reader pebble.Reader, afterFileID []byte, limit int) (files []*wire.RecoveredFile, err error) {
	firstKey := slices.Concat(makeIDKey(prefixRecovered, afterFileID), make([]byte, min(len(afterFileID), 1)))
	iterator, err := pebbleutil.NewIterator(reader, &pebble.IterOptions{LowerBound: firstKey, UpperBound: makeKey(prefixRecovered + 1)})
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, iterator.Close()) }()
	for iterator.First(); iterator.Valid() && len(files) < limit; iterator.Next() {
		recovered := &wire.RecoveredFile{}
		if err := proto.Unmarshal(iterator.Value(), recovered); err != nil {
			return nil, err
		}
		file, err := ReadFile(reader, recovered.FileId)
		if err != nil {
			return nil, err
		}
		if file.State == catalogpb.FileRecord_STATE_COMMITTED {
			files = append(files, recovered)
		}
	}
	return files, nil
}
