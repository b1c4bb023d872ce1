//go:build unix

package recovery

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/cli/operator"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
	"github.com/selwyn-commons/holdfast/internal/logstore"
	"github.com/selwyn-commons/holdfast/internal/logstore/logstorepb"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const readmittedPeerID = 0x1234

// changeEverything makes a state, calls saveState, and then changes each kind of record. check ends the test if a change is undone.
func (c testCluster) changeEverything(saveState func()) (check func()) {
	c.T.Helper()
	var credential struct{ Token string }
	removedGateway, later := c.SelectAddress(), clustertest.MakeContent(1000)
	deleted, _ := c.uploadNewFile()
	c.RequireStatus(http.StatusCreated, http.MethodPut, bucketPath, nil)
	for _, key := range []string{"overwritten", "deleted"} {
		c.RequireStatus(http.StatusOK, http.MethodPut, getObjectPath(key), clustertest.MakeContent(1000))
	}
	c.RequireCommand(cliutil.ExitSuccess, "bucket", "set", "archive", "--public-read")
	c.RequireOperatorCommand(cliutil.ExitSuccess, &credential, "credentials", "create", "former")
	c.updateDirectory(&wire.UpdateDirectoryRequest{RevokePeerId: readmittedPeerID, AddGateway: removedGateway})

	saveState()
	c.updateDirectory(&wire.UpdateDirectoryRequest{ReadmitPeerId: readmittedPeerID, RemoveGateway: removedGateway})
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "credentials", "revoke", credential.Token)
	c.RequireCommand(cliutil.ExitSuccess, "bucket", "set", "archive", "--public-read=false")
	c.RequireStatus(http.StatusOK, http.MethodPut, getObjectPath("overwritten"), later)
	c.RequireStatus(http.StatusNoContent, http.MethodDelete, getObjectPath("deleted"), nil)
	uploaded, _ := c.uploadNewFile()
	c.ApplyToNodes(c.KillNode, c.peers[0])
	c.deleteByHash(deleted)
	return func() {
		c.T.Helper()
		c.RequireStatus(http.StatusUnauthorized, http.MethodGet, getObjectPath("overwritten"), nil, "Authorization", "")
		c.RequireStatus(http.StatusUnauthorized, http.MethodGet, getFilePath(uploaded), nil, "Authorization", "Bearer "+credential.Token)
		c.requireContent(getObjectPath("overwritten"), later)
		c.RequireStatus(http.StatusNotFound, http.MethodGet, getObjectPath("deleted"), nil)
		c.requireFiles(uploaded)
		c.startPeers(c.peers[0])
		c.RequireStatus(http.StatusNotFound, http.MethodGet, getFilePath(deleted), nil)
		c.WaitForDiskCopies(deleted, 0)
		if directory := c.updateDirectory(&wire.UpdateDirectoryRequest{}); len(directory.RevokedPeerIds) > 0 || slices.Contains(directory.GatewayAddresses, removedGateway) {
			c.T.Fatalf("the directory is {%v}; expected no expelled peer and no removed gateway", directory)
		}
		c.waitForExitCode(cliutil.ExitSuccess, "fsck", "--names")
	}
}

// startWriters stores names until stop is called, which returns the acknowledged contents by path. It returns after the first acknowledgement.
func (c testCluster) startWriters() (stop func() map[string][]byte) {
	var mutex sync.Mutex
	var writers sync.WaitGroup
	acknowledged := map[string][]byte{}
	ctx, cancel := context.WithCancel(c.T.Context())
	for gatewayIndex := range c.gateways {
		writers.Go(func() {
			for index := 0; ctx.Err() == nil; index++ {
				path, content := getObjectPath(fmt.Sprint("load-", gatewayIndex, "-", index)), clustertest.MakeContent(500)
				if response, err := c.SendRequest(gatewayIndex, http.MethodPut, path, content); err == nil && response.StatusCode == http.StatusOK {
					mutex.Lock()
					acknowledged[path] = content
					mutex.Unlock()
				}
			}
		})
	}
	c.WaitUntil(func() error {
		mutex.Lock()
		defer mutex.Unlock()
		if len(acknowledged) == 0 {
			return errors.New("no write is acknowledged")
		}
		return nil
	})
	return func() map[string][]byte {
		cancel()
		writers.Wait()
		return acknowledged
	}
}

// startCoordinators returns the flag that names count new coordinators.
func (c testCluster) startCoordinators(count int) (flag string) {
	addresses := make([]string, count)
	for index := range addresses {
		addresses[index], _ = c.startServer("coordinator")
	}
	return "--coordinators=" + strings.Join(addresses, ",")
}

