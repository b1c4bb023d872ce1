// Package upload receives clients' bodies, writes them to peers and commits them.
//
// An upload is acknowledged only after its synced copies meet the acknowledgement rule and its record is committed.
// All methods of Uploader are safe for concurrent use.
package upload

import (
	"context"
	"errors"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"

	"github.com/selwyn-commons/holdfast/internal/gateway/admission"
	"github.com/selwyn-commons/holdfast/internal/gateway/cache"
	"github.com/selwyn-commons/holdfast/internal/gateway/health"
	"github.com/selwyn-commons/holdfast/internal/gateway/shardclient"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// Uploads that do not fit in memoryBytes, or exceed MaxBufferedBytes, go to the spool.
	memoryBytes = 512 << 20
	// MaxBufferedBytes is the size of the largest upload that is kept in memory.
	MaxBufferedBytes = 8 << 20
	// WriteBufferBytes is the capacity of Uploader.WriteBuffers.
	WriteBufferBytes = 512 << 20
)

// Errors for errors.Is. The returned errors wrap them and name the cause.
var (
	// ErrRefused means that an upload has stored nothing.
	ErrRefused = errors.New("upload refused")
	// ErrOutcomeUnknown means that an upload is not acknowledged, but may be committed.
	ErrOutcomeUnknown = errors.New("the upload is not confirmed, but may be stored; repeat it")
	// ErrTooLarge means that an upload exceeds Config.MaxFileBytes.
	ErrTooLarge = errors.New("file too large")
	// ErrIncompleteBody means that an upload's body failed or differed from its declared length.
	ErrIncompleteBody = errors.New("incomplete body")
)

// Metrics counts an Uploader's work.
type Metrics struct {
	// Uploads has the label "result".
	Uploads                       *prometheus.CounterVec
	UploadSeconds                 prometheus.Histogram
	WrittenBytes, AbandonedWrites prometheus.Counter
	CountRefusal                  func(ctx context.Context, cause error)
}

// Config is what an Uploader depends on.
type Config struct {
	Key          crypt.Key
	Shards       *shardclient.Client
	Health       *health.Table
	GetDirectory func() *wire.Directory
	// SpoolDirectory holds the bodies of large uploads, and is on the disk of the cache Disk. New removes its spool files.
	SpoolDirectory string
	Disk           *cache.Disk
	MaxFileBytes   int64
	Admission      *admission.Controller
	// Context ends the work that runs through StartGoroutine.
	Context        context.Context
	StartGoroutine func(func())
	Metrics        Metrics
}

// Uploader stores files.
type Uploader struct {
	// UploadMemory bounds the bodies in memory.
	UploadMemory admission.Budget
	// WriteBuffers bounds the sealed parts of spooled uploads.
	WriteBuffers *semaphore.Weighted

	config            Config
	spool             *spool
	backgroundUploads cancelQueue
	detached          detachedTable
	// writeQueues maps a *shardclient.Shard to its *writeQueue.
	writeQueues sync.Map
	// announcers maps a peer's ID to its *announcer.
	announcers sync.Map
}

// New returns an Uploader.
func New(config Config) (*Uploader, error) {
	spool, err := openSpool(config.SpoolDirectory, config.Disk)
	if err != nil {
		return nil, err
	}
	return &Uploader{
		UploadMemory: admission.Budget{Limit: memoryBytes}, WriteBuffers: semaphore.NewWeighted(WriteBufferBytes),
		config: config, spool: spool, backgroundUploads: cancelQueue{limit: maxBackgroundUploads},
		detached: detachedTable{sessions: map[sessionKey]detachedSession{}},
	}, nil
}

// GetSpoolBytes returns the disk space of the spooled bodies.
func (u *Uploader) GetSpoolBytes() int64 { return u.spool.usedBytes.Load() }

// CountBackgroundUploads returns the number of acknowledged uploads with writes in progress.
func (u *Uploader) CountBackgroundUploads() int64 { return u.backgroundUploads.countOperations() }
