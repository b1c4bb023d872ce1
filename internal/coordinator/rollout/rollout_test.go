package rollout

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	oldVersion, newVersion = "v1.0.0", "v1.1.0"
	groupSize              = 4
	soakTime               = 4 * maxStepInterval
)

// mockCluster has peers whose IDs are their indexes. Every tenth runs on ARM.
type mockCluster struct {
	Controller
	t *testing.T
	// onOffer is what the release does to a peer. It returns the peer's answer.
	onOffer func(*Peer) wire.PeerUpdate_State

	mutex     sync.Mutex
	peers     []Peer
	record    *wire.RolloutRecord
	progress  map[uint64]*wire.PeerUpdate
	isKept    map[uint64]bool
	isOffered map[uint64]bool
	// failsAudits has the peers that another coordinator distrusts while they run the release.
	failsAudits func(Peer) bool
	// isEmpty means that no peer has a copy before its update. auditResult is nil if none has one after it.
	isEmpty     bool
	auditResult *wire.AuditResult
	// stages has the peers of each command that recorded new offers.
	stages [][]uint64
}

func installRelease(peer *Peer) wire.PeerUpdate_State {
	peer.Spec = &wire.PeerSpec{Platform: peer.Spec.Platform, ProgramVersion: newVersion, AcceptsUpdates: true}
	peer.BootID++
	return wire.PeerUpdate_STATE_OFFERED
}

func newMockCluster(t *testing.T, peerCount int, onOffer func(*Peer) wire.PeerUpdate_State) *mockCluster {
	c := &mockCluster{t: t, onOffer: onOffer, record: &wire.RolloutRecord{}, progress: map[uint64]*wire.PeerUpdate{}, isOffered: map[uint64]bool{}}
	c.Controller, c.auditResult = Controller{c, slog.New(slog.DiscardHandler)}, wire.AuditResult_AUDIT_RESULT_PASSED.Enum()
	for index := range peerCount {
		spec := &wire.PeerSpec{Platform: "linux-amd64", ProgramVersion: oldVersion, AcceptsUpdates: true}
		if index%(10*groupSize) < groupSize {
			spec.Platform = "linux-arm"
		}
		c.peers = append(c.peers, Peer{ID: uint64(index), Spec: spec, ChurnGroup: fmt.Sprint(index / groupSize), IsOnline: true})
	}
	checksums := fmt.Appendf(nil, "%064x  holdfast-%[2]s-linux-amd64.tar.gz\n%064[1]x  holdfast-%[2]s-linux-arm.tar.gz\n", 0, newVersion)
	c.changeRollout(&wire.ChangeRolloutRequest{Publish: &wire.Rollout{Version: newVersion, Release: &wire.SignedRelease{Checksums: checksums}, SoakMs: soakTime.Milliseconds()}})
	return c
}

func (c *mockCluster) changeRollout(request *wire.ChangeRolloutRequest) {
	_, err := c.ChangeRollout(c.t.Context(), request)
	testutil.RequireNoError(c.t, err)
}

func (c *mockCluster) ReadRollout(context.Context) (*wire.RolloutRecord, map[uint64]*wire.PeerUpdate, error) {
	progress := maps.Clone(c.progress)
	for peerID, update := range progress {
		progress[peerID] = proto.CloneOf(update)
	}
	return proto.CloneOf(c.record), progress, nil
}

func (c *mockCluster) RecordRollout(_ context.Context, command *wire.RecordRollout) error {
	if c.record.Revision++; command.ExpectedRevision != c.record.Revision-1 {
		c.t.Errorf("the command expects revision %d, not %d", command.ExpectedRevision, c.record.Revision-1)
	}
	if command.Rollout != nil {
		c.record.Rollout = command.Rollout
	}
	var offered []uint64
	for _, update := range command.Peers {
		if c.progress[update.PeerId] = update; update.State == wire.PeerUpdate_STATE_OFFERED && !update.IsWaived {
			offered = append(offered, update.PeerId)
		}
	}
	if offered != nil {
		c.stages = append(c.stages, offered)
	}
	return nil
}

func (c *mockCluster) ListPeers() ([]Peer, error) { return slices.Clone(c.peers), nil }

func (c *mockCluster) ListDistrustedPeers(context.Context) map[uint64]bool {
	isDistrusted := map[uint64]bool{}
	for _, peer := range c.peers {
		isDistrusted[peer.ID] = c.failsAudits != nil && peer.Spec.ProgramVersion == newVersion && c.failsAudits(peer)
	}
	return isDistrusted
}

