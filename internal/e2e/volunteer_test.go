//go:build unix

package e2e

import (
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
	"github.com/selwyn-commons/holdfast/internal/peer"
)

func (c *testCluster) newPeerCommand(directory string, arguments ...string) *exec.Cmd {
	return exec.CommandContext(c.t.Context(), executable, slices.Concat([]string{"peer"}, arguments, []string{"--data-directory", directory})...)
}

// runPeerCommand runs a subcommand of "holdfast peer" that prints the status.
func (c *testCluster) runPeerCommand(directory string, arguments ...string) (status peer.Status) {
	c.t.Helper()
	output, err := c.newPeerCommand(directory, append(arguments, "--json")...).Output()
	if err != nil || json.Unmarshal(output, &status) != nil {
		c.t.Fatalf("peer %v printed %s: %v", arguments, output, err)
	}
	return status
}

func (c *testCluster) waitForPeerStatus(directory string, isExpected func(peer.Status) bool) {
	c.t.Helper()
	c.waitUntil(func() error {
		status, err := peer.Control(c.t.Context(), directory, peer.Change{})
		if err == nil && !isExpected(status) {
			return fmt.Errorf("status is %+v with release %+v", status, status.Release)
		}
		return err
	})
}

func (c *testCluster) waitForReleaseReason(directory, reason string) {
	c.t.Helper()
	c.waitForPeerStatus(directory, func(s peer.Status) bool { return s.Release != nil && strings.Contains(s.Release.WaitReason, reason) })
}

func (c *testCluster) waitForEntries(directory string, expected ...string) {
	c.t.Helper()
	c.waitUntil(func() error {
		entries, err := os.ReadDir(directory)
		if !slices.EqualFunc(entries, expected, func(entry os.DirEntry, name string) bool { return entry.Name() == name }) {
			return fmt.Errorf("%s has %v, expected %v", directory, entries, expected)
		}
		return err
	})
}

func (c *testCluster) requireRedundant(file testFile) {
	c.t.Helper()
	list, err := c.client.ListCopies(c.t.Context(), file.hash)
	c.require(errors.Join(err, c.checkRead(file)))
	onDisk, groups := c.listDiskCopies(file), map[string]bool{}
	for _, holder := range list.Copies {
		if holder.State == "online" && slices.Contains(onDisk, holder.Peer) {
			groups[holder.ChurnGroup] = true
		}
	}
	if len(groups) < 3 {
		c.t.Fatalf("copies are %+v and on the disks of %v; expected three online groups", list.Copies, onDisk)
	}
}

func (c *testCluster) createInvitation(arguments ...string) string {
	c.t.Helper()
	output, err := exec.CommandContext(c.t.Context(), executable, append([]string{"invite", "--cluster-file", c.Manifest().ClusterFile}, arguments...)...).Output()
	c.require(err)
	return strings.TrimSpace(string(output))
}

func (c *testCluster) startVolunteer(directory string, arguments ...string) (stop func()) {
	c.t.Helper()
	process := c.newPeerCommand(directory, arguments...)
	c.require(process.Start())
	stop = sync.OnceFunc(func() { _ = process.Process.Kill(); _ = process.Wait() })
	c.t.Cleanup(stop)
	c.waitForPeerStatus(directory, func(s peer.Status) bool { return len(s.ConnectedGateways) == 1 })
	return stop
}

func TestAllHoldersLeaveAtOnce(t *testing.T) {
	cluster := startCluster(t, func(options *localcluster.Options) { options.Settings.Target = 3 })
	files := []testFile{cluster.upload(makeContent(2 << 20)), cluster.upload(makeContent(1000)), cluster.upload(nil)}
	holders := cluster.waitForHolders(files[0], "online", 3)
	cluster.require(os.WriteFile(filepath.Join(cluster.getDataDirectory(holders[0]), "notes.txt"), nil, 0o600))
	cluster.forNodes(cluster.KillNode, holders[0]) // The command runs a stopped peer itself.
	var commands sync.WaitGroup
	for _, name := range holders {
		commands.Go(func() {
			if output, err := cluster.newPeerCommand(cluster.getDataDirectory(name), "leave").CombinedOutput(); err != nil {
				t.Errorf("leave of %s: %v\n%s", name, err, output)
			}
		})
	}
	cluster.waitForEntries(cluster.getDataDirectory(holders[0]), "notes.txt")
	cluster.waitForEntries(cluster.getDataDirectory(holders[1]))
	cluster.waitForEntries(cluster.getDataDirectory(holders[2]))
	commands.Wait()
	cluster.waitForPeersOnline(9)
	for _, file := range files {
		cluster.requireRedundant(file)
	}
}

