package catalog

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"github.com/selwyn-commons/holdfast/internal/base/pebbleutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestSearchYieldsEveryFewRecords(t *testing.T) {
	const objectCount = 6400
	shard := openShardWithFeed(t)
	writer := transaction{batch: shard.db.NewBatch()}
	for index := range objectCount {
		writer.write(wire.MakeNameKey(wire.NameTable_NAME_TABLE_OBJECTS, "bucket", fmt.Sprint(index)), &wire.ObjectRecord{Size: 1})
	}
	requireSuccess(t, writer.batch.(*pebble.Batch).Commit(pebble.NoSync))
	yieldCount := 0
	reader := pebbleutil.YieldingReader{Reader: shard.db, Yield: func() { yieldCount++ }}
	request := &wire.SearchObjectsRequest{Bucket: "bucket", Filter: &wire.ObjectFilter{Pattern: "absent"}}
	for isFirst := true; isFirst || request.After != ""; isFirst = false {
		response, err := SearchObjects(reader, request)
		requireSuccess(t, err)
		request.After = response.LastKey
	}
	if yieldCount < objectCount/64 {
		t.Errorf("a search of %d objects yielded %d times; expected once for each 64", objectCount, yieldCount)
	}
}
