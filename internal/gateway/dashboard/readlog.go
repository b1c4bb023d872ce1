package dashboard

import (
	"context"
	"sync"
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	readSampleInterval = 5 * time.Second
	chartMinutes       = 60
)

type readSample struct {
	time   time.Time
	totals *wire.ReadTotals
}

// readLog holds an hour of this gateway's own totals, oldest first. It is never empty, and sampling sends no message.
type readLog struct {
	mutex   sync.Mutex
	samples []readSample
}

func (l *readLog) addSample(now time.Time, totals *wire.ReadTotals) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.samples = append(l.samples, readSample{now, totals})
	for now.Sub(l.samples[1].time) >= chartMinutes*time.Minute {
		l.samples = l.samples[1:]
	}
}

// describeReads sets the counts of status. Each minute starts at the last sample that is at least that old.
func (l *readLog) describeReads(status *wire.GatewayStatus, now time.Time, getTotals func() *wire.ReadTotals) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	end, index := getTotals(), len(l.samples)-1
	for minute := range chartMinutes {
		for index > 0 && now.Sub(l.samples[index].time) < time.Duration(minute+1)*time.Minute {
			index--
		}
		start, increase := l.samples[index], &wire.ReadTotals{}
		increase.AddTotals(end, 1)
		increase.AddTotals(start.totals, -1)
		if minute == 0 {
			status.Recent, status.RecentMs = increase, now.Sub(start.time).Milliseconds()
		}
		status.TimelyCounts = append(status.TimelyCounts, max(0, increase.CountSuccesses()-increase.LateCount))
		status.MissedCounts = append(status.MissedCounts, increase.LateCount+increase.FailedCount)
		if end = start.totals; index == 0 {
			return
		}
	}
}

// GetGatewayStatus serves wire.GetGatewayStatus.
func (d *Dashboard) GetGatewayStatus(context.Context, *wire.Empty) (*wire.GatewayStatus, error) {
	status := d.config.GetState()
	d.readLog.describeReads(status, time.Now(), d.config.GetReadTotals)
	status.HourlyUplinkUse = computeHourlyUplinkUse(d.samples.listSamples())
	return status, nil
}
