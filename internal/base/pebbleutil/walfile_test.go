package pebbleutil

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
)

func TestOnlyLogsAreExtendedWithZeros(t *testing.T) {
	for category, expectedSize := range map[vfs.DiskWriteCategory]int64{walCategory: 1 + minWALExtensionBytes, vfs.WriteCategoryUnspecified: 2} {
		file, err := zeroFillingFS{vfs.NewMem()}.Create("file", category)
		testutil.RequireNoError(t, err)
		for range 2 {
			_, err = file.Write([]byte{1})
			testutil.RequireNoError(t, err)
		}
		if info, err := file.Stat(); err != nil || info.Size() != expectedSize {
			t.Errorf("category %q: Stat returned %v, %v; expected %d bytes", category, info, err, expectedSize)
		}
	}
}
