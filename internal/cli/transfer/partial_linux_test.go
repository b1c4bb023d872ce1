package transfer

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/base/testutil"
)

// failSyncs makes every fsync of the calling goroutine return EIO. The filtered thread ends with the goroutine.
func failSyncs(t *testing.T) {
	runtime.LockOSThread()
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS}, // Offset 0 has the system call's number.
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: unix.SYS_FSYNC, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ERRNO | uint32(unix.EIO)},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW},
	}
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	testutil.RequireNoError(t, unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0))
	if _, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, 0, uintptr(unsafe.Pointer(&program))); errno != 0 {
		testutil.ReportMissingPrerequisite(t, fmt.Errorf("seccomp filters are unavailable: %w", errno))
	}
}

func TestDownloadGetsItsNameOnlyAfterSync(t *testing.T) {
	const content = "content"
	batch := newTestBatch(t, Options{}, func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprint(writer, content) })
	object := client.Object{Name: client.Name{Key: "in-tree"}, File: client.File{SHA256: fmt.Sprintf("%x", sha256.Sum256([]byte(content))), Size: int64(len(content))}}
	root, err := os.OpenRoot(t.TempDir())
	testutil.RequireNoError(t, err)
	defer root.Close()
	failSyncs(t)
	if _, err := batch.DownloadFile(t.Context(), object, filepath.Join(root.Name(), "single")); !errors.Is(err, unix.EIO) {
		t.Errorf("DownloadFile returned %v; expected EIO", err)
	}
	if _, err := batch.RunOne(t.Context(), slices.Collect(planDownload(t, batch, root, object).tasks)[0]); !errors.Is(err, unix.EIO) {
		t.Errorf("the task of PlanDownload returned %v; expected EIO", err)
	}
	if entries, err := os.ReadDir(root.Name()); err != nil || len(entries) > 0 {
		t.Errorf("the output directory has %v (error %v); expected no file", entries, err)
	}
}
