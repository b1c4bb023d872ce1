package archiverun

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/fsutil"
	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/lab/computed"
	"github.com/selwyn-commons/holdfast/internal/lab/load"
	"github.com/selwyn-commons/holdfast/internal/lab/stats"
)

var testStart = time.Unix(1_800_000_000, 0)

// writeMachine writes the output of a generator's machine with two phases of 4 s, and one read a second.
func writeMachine(t *testing.T, directory string, index, missedSecond, stalledSecond int) {
	directory = filepath.Join(directory, fmt.Sprint("host", index))
	testutil.RequireNoError(t, os.Mkdir(directory, 0o700))
	recorder := newPhaseRecorder(testStart, []Phase{{"quiet", 4 * time.Second}, {"scrape", 4 * time.Second}}, nil)
	empty, err := stats.NewHistogram(latencyDigits).Encode()
	testutil.RequireNoError(t, err)
	report := &load.Report{HourSeconds: 1, ReadHistogram: empty, UploadHistogram: empty}
	node := fmt.Sprint(RoleGenerator, "-", index)
	for second := range 9 {
		now := testStart.Add(time.Duration(second) * time.Second)
		sample := Sample{
			Time: now.Add(time.Millisecond), Host: filepath.Base(directory), HostCounters: HostCounters{User: float64(second), Idle: float64(3 * second)},
			Nodes: map[string]NodeCounters{node: {Role: RoleGenerator, User: float64(second*(index+1)) / 4}},
		}
		if second == stalledSecond {
			sample.LongestStall = 300 * time.Millisecond
		}
		testutil.RequireNoError(t, appendJSONLine(filepath.Join(directory, samplesFileName), sample))
		read, row := load.ReadResult{ScheduledTime: now, Latency: time.Millisecond, Deadline: time.Second}, load.HourReport{Hour: second, ReadCount: 1}
		if second == missedSecond {
			read.IsMiss, read.Cause, row.MissCount = true, "unavailable", 1
		}
		if second < 8 {
			recorder.recordRead(read)
			report.Hours = append(report.Hours, row)
		}
	}
	testutil.RequireNoError(t, recorder.encodeHistograms())
	measurement := Measurement{"main", node, 2, recorder.phases, &load.Result{Report: report}}
	testutil.RequireNoError(t, fsutil.WriteJSONAtomic(filepath.Join(directory, "main"+measurementSuffix), measurement))
}

func TestReportAssignsMissesAndStallsToPhases(t *testing.T) {
	directory := t.TempDir()
	writeMachine(t, directory, 0, 4, -1)
	if _, err := BuildReport(directory); !strings.Contains(fmt.Sprint(err), "1 generators are present; expected 2") {
		t.Errorf("a missing generator gives %v; expected a refusal", err)
	}
	writeMachine(t, directory, 1, 6, 7)
	report, err := BuildReport(directory)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, report.Err())
	quiet, scrape := report.Measurements[0].Phases[0], report.Measurements[0].Phases[1]
	if quiet.ReadCount != 8 || quiet.MissCount != 0 || quiet.StalledSeconds != 0 || quiet.P99Milliseconds > 2 {
		t.Errorf("the first phase is %+v; expected 8 timely reads and no stall", quiet)
	}
	if !slices.Equal(scrape.MissesBySecond, []int64{1, 0, 1, 0}) || scrape.MissCauses["unavailable"] != 2 || scrape.P99Milliseconds < 1000 {
		t.Errorf("the second phase is %+v; expected two misses, which count as at least their deadline", scrape)
	}
	if scrape.StalledSeconds != 2 || scrape.StalledMissCount != 1 || scrape.LongestStallHost != "host1" {
		t.Errorf("its hardware is %+v; expected one miss in the two seconds before the stall of host1", scrape.Hardware)
	}
	if use := scrape.Roles[0]; use.TotalCores != 0.75 || use.Values[useCores].MaxName != "generator-1" || use.Values[useIdle].Median != 0.75 {
		t.Errorf("the generators are %+v; expected 0.25 and 0.5 cores, on machines that are 75%% idle", use)
	}

	testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory, "swarm-0.log"), []byte(computed.WrongBytesMessage), 0o600))
	if report, err = BuildReport(directory); err != nil || report.Err() == nil {
		t.Errorf("a repair with wrong bytes gives %v and no violation", err)
	}
}

func TestWaitingReadsAreCountedByTheirInnermostFrame(t *testing.T) {
	const handler = "#\t0x1\tholdfast/internal/gateway/api/httpapi.(*Handler).serveFileRead+0x1\n\n"
	profile := "goroutine profile: total 15\n" +
		"5 @ 0x1\n#\t0x1\tholdfast/internal/gateway/read.(*Reader).askOwner+0x1\n#\t0x1\tholdfast/internal/gateway/read.(*Reader).Read+0x1\n" + handler +
		"4 @ 0x1\n#\t0x1\tholdfast/internal/gateway/locate.(*Resolver).Find+0x1\n#\t0x1\tholdfast/internal/gateway/read.(*Reader).Read+0x1\n" + handler +
		"3 @ 0x1\n#\t0x1\tholdfast/internal/gateway/read.(*Reader).Read+0x1\n" + handler +
		"3 @ 0x1\n#\t0x1\tholdfast/internal/gateway/read.(*Reader).fetch+0x1\n"
	if counts, expected := countWaitingReads(profile), map[string]int{"owner gateway": 5, "file lookup": 4, "holders": 3}; !maps.Equal(counts, expected) {
		t.Errorf("counts are %v; expected %v", counts, expected)
	}
}
