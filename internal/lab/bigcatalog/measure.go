package bigcatalog

import (
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/selwyn-commons/holdfast/internal/lab/archive"
	"github.com/selwyn-commons/holdfast/internal/lab/computed"
	"github.com/selwyn-commons/holdfast/internal/lab/remote"
	"github.com/selwyn-commons/holdfast/internal/lab/stats"
	"github.com/selwyn-commons/holdfast/internal/lab/summary"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	operationTimeout = 30 * time.Second
	failureDelay     = 50 * time.Millisecond
	// uploadSize makes a volume of 256 MiB hold as many files as the archive's do.
	uploadSize = archive.MeanFileSize
)

var errWrongAnswer = errors.New("wrong answer")

// MeasureOptions describes closed-loop clients of the shards' leaders.
type MeasureOptions struct {
	Size
	LookupClientCount, CommitClientCount, UploadClientCount int
	// GatewayURLs receive the uploads.
	GatewayURLs []string
	// BatchSize is the number of lookups in a call of LookupBatch. Zero selects Lookup.
	BatchSize int
	Duration  time.Duration
}

// ValidateLoad returns an error that names the first parameter, other than those of Size, that is out of range.
func (o *MeasureOptions) ValidateLoad() error {
	switch clientCounts := []int{o.LookupClientCount, o.CommitClientCount, o.UploadClientCount}; {
	case o.Duration <= 0 || o.Duration > 24*time.Hour:
		return fmt.Errorf("duration is %v; expected more than 0 and at most 24h", o.Duration)
	case o.BatchSize < 0 || o.BatchSize > wire.MaxLookupBatchSize:
		return fmt.Errorf("batch-size is %d; expected 0 to %d", o.BatchSize, wire.MaxLookupBatchSize)
	case slices.Min(clientCounts) < 0 || slices.Max(clientCounts) == 0:
		return fmt.Errorf("lookup-clients, commit-clients and upload-clients are %v; expected at least 0 each, and at least 1 client", clientCounts)
	case o.UploadClientCount > 0 && len(o.GatewayURLs) == 0:
		return errors.New("gateway is not set; upload-clients needs at least one URL")
	}
	return nil
}

// OperationReport describes one kind of operation. Latencies include failed operations, and the retries within one.
// A batch is one operation, except in PerSecond.
type OperationReport struct {
	Count           int64   `json:"count"`
	PerSecond       float64 `json:"per_s"`
	ErrorCount      int64   `json:"errors"`
	WrongCount      int64   `json:"wrong_answers"`
	FirstError      string  `json:"first_error,omitempty"`
	P50Milliseconds float64 `json:"p50_ms"`
	P99Milliseconds float64 `json:"p99_ms"`
	MaxMilliseconds float64 `json:"max_ms"`
	// MaxGapMilliseconds is the longest time between two successes.
	MaxGapMilliseconds int64 `json:"max_gap_ms"`
	// CountsBySecond counts the successes that ended in each second.
	CountsBySecond []int64 `json:"counts_by_second"`
}

// MeasureReport is the result of Measure.
type MeasureReport struct {
	Lookups OperationReport `json:"lookups"`
	Commits OperationReport `json:"commits"`
	Uploads OperationReport `json:"uploads"`
}

// Err returns nil when every answer was right.
func (r *MeasureReport) Err() error {
	if count := r.Lookups.WrongCount + r.Commits.WrongCount + r.Uploads.WrongCount; count > 0 {
		return fmt.Errorf("wrong answers is %d, expected 0", count)
	}
	return nil
}

// WriteSummary writes the report as text.
func (r *MeasureReport) WriteSummary(writer io.Writer) error {
	var table summary.Table
	r.Lookups.addRow(&table, "Lookups")
	r.Commits.addRow(&table, "Commits")
	r.Uploads.addRow(&table, "Uploads")
	return table.WriteRows(writer)
}

func (o *OperationReport) addRow(table *summary.Table, label string) {
	table.AddRow(label, "%.0f/s; p50 %.1f ms, p99 %.1f ms, max %.0f ms; %d errors, %d wrong answers %s",
		o.PerSecond, o.P50Milliseconds, o.P99Milliseconds, o.MaxMilliseconds, o.ErrorCount, o.WrongCount, o.FirstError)
}

// Measure looks up uniformly chosen generated records and checks each answer. It also commits new records as a gateway
// does, but writes no bytes, so it must run only against a generated catalog. Commits need online peers.
func Measure(ctx context.Context, servers *remote.Servers, options MeasureOptions) (*MeasureReport, error) {
	directory := servers.Directory
	if !slices.ContainsFunc(directory.Credentials, func(credential *wire.Credential) bool { return credential.AccessKey == AccessKey }) {
		return nil, errors.New("the cluster was not created by catalog fill; commits without bytes would damage its catalog")
	}
	if err := errors.Join(options.ValidateLoad(), options.Validate(directory.Settings)); err != nil {
		return nil, err
	}
	var layouts []*shardLayout
	if options.LookupClientCount > 0 {
		files := generateFiles(servers.ClusterFile.Key, nil, options.RecordCount, directory.Settings.ShardCount)
		layouts = make([]*shardLayout, directory.Settings.ShardCount)
		computed.VisitInParallel(len(layouts), func(shard int) { layouts[shard] = newShardLayout(options.Size, files, directory, uint32(shard)) })
		layouts = slices.DeleteFunc(layouts, func(layout *shardLayout) bool { return layout.FileCount == 0 })
	}
	report := &MeasureReport{}
	var group sync.WaitGroup
	group.Go(func() {
		report.Lookups = runClients(ctx, options.LookupClientCount, options.Duration, func(ctx context.Context) error {
			return checkLookups(ctx, servers, layouts[rand.N(len(layouts))], options.BatchSize)
		})
		report.Lookups.PerSecond *= float64(max(options.BatchSize, 1))
	})
	group.Go(func() {
		report.Commits = runClients(ctx, options.CommitClientCount, options.Duration, func(ctx context.Context) error { return commitRecord(ctx, servers) })
	})
	group.Go(func() {
		uploader := newUploader(options, servers.Authority.DeriveToken(AccessKey))
		report.Uploads = runClients(ctx, options.UploadClientCount, options.Duration, uploader.uploadObject)
	})
	group.Wait()
	return report, ctx.Err()
}

