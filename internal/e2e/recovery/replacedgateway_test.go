//go:build unix

package recovery

import (
	"testing"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestConfirmationOfReplacedProcessKeepsUnreachableReplacement(t *testing.T) {
	c := startCluster(t, nil)
	address := c.SelectAddress()
	for previousID := range uint64(2) {
		c.updateDirectory(&wire.UpdateDirectoryRequest{RegisterGateway: &wire.IncarnationChange{
			Address: address, Id: previousID + 1, PreviousId: previousID, Resources: &wire.GatewayResources{DirectoryId: previousID + 1},
		}})
	}
	session := c.OpenSession(func(string) {})
	for run, isAwaited := range []bool{true, false} {
		c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "gateways", "remove", "--confirm-stopped", address)
		directory, err := session.GetCurrentDirectory(t.Context())
		if c.Require(err); directory.HasReplacedGateway(address) || directory.AwaitsGateway(address) != isAwaited {
			t.Fatalf("after run %d, the incarnation is %v; expected no replaced process, and isAwaited %t", run+1, directory.GatewayIncarnations[address], isAwaited)
		}
	}
}
