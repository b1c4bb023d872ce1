//go:build unix

package e2e

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
	"github.com/selwyn-commons/holdfast/internal/peer"
)

func (c *testCluster) newPeerCommand(directory string, arguments ...string) *exec.Cmd {
	ctx, cancel := context.WithTimeout(c.T.Context(), 5*clustertest.WaitTimeout)
	c.T.Cleanup(cancel)
	return exec.CommandContext(ctx, clustertest.Executable, slices.Concat([]string{"peer"}, arguments, []string{"--data-directory", directory})...)
}

// runPeerCommand runs a subcommand of "holdfast peer" that prints the status.
func (c *testCluster) runPeerCommand(directory string, arguments ...string) (status peer.Status) {
	c.T.Helper()
	output, err := c.newPeerCommand(directory, append(arguments, "--json")...).Output()
	if err != nil || json.Unmarshal(output, &status) != nil {
		c.T.Fatalf("peer %v printed %s: %v", arguments, output, err)
	}
	return status
}

func (c *testCluster) waitForPeerStatus(directory string, isExpected func(peer.Status) bool) {
	c.T.Helper()
	c.WaitUntil(func() error {
		status, err := peer.Control(c.T.Context(), directory, peer.Change{})
		if err == nil && !isExpected(status) {
			return fmt.Errorf("status is %+v with release %+v", status, status.Release)
		}
		return err
	})
}

func (c *testCluster) waitForReleaseReason(directory, reason string) {
	c.T.Helper()
	c.waitForPeerStatus(directory, func(s peer.Status) bool { return s.Release != nil && strings.Contains(s.Release.WaitReason, reason) })
}

func (c *testCluster) waitForEntries(directory string, expected ...string) {
	c.T.Helper()
	c.WaitUntil(func() error {
		entries, err := os.ReadDir(directory)
		if !slices.EqualFunc(entries, expected, func(entry os.DirEntry, name string) bool { return entry.Name() == name }) {
			return fmt.Errorf("%s has %v, expected %v", directory, entries, expected)
		}
		return err
	})
}

func (c *testCluster) requireRedundant(file clustertest.File) {
	c.T.Helper()
	list, err := c.API.ListCopies(c.T.Context(), file.Hash)
	c.Require(errors.Join(err, c.CheckRead(file)))
	onDisk, groups := c.ListDiskCopies(file), map[string]bool{}
	for _, holder := range list.Copies {
		if holder.State == "online" && slices.Contains(onDisk, holder.Peer) {
			groups[holder.ChurnGroup] = true
		}
	}
	if len(groups) < 3 {
		c.T.Fatalf("copies are %+v and on the disks of %v; expected three online groups", list.Copies, onDisk)
	}
}

func (c *testCluster) startVolunteer(directory string, arguments ...string) (stop func()) {
	c.T.Helper()
	stop = c.StartCommand(c.newPeerCommand(directory, arguments...))
	c.waitForPeerStatus(directory, func(s peer.Status) bool { return len(s.ConnectedGateways) == 1 })
	return stop
}

func TestAllHoldersLeaveAtOnce(t *testing.T) {
	cluster := startCluster(t, func(options *localcluster.Options) { options.Settings.Target = 3 })
	files := []clustertest.File{cluster.UploadOnce(clustertest.MakeContent(2 << 20)), cluster.UploadOnce(clustertest.MakeContent(1000)), cluster.UploadOnce(nil)}
	holders := cluster.WaitForHolders(files[0], "online", 3)
	cluster.Require(os.WriteFile(filepath.Join(cluster.GetNode(holders[0]).DataDirectory, "notes.txt"), nil, 0o600))
	cluster.ApplyToNodes(cluster.KillNode, holders[0]) // The command runs a stopped peer itself.
	var commands sync.WaitGroup
	for _, name := range holders {
		commands.Go(func() {
			if output, err := cluster.newPeerCommand(cluster.GetNode(name).DataDirectory, "leave").CombinedOutput(); err != nil {
				t.Errorf("leave of %s: %v\n%s", name, err, output)
			}
		})
	}
	cluster.waitForEntries(cluster.GetNode(holders[0]).DataDirectory, "notes.txt")
	cluster.waitForEntries(cluster.GetNode(holders[1]).DataDirectory)
	cluster.waitForEntries(cluster.GetNode(holders[2]).DataDirectory)
	commands.Wait()
	cluster.WaitForPeersOnline(9)
	for _, file := range files {
		cluster.requireRedundant(file)
	}
}

