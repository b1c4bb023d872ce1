package check

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/selwyn-commons/holdfast/internal/base/childprocess"
	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
)

const (
	// signalDelay lets the messages arrive that a node sent before its fault.
	signalDelay     = 50 * time.Millisecond
	flippedBitCount = 24
)

// injection is one planned fault.
type injection struct {
	Fault
	delay, duration time.Duration
	// Without random, a partition blocks both directions and ends for all connections at once.
	random *rand.Rand
}

// heal ends a fault. The caller then starts the node if it is not running.
type heal func() error

func healNothing() error { return nil }

func (t *testbed) runInjection(ctx context.Context, planned injection) error {
	syncutil.Sleep(ctx, planned.delay)
	waitForEnd := newSleepStep(ctx, planned.duration)
	if planned.Kind != faultOldDisk && planned.Kind != faultClonedDisk {
		return t.applyFault(ctx, planned, nil, waitForEnd)
	}
	return t.useSnapshots(planned.Nodes, func(snapshots map[string]string) error {
		syncutil.Sleep(ctx, drawDuration(planned.random, time.Second, 3*time.Second))
		return t.applyFault(ctx, planned, snapshots, waitForEnd)
	})
}

// useSnapshots passes the path of a copy of each node's data directory to use, and then removes the copies.
func (t *testbed) useSnapshots(nodes []string, use func(snapshots map[string]string) error) error {
	snapshots := map[string]string{}
	for _, name := range nodes {
		snapshot, err := t.takeSnapshot(name)
		defer os.RemoveAll(snapshot)
		if snapshots[name] = snapshot; err != nil {
			return err
		}
	}
	return use(snapshots)
}

// applyFault injects a fault, calls duringFault, heals the fault and records it. It heals even when ctx ends.
func (t *testbed) applyFault(ctx context.Context, planned injection, snapshots map[string]string, duringFault func() error) error {
	fault := planned.Fault
	fault.Start, fault.IsSampled = getTime(), fault.Kind == faultPowerLoss
	heals, err := t.injectFault(planned, snapshots)
	if err == nil {
		syncutil.Sleep(ctx, signalDelay)
		fault.Injected = getTime()
		err = duringFault()
	}
	fault.Healing = getTime()
	var group errgroup.Group
	for _, healNode := range heals {
		group.Go(healNode)
	}
	err = errors.Join(err, group.Wait())
	if faultEffects[fault.Kind]&cutsLinks == 0 {
		for _, name := range fault.Nodes {
			group.Go(func() error { return t.ensureRunning(ctx, name) })
		}
		err = errors.Join(err, group.Wait())
	}
	fault.End = getTime()
	t.recorder.recordFault(fault)
	if err != nil {
		return fmt.Errorf("inject %s on %v: %w", fault.Kind, fault.Nodes, err)
	}
	return nil
}

func (t *testbed) injectFault(planned injection, snapshots map[string]string) (heals []heal, err error) {
	if faultEffects[planned.Kind]&cutsLinks != 0 {
		added := &partition{fault: planned.Fault, blocksOutgoing: true, blocksIncoming: true, passesNewConnections: planned.Kind == faultLinkStall}
		var retransmissionDelay time.Duration
		if random := planned.random; random != nil {
			if planned.Kind == faultOneWay || planned.Kind == faultLinkStall && random.IntN(2) == 0 {
				added.blocksOutgoing = random.IntN(2) == 0
				added.blocksIncoming = !added.blocksOutgoing
			}
			// Half of the partitions end for all connections at once.
			retransmissionDelay = max(0, drawDuration(random, -maxRetransmissionDelay, maxRetransmissionDelay))
		}
		removePartition := t.network.addPartition(added, retransmissionDelay)
		return []heal{func() error { removePartition(); return nil }}, nil
	}
	if planned.Kind == faultPowerLoss {
		// All nodes lose power at once.
		t.pauseNodes(planned.Nodes)
	}
	for _, name := range planned.Nodes {
		if !t.IsNodeRunning(name) {
			t.recordCrash(name, cmp.Or(planned.Start, getTime()))
			if err := t.StartNode(name); err != nil {
				return heals, err
			}
		}
		healNode, err := t.injectAtNode(planned, name, snapshots[name])
		if err != nil {
			return heals, err
		}
		heals = append(heals, healNode)
	}
	return heals, nil
}

func (t *testbed) pauseNodes(nodes []string) {
	var group sync.WaitGroup
	for _, name := range nodes {
		group.Go(func() { _ = t.PauseNode(name) }) // injectFault reports a node that has crashed.
	}
	group.Wait()
}

