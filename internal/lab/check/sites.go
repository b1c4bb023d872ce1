package check

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
)

const (
	siteCount = 3
	// siteServerCount is the number of coordinators, and of gateways, in all sites together. With more than one of each in a
	// site, only the servers' choices keep a group's quorums out of it.
	siteServerCount  = 2 * siteCount
	siteReplicaCount = 3
)

// runSiteFaults is runFaults for Options.HasSites. It applies each kind of fault to every site in turn, for long enough that the
// availability rule applies. A fault begins once the status shows the last one repaired.
func (t *testbed) runSiteFaults(ctx context.Context, seed uint64, isDone func(elapsed time.Duration) bool) (map[string]int64, error) {
	random, counts, start := rand.New(rand.NewPCG(seed, 0)), map[string]int64{}, getTime()
	kinds := []string{faultPartition, faultOneWay, faultPause, faultKill, faultEmptyDisk}
	if t.options.UsesLoopDisks {
		kinds = append(kinds, faultPowerLoss)
	}
	random.Shuffle(len(kinds), func(i, j int) { kinds[i], kinds[j] = kinds[j], kinds[i] })
	for episode := 0; ctx.Err() == nil && !isDone(getTime()-start); episode++ {
		if err := t.waitForSiteRepair(ctx); err != nil {
			return counts, err
		}
		// Until the servers have been free of faults for this long, the rule allows for a cold start.
		if random.IntN(2) == 0 {
			syncutil.Sleep(ctx, t.getSettlingDelay()+t.getRecoveryDelay())
		}
		site, episodeStart := fmt.Sprint("site-", episode%siteCount), getTime()
		fault := Fault{Kind: kinds[episode/siteCount%len(kinds)], Nodes: slices.DeleteFunc(t.listServers(), func(name string) bool { return t.Sites[name] != site })}
		counts[fault.Kind+":whole-site"]++
		// In a third of the episodes, some peers are down too.
		var departed []string
		if random.IntN(3) == 0 {
			departed = drawNodes(random, t.peers, len(t.peers)/5)
		}
		planned := newInjection(random, fault, 0, t.getRecoveryDelay()+drawDuration(random, 3*time.Second, maxFaultDuration))
		err := t.runDuringFault(ctx, Fault{Kind: faultKill, Nodes: departed}, func() error { return t.runInjection(ctx, planned) })
		if err == nil {
			err = t.restartCrashedNodes(ctx, episodeStart)
		}
		if err != nil {
			return counts, err
		}
	}
	return counts, t.waitForSiteRepair(ctx)
}

// waitForSiteRepair waits until the status shows every server ready, and that any site may fail.
func (t *testbed) waitForSiteRepair(ctx context.Context) error {
	probe := Probe{Rule: RuleAvailability, Start: getTime()}
	var log client.CatalogLog
	isRepaired := func() bool {
		output, err := t.newCommand(ctx, []string{"log-stores", "list"}).Output()
		if log = (client.CatalogLog{}); err != nil || json.Unmarshal(output, &log) != nil || log.FaultTolerance == nil {
			return false
		}
		tolerance := log.FaultTolerance
		return len(tolerance.UnreadyServers) == 0 && len(tolerance.Sites) == siteCount &&
			!slices.ContainsFunc(tolerance.Sites, func(site client.Site) bool { return !site.MayFail })
	}
	if waitUntil(ctx, commandTimeout, isRepaired) || ctx.Err() != nil {
		t.wipedGateways.Clear()
		return ctx.Err()
	}
	probe.Mismatch = fmt.Sprintf("after %v without a fault, the cluster's fault tolerance is %+v", commandTimeout, log.FaultTolerance)
	t.recorder.recordProbe(probe)
	return fmt.Errorf("%w: %s", errProcedureFailed, probe.Mismatch)
}
