package repairrate

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/httpfetch"
	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/lab/content"
	"github.com/selwyn-commons/holdfast/internal/lab/counters"
	"github.com/selwyn-commons/holdfast/internal/lab/homelink"
	"github.com/selwyn-commons/holdfast/internal/lab/summary"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	maxPhotoBytes = 4e6
	// A read misses after baseDeadline plus deadlinePerMegabyte, and is abandoned after readTimeout.
	baseDeadline, deadlinePerMegabyte = time.Second, 2 * time.Second
	readTimeout                       = 20 * time.Second
	// settlingTime lets the peers measure their uplinks, and the leaders take their inventories.
	settlingTime = 15 * time.Second
)

// Phase has the figures of one phase. The rates are bytes per second.
type Phase struct {
	// RepairRate is what the gateway read for repairs and audits. CopyRate counts the activated copies, which lag by a transfer.
	RepairRate float64 `json:"repair_bytes_per_s"`
	CopyRate   float64 `json:"copy_bytes_per_s"`
	// UplinkRate and DownlinkRate count the IP bytes of all homes.
	UplinkRate   float64 `json:"uplink_bytes_per_s"`
	DownlinkRate float64 `json:"downlink_bytes_per_s"`
	// TransferCount is that of the phase's end.
	TransferCount int64 `json:"transfers"`

	ClientRate    float64       `json:"client_bytes_per_s"`
	ReadCount     int           `json:"reads"`
	MissCount     int           `json:"misses"`
	MedianLatency time.Duration `json:"p50_ns"`
	TailLatency   time.Duration `json:"p99_ns"`
}

// Report is the result of a run.
type Report struct {
	Quiet  Phase `json:"quiet"`
	Repair Phase `json:"repair"`
	// LimitRate is what the uplinks could send for repairs beside the clients' reads.
	LimitRate float64 `json:"limit_bytes_per_s"`
}

// Run measures reads without and then beside the repair of every volume. This process must have called homelink.Isolate.
func Run(ctx context.Context, options Options) (report *Report, err error) {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	c := &cluster{Options: options, fail: fail}
	defer c.stop()
	defer func() {
		if ctx.Err() != nil {
			report, err = nil, context.Cause(ctx)
		}
	}()
	if err := c.start(ctx); err != nil {
		return nil, err
	}
	report = &Report{}
	syncutil.Sleep(ctx, min(settlingTime, c.Duration))
	c.Logger.Info("reading without a repair")
	if report.Quiet, err = c.measurePhase(ctx); err != nil {
		return nil, err
	}
	c.Logger.Info("raising floor")
	if err := c.runOperatorCommand(ctx, "settings", "raise", fmt.Sprint("--floor=", wire.NewDefaultSettings().Floor)); err != nil {
		return nil, err
	}
	syncutil.Sleep(ctx, c.Warmup)
	c.Logger.Info("reading beside the repair")
	if report.Repair, err = c.measurePhase(ctx); err != nil {
		return nil, err
	}
	report.LimitRate = c.sumUplinks() - report.Repair.ClientRate
	return report, nil
}

// totals has the cluster's counters at one time. Taking them resets those of the links.
type totals struct {
	time                           time.Time
	copiedBytes, writtenBytes      float64
	transferCount                  int64
	uplinkTraffic, downlinkTraffic homelink.Traffic
}

func (c *cluster) takeTotals(ctx context.Context) (*totals, error) {
	status, err := c.client.GetStatus(ctx)
	if err != nil {
		return nil, err
	}
	body, err := httpfetch.FetchBodyWithToken(ctx, "http://"+gatewayHTTPAddress+"/metrics", c.getToken())
	if err != nil {
		return nil, err
	}
	result := &totals{time: time.Now(), writtenBytes: float64(status.WrittenBytesTotal), transferCount: int64(status.ActiveTransfers)}
	for _, home := range c.homes {
		statistics := home.TakeStatistics()
		result.uplinkTraffic.Add(&statistics.Uplink)
		result.downlinkTraffic.Add(&statistics.Downlink)
	}
	values, err := counters.Parse(body)
	result.copiedBytes = values["copied_bytes_total"]
	return result, err
}

