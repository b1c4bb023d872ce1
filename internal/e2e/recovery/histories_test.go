//go:build unix

package recovery

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/cli/operator"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
	"github.com/selwyn-commons/holdfast/internal/protocol/identity"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func (c testCluster) haltGroups() {
	c.T.Helper()
	for _, address := range c.getAddresses(c.coordinators...) {
		_, err := wire.HaltGroups.Call(c.T.Context(), c.GetPool().Get(address), &wire.Empty{})
		c.Require(err)
	}
}

func TestDivergedDisksAndLaterBackupNeedChoice(t *testing.T) {
	c := startCluster(t, nil)
	var revoked struct{ Token string }
	c.RequireOperatorCommand(cliutil.ExitSuccess, &revoked, "credentials", "create", "former")
	c.ApplyToNodes(c.KillNode, c.ListServers()...)
	restoreDisks := c.CopyDisks(c.ListServers()...)
	c.startPeers(c.ListServers()...)
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "credentials", "revoke", revoked.Token)
	backupPath := c.TakeBackup()
	c.ApplyToNodes(c.KillNode, c.peers...)
	restoreDisks()
	c.ApplyToNodes(c.StartNode, c.ListServers()...)
	// The diverged history becomes the longer one.
	for peerID := range uint64(20) {
		c.updateDirectory(&wire.UpdateDirectoryRequest{RevokePeerId: 1 + peerID})
	}
	c.haltGroups()

	c.RequireOperatorCommand(cliutil.ExitConflict, nil, "restore", "--accept-loss", backupPath)
	arguments := []string{"restore", "--accept-loss", backupPath, "--only-from=backup"}
	var result clustertest.RestoreResult
	c.RequireOperatorCommand(cliutil.ExitSuccess, &result, arguments...)
	c.requireSources(result, operator.SourceBackup)
	// The first run may have been killed before it printed the credential.
	c.AcceptLoss(arguments[2:]...)
	c.RequireStatus(http.StatusOK, http.MethodGet, "/v1/buckets", nil)
	c.RequireStatus(http.StatusUnauthorized, http.MethodGet, "/v1/buckets", nil, "Authorization", "Bearer "+revoked.Token)
}

func TestLaterBackupIsPreferredToOldDisk(t *testing.T) {
	c := startCluster(t, nil)
	c.ApplyToNodes(c.StopNode, c.coordinators...)
	restoreDisks := c.CopyDisks(c.coordinators...)
	c.startPeers(c.coordinators...)
	// An invitation does not change the directory.
	c.CreateInvitation()
	contents := c.putObjects(namedContents{}, 1)
	backupPath := c.TakeBackup()
	restoreDisks()
	c.DestroyNodes(c.gateways...)
	c.ApplyToNodes(c.StartNode, c.coordinators...)
	c.requireSources(c.AcceptLoss(backupPath), operator.SourceBackup)
	c.startPeers()
	c.requireObjects(contents)
}

// loseGroup leaves no history of a group on the servers, and those of the other groups on the coordinators.
func (c testCluster) loseGroup(groupID uint32) {
	c.T.Helper()
	c.ApplyToNodes(c.KillNode, c.coordinators...)
	for _, name := range c.coordinators {
		c.Require(os.RemoveAll(filepath.Join(c.GetNode(name).DataDirectory, "groups", fmt.Sprintf("group-%d", groupID))))
	}
	c.loseLogStores()
}

func TestMixedHistoriesNeedChoiceAndListAbsentNames(t *testing.T) {
	c := startCluster(t, func(options *localcluster.Options) { options.Settings.ShardCount = 2 })
	contents := c.putObjects(namedContents{}, 30)
	backupPath := c.TakeBackup()
	for key := range contents {
		c.RequireStatus(http.StatusOK, http.MethodPut, getObjectPath("moved-"+key)+"?move_from=archive/"+key, nil)
	}
	c.RequireStatus(http.StatusCreated, http.MethodPut, "/v1/buckets/later", nil)
	for key, content := range contents {
		c.RequireStatus(http.StatusOK, http.MethodPut, "/v1/buckets/later/objects/"+key, content)
	}
	c.loseGroup(wire.GetShardGroup(0))

	c.RequireOperatorCommand(cliutil.ExitUnavailable, nil, "restore", "--accept-loss")
	c.RequireOperatorCommand(cliutil.ExitConflict, nil, "restore", "--accept-loss", backupPath)
	result := c.AcceptLoss(backupPath, "--only-from", c.getAddresses(c.coordinators...)[0])
	if c.requireSources(result, operator.SourceBackup, operator.SourceCoordinator); len(result.AbsentNames) == 0 {
		t.Fatal("no name is listed; expected those that were moved within shard 1")
	}
	c.startPeers()
	for key, content := range contents {
		index := slices.IndexFunc(result.AbsentNames, func(absent operator.AbsentName) bool { return absent.Name == "archive/"+key })
		if index < 0 {
			c.requireContent(getObjectPath(key), content)
			continue
		}
		c.RequireStatus(http.StatusNotFound, http.MethodGet, getObjectPath(key), nil)
		c.requireContent("/v1/files/"+result.AbsentNames[index].SHA256, content)
		c.requireContent(getObjectPath("moved-"+key), content)
	}
	if listing := c.RequireStatus(http.StatusOK, http.MethodGet, "/v1/buckets/later", nil).Body; !strings.Contains(string(listing), "object-") {
		t.Fatalf("the listing is %s; expected the objects of shard 1", listing)
	}
}

