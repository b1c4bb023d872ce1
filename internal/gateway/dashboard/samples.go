package dashboard

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/fsutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// sampleInterval is in policy time.
	sampleInterval       = 5 * time.Minute
	samplesFormatVersion = 1
	// Growth is measured over the last growthWindow seconds, once the samples span minGrowthSpan.
	growthWindow  = 7 * daySeconds
	minGrowthSpan = hourSeconds
	// maxClockSkew is the seconds by which policy time may go back before the samples are taken to be of another clock.
	maxClockSkew = hourSeconds
)

// sample holds the cluster's counters at one policy time.
type sample struct {
	Second      int64 `json:"second"`
	SealedBytes int64 `json:"sealed_bytes"`
	RepairBytes int64 `json:"repair_bytes"`
	// DepartedBytes accumulates the leaders' counts since this gateway's first sample.
	DepartedBytes int64 `json:"departed_bytes"`
	// UplinkUse is the fraction of the online peers' uplinks that this gateway used, or nil if their capacity was unknown.
	UplinkUse *float64 `json:"uplink_use,omitempty"`
}

type samplesFile struct {
	Version int      `json:"version"`
	Samples []sample `json:"samples"`
	// DepartedBytes holds the last count of each shard leader, by incarnation.
	DepartedBytes map[uint64]int64 `json:"departed_bytes"`
}

// sampleLog holds eight weeks of samples in time order. Stored samples are never modified.
type sampleLog struct {
	mutex sync.Mutex
	state samplesFile
}

func (l *sampleLog) loadFile(path string) error {
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	var state samplesFile
	if err := json.Unmarshal(data, &state); err != nil {
		return err
	}
	if state.Version != samplesFormatVersion {
		return fmt.Errorf("format version is %d; expected %d", state.Version, samplesFormatVersion)
	}
	l.state = state
	return nil
}

func (l *sampleLog) saveFile(path string) error {
	l.mutex.Lock()
	state := l.state
	l.mutex.Unlock()
	state.Version = samplesFormatVersion
	data, err := json.Marshal(state)
	if err != nil {
		return err
	}
	return fsutil.WriteFileAtomic(path, data, 0o600)
}

func (l *sampleLog) listSamples() []sample {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.state.Samples
}

// listCurrentSamples is listSamples with a further sample of shards, which is not stored.
func (l *sampleLog) listCurrentSamples(shards []*wire.ShardUsage) []sample {
	l.mutex.Lock()
	current := sampleLog{state: l.state}
	l.mutex.Unlock()
	current.state.Samples = slices.Clip(current.state.Samples)
	current.addSample(shards, 0)
	return current.state.Samples
}

// addSample appends the sum of all shards. peerRate is the bytes per second that this gateway takes from peers.
func (l *sampleLog) addSample(shards []*wire.ShardUsage, peerRate float64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	next, departedBytes := sample{}, map[uint64]int64{}
	var capacity float64
	for _, shard := range shards {
		capacity = max(capacity, shard.Status.GetOnlineUplinkBytesPerSecond())
		next.Second = max(next.Second, shard.PolicyMs/1000)
		next.SealedBytes += shard.Status.GetSealedBytes()
		next.RepairBytes += shard.Status.GetRepairBytesTotal()
		next.DepartedBytes += shard.DepartedBytes - l.state.DepartedBytes[shard.Incarnation]
		departedBytes[shard.Incarnation] = shard.DepartedBytes
	}
	if capacity > 0 {
		next.UplinkUse = new(peerRate / capacity)
	}
	samples := listSamplesSince(l.state.Samples, next.Second-rangeSeconds["8w"])
	switch count := len(samples); {
	case count == 0 || next.Second < samples[count-1].Second-maxClockSkew:
		samples, next.DepartedBytes = nil, 0
	case next.Second <= samples[count-1].Second:
		return
	default:
		next.DepartedBytes += samples[count-1].DepartedBytes
	}
	l.state.Samples, l.state.DepartedBytes = append(samples, next), departedBytes
}

func listSamplesSince(samples []sample, second int64) []sample {
	index, _ := slices.BinarySearchFunc(samples, second, func(entry sample, second int64) int { return int(entry.Second - second) })
	return samples[index:]
}

// measureGrowth returns the net growth of the files' encrypted sizes, in bytes per day.
func measureGrowth(samples []sample) (growth float64, ok bool) {
	if len(samples) == 0 {
		return 0, false
	}
	last := samples[len(samples)-1]
	first := listSamplesSince(samples, last.Second-growthWindow)[0]
	if last.Second-first.Second < minGrowthSpan {
		return 0, false
	}
	return float64(last.SealedBytes-first.SealedBytes) * daySeconds / float64(last.Second-first.Second), true
}

// RepairChart is the bytes in each bin that repair copied, and that eager repair would have copied.
type RepairChart struct {
	Axis
	RepairBytes []float64 `json:"repair_bytes"`
	EagerBytes  []float64 `json:"eager_bytes"`
}

// chartRepair spreads the increase between two samples evenly over the time between them.
func chartRepair(samples []sample, span int64) RepairChart {
	axis := Axis{Step: 1}
	if len(samples) > 0 {
		axis = newAxis(samples[0].Second, samples[len(samples)-1].Second, span, hourSeconds/2)
	}
	repair, eager := newIntegral(axis), newIntegral(axis)
	for index := 1; index < len(samples); index++ {
		before, after := samples[index-1], samples[index]
		seconds := float64(after.Second - before.Second)
		// A restored catalog has a lower total.
		repair.addInterval(before.Second, after.Second, float64(max(0, after.RepairBytes-before.RepairBytes))/seconds)
		eager.addInterval(before.Second, after.Second, float64(after.DepartedBytes-before.DepartedBytes)/seconds)
	}
	return RepairChart{axis, repair.listSums(), eager.listSums()}
}
