package replay

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/selwyn-commons/holdfast/internal/lab/trace"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// newTestPeer takes the alternating starts and ends of sessions, in hours.
func newTestPeer(id string, hours ...float64) trace.Peer {
	peer := trace.Peer{ID: id, ISP: id, UplinkBytesPerSecond: 1000}
	for index := 0; index < len(hours); index += 2 {
		peer.Sessions = append(peer.Sessions, trace.Session{
			Start: time.Duration(hours[index] * float64(time.Hour)), End: time.Duration(hours[index+1] * float64(time.Hour)),
		})
	}
	return peer
}

// newTestOptions replays hours 24 to 48 in 240 ms.
func newTestOptions() *Options {
	options := NewDefaultOptions()
	options.WarmupDays, options.TimeScale = 1, 360_000
	return &options
}

func buildTestPlan(t *testing.T, options *Options, peers ...trace.Peer) *plan {
	t.Helper()
	p, err := buildPlan(&trace.Trace{Peers: peers, Duration: 10 * day}, options)
	if err != nil {
		t.Fatal(err)
	}
	slices.SortFunc(p.peers, func(a, b peerPlan) int { return strings.Compare(a.spec.Network, b.spec.Network) })
	return p
}

func TestBuildPlanSelectsMembers(t *testing.T) {
	options := newTestOptions()
	options.UplinkScale = 0.5
	p := buildTestPlan(t, options,
		newTestPeer("left-earlier", 0, 24), newTestPeer("joins-later", 48, 60),
		newTestPeer("absent", 0, 5, 100, 110), newTestPeer("leaves", 10, 30), newTestPeer("", 30, 240))
	var described []string
	for _, peer := range p.peers {
		described = append(described, fmt.Sprint(strings.TrimRight(peer.spec.Network, "012"), " ", peer.onlineAtStart, len(peer.events), peer.returnsAfterEnd, peer.spec.UplinkBytesPerSecond))
	}
	expected := []string{"absent false 0 true 500", "leaves true 1 false 500", "unlabelled- false 1 true 500"}
	if !slices.Equal(described, expected) {
		t.Errorf("plan is %q; expected %q", described, expected)
	}
}

func TestBuildPlanResamplesAndRejectsLongWindow(t *testing.T) {
	options := newTestOptions()
	options.PeerCount = 9
	if p := buildTestPlan(t, options, newTestPeer("a", 0, 30, 200, 220), newTestPeer("b", 0, 2)); len(p.peers) != 9 || !p.isResampled {
		t.Errorf("plan has %d peers, resampled %v", len(p.peers), p.isResampled)
	}
	if _, err := buildPlan(&trace.Trace{Peers: []trace.Peer{newTestPeer("a", 0, 30)}, Duration: 30 * time.Hour}, options); err == nil {
		t.Error("a window beyond the trace's end was accepted")
	}
}

func TestHistoryMatchesOnlyThePast(t *testing.T) {
	origin := computePolicyOrigin(time.Date(2030, 5, 17, 13, 0, 0, 0, time.UTC))
	if origin.Weekday() != time.Monday || !origin.Equal(origin.Truncate(day)) {
		t.Fatalf("origin is %v; expected a Monday at 00:00 UTC", origin)
	}
	rapid.Check(t, func(t *rapid.T) {
		p := &plan{start: time.Duration(rapid.IntRange(0, 900).Draw(t, "start")) * time.Second, end: time.Hour}
		seconds := rapid.SliceOfNDistinct(rapid.IntRange(0, 1200), 2, 20, rapid.ID).Draw(t, "seconds")
		slices.Sort(seconds)
		peer := peerPlan{spec: &wire.PeerSpec{}}
		for index := 0; index+1 < len(seconds) && time.Duration(seconds[index])*time.Second <= p.start; index += 2 {
			peer.history = append(peer.history, trace.Session{Start: time.Duration(seconds[index]) * time.Second, End: time.Duration(seconds[index+1]) * time.Second})
		}
		p.peers = []peerPlan{peer}
		var isOnline, isKnown bool
		var traceTime time.Duration
		for _, observation := range p.buildHistory(origin, []uint64{7}) {
			traceTime = time.UnixMilli(observation.PolicyMs).Sub(origin)
			arrives, departs := len(observation.OnlinePeerIds) > 0, len(observation.OfflinePeerIds) > 0
			if (arrives && isOnline) || (departs && !isOnline) || (len(observation.Peers) > 0) != (arrives && !isKnown) {
				t.Fatalf("observation %v with online %v and known %v", observation, isOnline, isKnown)
			}
			isOnline, isKnown = arrives || (isOnline && !departs), isKnown || arrives
			expected := slices.ContainsFunc(peer.history, func(s trace.Session) bool { return s.Start <= traceTime && traceTime < s.End })
			if isOnline != expected {
				t.Fatalf("online is %v at %v; expected %v", isOnline, traceTime, expected)
			}
		}
		if traceTime != p.start {
			t.Fatalf("history ends at %v; expected %v", traceTime, p.start)
		}
	})
}