func (c *mockCluster) SelectKeptPeers(_ context.Context, candidateIDs, unprovenIDs []uint64) (isKept, isHolder map[uint64]bool, err error) {
	for peerID, update := range c.progress {
		if isUnproven(update) && !slices.Contains(unprovenIDs, peerID) {
			c.t.Errorf("the shards were not told that peer %d is unproven", peerID)
		}
	}
	isHolder = map[uint64]bool{}
	for _, peerID := range candidateIDs {
		isHolder[peerID] = !c.isEmpty
	}
	return c.isKept, isHolder, nil
}

func (c *mockCluster) AuditPeers(_ context.Context, peerIDs []uint64) (map[uint64]wire.AuditResult, error) {
	results := map[uint64]wire.AuditResult{}
	for _, peerID := range peerIDs {
		if c.auditResult != nil {
			results[peerID] = *c.auditResult
		}
	}
	return results, nil
}

func (c *mockCluster) RoutePeer(peerID uint64) link.Caller {
	mux := link.NewMux()
	wire.OfferUpdate.Handle(mux, func(_ context.Context, request *wire.OfferUpdateRequest) (*wire.OfferUpdateResponse, error) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if request.FailsAudits {
			c.peers[peerID].Spec.ProgramVersion = oldVersion
			return &wire.OfferUpdateResponse{}, nil
		}
		if c.isOffered[peerID] = true; !isUnproven(c.progress[peerID]) {
			c.t.Errorf("peer %d got an offer that is not on record", peerID)
		}
		return &wire.OfferUpdateResponse{State: c.onOffer(&c.peers[peerID])}, nil
	})
	return mux
}

// runSoakTimes runs a new controller, as after a change of the leader, in each soak time. afterEach may be nil.
func (c *mockCluster) runSoakTimes(count int, afterEach func()) {
	for range count {
		ctx, cancel := context.WithTimeout(c.t.Context(), soakTime)
		c.Run(ctx)
		if cancel(); afterEach != nil {
			afterEach()
		}
	}
}

func (c *mockCluster) expectStates(offerCount int, states ...string) {
	c.t.Helper()
	status, err := c.GetStatus(c.t.Context(), nil)
	testutil.RequireNoError(c.t, err)
	if actual := []string{status.Platforms[0].State, status.Platforms[1].State}; !slices.Equal(actual, states) || len(c.isOffered) != offerCount {
		c.t.Fatalf("after %d offers, the platforms are %v; expected %d offers and %v", len(c.isOffered), status.Platforms, offerCount, states)
	}
}

func TestGoodReleaseSpreadsInGrowingStagesOfWholeGroups(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newMockCluster(t, 2000, installRelease)
		c.peers[7].Spec.AcceptsUpdates, c.peers[8].Spec.ProgramVersion, c.isKept = false, "", map[uint64]bool{9: true}
		c.runSoakTimes(12, nil)
		c.expectStates(1997, stateRunning, stateComplete)
		var sizes []int
		for _, peerIDs := range c.stages {
			groups := map[string]bool{}
			for _, peerID := range peerIDs {
				groups[c.peers[peerID].ChurnGroup] = true
			}
			// Each platform's stage may start and end within a group, and one group is incomplete.
			if sizes = append(sizes, len(peerIDs)); len(groups) > len(peerIDs)/groupSize+5 {
				t.Errorf("a stage of %d peers spans %d groups", len(peerIDs), len(groups))
			}
		}
		if expected := []int{20, 60, 240, 500, 500, 500, 177}; !slices.Equal(sizes, expected) {
			t.Errorf("the stages have %v peers; expected %v", sizes, expected)
		}
		c.isKept = nil
		c.runSoakTimes(2, nil)
		c.expectStates(1998, stateComplete, stateComplete)
	})
}

func TestBadReleaseGetsNoSecondStageUntilOperatorResumes(t *testing.T) {
	for name, test := range map[string]struct {
		onOffer func(*Peer) wire.PeerUpdate_State
		state   string
	}{
		"rolls back": {func(*Peer) wire.PeerUpdate_State { return wire.PeerUpdate_STATE_FAILED }, stateStopped},
		"vanishes":   {func(peer *Peer) wire.PeerUpdate_State { peer.IsOnline = false; return wire.PeerUpdate_STATE_OFFERED }, stateWaiting},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := newMockCluster(t, 400, test.onOffer)
				c.runSoakTimes(24, nil)
				c.expectStates(4, test.state, test.state)
				c.changeRollout(&wire.ChangeRolloutRequest{SetPaused: new(false)})
				c.runSoakTimes(24, nil)
				c.expectStates(8, test.state, test.state)
			})
		})
	}
}

func (c *mockCluster) countVersion(version string) int64 {
	status, err := c.GetStatus(c.t.Context(), nil)
	testutil.RequireNoError(c.t, err)
	return status.PeersByVersion[version]
}

