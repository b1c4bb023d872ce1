package pack

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
)

func TestInspectorReusesOnlyUnchangedPacks(t *testing.T) {
	f, first, second := newDiskFixture(t), makeFile(1, 1, 100), makeFile(2, 2, 100)
	f.storeFiles(first, second)
	var inspector Inspector
	inspectAt := func(modificationTime time.Time, expected ...CopyStatus) {
		t.Helper()
		paths, err := filepath.Glob(filepath.Join(f.dataDirectory, packDirectoryName, "*"))
		testutil.RequireNoError(t, err)
		for _, path := range paths {
			testutil.RequireNoError(t, os.Chtimes(path, modificationTime, modificationTime))
		}
		if copies, err := inspector.Inspect(f.dataDirectory); err != nil || !slices.Equal(copies, expected) {
			t.Fatalf("Inspect returned %v, %v; expected %v", copies, err, expected)
		}
	}
	past, recent := time.Now().Add(-time.Hour), time.Now().Add(time.Hour)
	inspectAt(past, CopyStatus{first.id, true}, CopyStatus{second.id, true})
	f.damageFile(first, 99)
	// Only a reused result can miss the damage.
	inspectAt(past, CopyStatus{first.id, true}, CopyStatus{second.id, true})
	inspectAt(recent, CopyStatus{first.id, false}, CopyStatus{second.id, true})
	// A recent modification time does not prove that no write followed.
	f.damageFile(second, 99)
	inspectAt(recent, CopyStatus{first.id, false}, CopyStatus{second.id, false})
}

func TestInspectReportsCopiesOfEmptyOrAbsentPack(t *testing.T) {
	f, kept, removed := newDiskFixture(t), makeFile(1, 1, 100), makeFile(2, 2, 100)
	f.storeFiles(kept, removed)
	testutil.RequireNoError(t, f.removeFile(removed))
	path := f.getPack(testVolume).path
	f.Close()
	for _, damage := range []func(string) error{func(path string) error { return os.Truncate(path, 0) }, os.Remove} {
		testutil.RequireNoError(t, damage(path))
		if copies, err := Inspect(f.dataDirectory); err != nil || !slices.Equal(copies, []CopyStatus{{kept.id, false}}) {
			t.Fatalf("Inspect returned %v, %v; expected one copy that is not intact", copies, err)
		}
	}
}
