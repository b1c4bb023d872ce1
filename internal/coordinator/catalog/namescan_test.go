package catalog

import (
	"bytes"
	"slices"
	"testing"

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
