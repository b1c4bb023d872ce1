package check

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
)

// The procedures in this file stay within the catalog's fault model: disks go back or are lost among the coordinators, or
// among the gateways that run the log stores, but not among both at once. No acknowledged change may be lost.

func drawSleepStep(ctx context.Context, random *rand.Rand) func() error {
	return newSleepStep(ctx, drawDuration(random, 2*time.Second, maxFaultDuration))
}

func excludeNodes(nodes, excluded []string) []string {
	return slices.DeleteFunc(slices.Clone(nodes), func(name string) bool { return slices.Contains(excluded, name) })
}

func (t *testbed) listServers() []string { return slices.Concat(t.coordinators, t.gateways) }

// waitForRefill waits for the end of every earlier fault of a server's disk.
func (t *testbed) waitForRefill(ctx context.Context) error {
	probe := Probe{Rule: RuleAvailability, Start: getTime()}
	if waitUntil(ctx, commandTimeout, func() bool { return t.areLogsRefilled(ctx) }) || ctx.Err() != nil {
		t.wipedGateways.Clear()
		return ctx.Err()
	}
	probe.Mismatch = fmt.Sprintf("a replica or a log store is not refilled after %v without a fault", commandTimeout)
	t.recorder.recordProbe(probe)
	return fmt.Errorf("%w: %s", errProcedureFailed, probe.Mismatch)
}

// confirmWipedStores acts as the operator until ctx ends: it gives the confirmation that a cold start asks for, but only after the
// checker has wiped at least half of the gateways. Any other such wait, as for one empty store of three, breaks the availability rule.
func (t *testbed) confirmWipedStores(ctx context.Context) {
	for syncutil.Sleep(ctx, 200*time.Millisecond) {
		wipedCount := 0
		for range t.wipedGateways.Range {
			wipedCount++
		}
		if 2*wipedCount < len(t.gateways) {
			continue
		}
		if output, _ := t.newCommand(ctx, []string{"log-stores", "list"}).Output(); strings.Contains(string(output), "log-stores refill") {
			// It fails while another fault lasts, and is then repeated.
			_ = t.newCommand(ctx, []string{"log-stores", "refill", "--confirm-current", "--wait=1s"}).Run()
		}
	}
}

// runRestore destroys every coordinator. Half of the time, a first restore is killed.
func (t *testbed) runRestore(ctx context.Context, random *rand.Rand, selected scenario) error {
	var offline []string
	if selected.target == targetOfflineHolders {
		offline = t.selectNodes(random, targetPeers)
	}
	const maxKillDelay = 500 * time.Millisecond
	killDelay := drawDuration(random, -maxKillDelay, maxKillDelay)
	return t.runDuringFault(ctx, Fault{Kind: faultKill, Nodes: offline}, func() error { return t.restoreCatalog(ctx, killDelay) }, drawSleepStep(ctx, random))
}

// restoreCatalog empties every coordinator's disk, and restores from the log stores. If killDelay is positive, a first
// restore is killed after that time.
func (t *testbed) restoreCatalog(ctx context.Context, killDelay time.Duration) error {
	return t.runDuringFault(ctx, Fault{Kind: faultRestore, Nodes: t.coordinators}, newSleepStep(ctx, time.Second), func() error {
		var addresses []string
		for _, name := range t.coordinators {
			if err := t.StartNode(name); err != nil {
				return err
			}
			addresses = append(addresses, t.getAddress(name))
		}
		arguments := []string{"restore", "--coordinators", strings.Join(addresses, ",")}
		firstContext, cancel := context.WithTimeout(ctx, killDelay)
		defer cancel()
		if t.newCommand(firstContext, arguments).Run() == nil {
			return nil
		}
		return t.runCommand(ctx, nil, arguments...)
	})
}

