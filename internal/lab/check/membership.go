package check

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"
)

// removeSpareCoordinator takes the last coordinator out of a new cluster. The launcher cannot define a node later.
func (t *testbed) removeSpareCoordinator(ctx context.Context) error {
	t.coordinators, t.spareCoordinator = t.coordinators[:t.coordinatorCount], t.coordinators[t.coordinatorCount]
	return runSteps(t.newCommandStep(ctx, "coordinators", "remove", t.getAddress(t.spareCoordinator)), func() error { return t.WipeNode(t.spareCoordinator) })
}

// changeCoordinators exchanges a coordinator for the spare one, in one command or by an addition and a removal.
func (t *testbed) changeCoordinators(ctx context.Context, random *rand.Rand, selected scenario) error {
	index := random.IntN(len(t.coordinators))
	removed, added := t.coordinators[index], t.spareCoordinator
	steps := []func() error{func() error { return t.StartNode(added) }}
	var stopped []string
	if selected.target == targetAddedCoordinator {
		steps = append(steps, t.newCommandStep(ctx, "coordinators", "add", t.getAddress(added)), newSleepStep(ctx, drawDuration(random, 0, 3*time.Second)),
			t.newCommandStep(ctx, "coordinators", "remove", t.getAddress(removed)))
	} else {
		steps = append(steps, t.newCommandStep(ctx, "coordinators", "replace", t.getAddress(removed), t.getAddress(added)))
		if random.IntN(2) == 0 && t.Quorum > 1 && t.areReplicasRecovered() {
			stopped = []string{removed}
		}
	}
	start := getTime()
	err := t.runDuringFault(ctx, Fault{Kind: faultKill, Nodes: stopped}, steps...)
	if err == nil {
		// Recorded faults share the old slice.
		t.coordinators, t.spareCoordinator = slices.Replace(slices.Clone(t.coordinators), index, index+1, added), removed
		err = t.WipeNode(removed)
	}
	t.recorder.recordFault(Fault{Kind: faultMembership, Nodes: []string{removed}, Start: start, End: getTime()})
	if err != nil {
		return err
	}
	return t.waitForLeaders(ctx)
}

// replaceGateway removes a stopped gateway from the directory. One with an empty disk then adds itself at that address.
func (t *testbed) replaceGateway(ctx context.Context, random *rand.Rand, _ scenario) error {
	gateways := t.selectNodes(random, targetGateway)
	return t.runDuringFault(ctx, Fault{Kind: faultMembership, Nodes: gateways},
		t.newCommandStep(ctx, "gateways", "remove", "--confirm-stopped", t.getAddress(gateways[0])), newSleepStep(ctx, drawDuration(random, time.Second, maxFaultDuration)))
}
