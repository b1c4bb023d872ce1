//go:build unix

package recovery

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/cli/operator"
	"github.com/selwyn-commons/holdfast/internal/cluster/presence"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
	"github.com/selwyn-commons/holdfast/internal/logstore"
	"github.com/selwyn-commons/holdfast/internal/logstore/logstorepb"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func (c testCluster) requireSources(result clustertest.RestoreResult, expected ...string) {
	c.T.Helper()
	if len(result.Groups) != 1+int(c.Options.Settings.ShardCount) || slices.ContainsFunc(result.Groups, func(group operator.GroupSource) bool {
		return !slices.Contains(expected, group.Source) || group.LastKnownTime.IsZero() != (group.Source == operator.SourceNothing)
	}) {
		c.T.Fatalf("the groups are from %+v; expected each from one of %q, with its time", result.Groups, expected)
	}
}

func TestBackupOutlivesEveryServer(t *testing.T) {
	c := startCluster(t, useThreeOfEachServer)
	var revoked struct{ Token string }
	named := clustertest.MakeContent(1000)
	c.RequireStatus(http.StatusCreated, http.MethodPut, bucketPath, nil)
	c.RequireStatus(http.StatusOK, http.MethodPut, getObjectPath("saved"), named)
	c.RequireCommand(cliutil.ExitSuccess, "bucket", "set", "archive", "--public-read")
	c.RequireOperatorCommand(cliutil.ExitSuccess, &revoked, "credentials", "create", "former")
	backupPath := c.TakeBackup()
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "credentials", "revoke", revoked.Token)
	pinned, _ := c.uploadToAll(named)
	forgotten, _ := c.uploadToAll(clustertest.MakeContent(3 << 20))
	c.RequireStatus(http.StatusOK, http.MethodPut, getObjectPath("lost"), forgotten.Content)

	c.DestroyNodes(c.ListServers()...)
	c.RequireOperatorCommand(cliutil.ExitUnavailable, nil, "restore", backupPath, "--timeout=1s")
	var result clustertest.RestoreResult
	c.RequireOperatorCommand(cliutil.ExitSuccess, &result, "restore", "--accept-loss", backupPath)
	if c.requireSources(result, operator.SourceBackup); !slices.Equal(result.ClosedBuckets, []string{"archive"}) {
		t.Errorf("the closed buckets are %v; expected archive", result.ClosedBuckets)
	}
	c.requireContent(getObjectPath("saved"), named, "Authorization", "Bearer "+result.Token)
	c.RequireStatus(http.StatusUnauthorized, http.MethodGet, getObjectPath("saved"), nil)
	c.RequireStatus(http.StatusUnauthorized, http.MethodGet, getObjectPath("saved"), nil, "Authorization", "")
	c.waitForExitCode(cliutil.ExitSuccess, "credentials", "revoke", revoked.Token)
	c.RequireOperatorCommand(cliutil.ExitNotFound, nil, "credentials", "resume", revoked.Token)
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "credentials", "resume", "--all")
	c.RequireStatus(http.StatusUnauthorized, http.MethodGet, getObjectPath("saved"), nil, "Authorization", "Bearer "+revoked.Token)

	c.startPeers()
	c.requireFiles(forgotten)
	c.RequireStatus(http.StatusNotFound, http.MethodGet, getObjectPath("lost"), nil)
	c.RequireStatus(http.StatusNoContent, http.MethodDelete, getObjectPath("saved"), nil)
	c.requireRecovery(1)
	c.requireUnavailable(getFilePath(absentFile))
	c.RequireOperatorCommand(cliutil.ExitDegraded, nil, "fsck")
	listPath := filepath.Join(t.TempDir(), "recovered.txt")
	c.requireRecovery(0, "--finish", "--file-list", listPath)
	if list, err := os.ReadFile(listPath); err != nil || !bytes.HasPrefix(list, []byte(forgotten.Hash)) {
		t.Errorf("the file list is %q, with error %v; expected %s", list, err, forgotten.Hash)
	}
	c.RequireStatus(http.StatusNotFound, http.MethodGet, getFilePath(absentFile), nil)
	c.WaitForHolders(forgotten, "online", 6)
	c.requireFiles(forgotten, pinned)
	c.waitForExitCode(cliutil.ExitSuccess, "fsck", "--verify", "--names")
}

