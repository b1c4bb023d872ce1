package mainjob

import (
	"errors"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/lab/load"
)

func TestFaultReportOmitsOnlyReadsWithoutAReachableHolder(t *testing.T) {
	undoTime := time.Now()
	period := &faultPeriod{
		fault: FaultPausePeers, nodeNames: []string{"paused"}, runningPeers: map[string]bool{"paused": true, "running": true}, undoTime: undoTime,
	}
	const unreachable, reachable, unlisted = 1, 2, 3
	during, after := undoTime.Add(-time.Second), undoTime.Add(time.Second)
	for _, read := range []load.ReadResult{
		{Hash: [32]byte{unreachable}, ScheduledTime: during, Latency: time.Millisecond},
		{Hash: [32]byte{unreachable}, ScheduledTime: during, Latency: 9 * time.Second, HasFailed: true},
		{Hash: [32]byte{unreachable}, ScheduledTime: after, HasFailed: true},
		{Hash: [32]byte{reachable}, ScheduledTime: during, Latency: 2 * time.Second},
		{Hash: [32]byte{reachable}, ScheduledTime: during, HasFailed: true},
		{Hash: [32]byte{unlisted}, ScheduledTime: during, HasFailed: true},
	} {
		period.recordRead(read)
	}
	actual := period.buildReport(func(hash [32]byte) ([]storedCopy, error) {
		switch hash[0] {
		case unreachable:
			return []storedCopy{{Peer: "paused"}, {Peer: "offline"}}, nil
		case reachable:
			return []storedCopy{{Peer: "paused"}, {Peer: "running"}}, nil
		}
		return nil, errors.New("unavailable")
	})
	expected := FaultReport{
		Fault: FaultPausePeers, NodeCount: 1, UnreachableCount: 1, ReadCount: 5, FailureCount: 3,
		P99Milliseconds: 2000, P999Milliseconds: 2000, MaxMilliseconds: 2000,
	}
	if actual != expected {
		t.Errorf("report is %+v; expected %+v", actual, expected)
	}
}
