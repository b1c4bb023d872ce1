package dashboard

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestFailedSearchForNamesIsRepeatedSoon(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, pauseEnd := newMockCluster(t, 1), time.Now().Add(callTimeout)
		c.shards[0].VolumesAtRisk = []*wire.VolumeAtRisk{{FileCount: 1, Files: []*wire.FileAtRisk{{FileId: []byte{1}}}}}
		wire.FindNames.Handle(c.mux, func(ctx context.Context, _ *wire.FindNamesRequest) (*wire.FindNamesResponse, error) {
			if time.Now().Before(pauseEnd) {
				<-ctx.Done()
				return nil, ctx.Err()
			}
			return &wire.FindNamesResponse{Files: map[uint32]*wire.FoundNames{0: {Names: []string{"family/photo"}}}}, nil
		})
		if fetchJSON[Risks](t, c, "risks").HasAllNames {
			t.Fatal("a search that timed out is reported as complete")
		}
		time.Sleep(minCacheAge + time.Second)
		if name := fetchJSON[Risks](t, c, "risks").Files[0].Name; name != "family/photo" {
			t.Errorf("after the pause, the file's name is %q", name)
		}
	})
}

func TestRepairChartIncludesTheTimeSinceTheLastSample(t *testing.T) {
	c := newMockCluster(t, 1)
	c.shards[0].PolicyMs = 1000 * fixtureStart
	c.dashboard.samples.addSample(c.shards, 0)
	c.shards[0].PolicyMs, c.shards[0].Status.RepairBytesTotal = 1000*(fixtureStart+100), 500
	var totalBytes float64
	for _, repairBytes := range fetchJSON[RepairChart](t, c, "repair").RepairBytes {
		totalBytes += repairBytes
	}
	if sampleCount := len(c.dashboard.samples.listSamples()); totalBytes != 500 || sampleCount != 1 {
		t.Errorf("the chart has %v bytes, and %d samples are stored; expected 500 and 1", totalBytes, sampleCount)
	}
}