func TestLeaveWaitsCancelsAndResumes(t *testing.T) {
	cluster := startCluster(t, func(options *localcluster.Options) {
		options.Peers = localcluster.GeneratePeers(4)
		options.Peers[3].Stopped = true
	})
	file, names := cluster.UploadOnce(clustertest.MakeContent(100_000)), cluster.ListNodes(localcluster.RolePeer)
	directory := cluster.GetNode(names[0]).DataDirectory
	cluster.runPeerCommand(directory, "leave", "--no-wait")
	cluster.waitForReleaseReason(directory, "no suitable peer")
	cluster.requireRedundant(file)

	cluster.runPeerCommand(directory, "leave", "--cancel")
	cluster.WaitUntil(func() error {
		_, err := cluster.API.PutBytes(t.Context(), clustertest.MakeContent(1000)) // It needs all three peers.
		return err
	})
	cluster.runPeerCommand(directory, "leave", "--no-wait")
	cluster.ApplyToNodes(cluster.KillNode, names[0])
	cluster.ApplyToNodes(cluster.StartNode, names[0], names[3])
	cluster.waitForEntries(directory)
	cluster.requireRedundant(file)
}

func TestLeaveDoesNotRelyOnCorruptCopies(t *testing.T) {
	cluster := startCluster(t, func(options *localcluster.Options) { options.Settings.Target = 4 })
	file := cluster.UploadOnce(clustertest.MakeContent(3 << 20)) // Random audits skip a file of this size in most sweeps.
	holders := cluster.WaitForHolders(file, "online", 4)
	for _, name := range holders[1:] {
		paths, err := filepath.Glob(filepath.Join(cluster.GetNode(name).DataDirectory, "packs", "*.pack"))
		cluster.Require(err)
		pack, err := os.OpenFile(paths[0], os.O_WRONLY, 0)
		cluster.Require(err)
		_, err = pack.WriteAt(make([]byte, 100), 1<<20)
		cluster.Require(errors.Join(err, pack.Close()))
	}
	cluster.runPeerCommand(cluster.GetNode(holders[0]).DataDirectory, "leave", "--no-wait")
	cluster.waitForEntries(cluster.GetNode(holders[0]).DataDirectory)
	cluster.requireRedundant(file)
}

func TestLeaveDuringUploadsAndCoordinatorRestart(t *testing.T) {
	cluster := startCluster(t, func(options *localcluster.Options) {
		options.Peers, options.Settings.Target = localcluster.GeneratePeers(6), 3
	})
	firstFile, holders := cluster.UploadWithoutSpares(clustertest.MakeContent(2 << 20))
	files, directory := []clustertest.File{firstFile}, cluster.GetNode(holders[0]).DataDirectory
	cluster.runPeerCommand(directory, "set", "--uplink", "16Mbit/s")
	cluster.runPeerCommand(directory, "leave", "--no-wait")
	coordinator, hasRestarted := cluster.ListNodes(localcluster.RoleCoordinator)[0], false
	cluster.WaitUntil(func() error {
		content := clustertest.MakeContent(10_000)
		if result, err := cluster.API.PutBytes(t.Context(), content); err == nil {
			files = append(files, clustertest.File{Content: content, Hash: result.SHA256})
		}
		if !hasRestarted && len(files) > 20 {
			cluster.ApplyToNodes(cluster.KillNode, coordinator)
			cluster.ApplyToNodes(cluster.StartNode, coordinator)
			hasRestarted = true
		}
		if status, err := peer.Control(t.Context(), directory, peer.Change{}); !hasRestarted || !errors.Is(err, peer.ErrNotEnrolled) {
			return fmt.Errorf("after %d uploads, the release is %+v", len(files), status.Release)
		}
		return nil
	})
	cluster.WaitForPeersOnline(5)
	for _, file := range files {
		list, err := cluster.API.ListCopies(t.Context(), file.Hash)
		cluster.Require(err)
		file.FileID = list.FileID
		cluster.requireRedundant(file)
	}
}

func TestLeaveWaitsAtCopyLimit(t *testing.T) {
	cluster := startCluster(t, func(options *localcluster.Options) { options.Settings.Target, options.Settings.Spare = 3, 0 })
	file := cluster.UploadOnce(clustertest.MakeContent(1000))
	directory := cluster.GetNode(cluster.WaitForHolders(file, "online", 3)[0]).DataDirectory
	cluster.runPeerCommand(directory, "leave", "--no-wait")
	cluster.waitForReleaseReason(directory, "copy limit")
	cluster.WaitForDiskCopies(file, 3)
}

func TestLowerQuotaReleasesOnlyTheExcess(t *testing.T) {
	cluster := startCluster(t, func(options *localcluster.Options) { options.Peers = localcluster.GeneratePeers(5) })
	var files []clustertest.File
	for range 6 {
		files = append(files, cluster.UploadOnce(clustertest.MakeContent(1<<20)))
	}
	directory := cluster.GetNode(cluster.ListNodes(localcluster.RolePeer)[0]).DataDirectory
	cluster.waitForPeerStatus(directory, func(s peer.Status) bool { return s.FileCount == 6 })
	cluster.runPeerCommand(directory, "set", "--quota", "4MB", "--uplink", "80Mbit/s")
	cluster.waitForPeerStatus(directory, func(s peer.Status) bool { return s.Release == nil && s.UsedBytes <= 4e6 })
	if status := cluster.runPeerCommand(directory, "status"); status.FileCount != 3 || status.UplinkBytesPerSecond != 1e7 {
		t.Fatalf("status is %+v; expected 3 files and an uplink of 10 MB/s", status)
	}
	for _, file := range files {
		cluster.requireRedundant(file)
	}
}

