package check

import (
	"context"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
)

// The sizes that internal/gateway/README.md states.
const (
	segmentBytes   = 256 << 10
	blockBytes     = 8 << 20
	minPlayerBytes = 128 << 10
	maxPlayerBytes = 2 << 20
)

// The number of full-size files is fixed, because every disk sample verifies all their copies.
const (
	photoCount    = 16
	maxPhotoBytes = 3 << 20
	maxVideoBytes = 2*blockBytes + segmentBytes
	// Steps per second and cluster.
	mediaReadRate, mediaWriteRate = 20, 3
	maxPlayerRequests             = 8
	maxAbandonDelay               = 100 * time.Millisecond
)

// mediaFile is a photo or a video. It has one writer at a time.
type mediaFile struct {
	*file
	// A file that is not isPermanent is uploaded and deleted in turn.
	isPermanent bool
	mutex       sync.Mutex
	isStored    bool
}

func (w *Workload) createMediaFiles() {
	random := rand.New(rand.NewPCG(w.options.Seed, 0))
	sizes := []int{maxVideoBytes - random.IntN(segmentBytes), blockBytes + 1 + random.IntN(maxPhotoBytes), blockBytes + random.IntN(3) - 1}
	for range photoCount {
		sizes = append(sizes, crypt.ChunkSize+random.IntN(maxPhotoBytes-crypt.ChunkSize))
	}
	for index, size := range sizes {
		w.media = append(w.media, &mediaFile{file: w.createFileOfSize(size), isPermanent: index%2 == 0})
	}
}

func (w *Workload) writeMediaFile(random *rand.Rand, gatewayIndex int) int {
	selected := w.media[random.IntN(len(w.media))]
	if !selected.mutex.TryLock() {
		return statusNotSent
	}
	defer selected.mutex.Unlock()
	r := request{method: MethodPut, file: selected.file, gatewayIndex: gatewayIndex}
	if selected.isStored {
		if selected.isPermanent {
			return statusNotSent
		}
		r.method = MethodDelete
	}
	status := w.sendFileRequest(r)
	if isSuccess(status) || status == http.StatusNotFound {
		selected.isStored = r.method == MethodPut
		w.readMedia(random, random.IntN(len(w.options.Gateways)), selected.file)
	}
	return status
}

// readAnyMediaFile prefers the videos, which are first.
func (w *Workload) readAnyMediaFile(random *rand.Rand, gatewayIndex int) int {
	return w.readMedia(random, gatewayIndex, w.media[min(random.IntN(len(w.media)), random.IntN(len(w.media)))].file)
}

// readMedia acts as a download, a client that leaves, a range request or a player.
func (w *Workload) readMedia(random *rand.Rand, gatewayIndex int, selected *file) int {
	r, size := request{method: MethodGet, file: selected, gatewayIndex: gatewayIndex}, len(selected.content)
	switch draw := random.IntN(100); {
	case draw < 20:
	case draw < 35:
		w.abandonDownload(r, drawDuration(random, 0, maxAbandonDelay))
		return statusNoAnswer
	case draw < 70:
		first, last := drawOffset(random, size), drawOffset(random, size)
		r.method, r.offset, r.length = MethodRange, min(first, last), max(first, last)-min(first, last)+1
	default:
		return w.playFile(selected, drawOffset(random, size), 1+random.IntN(maxPlayerRequests), func() int { return random.IntN(len(w.options.Gateways)) })
	}
	return w.sendFileRequest(r)
}

// drawOffset returns an offset below size, mostly within one byte of the start of a chunk, a segment or a block.
func drawOffset(random *rand.Rand, size int) int {
	unit := []int{1, crypt.ChunkSize, segmentBytes, blockBytes}[random.IntN(4)]
	return min(max((random.IntN(size)+unit/2)/unit*unit+random.IntN(3)-1, 0), size-1)
}

// playFile sends up to requestCount open ranges, each from the end of the previous response.
func (w *Workload) playFile(selected *file, offset, requestCount int, selectGateway func() int) int {
	for {
		operation := w.performOperation(request{method: MethodPlayer, file: selected, gatewayIndex: selectGateway(), offset: offset})
		offset, requestCount = offset+operation.BodyBytes, requestCount-1
		if !isSuccess(operation.Status) || requestCount == 0 || offset >= len(selected.content) {
			return operation.Status
		}
	}
}

// abandonDownload closes a request after at most delay. It is not recorded, but the reads that share its fetches are.
func (w *Workload) abandonDownload(r request, delay time.Duration) {
	ctx, cancel := context.WithTimeout(context.Background(), delay)
	defer cancel()
	_, _, _ = w.sendWithContext(ctx, w.options.Token, http.MethodGet, w.getFileURL(r), "", nil) //nolint:bodyclose // sendWithContext closes it.
}
