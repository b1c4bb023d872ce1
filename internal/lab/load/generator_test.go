package load

import (
	"bytes"
	"encoding/json"
	"io"
	"math"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	hdrhistogram "github.com/HdrHistogram/hdrhistogram-go"

	"github.com/selwyn-commons/holdfast/internal/lab/archive"
)

func TestRunReportsCorrectGateway(t *testing.T) {
	gateway := &mockGateway{}
	options := newTestOptions(gateway.startServer(t), gateway.startServer(t))
	options.UploadRate, options.Duration, options.TimeScale = 100, 400*time.Millisecond, 36000
	generator, report := runLoad(t, options)

	if report.ViolationCount != 0 || report.ReadCount == 0 || report.MissCount != report.MissCauses[causeLate] || report.CacheHitRate != 1 {
		t.Errorf("unexpected reads: %+v", report)
	}
	if len(report.Hours) != 4 || report.UploadCount == 0 || report.RefusedUploadCount != 0 {
		t.Errorf("unexpected hours or uploads: %+v", report)
	}
	if report.RepairBytes != 1000*(report.StatusSampleCount-1) || report.MeanUnreachableShare != 0.25 || report.MaxCountedCopies != 9 {
		t.Errorf("unexpected status figures: %+v", report)
	}
	histogram, err := hdrhistogram.Decode([]byte(report.ReadHistogram))
	if err != nil || histogram.TotalCount() != report.ReadCount {
		t.Errorf("histogram does not hold the %d reads: %v", report.ReadCount, err)
	}
	audit, err := generator.Audit(t.Context())
	if err != nil || audit.FileCount != options.FileCount+int(report.UploadCount) || audit.UnreadableCount != 0 {
		t.Errorf("audit = %+v, %v", audit, err)
	}
	encoded, err := json.Marshal(report)
	if err != nil || !regexp.MustCompile(`"miss_rate":[^,]+,"repair_bytes":\d+}$`).Match(encoded) {
		t.Errorf("JSON does not end with the miss rate and repair bytes: %s, %v", encoded, err)
	}
	for _, key := range strings.Fields("reads_per_s worst_hour_miss_rate p50_ms p99_ms p999_ms uploads_refused cache_hit_rate violations") {
		if !bytes.Contains(encoded, []byte(`"`+key+`":`)) {
			t.Errorf("JSON lacks %s", key)
		}
	}
}

func TestRunDetectsViolations(t *testing.T) {
	tests := []struct {
		name, expectedKind string
		serveRead          func(http.ResponseWriter, []byte)
	}{
		{"last bit changed", violationWrongBytes, func(writer http.ResponseWriter, content []byte) {
			changed := bytes.Clone(content)
			changed[len(changed)-1] ^= 1
			serveContent(writer, changed)
		}},
		{"short", violationWrongLength, func(writer http.ResponseWriter, content []byte) { serveContent(writer, content[:len(content)-1]) }},
		{"long", violationWrongLength, func(writer http.ResponseWriter, content []byte) {
			serveContent(writer, append(bytes.Clone(content), 0))
		}},
		{"closed during the body", violationTruncatedBody, func(writer http.ResponseWriter, content []byte) {
			writer.Header().Set("Content-Length", strconv.Itoa(len(content)))
			_, _ = writer.Write(content[:len(content)/2])
		}},
		{"not found", violationNotFound, func(writer http.ResponseWriter, _ []byte) { writer.WriteHeader(http.StatusNotFound) }},
	}
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			_, report := runLoad(t, newTestOptions((&mockGateway{serveRead: test.serveRead}).startServer(t)))
			if report.ViolationsByKind[test.expectedKind] != report.ReadCount || report.MissRate != 1 || report.Err() == nil {
				t.Errorf("%d reads gave violations %v and misses %v", report.ReadCount, report.ViolationsByKind, report.MissCauses)
			}
		})
	}
}

func TestUnavailableIsMissUntilAudit(t *testing.T) {
	gateway := &mockGateway{serveRead: func(writer http.ResponseWriter, _ []byte) { writer.WriteHeader(http.StatusServiceUnavailable) }}
	options := newTestOptions(gateway.startServer(t))
	options.RetryTimeout = 0
	generator, report := runLoad(t, options)
	if report.ViolationCount != 0 || report.MissCauses[causeUnavailable] != report.ReadCount || report.P50Milliseconds < 1000 {
		t.Errorf("unexpected report: %+v", report)
	}
	audit, err := generator.Audit(t.Context())
	if err != nil || audit.UnreadableCount != 20 || generator.GetViolations().ViolationsByKind[violationUnreadable] != 20 {
		t.Errorf("audit = %+v, %v; violations %+v", audit, err, generator.GetViolations())
	}
}

func TestSlowGatewayDoesNotSlowArrivals(t *testing.T) {
	_, baseline := runLoad(t, newTestOptions((&mockGateway{}).startServer(t)))
	gateway := &mockGateway{serveRead: func(writer http.ResponseWriter, content []byte) {
		time.Sleep(archive.ComputeReadDeadline(int64(len(content))))
		serveContent(writer, content)
	}}
	options := newTestOptions(gateway.startServer(t))
	options.MaxInFlight = 4
	_, report := runLoad(t, options)
	if report.ReadCount != baseline.ReadCount || report.MissRate != 1 || report.MissCauses[causeLate] == 0 || report.MissCauses[causeOverflow] == 0 {
		t.Errorf("%d reads, expected %d; misses %v", report.ReadCount, baseline.ReadCount, report.MissCauses)
	}
}

