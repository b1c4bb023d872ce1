package gateway

import (
	"bytes"
	"context"
	"errors"
	"hash/crc32"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/gateway/peerwrite"
	"github.com/selwyn-commons/holdfast/internal/gateway/upload"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func (p *mockPeer) handleAppendFiles(ctx context.Context, request *wire.AppendFilesRequest, payload []byte) (*wire.AppendFilesResponse, []byte, error) {
	if crc32.Checksum(payload, peerwrite.CastagnoliTable) != request.PayloadCrc32C || len(payload) > wire.PartSize {
		return nil, nil, link.Errorf(link.CodeInvalid, "invalid payload of %d bytes", len(payload))
	}
	response := &wire.AppendFilesResponse{}
	for _, file := range request.Files {
		data := payload[:file.SealedSize]
		_, _, err := p.handleAppend(ctx, &wire.AppendRequest{
			VolumeId: request.VolumeId, File: file, WriterId: rand.Uint64(), PayloadCrc32C: crc32.Checksum(data, peerwrite.CastagnoliTable), IsPending: request.IsPending,
		}, data)
		response.Statuses, payload = append(response.Statuses, wire.EncodeStatus(err)), payload[len(data):]
	}
	return response, nil, nil
}

func (c *mockCluster) writeBatch(ctx context.Context, request *wire.WriteBatchRequest) (*wire.WriteBatchResponse, error) {
	response := &wire.WriteBatchResponse{}
	for _, write := range request.Writes {
		var err error
		result := &wire.ShardWriteResult{}
		if intent := write.GetBeginUpload(); intent != nil {
			result.BeginUpload, err = c.beginUpload(ctx, intent)
		} else {
			result.CommitUpload, err = c.commitUpload(ctx, write.GetCommitUpload())
		}
		result.Status = wire.EncodeStatus(err)
		response.Results = append(response.Results, result)
	}
	return response, nil
}

// storeConcurrently starts uploadCount uploads at one instant, and returns their files and errors.
func storeConcurrently(t *testing.T, c *mockCluster, g *Gateway, uploadCount, size int) ([]testFile, []error) {
	files, uploadErrors := make([]testFile, uploadCount), make([]error, uploadCount)
	var uploads sync.WaitGroup
	for index := range files {
		files[index] = c.generateFile(uint64(index), size+index)
		uploads.Go(func() { _, uploadErrors[index] = storeFile(t, g, files[index], int64(size+index)) })
	}
	uploads.Wait()
	return files, uploadErrors
}

func TestConcurrentUploadsShareCalls(t *testing.T) {
	runSimulation(t, 3, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		const uploadCount = 100 // Their bytes exceed one call's payload.
		var batchCount, appendCallCount atomic.Int64
		wire.WriteBatch.Handle(c.leader.mux, func(ctx context.Context, request *wire.WriteBatchRequest) (*wire.WriteBatchResponse, error) {
			batchCount.Add(1)
			time.Sleep(time.Millisecond)
			return c.writeBatch(ctx, request)
		})
		// The peer refuses one file of a call, which must fail no other.
		refused := c.generateFile(7, 20_007)
		wire.AppendFiles.HandleWithPayload(c.peers[0].mux, func(ctx context.Context, request *wire.AppendFilesRequest, payload []byte) (*wire.AppendFilesResponse, []byte, error) {
			appendCallCount.Add(1)
			time.Sleep(time.Millisecond)
			response, _, err := c.peers[0].handleAppendFiles(ctx, request, payload)
			for index, file := range request.Files {
				if string(file.FileId) == string(refused.id[:]) {
					response.Statuses[index] = wire.EncodeStatus(link.Errorf(link.CodeFull, "no space"))
				}
			}
			return response, nil, err
		})
		files, uploadErrors := storeConcurrently(t, c, g, uploadCount, 20_000)
		for index, file := range files {
			if isRefused := errors.Is(uploadErrors[index], ErrRefused); isRefused != (file.id == refused.id) {
				t.Errorf("upload %d returned %v", index, uploadErrors[index])
			} else if !isRefused {
				expectRead(t, g, file, nil)
			}
		}
		if batchCount.Load() > 4 || appendCallCount.Load() > 4 {
			t.Errorf("%d uploads took %d batches and %d calls to one peer; expected at most 4 of each", uploadCount, batchCount.Load(), appendCallCount.Load())
		}
	})
}

func TestNameChangeWithInvalidUTF8FailsNoOtherWrite(t *testing.T) {
	runSimulation(t, 3, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		c.leader.latency.Store(int64(time.Millisecond))
		keys := []string{"first", "second", "\xff", "third"}
		wire.WriteBatch.Handle(c.leader.mux, func(_ context.Context, request *wire.WriteBatchRequest) (*wire.WriteBatchResponse, error) {
			response := &wire.WriteBatchResponse{}
			for range request.Writes {
				response.Results = append(response.Results, &wire.ShardWriteResult{ChangeName: &wire.NameResult{}})
			}
			return response, nil
		})
		var changes sync.WaitGroup
		for _, key := range keys {
			changes.Go(func() {
				_, err := g.ChangeName(t.Context(), 0, &wire.ChangeName{Kind: wire.ChangeName_KIND_PUT, Bucket: "bucket", Key: key}, time.Minute)
				if isInvalid := key == "\xff"; (err != nil) != isInvalid {
					t.Errorf("the change of key %q returned %v", key, err)
				}
			})
			time.Sleep(time.Microsecond) // The first change is in flight while the others queue for one batch.
		}
		changes.Wait()
	})
}