func TestOldDisksOfEveryServerHaltUntilLossIsAccepted(t *testing.T) {
	c := startCluster(t, useThreeOfEachServer)
	saved, _ := c.uploadNewFile()
	c.RequireStatus(http.StatusCreated, http.MethodPut, bucketPath, nil)
	c.RequireStatus(http.StatusOK, http.MethodPut, getObjectPath("saved"), saved.Content)
	c.ApplyToNodes(c.KillNode, c.ListServers()...)
	restoreDisks := c.CopyDisks(c.ListServers()...)
	c.startPeers(c.ListServers()...)
	forgotten, holders := c.uploadNewFile()
	c.waitForPosition(wire.GetVolumeShard(c.locateFile(forgotten).VolumeId))

	restoreDisks()
	c.ApplyToNodes(c.StartNode, c.ListServers()...)
	c.waitForExitCode(cliutil.ExitConflict, "restore", "--dry-run")
	c.requireUnavailable(getFilePath(forgotten) + "/copies")
	c.requireDiskCopies(forgotten, holders...)
	c.killRestoreAt(`"group sent"`, "--accept-loss")
	c.requireSources(c.AcceptLoss(), operator.SourceLogStore, operator.SourceCoordinator)
	c.startPeers()
	c.requireRecovery(1, "--finish")
	c.requireFiles(saved, forgotten)
	c.requireContent(getObjectPath("saved"), saved.Content)
	c.waitForExitCode(cliutil.ExitSuccess, "fsck")
}

// waitForPosition is waitForPeerPosition for the first peer.
func (c testCluster) waitForPosition(shard uint32) {
	c.T.Helper()
	c.waitForPeerPosition(c.peers[0], shard)
}

// waitForPeerPosition waits until a peer has a position that includes the shard's applied entries.
func (c testCluster) waitForPeerPosition(peer string, shard uint32) {
	c.T.Helper()
	const macBytes = 16
	directory, view, appliedIndex := c.Client().GetDirectory(), presence.NewView(c.GetPool(), nil), uint64(0)
	defer view.Close()
	view.SetGateways(directory.GatewayAddresses, directory.Settings.GetHeartbeatInterval())
	for _, address := range directory.CoordinatorAddresses {
		status, err := wire.GetCoordinatorStatus.Call(c.T.Context(), c.GetPool().Get(address), &wire.Empty{})
		c.Require(err)
		appliedIndex = max(appliedIndex, operator.Statuses{address: status}.FindReplica(address, int(wire.GetShardGroup(shard))).GetAppliedIndex())
	}
	c.WaitUntil(func() error {
		position := &wire.LogPosition{}
		stored, err := wire.ReadPosition.Call(c.T.Context(), view.Route(c.GetPeerID(peer)), &wire.PeerPosition{RecordIndex: shard})
		if len(stored.GetSealed()) > macBytes {
			err = proto.Unmarshal(stored.Sealed[macBytes:], position)
		}
		if err == nil && position.Index < appliedIndex {
			return fmt.Errorf("the peer has index %d; expected at least %d", position.Index, appliedIndex)
		}
		return err
	})
}

