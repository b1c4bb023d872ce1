package operator

import (
	"context"
	"encoding/hex"
	"fmt"
	"log/slog"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// MaxFindings is the largest page of findings.
	MaxFindings = client.MaxFindingLimit
	// verifiedShardsPerGateway bounds the verification of a sample, in which each shard reads from the holders of one volume.
	verifiedShardsPerGateway = 2
)

// Cursor is a position in the order of findings. The zero value precedes all.
type Cursor struct{ volumeID, generation uint64 }

// String returns the text that Set parses.
func (c Cursor) String() string {
	if c == (Cursor{}) {
		return ""
	}
	return fmt.Sprintf("%016x-%d", c.volumeID, c.generation)
}

// Set implements pflag.Value.
func (c *Cursor) Set(text string) error {
	if _, err := fmt.Sscanf(text+"\n", "%x-%d\n", &c.volumeID, &c.generation); err != nil {
		return fmt.Errorf("cursor is %q; expected the next_cursor of an earlier run", text)
	}
	return nil
}

// Type implements pflag.Value.
func (*Cursor) Type() string { return "cursor" }

// CheckOptions selects a page of findings.
type CheckOptions struct {
	After Cursor
	// Limit is from 1 to MaxFindings.
	Limit int
	// Verify reads back every copy on an online peer.
	Verify bool
	// SampleFraction, if positive, is the probability with which each file is checked.
	SampleFraction float64
	// job, if not nil, has read the copies back already.
	job *wire.VerificationJob
}

// The results of a check are those of the HTTP API.
type (
	Finding      = client.Finding
	AbsentHolder = client.AbsentHolder
	CheckReport  = client.CheckReport
	NameReport   = client.NameReport
	ObjectResult = client.CheckedObject
)

func convertFinding(finding *wire.Finding) Finding {
	result := Finding{FileID: hex.EncodeToString(finding.File.FileId), VolumeID: fmt.Sprintf("%016x", finding.VolumeId), Problems: finding.Problems}
	for _, absent := range finding.AbsentCopies {
		result.AbsentHolders = append(result.AbsentHolders, AbsentHolder{PeerID: fmt.Sprintf("%016x", absent.PeerId), Name: absent.PeerName, State: absent.State})
	}
	return result
}

// Problems lists the keys of CheckReport.ProblemCounts, the most severe first.
var Problems = []string{
	wire.ProblemLost, wire.ProblemUnreachable, wire.ProblemBadCopy, wire.ProblemBelowFloor, wire.ProblemFewGroups, wire.ProblemOverLimit,
}

func newCheckReport() *CheckReport {
	report := &CheckReport{ProblemCounts: map[string]int64{}, Findings: []Finding{}}
	for _, problem := range Problems {
		report.ProblemCounts[problem] = 0
	}
	return report
}

// CheckFiles classifies every file or a sample, and logs its progress. It fails if a shard has no leader.
func (s *Session) CheckFiles(ctx context.Context, options CheckOptions) (*CheckReport, error) {
	directory, err := s.GetDirectory(ctx)
	if err != nil {
		return nil, err
	}
	concurrency := chooseScanConcurrency(directory)
	if options.Verify {
		concurrency = max(concurrency, verifiedShardsPerGateway*len(directory.GatewayAddresses))
	}
	report, err := checkShards(ctx, directory.Settings.ShardCount, concurrency, options, s.logger, func(shard uint32) link.Caller {
		return s.getCheckCaller(shard, options.Verify)
	})
	if err == nil {
		err = s.checkRecovery(ctx, directory, report)
	}
	return report, err
}

// getCheckCaller returns a shard's leader. A verification has no timeout, because the peers' uplinks determine its duration.
// It ends instead when no leader answers a request for the shard's status.
func (s *Session) getCheckCaller(shard uint32, shouldVerify bool) link.Caller {
	if !shouldVerify {
		return s.getShardLeader(shard)
	}
	return link.CallerFunc(func(parent context.Context, request link.Request) (link.Response, error) {
		ctx, cancel := context.WithCancelCause(parent)
		stop := syncutil.StartPeriodic(progressInterval, func() {
			if _, err := wire.GetShardStatus.Call(ctx, s.getShardLeader(shard), &wire.ShardRequest{Shard: shard}); err != nil {
				cancel(link.Errorf(link.CodeUnavailable, "the shard's leader does not answer: %v", err))
			}
		})
		defer stop()
		defer cancel(nil)
		response, err := link.WithBackground(s.client.GetLeader(wire.GetShardGroup(shard))).Call(ctx, request)
		if err != nil && ctx.Err() != nil && parent.Err() == nil {
			err = context.Cause(ctx)
		}
		return response, err
	})
}

