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

// A gallery page has minPageCount to maxPageCount photos.
const minPageCount, maxPageCount, meanPageCount = 20, 100, (20 + 100) / 2.0

// Plan determines the requests of one phase. Its times are offsets from the start of the measurement.
type Plan struct {
	Seed uint64
	// ReadRate and UploadRate are per second, for all slices together.
	ReadRate, UploadRate float64
	ZipfExponent         float64
	// LinkShare of the reads are by link, and the rest equally by hash and by name. PlayerShare is a share of video reads.
	LinkShare, PlayerShare float64
	// GalleryShare of the photo reads belong to pages, and SafariShare of the players request closed ranges.
	GalleryShare, SafariShare float64
	// UsesHTTP2 gives each visitor one multiplexed connection. The store's URLs must then be HTTPS.
	UsesHTTP2 bool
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
	// FaultyGateways has the indexes of the gateways that have a fault during Outages.
	FaultyGateways map[int]bool
	Outages        []Outage
	// FirstUploadIndex is above the index of every earlier file.
	FirstUploadIndex int
}

// Request is a scheduled read, gallery page or upload.
type Request struct {
	Time               time.Duration
	File               File
	Addressing         Addressing
	IsPlayer, IsSafari bool
	// Page has the photos of a gallery page, starting with File. They are requested at once.
	Page []File
	// pageBytes is set for each read of a page, and determines its deadline.
	pageBytes int64
	// endsVisit closes the visitor's connection afterwards.
	endsVisit bool
	// seed determines a player's behaviour.
	seed uint64
}

// SplitReads returns a read for each photo of a page, or else the request itself.
func (r *Request) SplitReads() []Request {
	if r.Page == nil {
		return []Request{*r}
	}
	reads, pageBytes := make([]Request, len(r.Page)), int64(0)
	for _, file := range r.Page {
		pageBytes += file.Size
	}
	for index, file := range r.Page {
		reads[index] = Request{Time: r.Time, File: file, Addressing: r.Addressing, pageBytes: pageBytes}
	}
	return reads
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

// ListReads yields one slice's reads and pages in order of time. Of the photo reads that belong to galleries, one in
// meanPageCount becomes a whole page and the others are dropped, which keeps the rate and the popularity of reads.
func (p *Plan) ListReads(files []File, slice partition.Slice) iter.Seq[Request] {
	return func(yield func(Request) bool) {
		random := rand.New(rand.NewPCG(p.Seed, uint64(2*slice.Index+1)))
		drawFile := func() File { return files[stats.SampleZipf(random, len(files), p.ZipfExponent)] }
		readsPerRequest := 1 / (1 - p.GalleryShare + p.GalleryShare/meanPageCount)
		for offset := range p.listTimes(random, p.ReadRate/float64(slice.GetCount())) {
			request := Request{Time: offset, File: drawFile(), Addressing: ByHash, seed: random.Uint64()}
			request.IsPlayer = random.Float64() < p.PlayerShare && request.File.IsVideo
			request.IsSafari = random.Float64() < p.SafariShare && request.IsPlayer
			request.endsVisit = random.Float64() < readsPerRequest/readsPerConnection
			if draw := random.Float64(); !request.File.IsVideo && draw < p.GalleryShare/meanPageCount {
				request.Page = []File{request.File}
				for count := minPageCount + random.IntN(maxPageCount-minPageCount+1); len(request.Page) < count; {
					if file := drawFile(); !file.IsVideo {
						request.Page = append(request.Page, file)
					}
				}
			} else if !request.File.IsVideo && draw < p.GalleryShare {
				continue
			}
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
			if !yield(Request{Time: offset, File: File{Index: index, Size: files[random.IntN(len(files))].Size}}) {
				return
			}
			index += slice.GetCount()
		}
	}
}