func (t *testbed) injectAtNode(planned injection, name, snapshot string) (heal, error) {
	disk := t.disks[name]
	switch planned.Kind {
	case faultKill:
		return healNothing, t.KillNode(name)
	case faultPause:
		return func() error { return t.ResumeNode(name) }, t.PauseNode(name)
	case faultEmptyDisk, faultOldDisk, faultRestore, faultMembership:
		return healNothing, t.replaceDisk(name, snapshot)
	case faultClonedDisk:
		return t.startClone(name, snapshot)
	case faultStalledDisk:
		return disk.Thaw, disk.Freeze()
	case faultFullDisk:
		return func() error { return t.healWriteErrors(name, disk.RemoveFiller()) }, disk.Fill()
	case faultFullPeer:
		return t.fillPeer(name, planned.random)
	case faultReadErrors:
		return t.failReads(name, planned.random)
	case faultWriteErrors:
		restore, err := failWrites(t.findProcess(name))
		return func() error { restore(); return t.healWriteErrors(name, nil) }, err
	case faultPowerLoss:
		// The process stays paused until the power returns, so that its connections are not closed.
		unlock := t.lockDisk(name)
		takeSample := func() error {
			if !t.isPeer(name) {
				return nil
			}
			return t.samplers[name].takeSampleLocked()
		}
		restorePower := func() error {
			defer unlock()
			return errors.Join(t.KillNode(name), disk.Unmount(), disk.Mount(), takeSample())
		}
		if err := runSteps(takeSample, disk.CutPower); err != nil {
			unlock()
			return nil, err
		}
		return restorePower, nil
	case faultBitRot:
		return t.injectBitRot(name, planned.random)
	case faultCacheDamage:
		return t.startCacheDamage(name, planned.random.Uint64()), nil
	case faultClockSkew:
		return t.skewClock(name, planned.random)
	}
	return nil, fmt.Errorf("unknown fault kind %q", planned.Kind)
}

// healWriteErrors gives a coordinator that exits because of a write error the time to do so. No other node may exit.
func (t *testbed) healWriteErrors(name string, err error) error {
	if slices.Contains(t.coordinators, name) {
		time.Sleep(time.Second)
	} else if !t.IsNodeRunning(name) {
		t.recordCrash(name, getTime())
	}
	return err
}

func (t *testbed) findProcess(name string) int {
	for pid, running := range t.listProcesses() {
		if running == name {
			return pid
		}
	}
	return -1
}

func (t *testbed) recordCrash(name string, since Time) {
	t.recorder.recordFault(Fault{Kind: faultCrash, Nodes: []string{name}, Start: since, End: getTime()})
}

// takeSnapshot copies a node's data directory while the node is paused.
func (t *testbed) takeSnapshot(name string) (snapshot string, err error) {
	start := getTime()
	if t.PauseNode(name) == nil {
		defer func() {
			err = errors.Join(err, t.ResumeNode(name))
			t.recorder.recordFault(Fault{Kind: faultPause, Nodes: []string{name}, Start: start, End: getTime()})
		}()
	}
	snapshot = filepath.Join(filepath.Dir(t.GetManifestPath()), "snapshot-"+name)
	return snapshot, os.CopyFS(snapshot, os.DirFS(t.nodes[name].DataDirectory))
}

// startClone runs a second peer with the same identity. Its disk is discarded afterwards.
func (t *testbed) startClone(name, snapshot string) (heal, error) {
	command := t.nodes[name].Command
	// One of the two processes may exit.
	clone, err := childprocess.Start(exec.Command(command[0], append(slices.Clone(command[1:]), "--data-directory="+snapshot)...),
		snapshot+".log", func(*os.ProcessState) {})
	if err != nil {
		return nil, err
	}
	return clone.Kill, nil
}

// injectBitRot flips bits in a running node's files. A server's damaged disk is replaced when the fault ends.
func (t *testbed) injectBitRot(name string, random *rand.Rand) (heal, error) {
	isPeer := t.isPeer(name)
	var paths []string
	_ = filepath.WalkDir(t.nodes[name].DataDirectory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() && entry.Name() == cacheDirectoryName {
			return filepath.SkipDir // Its many files would take nearly all flips.
		}
		if err == nil && !entry.IsDir() && (!isPeer || strings.HasSuffix(path, ".pack")) {
			paths = append(paths, path)
		}
		return nil
	})
	for count := 0; count < flippedBitCount && len(paths) > 0; count++ {
		if err := flipBit(paths[random.IntN(len(paths))], random); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	if isPeer {
		return healNothing, nil
	}
	// A server reads most of its files only when it starts.
	start := getTime()
	return func() error {
		defer func() {
			t.recorder.recordFault(Fault{Kind: faultKill, Nodes: []string{name}, Start: start, End: getTime()})
		}()
		return errors.Join(t.replaceDisk(name, ""), t.ensureRunning(context.Background(), name))
	}, errors.Join(t.KillNode(name), t.StartNode(name))
}

func (t *testbed) isPeer(name string) bool { return t.samplers[name] != nil }

func flipBit(path string, random *rand.Rand) error {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil || info.Size() == 0 {
		return err
	}
	offset, value := random.Int64N(info.Size()), []byte{0}
	if count, _ := file.ReadAt(value, offset); count == 0 {
		return nil // The file was truncated meanwhile.
	}
	value[0] ^= 1 << random.IntN(8)
	if _, err = file.WriteAt(value, offset); err != nil {
		return err
	}
	return file.Sync()
}

// skewClock shifts the wall clock of a running node that was built by BuildSkewableExecutable.
func (t *testbed) skewClock(name string, random *rand.Rand) (heal, error) {
	offset := drawDuration(random, time.Minute, 72*time.Hour)
	if random.IntN(2) == 0 {
		offset = -offset
	}
	path := t.nodes[name].DataDirectory + clockOffsetSuffix
	return func() error { return os.Remove(path) }, os.Symlink(fmt.Sprint(int64(offset.Seconds())), path)
}

func drawDuration(random *rand.Rand, low, high time.Duration) time.Duration {
	return low + time.Duration(random.Int64N(int64(high-low)))
}
