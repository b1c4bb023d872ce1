package peer

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/fsutil"
	"github.com/selwyn-commons/holdfast/internal/peer/pack"
)

const (
	budgetFileName    = "holdfast-traffic.json"
	budgetFileVersion = 1
	// minMonthlyTrafficBytes keeps the paced rate above 100 kbit/s.
	minMonthlyTrafficBytes = 50e9
	// budgetDays covers the longest month, and the day's budget that may be unused at its start.
	budgetDays    = 32
	secondsPerDay = 24 * 60 * 60
)

// restriction is what a peer gives up to stay within its limits. Each value includes the lower ones.
type restriction int32

const (
	restrictionNone restriction = iota
	restrictionPaced
	restrictionReadOnly
	restrictionOffline
	restrictionQuietHours
	restrictionPaused
)

// Values of Status.Restriction.
const (
	RestrictionPaced      = "paced"
	RestrictionReadOnly   = "read_only"
	RestrictionOffline    = "offline"
	RestrictionQuietHours = "quiet_hours"
	RestrictionPaused     = "paused"
)

func (r restriction) String() string {
	return [...]string{"", RestrictionPaced, RestrictionReadOnly, RestrictionOffline, RestrictionQuietHours, RestrictionPaused}[r]
}

// trafficBudget is a leaky bucket that holds, and drains in a day, 1/budgetDays of MonthlyBytes. Every period of 31 days
// therefore stays within MonthlyBytes, and there is no date on which peers run out together.
type trafficBudget struct {
	// MonthlyBytes is 0 without a cap.
	MonthlyBytes int64     `json:"monthly_bytes"`
	SpentBytes   float64   `json:"spent_bytes"`
	UpdatedAt    time.Time `json:"updated_at"`

	restriction restriction
	// lastChargeTime has a monotonic reading. It is zero before this process's first charge.
	lastChargeTime time.Time
}

type budgetFile struct {
	Version int `json:"version"`
	trafficBudget
}

// computeSustainedRate returns the bytes per second that a monthly cap allows indefinitely, or 0 without a cap.
func computeSustainedRate(monthlyBytes int64) int64 { return monthlyBytes / budgetDays / secondsPerDay }

// computePacedRate leaves a quarter of the sustained rate to packet headers and received bytes.
func computePacedRate(monthlyBytes int64) int64 { return computeSustainedRate(monthlyBytes) * 3 / 4 }

func (b *trafficBudget) getDailyBytes() float64 { return float64(b.MonthlyBytes) / budgetDays }

func (b *trafficBudget) getRemainingBytes() float64 { return max(b.getDailyBytes()-b.SpentBytes, 0) }

// setCap forgives what exceeds a new cap's daily budget, so that lowering the cap causes no absence of days.
func (b *trafficBudget) setCap(monthlyBytes int64) {
	if monthlyBytes != b.MonthlyBytes {
		b.MonthlyBytes = monthlyBytes
		b.SpentBytes = min(b.SpentBytes, b.getDailyBytes())
	}
}

// chargeBytes drains the bucket up to now, adds byteCount and updates the restriction. UpdatedAt advances by the
// monotonic clock, or to the wall clock if that is later, as after sleep. It never goes back, so no period drains twice.
func (b *trafficBudget) chargeBytes(byteCount int64, now time.Time) {
	updatedAt := b.UpdatedAt.Round(0)
	if !b.lastChargeTime.IsZero() {
		updatedAt = updatedAt.Add(max(now.Sub(b.lastChargeTime), 0))
	}
	if now.After(updatedAt) {
		updatedAt = now.Round(0)
	}
	drainedBytes := updatedAt.Sub(b.UpdatedAt).Seconds() * b.getDailyBytes() / secondsPerDay
	b.SpentBytes, b.UpdatedAt, b.lastChargeTime = max(b.SpentBytes-drainedBytes, 0), updatedAt, now
	if b.MonthlyBytes > 0 {
		b.SpentBytes += float64(byteCount)
	}
	// The restrictions begin when 1/4, 1/8 and 1/16 of the daily budget remain, and end at twice that.
	getThreshold := func(r restriction) float64 { return b.getDailyBytes() / float64(int(2)<<r) }
	for b.restriction < restrictionOffline && b.getRemainingBytes() < getThreshold(b.restriction+1) {
		b.restriction++
	}
	for b.restriction > restrictionNone && b.getRemainingBytes() >= 2*getThreshold(b.restriction) {
		b.restriction--
	}
}

// loadBudget returns an unspent budget if there is no file. With an error, it returns a budget that is mostly spent.
func loadBudget(directory string, monthlyBytes int64, now time.Time) (trafficBudget, error) {
	data, err := fsutil.ReadTextFile(filepath.Join(directory, budgetFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return trafficBudget{}, nil
	}
	var file budgetFile
	if err == nil {
		err = json.Unmarshal(data, &file)
	}
	if err == nil && (file.Version != budgetFileVersion || file.SpentBytes < 0 || file.SpentBytes > float64(file.MonthlyBytes)) {
		err = fmt.Errorf("version is %d and spent_bytes is %g; expected version %d and 0 to monthly_bytes", file.Version, file.SpentBytes, budgetFileVersion)
	}
	if err != nil {
		file.trafficBudget = trafficBudget{MonthlyBytes: monthlyBytes, UpdatedAt: now}
		file.SpentBytes = 0.9 * file.getDailyBytes()
	}
	return file.trafficBudget, err
}

func (b *trafficBudget) save(directory string) error {
	data, err := json.Marshal(budgetFile{budgetFileVersion, *b})
	if err != nil {
		return err
	}
	return pack.WriteWithReserve(directory, func() error { return overwriteJSON(filepath.Join(directory, budgetFileName), data) })
}
