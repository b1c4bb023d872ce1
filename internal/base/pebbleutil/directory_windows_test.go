package pebbleutil

import (
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/windows"

	"github.com/selwyn-commons/holdfast/internal/base/fsutil"
	"github.com/selwyn-commons/holdfast/internal/base/testutil"
)

func TestFailedDirectorySyncIsReported(t *testing.T) {
	path := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		for _, filesystem := range []vfs.FS{vfs.Default, WrapFilesystem(vfs.Default)} {
			testutil.RequireNoError(t, SyncDirectory(filesystem, path))
			handle, err := windows.CreateFile(windows.StringToUTF16Ptr(path), windows.GENERIC_READ, windows.FILE_SHARE_READ, nil,
				windows.OPEN_EXISTING, windows.FILE_FLAG_BACKUP_SEMANTICS, 0)
			testutil.RequireNoError(t, err)
			if err := SyncDirectory(filesystem, path); !fsutil.IsInUse(err) {
				t.Errorf("in %T, the sync of a directory that cannot be written returned %v; expected a sharing violation", filesystem, err)
			}
			testutil.RequireNoError(t, windows.CloseHandle(handle))
		}
	})
}
