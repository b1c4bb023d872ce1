package throughput

import (
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/selwyn-commons/holdfast/internal/base/httpfetch"
	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/lab/stats"
	"github.com/selwyn-commons/holdfast/internal/lab/usage"
)

// maxFileCount is the number of distinct files in a run.
const maxFileCount = 16 << 20

// contentSource makes file n the bytes at offset n of one random buffer, so checking a body is a plain comparison.
type contentSource struct {
	buffer    []byte
	fileCount atomic.Int64
}

func newContentSource(maxFileBytes int) *contentSource {
	source := &contentSource{buffer: make([]byte, maxFileCount+maxFileBytes)}
	_, _ = cryptorand.Read(source.buffer) // It never returns an error.
	return source
}

// storedFile is an acknowledged upload.
type storedFile struct {
	content []byte
	path    string
	reads   []request
}

// measurement fills in its Result.
type measurement struct {
	Result
	system   *system
	endpoint endpoint
	content  *contentSource
}

func (m *measurement) uploadNewFile(c *client, size int) (storedFile, error) {
	fileNumber := int(m.content.fileCount.Add(1))
	if fileNumber > maxFileCount {
		return storedFile{}, fmt.Errorf("the run uploaded more than %d files; shorten it", maxFileCount)
	}
	content := m.content.buffer[fileNumber : fileNumber+size]
	path, err := m.endpoint.uploadFile(c, fileNumber, content)
	return storedFile{content: content, path: path}, err
}

func (m *measurement) measureWorkload(ctx context.Context, w workload) error {
	options := m.system.options
	fileCount := options.SmallFileCount
	if m.FileBytes = int(options.SmallFileBytes); w.isLarge {
		fileCount, m.FileBytes = options.LargeFileCount, int(options.LargeFileBytes)
	}
	if w.isUpload {
		return m.measureUploads(ctx, m.FileBytes)
	}
	files := make([]storedFile, fileCount)
	err := m.visitFiles(ctx, files, func(c *client, file *storedFile) (err error) {
		*file, err = m.uploadNewFile(c, m.FileBytes)
		return err
	})
	if err != nil {
		return err
	}
	if err := m.visitFiles(ctx, files, m.checkFile); err != nil {
		return err
	}
	readRandomFile := func(c *client, workerIndex int, random *rand.Rand) error {
		index := stats.SampleZipf(random, len(files), options.ZipfExponent)
		if ownedCount := len(files) / options.ConnectionCount; options.ZipfExponent == 0 && ownedCount > 0 {
			// Each connection has its own files, so that no two concurrent reads can share a fetch.
			index = workerIndex*ownedCount + index%ownedCount
		}
		file := &files[index]
		return c.checkRead(file.reads[random.IntN(len(file.reads))], file.content)
	}
	return m.measureLoads(ctx, readRandomFile)
}

// sendFunc sends one request. workerIndex is below Options.ConnectionCount, and several open-loop workers share each value.
type sendFunc func(c *client, workerIndex int, random *rand.Rand) error

// measureLoads measures the peak rate unless the options give it, and then each multiple of it.
func (m *measurement) measureLoads(ctx context.Context, send sendFunc) error {
	options := m.system.options
	if m.RequestsPerSecond = options.PeakRate; options.PeakRate == 0 {
		if err := m.measureRequests(ctx, send); err != nil {
			return err
		}
	}
	for _, factor := range options.LoadFactors {
		result, err := m.measureOpenLoop(ctx, factor, send)
		if err != nil {
			return fmt.Errorf("at %v times the peak rate: %w", factor, err)
		}
		options.Logger.Info("measured", "factor", factor, "offered", result.OfferedCount, "in_time", result.InTimeCount,
			"late", result.LateCount, "unanswered", result.UnansweredCount, "refused_late", result.RefusedLateCount)
		m.OpenLoop = append(m.OpenLoop, result)
	}
	return nil
}

// measureUploads reads every acknowledged file back afterwards.
func (m *measurement) measureUploads(ctx context.Context, size int) error {
	var files []storedFile
	var mutex sync.Mutex
	err := m.measureLoads(ctx, func(c *client, _ int, _ *rand.Rand) error {
		file, err := m.uploadNewFile(c, size)
		if err == nil {
			mutex.Lock()
			defer mutex.Unlock()
			files = append(files, file)
		}
		return err
	})
	if err != nil {
		return err
	}
	return m.visitFiles(ctx, files, m.checkFile)
}

// checkFile sets file.reads, and sends each of them.
func (m *measurement) checkFile(c *client, file *storedFile) (err error) {
	file.reads, err = m.endpoint.buildReads(file.path)
	for _, read := range file.reads {
		err = errors.Join(err, c.checkRead(read, file.content))
	}
	return err
}

// runWorkers runs work once per connection, and cancels the others after an error.
func (m *measurement) runWorkers(ctx context.Context, work func(ctx context.Context, c *client, workerIndex int) error) error {
	group, groupContext := errgroup.WithContext(ctx)
	for workerIndex := range m.system.options.ConnectionCount {
		group.Go(func() error {
			c := m.system.newClient()
			defer c.closeConnections()
			return work(groupContext, c, workerIndex)
		})
	}
	return errors.Join(group.Wait(), ctx.Err())
}

