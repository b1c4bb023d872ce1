package check

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
)

// The targets of scenarios that are procedures: steps that depend on each other, such as an operator's commands.
const (
	// targetOfflineHolders keeps some peers stopped during a restore.
	targetOfflineHolders = "offline-holders"
	// targetLaggingMinority stops the coordinators outside the quorum before the snapshots, so that no disk is current.
	targetLaggingMinority = "lagging-minority"
	// targetAbsentStores keeps the log stores that have the latest entries stopped while the coordinators start from old disks.
	targetAbsentStores = "absent-stores"
	// targetLostMinority is every server. A minority of the coordinators and of the log stores is destroyed.
	targetLostMinority = "lost-minority"
	// targetAllServers restarts every server at once, and replaces the disks of some coordinators or of some gateways.
	targetAllServers          = "all-servers"
	targetRevokedCredential   = "revoked-credential"
	targetAddedCoordinator    = "added-coordinator"
	targetReplacedCoordinator = "replaced-coordinator"
)

// commandTimeout is how long an operator's command is repeated.
const commandTimeout = 90 * time.Second

// errProcedureFailed ends a seed's faults, because the cluster's state is unknown. The history has the violation.
var errProcedureFailed = errors.New("a procedure failed")

// findProcedure returns nil if the scenario is no procedure.
func (t *testbed) findProcedure(selected scenario) func(context.Context, *rand.Rand, scenario) error {
	switch {
	case selected.kind == faultRestore:
		return t.runRestore
	case (selected.kind == faultOldDisk || selected.kind == faultEmptyDisk) &&
		slices.Contains([]string{targetQuorum, targetAllCoordinators, targetLaggingMinority, targetAllGateways, targetAllServers}, selected.target):
		return t.runDiskReplacement
	case selected.target == targetAbsentStores:
		return t.runAbsentStores
	case selected.target == targetLostMinority:
		return t.runPowerCut
	case selected.target == targetRevokedCredential:
		return t.restoreRevokedCredential
	case selected.kind == faultMembership && selected.target == targetGateway:
		return t.replaceGateway
	case selected.kind == faultMembership:
		return t.changeCoordinators
	}
	return nil
}

func (t *testbed) getPath(elements ...string) string {
	return filepath.Join(filepath.Dir(t.GetManifestPath()), filepath.Join(elements...))
}

func (t *testbed) newCommand(ctx context.Context, arguments []string) *exec.Cmd {
	return exec.CommandContext(ctx, t.nodes[t.peers[0]].Command[0], slices.Concat(arguments, []string{"--json", "--cluster-file", t.Manifest().ClusterFile})...)
}

// runCommand repeats a holdfast command until it succeeds, and decodes its output into result unless that is nil.
func (t *testbed) runCommand(ctx context.Context, result any, arguments ...string) error {
	log, err := os.OpenFile(t.getPath("logs", "operator.log"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	probe := Probe{Rule: RuleOperator, Start: getTime()}
	commandContext, cancel := context.WithTimeout(ctx, commandTimeout)
	defer cancel()
	for {
		var progress bytes.Buffer
		command := t.newCommand(commandContext, arguments)
		command.Stderr = &progress
		output, err := command.Output()
		fmt.Fprintf(log, "%s %v: %v\n%s%s", time.Now().Format(time.RFC3339Nano), arguments, err, &progress, output)
		if err == nil {
			if t.recorder.recordProbe(probe); result == nil {
				return nil
			}
			return json.Unmarshal(output, result)
		}
		if !syncutil.Sleep(commandContext, time.Second) {
			probe.Mismatch = fmt.Sprintf("holdfast %v failed for %v: %v: %.600s", arguments, commandTimeout, err, string(output)+progress.String())
			t.recorder.recordProbe(probe)
			return fmt.Errorf("%w: %s", errProcedureFailed, probe.Mismatch)
		}
	}
}

func (t *testbed) getAddress(server string) string {
	return getFlag(t.nodes[server], "--advertise-address=")
}

// runSteps stops at the first error.
func runSteps(steps ...func() error) error {
	for _, step := range steps {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

// runDuringFault ends the fault even if a step fails. A fault without nodes is omitted.
func (t *testbed) runDuringFault(ctx context.Context, fault Fault, steps ...func() error) error {
	if len(fault.Nodes) == 0 {
		return runSteps(steps...)
	}
	return t.applyFault(ctx, injection{Fault: fault}, nil, func() error { return runSteps(steps...) })
}

func newSleepStep(ctx context.Context, duration time.Duration) func() error {
	return func() error { syncutil.Sleep(ctx, duration); return ctx.Err() }
}

func (t *testbed) newCommandStep(ctx context.Context, arguments ...string) func() error {
	return func() error { return t.runCommand(ctx, nil, arguments...) }
}

// waitForLeaders takes a backup, which needs a linearizable read of every Raft group.
func (t *testbed) waitForLeaders(ctx context.Context) error {
	path := t.getPath("probe.backup")
	defer os.Remove(path)
	return t.runCommand(ctx, nil, "backup", path)
}
