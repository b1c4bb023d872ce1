package gateway

import (
	"errors"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/testutil"
)

func TestCacheServesNoDeletedFileAfterRollback(t *testing.T) {
	runSimulation(t, 1, withCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		file := c.addFile(1, 4<<20, 1)
		_, err := readRange(t.Context(), g, file, 0, 1)
		testutil.RequireNoError(t, err)
		_, err = g.Delete(t.Context(), file.sha256)
		testutil.RequireNoError(t, err)
		// The holder has removed its copy, and the catalog forgets the delete.
		c.peers[0].setCopy(file.id, nil)
		c.setHolders(file, []uint64{1}, nil)
		var symptom error
		if isCacheHit, err := readRange(t.Context(), g, file, 0, 1); err == nil && isCacheHit {
			symptom = errors.New("the cache served the deleted file")
		}
		testutil.ExpectFailure(t, "a delete leaves cached bytes, which a rolled-back catalog confirms", symptom)
	})
}
