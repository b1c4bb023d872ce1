package siteloss

import (
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/selwyn-commons/holdfast/internal/lab/load"
	"github.com/selwyn-commons/holdfast/internal/lab/summary"
)

// maxListedMisses bounds Report.OtherMisses.
const maxListedMisses = 200

// readLog keeps the start of the load, and its missed reads. It is safe for concurrent use.
type readLog struct {
	mutex     sync.Mutex
	startTime time.Time
	misses    []load.ReadResult
}

func (l *readLog) recordRead(read load.ReadResult) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.startTime.IsZero() || read.ScheduledTime.Before(l.startTime) {
		l.startTime = read.ScheduledTime
	}
	if read.IsMiss {
		l.misses = append(l.misses, read)
	}
}

func (l *readLog) getStartTime() time.Time {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.startTime
}

// Counts describes the requests that were scheduled in some seconds of a run.
type Counts struct {
	ReadCount          int64 `json:"reads"`
	MissCount          int64 `json:"misses"`
	UploadCount        int64 `json:"uploads"`
	RefusedUploadCount int64 `json:"uploads_refused"`
}

func (c *Counts) addSecond(second load.HourReport) {
	c.ReadCount += second.ReadCount
	c.MissCount += second.MissCount
	c.UploadCount += second.UploadCount
	c.RefusedUploadCount += second.RefusedUploadCount
}

func (c Counts) String() string {
	return fmt.Sprintf("%d of %d reads missed, %d of %d uploads refused", c.MissCount, c.ReadCount, c.RefusedUploadCount, c.UploadCount)
}

// FaultReport describes one fault of one site.
type FaultReport struct {
	Fault        string  `json:"fault"`
	Site         string  `json:"site"`
	StartSeconds float64 `json:"start_s"`
	// RepairSeconds is the time from the site's return until the status showed no weakness.
	RepairSeconds float64 `json:"repair_s"`
	// Excused covers excusedTime from 0.9 s before the fault, and Later the rest until the next fault.
	Excused Counts `json:"first_10_s"`
	Later   Counts `json:"later"`
}

// Report is the result of a run. The hours of Load are seconds.
type Report struct {
	Load   *load.Report     `json:"load"`
	Audit  load.AuditReport `json:"audit"`
	Faults []FaultReport    `json:"faults"`
	// Excused sums that of Faults. Other covers the rest of the run.
	Excused Counts `json:"first_10_s"`
	Other   Counts `json:"other"`
	// OtherMisses describes the first misses of Other, with the times of the servers' logs.
	OtherMisses []string `json:"other_misses"`
}

// findFault returns the latest fault that had begun in a second of the run, or nil.
func (r *Report) findFault(second int) (latest *FaultReport, isExcused bool) {
	for index := range r.Faults {
		if int(r.Faults[index].StartSeconds) <= second {
			latest = &r.Faults[index]
		}
	}
	return latest, latest != nil && second < int(latest.StartSeconds+excusedTime.Seconds())
}

func (r *Report) countRequests(reads *readLog) {
	for _, miss := range reads.misses {
		second := int(miss.ScheduledTime.Sub(reads.startTime).Seconds())
		if _, isExcused := r.findFault(second); !isExcused && len(r.OtherMisses) < maxListedMisses {
			r.OtherMisses = append(r.OtherMisses, fmt.Sprintf("second %d, %s: %s after %v", second,
				miss.ScheduledTime.Format("15:04:05.000"), miss.Cause, miss.Latency.Round(time.Millisecond)))
		}
	}
	for index, second := range r.Load.Hours {
		latest, isExcused := r.findFault(index)
		if isExcused {
			latest.Excused.addSecond(second)
			r.Excused.addSecond(second)
			continue
		}
		if r.Other.addSecond(second); latest != nil {
			latest.Later.addSecond(second)
		}
	}
}

// WriteSummary prints the report for people.
func (r *Report) WriteSummary(writer io.Writer) error {
	var table summary.Table
	for _, fault := range r.Faults {
		table.AddRow(fault.Fault+" of "+fault.Site, "first 10 s: %v; later: %v; repaired in %.0f s", fault.Excused, fault.Later, fault.RepairSeconds)
	}
	table.AddRow("First 10 s", "%v", r.Excused)
	table.AddRow("All other time", "%v", r.Other)
	table.AddRow("Repair", "%d bytes, of %d stored", r.Load.RepairBytes, r.Load.StoredBytes)
	table.AddRow("Audit", "%d of %d files unreadable; %d violations", r.Audit.UnreadableCount, r.Audit.FileCount, r.Load.ViolationCount)
	return table.WriteRows(writer)
}
