package check

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// The sets of nodes that a scenario can hit.
const (
	targetPeer            = "peer"
	targetPeers           = "peers"
	targetMostGroups      = "all-but-two-groups"
	targetAllPeers        = "all-peers"
	targetGateway         = "gateway"
	targetAllGateways     = "all-gateways"
	targetCoordinator     = "coordinator"
	targetLeader          = "leader"
	targetQuorum          = "quorum"
	targetAllCoordinators = "all-coordinators"
	targetEverything      = "everything"
	// targetSite is one node of each server role and a third of the peers.
	targetSite = "site"
	// targetLeaderLink is a shard's leader, which a partition separates from the gateways alone, so that it keeps leading.
	targetLeaderLink = "leader-link"
)

const (
	maxFaultDuration = 8 * time.Second
	// After one episode in recoveryPeriod, the cluster recovers fully, which ends the exemptions of earlier faults.
	recoveryPeriod = 3
)

// scenario is a kind of fault and the set of nodes that it hits.
type scenario struct{ kind, target string }

func (s scenario) String() string { return s.kind + ":" + s.target }

// listScenarios repeats a scenario to raise its frequency.
func listScenarios(options *Options) (scenarios []scenario) {
	add := func(kind string, targets ...string) {
		for _, target := range targets {
			scenarios = append(scenarios, scenario{kind, target})
		}
	}
	for _, kind := range []string{faultKill, faultPause} {
		add(kind, targetPeers, targetPeers, targetMostGroups, targetGateway, targetAllGateways, targetLeader, targetQuorum, targetAllCoordinators)
	}
	add(faultKill, targetAllPeers, targetEverything)
	for _, kind := range []string{faultPartition, faultOneWay} {
		add(kind, targetPeers, targetGateway, targetLeader, targetAllCoordinators, targetSite, targetLeaderLink)
	}
	add(faultLinkStall, targetPeerLink, targetGatewayLink, targetAfterPartition, targetPeers, targetGateway, targetLeader)
	add(faultPartition, targetPeerLink, targetGatewayLink)
	add(faultKill, targetRejoin, targetRejoin, targetLateRejoin, targetSoleRejoin)
	add(faultRestore, targetAllCoordinators, targetOfflineHolders)
	add(faultOldDisk, targetQuorum, targetAllCoordinators, targetLaggingMinority, targetAllGateways, targetAllServers, targetAbsentStores, targetRevokedCredential)
	add(faultEmptyDisk, targetQuorum, targetAllGateways, targetAllServers)
	add(faultKill, targetLostMinority)
	for _, kind := range []string{faultPause, faultPartition, faultWriteErrors} {
		add(kind, targetMinority)
	}
	add(faultMembership, targetAddedCoordinator, targetReplacedCoordinator, targetGateway)
	for _, kind := range []string{faultEmptyDisk, faultOldDisk, faultBitRot, faultWriteErrors} {
		add(kind, targetPeer, targetPeer, targetGateway, targetLeader)
	}
	add(faultClonedDisk, targetPeer)
	add(faultFullPeer, targetPeers, targetMostGroups, targetBeforeDeparture)
	if options.FailsReads {
		add(faultReadErrors, targetPeer, targetPeers, targetPeers)
	}
	add(faultCacheDamage, targetAllGateways, targetAllGateways, targetAllGateways)
	if options.UsesLoopDisks {
		add(faultPowerLoss, targetPeers, targetAllPeers, targetGateway, targetLeader, targetAllCoordinators, targetEverything, targetLostMinority)
		add(faultFullDisk, targetPeers, targetGateway, targetCoordinator, targetMinority)
		add(faultStalledDisk, targetPeers, targetGateway, targetLeader, targetMinority)
	}
	if options.SkewsClocks {
		add(faultClockSkew, targetPeers, targetGateway, targetLeader)
	}
	if len(options.Scenarios) == 0 {
		return scenarios
	}
	return slices.DeleteFunc(scenarios, func(s scenario) bool {
		return !slices.Contains(options.Scenarios, s.String()) && !slices.Contains(options.Scenarios, s.kind)
	})
}

func drawNodes(random *rand.Rand, nodes []string, count int) []string {
	nodes = slices.Clone(nodes)
	random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return nodes[:count]
}

func (t *testbed) selectNodes(random *rand.Rand, target string) []string {
	switch target {
	case targetPeer:
		return drawNodes(random, t.peers, 1)
	case targetPeers:
		return drawNodes(random, t.peers, 2+random.IntN(len(t.peers)*2/3-1))
	case targetMostGroups:
		unaffected := drawNodes(random, t.peers, 2)
		return slices.DeleteFunc(slices.Clone(t.peers), func(peer string) bool {
			return t.labels[peer] == t.labels[unaffected[0]] || t.labels[peer] == t.labels[unaffected[1]]
		})
	case targetAllPeers:
		return t.peers
	case targetGateway:
		return drawNodes(random, t.gateways, 1)
	case targetAllGateways:
		return t.gateways
	case targetCoordinator:
		return drawNodes(random, t.coordinators, 1)
	case targetLeader, targetLeaderLink:
		return []string{t.findLeader(wire.GetShardGroup(uint32(random.IntN(shardCount))))}
	case targetQuorum:
		return drawNodes(random, t.coordinators, len(t.coordinators)/2+1)
	case targetAllCoordinators:
		return t.coordinators
	case targetSite:
		return slices.Concat(drawNodes(random, t.peers, len(t.peers)/3), t.selectNodes(random, targetGateway), t.selectNodes(random, targetLeader))
	}
	return slices.Concat(t.peers, t.gateways, t.coordinators)
}