func (m *measurement) visitFiles(ctx context.Context, files []storedFile, visit func(*client, *storedFile) error) error {
	return m.runWorkers(ctx, func(ctx context.Context, c *client, workerIndex int) error {
		for index := workerIndex; index < len(files) && ctx.Err() == nil; index += m.system.options.ConnectionCount {
			if err := visit(c, &files[index]); err != nil {
				return err
			}
		}
		return nil
	})
}

// measureRequests repeats send on every connection, and counts the requests that complete within the timed window.
func (m *measurement) measureRequests(ctx context.Context, send sendFunc) error {
	options := m.system.options
	start := time.Now().Add(options.Warmup)
	end := start.Add(options.Duration)
	observerContext, cancel := context.WithCancel(ctx)
	defer cancel()
	var observers errgroup.Group
	var roleUsage usage.Report
	observers.Go(func() (err error) {
		if syncutil.Sleep(observerContext, time.Until(start)) {
			roleUsage, err = m.observeServers(observerContext, end)
		}
		return err
	})
	latenciesByWorker := make([][]time.Duration, options.ConnectionCount)
	err := m.runWorkers(ctx, func(ctx context.Context, c *client, workerIndex int) error {
		random := rand.New(rand.NewPCG(uint64(start.UnixNano()), uint64(workerIndex)))
		var latencies []time.Duration
		for sent := time.Now(); sent.Before(end) && ctx.Err() == nil; {
			if err := send(c, workerIndex, random); err != nil {
				return err
			}
			received := time.Now()
			if received.After(start) && received.Before(end) {
				latencies = append(latencies, received.Sub(sent))
			}
			sent = received
		}
		latenciesByWorker[workerIndex] = latencies
		return nil
	})
	if err != nil {
		cancel()
	}
	if err := cmp.Or(err, observers.Wait()); err != nil {
		return err
	}
	latencies := slices.Concat(latenciesByWorker...)
	if len(latencies) == 0 {
		return fmt.Errorf("no request completed within %v", options.Duration)
	}
	percentiles := stats.ComputePercentiles(latencies)
	m.RequestsPerSecond = float64(len(latencies)) / options.Duration.Seconds()
	m.P50Milliseconds, m.P99Milliseconds = percentiles.P50, percentiles.P99
	m.CPUMicroseconds = map[string]float64{}
	for role, u := range roleUsage {
		m.CPUMicroseconds[role] = 1e6 * u.MeanCores / m.RequestsPerSecond
	}
	return nil
}

// observeServers measures the servers' CPU time and peer traffic until end, and saves their profiles.
func (m *measurement) observeServers(ctx context.Context, end time.Time) (usage.Report, error) {
	windowContext, cancel := context.WithDeadline(ctx, end)
	defer cancel()
	var group errgroup.Group
	group.Go(func() error { return m.measurePeerBytes(windowContext) })
	for role, address := range m.system.debugAddresses {
		group.Go(func() error { return m.saveProfile(ctx, role, address) })
	}
	report := usage.Measure(windowContext, 2*m.system.options.Duration, func() []usage.Process { return m.system.processes })
	return report, group.Wait()
}

// measurePeerBytes sets PeerByteRatio for the time until ctx ends.
func (m *measurement) measurePeerBytes(ctx context.Context) error {
	gateways, ok := m.system.endpoints[apiNative].(holdfastEndpoint)
	if !ok {
		return nil
	}
	c := m.system.newClient()
	defer c.closeConnections()
	readCounters := func() (fetchedBytes, readBytes float64, err error) {
		fetchedBytes, fetchedErr := gateways.sumCounter(c, "holdfast_gateway_peer_fetched_bytes_total")
		readBytes, err = gateways.sumCounter(c, "holdfast_gateway_read_bytes_total")
		return fetchedBytes, readBytes, errors.Join(fetchedErr, err)
	}
	fetchedBefore, readBefore, firstErr := readCounters()
	<-ctx.Done()
	fetchedAfter, readAfter, err := readCounters()
	m.PeerByteRatio = (fetchedAfter - fetchedBefore) / max(readAfter-readBefore, 1)
	return errors.Join(firstErr, err)
}

func (m *measurement) saveProfile(ctx context.Context, role, address string) error {
	options := m.system.options
	ctx, cancel := context.WithTimeout(ctx, options.Duration+requestTimeout)
	defer cancel()
	profile, err := httpfetch.FetchBody(ctx, fmt.Sprintf("http://%s/debug/pprof/profile?seconds=%d", address, options.Duration/time.Second))
	if err != nil {
		return err
	}
	if err := os.MkdirAll(options.ProfileDirectory, 0o700); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(options.ProfileDirectory, fmt.Sprintf("%s.%s.%s.%s.%s.pprof", m.System, m.API, m.Protocol, m.Workload, role)), profile, 0o600)
}
