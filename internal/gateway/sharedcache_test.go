package gateway

import (
	"errors"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/wire"
)

func TestOverloadedOwnerRefusesSegmentEarly(t *testing.T) {
	runSimulation(t, 1, withCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		file := c.addFile(1, 1000, 1)
		exhaustReadCredit(t, g)
		startedAt := time.Now()
		_, _, err := g.serveSegment(t.Context(), &wire.ReadSegmentRequest{Sha256: file.sha256[:], Length: 1000}, nil)
		if elapsed := time.Since(startedAt); !errors.Is(err, ErrOverloaded) || elapsed != maxSegmentWait || c.countReads() != 0 {
			t.Errorf("serveSegment returned %v after %v of virtual time and %d peer reads; expected %v after %v and 0",
				err, elapsed, c.countReads(), ErrOverloaded, maxSegmentWait)
		}
	})
}