func TestGroupStartsEmptyOnlyWithShardCount(t *testing.T) {
	c := startCluster(t, nil)
	c.loseGroup(wire.GetShardGroup(0))
	c.RequireOperatorCommand(cliutil.ExitUnavailable, nil, "restore", "--accept-loss")
	c.requireSources(c.AcceptLoss("--shards=1"), operator.SourceCoordinator, operator.SourceNothing)
}

func TestRestoreFindsStandaloneStoreThroughGateway(t *testing.T) {
	c := startCluster(t, nil)
	address, _ := c.startServer("log-store")
	gateway := c.getAddresses(c.gateways...)[0]
	c.WaitUntil(func() error {
		directory, err := wire.GetStoredDirectory.Call(t.Context(), c.GetPool().Get(gateway), &wire.Empty{})
		if err == nil && !slices.Contains(directory.LogStoreAddresses, address) {
			return fmt.Errorf("the gateway knows the log stores %v; expected %s", directory.LogStoreAddresses, address)
		}
		return err
	})
	contents := c.putObjects(namedContents{}, 1)
	c.waitForStore(address)
	// The gateway keeps only its directory, so that no log names the store.
	c.ApplyToNodes(c.KillNode, c.ListServers()...)
	paths, err := filepath.Glob(filepath.Join(c.GetNode(c.gateways[0]).DataDirectory, "log-store-*"))
	c.Require(err)
	c.Require(os.RemoveAll(paths[0]))
	c.ApplyToNodes(c.StartNode, c.gateways...)
	c.WaitUntil(func() error {
		_, err := wire.GetStoredDirectory.Call(t.Context(), c.GetPool().Get(gateway), &wire.Empty{})
		return err
	})
	c.requireSources(c.AcceptLoss(c.startCoordinators(1), "--log-stores", gateway), operator.SourceLogStore)
	c.startPeers()
	c.requireObjects(contents)
}

func TestOutdatedClusterFileDoesNotReplaceServingCatalog(t *testing.T) {
	c := startCluster(t, nil)
	contents, backupPath := c.putObjects(namedContents{}, 1), c.TakeBackup()
	c.putObjects(contents, 1)
	// No log names the coordinator, as if standalone stores had all groups and did not answer.
	c.ApplyToNodes(c.KillNode, c.gateways...)
	outdated, err := identity.LoadClusterFile(c.Manifest().ClusterFile)
	c.Require(err)
	spare, _ := c.startServer("coordinator")
	outdatedPath := filepath.Join(t.TempDir(), "cluster-file.json")
	outdated.CoordinatorAddresses = []string{spare}
	c.Require(outdated.Save(outdatedPath))
	var result clustertest.RestoreResult
	c.Require(clustertest.RunOperatorCommand(t.Context(), outdatedPath, cliutil.ExitSuccess, &result, "restore", "--accept-loss", "--dry-run", "--timeout=1s", backupPath))
	if source := result.Groups[wire.GetShardGroup(0)]; source.Source != operator.SourceCoordinator {
		t.Fatalf("the shard is from %+v; expected the coordinator that the backup names", source)
	}
	c.startPeers(c.gateways...)
	c.requireObjects(contents)
	c.Require(clustertest.RunOperatorCommand(t.Context(), outdatedPath, cliutil.ExitConflict, nil, "restore", "--accept-loss", backupPath))
	c.requireObjects(contents)
}