func checkLookups(ctx context.Context, servers *remote.Servers, layout *shardLayout, batchSize int) error {
	ids, expected := make([]crypt.FileID, max(batchSize, 1)), make([]wire.Location, max(batchSize, 1))
	for index := range ids {
		file, volumeIndex := layout.getFile(rand.N(layout.FileCount))
		ids[index] = crypt.FileID(file.FileId)
		expected[index] = wire.Location{
			VolumeID: layout.GetVolumeID(volumeIndex), Generation: file.Generation, SealedSize: file.SealedSize, Holders: layout.listHolders(volumeIndex),
		}
	}
	leader, actual := servers.Client.GetLeader(wire.GetShardGroup(layout.Shard)), make([]wire.Location, len(ids))
	if batchSize == 0 {
		response, err := wire.Lookup.Call(ctx, leader, &wire.LookupRequest{Shard: layout.Shard, FileId: ids[0][:]})
		if err != nil {
			return err
		}
		actual[0] = response.GetLocation()
	} else {
		response, err := wire.LookupBatch.Call(ctx, leader, wire.NewLookupBatchRequest(ids, layout.Directory.Settings.ShardCount))
		if err != nil {
			return err
		}
		for index, location := range response.ListLocations(len(ids)) {
			actual[index] = location
		}
	}
	for index, location := range actual {
		if e := expected[index]; location.VolumeID != e.VolumeID || location.Generation != e.Generation || location.SealedSize != e.SealedSize ||
			!slices.Equal(location.Holders[:location.RecordedCount], e.Holders) {
			return fmt.Errorf("%w: lookup of %s returned %+v", errWrongAnswer, ids[index], location)
		}
	}
	return nil
}

// commitRecord makes an upload's two Raft commits.
func commitRecord(ctx context.Context, servers *remote.Servers) error {
	var id crypt.FileID
	_, _ = cryptorand.Read(id[:]) // It never returns an error.
	shard := wire.GetFileShard(id, servers.Directory.Settings.ShardCount)
	leader := servers.Client.GetLeader(wire.GetShardGroup(shard))
	intent, err := wire.BeginUpload.Call(ctx, leader, &wire.BeginUploadRequest{Shard: shard, FileId: id[:], SealedSize: uploadSize})
	if err != nil {
		return err
	}
	if intent.Known {
		return fmt.Errorf("%w: new file ID %s is known", errWrongAnswer, id)
	}
	request := &wire.CommitUploadRequest{Shard: shard, FileId: id[:], VolumeId: intent.VolumeId, Generation: intent.Generation}
	for _, target := range intent.Targets {
		request.Placements = append(request.Placements, target.Placement)
	}
	response, err := wire.WriteBatch.Call(ctx, leader, &wire.WriteBatchRequest{
		Shard: shard, Writes: []*wire.ShardWrite{{Write: &wire.ShardWrite_CommitUpload{CommitUpload: request}}},
	})
	if err != nil {
		return err
	}
	if len(response.Results) != 1 {
		return fmt.Errorf("%w: %d results for 1 write", errWrongAnswer, len(response.Results))
	}
	return response.Results[0].Status.DecodeError()
}

func runClients(ctx context.Context, clientCount int, duration time.Duration, runOperation func(context.Context) error) OperationReport {
	var (
		group sync.WaitGroup
		mutex sync.Mutex
	)
	report := OperationReport{CountsBySecond: make([]int64, (duration+time.Second-1)/time.Second)}
	latencies := stats.NewHistogram(3)
	start, lastSuccess := time.Now(), time.Duration(0)
	recordResult := func(latency time.Duration, err error) {
		mutex.Lock()
		defer mutex.Unlock()
		latencies.RecordLatency(min(latency, operationTimeout))
		switch elapsed := time.Since(start); {
		case errors.Is(err, errWrongAnswer):
			report.WrongCount++
		case err != nil:
			report.ErrorCount++
		case elapsed < duration:
			report.MaxGapMilliseconds, lastSuccess = max(report.MaxGapMilliseconds, (elapsed-lastSuccess).Milliseconds()), elapsed
			report.Count++
			report.CountsBySecond[elapsed/time.Second]++
		}
		if err != nil && report.FirstError == "" {
			report.FirstError = err.Error()
		}
	}
	for range clientCount {
		group.Go(func() {
			for now := time.Now(); now.Sub(start) < duration && ctx.Err() == nil; now = time.Now() {
				callContext, cancel := context.WithTimeout(ctx, operationTimeout)
				err := runOperation(callContext)
				cancel()
				if recordResult(time.Since(now), err); err != nil {
					time.Sleep(failureDelay)
				}
			}
		})
	}
	group.Wait()
	report.PerSecond = float64(report.Count) / duration.Seconds()
	percentiles := latencies.ComputePercentiles()
	report.P50Milliseconds, report.P99Milliseconds, report.MaxMilliseconds = percentiles.P50, percentiles.P99, percentiles.Max
	return report
}
