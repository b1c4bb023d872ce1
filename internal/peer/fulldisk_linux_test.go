package peer

import (
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	smallDiskBytes    = 60 << 20
	namespaceVariable = "HOLDFAST_TEST_IN_NAMESPACE"
	mountRefusedCode  = 77
)

// runOnSmallDisk repeats the test in a process with a private mount namespace, where it calls run with a small tmpfs.
func runOnSmallDisk(t *testing.T, run func(directory string)) {
	if os.Getenv(namespaceVariable) != "" {
		directory := t.TempDir()
		if syscall.Mount("tmpfs", directory, "tmpfs", 0, "size=60m") != nil {
			os.Exit(mountRefusedCode)
		}
		t.Cleanup(func() { testutil.RequireNoError(t, syscall.Unmount(directory, syscall.MNT_DETACH)) })
		run(directory)
		return
	}
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	command.Env = append(os.Environ(), namespaceVariable+"=1", "TMPDIR="+t.TempDir())
	command.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags:  syscall.CLONE_NEWUSER | syscall.CLONE_NEWNS,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
	}
	output, err := command.CombinedOutput()
	if command.ProcessState == nil || command.ProcessState.ExitCode() == mountRefusedCode {
		testutil.ReportMissingPrerequisite(t, fmt.Errorf("this system allows no mount in a user namespace: %w", err))
	}
	if err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
}

func fillDisk(t *testing.T, directory string) {
	file, err := os.CreateTemp(directory, "filler")
	testutil.RequireNoError(t, err)
	defer file.Close()
	if _, err := file.Write(make([]byte, smallDiskBytes)); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("writing %d bytes returned %v; expected ENOSPC", smallDiskBytes, err)
	}
}

func TestPeerLeavesPartOfDiskFree(t *testing.T) {
	runOnSmallDisk(t, func(directory string) {
		c := newFakeCluster(t, 1)
		invitation, _ := c.invite()
		startPeer(t, directory, invitation)
		payload := make([]byte, 500_000)
		var err error
		for generation := uint64(1); err == nil; generation++ {
			fileID := crypt.FileID{byte(generation)}
			_, _, err = wire.Append.CallWithPayload(t.Context(), c.gateways[c.addresses[0]], &wire.AppendRequest{
				VolumeId: 1, Placement: 1, File: &wire.FileEntry{FileId: fileID[:], Generation: generation, SealedSize: int64(len(payload))},
				PayloadCrc32C: crc32.Checksum(payload, crc32.MakeTable(crc32.Castagnoli)),
			}, payload)
		}
		var status syscall.Statfs_t
		testutil.RequireNoError(t, syscall.Statfs(directory, &status))
		if freeShare := float64(status.Bavail) / float64(status.Blocks); link.GetCode(err) != link.CodeFull || freeShare < 0.045 || freeShare > 0.07 {
			t.Errorf("the last append returned %v with %.3f of the disk free; expected CodeFull at about 0.05", err, freeShare)
		}
	})
}

func TestCommandsWorkAfterStartOnFullDisk(t *testing.T) {
	runOnSmallDisk(t, func(directory string) {
		c := newFakeCluster(t, 1)
		invitation, _ := c.invite()
		stop := startPeer(t, directory, invitation)
		c.waitForLinks(c.addresses...)
		stop()
		testutil.RequireNoError(t, os.RemoveAll(filepath.Join(directory, controlFileName))) // Release 1 removes it.
		setQuota := func(quotaBytes int64, isRunning bool) {
			fillDisk(t, directory)
			status, err := Control(t.Context(), directory, Change{QuotaBytes: &quotaBytes})
			stored, loadErr := loadSettings(directory)
			if err = errors.Join(err, loadErr); err != nil || status.Running != isRunning || stored.QuotaBytes != quotaBytes {
				t.Fatalf("status is %+v and the stored quota is %d (%v); expected %d", status, stored.QuotaBytes, err, quotaBytes)
			}
		}
		for range 2 { // The first start uses up the reserve file.
			c.waitForLinks()
			fillDisk(t, directory)
			stop = startPeer(t, directory, "")
			c.waitForLinks(c.addresses...)
			_, err := Control(t.Context(), directory, Change{})
			testutil.RequireNoError(t, err)
			setQuota(1e6, true)
			stop()
			setQuota(2e7, false)
		}
	})
}
