//go:build unix

package rollback

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cluster/clusterclient"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// A peer and an invitation have this ID.
const expelledID, expelledIDText = 7, "0000000000000007"

func (c *testCluster) expelPeers() {
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "revoke", "peer", expelledIDText, "--confirm")
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "revoke", "invitation", expelledIDText, "--expel-peers", "--confirm")
}

func (c *testCluster) readmitPeers() {
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "readmit", "peer", expelledIDText)
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "readmit", "invitation", expelledIDText)
	c.waitForCommonDirectory()
}

// waitForCommonDirectory returns the root group's directory once every gateway has it.
func (c *testCluster) waitForCommonDirectory() (directory *wire.Directory) {
	c.T.Helper()
	c.WaitUntil(func() (err error) {
		if directory, err = clusterclient.UpdateDirectory(c.T.Context(), c.Client().GetLeader(wire.RootGroup), &wire.UpdateDirectoryRequest{}); err != nil {
			return err
		}
		for _, address := range directory.GatewayAddresses {
			if stored, err := wire.GetStoredDirectory.Call(c.T.Context(), c.GetPool().Get(address), &wire.Empty{}); !proto.Equal(stored, directory) {
				return errors.Join(err, fmt.Errorf("gateway %s has the directory {%v}; expected {%v}", address, stored, directory))
			}
		}
		return nil
	})
	return directory
}

// restoreExpulsions restores a backup, and reports whether expelledID is then expelled.
func (c *testCluster) restoreExpulsions(path string) (isExpelled bool) {
	c.T.Helper()
	c.restoreBackup(path)
	directory := c.waitForCommonDirectory()
	isExpelled = slices.Contains(directory.RevokedPeerIds, expelledID)
	if slices.Contains(directory.RevokedInvitationIds, expelledID) != isExpelled || !isExpelled && !slices.Contains(directory.ClosedInvitationIds, expelledID) {
		c.T.Fatalf("the directory is {%v}; expected both expulsions, or neither and a closed invitation", directory)
	}
	return isExpelled
}

func startReadmittedCluster(t *testing.T) (c *testCluster, backupPath string) {
	c = startCluster(t, 1, 1)
	c.expelPeers()
	c.waitForCommonDirectory()
	backupPath = c.takeBackup()
	c.readmitPeers()
	return c, backupPath
}

func TestRestoreRepeatsReadmission(t *testing.T) {
	c, path := startReadmittedCluster(t)
	if c.restoreExpulsions(path) {
		t.Fatal("restore undid the readmissions")
	}
	c.expelPeers()
	c.waitForCommonDirectory()
	if !c.restoreExpulsions(path) {
		t.Error("restore undid the expulsions that followed the readmissions")
	}
}

// The gateway has a higher version and higher readmission counts than the backup, but from before its expulsions.
func TestRestoreIgnoresReadmissionOfLostHistory(t *testing.T) {
	c := startCluster(t, 1, 1)
	restoreDisks := c.copyCoordinatorDisks()
	c.expelPeers()
	c.readmitPeers()
	c.ApplyToNodes(c.KillNode, c.gateways...)
	restoreDisks()
	c.ApplyToNodes(c.StartNode, c.coordinators...)
	c.expelPeers()
	path := c.takeBackup()
	c.ApplyToNodes(c.WipeNode, c.coordinators...)
	c.ApplyToNodes(c.StartNode, c.gateways...)
	c.WaitUntil(func() error {
		_, err := wire.GetStoredDirectory.Call(t.Context(), c.GetPool().Get(c.Client().GetDirectory().GatewayAddresses[0]), &wire.Empty{})
		return err
	})
	if !c.restoreExpulsions(path) {
		t.Error("restore undid the expulsions")
	}
}

func TestRestoreRepeatsReadmissionAfterGatewayRestart(t *testing.T) {
	c, path := startReadmittedCluster(t)
	c.ApplyToNodes(c.KillNode, c.gateways...)
	c.ApplyToNodes(c.StartNode, c.gateways...)
	c.waitForCommonDirectory()
	var symptom error
	if c.restoreExpulsions(path) {
		symptom = errors.New("restore undid the readmissions")
	}
	testutil.ExpectFailure(t, "a restore expels a readmitted peer", symptom)
}
