package replicate

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/selwyn-commons/holdfast/internal/gateway/health"
	"github.com/selwyn-commons/holdfast/internal/gateway/peerwrite"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// maxCopyAppendCount is the most appends that one request has in progress at one destination.
const maxCopyAppendCount = CopyFileWindow * peerwrite.PartWindow

// destination is one of the peers to which a job writes.
type destination struct {
	peer          *health.Peer
	placement     uint32
	isStaged      bool
	keptFreeShare float64
	bootID        uint64

	// ctx ends with the job, or when the destination is dropped.
	ctx    context.Context
	cancel context.CancelFunc
	// appends has one unit acquired for each append in progress.
	appends *semaphore.Weighted
	// pendingCount counts the calls and reservations for which the job waits at this peer.
	pendingCount   atomic.Int32
	resumableBytes atomic.Int64
	isFull         atomic.Bool
	result         copyResult
	// Only dropLaggingDestinations uses these until the job has ended.
	lag       time.Duration
	isLagging bool
}

// addDestinations creates the destinations of the job's request.
func (j *copyJob) addDestinations(ctx context.Context) {
	request := j.request
	own := &wire.ExtraDestination{PeerId: request.DestinationPeerId, Placement: request.Placement, KeptFreeShare: request.KeptFreeShare, LagMs: request.LagMs}
	for _, described := range slices.Concat([]*wire.ExtraDestination{own}, request.ExtraDestinations) {
		added := &destination{
			peer: j.copier.config.Health.GetPeer(described.PeerId), placement: described.Placement, isStaged: true, keptFreeShare: described.KeptFreeShare,
			appends: semaphore.NewWeighted(maxCopyAppendCount), lag: time.Duration(described.LagMs) * time.Millisecond,
		}
		added.ctx, added.cancel = context.WithCancel(ctx)
		j.destinations, j.results = append(j.destinations, added), append(j.results, &added.result)
	}
	j.destinations[0].isStaged, j.destinations[0].bootID = request.Staged, request.DestinationBootId
}

func (d *destination) isActive() bool { return d.ctx.Err() == nil }

// dropDestination ends the writes to one destination, and the job with its last.
func (j *copyJob) dropDestination(dropped *destination) {
	if dropped.cancel(); !slices.ContainsFunc(j.destinations, (*destination).isActive) {
		j.abort()
	}
}

// waitFor runs an operation that depends on the peer, with a context that also ends when the destination is dropped.
func (d *destination) waitFor(ctx context.Context, operation func(context.Context) error) error {
	if err := d.ctx.Err(); err != nil {
		return err
	}
	d.pendingCount.Add(1)
	defer d.pendingCount.Add(-1)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(d.ctx, cancel)()
	return operation(ctx)
}

// describeOutcome completes the destination's response, once every one of files has ended.
func (d *destination) describeOutcome(response *wire.CopyFilesResponse, files []*wire.FileEntry) {
	response.UnsentGenerations = []byte(wire.ListGenerations(files).Subtract(seqset.Of(d.result.sent...)))
	response.IsDestinationFull, response.ResumableBytes = d.isFull.Load(), d.resumableBytes.Load()
	response.LagMs, response.IsLagging = d.lag.Milliseconds(), d.isLagging
}
