//go:build unix

package revocations

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestRestoreKeepsRemovalOfGateway(t *testing.T) {
	c := startCluster(t, 2)
	file, backupPath := c.Upload(clustertest.MakeContent(1000)), filepath.Join(t.TempDir(), "catalog.backup")
	gateways, coordinators := c.ListNodes(localcluster.RoleGateway), c.ListNodes(localcluster.RoleCoordinator)
	path, holders := "/v1/files/"+file.Hash, c.WaitForHolders(file, "online", 3)
	c.WaitUntil(func() error { return checkSecondGateway(c, path, http.StatusOK) })
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "backup", backupPath)
	c.ApplyToNodes(c.KillNode, holders[0])
	c.ApplyToNodes(c.PauseNode, gateways[1])
	// This change answers the gateway's pending watch, so that the removal does not wait in its socket.
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "credentials", "create", "curator")
	removeSilentGateway(c)
	deleteFile(c, file)
	// The record with the tombstone follows the first gateway's directory with the removal.
	waitForTombstoneRecord(c, holders[1], file)
	c.ApplyToNodes(c.WipeNode, coordinators...)
	c.ApplyToNodes(c.StartNode, coordinators...)
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "restore", backupPath)
	var list struct{ Gateways []struct{ Address string } }
	if c.RequireOperatorCommand(cliutil.ExitSuccess, &list, "gateways", "list"); len(list.Gateways) != 1 {
		t.Fatalf("the gateways are %+v; expected only the first", list.Gateways)
	}
	c.ApplyToNodes(c.KillNode, slices.Concat(coordinators, gateways[:1])...)
	c.ApplyToNodes(c.ResumeNode, gateways[1])
	c.WaitUntil(func() error { return checkSecondGateway(c, "/healthz", http.StatusServiceUnavailable) })
	c.ApplyToNodes(c.StartNode, holders[0])
	if clustertest.Poll(confirmationPeriod, func() error { return checkSecondGateway(c, path, http.StatusOK) }) == nil {
		t.Error("the removed gateway serves the deleted file")
	}
}

// waitForRestoredEpochRecord waits until a gateway has sent peer a directory from after the first restore.
func waitForRestoredEpochRecord(c *clustertest.Cluster, peer string) {
	c.WaitUntil(func() error {
		// The record follows a MAC of 16 bytes.
		sealed, err := os.ReadFile(filepath.Join(c.GetNode(peer).DataDirectory, "holdfast-revocations"))
		record := &wire.RevocationRecord{}
		if err = errors.Join(err, proto.Unmarshal(sealed[min(len(sealed), 16):], record)); err == nil && record.Directory.GetEpochTimeMs() == 0 {
			err = fmt.Errorf("the record of %s is %v; expected the restore's epoch", peer, record)
		}
		return err
	})
}

// No gateway runs during the restore, so it registers the removed one again.
func TestGatewayFromBeforeRestoreServesNoAnonymousRead(t *testing.T) {
	c := clustertest.Start(t, func(options *localcluster.Options) {
		options.GatewayCount, options.PublicRead, options.Peers = 2, true, localcluster.GeneratePeers(3)
	})
	file, backupPath := c.Upload(clustertest.MakeContent(1000)), filepath.Join(t.TempDir(), "catalog.backup")
	gateways, coordinators := c.ListNodes(localcluster.RoleGateway), c.ListNodes(localcluster.RoleCoordinator)
	path, holders := "/v1/files/"+file.Hash, c.WaitForHolders(file, "online", 3)
	readAnonymously := func() (status int, body string) {
		response, _ := c.SendRequest(1, http.MethodGet, path, nil, "Authorization", "")
		return response.StatusCode, string(response.Body)
	}
	c.WaitUntil(func() error { return checkSecondGateway(c, path, http.StatusOK) })
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "backup", backupPath)
	c.ApplyToNodes(c.KillNode, holders[0], gateways[1])
	removeSilentGateway(c)
	deleteFile(c, file)
	waitForTombstoneRecord(c, holders[1], file)
	c.ApplyToNodes(c.KillNode, gateways[0])
	c.ApplyToNodes(c.WipeNode, coordinators...)
	c.ApplyToNodes(c.StartNode, coordinators...)
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "restore", backupPath)
	c.ApplyToNodes(c.StartNode, gateways[0])
	for _, peer := range holders[1:] {
		waitForRestoredEpochRecord(c, peer)
	}
	c.ApplyToNodes(c.KillNode, slices.Concat(coordinators, gateways[:1])...)
	c.ApplyToNodes(c.StartNode, gateways[1])
	// The holder with the copy starts once the gateway has a record, or has had the time to read one.
	_ = clustertest.Poll(2*confirmationPeriod, func() error {
		if _, body := readAnonymously(); !strings.Contains(body, "not registered") {
			return errors.New(body)
		}
		return nil
	})
	c.ApplyToNodes(c.StartNode, holders[0])
	if clustertest.Poll(confirmationPeriod, func() error {
		if status, _ := readAnonymously(); status != http.StatusOK {
			return fmt.Errorf("the read has status %d", status)
		}
		return nil
	}) == nil {
		t.Error("the gateway serves the deleted file")
	}
}

