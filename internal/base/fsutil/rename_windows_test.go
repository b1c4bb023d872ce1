package fsutil

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"

	"golang.org/x/sys/windows"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
)

func TestOpenOutlastsAnExclusiveHandle(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	testutil.RequireNoError(t, os.WriteFile(path, nil, 0o600))
	synctest.Test(t, func(t *testing.T) {
		handle, err := windows.CreateFile(windows.StringToUTF16Ptr(path), windows.GENERIC_READ, 0, nil, windows.OPEN_EXISTING, 0, 0)
		testutil.RequireNoError(t, err)
		go func() {
			synctest.Wait()
			_ = windows.CloseHandle(handle)
		}()
		file, err := Open(path)
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, file.Close())
	})
}

func TestSyncDirectoryOutlastsOrReportsAnExclusiveHandle(t *testing.T) {
	path := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		handle, err := windows.CreateFile(windows.StringToUTF16Ptr(path), windows.GENERIC_READ, 0, nil, windows.OPEN_EXISTING, windows.FILE_FLAG_BACKUP_SEMANTICS, 0)
		testutil.RequireNoError(t, err)
		if err := SyncDirectory(path); !IsInUse(err) {
			t.Errorf("the sync of a directory that cannot be opened returned %v; expected a sharing violation", err)
		}
		go func() {
			synctest.Wait()
			_ = windows.CloseHandle(handle)
		}()
		testutil.RequireNoError(t, SyncDirectory(path))
	})
}
