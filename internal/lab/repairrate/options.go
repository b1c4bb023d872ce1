// Package repairrate measures how fast one gateway repairs from peers behind emulated home links, and what that costs its reads.
//
// The servers are the unchanged program. Each peer is a process of this program in a home of its own, and computes its copies
// instead of storing them. Every volume starts with as many copies as floor, and raising floor starts the repair of all.
package repairrate

import (
	"fmt"
	"log/slog"
	"time"
)

const (
	// initialCopyCount is half of the default target, as after a mass departure. It is the floor of the first phase.
	initialCopyCount = 4
	filesPerVolume   = 20

	minRoundTrip, maxRoundTrip = 20 * time.Millisecond, 120 * time.Millisecond
	lossRate                   = 0.0001
	// payloadShare is the part of a link's IP bytes that TCP's and IP's headers leave.
	payloadShare = 1448.0 / 1500
)

// Options describes a run.
type Options struct {
	// Directory must be new. It receives the logs and the nodes' data.
	Directory string
	// Executable is the holdfast program.
	Executable  string
	PeerCount   int
	UplinkMbits float64
	// ReadRate is the uncached reads of photos a second, in both phases.
	ReadRate float64
	// Duration is that of each phase. The repair's begins Warmup after floor is raised.
	Duration, Warmup time.Duration
	Seed             uint64
	Logger           *slog.Logger
}

// NewDefaultOptions returns a run for about 24 cores, without Directory, Executable and Logger.
func NewDefaultOptions() Options {
	return Options{PeerCount: 400, UplinkMbits: 20, ReadRate: 60, Duration: time.Minute, Warmup: 10 * time.Second, Seed: 1}
}

// Validate returns an error that names the first parameter that is out of range.
func (o *Options) Validate() error {
	switch {
	case o.Directory == "":
		return fmt.Errorf("directory is %q; expected a new directory", o.Directory)
	case o.PeerCount < 12 || o.PeerCount > 10_000:
		return fmt.Errorf("peers is %d; expected 12 to 10000", o.PeerCount)
	case !(o.UplinkMbits >= 1 && o.UplinkMbits <= 1000):
		return fmt.Errorf("uplink is %v Mbit/s; expected 1 to 1000", o.UplinkMbits)
	case !(o.ReadRate > 0 && o.ReadRate <= 10_000):
		return fmt.Errorf("read rate is %v; expected more than 0, up to 10000", o.ReadRate)
	case o.Duration < time.Second || o.Duration > time.Hour || o.Warmup < 0 || o.Warmup > time.Hour:
		return fmt.Errorf("duration is %v and warm-up is %v; expected 1s to 1h, and 0 to 1h", o.Duration, o.Warmup)
	}
	return nil
}

func (o *Options) getUplinkBytesPerSecond() float64 { return o.UplinkMbits * 1e6 / 8 }

// sumUplinks returns the bytes per second that all peers can send over TCP.
func (o *Options) sumUplinks() float64 {
	return float64(o.PeerCount) * o.getUplinkBytesPerSecond() * payloadShare
}
