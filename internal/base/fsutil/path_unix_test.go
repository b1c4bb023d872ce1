//go:build unix

package fsutil

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
)

func TestAtomicWriteKeepsLinkAndOwner(t *testing.T) {
	directory := t.TempDir()
	target, link := filepath.Join(directory, "target"), filepath.Join(directory, "link")
	testutil.RequireNoError(t, os.Symlink("target", link))
	if err := WriteFileAtomic(link, []byte("new"), 0o600); err == nil {
		t.Error("a write through a dangling link succeeded")
	}
	testutil.RequireNoError(t, os.WriteFile(target, []byte("old"), 0o600))
	ownerID := os.Geteuid()
	if ownerID == 0 {
		ownerID = 12345
		testutil.RequireNoError(t, os.Chown(target, ownerID, ownerID))
	}
	testutil.RequireNoError(t, WriteFileAtomic(link, []byte("new"), 0o600))
	content, err := os.ReadFile(target)
	testutil.RequireNoError(t, err)
	info, err := os.Stat(link)
	testutil.RequireNoError(t, err)
	if actualID := int(info.Sys().(*syscall.Stat_t).Uid); string(content) != "new" || actualID != ownerID {
		t.Errorf("the target has %q, and the owner is %d; expected \"new\" and %d", content, actualID, ownerID)
	}
}
