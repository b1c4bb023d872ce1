package workload

import (
	"iter"
	"math/rand/v2"
	"time"

	"github.com/selwyn-commons/holdfast/internal/lab/partition"
	"github.com/selwyn-commons/holdfast/internal/lab/stats"
)

// Addressing is how a read identifies its file.
type Addressing string

// The values of Addressing.
const (
	ByHash Addressing = "hash"
	ByName Addressing = "name"
	ByLink Addressing = "link"
)

// Plan determines the requests of one phase. Its times are offsets from the start of the measurement.
type Plan struct {
	Seed uint64
	// ReadRate and UploadRate are per second, for all slices together.
	ReadRate, UploadRate float64
	ZipfExponent         float64
	// LinkShare of the reads are by link, and the rest equally by hash and by name. PlayerShare is a share of video reads.
	LinkShare, PlayerShare float64
	// UsesLibrary sends downloads by hash and by name through the store's own client library.
	UsesLibrary bool
	// ResumesBodies is for a store that does not promise whole responses: a truncated body is resumed, and no violation.
	ResumesBodies bool
	// Requests are measured for Duration. They are also sent for Warmup before it, and for up to Drain after it while
	// measured ones are running.
	Warmup, Duration, Drain time.Duration
	// PeriodCount is the number of equal parts of Duration that are also reported separately.
	PeriodCount int
	// Both rates are multiplied by Surge, which is at least 1, from EventStart to EventEnd.
	Surge                float64
	EventStart, EventEnd time.Duration
	// FaultyAddresses has the host:port of every listener of the gateways that get a fault.
	FaultyAddresses map[string]bool
	// FirstUploadIndex is above the index of every earlier file.
	FirstUploadIndex int
}

// Request is a scheduled read or upload.
type Request struct {
	Time       time.Duration
	File       File
	Addressing Addressing
	IsPlayer   bool
	// seed determines the gateway and a player's behaviour.
	seed uint64
}

// IsMeasured reports whether request counts toward the result.
func (p *Plan) IsMeasured(request Request) bool {
	return request.Time >= 0 && request.Time < p.Duration
}

// listTimes yields a Poisson process. It thins one that has the surge's rate throughout.
func (p *Plan) listTimes(random *rand.Rand, rate float64) iter.Seq[time.Duration] {
	return func(yield func(time.Duration) bool) {
		var origin time.Time
		for arrival := range stats.ListArrivals(random, rate*p.Surge, origin, p.Warmup+p.Duration+p.Drain) {
			offset := arrival.Sub(origin) - p.Warmup
			if isKept := (offset >= p.EventStart && offset < p.EventEnd) || random.Float64()*p.Surge < 1; isKept && !yield(offset) {
				return
			}
		}
	}
}

// ListReads yields one slice's reads in order of time.
func (p *Plan) ListReads(files []File, slice partition.Slice) iter.Seq[Request] {
	return func(yield func(Request) bool) {
		random := rand.New(rand.NewPCG(p.Seed, uint64(2*slice.Index+1)))
		for offset := range p.listTimes(random, p.ReadRate/float64(slice.GetCount())) {
			request := Request{Time: offset, File: files[stats.SampleZipf(random, len(files), p.ZipfExponent)], Addressing: ByHash, seed: random.Uint64()}
			request.IsPlayer = random.Float64() < p.PlayerShare && request.File.IsVideo
			if draw := random.Float64(); draw < p.LinkShare {
				request.Addressing = ByLink
			} else if draw < (1+p.LinkShare)/2 {
				request.Addressing = ByName
			}
			if !yield(request) {
				return
			}
		}
	}
}

// listUploads yields one slice's uploads: new content with the size of a random preloaded file.
func (p *Plan) listUploads(files []File, slice partition.Slice) iter.Seq[Request] {
	return func(yield func(Request) bool) {
		random, index := rand.New(rand.NewPCG(p.Seed, uint64(2*slice.Index+2))), p.FirstUploadIndex+slice.Index
		for offset := range p.listTimes(random, p.UploadRate/float64(slice.GetCount())) {
			if !yield(Request{Time: offset, File: File{Index: index, Size: files[random.IntN(len(files))].Size}, seed: random.Uint64()}) {
				return
			}
			index += slice.GetCount()
		}
	}
}
