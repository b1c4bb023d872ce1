// Package replicate carries a shard leader's transfers between peers, and its reads of copies for audits.
//
// Every chunk is authenticated before it is passed on. All methods of Copier are safe for concurrent use.
package replicate

import (
	"context"
	"io"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/selwyn-commons/holdfast/internal/gateway/health"
	"github.com/selwyn-commons/holdfast/internal/gateway/peerwrite"
	"github.com/selwyn-commons/holdfast/internal/gateway/shardclient"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// Config is what a Copier depends on.
type Config struct {
	Key    crypt.Key
	Shards *shardclient.Client
	Health *health.Table
	// BufferBytes bounds the parts in memory. 0 means DefaultBufferBytes.
	BufferBytes int64
	// Context ends all transfers, and the goroutines that run through StartGoroutine.
	Context        context.Context
	StartGoroutine func(func())
	CopiedBytes    prometheus.Counter
}

// Copier copies files between peers.
type Copier struct {
	config  Config
	buffers *bufferBudget
	// copyDestinations maps each running copyJob that has a destination to that peer's ID.
	copyDestinations sync.Map
	// appendObservers has the *appendRates of each running abandonSlowDestination as a key.
	appendObservers sync.Map
}

// New returns a Copier.
func New(config Config) *Copier { return &Copier{config: config, buffers: newBufferBudget(config)} }

// GetCopyCapacity serves wire.GetCopyCapacity.
func (c *Copier) GetCopyCapacity(context.Context, *wire.Empty) (*wire.CopyCapacity, error) {
	return &wire.CopyCapacity{TransferCount: c.buffers.estimateJobCapacity()}, nil
}

// GetBufferedBytes returns the size of the parts that are being read or written.
func (c *Copier) GetBufferedBytes() int64 { return c.buffers.all.GetLoad().UsedBytes }

// WriteContent writes to output the verified and decrypted bytes of a file that peerIDs have in a volume.
func (c *Copier) WriteContent(ctx context.Context, volumeID uint64, peerIDs []uint64, cipher *crypt.FileCipher, file *wire.FileEntry, output io.Writer) error {
	j := &copyJob{
		copier: c, request: &wire.CopyFilesRequest{VolumeId: volumeID, SourcePeerIds: peerIDs}, sourceFailures: make([]atomic.Pointer[error], len(peerIDs)),
	}
	size := cipher.GetFileSize()
	for index := range peerwrite.CountParts(size) {
		chunks := peerwrite.GetPartChunks(index, size)
		part, err := j.readChunks(ctx, cipher, file, chunks)
		if err == nil {
			part, err = cipher.Open(nil, part, chunks.First)
		}
		if err == nil {
			_, err = output.Write(part)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
