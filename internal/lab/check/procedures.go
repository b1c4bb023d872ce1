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
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
)

// The targets of scenarios that are procedures: faults with an operator's commands between them.
const (
	// targetOfflineHolders keeps some peers stopped until a first recover has ended.
	targetOfflineHolders = "offline-holders"
	// targetLaggingMinority stops the coordinators outside the quorum before the snapshots, so that no disk is current.
	targetLaggingMinority = "lagging-minority"
	// targetAllServers restarts every server at once, each from its current disk or an old one.
	targetAllServers          = "all-servers"
	targetRevokedCredential   = "revoked-credential"
	targetAddedCoordinator    = "added-coordinator"
	targetReplacedCoordinator = "replaced-coordinator"
)

// commandTimeout is how long an operator's command is repeated.
const commandTimeout = 90 * time.Second

// errCommandFailed ends a seed's faults, because the cluster's state is unknown. The history has the violation.
var errCommandFailed = errors.New("an operator's command failed")

// findProcedure returns nil if the scenario needs no command.
func (t *testbed) findProcedure(selected scenario) func(context.Context, *rand.Rand, scenario) error {
	switch {
	case selected.kind == faultRestore,
		selected.kind == faultOldDisk && slices.Contains([]string{targetQuorum, targetAllCoordinators, targetLaggingMinority}, selected.target):
		return t.runRollback
	case selected.target == targetAllServers:
		return t.restartAllServers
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
		command := exec.CommandContext(commandContext, t.nodes[t.peers[0]].Command[0], slices.Concat(arguments, []string{"--json", "--cluster-file", t.Manifest().ClusterFile})...)
		command.Stderr = &progress
		output, err := command.Output()
		fmt.Fprintf(log, "%s %v: %v\n%s%s", time.Now().Format(time.RFC3339Nano), arguments, err, &progress, output)
		// Names that a rollback left dangling make recover exit with this code. The rules judge what it left unrecorded.
		if err == nil || arguments[0] == "recover" && command.ProcessState.ExitCode() == int(cliutil.ExitDegraded) {
			if t.recorder.recordProbe(probe); result == nil {
				return nil
			}
			return json.Unmarshal(output, result)
		}
		if !syncutil.Sleep(commandContext, time.Second) {
			probe.Mismatch = fmt.Sprintf("holdfast %v failed for %v: %v: %.600s", arguments, commandTimeout, err, string(output)+progress.String())
			t.recorder.recordProbe(probe)
			return fmt.Errorf("%w: %s", errCommandFailed, probe.Mismatch)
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

// runRollback takes the catalog a few seconds back in time, leaves it to the clients for a while, and runs recover.
func (t *testbed) runRollback(ctx context.Context, random *rand.Rand, selected scenario) error {
	var offline []string
	if selected.target == targetOfflineHolders {
		offline = t.selectNodes(random, targetPeers)
	}
	drawSleep := func() func() error { return newSleepStep(ctx, drawDuration(random, 2*time.Second, maxFaultDuration)) }
	return t.rollBackCatalog(ctx, selected, drawNodes(random, t.coordinators, len(t.coordinators)), offline, drawSleep(), drawSleep())
}

// restartAllServers gives old disks to any number of gateways and at least one coordinator. Recover follows only if
// those are a quorum; otherwise no change may be lost.
func (t *testbed) restartAllServers(ctx context.Context, random *rand.Rand, selected scenario) error {
	coordinators := drawNodes(random, t.coordinators, 1+random.IntN(len(t.coordinators)))
	oldServers := slices.Concat(coordinators, drawNodes(random, t.gateways, random.IntN(len(t.gateways)+1)))
	drawSleep := func() func() error { return newSleepStep(ctx, drawDuration(random, 2*time.Second, maxFaultDuration)) }
	if len(coordinators) < t.Quorum {
		return t.restoreOldDisks(ctx, selected.target, oldServers, drawSleep())
	}
	return t.rollBackCatalog(ctx, selected, oldServers, nil, drawSleep(), drawSleep())
}

// rollBackCatalog makes the catalog forget what happened during beforeLoss. It calls beforeRecover while the offline peers
// are stopped, and again after a first recover and their return. It passes servers to restoreOldDisks.
func (t *testbed) rollBackCatalog(ctx context.Context, selected scenario, servers, offline []string, beforeLoss, beforeRecover func() error) error {
	rollback := Rollback{Snapshot: getTime(), Start: maxTime, End: maxTime, RecoverStart: maxTime, RecoverEnd: maxTime}
	defer t.recorder.record(func(h *History) { h.Rollbacks = append(h.Rollbacks, rollback) })
	startLoss := func() error { err := beforeLoss(); rollback.Start = getTime(); return err }
	endLoss := func() error { rollback.End = getTime(); return nil }
	runRecover := func() error {
		rollback.RecoverStart = min(rollback.RecoverStart, getTime())
		defer func() { rollback.RecoverEnd = getTime() }()
		return t.runCommand(ctx, nil, "recover")
	}
	waitForRecovery := newSleepStep(ctx, t.getRecoveryDelay())
	if selected.kind == faultOldDisk {
		replaceDisks := func() error { return t.restoreOldDisks(ctx, selected.target, servers, startLoss) }
		return runSteps(replaceDisks, func() error { return t.waitForLeaders(ctx) }, endLoss, beforeRecover, runRecover, waitForRecovery)
	}
	path := t.getPath("catalog.backup")
	restoreBackup := func() error { return t.restoreBackup(ctx, path) }
	err := runSteps(t.newCommandStep(ctx, "backup", path), startLoss, func() error {
		return t.runDuringFault(ctx, Fault{Kind: faultKill, Nodes: offline}, restoreBackup, endLoss, beforeRecover, runRecover)
	})
	if err == nil && len(offline) > 0 {
		err = runSteps(waitForRecovery, beforeRecover, runRecover)
	}
	return errors.Join(err, waitForRecovery())
}

// waitForLeaders takes a backup, which needs a linearizable read of every Raft group.
func (t *testbed) waitForLeaders(ctx context.Context) error {
	path := t.getPath("probe.backup")
	defer os.Remove(path) // After the next rollback, backup would refuse to replace it.
	return t.runCommand(ctx, nil, "backup", path)
}

func (t *testbed) restoreBackup(ctx context.Context, path string) error {
	return t.runDuringFault(ctx, Fault{Kind: faultRestore, Nodes: t.coordinators}, newSleepStep(ctx, time.Second), func() error {
		var addresses []string
		for _, name := range t.coordinators {
			if err := t.StartNode(name); err != nil {
				return err
			}
			addresses = append(addresses, t.getAddress(name))
		}
		return t.runCommand(ctx, nil, "restore", path, "--coordinators", strings.Join(addresses, ","))
	})
}

// restoreOldDisks restarts servers from the disks that they had before beforeLoss. A quorum is taken from the start of servers.
func (t *testbed) restoreOldDisks(ctx context.Context, target string, servers []string, beforeLoss func() error) error {
	var lagging, restarted []string
	if target == targetLaggingMinority {
		lagging = servers[len(servers)/2+1:]
	}
	if target == targetAllServers {
		restarted = slices.DeleteFunc(slices.Concat(t.coordinators, t.gateways), func(name string) bool { return slices.Contains(servers, name) })
	} else if target != targetAllCoordinators {
		servers = servers[:len(servers)/2+1]
	}
	return t.runDuringFault(ctx, Fault{Kind: faultKill, Nodes: lagging}, func() error {
		return t.useSnapshots(servers, func(snapshots map[string]string) error {
			return runSteps(beforeLoss, func() error {
				// A gateway becomes ready only once a quorum runs, so both faults end together.
				var faults errgroup.Group
				var stopped sync.WaitGroup
				for _, fault := range []Fault{{Kind: faultOldDisk, Nodes: servers}, {Kind: faultKill, Nodes: restarted}} {
					if len(fault.Nodes) == 0 {
						continue
					}
					stopped.Add(1)
					faults.Go(func() error {
						markStopped := sync.OnceFunc(stopped.Done)
						defer markStopped()
						return t.applyFault(ctx, injection{Fault: fault}, snapshots, func() error {
							markStopped()
							syncutil.Sleep(ctx, time.Second)
							stopped.Wait()
							return ctx.Err()
						})
					})
				}
				return faults.Wait()
			})
		})
	})
}
