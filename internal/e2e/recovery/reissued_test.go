//go:build unix

package recovery

import (
	"errors"
	"slices"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
)

// uploadIntoEarlierVolume deletes file in a new term and uploads it again. offlineHolder cannot confirm the removal, so the
// new generation is in the same volume, and has a mark.
func (c testCluster) uploadIntoEarlierVolume(file clustertest.File, offlineHolder string) {
	c.T.Helper()
	c.killHolders([]string{offlineHolder})
	c.ApplyToNodes(c.StartNode, c.coordinators...)
	c.waitForRunningPeers()
	c.deleteByHash(file)
	c.Upload(file.Content)
}

func TestRecoverRepeatsDeleteThatAllMarkedHoldersMissed(t *testing.T) {
	c := startCluster(t, func(options *localcluster.Options) {
		options.Peers, options.Settings.Target, options.Settings.Spare = localcluster.GeneratePeers(12), 3, 6
	})
	file, holders := c.uploadToAll(clustertest.MakeContent(1000))
	c.uploadIntoEarlierVolume(file, holders[0])
	// The first generation's holders have slots for the second, so they would get its MAC too.
	markedHolders := slices.Compact(slices.Sorted(slices.Values(slices.Concat(holders[1:], c.ListDiskCopies(file)))))
	markedHolders = slices.DeleteFunc(markedHolders, func(name string) bool { return name == holders[0] })
	backupPath := c.takeBackup()
	c.killHolders(markedHolders)
	offlineCopyCount := len(c.ListDiskCopies(file))
	c.ApplyToNodes(c.StartNode, c.coordinators...)
	c.waitForRunningPeers()
	c.deleteByHash(file)
	c.Upload(file.Content)
	c.deleteByHash(file)
	c.WaitForDiskCopies(file, offlineCopyCount)

	c.restoreBackup(backupPath, append(markedHolders, holders[0])...)
	c.recoverFromAllPeers()
	c.waitUntilAbsent(file, "Bearer "+c.Manifest().Token)
}

func TestRecoverRepeatsDeleteOfForgottenMarkedGeneration(t *testing.T) {
	c := startCluster(t, nil)
	file, holders := c.uploadToAll(clustertest.MakeContent(1000))
	firstBackupPath := c.takeBackup()
	c.uploadIntoEarlierVolume(file, holders[0])
	c.WaitForHolders(file, "online", len(holders)-1)
	secondBackupPath := c.takeBackup()

	c.restoreBackup(firstBackupPath)
	c.deleteByHash(file)
	c.Upload(file.Content)
	c.WaitForHolders(file, "online", len(holders)-1)
	c.deleteByHash(file)
	c.WaitForDiskCopies(file, 1)

	c.restoreBackup(secondBackupPath, holders[0])
	var symptom error
	if report := c.runRecoverWithAnyExitCode(); report.KeptFiles > 0 {
		symptom = errors.New("recover keeps the deleted file")
	}
	testutil.ExpectFailure(t, "a delete of a marked generation that the catalog had forgotten", symptom)
}
