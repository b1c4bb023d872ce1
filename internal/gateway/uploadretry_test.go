package gateway

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/gateway/auth"
	"github.com/selwyn-commons/holdfast/internal/gateway/peerwrite"
)

// clientTimeout is how long boto3 and the aws CLI wait for a byte.
const clientTimeout = time.Minute

// runSlowUpload gives test a file that three peers need 168 s to receive, and whose first attempt has just timed out.
func runSlowUpload(t *testing.T, test func(*testing.T, *mockCluster, *Gateway, testFile)) {
	runSimulation(t, 3, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		// The mock links finish the messages that they are sending.
		defer time.Sleep(time.Hour)
		for _, peer := range c.peers {
			peer.downlink.Store(50_000)
		}
		file := c.generateFile(1, maxBufferedBytes)
		if err := attemptUpload(t.Context(), t, g, file); !errors.Is(err, ErrRefused) {
			t.Fatalf("the first attempt returned %v; expected %v", err, ErrRefused)
		}
		test(t, c, g, file)
	})
}

func attemptUpload(ctx context.Context, t *testing.T, g *Gateway, file testFile) error {
	ctx, cancel := context.WithTimeout(ctx, clientTimeout)
	defer cancel()
	upload, err := g.Receive(ctx, bytes.NewReader(file.data), int64(len(file.data)))
	testutil.RequireNoError(t, err)
	defer upload.Close()
	_, err = g.Store(ctx, upload, nil)
	return err
}

func TestUploadOutlastsItsClientsTimeouts(t *testing.T) {
	runSlowUpload(t, func(t *testing.T, c *mockCluster, g *Gateway, file testFile) {
		if err := attemptUpload(t.Context(), t, g, file); err == nil {
			t.Fatal("the second attempt succeeded before the peers had the file")
		}
		testutil.RequireNoError(t, attemptUpload(t.Context(), t, g, file))
		expectRead(t, g, file, nil)
		if count, expected := c.sumPeers(func(p *mockPeer) *atomic.Int64 { return &p.appendCount }), 3*peerwrite.CountParts(maxBufferedBytes); count != expected {
			t.Errorf("the peers received %d parts; expected %d", count, expected)
		}
	})
}

func TestUploadWithoutARetryIsNotCommitted(t *testing.T) {
	runSlowUpload(t, func(t *testing.T, c *mockCluster, g *Gateway, file testFile) {
		time.Sleep(10 * time.Minute)
		renewCount := c.renewCount.Load()
		time.Sleep(time.Minute)
		if expectRead(t, g, file, ErrNotFound); g.UploadMemory.GetUsed() != 0 || c.renewCount.Load() != renewCount {
			t.Errorf("the upload holds %d bytes, and was renewed %d more times; expected 0 and 0", g.UploadMemory.GetUsed(), c.renewCount.Load()-renewCount)
		}
	})
}

func TestRetryCountsNoCopyThatWasLostMeanwhile(t *testing.T) {
	runSlowUpload(t, func(t *testing.T, c *mockCluster, g *Gateway, file testFile) {
		time.Sleep(3 * time.Minute)
		if c.peers[0].getCopy(file.id) == nil {
			t.Fatal("the writes did not continue")
		}
		c.peers[0].setCopy(file.id, nil)
		if err := attemptUpload(t.Context(), t, g, file); !errors.Is(err, ErrRefused) {
			t.Errorf("with two copies, the retry returned %v; expected %v", err, ErrRefused)
		}
	})
}

func TestRetryRewritesACopyThatWasDamagedMeanwhile(t *testing.T) {
	runSlowUpload(t, func(t *testing.T, c *mockCluster, g *Gateway, file testFile) {
		time.Sleep(3 * time.Minute)
		intact := c.peers[0].getCopy(file.id)
		c.peers[0].corruptChunk(file.id, 100)
		c.peers[0].downlink.Store(0)
		testutil.RequireNoError(t, attemptUpload(t.Context(), t, g, file))
		if !bytes.Equal(c.peers[0].getCopy(file.id), intact) {
			t.Error("the retry was acknowledged with a damaged copy")
		}
	})
}