func TestSlowPeersDelayOtherWritesBriefly(t *testing.T) {
	runSimulation(t, 3, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		const peerLatency = 200 * time.Millisecond
		const maxDuration = 3*peerLatency + upload.MaxCommitDelay // One append, one proof and one announcement.
		for _, peer := range c.peers {
			peer.latency.Store(int64(peerLatency))
		}
		c.leader.latency.Store(int64(time.Millisecond))
		var uploads sync.WaitGroup
		uploads.Go(func() { storeConcurrently(t, c, g, 10, 100) })
		time.Sleep(3 * time.Millisecond)
		startedAt := time.Now()
		expectStore(t, g, c.generateFile(100, 100), true)
		if elapsed := time.Since(startedAt); elapsed > maxDuration {
			t.Errorf("the upload took %v; expected at most %v", elapsed, maxDuration)
		}
		uploads.Wait()
	})
}

func TestCancelledUploadLeavesSharedAppendRunning(t *testing.T) {
	runSimulation(t, 3, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
		c.leader.latency.Store(int64(time.Millisecond))
		c.peers[0].latency.Store(int64(100 * time.Millisecond))
		var uploads sync.WaitGroup
		// The timeouts end while the intent is queued, while it is being committed, and during the append.
		for index, timeout := range []time.Duration{time.Hour, time.Microsecond, 1500 * time.Microsecond, 50 * time.Millisecond, time.Hour} {
			uploads.Go(func() {
				time.Sleep(time.Duration(index))
				file := c.generateFile(uint64(index), 5000)
				ctx, cancel := context.WithTimeout(t.Context(), timeout)
				defer cancel()
				upload, err := g.Receive(ctx, bytes.NewReader(file.data), -1)
				if err == nil {
					_, err = g.Store(ctx, upload, nil)
					upload.Close()
				}
				if (err == nil) != (timeout == time.Hour) {
					t.Errorf("the upload with a timeout of %v returned %v", timeout, err)
				}
			})
		}
		uploads.Wait()
		time.Sleep(time.Second)
		if !g.UploadMemory.TryAcquire(g.UploadMemory.Limit) {
			t.Error("upload memory is still reserved")
		}
		g.UploadMemory.Release(g.UploadMemory.Limit)
	})
}

func TestLargeUploadFavorsTheLeadingTargets(t *testing.T) {
	const partCount, partDuration = 24, 47 * time.Millisecond
	for name, test := range map[string]struct {
		// getLink returns the index of the link on which a peer receives parts, and the duration of one.
		getLink     func(peerIndex int) (int, time.Duration)
		maxDuration time.Duration
	}{
		// Equal shares take the time of 8 copies. Windows of 3 for 3 leaders and 1 for the others take that of 14/3,
		// after about two rounds of equal shares.
		"shared link":    {func(int) (int, time.Duration) { return 0, partDuration }, 6 * partCount * partDuration},
		"separate links": {func(index int) (int, time.Duration) { return index, partDuration * time.Duration(mockTarget-index) }, 3*partCount*partDuration + upload.TargetCheckInterval},
	} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, mockTarget, withoutCache, func(t *testing.T, c *mockCluster, g *Gateway) {
				links := make([]chan struct{}, mockTarget)
				for index, peer := range c.peers {
					peer.latency.Store(int64(1+index) * int64(time.Microsecond)) // It fixes the order of the peers' parts.
					links[index] = make(chan struct{}, 1)
					linkIndex, duration := test.getLink(index)
					wire.Append.HandleWithPayload(peer.mux, func(ctx context.Context, request *wire.AppendRequest, payload []byte) (*wire.AppendResponse, []byte, error) {
						links[linkIndex] <- struct{}{}
						time.Sleep(duration)
						<-links[linkIndex]
						return peer.handleAppend(ctx, request, payload)
					})
				}
				file, startedAt := c.generateFile(1, partCount*peerwrite.PartBytes), time.Now()
				expectStore(t, g, file, true)
				elapsed := time.Since(startedAt)
				t.Logf("acknowledged after %v", elapsed)
				if elapsed > test.maxDuration {
					t.Errorf("the upload took %v; expected at most %v", elapsed, test.maxDuration)
				}
				time.Sleep(mockTarget * partCount * partDuration)
				for _, peer := range c.peers {
					if peer.getCopy(file.id) == nil {
						t.Errorf("peer %d has no copy", peer.id)
					}
				}
			})
		})
	}
}
