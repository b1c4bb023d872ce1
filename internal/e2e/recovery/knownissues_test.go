//go:build unix

package recovery

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
)

// symptomTimeout bounds the wait for a symptom that must not show.
const symptomTimeout = 10 * time.Second

// waitForSymptom returns the first error of findSymptom, or nil after symptomTimeout.
func waitForSymptom(findSymptom func() error) (symptom error) {
	_ = clustertest.Poll(symptomTimeout, func() error {
		if symptom = findSymptom(); symptom == nil {
			return errors.New("no symptom")
		}
		return nil
	})
	return symptom
}

func TestMovedCopyOutlastsSecondRestore(t *testing.T) {
	c := startCluster(t, func(options *localcluster.Options) {
		options.Peers, options.Settings.Target = localcluster.GeneratePeers(18), 3
	})
	file, withTombstones := c.uploadToAll(clustertest.MakeContent(1000))
	backupPath := c.takeBackup()
	c.deleteByHash(file)
	c.WaitForDiskCopies(file, 0)
	c.ApplyToNodes(c.KillNode, withTombstones...)
	c.restoreBackup(backupPath)
	c.Upload(file.Content)
	acknowledged := c.ListDiskCopies(file)
	c.RequireCommand(cliutil.ExitSuccess, "peer", "leave", "--data-directory", c.GetNode(acknowledged[0]).DataDirectory)
	var destination string
	c.WaitUntil(func() error {
		copies := c.ListDiskCopies(file)
		index := slices.IndexFunc(copies, func(name string) bool { return !slices.Contains(acknowledged, name) })
		if index < 0 {
			return fmt.Errorf("the file is still only on %v", copies)
		}
		destination = copies[index]
		return nil
	})
	c.WaitUntil(func() error { return c.checkMarks(destination) })
	c.ApplyToNodes(c.KillNode, c.listOtherPeers(withTombstones)...)
	c.restoreBackup(backupPath, withTombstones...)
	c.runRecoverWithAnyExitCode()
	c.ApplyToNodes(c.StartNode, destination)
	c.WaitUntil(func() error {
		report := c.runRecoverWithAnyExitCode("--min-copies", "1")
		if !slices.Contains(c.ListDiskCopies(file), destination) {
			t.Fatalf("%s removed its copy of an acknowledged file", destination)
		}
		if err := c.CheckRead(file); err != nil {
			return fmt.Errorf("recover reported %+v: %w", report, err)
		}
		return nil
	})
}

func TestCopyLimitOutlastsSecondRestore(t *testing.T) {
	const target, spare = 4, 2
	c := startCluster(t, func(options *localcluster.Options) {
		options.Peers, options.Settings.Target, options.Settings.Spare = localcluster.GeneratePeers(12), target, spare
	})
	file, holders := c.uploadToAll(clustertest.MakeContent(1000))
	backupPath := c.takeBackup()
	c.ApplyToNodes(c.KillNode, holders[:spare]...)
	c.deleteByHash(file)
	c.WaitForDiskCopies(file, spare)
	c.restoreBackup(backupPath)
	c.runRecoverWithAnyExitCode()
	c.Upload(file.Content)
	c.WaitForDiskCopies(file, target+spare)
	c.restoreBackup(backupPath)
	c.runRecoverWithAnyExitCode()
	c.ApplyToNodes(c.KillNode, slices.DeleteFunc(c.ListDiskCopies(file), func(name string) bool { return !c.IsNodeRunning(name) })[2:]...)
	if err := waitForSymptom(func() error {
		if copies := c.ListDiskCopies(file); len(copies) > target+spare {
			return fmt.Errorf("the file has %d copies; expected at most %d", len(copies), target+spare)
		}
		return nil
	}); err != nil {
		t.Fatal(err)
	}
}

func TestUploadOfUnconfirmedCopyIsReadableInImmediateOutage(t *testing.T) {
	// A running holder with a tombstone makes the upload replace the generation, which no gateway's tombstone then covers.
	for name, isReplaced := range map[string]bool{"same generation": false, "replaced generation": true} {
		t.Run(name, func(t *testing.T) { testUploadOfUnconfirmedCopy(t, isReplaced) })
	}
}

func testUploadOfUnconfirmedCopy(t *testing.T, isReplaced bool) {
	c := startCluster(t, func(options *localcluster.Options) {
		options.GatewayCount, options.Peers = 3, localcluster.GeneratePeers(12)
	})
	c.uploadToAll(clustertest.MakeContent(1000))
	backupPath := c.takeBackup()
	file, holders := c.uploadToAll(clustertest.MakeContent(1000))
	c.ApplyToNodes(c.KillNode, holders[0])
	c.deleteByHash(file)
	c.WaitForDiskCopies(file, 1)
	c.ApplyToNodes(c.KillNode, holders[2:]...)
	c.restoreBackup(backupPath, holders[0])
	c.runRecoverWithAnyExitCode()
	if isReplaced {
		c.ApplyToNodes(c.StartNode, holders[2:]...)
	} else {
		c.ApplyToNodes(c.KillNode, holders[1])
	}
	c.waitForRunningPeers()
	c.Upload(file.Content)
	c.ApplyToNodes(c.KillNode, c.coordinators...)
	for index := range c.ListNodes(localcluster.RoleGateway) {
		response, err := c.SendRequest(index, http.MethodGet, getFilePath(file), nil)
		if c.Require(err); response.StatusCode != http.StatusOK {
			t.Errorf("gateway %d answered %d: %s; the copies are on %v", index, response.StatusCode, response.Body, c.ListDiskCopies(file))
		}
	}
}