func TestConnectionFailureIsRetriedOnAnotherGateway(t *testing.T) {
	gateway := &mockGateway{}
	failing := (&mockGateway{}).startServer(t)
	failing.Config.Handler = http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) })
	_, report := runLoad(t, newTestOptions(failing, gateway.startServer(t)))
	if report.ConnectionRetryCount == 0 || report.MissCount != report.MissCauses[causeLate] || report.ViolationCount != 0 {
		t.Errorf("unexpected report: %+v", report)
	}
}

func TestRefusedUploadsAreCountedAndNeverRead(t *testing.T) {
	var uploadCount atomic.Int64
	gateway := &mockGateway{interceptUpload: func(writer http.ResponseWriter) bool {
		isRefused := uploadCount.Add(1)%2 == 0
		if isRefused {
			writer.WriteHeader(http.StatusServiceUnavailable)
		}
		return isRefused
	}}
	options := newTestOptions(gateway.startServer(t))
	options.UploadRate, options.FileCount = 200, 4
	_, report := runLoad(t, options)
	if report.RefusalCauses[causeUnavailable] == 0 || report.RefusedUploadCount == report.UploadCount || report.ViolationCount != 0 {
		t.Errorf("unexpected report: %+v", report)
	}
}

func TestPreloadRejectsWrongAcknowledgement(t *testing.T) {
	gateway := &mockGateway{interceptUpload: func(writer http.ResponseWriter) bool {
		_, _ = io.WriteString(writer, `{"sha256":"00","size":16}`)
		return true
	}}
	options := newTestOptions(gateway.startServer(t))
	options.MeanFileSize, options.FixedSize = 16, true
	generator := newTestGenerator(t, options)
	if _, err := generator.Preload(t.Context()); err == nil || generator.GetViolations().ViolationsByKind[violationWrongAcknowledgement] == 0 {
		t.Errorf("Preload returned %v with violations %+v", err, generator.GetViolations())
	}
}

func TestWorstHourHasMostMisses(t *testing.T) {
	options := newTestOptions()
	options.Duration = 2 * time.Hour
	results := newRecorder(&options)
	for hour, causes := range [][]string{{causeLate}, {causeLate, causeTimeout, "", ""}} {
		for _, cause := range causes {
			results.recordRead(scheduledRead{scheduled: results.start.Add(time.Duration(hour) * time.Hour)}, outcome{cause: cause}, 0, 0)
		}
	}
	report, err := results.buildReport(options.Duration)
	if err != nil || report.WorstHour != 1 || report.WorstHourMissRate != 0.5 || report.MissRate != 0.6 {
		t.Errorf("report = %+v, %v", report, err)
	}
}

func TestContentIsFreshAndSizesAreSeeded(t *testing.T) {
	options := newTestOptions((&mockGateway{}).startServer(t))
	first, second := newTestGenerator(t, options).content, newTestGenerator(t, options).content
	if a, b := first.createFile(7), second.createFile(7); a.size != b.size || a.hash == b.hash {
		t.Errorf("two runs created %+v and %+v", a, b)
	}
	const sampleCount = 100_000
	var totalSize, maxSize int64
	for index := range uint64(sampleCount) {
		size := first.computeSize(index)
		totalSize, maxSize = totalSize+size, max(maxSize, size)
	}
	if ratio := float64(totalSize) / sampleCount / DefaultMeanFileSize; math.Abs(ratio-1) > 0.03 || maxSize < 50*DefaultMeanFileSize {
		t.Errorf("mean size is %v of the expected one, and the maximum is %d", ratio, maxSize)
	}
}

func TestNewGeneratorRejectsInvalidOptions(t *testing.T) {
	server := (&mockGateway{}).startServer(t)
	for expected, modify := range map[string]func(*Options){
		"read rate is NaN":    func(o *Options) { o.ReadRate = math.NaN() },
		"files is 0":          func(o *Options) { o.FileCount = 0 },
		"mean file size is 1": func(o *Options) { o.MeanFileSize = 1 },
		"duration is 0s":      func(o *Options) { o.Duration = 0 },
		"gateway URL is":      func(o *Options) { o.Gateways = []string{"no-scheme"} },
	} {
		options := newTestOptions(server)
		modify(&options)
		if _, err := NewGenerator(options); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v; expected it to contain %q", err, expected)
		}
	}
}

// BenchmarkRun reports what the generator and an in-process mock gateway sustain together.
func BenchmarkRun(b *testing.B) {
	options := newTestOptions((&mockGateway{}).startServer(b))
	options.FileCount, options.ReadRate, options.FixedSize, options.Duration = 1000, 40_000, true, 3*time.Second
	for b.Loop() {
		_, report := runLoad(b, options)
		b.ReportMetric(report.ReadsPerSecond, "reads/s")
		b.ReportMetric(report.MissRate, "miss-rate")
		b.ReportMetric(report.P50Milliseconds, "p50-ms")
		b.ReportMetric(report.P99Milliseconds, "p99-ms")
	}
}