func TestVolunteerJoinsOnceAndSurvivesSleep(t *testing.T) {
	cluster := startCluster(t, func(options *localcluster.Options) { options.Peers = localcluster.GeneratePeers(3) })
	directory, invitation := t.TempDir(), cluster.CreateInvitation()
	occupied := t.TempDir()
	cluster.Require(os.WriteFile(filepath.Join(occupied, "identity.json"), []byte("mine"), 0o600))
	runErr := cluster.newPeerCommand(occupied, "--invitation", invitation).Run()
	if content, err := os.ReadFile(filepath.Join(occupied, "identity.json")); runErr == nil || string(content) != "mine" {
		t.Fatalf("peer returned %v in a directory with another identity.json, which now has %q, %v", runErr, content, err)
	}
	cluster.waitForEntries(occupied, "identity.json")

	cluster.startVolunteer(directory, "--invitation", invitation, "--quota", "1GB", "--uplink", "8Mbit/s", "--isp", "example")()
	if status := cluster.runPeerCommand(directory, "set", "--quota", "2GB"); status.Running {
		t.Fatalf("a killed peer has status %+v", status)
	}
	cluster.startVolunteer(directory)
	if s := cluster.runPeerCommand(directory, "status"); s.QuotaBytes != 2e9 || s.UplinkBytesPerSecond != 1e6 || s.Network != "example" || s.TimeZoneMinutes == nil {
		t.Fatalf("settings after a restart are %+v", s.Settings)
	}
	clone := filepath.Join(t.TempDir(), "clone")
	cluster.Require(os.CopyFS(clone, os.DirFS(directory)))
	if cluster.runPeerCommand(clone, "leave", "--no-wait").Running || cluster.runPeerCommand(directory, "status").Leaving {
		t.Fatal("a copy of the directory controlled the original's peer")
	}

	pausedPeer := cluster.ListNodes(localcluster.RolePeer)[0]
	cluster.WaitForPeersOnline(4)
	cluster.ApplyToNodes(cluster.PauseNode, pausedPeer)
	cluster.WaitForPeersOnline(3)
	cluster.ApplyToNodes(cluster.ResumeNode, pausedPeer)
	cluster.WaitForPeersOnline(4)
}

func TestServiceInstallKeepsInvitationOutOfUnit(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("the test mocks systemctl")
	}
	cluster := startCluster(t, func(options *localcluster.Options) { options.Peers = nil })
	// The service library selects systemd when it finds rpm-ostree. The mocks are the only programs on PATH.
	home := t.TempDir()
	for _, name := range []string{"systemctl", "rpm-ostree"} {
		cluster.Require(os.WriteFile(filepath.Join(home, name), []byte("#!/bin/sh\necho \"$@\" >> \"$HOME/calls\"\n"), 0o700))
	}
	runService := func(arguments ...string) {
		command := exec.CommandContext(t.Context(), clustertest.Executable, append([]string{"peer", "service"}, arguments...)...)
		command.Env = []string{"HOME=" + home, "PATH=" + home}
		if output, err := command.CombinedOutput(); err != nil {
			t.Fatalf("service %s: %v\n%s", arguments[0], err, output)
		}
	}
	directory, invitation := filepath.Join(home, `my "100%" $disk`), cluster.CreateInvitation()
	runService("install", "--data-directory", directory, "--invitation", invitation, "--quota", "3GB")
	unitDirectory := filepath.Join(home, ".config/systemd/user")
	unit, err := os.ReadFile(filepath.Join(unitDirectory, "holdfast-peer.service"))
	if strings.Contains(string(unit), invitation) || !strings.Contains(string(unit), `peer --data-directory "`+home+`/my \"100%%\" $$disk"`) {
		t.Fatalf("unit is %s, %v", unit, err)
	}
	if status := cluster.runPeerCommand(directory, "status"); status.QuotaBytes != 3e9 || status.PeerID == "" {
		t.Fatalf("status after install is %+v", status)
	}
	runService("uninstall")
	cluster.waitForEntries(unitDirectory)
	calls, err := os.ReadFile(filepath.Join(home, "calls"))
	for _, action := range []string{"enable", "start", "stop", "disable"} {
		if !strings.Contains(string(calls), action+" --user holdfast-peer.service") {
			t.Fatalf("systemctl calls are %s, %v; expected %s", calls, err, action)
		}
	}
}
