package gateway

import (
	"errors"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/testutil"
)

func TestFalseConfirmationIsNoCopy(t *testing.T) {
	var symptom error
	runSimulation(t, 3, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		c.peers[2].ignoresAppends.Store(true)
		file := c.generateFile(1, partBytes)
		if _, err := storeFile(t, g, file, -1); err != nil && !errors.Is(err, ErrRefused) {
			t.Fatalf("Store returned %v; expected success or a refusal", err)
		} else if err == nil && c.peers[2].getCopy(file.id) == nil {
			symptom = errors.New("the upload was acknowledged with two copies")
		}
	})
	testutil.ExpectFailure(t, "a peer's false confirmation counts as a copy until an audit or a read exposes it", symptom)
}
