package catalog

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestDelimiterDoesNotMatchUploadID(t *testing.T) {
	shard := openTestShard(t)
	defer shard.close()
	makeUploadKey := func(fields ...string) []byte {
		return wire.MakeNameKey(wire.NameTable_NAME_TABLE_UPLOADS, append([]string{"bucket"}, fields...)...)
	}
	for _, key := range []string{"film", "reel0.mov"} {
		requireSuccess(t, shard.db.Set(makeUploadKey(key, "01AB"), []byte("record"), nil))
	}
	page, err := ScanNames(shard.db, &wire.ScanNamesRequest{Prefix: makeUploadKey(""), Delimiter: []byte("0"), Limit: 10})
	requireSuccess(t, err)
	if expected := [][]byte{makeUploadKey("film", "01AB"), makeUploadKey("reel0")}; !slices.EqualFunc(page.Keys, expected, bytes.Equal) {
		t.Errorf("the keys are %q; expected %q", page.Keys, expected)
	}
}

func BenchmarkFindNamesAtItsLimit(b *testing.B) {
	db, err := pebble.Open(b.TempDir(), &pebble.Options{})
	testutil.RequireNoError(b, err)
	defer db.Close()
	for index := range maxSearchedNames + 1 {
		digest := sha256.Sum256(fmt.Append(nil, index))
		value, err := proto.Marshal(&wire.ObjectRecord{
			Sha256: digest[:], FileId: digest[:], Reference: digest[:wire.ReferenceSize], EntityTag: hex.EncodeToString(digest[:16]),
			Headers: []*wire.ObjectHeader{{Name: "Content-Type", Value: []byte("image/jpeg")}},
		})
		key := wire.MakeNameKey(wire.NameTable_NAME_TABLE_OBJECTS, "photos", fmt.Sprintf("%08d.jpg", index))
		testutil.RequireNoError(b, errors.Join(err, db.Set(key, value, pebble.NoSync)))
	}
	for b.Loop() {
		if response, err := FindNames(db, &wire.FindNamesRequest{FileIds: [][]byte{{1}}}); err != nil || !response.IsTruncated {
			b.Fatalf("FindNames returned %v and %v; expected a truncated search", response, err)
		}
	}
}