func TestChosenServerYieldsToItsContinuation(t *testing.T) {
	c := startCluster(t, func(options *localcluster.Options) { options.CoordinatorCount = 3 })
	contents := c.putObjects(namedContents{}, 1)
	c.ApplyToNodes(c.KillNode, c.coordinators[2])
	c.putObjects(contents, 2)
	c.loseLogStores()
	c.AcceptLoss("--only-from", c.getAddresses(c.coordinators...)[2])
	c.startPeers()
	c.requireObjects(contents)
}

func TestRecoverFindsFilesOfUnacceptedLoss(t *testing.T) {
	c := startCluster(t, nil)
	c.ApplyToNodes(c.KillNode, c.ListServers()...)
	restoreDisks := c.CopyDisks(c.ListServers()...)
	c.startPeers(c.ListServers()...)
	forgotten, _ := c.uploadNewFile()
	c.ApplyToNodes(c.KillNode, c.peers...)
	// Peers of the first two releases keep no positions, so nothing halts the catalog.
	for _, name := range c.peers {
		c.Require(os.RemoveAll(filepath.Join(c.GetNode(name).DataDirectory, "holdfast-positions")))
	}
	restoreDisks()
	c.startPeers(slices.Concat(c.ListServers(), c.peers)...)
	c.WaitUntil(func() error {
		var report operator.RecoveryReport
		if c.RequireOperatorCommand(cliutil.ExitSuccess, &report, "recover"); report.RecoveredFiles == 0 {
			return fmt.Errorf("recover reported %+v; expected a recovered file once the peers are inventoried", report)
		}
		return nil
	})
	c.requireFiles(forgotten)
}

// loseMove accepts a loss in which shard 1, that of a move's destination, is from before the move. The content's file is in fileShard.
func loseMove(t *testing.T, fileShard uint32, afterMove func(c testCluster, source, destination string)) (c testCluster, source string, content []byte) {
	c = startCluster(t, func(options *localcluster.Options) {
		useTwelvePeers(options)
		options.Settings.ShardCount = 2
	})
	source, destination, content := findKey(0).Key, findKey(1).Key, c.makeFile(fileShard).Content
	c.RequireStatus(http.StatusCreated, http.MethodPut, bucketPath, nil)
	c.RequireStatus(http.StatusOK, http.MethodPut, getObjectPath(source), content)
	c.loseChangesOfShard(func() {
		c.RequireStatus(http.StatusOK, http.MethodPut, getObjectPath(destination)+"?move_from=archive/"+source, nil, "Idempotency-Key", "move")
		afterMove(c, source, destination)
	})
	return c, source, content
}

// The coordinator's copy of the destination's shard stands for a server that lagged behind the move.
func TestAcceptedLossWithoutBackupKeepsOneNameOfMovedObject(t *testing.T) {
	c, source, content := loseMove(t, rand.Uint32N(2), func(testCluster, string, string) {})
	c.requireContent(getObjectPath(source), content)
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "recover", "--finish")
	c.waitForExitCode(cliutil.ExitSuccess, "fsck", "--names")
}

func TestLostMoveOfRewrittenSourceCanBeUndeleted(t *testing.T) {
	c, source, content := loseMove(t, rand.Uint32N(2), func(c testCluster, source, _ string) {
		c.RequireStatus(http.StatusOK, http.MethodPut, getObjectPath(source), clustertest.MakeContent(2000))
	})
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "recover", "--forget-lost", "--finish")
	c.RequireStatus(http.StatusOK, http.MethodPut, bucketPath+"/undelete/"+source, nil)
	c.requireContent(getObjectPath(source), content)
	c.waitForExitCode(cliutil.ExitSuccess, "fsck", "--names")
}

// purgeObject returns once no peer has a copy of the object's content.
func (c testCluster) purgeObject(key string) {
	c.T.Helper()
	hash := sha256.Sum256(c.RequireStatus(http.StatusOK, http.MethodGet, getObjectPath(key), nil).Body)
	copies, err := c.API.ListCopies(c.T.Context(), hex.EncodeToString(hash[:]))
	c.Require(err)
	c.RequireStatus(http.StatusNoContent, http.MethodDelete, getObjectPath(key)+"?purge=true", nil)
	c.WaitForDiskCopies(clustertest.File{FileID: copies.FileID}, 0)
}