// runDiskReplacement restarts several coordinators, or several gateways, from old or empty disks. Only confirmWipedStores may
// run a command.
func (t *testbed) runDiskReplacement(ctx context.Context, random *rand.Rand, selected scenario) error {
	fault := Fault{Kind: selected.kind}
	var lagging, restarted []string
	switch selected.target {
	case targetLaggingMinority:
		fault.Nodes = t.selectNodes(random, targetQuorum)
		lagging = excludeNodes(t.coordinators, fault.Nodes)
	case targetAllServers:
		role := [][]string{t.coordinators, t.gateways}[random.IntN(2)]
		fault.Nodes = drawNodes(random, role, 1+random.IntN(len(role)))
		restarted = excludeNodes(t.listServers(), fault.Nodes)
	default:
		fault.Nodes = t.selectNodes(random, selected.target)
	}
	if fault.Kind == faultEmptyDisk && len(excludeNodes(t.coordinators, fault.Nodes)) == 0 {
		// No coordinator would know the cluster.
		return t.runRestore(ctx, random, selected)
	}
	return t.runDuringFault(ctx, Fault{Kind: faultKill, Nodes: lagging}, func() error {
		return t.replaceDisks(ctx, fault, restarted, drawSleepStep(ctx, random))
	})
}

// replaceDisks restarts the fault's nodes from empty disks, or from those that they had before makeChanges. The nodes in
// restarted are down at that time too, and keep their disks.
func (t *testbed) replaceDisks(ctx context.Context, fault Fault, restarted []string, makeChanges func() error) error {
	var copied []string
	if fault.Kind == faultOldDisk {
		copied = fault.Nodes
	}
	return t.useSnapshots(copied, func(snapshots map[string]string) error {
		return runSteps(makeChanges, func() error {
			t.freezeNodes(slices.Concat(fault.Nodes, restarted))
			return t.runDuringFault(ctx, Fault{Kind: faultKill, Nodes: restarted}, func() error {
				return t.applyFault(ctx, injection{Fault: fault}, snapshots, newSleepStep(ctx, time.Second))
			})
		})
	})
}

// freezeNodes pauses nodes that are about to be killed, so that they all stop at nearly the same instant.
func (t *testbed) freezeNodes(nodes []string) {
	start := getTime()
	t.pauseNodes(nodes)
	t.recorder.recordFault(Fault{Kind: faultPause, Nodes: nodes, Start: start, End: getTime() + time.Second})
}

func (t *testbed) runAbsentStores(ctx context.Context, random *rand.Rand, _ scenario) error {
	return t.startBesideLaggingStore(ctx, t.selectNodes(random, targetGateway), drawSleepStep(ctx, random), drawSleepStep(ctx, random))
}

// startBesideLaggingStore calls duringAbsence while no running server has what makeChanges did: the coordinators have old
// disks, the lagging gateway was down then, and the other gateways are down now.
func (t *testbed) startBesideLaggingStore(ctx context.Context, lagging []string, makeChanges, duringAbsence func() error) error {
	current := excludeNodes(t.gateways, lagging)
	return t.useSnapshots(t.coordinators, func(snapshots map[string]string) error {
		freezeOthers := func() error { t.freezeNodes(slices.Concat(t.coordinators, current)); return nil }
		if err := t.runDuringFault(ctx, Fault{Kind: faultKill, Nodes: lagging}, makeChanges, freezeOthers); err != nil {
			return err
		}
		return t.runDuringFault(ctx, Fault{Kind: faultKill, Nodes: current}, func() error {
			return t.applyFault(ctx, injection{Fault: Fault{Kind: faultOldDisk, Nodes: t.coordinators}}, snapshots, ctx.Err)
		}, duringAbsence)
	})
}

// runPowerCut stops every server at once. A minority of the coordinators and of the log stores stays down until the
// availability rule has applied, and then returns with empty disks.
func (t *testbed) runPowerCut(ctx context.Context, random *rand.Rand, selected scenario) error {
	lost := slices.Concat(drawNodes(random, t.coordinators, t.Quorum-1), drawNodes(random, t.gateways, (len(t.gateways)-1)/2))
	syncutil.Sleep(ctx, t.getSettlingDelay())
	return t.cutPower(ctx, selected.kind, lost, newSleepStep(ctx, 3*t.getRecoveryDelay()))
}

// cutPower calls afterRestart while every server runs again except the lost ones.
func (t *testbed) cutPower(ctx context.Context, kind string, lost []string, afterRestart func() error) error {
	t.freezeNodes(t.listServers())
	return t.runDuringFault(ctx, Fault{Kind: faultEmptyDisk, Nodes: lost}, func() error {
		return t.runDuringFault(ctx, Fault{Kind: kind, Nodes: excludeNodes(t.listServers(), lost)}, newSleepStep(ctx, time.Second))
	}, afterRestart)
}