func TestReleaseThatFailsAuditsIsStoppedAndWithdrawn(t *testing.T) {
	// In the second case, the first stage is healthy before the audits start to fail.
	for goodSoakTimes, offerCount := range map[int]int{0: 4, 2: 16} {
		synctest.Test(t, func(t *testing.T) {
			c := newMockCluster(t, 400, installRelease)
			c.runSoakTimes(goodSoakTimes, nil)
			c.failsAudits = func(Peer) bool { return true }
			c.runSoakTimes(12, nil)
			if c.expectStates(offerCount, stateStopped, stateStopped); c.countVersion(newVersion) != 0 {
				t.Errorf("%d peers still run the release", c.countVersion(newVersion))
			}
		})
	}
}

func TestPeerIsHealthyOnlyOnceItHasReturnedCopy(t *testing.T) {
	for name, test := range map[string]struct {
		isEmpty                  bool
		result                   *wire.AuditResult
		state                    string
		offerCount, runningCount int
	}{
		"fails reads":      {false, wire.AuditResult_AUDIT_RESULT_FAILED.Enum(), stateStopped, 4, 0},
		"loses its copies": {false, nil, stateStopped, 4, 0},
		"never answers":    {false, wire.AuditResult_AUDIT_RESULT_UNDECIDED.Enum(), stateWaiting, 4, 4},
		"never had a copy": {true, nil, stateComplete, 400, 400},
	} {
		synctest.Test(t, func(t *testing.T) {
			c := newMockCluster(t, 400, installRelease)
			c.isEmpty, c.auditResult = test.isEmpty, test.result
			c.runSoakTimes(12, nil)
			if c.expectStates(test.offerCount, test.state, test.state); c.countVersion(newVersion) != int64(test.runningCount) {
				t.Errorf("%s: %d peers run the release; expected %d", name, c.countVersion(newVersion), test.runningCount)
			}
		})
	}
}

func TestHealthyPeersThatReturnStopTheRollout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newMockCluster(t, 400, installRelease)
		c.runSoakTimes(2, nil)
		c.onOffer = func(*Peer) wire.PeerUpdate_State { return wire.PeerUpdate_STATE_FAILED }
		for _, peerID := range c.stages[0] {
			c.peers[peerID].Spec.ProgramVersion = oldVersion
		}
		c.runSoakTimes(12, nil)
		c.expectStates(16, stateStopped, stateStopped)
	})
}

func TestCrashesOnOnePlatformStopOnlyThatPlatform(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newMockCluster(t, 400, installRelease)
		c.runSoakTimes(24, func() {
			for index, peer := range c.peers {
				if peer.Spec.Platform == "linux-arm" && peer.Spec.ProgramVersion == newVersion {
					c.peers[index].BootID++
				}
			}
		})
		c.expectStates(360+1, stateComplete, stateWaiting)
	})
}

func TestPauseSendsNoOffer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newMockCluster(t, 400, installRelease)
		c.runSoakTimes(1, nil)
		c.changeRollout(&wire.ChangeRolloutRequest{SetPaused: new(true)})
		c.runSoakTimes(24, nil)
		c.expectStates(4, stateRunning, stateRunning)
	})
}

func TestChurnOnlyDelaysGoodRelease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, random := newMockCluster(t, 1000, installRelease), rand.New(rand.NewPCG(1, 2))
		// Sessions last six soak times on average, and absences twelve.
		c.runSoakTimes(14*24, func() {
			for index := range c.peers {
				if peer := &c.peers[index]; peer.IsOnline && random.IntN(6) == 0 || !peer.IsOnline && random.IntN(12) == 0 {
					peer.IsOnline, peer.BootID = !peer.IsOnline, peer.BootID+1
				}
			}
		})
		c.expectStates(1000, stateComplete, stateComplete)
	})
}

func TestPeerThatDeclinesAfterItsUpdateIsSoakedAndAudited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newMockCluster(t, 400, func(peer *Peer) wire.PeerUpdate_State {
			installRelease(peer)
			return wire.PeerUpdate_STATE_DECLINED
		})
		c.auditResult = wire.AuditResult_AUDIT_RESULT_FAILED.Enum()
		c.runSoakTimes(12, nil)
		if c.expectStates(4, stateStopped, stateStopped); c.countVersion(newVersion) != 0 {
			t.Errorf("%d peers still run the release", c.countVersion(newVersion))
		}
	})
}

func TestReleaseIsWithdrawnThroughoutTrialOfPeerThatIsOftenOffline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newMockCluster(t, 400, installRelease)
		c.runSoakTimes(2*trialSoakTimes, nil)
		c.peers[0].Spec.IsOnTrial, c.failsAudits = true, func(Peer) bool { return true }
		if c.runSoakTimes(2, nil); c.countVersion(oldVersion) != 1 {
			t.Errorf("%d peers have returned to the previous program; expected the one on trial", c.countVersion(oldVersion))
		}
	})
}
