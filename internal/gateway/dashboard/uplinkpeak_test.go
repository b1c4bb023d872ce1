package dashboard

import (
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestUplinkPeakOfNightIsReportedForOneDay(t *testing.T) {
	const nightHour, dayCapacity, nightCapacity, ratePerGateway = 3, 1024, 256, 96
	var logs [2]sampleLog
	var now time.Duration
	findPeakAt := func(end time.Duration) *client.UplinkPeak {
		for ; now <= end; now += sampleInterval {
			status := &wire.ShardStatus{OnlineUplinkBytesPerSecond: dayCapacity}
			if now/time.Hour == nightHour {
				status.OnlineUplinkBytesPerSecond = nightCapacity
			}
			for index := range logs {
				logs[index].addSample([]*wire.ShardUsage{{PolicyMs: now.Milliseconds(), Status: status}}, ratePerGateway)
			}
		}
		statuses := []*wire.GatewayStatus{nil}
		for index := range logs {
			statuses = append(statuses, &wire.GatewayStatus{HourlyUplinkUse: computeHourlyUplinkUse(logs[index].listSamples())})
		}
		return findUplinkPeak(statuses)
	}
	getHour := func(hour int64) time.Time { return time.Unix(hour*hourSeconds, 0).UTC() }
	expectEqual(t, "peak before the night", findPeakAt(2*time.Hour), &client.UplinkPeak{Hour: getHour(2), Fraction: 0.1875})
	expectEqual(t, "peak until the next night", findPeakAt(27*time.Hour), &client.UplinkPeak{Hour: getHour(nightHour), Fraction: 0.75, IsNearCapacity: true})
	expectEqual(t, "peak after a night with ample capacity", findPeakAt(28*time.Hour), &client.UplinkPeak{Hour: getHour(28), Fraction: 0.1875})
}

func TestUnknownUplinksHaveNoPeak(t *testing.T) {
	var log sampleLog
	log.addSample([]*wire.ShardUsage{{Status: &wire.ShardStatus{}}}, 100)
	expectEqual(t, "peak", findUplinkPeak([]*wire.GatewayStatus{{HourlyUplinkUse: computeHourlyUplinkUse(log.listSamples())}}), (*client.UplinkPeak)(nil))
}
