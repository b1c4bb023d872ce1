package check

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"golang.org/x/sync/errgroup"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
)

const (
	maxFileBytes = 1536 << 10
	// Workers are bound to a gateway, so that a paused one does not stop the traffic of the others.
	readersPerGateway = 16
	writersPerGateway = 12
	// Contended files are uploaded, deleted and read concurrently. They are replaced regularly, because one write
	// with an unknown outcome exempts its file from some rules for ever.
	contendedFileCount    = 16
	contendedFileLifetime = 250 * time.Millisecond
	retryDelay            = 20 * time.Millisecond
	// A delete that took slowDeleteTime may have been retried, and have a duplicate on its way.
	slowDeleteTime = time.Second
)

// WorkloadOptions describes the clients of one process.
type WorkloadOptions struct {
	// Gateways are base URLs. The history calls them gateway-0, gateway-1 and so on.
	Gateways []string
	Token    string
	// S3, if it has endpoints, adds listings and multipart uploads.
	S3 localcluster.S3Access
	// Key is the cluster key, which maps content to the file IDs on peers' disks.
	Key crypt.Key
	// Seed determines the content, which must be new to the cluster.
	Seed uint64
	// ReadRate and WriteRate are upper bounds per second over all gateways.
	ReadRate, WriteRate float64
	// HasMedia adds full-size photos and videos.
	HasMedia bool
	// MinUplink is the lowest uplink limit of a peer, in bytes per second. Zero is unlimited.
	MinUplink int64
	// PrefersUncachedReads sends most reads to the second gateway, which in a local run has no cache.
	PrefersUncachedReads bool
	// OpensBuckets adds public buckets and anonymous requests. No gateway may have --public-read.
	OpensBuckets bool
}

// Workload sends and records client requests.
type Workload struct {
	options        WorkloadOptions
	recorder       *Recorder
	transport      *http.Transport
	gatewayNames   []string
	operationCount atomic.Int64
	// keyCount is the number of names in use. It is zero until their bucket exists.
	keyCount  atomic.Int64
	s3Clients []*s3.Client
	// lastReadKeyIndexes has, for each gateway, the key that it last found.
	lastReadKeyIndexes []atomic.Int64
	// largePart is random content of the least size that a part before the last may have.
	largePart []byte
	// valuesByEntityTag has every value that was sent for a name, because listings and metadata show only ETags.
	valuesByEntityTag sync.Map
	// recycled files have one writer at a time, and no write with an unknown outcome.
	recycled chan *file
	media    []*mediaFile
	// quotaBuckets have the quota of setQuotas.
	quotaBuckets []string

	mutex        sync.Mutex
	createdCount uint64
	// files holds everything that was ever used, in order of creation.
	files     []*file
	contended []*file
	// stored files were acknowledged and are never written again.
	stored []*file
	// reused files are uploaded again or deleted at random. The rest are written once, so the floor rule applies.
	reused        []*file
	versionedKeys []*versionedKey
	stackedKeys   []*stackedKey
}

