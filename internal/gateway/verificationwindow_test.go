package gateway

import (
	"testing"
	"time"
)

// The round trip of a small file never shows that its source is fast, and must not narrow the window as a slow part does.
func TestVerificationOfSmallFilesTakesFewRoundTrips(t *testing.T) {
	runSimulation(t, 1, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		const roundTrip = 50 * time.Millisecond
		var files []testFile
		for seed := range uint64(256) {
			files = append(files, c.addFile(seed+1, 1000+int(seed), 1))
		}
		c.peers[0].latency.Store(int64(roundTrip))
		startTime := time.Now()
		if isVerified := copyTestFiles(t.Context(), g, 1, 0, files...); !isVerified || time.Since(startTime) >= 3*roundTrip {
			t.Errorf("the verification of %d files returned %t after %v; expected true after two round trips of %v", len(files), isVerified, time.Since(startTime), roundTrip)
		}
	})
}
