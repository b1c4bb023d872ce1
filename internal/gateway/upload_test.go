package gateway

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/gateway/peerwrite"
	"github.com/selwyn-commons/holdfast/internal/gateway/upload"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func storeFile(t *testing.T, g *Gateway, file testFile, sizeHint int64) (created bool, err error) {
	upload, err := g.Receive(t.Context(), bytes.NewReader(file.data), sizeHint)
	if err != nil {
		return false, err
	}
	defer upload.Close()
	if upload.SHA256 != file.sha256 || upload.Size != int64(len(file.data)) {
		return false, fmt.Errorf("received %d bytes with SHA-256 %x", upload.Size, upload.SHA256)
	}
	return g.Store(t.Context(), upload, nil)
}

func expectStore(t *testing.T, g *Gateway, file testFile, expectedCreated bool) {
	t.Helper()
	if created, err := storeFile(t, g, file, int64(len(file.data))); created != expectedCreated || err != nil {
		t.Fatalf("Store returned %t, %v; expected %t", created, err, expectedCreated)
	}
}

func expectRefusal(t *testing.T, g *Gateway, file testFile, cause string) {
	t.Helper()
	startedAt := time.Now()
	_, err := storeFile(t, g, file, -1)
	if elapsed := time.Since(startedAt); !errors.Is(err, ErrRefused) || !strings.Contains(err.Error(), cause) || elapsed > 5*time.Second {
		t.Errorf("Store returned %v after %v; expected a refusal that mentions %q", err, elapsed, cause)
	}
}

func TestUploadRoundTrip(t *testing.T) {
	runSimulation(t, 3, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		for seed, size := range []int{0, 1, upload.InitialBodyBytes, peerwrite.PartBytes, peerwrite.PartBytes + 1, maxBufferedBytes + 1} {
			file := c.generateFile(uint64(seed), size)
			if created, err := storeFile(t, g, file, -1); !created || err != nil {
				t.Fatalf("size %d: Store returned %t, %v", size, created, err)
			}
			expectRead(t, g, file, nil)
			expectStore(t, g, file, false)
		}
	})
}

func TestReceiveRejectsBadBodies(t *testing.T) {
	runSimulation(t, 0, Config{MaxFileBytes: 100}, func(t *testing.T, _ *mockCluster, g *Gateway) {
		newBody := func(size int) io.Reader { return bytes.NewReader(make([]byte, size)) }
		for name, test := range map[string]struct {
			body     io.Reader
			sizeHint int64
			expected error
		}{
			"declared too large": {newBody(0), 101, ErrTooLarge},
			"streamed too large": {newBody(101), -1, ErrTooLarge},
			"short":              {newBody(5), 10, ErrIncompleteBody},
			"long":               {newBody(15), 10, ErrIncompleteBody},
			"failure at the end": {io.MultiReader(newBody(10), iotest.ErrReader(io.ErrUnexpectedEOF)), 10, ErrIncompleteBody},
		} {
			if _, err := g.Receive(t.Context(), test.body, test.sizeHint); !errors.Is(err, test.expected) {
				t.Errorf("%s: Receive returned %v; expected %v", name, err, test.expected)
			}
		}
	})
}

func TestDamagedSpoolIsNotAcknowledged(t *testing.T) {
	config := Config{SpoolDirectory: t.TempDir()}
	runSimulation(t, 3, config, func(t *testing.T, _ *mockCluster, g *Gateway) {
		g.UploadMemory.Limit = 0
		upload, err := g.Receive(t.Context(), strings.NewReader("content"), -1)
		if err != nil {
			t.Fatal(err)
		}
		defer upload.Close()
		paths, err := filepath.Glob(filepath.Join(config.SpoolDirectory, "*"))
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, os.WriteFile(paths[0], []byte("Content"), 0o600))
		if _, err := g.Store(t.Context(), upload, nil); !errors.Is(err, ErrRefused) {
			t.Errorf("Store returned %v", err)
		}
	})
}

func TestSlowTargetsFinishInBackground(t *testing.T) {
	runSimulation(t, 5, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		g.UploadMemory.Limit = 0
		c.peers[3].latency.Store(int64(2 * time.Second))
		c.peers[4].isPaused.Store(true)
		file, startedAt := c.generateFile(1, 7*peerwrite.PartBytes), time.Now()
		expectStore(t, g, file, true)
		if elapsed := time.Since(startedAt); elapsed > 0 {
			t.Errorf("slow targets delayed the acknowledgement by %v", elapsed)
		}
		time.Sleep(10 * time.Second)
		if actual := c.listReportedPeers(wire.CopyReport_KIND_STORED); !slices.Equal(actual, []uint64{4}) {
			t.Errorf("reported %v as stored", actual)
		}
		if !bytes.Equal(c.peers[3].getCopy(file.id), c.peers[0].getCopy(file.id)) || c.renewCount.Load() == 0 || g.GetSpoolBytes() != 0 {
			t.Errorf("after %d renewals the background copy differs or the spool is in use", c.renewCount.Load())
		}
	})
}

func TestUploadReplacesNeededTargets(t *testing.T) {
	runSimulation(t, 10, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		// Peers 1 to 6 share a group, so the rule needs 7 and 8 or their replacements.
		c.getGroup = func(peerID uint64) int32 { return int32(max(peerID, 6)) }
		c.peers[6].isPaused.Store(true)
		c.peers[7].isStopped.Store(true)
		expectStore(t, g, c.generateFile(1, 100), true)
		if count := c.peers[0].appendCount.Load(); count != 1 {
			t.Errorf("a synced target received %d appends", count)
		}
	})
}