// restoreAfterRemoval returns an error if the removed gateway is registered after restoreCount restores of an earlier backup.
func restoreAfterRemoval(t *testing.T, restoreCount int, stopsFirstGateway bool) error {
	c := startCluster(t, 2)
	file, backupPath := c.Upload(clustertest.MakeContent(1000)), filepath.Join(t.TempDir(), "catalog.backup")
	gateways, coordinators := c.ListNodes(localcluster.RoleGateway), c.ListNodes(localcluster.RoleCoordinator)
	holders := c.WaitForHolders(file, "online", 3)
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "backup", backupPath)
	c.ApplyToNodes(c.KillNode, gateways[1])
	removeSilentGateway(c)
	deleteFile(c, file)
	waitForTombstoneRecord(c, holders[1], file)
	for range restoreCount {
		if stopsFirstGateway {
			c.ApplyToNodes(c.KillNode, gateways[0])
		}
		c.ApplyToNodes(c.WipeNode, coordinators...)
		c.ApplyToNodes(c.StartNode, coordinators...)
		c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "restore", backupPath)
		if stopsFirstGateway {
			c.ApplyToNodes(c.StartNode, gateways[0])
		}
		// The upload shows that the first gateway has the restore's directory.
		c.WaitUntil(func() error {
			response, err := c.SendRequest(0, http.MethodPut, "/v1/files", clustertest.MakeContent(100))
			if err == nil && response.StatusCode != http.StatusCreated {
				err = fmt.Errorf("the upload has status %d", response.StatusCode)
			}
			return err
		})
	}
	var list struct{ Gateways []struct{ Address string } }
	if c.RequireOperatorCommand(cliutil.ExitSuccess, &list, "gateways", "list"); len(list.Gateways) != 1 {
		return fmt.Errorf("the gateways are %+v; expected only the first", list.Gateways)
	}
	return nil
}

func TestRepeatedRestoreKeepsRemovalOfGateway(t *testing.T) {
	testutil.RequireNoError(t, restoreAfterRemoval(t, 2, false))
}

func TestRestoreWithoutRunningGatewayKeepsRemoval(t *testing.T) {
	testutil.ExpectFailure(t, "a restore that no gateway answers registers a removed gateway again", restoreAfterRemoval(t, 1, true))
}

func TestRestoreAfterOtherRestoreKeepsRemoval(t *testing.T) {
	for name, usesLaterBackup := range map[string]bool{"LaterBackup": true, "NoBackup": false} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 2)
			file, backupPath := c.Upload(clustertest.MakeContent(1000)), filepath.Join(t.TempDir(), "catalog.backup")
			gateways, coordinators := c.ListNodes(localcluster.RoleGateway), c.ListNodes(localcluster.RoleCoordinator)
			holders := c.WaitForHolders(file, "online", 3)
			countGateways := func() int {
				var list struct{ Gateways []struct{} }
				c.RequireOperatorCommand(cliutil.ExitSuccess, &list, "gateways", "list")
				return len(list.Gateways)
			}
			restoreCatalog := func(arguments ...string) {
				c.ApplyToNodes(c.WipeNode, coordinators...)
				c.ApplyToNodes(c.StartNode, coordinators...)
				c.RequireOperatorCommand(cliutil.ExitSuccess, nil, append([]string{"restore"}, arguments...)...)
			}
			c.WaitUntil(func() error { return checkSecondGateway(c, "/v1/files/"+file.Hash, http.StatusOK) })
			c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "backup", backupPath)
			c.ApplyToNodes(c.KillNode, gateways[1])
			removeSilentGateway(c)
			deleteFile(c, file)
			waitForTombstoneRecord(c, holders[1], file)
			if usesLaterBackup {
				c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "backup", backupPath+".later")
				restoreCatalog(backupPath + ".later")
			} else {
				restoreCatalog("--no-backup", "--shards", fmt.Sprint(c.Options.Settings.ShardCount))
			}
			waitForRestoredEpochRecord(c, holders[1])
			if count := countGateways(); count != 1 {
				t.Fatalf("%d gateways are registered after the first restore; expected 1", count)
			}
			restoreCatalog(backupPath)
			var symptom error
			if count := countGateways(); count == len(gateways) {
				symptom = errors.New("both gateways are registered")
			} else if count != 1 {
				t.Fatalf("%d gateways are registered after the second restore; expected 1", count)
			}
			testutil.ExpectFailure(t, "a restore after that of a later backup, or of none, registers a removed gateway again", symptom)
		})
	}
}
