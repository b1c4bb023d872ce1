//go:build unix

package recovery

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestFormerCoordinatorsAreFencedBeforeLossReadsHistories(t *testing.T) {
	c := startCluster(t, useThreeOfEachServer)
	file, _ := c.uploadNewFile()
	former, coordinators := c.updateDirectory(&wire.UpdateDirectoryRequest{}), c.startCoordinators(3)
	c.ApplyToNodes(c.PauseNode, c.coordinators...)
	c.killRestoreAt(`"group sent"`, "--accept-loss", coordinators)
	c.ApplyToNodes(c.ResumeNode, c.coordinators...)

	// The timeout exceeds several elections and cold starts.
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	var calls sync.WaitGroup
	for _, address := range former.CoordinatorAddresses {
		calls.Go(func() {
			for ; ctx.Err() == nil; syncutil.Sleep(ctx, 20*time.Millisecond) {
				if _, err := wire.UpdateDirectory.Call(ctx, c.GetPool().Get(address), &wire.UpdateDirectoryRequest{RevokePeerId: 1}); err == nil {
					t.Errorf("former coordinator %s acknowledged a revocation after the root group's history was read", address)
					return
				}
			}
		})
	}
	calls.Wait()

	c.AcceptLoss(coordinators)
	c.startPeers()
	c.requireFiles(file)
	c.uploadNewFile()
}
