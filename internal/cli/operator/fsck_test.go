package operator

import (
	"context"
	"log/slog"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestCheckLogsProgressDuringSlowPages(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		leader := link.NewMux()
		wire.CheckShard.Handle(leader, func(context.Context, *wire.CheckShardRequest) (*wire.CheckShardResponse, error) {
			time.Sleep(2*progressInterval + time.Millisecond)
			return &wire.CheckShardResponse{FileCount: 7}, nil
		})
		var log strings.Builder
		report, err := checkShards(t.Context(), 2, 1, CheckOptions{Limit: 1, Verify: true}, slog.New(slog.NewTextHandler(&log, nil)),
			func(uint32) link.Caller { return leader })
		testutil.RequireNoError(t, err)
		time.Sleep(2 * progressInterval) // Nothing is logged after the check.
		const first, second = "checked_files=0 finished_shards=0 shards=2", "checked_files=7 finished_shards=1 shards=2"
		lines, expected := regexp.MustCompile("checked_files.*").FindAllString(log.String(), -1), []string{first, first, second, second}
		if report.FileCount != 14 || !slices.Equal(lines, expected) {
			t.Errorf("the check counted %d files and logged %q; expected 14 and %q", report.FileCount, lines, expected)
		}
	})
}

func TestConcurrentShardsListFirstFindingsInOrder(t *testing.T) {
	const shardCount, volumeCount = 4, 3
	synctest.Test(t, func(t *testing.T) {
		leader := link.NewMux()
		// Each page has one volume with one finding. Later shards answer sooner.
		wire.CheckShard.Handle(leader, func(_ context.Context, request *wire.CheckShardRequest) (*wire.CheckShardResponse, error) {
			time.Sleep(time.Duration(shardCount-request.Shard) * time.Second)
			volumeID := max(request.FirstVolumeId, wire.MakeVolumeID(request.Shard, 1, 1))
			response := &wire.CheckShardResponse{FileCount: 1}
			if volumeID > request.AfterVolumeId && request.MaxFindings > 0 {
				response.Findings = []*wire.Finding{{VolumeId: volumeID, File: &wire.FileEntry{Generation: 1}}}
			}
			if volumeID&wire.MaxVolumeCounter < volumeCount {
				response.NextVolumeId = volumeID + 1
			}
			return response, nil
		})
		var volumeIDs []string
		for options := (CheckOptions{Limit: 5}); ; {
			report, err := checkShards(t.Context(), shardCount, shardCount, options, slog.New(slog.DiscardHandler), func(uint32) link.Caller { return leader })
			testutil.RequireNoError(t, err)
			for _, finding := range report.Findings {
				volumeIDs = append(volumeIDs, finding.VolumeID)
			}
			if report.NextCursor == "" {
				break
			}
			testutil.RequireNoError(t, options.After.Set(report.NextCursor))
		}
		if len(slices.Compact(slices.Clone(volumeIDs))) != shardCount*volumeCount || len(volumeIDs) != shardCount*volumeCount || !slices.IsSorted(volumeIDs) {
			t.Errorf("the pages list the volumes %v; expected each of %d once, in order", volumeIDs, shardCount*volumeCount)
		}
	})
}
