package gateway

import (
	"bytes"
	"context"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
)

// clientTimeout is how long boto3 and the aws CLI wait for a byte.
const clientTimeout = time.Minute

// runKnownIssue is runSimulation for a test that returns its symptom. A simulation's own test cannot be skipped.
func runKnownIssue(t *testing.T, peerCount int, config Config, findSymptom func(*testing.T, *mockCluster, *Gateway) error) (symptom error) {
	runSimulation(t, peerCount, config, func(t *testing.T, c *mockCluster, g *Gateway) {
		symptom = findSymptom(t, c, g)
		// The mock links finish the messages that they are sending.
		time.Sleep(time.Hour)
	})
	return symptom
}

func TestUploadOutlastsItsClientsTimeouts(t *testing.T) {
	symptom := runKnownIssue(t, 3, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) (err error) {
		// The upload needs 84 s, and the client makes three attempts.
		for _, peer := range c.peers {
			peer.downlink.Store(100_000)
		}
		file := c.generateFile(1, maxBufferedBytes)
		for range 3 {
			ctx, cancel := context.WithTimeout(t.Context(), clientTimeout)
			defer cancel()
			upload, receiveErr := g.Receive(ctx, bytes.NewReader(file.data), maxBufferedBytes)
			testutil.RequireNoError(t, receiveErr)
			defer upload.Close()
			if _, err = g.Store(ctx, upload, nil); err == nil {
				return nil
			} else if ctx.Err() == nil {
				t.Fatal(err)
			}
		}
		return err
	})
	testutil.ExpectFailure(t, "an upload that outlasts its client's timeout starts again from its first byte", symptom)
}
