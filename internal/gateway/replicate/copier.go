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
	"golang.org/x/sync/semaphore"

	"github.com/selwyn-commons/holdfast/internal/gateway/health"
	"github.com/selwyn-commons/holdfast/internal/gateway/peerwrite"
	"github.com/selwyn-commons/holdfast/internal/gateway/shardclient"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// BufferBytes is the capacity of Copier.Buffers.
	BufferBytes = 128 << 20
	// slowBufferBytes is the share of BufferBytes for parts from slow sources, and again for parts to slow destinations.
	slowBufferBytes = 48 << 20
)

// Config is what a Copier depends on.
type Config struct {
	Key    crypt.Key
	Shards *shardclient.Client
	Health *health.Table
	// Context ends all transfers.
	Context     context.Context
	CopiedBytes prometheus.Counter
}

// Copier copies files between peers.
type Copier struct {
	// Buffers bounds the parts in memory.
	Buffers *semaphore.Weighted

	config                                    Config
	slowSourceBuffers, slowDestinationBuffers *health.CopyQueue
	// copyDestinations maps each running copyJob that has a destination to that peer's ID.
	copyDestinations sync.Map
	// appendObservers has the *appendRates of each running abandonSlowDestination as a key.
	appendObservers sync.Map
}

// New returns a Copier.
func New(config Config) *Copier {
	return &Copier{
		config: config, Buffers: semaphore.NewWeighted(BufferBytes),
		slowSourceBuffers: health.NewCopyQueue(slowBufferBytes), slowDestinationBuffers: health.NewCopyQueue(slowBufferBytes),
	}
}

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
