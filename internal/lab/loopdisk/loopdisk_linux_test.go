package loopdisk

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
)

// The bind mount stands for the copy of the mount in another process's mount namespace.
func TestMountAfterPowerCutIgnoresOtherMountsOfTheImage(t *testing.T) {
	disk, bindMountPoint := Disk{MountPoint: filepath.Join(t.TempDir(), "disk")}, t.TempDir()
	if err := disk.Create(); err != nil {
		t.Skipf("a loop mount needs root: %v", err)
	}
	t.Cleanup(func() { testutil.RequireNoError(t, disk.Unmount()) })
	testutil.RequireNoError(t, unix.Mount(disk.MountPoint, bindMountPoint, "", unix.MS_BIND, ""))
	t.Cleanup(func() { testutil.RequireNoError(t, unix.Unmount(bindMountPoint, 0)) })
	syncedPath, unsyncedPath := filepath.Join(disk.MountPoint, "synced"), filepath.Join(disk.MountPoint, "unsynced")
	file, err := os.Create(syncedPath)
	testutil.RequireNoError(t, err)
	_, err = file.WriteString("content")
	testutil.RequireNoError(t, errors.Join(err, file.Sync(), file.Close(), os.WriteFile(unsyncedPath, []byte("content"), 0o600)))

	testutil.RequireNoError(t, errors.Join(disk.CutPower(), disk.Unmount(), disk.Mount()))
	if content, err := os.ReadFile(syncedPath); string(content) != "content" {
		t.Errorf("the synced file has %q, %v; expected its content", content, err)
	}
	if content, _ := os.ReadFile(unsyncedPath); len(content) > 0 {
		t.Errorf("the unsynced file has %q; expected no content", content)
	}
}