func TestUploadRefusals(t *testing.T) {
	runSimulation(t, 3, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		c.peers[2].isPaused.Store(true)
		expectRefusal(t, g, c.generateFile(1, 100), "only 2 churn groups")
		c.peers[2].isPaused.Store(false)
		c.leader.isPaused.Store(true)
		expectRefusal(t, g, c.generateFile(2, 100), "BeginUpload")
	})
}

func TestAbortedCommitRestartsUpload(t *testing.T) {
	runSimulation(t, 3, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		c.abortedCommits.Store(2)
		expectStore(t, g, c.generateFile(1, 100), true)
		c.abortedCommits.Store(100)
		expectRefusal(t, g, c.generateFile(2, 100), "aborted")
	})
}

func TestKnownContentIsVerifiedAndNotRewritten(t *testing.T) {
	runSimulation(t, 8, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		expectStore(t, g, c.addFile(1, 100, 2, 3, 4, 5, 6), false)
		if appendCount := c.sumPeers(func(p *mockPeer) *atomic.Int64 { return &p.appendCount }); appendCount != 0 || c.countReads() != 0 {
			t.Errorf("made %d appends and %d reads; expected none", appendCount, c.countReads())
		}
	})
}

func TestKnownContentHealsDamagedCopies(t *testing.T) {
	runSimulation(t, 3, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		file := c.addFile(1, 100, 1, 2, 3)
		c.peers[0].corruptChunk(file.id, 0)
		c.peers[1].setCopy(file.id, nil)
		expectStore(t, g, file, false)
		c.peers[0].corruptChunk(file.id, 0)
		c.peers[0].ignoresAppends.Store(true)
		expectRefusal(t, g, file, "failed verification")
	})
}

func TestVerifyOnlyTargetConfirmsButIsNotWritten(t *testing.T) {
	runSimulation(t, 3, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		file := c.addFile(1, 100, 1, 2, 3)
		c.peers[0].isVerifyOnly.Store(true)
		expectStore(t, g, file, false)
		c.peers[0].setCopy(file.id, nil)
		expectRefusal(t, g, file, "1 targets failed")
		if appendCount := c.peers[0].appendCount.Load(); appendCount != 0 {
			t.Errorf("the target received %d appends; expected 0", appendCount)
		}
	})
}

func TestConcurrentEqualUploadsCreateOneFile(t *testing.T) {
	runSimulation(t, 8, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		file := c.generateFile(1, 1000)
		var createdCount atomic.Int64
		var uploads sync.WaitGroup
		for range 16 {
			uploads.Go(func() {
				if created, err := storeFile(t, g, file, 1000); err != nil {
					t.Error(err)
				} else if created {
					createdCount.Add(1)
				}
			})
		}
		uploads.Wait()
		if createdCount.Load() != 1 {
			t.Errorf("%d uploads created the file", createdCount.Load())
		}
	})
}

func TestCopyFilesVerifiesAndReportsSources(t *testing.T) {
	runSimulation(t, 4, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		mux := link.NewMux()
		g.RegisterHandlers(mux)
		request := &wire.CopyFilesRequest{VolumeId: mockVolumeID, SourcePeerIds: []uint64{1, 2, 3}, DestinationPeerId: 4, Staged: true}
		var files []testFile
		for seed, size := range append([]int{100, 4*peerwrite.PartBytes + 1, 0}, slices.Repeat([]int{500}, 97)...) {
			files = append(files, c.addFile(uint64(seed), size, 1, 2, 3))
			request.Files = append(request.Files, files[seed].entry)
		}
		c.peers[0].isPaused.Store(true)
		c.peers[1].corruptChunk(files[0].id, 0)
		c.peers[2].setCopy(files[0].id, nil)
		c.peers[1].corruptChunk(files[1].id, 17)
		c.peers[2].corruptChunk(files[1].id, 18)

		response, err := wire.CopyFiles.Call(t.Context(), mux, request)
		if err != nil {
			t.Fatal(err)
		}
		if copied := seqset.Set(response.Generations); copied.Count() != 99 || copied.Contains(1) || response.Failure == "" || response.TransferredBytes < 4*crypt.SealedChunkSize {
			t.Errorf("copied %d files and %d bytes, with failure %q", copied.Count(), response.TransferredBytes, response.Failure)
		}
		for _, file := range files[1:] {
			if !bytes.Equal(c.peers[3].getCopy(file.id), c.peers[0].getCopy(file.id)) {
				t.Errorf("the copy of generation %d differs", file.entry.Generation)
			}
		}
		if actual := c.listReportedPeers(wire.CopyReport_KIND_CORRUPT); c.peers[3].getCopy(files[0].id) != nil || !slices.Equal(actual, []uint64{2, 3}) {
			t.Errorf("reported %v as corrupt, or copied a corrupt file", actual)
		}

		c.peers[3].isStopped.Store(true)
		request.SourcePeerIds = []uint64{3}
		if response, err = wire.CopyFiles.Call(t.Context(), mux, request); err != nil || len(response.Generations) > 0 || response.Failure == "" {
			t.Errorf("a copy to a stopped peer returned %v, %v", response, err)
		}
	})
}
