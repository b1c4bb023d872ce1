//go:build linux

package recovery

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
)

// failPackReads makes every read of a peer's only pack fail with EIO until stop is called. It skips the test without ptrace.
func (c testCluster) failPackReads(peer string) (stop func()) {
	node := c.GetNode(peer)
	packs, err := filepath.Glob(filepath.Join(node.DataDirectory, "packs", "*.pack"))
	if c.Require(err); len(packs) != 1 {
		c.T.Fatalf("the peer has the packs %v; expected one", packs)
	}
	tracer := exec.Command("strace", "-f", "-o", os.DevNull, "-p", strconv.Itoa(node.PID), "-P", packs[0], "-e", "trace=pread64", "-e", "inject=pread64:error=EIO")
	output, err := tracer.StderrPipe()
	c.Require(err)
	if err := tracer.Start(); err != nil {
		c.T.Skipf("strace is unavailable: %v", err)
	}
	stop = sync.OnceFunc(func() {
		_ = tracer.Process.Signal(syscall.SIGTERM) // It may have exited.
		_ = tracer.Wait()
	})
	c.T.Cleanup(stop)
	for lines := bufio.NewScanner(output); lines.Scan(); {
		if strings.Contains(lines.Text(), " attached") {
			return stop
		}
	}
	c.T.Skip("strace cannot attach to the peer")
	return nil
}

func TestForgottenFileWithReadErrorIsNotAbsent(t *testing.T) {
	c, backupPath, file, holder := forgetFileOfOneHolder(t)
	c.restoreBackup(backupPath, holder)
	stopFailures := c.failPackReads(holder)
	c.WaitUntil(func() error {
		if report := c.runRecoverWithAnyExitCode(); report.PeersListed != 6 || !report.IsComplete() {
			return fmt.Errorf("recover reported %+v; expected 6 listed peers, none of which lists the copy", report)
		}
		return nil
	})
	if report := c.runRecoverWithAnyExitCode(); report.AwaitedPeers != 1 {
		t.Errorf("recover reported %+v; expected one awaited peer", report)
	}
	response, err := c.SendRequest(0, http.MethodGet, getFilePath(file), nil)
	if c.Require(err); response.StatusCode != http.StatusServiceUnavailable {
		t.Errorf("the file has status %d; expected 503", response.StatusCode)
	}
	stopFailures()
	c.waitUntilReadable(file)
}

// A changed byte stands for a bad sector here, because a peer whose every read fails cannot store the mark.
func TestForgottenFileThatWasMarkedBeforeRestartIsNotAbsent(t *testing.T) {
	c, backupPath, file, holder := forgetFileOfOneHolder(t)
	packs, err := filepath.Glob(filepath.Join(c.GetNode(holder).DataDirectory, "packs", "*.pack"))
	if c.Require(err); len(packs) != 1 {
		t.Fatalf("the holder has the packs %v; expected one", packs)
	}
	invertDataByte := func() []byte {
		data, err := os.ReadFile(packs[0])
		c.Require(err)
		data[len(data)-len(file.Content)/2] ^= 0xff
		c.Require(os.WriteFile(packs[0], data, 0o600))
		return data
	}
	unmarked := invertDataByte()
	c.ApplyToNodes(c.StartNode, holder)
	c.WaitUntil(func() error {
		_, _ = c.SendRequest(0, http.MethodGet, getFilePath(file), nil) // The read fails, and makes the holder mark its copy.
		if data, err := os.ReadFile(packs[0]); err != nil || !bytes.Equal(data, unmarked) {
			return err
		}
		return errors.New("the pack has no mark")
	})
	c.ApplyToNodes(c.KillNode, holder)
	invertDataByte()
	c.restoreBackup(backupPath, holder)
	c.WaitUntil(func() error {
		report := c.runRecoverWithAnyExitCode()
		if response, err := c.SendRequest(0, http.MethodGet, getFilePath(file), nil); err == nil && response.StatusCode == http.StatusNotFound {
			t.Fatalf("the file has status 404 after recover reported %+v; expected 200 or 503", report)
		}
		if report.PeersListed != 6 || report.AwaitedPeers != 0 {
			return fmt.Errorf("recover reported %+v; expected 6 listed peers, and none awaited", report)
		}
		return nil
	})
	c.waitUntilReadable(file)
}
