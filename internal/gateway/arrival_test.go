package gateway

import (
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/selwyn-commons/holdfast/internal/gateway/admission"
)

func TestArrivalCheckRefusesOnlyReadsThatAreNotInMemory(t *testing.T) {
	runSimulation(t, 1, withCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		cached, located, unknown := c.addFile(1, 1000, 1), c.addFile(2, 1000, 1), c.addFile(3, 1000, 1)
		expectRead(t, g, cached, nil)
		if _, err := g.Stat(t.Context(), located.sha256); err != nil {
			t.Fatal(err)
		}
		expectResult := func(name string, file testFile, isKnown bool, expected error) {
			t.Helper()
			lookupCount := c.lookupCount.Load()
			err := g.CheckArrival(t.Context(), func() ([32]byte, bool) { return file.sha256, isKnown })
			if !errors.Is(err, expected) || c.lookupCount.Load() != lookupCount {
				t.Errorf("the check of %s returned %v after %d lookups; expected %v after none", name, err, c.lookupCount.Load()-lookupCount, expected)
			}
		}
		expectResult("a file on an idle gateway", unknown, true, nil)
		resume := exhaustCPU(t, g)
		var reads sync.WaitGroup
		for deadline := time.Now().Add(10 * time.Second); !g.admission.IsOverloaded(admission.ClassRead) && time.Now().Before(deadline); {
			reads.Go(func() { _, _ = readRange(t.Context(), g, located, 0, -1) }) // They are only the backlog.
			time.Sleep(time.Millisecond)
			synctest.Wait()
		}
		expectResult("a file in memory", cached, true, nil)
		expectResult("a name that is not cached", cached, false, ErrOverloaded)
		expectResult("a located file", located, true, ErrOverloaded)
		expectResult("an unknown file", unknown, true, ErrOverloaded)
		resume()
		reads.Wait()
		expectResult("a file after the overload", unknown, true, nil)
	})
}