// checkShards checks at most concurrency shards at a time.
func checkShards(ctx context.Context, shardCount uint32, concurrency int, options CheckOptions, logger *slog.Logger, getLeader func(shard uint32) link.Caller) (*CheckReport, error) {
	// One verified page can take minutes, so progress is logged by time instead of after each page.
	var finishedShardCount, checkedFileCount atomic.Int64
	defer syncutil.StartPeriodic(progressInterval, func() {
		logger.Info("checking", "checked_files", checkedFileCount.Load(), "finished_shards", finishedShardCount.Load(), "shards", shardCount)
	})()
	report := newCheckReport()
	// findings has the first in order of volume and generation. One beyond the limit shows that there is another page.
	var findings []*wire.Finding
	var mutex sync.Mutex
	// addPage returns the number of findings that can still follow those of the shard.
	addPage := func(shard uint32, page *wire.CheckShardResponse) uint32 {
		mutex.Lock()
		defer mutex.Unlock()
		report.FileCount = checkedFileCount.Add(page.FileCount)
		for problem, count := range page.ProblemCounts {
			report.ProblemCounts[problem] += count
		}
		end := sort.Search(len(findings), func(index int) bool { return wire.GetVolumeShard(findings[index].VolumeId) > shard })
		findings = slices.Insert(findings, end, page.Findings...)
		findings = slices.Delete(findings, min(len(findings), options.Limit+1), len(findings))
		return uint32(max(options.Limit+1-end-len(page.Findings), 0))
	}
	err := visitConcurrently(ctx, shardCount, concurrency, func(ctx context.Context, shard uint32) error {
		leader := getLeader(shard)
		request := &wire.CheckShardRequest{
			Shard: shard, AfterVolumeId: options.After.volumeID, AfterGeneration: options.After.generation, MaxFindings: addPage(shard, &wire.CheckShardResponse{}),
			Verify: options.Verify, SampleFraction: options.SampleFraction, JobId: options.job.GetId(), AwaitsJob: options.job.IsRunning(),
		}
		for isLast := false; !isLast; {
			page, err := wire.CheckShard.Call(ctx, leader, request)
			if err != nil {
				return fmt.Errorf("check shard %d: %w", shard, err)
			}
			request.MaxFindings, request.FirstVolumeId, isLast = addPage(shard, page), page.NextVolumeId, page.NextVolumeId == 0
		}
		finishedShardCount.Add(1)
		return nil
	})
	if err != nil {
		return nil, err
	}
	if len(findings) > options.Limit {
		findings = findings[:options.Limit]
		// Another run draws another sample, so a sample has no next page.
		if last := findings[options.Limit-1]; options.SampleFraction == 0 {
			report.NextCursor = Cursor{last.VolumeId, last.File.Generation}.String()
		}
	}
	for _, finding := range findings {
		report.Findings = append(report.Findings, convertFinding(finding))
	}
	return report, nil
}

// checkRecovery adds to report what the shards have lost, as the peers' latest inventories show it.
func (s *Session) checkRecovery(ctx context.Context, directory *wire.Directory, report *CheckReport) error {
	statuses, err := s.listRecoveryStatuses(ctx, directory.Settings.ShardCount)
	for _, status := range statuses {
		if status.History.GetMayLackFiles() {
			report.RecoveringShards++
		}
		for peerID, count := range status.UnrecordedCopyCounts {
			report.UnrecordedCopies += count
			report.UnrecordedPeers = append(report.UnrecordedPeers, fmt.Sprintf("%016x", peerID))
		}
	}
	slices.Sort(report.UnrecordedPeers)
	report.UnrecordedPeers = slices.Compact(report.UnrecordedPeers)
	return err
}
