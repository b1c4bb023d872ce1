package workload

import (
	"bytes"
	"context"
	"io"
	"math"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/lab/archive"
	"github.com/selwyn-commons/holdfast/internal/lab/content"
	"github.com/selwyn-commons/holdfast/internal/lab/partition"
)

func TestStoredAndReadFilesMatchTheArchive(t *testing.T) {
	for seed := range uint64(20) {
		files := GenerateFiles(10_000, seed)
		for name, getWeight := range map[string]func(int) float64{"stored": func(int) float64 { return 1 }, "read": computeWeight} {
			var count, videoCount, size, videoSize float64
			for _, file := range files {
				weight := getWeight(file.Index)
				if count, size = count+weight, size+weight*float64(file.Size); file.IsVideo {
					videoCount, videoSize = videoCount+weight, videoSize+weight*float64(file.Size)
				}
			}
			if math.Abs(size/count/archive.MeanFileSize-1) > 0.05 || math.Abs(videoCount/count-0.01) > 0.0005 || math.Abs(videoSize/size-0.4) > 0.03 {
				t.Errorf("seed %d, %s: mean size is %.0f, and videos have %.4f of the files and %.3f of the bytes", seed, name, size/count, videoCount/count, videoSize/size)
			}
		}
	}
}

func TestSurgeMultipliesTheRateOnlyDuringTheEvent(t *testing.T) {
	plan := &Plan{ReadRate: 20_000, Duration: 3 * time.Second, Surge: 5, EventStart: time.Second, EventEnd: 2 * time.Second}
	var counts [3]float64
	for read := range plan.ListReads(make([]File, 1), partition.Slice{Index: 1, Count: 2}) {
		counts[read.Time/time.Second]++
	}
	for index, expected := range []float64{10_000, 50_000, 10_000} {
		if math.Abs(counts[index]/expected-1) > 0.05 {
			t.Errorf("second %d has %v reads; expected about %v", index, counts[index], expected)
		}
	}
}

func TestPlaybackCountsStalls(t *testing.T) {
	p := playback{watchTime: 10 * time.Second}
	p.addBytes(1*time.Second, 250_000)
	p.addBytes(2*time.Second, 750_000) // Plays from 2 s to 4 s.
	p.addBytes(7*time.Second, 500_000) // Plays from 7 s to 8 s.
	p.stopPlaying(9 * time.Second)
	if p.startedAt != 2*time.Second || p.stalled != 4*time.Second || p.watchTime != 3*time.Second {
		t.Errorf("playback is %+v; expected a start at 2 s, 4 s stalled and 3 s played", p)
	}
}

// fakeStore reads every file from one URL.
type fakeStore struct {
	Store
	url string
}

func (s fakeStore) NewHealthRequest(ctx context.Context, _ int) (*http.Request, error) {
	return http.NewRequestWithContext(ctx, http.MethodHead, s.url, nil)
}

func (s fakeStore) NewReadRequest(ctx context.Context, _ int, _ Request) (*http.Request, error) {
	return http.NewRequestWithContext(ctx, http.MethodGet, s.url, nil)
}

func TestEveryKindOfAnswerIsClassified(t *testing.T) {
	data, _ := io.ReadAll(content.NewGenerator([16]byte{}).OpenRange(0, 0, 1000))
	var group sync.WaitGroup
	defer group.Wait()
	for name, test := range map[string]struct {
		status, declaredLength int
		body                   []byte
		delay                  time.Duration
		expectedCause          string
	}{
		"correct":   {200, 1000, data, 0, ""},
		"late":      {200, 1000, data, 1100 * time.Millisecond, causeLate},
		"refused":   {503, 0, nil, 0, "status_503"},
		"not found": {404, 0, nil, 0, causeViolation},
		"wrong":     {200, 1000, bytes.Repeat(data[:500], 2), 0, causeViolation},
		"short":     {200, 999, data[:999], 0, causeViolation},
		"truncated": {200, 1000, data[:999], 0, causeViolation},
	} {
		group.Go(func() {
			server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
				time.Sleep(test.delay)
				writer.Header().Set("Content-Length", strconv.Itoa(test.declaredLength))
				writer.WriteHeader(test.status)
				_, _ = writer.Write(test.body)
			}))
			defer server.Close()
			plan := &Plan{ReadRate: 50, Duration: 200 * time.Millisecond, Drain: time.Minute, PeriodCount: 1, Surge: 1}
			result, err := NewClient(fakeStore{url: server.URL}, ClientOptions{GatewayCount: 1}).RunPlan(t.Context(), plan, []File{{Size: 1000}}, time.Now())
			if err != nil {
				t.Error(err)
				return
			}
			counts, matchCount := result.Seconds[0], result.Causes["photo "+test.expectedCause]
			if test.expectedCause == "" {
				matchCount = counts.InTimeCount + result.Causes["photo late"]
			}
			if counts.ReadCount == 0 || matchCount != counts.ReadCount || (counts.ViolationCount > 0) != (test.expectedCause == causeViolation) {
				t.Errorf("%s: counts are %+v and causes are %v; expected cause %q", name, counts, result.Causes, test.expectedCause)
			}
		})
	}
}

func TestTruncatedBodiesAreResumedIfThePlanAllows(t *testing.T) {
	const size, partSize = 1000, 250
	data, _ := io.ReadAll(content.NewGenerator([16]byte{}).OpenRange(0, 0, size))
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		offset, _ := strconv.Atoi(strings.Trim(request.Header.Get("Range"), "bytes=-"))
		writer.Header().Set("Content-Length", strconv.Itoa(size-offset))
		_, _ = writer.Write(data[offset : offset+partSize])
	}))
	defer server.Close()
	plan := &Plan{ReadRate: 50, Duration: 200 * time.Millisecond, Drain: time.Minute, PeriodCount: 1, Surge: 1, ResumesBodies: true}
	result, err := NewClient(fakeStore{url: server.URL}, ClientOptions{GatewayCount: 1}).RunPlan(t.Context(), plan, []File{{Size: size}}, time.Now())
	if err != nil {
		t.Fatal(err)
	}
	if counts := result.Seconds[0]; counts.ReadCount == 0 || counts.InTimeCount+result.Causes["photo late"] != counts.ReadCount {
		t.Errorf("counts are %+v and causes are %v; expected only complete reads", counts, result.Causes)
	}
}
