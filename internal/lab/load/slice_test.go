package load

import (
	"math"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/lab/partition"
)

func TestSlicesDrawOneZipfDistribution(t *testing.T) {
	const sliceCount, localCount, sampleCount, exponent = 3, 4, 200_000, 0.9
	var totalWeight float64
	for rank := range sliceCount * localCount {
		totalWeight += math.Pow(float64(rank+1), -exponent)
	}
	for sliceIndex := range sliceCount {
		ranking := fileRanking{files: make([]file, localCount)}
		for index := range ranking.files {
			ranking.files[index].index = uint64(index)
		}
		random, counts := rand.New(rand.NewPCG(1, 2)), make([]float64, localCount)
		for range sampleCount {
			if f, isLocal := ranking.sampleFile(random, exponent, partition.Slice{Index: sliceIndex, Count: sliceCount}); isLocal {
				counts[f.index]++
			}
		}
		for index, count := range counts {
			expected := sampleCount * math.Pow(float64(index*sliceCount+sliceIndex+1), -exponent) / totalWeight
			if math.Abs(count-expected) > 0.05*expected {
				t.Errorf("file %d of slice %d was drawn %v times; expected %.0f", index, sliceIndex, count, expected)
			}
		}
	}
}

func TestPopulationFileRestoresFilesOfItsSlice(t *testing.T) {
	options := newTestOptions((&mockGateway{}).startServer(t))
	options.FileCount, options.Slice = 7, partition.Slice{Index: 1, Count: 2}
	first, path := newTestGenerator(t, options), filepath.Join(t.TempDir(), "population")
	if _, err := first.Preload(t.Context()); err != nil {
		t.Fatal(err)
	}
	if err := first.SavePopulation(path); err != nil {
		t.Fatal(err)
	}
	second := newTestGenerator(t, options)
	if err := second.LoadPopulation(path); err != nil {
		t.Fatal(err)
	}
	if audit, err := second.Audit(t.Context()); err != nil || audit.FileCount != 3 || audit.UnreadableCount != 0 {
		t.Errorf("audit %+v, error %v; expected 3 readable files", audit, err)
	}
	options.Slice.Index = 0
	if err := newTestGenerator(t, options).LoadPopulation(path); err == nil || !strings.Contains(err.Error(), "slice 1/2") {
		t.Errorf("error is %v; expected a refusal that names the file's slice", err)
	}
}

func TestMergeEqualsOneRecorderOfAllRequests(t *testing.T) {
	options := NewDefaultOptions()
	options.Duration, options.TimeScale = 3*time.Second, 3600
	whole, parts := newRecorder(&options), []*recorder{newRecorder(&options), newRecorder(&options)}
	random := rand.New(rand.NewPCG(3, 4))
	for range 5000 {
		offset, latency := time.Duration(random.Int64N(int64(options.Duration))), time.Duration(random.ExpFloat64()*1e7)
		result := outcome{cause: []string{"", "", "", causeLate, causeTimeout}[random.IntN(5)], cacheHit: random.IntN(3) == 0}
		for _, r := range []*recorder{whole, parts[min(1, random.IntN(4))]} {
			r.recordRead(scheduledRead{scheduled: r.start.Add(offset)}, result, latency, 0)
		}
	}
	parts[1].report.StatusSampleCount, parts[1].report.RepairBytes = 1, 77
	buildReport := func(r *recorder) *Report {
		report, err := r.buildReport(options.Duration)
		if err != nil {
			t.Fatal(err)
		}
		return report
	}
	expected, merged := buildReport(whole), buildReport(parts[0])
	if err := merged.Merge(buildReport(parts[1])); err != nil {
		t.Fatal(err)
	}
	if merged.ReadHistogram != expected.ReadHistogram || merged.WorstHourMissRate != expected.WorstHourMissRate || merged.RepairBytes != 77 ||
		merged.MissCauses[causeLate] != expected.MissCauses[causeLate] || math.Abs(merged.CacheHitRate-expected.CacheHitRate) > 1e-9 {
		t.Errorf("merged report is %+v; expected %+v with 77 repair bytes", merged, expected)
	}
}

func TestRunRefusesPastStartTime(t *testing.T) {
	options := newTestOptions((&mockGateway{}).startServer(t))
	options.ReadRate, options.StartTime = 0, time.Now().Add(-time.Second)
	if _, err := newTestGenerator(t, options).Run(t.Context()); err == nil || !strings.Contains(err.Error(), "start time") {
		t.Errorf("error is %v; expected a refusal of the start time", err)
	}
}

func TestFindLeastBusyRotatesOverTies(t *testing.T) {
	pools := []*gatewayPool{{}, {}, {}}
	pools[1].inFlightCount.Store(2)
	for start, expected := range []uint64{0, 2, 2, 0} {
		if index := findLeastBusy(pools, uint64(start)); index != expected {
			t.Errorf("start %d selected pool %d; expected %d", start, index, expected)
		}
	}
}

func TestSummaryDistinguishesFailedStatusRequestsFromNone(t *testing.T) {
	for errorCount, expected := range map[int64]string{0: "only slice 0 requests /v1/status", 2: "every request for /v1/status failed"} {
		var text strings.Builder
		if err := (&Report{StatusErrorCount: errorCount}).WriteSummary(&text); err != nil || !strings.Contains(text.String(), expected) {
			t.Errorf("summary after %d status errors is %q, with error %v; expected %q", errorCount, text.String(), err, expected)
		}
	}
}
