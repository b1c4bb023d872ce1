package consensus

import (
	"log/slog"
	"os"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
)

// exhaustedFS fails to open a file for remainingCount times.
type exhaustedFS struct {
	vfs.FS
	remainingCount *int
}

func (fs exhaustedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if *fs.remainingCount--; *fs.remainingCount >= 0 {
		return nil, &os.PathError{Op: "open", Path: name, Err: syscall.EMFILE}
	}
	return fs.FS.Create(name, category)
}

func (fs exhaustedFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := fs.Rename(oldName, newName); err != nil {
		return nil, err
	}
	return fs.Create(newName, category)
}

// Pebble panics if it cannot open its next log.
func TestLogIsOpenedOnceADescriptorIsFree(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		monitor, remainingCount := &storageMonitor{ctx: t.Context(), logger: slog.New(slog.DiscardHandler)}, 3
		monitor.isOpen.Store(true)
		filesystem := monitoredFS{exhaustedFS{vfs.NewMem(), &remainingCount}, monitor}
		file, err := filesystem.Create("1.log", vfs.WriteCategoryUnspecified)
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, file.Close())
		remainingCount = 3
		file, err = filesystem.ReuseForWrite("1.log", "2.log", vfs.WriteCategoryUnspecified)
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, file.Close())
	})
}