func TestPeersAloneRestoreFilesAndShardCount(t *testing.T) {
	c := startCluster(t, func(options *localcluster.Options) { options.Settings.ShardCount = 2 })
	var files []clustertest.File
	for range 40 {
		files = append(files, c.Upload(clustertest.MakeContent(100)))
	}
	credential := c.updateDirectory(&wire.UpdateDirectoryRequest{}).Credentials[0]
	c.DestroyNodes(c.ListServers()...)
	for _, flag := range []string{"--target=6", "--shards=1", "--shards=4"} {
		c.RequireOperatorCommand(cliutil.ExitUsage, nil, "restore", "--accept-loss", flag)
	}
	c.requireSources(c.AcceptLoss("--shards=2", "--target=6", "--heartbeat-interval=1s"), operator.SourceNothing)
	c.updateDirectory(&wire.UpdateDirectoryRequest{AddCredential: credential, SetTrial: new(true)})
	c.startPeers()
	c.requireRecovery(int64(len(files)), "--finish")
	c.requireFiles(files...)
	c.waitForExitCode(cliutil.ExitSuccess, "fsck")
	c.uploadNewFile()
}

func TestLaggingStoreIsPreferredToOlderBackup(t *testing.T) {
	for name, test := range map[string]struct {
		flags          []string
		expectedSource string
		expectedStatus int
	}{
		"default":     {nil, operator.SourceLogStore, http.StatusOK},
		"only backup": {[]string{"--only-from=backup"}, operator.SourceBackup, http.StatusNotFound},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, nil)
			address, dataDirectory, content := c.SelectAddress(), t.TempDir(), clustertest.MakeContent(1000)
			killStore := c.startServerAt("log-store", address, dataDirectory)
			c.RequireStatus(http.StatusCreated, http.MethodPut, bucketPath, nil)
			backupPath := c.TakeBackup()
			c.RequireStatus(http.StatusOK, http.MethodPut, getObjectPath("stored"), content)
			c.waitForStore(address)
			killStore()
			forgotten, _ := c.uploadNewFile()

			c.DestroyNodes(c.ListServers()...)
			c.startServerAt("log-store", address, dataDirectory)
			c.RequireOperatorCommand(cliutil.ExitUnavailable, nil, "restore", "--log-stores", address, "--timeout=1s")
			c.WaitUntil(func() error {
				_, err := logstore.ReportMethod.Call(t.Context(), c.GetPool().Get(address), &logstorepb.ReportRequest{})
				return err
			})
			c.requireSources(c.AcceptLoss(append(test.flags, backupPath, "--log-stores", address)...), test.expectedSource)
			c.startPeers()
			c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "recover", "--finish")
			c.RequireStatus(test.expectedStatus, http.MethodGet, getObjectPath("stored"), nil)
			c.requireFiles(forgotten)
		})
	}
}

// waitForStore waits until a store has the entries that the first coordinator has applied.
func (c testCluster) waitForStore(address string) {
	c.T.Helper()
	status, err := wire.GetCoordinatorStatus.Call(c.T.Context(), c.GetPool().Get(c.Client().GetDirectory().CoordinatorAddresses[0]), &wire.Empty{})
	c.Require(err)
	c.WaitUntil(func() error {
		report, err := logstore.ReportMethod.Call(c.T.Context(), c.GetPool().Get(address), &logstorepb.ReportRequest{})
		for _, replica := range status.Replicas {
			if index := report.GetStates()[replica.GroupId].GetLast().GetIndex(); err == nil && index < replica.AppliedIndex {
				return fmt.Errorf("the store has group %d through index %d; expected %d", replica.GroupId, index, replica.AppliedIndex)
			}
		}
		return err
	})
}

func TestBackupFromBeforeAnotherLossNeedsChoice(t *testing.T) {
	c := startCluster(t, nil)
	earlierPath, backupPath := c.TakeBackup(), c.TakeBackup()
	c.loseServers(earlierPath)
	file, holders := c.uploadNewFile()
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "settings", "raise", "--spare=9")
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "credentials", "create", "awaits the gateway")
	c.DestroyNodes(c.coordinators...)
	c.RequireOperatorCommand(cliutil.ExitConflict, nil, "restore", "--accept-loss", backupPath)
	c.requireSources(c.AcceptLoss(backupPath, "--only-from=backup"), operator.SourceBackup)
	if spare := c.updateDirectory(&wire.UpdateDirectoryRequest{}).Settings.Spare; spare != 9 {
		t.Errorf("spare is %d; expected the running gateway's 9", spare)
	}
	c.startPeers()
	c.requireRecovery(1)
	c.WaitForHolders(file, "online", len(holders))
}