func TestLeaveWaitsCancelsAndResumes(t *testing.T) {
	cluster := startCluster(t, func(options *localcluster.Options) {
		options.Peers = localcluster.GeneratePeers(4)
		options.Peers[3].Stopped = true
	})
	file, names := cluster.upload(makeContent(100_000)), cluster.listNodes(localcluster.RolePeer)
	directory := cluster.getDataDirectory(names[0])
	cluster.runPeerCommand(directory, "leave", "--no-wait")
	cluster.waitForReleaseReason(directory, "no suitable peer")
	cluster.requireRedundant(file)

	cluster.runPeerCommand(directory, "leave", "--cancel")
	cluster.waitUntil(func() error {
		_, err := cluster.client.PutBytes(t.Context(), makeContent(1000)) // It needs all three peers.
		return err
	})
	cluster.runPeerCommand(directory, "leave", "--no-wait")
	cluster.forNodes(cluster.KillNode, names[0])
	cluster.forNodes(cluster.StartNode, names[0], names[3])
	cluster.waitForEntries(directory)
	cluster.requireRedundant(file)
}

func TestLeaveDoesNotRelyOnCorruptCopies(t *testing.T) {
	cluster := startCluster(t, func(options *localcluster.Options) { options.Settings.Target = 4 })
	file := cluster.upload(makeContent(3 << 20)) // Random audits skip a file of this size in most sweeps.
	holders := cluster.waitForHolders(file, "online", 4)
	for _, name := range holders[1:] {
		paths, err := filepath.Glob(filepath.Join(cluster.getDataDirectory(name), "packs", "*.pack"))
		cluster.require(err)
		pack, err := os.OpenFile(paths[0], os.O_WRONLY, 0)
		cluster.require(err)
		_, err = pack.WriteAt(make([]byte, 100), 1<<20)
		cluster.require(errors.Join(err, pack.Close()))
	}
	cluster.runPeerCommand(cluster.getDataDirectory(holders[0]), "leave", "--no-wait")
	cluster.waitForEntries(cluster.getDataDirectory(holders[0]))
	cluster.requireRedundant(file)
}

func TestLeaveDuringUploadsAndCoordinatorRestart(t *testing.T) {
	cluster := startCluster(t, func(options *localcluster.Options) {
		options.Peers, options.Settings.Target = localcluster.GeneratePeers(6), 3
	})
	files := []testFile{cluster.upload(makeContent(2 << 20))}
	directory := cluster.getDataDirectory(cluster.waitForHolders(files[0], "online", 3)[0])
	cluster.runPeerCommand(directory, "set", "--uplink", "16Mbit/s")
	cluster.runPeerCommand(directory, "leave", "--no-wait")
	coordinator, hasRestarted := cluster.listNodes(localcluster.RoleCoordinator)[0], false
	cluster.waitUntil(func() error {
		content := makeContent(10_000)
		if result, err := cluster.client.PutBytes(t.Context(), content); err == nil {
			files = append(files, testFile{content: content, hash: result.SHA256})
		}
		if !hasRestarted && len(files) > 20 {
			cluster.forNodes(cluster.KillNode, coordinator)
			cluster.forNodes(cluster.StartNode, coordinator)
			hasRestarted = true
		}
		if status, err := peer.Control(t.Context(), directory, peer.Change{}); !hasRestarted || !errors.Is(err, peer.ErrNotEnrolled) {
			return fmt.Errorf("after %d uploads, the release is %+v", len(files), status.Release)
		}
		return nil
	})
	cluster.waitForPeersOnline(5)
	for _, file := range files {
		list, err := cluster.client.ListCopies(t.Context(), file.hash)
		cluster.require(err)
		file.fileID = list.FileID
		cluster.requireRedundant(file)
	}
}