func TestSplitHistoryBoundsRequests(t *testing.T) {
	p := &plan{start: time.Hour, peers: make([]peerPlan, 50_000)}
	for index := range p.peers {
		p.peers[index] = peerPlan{spec: buildPeerSpec(index, trace.Peer{}, 1), history: []trace.Session{{End: day}}}
	}
	requests, recordCount := splitHistory(p.buildHistory(time.Unix(0, 0), make([]uint64, len(p.peers)))), 0
	for index, request := range requests {
		if proto.Size(request) > 1<<20 || request.Last != (index == len(requests)-1) {
			t.Errorf("request %d has %d bytes and last %v", index, proto.Size(request), request.Last)
		}
		for _, observation := range request.Observations {
			recordCount += len(observation.Peers)
		}
	}
	if recordCount != len(p.peers) {
		t.Errorf("history has %d peer records; expected %d", recordCount, len(p.peers))
	}
}

type mockNodes struct {
	mutex       sync.Mutex
	actions     map[string][]string
	beforeStart func() error
}

func (m *mockNodes) recordAction(name, action string) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.actions[name] = append(m.actions[name], action)
	return nil
}

func (m *mockNodes) StartNode(name string) error {
	if m.beforeStart != nil {
		if err := m.beforeStart(); err != nil {
			return err
		}
	}
	return m.recordAction(name, "start")
}
func (m *mockNodes) KillNode(name string) error  { return m.recordAction(name, "kill") }
func (m *mockNodes) PauseNode(name string) error { return m.recordAction(name, "pause") }
func (m *mockNodes) WipeNode(name string) error  { return m.recordAction(name, "wipe") }

func newTestDriver(p *plan, options *Options) (*churnDriver, *mockNodes) {
	driver, nodes := newChurnDriver(p, options), &mockNodes{actions: map[string][]string{}}
	driver.nodes = nodes
	return driver, nodes
}

func TestChurnFollowsPlan(t *testing.T) {
	options, returning := newTestOptions(), newTestPeer("a", 0, 26, 30, 35, 60, 70)
	returning.Sessions[1].Wiped = true
	p := buildTestPlan(t, options, returning, newTestPeer("b", 0, 40))
	p.peers[0].events[0].silent, p.peers[0].events[2].silent, p.peers[1].events[0].silent = true, false, true
	driver, nodes := newTestDriver(p, options)
	if err := errors.Join(driver.runWindow(t.Context(), time.Now()), driver.startReturningPeers()); err != nil {
		t.Fatal(err)
	}
	for index, expected := range []string{"pause kill wipe start kill start", "pause kill"} {
		if actual := strings.Join(nodes.actions[p.peers[index].spec.Name], " "); actual != expected {
			t.Errorf("peer %d got %q; expected %q", index, actual, expected)
		}
	}
	expected := EventCounts{ArrivalCount: 1, DepartureCount: 3, SilentDepartureCount: 2, WipeCount: 1}
	if report := driver.buildReport(); report.EventCounts != expected || report.LeftCount != 1 {
		t.Errorf("report is %+v; expected counts %+v", report, expected)
	}
}

func TestStartsRunConcurrently(t *testing.T) {
	options := newTestOptions()
	driver, nodes := newTestDriver(buildTestPlan(t, options, newTestPeer("a", 25, 99), newTestPeer("b", 26, 99)), options)
	barrier := make(chan struct{})
	nodes.beforeStart = func() error {
		select {
		case barrier <- struct{}{}:
		case <-barrier:
		case <-time.After(time.Minute):
			return context.DeadlineExceeded
		}
		return nil
	}
	if err := driver.runWindow(t.Context(), time.Now()); err != nil {
		t.Errorf("one start blocked the other: %v", err)
	}
}

func TestCountedPeersExcludeExpiredAndRejoining(t *testing.T) {
	options := newTestOptions()
	options.Settings.DepartureTimeoutMs = (10 * time.Hour).Milliseconds()
	driver, _ := newTestDriver(buildTestPlan(t, options,
		newTestPeer("a-online", 0, 99), newTestPeer("b-departed", 0, 20, 30, 99), newTestPeer("c-expired", 0, 5, 30, 99)), options)
	for index, status := range driver.listPeerStatuses() {
		if expected := index < 2; status.IsCounted != expected {
			t.Errorf("peer %d has counted %v; expected %v", index, status.IsCounted, expected)
		}
	}
	beforeStart := time.Now()
	if err := driver.startPeer(2, false); err != nil {
		t.Fatal(err)
	}
	state := &driver.states[2]
	if driver.isCountedLocked(state, beforeStart.Add(rejoinGrace-1)) || !driver.isCountedLocked(state, time.Now().Add(rejoinGrace)) {
		t.Error("a rejoining peer must count only after its grace")
	}
}

func TestCreateDirectoryRecordsTimeScale(t *testing.T) {
	options := newTestOptions()
	options.Directory = t.TempDir()
	if scale, err := LoadTimeScale(options.Directory); scale != 1 || err != nil {
		t.Errorf("time scale without a replay is %v, %v; expected 1", scale, err)
	}
	if err := createDirectory(options); err != nil {
		t.Fatal(err)
	}
	if scale, err := LoadTimeScale(options.Directory); scale != options.TimeScale || err != nil {
		t.Errorf("time scale is %v, %v; expected %v", scale, err, options.TimeScale)
	}
	if createDirectory(options) == nil {
		t.Error("the directory of an earlier replay was accepted")
	}
}
