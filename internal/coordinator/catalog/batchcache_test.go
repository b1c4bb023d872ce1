package catalog

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
)

func TestCachedBatchReadsWhatItsBatchHas(t *testing.T) {
	database, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	testutil.RequireNoError(t, err)
	defer database.Close()
	batch, random := database.NewIndexedBatch(), rand.New(rand.NewPCG(1, 0))
	defer batch.Close()
	cached := transaction{batch: newCachedBatch(batch)}
	readValue := func(reader pebble.Reader, key []byte) string {
		record := &wrapperspb.Int64Value{}
		isFound, err := readRecord(reader, key, record)
		return fmt.Sprint(isFound, record.Value, err)
	}
	for step := range 2000 {
		switch key := makeKey('k', random.Uint64N(8)); random.IntN(10) {
		case 0:
			cached.fail(cached.batch.DeleteRange(key, makeKey('l'), nil))
		case 1:
			cached.remove(key)
		case 2, 3, 4:
			cached.write(key, wrapperspb.Int64(random.Int64N(3))) // Zero has an empty encoding.
		default:
			if actual, expected := readValue(cached.batch, key), readValue(batch, key); actual != expected || cached.err != nil {
				t.Fatalf("step %d reads %q with the error %v; expected %q", step, actual, cached.err, expected)
			}
		}
	}
}