func TestRestoreAtNewAddressesLosesNothing(t *testing.T) {
	c := startCluster(t, useThreeOfEachServer)
	checkChanges := c.changeEverything(func() {})
	stopWriters := c.startWriters()
	c.ApplyToNodes(c.WipeNode, c.coordinators...)
	coordinators := c.startCoordinators(3)
	c.killRestoreAt(`"group restored" group=0`, coordinators)
	c.killRestoreAt(`"group restored"`, coordinators)
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "restore", coordinators)
	for path, content := range stopWriters() {
		c.requireContent(path, content)
	}
	checkChanges()
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "restore")
	for gatewayIndex := range c.gateways {
		if response := c.WaitForAnswer(gatewayIndex, http.MethodPut, getObjectPath("later"), []byte("later")); response.StatusCode != http.StatusOK {
			t.Errorf("an upload through gateway %d has status %d", gatewayIndex, response.StatusCode)
		}
	}
}

// A script of an earlier release passes a backup, which is older than the stores' logs.
func TestRestoreNeedsReadQuorumAndIgnoresBackup(t *testing.T) {
	c := startCluster(t, useThreeOfEachServer)
	var backupPath string
	checkChanges := c.changeEverything(func() { backupPath = c.TakeBackup() })
	c.ApplyToNodes(c.KillNode, slices.Concat(c.coordinators, c.gateways[1:])...)
	c.DestroyNodes(c.coordinators...)
	c.RequireOperatorCommand(cliutil.ExitUnavailable, nil, "restore", backupPath, "--timeout=1s")
	c.DestroyNodes(c.gateways[1])
	c.RequireOperatorCommand(cliutil.ExitUnavailable, nil, "restore", "--no-backup", "--shards=2", "--timeout=1s")
	c.ApplyToNodes(c.StartNode, c.gateways[2])
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "restore", backupPath)
	checkChanges()
}

func TestRestoreIncludesSurvivingCoordinator(t *testing.T) {
	c := startCluster(t, useThreeOfEachServer)
	file, _ := c.uploadNewFile()
	survivor := c.Client().GetDirectory().CoordinatorAddresses[1]
	c.ApplyToNodes(c.WipeNode, c.coordinators[0], c.coordinators[2])
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "restore", c.startCoordinators(2)+","+survivor)
	c.WaitForHolders(file, "online", 6)
	c.uploadNewFile()
}

// Half of the coordinators are gone, and the others take all groups.
// restoreOnOneAndAddTwo restores three coordinators on the first, adds two others, and requires expectedCount voters in each group.
func (c testCluster) restoreOnOneAndAddTwo(expectedCount int, restoreFlags ...string) {
	c.T.Helper()
	c.ApplyToNodes(c.WipeNode, c.coordinators[1:]...)
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, append([]string{"restore", "--coordinators", c.getAddresses(c.coordinators[0])[0]}, restoreFlags...)...)
	for range 2 {
		address, _ := c.startServer("coordinator")
		c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "coordinators", "add", address)
	}
	for groupID, members := range c.updateDirectory(&wire.UpdateDirectoryRequest{}).Groups {
		if len(members.Voters) != expectedCount {
			c.T.Fatalf("group %d has the voters %v; expected %d", groupID, members.Voters, expectedCount)
		}
	}
}

func TestAddedCoordinatorsRaiseReplicaCountThatRestoreLowered(t *testing.T) {
	c := startCluster(t, useThreeOfEachServer)
	contents := c.putObjects(namedContents{}, 6)
	c.restoreOnOneAndAddTwo(3)
	c.ApplyToNodes(c.KillNode, c.coordinators[0])
	c.requireObjects(contents)
}

func TestAddedCoordinatorsKeepChosenReplicaCount(t *testing.T) {
	startCluster(t, useThreeOfEachServer).restoreOnOneAndAddTwo(1, "--replicas=1")
}

func TestRestoreOnSurvivorsSpreadsGroups(t *testing.T) {
	c := startCluster(t, func(options *localcluster.Options) { options.CoordinatorCount, options.Settings.ShardCount = 6, 17 })
	contents, survivors := c.putObjects(namedContents{}, 6), c.getAddresses(c.coordinators[3:]...)
	c.ApplyToNodes(c.WipeNode, c.coordinators[:3]...)
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "restore", "--coordinators", strings.Join(survivors, ","))
	c.WaitUntil(func() error {
		for _, address := range survivors {
			status, err := wire.GetCoordinatorStatus.Call(t.Context(), c.GetPool().Get(address), &wire.Empty{})
			if led := slices.DeleteFunc(status.GetReplicas(), func(replica *wire.ReplicaStatus) bool { return !replica.IsLeader }); len(led) != 6 {
				return errors.Join(fmt.Errorf("%s leads %d of 18 groups; expected 6", address, len(led)), err)
			}
		}
		return nil
	})
	c.requireObjects(contents)
}