// A cold start needs both of two log stores.
func TestTrustedDiskIsAcceptedLossOnlyIfNeeded(t *testing.T) {
	c := startCluster(t, func(options *localcluster.Options) { options.GatewayCount = 2 })
	content := clustertest.MakeContent(1000)
	c.RequireStatus(http.StatusCreated, http.MethodPut, bucketPath, nil)
	c.RequireStatus(http.StatusOK, http.MethodPut, getObjectPath("photo"), content)
	c.RequireCommand(cliutil.ExitSuccess, "bucket", "set", "archive", "--public-read")
	arguments := append(c.GetNode(c.coordinators[0]).Command[1:], "--trust-disk")
	c.ApplyToNodes(c.KillNode, c.coordinators[0], c.gateways[1])
	kill := c.StartCommand(c.NewCommand(arguments...))
	c.WaitUntil(func() error {
		if directory := c.updateDirectory(&wire.UpdateDirectoryRequest{}); len(directory.Credentials) > 0 {
			return fmt.Errorf("the credentials %v are not suspended", directory.Credentials)
		}
		return nil
	})
	c.waitForExitCode(cliutil.ExitDegraded, "fsck")
	c.ApplyToNodes(c.StartNode, c.gateways[1])
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "credentials", "resume", "--all")
	c.RequireStatus(http.StatusUnauthorized, http.MethodGet, getObjectPath("photo"), nil, "Authorization", "")
	c.requireUnavailable(getFilePath(absentFile))
	c.startPeers()
	c.requireRecovery(0, "--finish")
	c.waitForStore(c.Client().GetDirectory().GatewayAddresses[0])
	c.waitForStore(c.Client().GetDirectory().GatewayAddresses[1])

	kill()
	c.StartCommand(c.NewCommand(arguments...))
	c.RequireStatus(http.StatusNotFound, http.MethodGet, getFilePath(absentFile), nil)
	c.requireContent(getObjectPath("photo"), content)
	c.uploadNewFile()
}

func TestUnknownPeerIDCanBeRevoked(t *testing.T) {
	const peerID uint64 = 0x0123456789abcdef
	c, text := startCluster(t, nil), fmt.Sprintf("%016x", peerID)
	c.RequireOperatorCommand(cliutil.ExitNotFound, nil, "revoke", "peer", text)
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "revoke", "peer", text, "--confirm")
	directory, err := wire.UpdateDirectory.Call(t.Context(), c.Client().GetLeader(wire.RootGroup), &wire.UpdateDirectoryRequest{})
	if c.Require(err); !slices.Contains(directory.RevokedPeerIds, peerID) {
		t.Fatalf("the revoked peers are %x; expected %s", directory.RevokedPeerIds, text)
	}
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "readmit", "peer", text)
}

func TestCoordinatorDiskFromBeforeLossRollsForward(t *testing.T) {
	c, content := startCluster(t, nil), clustertest.MakeContent(1000)
	backupPath := c.TakeBackup()
	c.ApplyToNodes(c.KillNode, c.coordinators...)
	restoreDisks := c.CopyDisks(c.coordinators...)
	c.loseServers(backupPath)
	c.RequireStatus(http.StatusCreated, http.MethodPut, bucketPath, nil)
	c.RequireStatus(http.StatusOK, http.MethodPut, getObjectPath("photo"), content)
	restoreDisks()
	c.ApplyToNodes(c.StartNode, c.coordinators...)
	c.requireContent(getObjectPath("photo"), content)
	c.uploadNewFile()
}