func TestLeaveWaitsAtCopyLimit(t *testing.T) {
	cluster := startCluster(t, func(options *localcluster.Options) { options.Settings.Target, options.Settings.Spare = 3, 0 })
	file := cluster.upload(makeContent(1000))
	directory := cluster.getDataDirectory(cluster.waitForHolders(file, "online", 3)[0])
	cluster.runPeerCommand(directory, "leave", "--no-wait")
	cluster.waitForReleaseReason(directory, "copy limit")
	cluster.waitForDiskCopies(file, 3)
}

func TestLowerQuotaReleasesOnlyTheExcess(t *testing.T) {
	cluster := startCluster(t, func(options *localcluster.Options) { options.Peers = localcluster.GeneratePeers(5) })
	var files []testFile
	for range 6 {
		files = append(files, cluster.upload(makeContent(1<<20)))
	}
	directory := cluster.getDataDirectory(cluster.listNodes(localcluster.RolePeer)[0])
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
	directory, invitation := t.TempDir(), cluster.createInvitation()
	for _, name := range []string{"packs/draft.tmp", "identity.json"} {
		occupied := t.TempDir()
		cluster.require(os.MkdirAll(filepath.Dir(filepath.Join(occupied, name)), 0o700))
		cluster.require(os.WriteFile(filepath.Join(occupied, name), []byte("mine"), 0o600))
		runErr := cluster.newPeerCommand(occupied, "--invitation", invitation).Run()
		if content, err := os.ReadFile(filepath.Join(occupied, name)); runErr == nil || string(content) != "mine" {
			t.Fatalf("peer returned %v in a directory with %s, which now has %q, %v", runErr, name, content, err)
		}
		cluster.waitForEntries(occupied, strings.Split(name, "/")[0])
	}

	cluster.startVolunteer(directory, "--invitation", invitation, "--quota", "1GB", "--uplink", "8Mbit/s", "--isp", "example")()
	if status := cluster.runPeerCommand(directory, "set", "--quota", "2GB"); status.Running {
		t.Fatalf("a killed peer has status %+v", status)
	}
	cluster.startVolunteer(directory)
	if s := cluster.runPeerCommand(directory, "status"); s.QuotaBytes != 2e9 || s.UplinkBytesPerSecond != 1e6 || s.Network != "example" || s.TimeZoneMinutes == nil {
		t.Fatalf("settings after a restart are %+v", s.Settings)
	}
	clone := filepath.Join(t.TempDir(), "clone")
	cluster.require(os.CopyFS(clone, os.DirFS(directory)))
	if cluster.runPeerCommand(clone, "leave", "--no-wait").Running || cluster.runPeerCommand(directory, "status").Leaving {
		t.Fatal("a copy of the directory controlled the original's peer")
	}

	pausedPeer := cluster.listNodes(localcluster.RolePeer)[0]
	cluster.waitForPeersOnline(4)
	cluster.forNodes(cluster.PauseNode, pausedPeer)
	cluster.waitForPeersOnline(3)
	cluster.forNodes(cluster.ResumeNode, pausedPeer)
	cluster.waitForPeersOnline(4)
}

func TestServiceInstallKeepsInvitationOutOfUnit(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("the test mocks systemctl")
	}
	cluster := startCluster(t, func(options *localcluster.Options) { options.Peers = nil })
	// The service library selects systemd when it finds rpm-ostree. The mocks are the only programs on PATH.
	home := t.TempDir()
	for _, name := range []string{"systemctl", "rpm-ostree"} {
		cluster.require(os.WriteFile(filepath.Join(home, name), []byte("#!/bin/sh\necho \"$@\" >> \"$HOME/calls\"\n"), 0o700))
	}
	runService := func(arguments ...string) {
		command := exec.CommandContext(t.Context(), executable, append([]string{"peer", "service"}, arguments...)...)
		command.Env = []string{"HOME=" + home, "PATH=" + home}
		if output, err := command.CombinedOutput(); err != nil {
			t.Fatalf("service %s: %v\n%s", arguments[0], err, output)
		}
	}
	directory, invitation := filepath.Join(home, `my "100%" $disk`), cluster.createInvitation()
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
