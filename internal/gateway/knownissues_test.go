package gateway

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/admission"
	"github.com/selwyn-commons/holdfast/internal/gateway/fetch"
	"github.com/selwyn-commons/holdfast/internal/testutil"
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

func TestResponseOutlastsDiskDamageAndItsHolders(t *testing.T) {
	config := Config{CacheDirectory: t.TempDir()}
	symptom := runKnownIssue(t, 1, config, func(t *testing.T, c *mockCluster, g *Gateway) error {
		file := c.addFile(1, maxBufferedBytes+1, 1)
		content, err := g.Read(t.Context(), file.sha256, 0, -1)
		testutil.RequireNoError(t, err)
		defer content.Close()
		for _, path := range listCacheFiles(t, config.CacheDirectory) {
			testutil.RequireNoError(t, os.Truncate(path, 0))
		}
		c.peers[0].isStopped.Store(true)
		var body bytes.Buffer
		if _, err = content.WriteTo(&body); err != nil && !errors.Is(err, ErrUnavailable) || !bytes.HasPrefix(file.data, body.Bytes()) {
			t.Fatalf("WriteTo wrote %d bytes and returned %v", body.Len(), err)
		}
		return err
	})
	testutil.ExpectFailure(t, "a large response is aborted when the gateway's disk damages it and its holders leave", symptom)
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

func TestLightClientOfAProxyIsNotRefusedForAHeavyOne(t *testing.T) {
	symptom := runKnownIssue(t, 12, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) error {
		l := newLinkLoad(t, c, g)
		l.gateways = l.gateways[:1]
		l.addFiles(c, 100)
		lightFiles := l.files[:5]
		l.files = l.files[5:]
		connect := func(port int) context.Context {
			return admission.WithClient(t.Context(), &net.TCPAddr{IP: net.IPv4(192, 0, 2, 1), Port: port})
		}
		var readers sync.WaitGroup
		defer readers.Wait()
		readers.Go(func() { l.offerReads(connect(1), 8, 8*time.Second, &readers) })
		time.Sleep(3 * time.Second)
		for _, file := range lightFiles {
			content, err := g.Read(connect(2), file.sha256, 0, -1)
			if errors.Is(err, fetch.ErrSaturated) {
				return fmt.Errorf("the light client: %w", err)
			}
			testutil.RequireNoError(t, err)
			content.Close()
		}
		return nil
	})
	testutil.ExpectIntermittentFailure(t, "in an overload, a heavy client gets the reads of others behind its proxy refused", symptom)
}