// A restore that has reached only the root group leaves the shards without leaders.
func TestDryRunAfterInterruptedRestoreIsRefusedOnlyIfCatalogServes(t *testing.T) {
	c := startCluster(t, useThreeOfEachServer)
	contents := c.putObjects(namedContents{}, 6)
	c.ApplyToNodes(c.WipeNode, c.coordinators...)
	coordinators := c.startCoordinators(3)
	options := makeRestoreOptions(strings.Split(strings.TrimPrefix(coordinators, "--coordinators="), ","))
	c.interruptCommand(`"group restored" group=0`, nil, func(ctx context.Context, session *operator.Session) error {
		_, err := session.Restore(ctx, options)
		return err
	})
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "restore", "--accept-loss", "--dry-run", coordinators)
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "restore", coordinators)
	c.RequireOperatorCommand(cliutil.ExitConflict, nil, "restore", "--accept-loss", "--dry-run")
	c.requireObjects(contents)
}

func TestOldCoordinatorDisksNeedNoRestore(t *testing.T) {
	c := startCluster(t, nil)
	var restoreDisks func()
	checkChanges := c.changeEverything(func() {
		c.ApplyToNodes(c.KillNode, c.coordinators...)
		restoreDisks = c.CopyDisks(c.coordinators...)
		c.startPeers(c.coordinators...)
	})
	restoreDisks()
	c.ApplyToNodes(c.StartNode, c.coordinators...)
	checkChanges()
}

func TestFormerCoordinatorsAreFencedByRestore(t *testing.T) {
	c := startCluster(t, useThreeOfEachServer)
	file, holders := c.uploadNewFile()
	former, location := c.updateDirectory(&wire.UpdateDirectoryRequest{}), c.locateFile(file)
	shard, store := wire.GetVolumeShard(location.VolumeId), c.GetPool().Get(former.GatewayAddresses[0])
	c.ApplyToNodes(c.PauseNode, c.coordinators...)
	report, err := logstore.ReportMethod.Call(t.Context(), store, &logstorepb.ReportRequest{})
	c.Require(err)
	state := report.States[wire.GetShardGroup(shard)]
	heldAppend := &logstorepb.AppendRequest{
		GroupId: wire.GetShardGroup(shard), Authority: &logstorepb.Authority{Ballot: state.Ballot}, Previous: state.Last,
		Entries: []*logstorepb.Entry{{Term: state.Last.Term, Index: state.Last.Index + 1}},
	}
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "restore", c.startCoordinators(3))
	c.ApplyToNodes(c.ResumeNode, c.coordinators...)

	if result, err := logstore.AppendMethod.Call(t.Context(), store, heldAppend); result.GetOutcome() != logstore.Superseded {
		t.Errorf("the held append has outcome %v and error %v; expected it to be superseded", result.GetOutcome(), err)
	}
	deletion := &wire.DeleteFileRequest{Shard: shard, FileId: location.File.FileId, Expected: &wire.FileVersion{
		VolumeId: location.VolumeId, Generation: location.File.Generation, ReferenceVersion: location.ReferenceVersion,
	}}
	// The timeout exceeds several elections and cold starts.
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	var calls sync.WaitGroup
	for _, address := range former.CoordinatorAddresses {
		server := c.GetPool().Get(address)
		for name, call := range map[string]func() (any, error){
			"delete": func() (any, error) { return wire.DeleteFile.Call(ctx, server, deletion) },
			"read":   func() (any, error) { return wire.GetNames.Call(ctx, server, &wire.GetNamesRequest{Shard: shard}) },
			"update": func() (any, error) {
				return wire.UpdateDirectory.Call(ctx, server, &wire.UpdateDirectoryRequest{RevokePeerId: 1})
			},
		} {
			calls.Go(func() {
				for ; ctx.Err() == nil; syncutil.Sleep(ctx, 20*time.Millisecond) {
					if _, err := call(); err == nil {
						t.Errorf("former coordinator %s answered a %s", address, name)
						return
					}
				}
			})
		}
	}
	calls.Wait()
	c.requireDiskCopies(file, holders...)
	c.requireFiles(file)
	c.uploadNewFile()
}

func TestRestoreRefusesRunningCluster(t *testing.T) {
	c := startCluster(t, nil)
	c.RequireOperatorCommand(cliutil.ExitConflict, nil, "restore", c.startCoordinators(1))
	c.RequireOperatorCommand(cliutil.ExitConflict, nil, "restore", "--accept-loss", c.TakeBackup())
	c.UploadOnce(clustertest.MakeContent(1000))
}