// planInjection returns false if the scenario cannot run beside the faults of busyNodes.
func (t *testbed) planInjection(random *rand.Rand, selected scenario, busyNodes map[string]bool) (injection, bool) {
	planned := newInjection(random, Fault{Kind: selected.kind, Nodes: t.selectNodes(random, selected.target)},
		drawDuration(random, 0, 2*time.Second), drawDuration(random, 200*time.Millisecond, maxFaultDuration))
	if faultEffects[selected.kind]&cutsLinks != 0 {
		// Half of the partitions are partial: the nodes lose only one role, or one gateway.
		if selected.target == targetLeaderLink {
			planned.Others = t.gateways
		} else if selected.target != targetSite && random.IntN(2) == 0 {
			sides := [][]string{t.gateways, t.selectNodes(random, targetGateway)}
			if !t.isPeer(planned.Nodes[0]) {
				sides = append(sides, t.coordinators)
			}
			if selected.target == targetGateway {
				sides = append(sides, t.peers)
			}
			planned.Others = slices.DeleteFunc(slices.Clone(sides[random.IntN(len(sides))]), planned.affects)
		}
		return planned, true
	}
	if slices.ContainsFunc(planned.Nodes, func(name string) bool { return busyNodes[name] }) {
		return planned, false
	}
	if faultEffects[selected.kind]&altersDisk != 0 && !t.isPeer(planned.Nodes[0]) {
		// The loss of the only coordinator needs a restore.
		if slices.Equal(planned.Nodes, t.coordinators) || t.isServerDiskSuspect.Swap(true) {
			return planned, false
		}
	}
	for _, name := range planned.Nodes {
		busyNodes[name] = true
	}
	return planned, true
}

// runFaults runs episodes of one to three overlapping faults until isDone returns true. It returns how often each
// scenario ran. Scenarios are drawn without replacement, so that few runs cover them all.
func (t *testbed) runFaults(ctx context.Context, seed uint64, isDone func(elapsed time.Duration) bool) (map[string]int64, error) {
	random := rand.New(rand.NewPCG(seed, 0))
	counts := map[string]int64{}
	undrawn := slices.DeleteFunc(slices.Clone(t.firstScenarios), func(s scenario) bool { return !slices.Contains(listScenarios(t.options), s) })
	start, episodeCount := getTime(), 0
	for syncutil.Sleep(ctx, 2*time.Second); ctx.Err() == nil && !isDone(getTime()-start); {
		if t.isServerDiskSuspect.Load() && t.areLogsRefilled(ctx) {
			t.isServerDiskSuspect.Store(false)
			t.wipedGateways.Clear()
		}
		episodeStart, busyNodes := getTime(), map[string]bool{}
		var episode []injection
		var group errgroup.Group
		for range 1 + random.IntN(3) {
			if len(undrawn) == 0 {
				undrawn = listScenarios(t.options)
				random.Shuffle(len(undrawn), func(i, j int) { undrawn[i], undrawn[j] = undrawn[j], undrawn[i] })
			}
			selected := undrawn[0]
			if procedure := t.findProcedure(selected); procedure != nil {
				// A procedure is an episode of its own.
				if len(episode) == 0 {
					undrawn = undrawn[1:]
					counts[selected.String()]++
					source := rand.NewPCG(random.Uint64(), 0)
					group.Go(func() error {
						if err := t.waitForRefill(ctx); err != nil {
							return err
						}
						t.isServerDiskSuspect.Store(true)
						return procedure(ctx, rand.New(source), selected)
					})
				}
				break
			}
			if sequence := t.planSequence(random, selected); sequence != nil {
				// A sequence is an episode of its own.
				if len(episode) == 0 {
					episode, undrawn = sequence, undrawn[1:]
					counts[selected.String()]++
				}
				break
			}
			if planned, ok := t.planInjection(random, selected, busyNodes); ok {
				episode = append(episode, planned)
				counts[selected.String()]++
			}
			undrawn = undrawn[1:]
		}
		for _, planned := range episode {
			planned.Start = episodeStart
			group.Go(func() error { return t.runInjection(ctx, planned) })
		}
		if err := group.Wait(); err != nil {
			return counts, err
		}
		if len(episode) > 0 {
			gap := drawDuration(random, 0, 4*time.Second)
			if episodeCount++; episodeCount%recoveryPeriod == 0 {
				gap = t.getRecoveryDelay()
			}
			syncutil.Sleep(ctx, gap)
		}
		if err := t.restartCrashedNodes(ctx, episodeStart); err != nil {
			return counts, err
		}
	}
	return counts, ctx.Err()
}

// getRecoveryDelay returns a time without faults after which the rules exempt nothing, unless the recovery time is raised.
func (t *testbed) getRecoveryDelay() time.Duration {
	return min(t.options.RecoveryTime, DefaultRecoveryTime) + time.Second
}

func (t *testbed) restartCrashedNodes(ctx context.Context, since Time) error {
	for _, name := range slices.Concat(t.coordinators, t.peers, t.gateways) {
		if !t.IsNodeRunning(name) {
			if err := t.ensureRunning(ctx, name); err != nil {
				return err
			}
			t.recordCrash(name, since)
		}
	}
	return nil
}