// Shard 0 knows of the file's delete, and shard 1 does not.
func TestLostMoveOfPurgedContentRestoresNoName(t *testing.T) {
	for fileShard := range uint32(2) {
		t.Run(fmt.Sprint("file in shard ", fileShard), func(t *testing.T) {
			c, source, _ := loseMove(t, fileShard, func(c testCluster, _, destination string) { c.purgeObject(destination) })
			// A file on record is forgotten only once its holders are inventoried.
			c.WaitUntil(func() error {
				var report operator.RecoveryReport
				if c.RequireOperatorCommand(cliutil.ExitSuccess, &report, "recover", "--forget-lost", "--finish"); report.PurgedNames != 1 {
					return fmt.Errorf("recover reported %+v; expected 1 purged name", report)
				}
				return nil
			})
			c.RequireStatus(http.StatusNotFound, http.MethodGet, getObjectPath(source), nil)
			c.waitForExitCode(cliutil.ExitSuccess, "fsck", "--names")
		})
	}
}

func TestLostMoveOfPurgedContentRestoresNoVersion(t *testing.T) {
	later := clustertest.MakeContent(2000)
	c, source, _ := loseMove(t, 0, func(c testCluster, source, destination string) {
		c.RequireStatus(http.StatusOK, http.MethodPut, getObjectPath(source), later)
		c.purgeObject(destination)
	})
	var report operator.RecoveryReport
	if c.RequireOperatorCommand(cliutil.ExitSuccess, &report, "recover", "--forget-lost", "--finish"); report.PurgedNames != 1 {
		t.Errorf("recover reported %+v; expected 1 purged name", report)
	}
	c.requireContent(getObjectPath(source), later)
}

// The tombstones of a delete before the move are no evidence against the generation that was moved.
func TestRecoveryKeepsSourceOfLostMoveWhoseContentWasDeletedEarlier(t *testing.T) {
	var content []byte
	var holders []string
	c, source, _ := loseMove(t, 1, func(c testCluster, source, destination string) {
		content = c.RequireStatus(http.StatusOK, http.MethodGet, getObjectPath(destination), nil).Body
		file := clustertest.File{Hash: fmt.Sprintf("%x", sha256.Sum256(content)), Content: content}
		copies, err := c.API.ListCopies(t.Context(), file.Hash)
		c.Require(err)
		file.FileID = copies.FileID
		firstHolders := c.WaitForHolders(file, "online", 6)
		c.purgeObject(destination)
		c.ApplyToNodes(c.KillNode, firstHolders...)
		c.WaitForPeersOnline(len(c.peers) - len(firstHolders))
		c.RequireStatus(http.StatusOK, http.MethodPut, getObjectPath(source), content)
		c.RequireStatus(http.StatusOK, http.MethodPut, getObjectPath(destination)+"?move_from=archive/"+source, nil, "Idempotency-Key", "second move")
		holders = slices.DeleteFunc(slices.Clone(c.peers), func(name string) bool { return slices.Contains(firstHolders, name) })
		c.killHolders(holders...)
		c.ApplyToNodes(c.StartNode, slices.Concat(firstHolders, c.coordinators)...)
	})
	c.waitForExitCode(cliutil.ExitDegraded, "recover", "--forget-lost", "--finish")
	c.startPeers(holders...)
	c.waitForExitCode(cliutil.ExitSuccess, "recover")
	c.requireContent(getObjectPath(source), content)
}

func TestRecoveryKeepsSourceOfLostMoveWhileItsHoldersAreOffline(t *testing.T) {
	var file clustertest.File
	var holders []string
	c, source, _ := loseMove(t, rand.Uint32N(2), func(c testCluster, source, destination string) {
		// The second move would otherwise delete the first object's content.
		c.Upload(c.RequireStatus(http.StatusOK, http.MethodGet, getObjectPath(destination), nil).Body)
		// The file's record must be lost with the destination's shard.
		for file.Content == nil || wire.GetVolumeShard(c.locateFile(file).VolumeId) != 1 {
			file, holders = c.uploadNewFile()
		}
		c.RequireStatus(http.StatusOK, http.MethodPut, getObjectPath(source), file.Content)
		c.RequireStatus(http.StatusOK, http.MethodPut, getObjectPath(destination)+"?move_from=archive/"+source, nil, "Idempotency-Key", "second move")
	})
	c.ApplyToNodes(c.KillNode, holders...)
	c.WaitForPeersOnline(len(c.peers) - len(holders))
	c.RequireOperatorCommand(cliutil.ExitDegraded, nil, "recover", "--forget-lost", "--finish")
	c.startPeers(holders...)
	c.waitForExitCode(cliutil.ExitSuccess, "recover")
	c.requireContent(getObjectPath(source), file.Content)
}
