package archiverun

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/httpfetch"
	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
)

const (
	sampleInterval = time.Second
	// A stall is the time by which a sleep of stallProbeInterval ends late.
	stallProbeInterval = 10 * time.Millisecond
	stackInterval      = 3 * time.Second
)

// HostCounters are totals since a machine's start. Times are in seconds, summed over the cores.
type HostCounters struct {
	User, Kernel, Disk, Withheld, Idle float64
	SentBytes, SentPackets             uint64
}

// NodeCounters are totals over a node's processes, since their start. Times are in seconds.
type NodeCounters struct {
	Role string
	// Runnable is the time that the threads have waited for a core.
	User, Kernel, Runnable  float64
	ReadBytes, WrittenBytes uint64
	ResidentBytes           int64
}

// Sample is one line of a machine's samples.jsonl.
type Sample struct {
	Time time.Time
	Host string
	HostCounters
	LoadAverage float64
	// LongestStall covers the time since the last sample.
	LongestStall time.Duration
	Nodes        map[string]NodeCounters
	// WaitingReads counts the first gateway's reads by what they wait for. It is nil in most samples.
	WaitingReads map[string]int
}

// sampler records a machine's samples.
type sampler struct {
	machine *Machine
	// processListers has a func() []int for each Node that has started.
	processListers sync.Map
	longestStall   atomic.Int64
	waitingReads   atomic.Pointer[map[string]int]
}

func (s *sampler) addNode(node Node, listProcessIDs func() []int) {
	s.processListers.Store(node, listProcessIDs)
}

// run returns when ctx ends, or a sample cannot be taken.
func (s *sampler) run(ctx context.Context, nodes []Node) error {
	var workers sync.WaitGroup
	defer workers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	workers.Go(func() { s.detectStalls(ctx) })
	if gateway := s.machine.Plan.listNodes(RoleGateway)[0]; slices.Contains(nodes, gateway) {
		workers.Go(func() { s.sampleStacks(ctx, gateway) })
	}
	for syncutil.Sleep(ctx, time.Until(time.Now().Truncate(sampleInterval).Add(sampleInterval))) {
		if err := s.writeSample(); err != nil {
			return err
		}
	}
	return nil
}

func (s *sampler) writeSample() (err error) {
	sample := Sample{Time: time.Now(), Host: s.machine.Host, Nodes: map[string]NodeCounters{}}
	if sample.HostCounters, sample.LoadAverage, err = readHostCounters(); err != nil {
		return err
	}
	for node, listProcessIDs := range s.processListers.Range {
		counters := NodeCounters{Role: node.(Node).Role}
		for _, pid := range listProcessIDs.(func() []int)() {
			counters.addProcess(pid)
		}
		sample.Nodes[node.(Node).getName()] = counters
	}
	// The stall is read last, so that one which has delayed this sample has been noticed.
	sample.LongestStall = time.Duration(s.longestStall.Swap(0))
	if counts := s.waitingReads.Swap(nil); counts != nil {
		sample.WaitingReads = *counts
	}
	return appendJSONLine(filepath.Join(s.machine.OutputDirectory, samplesFileName), sample)
}

func (s *sampler) detectStalls(ctx context.Context) {
	for last := time.Now(); syncutil.Sleep(ctx, stallProbeInterval); {
		now := time.Now()
		if stall := int64(now.Sub(last) - stallProbeInterval); stall > s.longestStall.Load() {
			s.longestStall.Store(stall)
		}
		last = now
	}
}

func (s *sampler) sampleStacks(ctx context.Context, gateway Node) {
	url := "http://" + gateway.getListenAddress(debugPort) + "/debug/pprof/goroutine?debug=1"
	for syncutil.Sleep(ctx, stackInterval) {
		// A gateway that does not answer has no sample.
		if profile, err := httpfetch.FetchBody(ctx, url); err == nil {
			s.waitingReads.Store(new(countWaitingReads(string(profile))))
		}
	}
}

var (
	readHandlerPattern = regexp.MustCompile(`httpapi\.\(\*Handler\)\.serve\w*Read`)
	stackCountPattern  = regexp.MustCompile(`(?m)^(\d+) @`)
	// A read waits for the innermost of these in its handler's stack.
	waitFramePattern = regexp.MustCompile(`/(admission|names|locate|read|httpserver|httpapi)\.(?:\S*\.(askOwner))?`)
	waitCauses       = map[string]string{
		"admission": "admission", "names": "name lookup", "locate": "file lookup", "askOwner": "owner gateway", "read": "holders",
		"httpserver": "client", "httpapi": "other",
	}
)

// countWaitingReads parses a goroutine profile. By Little's law, a cause's share of the waiting reads is its share of their time.
func countWaitingReads(profile string) map[string]int {
	counts := map[string]int{}
	for stack := range strings.SplitSeq(profile, "\n\n") {
		frame, countText := waitFramePattern.FindStringSubmatch(stack), stackCountPattern.FindStringSubmatch(stack)
		if frame != nil && countText != nil && readHandlerPattern.MatchString(stack) {
			count, _ := strconv.Atoi(countText[1]) // An overflow gives the largest count.
			counts[waitCauses[cmp.Or(frame[2], frame[1])]] += count
		}
	}
	return counts
}

func appendJSONLine(path string, value any) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(json.NewEncoder(file).Encode(value), file.Close())
}