// measurePhase sends the same reads in every phase: at random times, of random photos, whatever the earlier ones take.
func (c *cluster) measurePhase(ctx context.Context) (phase Phase, err error) {
	before, err := c.takeTotals(ctx)
	if err != nil {
		return phase, err
	}
	var reads sync.WaitGroup
	var mutex sync.Mutex
	var latencies []time.Duration
	random, end := rand.New(rand.NewPCG(c.Seed, 3)), before.time.Add(c.Duration)
	for dueAt := before.time; dueAt.Before(end) && ctx.Err() == nil; dueAt = dueAt.Add(time.Duration(random.ExpFloat64() / c.ReadRate * float64(time.Second))) {
		number := random.Uint32N(c.index.FileCount)
		for c.files.GetSize(number) > maxPhotoBytes {
			number = random.Uint32N(c.index.FileCount)
		}
		syncutil.Sleep(ctx, time.Until(dueAt))
		size, scheduledAt := float64(c.files.GetSize(number)), dueAt
		reads.Go(func() {
			err := c.readFile(ctx, number)
			latency := time.Since(scheduledAt)
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil || latency > baseDeadline+time.Duration(size/1e6*float64(deadlinePerMegabyte)) {
				phase.MissCount++
			}
			latencies, phase.ClientRate = append(latencies, latency), phase.ClientRate+size/c.Duration.Seconds()
		})
	}
	syncutil.Sleep(ctx, time.Until(end))
	after, err := c.takeTotals(ctx)
	if reads.Wait(); err != nil {
		return phase, err
	}
	slices.Sort(latencies)
	phase.ReadCount, phase.MedianLatency, phase.TailLatency = len(latencies), latencies[len(latencies)/2], latencies[len(latencies)*99/100]
	seconds := after.time.Sub(before.time).Seconds()
	phase.RepairRate, phase.CopyRate = (after.copiedBytes-before.copiedBytes)/seconds, (after.writtenBytes-before.writtenBytes)/seconds
	phase.UplinkRate, phase.DownlinkRate = float64(after.uplinkTraffic.DeliveredBytes)/seconds, float64(after.downlinkTraffic.DeliveredBytes)/seconds
	phase.TransferCount = after.transferCount
	return phase, nil
}

// readFile ends the run if the gateway returns other bytes than the file's.
func (c *cluster) readFile(ctx context.Context, number uint32) error {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	hash := c.files.ComputeHash(number)
	_, err := c.client.Get(ctx, hex.EncodeToString(hash[:]), c.files.NewVerifier(number))
	if errors.Is(err, content.ErrWrongBytes) || errors.Is(err, content.ErrWrongLength) {
		c.fail(fmt.Errorf("read file %x: %w", hash, err))
	}
	return err
}

// WriteSummary writes the report as text.
func (r *Report) WriteSummary(writer io.Writer) error {
	var table summary.Table
	for index, phase := range []Phase{r.Quiet, r.Repair} {
		table.AddRow([]string{"Reads alone", "Reads with repair"}[index], "%d of %d missed; p50 %v, p99 %v; %.0f MB/s",
			phase.MissCount, phase.ReadCount, phase.MedianLatency.Round(time.Millisecond), phase.TailLatency.Round(time.Millisecond), phase.ClientRate/1e6)
	}
	table.AddRow("Read for repair", "%.0f MB/s, of a limit of %.0f; %d transfers", r.Repair.RepairRate/1e6, r.LimitRate/1e6, r.Repair.TransferCount)
	table.AddRow("Activated copies", "%.0f MB/s", r.Repair.CopyRate/1e6)
	table.AddRow("Home links", "%.0f MB/s up and %.0f down", r.Repair.UplinkRate/1e6, r.Repair.DownlinkRate/1e6)
	return table.WriteRows(writer)
}
