package check

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
)

// credential is the output of 'holdfast credentials create'.
type credential struct {
	Token     string `json:"token"`
	AccessKey string `json:"access_key"`
}

// restoreRevokedCredential restarts a gateway from a disk that has a revoked credential and lacks a current one. The
// coordinators are down meanwhile, and in half of the cases the other gateways too.
func (t *testbed) restoreRevokedCredential(ctx context.Context, random *rand.Rand, _ scenario) error {
	gateways, stopped := drawNodes(random, t.gateways, len(t.gateways)), t.coordinators
	if random.IntN(2) == 0 {
		stopped = slices.Concat(stopped, gateways[1:])
	}
	return t.restoreGatewayDisk(ctx, random, gateways[0], stopped)
}

func (t *testbed) restoreGatewayDisk(ctx context.Context, random *rand.Rand, gateway string, stopped []string) error {
	var revoked, current credential
	target := request{method: MethodPut, file: t.workload.createFile(), gatewayIndex: slices.Index(t.gateways, gateway)}
	waitForStatus := func(used *credential, expected int) func() error {
		return func() error {
			probe := Probe{Rule: RuleCredential, Start: getTime()}
			if !waitUntil(ctx, readinessTimeout, func() bool { return t.workload.readWithToken(target, used.Token) == expected }) {
				probe.Mismatch = fmt.Sprintf("%s did not answer %d to credential %s within %v of its change", gateway, expected, used.AccessKey, readinessTimeout)
			}
			t.recorder.recordProbe(probe)
			return ctx.Err()
		}
	}
	createCredential := func(created *credential) func() error {
		return func() error {
			return t.runCommand(ctx, created, "credentials", "create", fmt.Sprintf("check-%x", random.Uint64()))
		}
	}
	waitUntil(ctx, readinessTimeout, func() bool { return isSuccess(t.workload.sendFileRequest(target)) })
	if err := runSteps(createCredential(&revoked), waitForStatus(&revoked, http.StatusOK)); err != nil {
		return err
	}
	return t.useSnapshots([]string{gateway}, func(snapshots map[string]string) error {
		err := runSteps(createCredential(&current), t.newCommandStep(ctx, "credentials", "revoke", revoked.AccessKey),
			waitForStatus(&current, http.StatusOK), waitForStatus(&revoked, http.StatusUnauthorized))
		if err != nil {
			return err
		}
		var probes sync.WaitGroup
		probeContext, stopProbes := context.WithCancel(ctx)
		defer probes.Wait()
		defer stopProbes()
		probes.Go(func() { t.workload.probeCredential(probeContext, target, revoked, http.StatusUnauthorized) })
		probes.Go(func() { t.workload.probeCredential(probeContext, target, current, http.StatusOK) })
		var faults errgroup.Group
		faults.Go(func() error {
			return t.runDuringFault(ctx, Fault{Kind: faultKill, Nodes: stopped}, newSleepStep(ctx, maxFaultDuration+time.Second))
		})
		faults.Go(func() error {
			return t.applyFault(ctx, injection{Fault: Fault{Kind: faultOldDisk, Nodes: []string{gateway}}}, snapshots, newSleepStep(ctx, time.Second))
		})
		return faults.Wait()
	})
}

// waitUntil reports whether isDone returned true before the timeout.
func waitUntil(ctx context.Context, timeout time.Duration, isDone func() bool) bool {
	for deadline := getTime() + timeout; !isDone(); {
		if getTime() > deadline || !syncutil.Sleep(ctx, 50*time.Millisecond) {
			return false
		}
	}
	return true
}

// readWithToken returns the status of a read that the history does not record.
func (w *Workload) readWithToken(r request, token string) int {
	response, _, err := w.sendWithToken(token, http.MethodGet, w.options.Gateways[r.gatewayIndex]+"/v1/files/"+r.file.sha256, "", nil) //nolint:bodyclose // sendWithToken closes it.
	if err != nil {
		return statusNoAnswer
	}
	return response.StatusCode
}

// probeCredential reads a stored file until ctx ends. Each answer must have the expected status, or 503.
func (w *Workload) probeCredential(ctx context.Context, r request, used credential, expected int) {
	for syncutil.Sleep(ctx, retryDelay) {
		probe := Probe{Rule: RuleCredential, Start: getTime()}
		status := w.readWithToken(r, used.Token)
		if status == statusNoAnswer {
			continue
		}
		if status != expected && status != http.StatusServiceUnavailable {
			probe.Mismatch = fmt.Sprintf("%s answered %d to credential %s; expected %d or 503", w.gatewayNames[r.gatewayIndex], status, used.AccessKey, expected)
		}
		w.recorder.recordProbe(probe)
	}
}