func TestRetryAfterAnAbortWritesTheNewGeneration(t *testing.T) {
	runSlowUpload(t, func(t *testing.T, c *mockCluster, g *Gateway, file testFile) {
		time.Sleep(3 * time.Minute)
		c.mutex.Lock()
		delete(c.records, file.id)
		c.mutex.Unlock()
		appendCount := c.peers[0].appendCount.Load()
		for _, peer := range c.peers {
			peer.downlink.Store(0)
		}
		testutil.RequireNoError(t, attemptUpload(t.Context(), t, g, file))
		if count := c.peers[0].appendCount.Load(); count != 2*appendCount {
			t.Errorf("a peer received %d parts; expected %d for each generation", count, appendCount)
		}
	})
}

func TestAnotherCredentialDoesNotJoinAnUpload(t *testing.T) {
	runSlowUpload(t, func(t *testing.T, c *mockCluster, g *Gateway, file testFile) {
		time.Sleep(3 * time.Minute)
		credential := &auth.Credential{AccessKey: "other"}
		ctx, startedAt := auth.NewActorContext(t.Context(), httptest.NewRequest(http.MethodPut, "/", nil), credential, ""), time.Now()
		if err := attemptUpload(ctx, t, g, file); time.Since(startedAt) < clientTimeout {
			t.Errorf("the upload returned %v after %v; expected it to write until its timeout", err, time.Since(startedAt))
		}
	})
}

func TestObjectThatContinuesAbandonedPartGetsAllCopies(t *testing.T) {
	const peerCount = 8
	runSimulation(t, peerCount, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		defer time.Sleep(time.Hour)
		for _, peer := range c.peers {
			peer.downlink.Store(maxBufferedBytes / 7)
		}
		file := c.generateFile(1, maxBufferedBytes)
		storeFile := func(isPart bool, timeout time.Duration) error {
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			upload, err := g.Receive(ctx, bytes.NewReader(file.data), int64(len(file.data)))
			testutil.RequireNoError(t, err)
			defer upload.Close()
			upload.IsPart = isPart
			_, err = g.Store(ctx, upload, nil)
			return err
		}
		if err := storeFile(true, 5500*time.Millisecond); err == nil {
			t.Fatal("the part was stored before the peers had it")
		}
		testutil.RequireNoError(t, storeFile(false, time.Hour))
		time.Sleep(10 * time.Minute)
		if count, expected := c.sumPeers(func(p *mockPeer) *atomic.Int64 { return &p.appendCount }), peerCount*peerwrite.CountParts(maxBufferedBytes); count != expected {
			t.Errorf("the peers received %d parts; expected %d", count, expected)
		}
	})
}

func TestRetryAtAnotherGatewayContinuesUpload(t *testing.T) {
	runSlowUpload(t, func(t *testing.T, c *mockCluster, _ *Gateway, file testFile) {
		time.Sleep(3 * time.Minute)
		for _, peer := range c.peers {
			if peer.getCopy(file.id) == nil {
				t.Fatal("the writes did not continue")
			}
		}
		intact := c.peers[0].getCopy(file.id)
		c.peers[0].corruptChunk(file.id, 100)
		c.peers[0].downlink.Store(0)
		testutil.RequireNoError(t, attemptUpload(t.Context(), t, c.startGateway(t, withoutCache), file))
		if !bytes.Equal(c.peers[0].getCopy(file.id), intact) {
			t.Error("the retry was acknowledged with a damaged copy")
		}
	})
}

// At one gateway, the third attempt succeeds.
func TestRetriesAtOtherGatewaysContinueUnfinishedCopies(t *testing.T) {
	var symptom error
	runSlowUpload(t, func(t *testing.T, c *mockCluster, _ *Gateway, file testFile) {
		for range 2 {
			if symptom = attemptUpload(t.Context(), t, c.startGateway(t, withoutCache), file); symptom != nil && !errors.Is(symptom, ErrRefused) {
				t.Fatalf("the retry returned %v; expected success or %v", symptom, ErrRefused)
			}
		}
	})
	testutil.ExpectFailure(t, "a retry at another gateway writes unfinished copies again", symptom)
}
