//go:build unix

package recovery

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestAcceptedLossKeepsGatewayThatRegisteredAfterBackup(t *testing.T) {
	c := startCluster(t, nil)
	file, _ := c.uploadNewFile()
	backupPath := c.TakeBackup()
	late := c.SelectAddress()
	c.updateDirectory(&wire.UpdateDirectoryRequest{AddGateway: late})
	// A gateway that accepts a later credential has a directory with the registration.
	var credential struct{ Token string }
	c.RequireOperatorCommand(cliutil.ExitSuccess, &credential, "credentials", "create", "later")
	c.requireContent(getFilePath(file), file.Content, "Authorization", "Bearer "+credential.Token)
	c.DestroyNodes(c.coordinators...)
	c.AcceptLoss("--only-from=backup", backupPath)
	if addresses := c.updateDirectory(&wire.UpdateDirectoryRequest{}).GatewayAddresses; !slices.Contains(addresses, late) {
		t.Fatalf("the restored gateways are %v; expected them to include %s", addresses, late)
	}
	c.RequireStatus(http.StatusAccepted, http.MethodDelete, getFilePath(file), nil)
}

// A replaced disk with a higher ballot than the restored group's can win a cold start.
func TestAcceptedLossWithEarlierClockRaisesBallot(t *testing.T) {
	t.Run("a log store answered", func(t *testing.T) { testBallotAfterEarlierClock(t, true) })
	t.Run("a gateway without a log answered", func(t *testing.T) { testBallotAfterEarlierClock(t, false) })
}

// testBallotAfterEarlierClock sends the request of a second restore whose clock is an hour behind.
func testBallotAfterEarlierClock(t *testing.T, hasLogStore bool) {
	c := startCluster(t, nil)
	c.loseServers(c.TakeBackup())
	replaced := c.updateDirectory(&wire.UpdateDirectoryRequest{})
	address := replaced.CoordinatorAddresses[0]
	replacedTerm := c.waitForRootTerm(address)
	c.ApplyToNodes(c.KillNode, c.gateways...)
	c.DestroyNodes(c.coordinators...)

	directory, err := wire.NewDirectory(replaced.CoordinatorAddresses, replaced.Settings, nil)
	c.Require(err)
	directory.Version = replaced.Version + 2
	directory.BeginEpoch(replaced.Epoch%wire.MaxEpoch+1, replaced.EpochTimeMs+time.Hour.Milliseconds())
	request := &wire.PrepareRestoreRequest{Directory: directory, TimeMs: time.Now().Add(-time.Hour).UnixMilli()}
	if hasLogStore {
		request.LostTerm, directory.EpochTimeMs = replacedTerm, request.TimeMs
	}
	c.WaitUntil(func() error {
		_, err := wire.PrepareRestore.Call(t.Context(), c.GetPool().Get(address), request)
		return err
	})
	_, err = wire.CommitRestore.Call(t.Context(), c.GetPool().Get(address), &wire.CommitRestoreRequest{Epoch: directory.Epoch})
	c.Require(err)
	// The lower bits of a term are a random suffix and a count of elections.
	const counterShift = 32
	if term := c.waitForRootTerm(address); term>>counterShift <= replacedTerm>>counterShift {
		t.Errorf("the restored root group has term %x; expected a higher counter than that of the replaced term %x", term, replacedTerm)
	}
}

func (c testCluster) waitForRootTerm(address string) (term uint64) {
	c.T.Helper()
	c.WaitUntil(func() error {
		status, err := wire.GetCoordinatorStatus.Call(c.T.Context(), c.GetPool().Get(address), &wire.Empty{})
		if err != nil {
			return err
		}
		for _, replica := range status.Replicas {
			if term = replica.Term; replica.GroupId == wire.RootGroup && term > 0 {
				return nil
			}
		}
		return fmt.Errorf("%s has no term of the root group", address)
	})
	return term
}
