package mainjob

import (
	"errors"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/lab/load"
)

func TestFaultReportOmitsOnlyReadsWithoutAReachableHolder(t *testing.T) {
	period := &faultPeriod{
		fault: FaultPausePeers, nodeNames: []string{"paused"}, runningPeers: map[string]bool{"paused": true, "running": true},
	}
	const unreachable, reachable, unlisted = 1, 2, 3
	for _, read := range []load.ReadResult{
		{Hash: [32]byte{unreachable}, Latency: time.Millisecond},
		{Hash: [32]byte{unreachable}, Latency: 9 * time.Second, HasFailed: true},
		{Hash: [32]byte{reachable}, Latency: 2 * time.Second},
		{Hash: [32]byte{reachable}, HasFailed: true},
		{Hash: [32]byte{unlisted}, HasFailed: true},
	} {
		period.recordRead(read)
	}
	actual := period.buildReport(func(hash [32]byte) ([]client.Copy, error) {
		switch hash[0] {
		case unreachable:
			return []client.Copy{{Peer: "paused"}, {Peer: "offline"}}, nil
		case reachable:
			return []client.Copy{{Peer: "paused"}, {Peer: "running"}}, nil
		}
		return nil, errors.New("unavailable")
	})
	expected := FaultReport{
		Fault: FaultPausePeers, NodeCount: 1, UnreachableCount: 1, ReadCount: 4, FailureCount: 2,
		P99Milliseconds: 2000, P999Milliseconds: 2000, MaxMilliseconds: 2000,
	}
	if actual != expected {
		t.Errorf("report is %+v; expected %+v", actual, expected)
	}
}