// NewWorkload declares the gateways in the history.
func NewWorkload(recorder *Recorder, options WorkloadOptions) *Workload {
	w := &Workload{options: options, recorder: recorder, transport: &http.Transport{MaxIdleConnsPerHost: 128, DisableCompression: true}}
	w.recycled = make(chan *file, writersPerGateway*len(options.Gateways))
	for index := range options.Gateways {
		w.gatewayNames = append(w.gatewayNames, fmt.Sprintf("gateway-%d", index))
	}
	for _, endpoint := range options.S3.Endpoints {
		w.s3Clients = append(w.s3Clients, w.newS3Client(endpoint))
	}
	w.lastReadKeyIndexes = make([]atomic.Int64, len(options.Gateways))
	w.largePart = make([]byte, largePartBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(w.largePart) // It never fails.
	recorder.record(func(h *History) { h.Gateways = w.gatewayNames })
	for range contendedFileCount {
		w.contended = append(w.contended, w.createFile())
	}
	w.reused = append(w.reused, w.contended...)
	return w
}

func (w *Workload) createFile() *file { return w.createFileOfSize(0) }

// createFileOfSize draws a small size if fixedSize is 0.
func (w *Workload) createFileOfSize(fixedSize int) *file {
	var seed [32]byte
	w.mutex.Lock()
	w.createdCount++
	binary.LittleEndian.PutUint64(seed[8:], w.createdCount)
	w.mutex.Unlock()
	binary.LittleEndian.PutUint64(seed[:], w.options.Seed)
	source := rand.NewChaCha8(seed)
	random := rand.New(source)
	size := 16 + random.IntN(2048)
	switch draw := random.IntN(1000); {
	case draw < 1:
		size = maxFileBytes - random.IntN(maxFileBytes/2)
	case draw < 12:
		size = (1+random.IntN(2))*crypt.ChunkSize + random.IntN(3) - 1
	}
	content := make([]byte, cmp.Or(fixedSize, size))
	_, _ = source.Read(content) // It never fails.
	digest := sha256.Sum256(content)
	created := &file{key: getFileKey(w.options.Key.ComputeFileID(digest)), sha256: hex.EncodeToString(digest[:]), content: content}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.files = append(w.files, created)
	return created
}

// selectFile prefers the end of the list when isSkewed is set. It returns nil for an empty list.
func (w *Workload) selectFile(random *rand.Rand, list *[]*file, isSkewed bool) *file {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	count := len(*list)
	if count == 0 {
		return nil
	}
	if isSkewed {
		return (*list)[count-int(math.Pow(float64(count), random.Float64()))]
	}
	return (*list)[random.IntN(count)]
}

// Run sends requests until ctx ends, and waits for their answers.
func (w *Workload) Run(ctx context.Context) {
	var group sync.WaitGroup
	var stream uint64
	startWorkers := func(countPerGateway int, rate float64, step func(*rand.Rand, int) int) {
		workerCount := countPerGateway * len(w.options.Gateways)
		interval := time.Duration(float64(workerCount) / rate * float64(time.Second))
		for index := range workerCount {
			stream++
			random := rand.New(rand.NewPCG(w.options.Seed, stream))
			group.Go(func() {
				for next := getTime(); ctx.Err() == nil; {
					// A worker catches up on at most one second of lost time.
					next = max(next, getTime()-time.Second) + time.Duration(2*random.Float64()*float64(interval))
					if delay := next - getTime(); delay > 2*time.Millisecond && !syncutil.Sleep(ctx, delay) {
						return
					}
					if status := step(random, index%len(w.options.Gateways)); status <= statusNoAnswer {
						syncutil.Sleep(ctx, retryDelay)
					}
				}
			})
		}
	}
	// A sequence waits between its steps, so it does not occupy its worker.
	startSequences := func(rate float64, runSequence func(*rand.Rand)) {
		startWorkers(1, rate, func(random *rand.Rand, _ int) int {
			if w.keyCount.Load() == 0 {
				return statusNotSent
			}
			source := rand.NewPCG(random.Uint64(), 0)
			group.Go(func() { runSequence(rand.New(source)) })
			return http.StatusOK
		})
	}
	// Reads of absent files block while the catalog is down, so reads of stored files have their own workers.
	startWorkers(readersPerGateway, w.options.ReadRate/10, w.readAnyFile)
	startWorkers(readersPerGateway, w.options.ReadRate*2/10, w.readStoredFile)
	// The rest goes to every other gateway, which in a local run are those with a cache.
	startWorkers(readersPerGateway, w.options.ReadRate*7/10, func(random *rand.Rand, gatewayIndex int) int {
		if w.options.PrefersUncachedReads {
			return w.readStoredFile(random, uncachedGatewayIndex%len(w.options.Gateways))
		}
		return w.readStoredFile(random, gatewayIndex&^1)
	})
	if w.options.HasMedia {
		w.createMediaFiles()
		startWorkers(readersPerGateway/4, mediaReadRate, w.readAnyMediaFile)
		startWorkers(1, mediaWriteRate, w.writeMediaFile)
	}
	startWorkers(writersPerGateway, w.options.WriteRate, w.sendWrite)
	startWorkers(writersPerGateway/2, w.options.WriteRate/8, w.deleteAndUploadFile)
	startWorkers(writersPerGateway, w.options.WriteRate/2, w.sendNameRequest)
	startWorkers(writersPerGateway/4, w.options.WriteRate/2, w.repeatNameRead)
	startWorkers(writersPerGateway/2, w.options.WriteRate/16, w.retryAnyChange)
	for keyIndex := range int64(longLivedKeyCount) {
		startWorkers(1, w.options.WriteRate/4, w.newLongLivedKeyStep(MethodHead, keyIndex))
		startWorkers(2, w.options.WriteRate/100, w.newLongLivedKeyStep(MethodPut, keyIndex))
	}
	if len(w.s3Clients) > 0 {
		startWorkers(writersPerGateway/2, w.options.WriteRate/8, w.sendS3Requests)
		startSequences(w.options.WriteRate/25, func(random *rand.Rand) { w.runUploadLifecycle(ctx, random) })
		startSequences(w.options.WriteRate/50, func(random *rand.Rand) { w.runStackSequence(ctx, random, maxFaultDuration/2) })
	}
	startSequences(w.options.WriteRate/50, func(random *rand.Rand) { w.runVersionSequence(ctx, random, maxFaultDuration/2) })
	startSequences(w.options.WriteRate/50, func(random *rand.Rand) { w.runTakedownSequence(ctx, random, maxFaultDuration/2) })
	startSequences(w.options.WriteRate/100, func(random *rand.Rand) { w.runAlbumSequence(ctx, random, maxFaultDuration/2) })
	startWorkers(2, w.options.ReadRate/50, w.revalidateFile)
	startWorkers(1, w.options.WriteRate/25, w.createKeyTwice)
	startWorkers(2, w.options.WriteRate/50, w.runConditionalSequence)
	startWorkers(1, w.options.WriteRate/100, w.runDelimiterSequence)
	if w.options.OpensBuckets {
		startWorkers(1, w.options.WriteRate/50, w.runPublicSequence)
	}
	for _, bucket := range w.quotaBuckets {
		stream++
		random := rand.New(rand.NewPCG(w.options.Seed, stream))
		group.Go(func() { w.runQuotaSequence(ctx, random, bucket, math.MaxInt, maxFaultDuration/2) })
	}
	w.createBucket(ctx)
	for index := 0; syncutil.Sleep(ctx, contendedFileLifetime); index++ {
		w.keyCount.Add(1)
		created := w.createFile()
		w.mutex.Lock()
		w.contended[index%contendedFileCount], w.reused = created, append(w.reused, created)
		w.mutex.Unlock()
	}
	group.Wait()
}

// recordPossibleDelete records that a file may end at any time from start on, because it may have lost its last name.
func (w *Workload) recordPossibleDelete(ended *file, start Time) {
	operation := Operation{File: ended.key, Gateway: w.gatewayNames[0], Method: MethodDelete, Start: start, End: getTime(), Status: statusNoAnswer}
	w.recorder.record(func(h *History) { h.Operations = append(h.Operations, operation) })
}

func (w *Workload) readAnyFile(random *rand.Rand, gatewayIndex int) int {
	draw := random.IntN(100)
	if draw < 50 {
		return w.sendRead(random, gatewayIndex, w.selectFile(random, &w.contended, false))
	}
	return w.sendRead(random, gatewayIndex, w.selectFile(random, &w.files, draw < 75))
}

func (w *Workload) readStoredFile(random *rand.Rand, gatewayIndex int) int {
	selected := w.selectFile(random, &w.stored, random.IntN(2) == 0)
	if selected == nil {
		return statusNotSent
	}
	return w.sendRead(random, gatewayIndex, selected)
}

func (w *Workload) sendRead(random *rand.Rand, gatewayIndex int, selected *file) int {
	r := request{method: MethodGet, file: selected, gatewayIndex: gatewayIndex}
	if draw := random.IntN(100); draw < 10 {
		r.method = MethodHead
	} else if draw < 35 {
		r.method, r.offset = MethodRange, random.IntN(len(r.file.content))
		r.length = 1 + random.IntN(len(r.file.content)-r.offset)
	}
	return w.sendFileRequest(r)
}

func (w *Workload) sendWrite(random *rand.Rand, gatewayIndex int) int {
	r := request{method: MethodPut, gatewayIndex: gatewayIndex}
	draw := random.IntN(100)
	switch {
	case draw < 12:
		r.file = w.createFile()
	case draw < 16:
		// Equal fresh content arrives at two gateways at once.
		r.file = w.createFile()
		other := request{method: MethodPut, file: r.file, gatewayIndex: random.IntN(len(w.options.Gateways))}
		var group sync.WaitGroup
		group.Go(func() { w.sendFileRequest(other) })
		defer group.Wait()
	case draw < 35:
		r.file = w.selectFile(random, &w.reused, false)
	case draw < 42:
		r.method, r.file = MethodDelete, w.selectFile(random, &w.reused, false)
	case draw < 75:
		r.file = w.selectFile(random, &w.contended, false)
	default:
		r.method, r.file = MethodDelete, w.selectFile(random, &w.contended, false)
	}
	status := w.sendFileRequest(r)
	if isSuccess(status) && draw < 16 {
		w.mutex.Lock()
		w.stored = append(w.stored, r.file)
		w.mutex.Unlock()
	}
	if isSuccess(status) {
		// A stale answer is most likely right after a write.
		w.sendFileRequest(request{method: MethodGet, file: r.file, gatewayIndex: random.IntN(len(w.options.Gateways))})
	}
	return status
}

// deleteAndUploadFile uploads a file again right after its delete. After a slow delete the file is only read, so a
// late duplicate of that delete shows as a lost file.
func (w *Workload) deleteAndUploadFile(_ *rand.Rand, gatewayIndex int) int {
	r := request{method: MethodDelete, gatewayIndex: gatewayIndex}
	select {
	case r.file = <-w.recycled:
	default:
		r.file = w.createFile()
	}
	start := getTime()
	status := w.sendFileRequest(r)
	if !isSuccess(status) && status != http.StatusNotFound {
		return status
	}
	isSlow := getTime()-start > slowDeleteTime
	r.method = MethodPut
	switch status = w.sendFileRequest(r); {
	case !isSuccess(status):
	case isSlow:
		w.mutex.Lock()
		w.stored = append(w.stored, r.file)
		w.mutex.Unlock()
	default:
		w.recycled <- r.file
	}
	return status
}

// RunAndAudit sends requests for the duration, and audits after a further delay.
func (w *Workload) RunAndAudit(ctx context.Context, duration, auditDelay time.Duration) {
	loadContext, cancel := context.WithTimeout(ctx, duration)
	defer cancel()
	if w.Run(loadContext); syncutil.Sleep(ctx, auditDelay) {
		w.Audit(ctx)
	}
}

// Audit uploads a file through every gateway, reads every file from every gateway, records every file's holders, and
// reads every name and list of versions. It must not overlap Run.
func (w *Workload) Audit(ctx context.Context) {
	defer w.transport.CloseIdleConnections()
	gatewayCount := len(w.options.Gateways)
	w.uploadAtEachGateway()
	runInParallel(ctx, len(w.files), func(index int) {
		for gatewayIndex := range gatewayCount {
			w.sendFileRequest(request{method: MethodGet, file: w.files[index], gatewayIndex: gatewayIndex, isAudit: true})
		}
		w.recordListing(w.files[index], index%gatewayCount)
	})
	runInParallel(ctx, int(w.keyCount.Load()), func(index int) {
		w.sendNameOperation(NameOperation{Method: MethodGet, IsAudit: true}, int64(index), index%gatewayCount)
	})
	runInParallel(ctx, len(w.versionedKeys), func(index int) { w.versionedKeys[index].checkState(index % gatewayCount) })
	runInParallel(ctx, len(w.stackedKeys), func(index int) { w.stackedKeys[index].checkState(index % len(w.s3Clients)) })
}

func (w *Workload) uploadAtEachGateway() {
	for gatewayIndex := range w.options.Gateways {
		w.sendFileRequest(request{method: MethodPut, file: w.createFile(), gatewayIndex: gatewayIndex, isAudit: true})
	}
}

// recordListings is Audit without its reads.
func (w *Workload) recordListings(ctx context.Context) {
	w.uploadAtEachGateway()
	runInParallel(ctx, len(w.files), func(index int) { w.recordListing(w.files[index], index%len(w.options.Gateways)) })
}

// uploadFiles uploads each file once, as a part of an audit, and returns those that were not acknowledged.
func (w *Workload) uploadFiles(ctx context.Context, files []*file) []*file {
	failed := slices.Clone(files)
	runInParallel(ctx, len(files), func(index int) {
		if w.liftAnyTakedown(files[index], index%len(w.options.Gateways)) && isSuccess(w.sendFileRequest(request{method: MethodPut, file: files[index], gatewayIndex: index % len(w.options.Gateways), isAudit: true})) {
			failed[index] = nil
		}
	})
	return slices.DeleteFunc(failed, func(f *file) bool { return f == nil })
}

// runInParallel calls run with each index below count, unless ctx ends.
func runInParallel(ctx context.Context, count int, run func(index int)) {
	var group errgroup.Group
	group.SetLimit(readersPerGateway)
	for index := 0; index < count && ctx.Err() == nil; index++ {
		group.Go(func() error { run(index); return nil })
	}
	_ = group.Wait() // No call fails.
}
