package peer

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/selwyn-commons/holdfast/internal/base/fsutil"
	"github.com/selwyn-commons/holdfast/internal/peer/pack"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	settingsFileName    = "holdfast-peer.json"
	settingsFileVersion = 1
	// DefaultQuotaBytes is the quota of a peer that was never given one.
	DefaultQuotaBytes = 50e9
)

// Settings are the volunteer's choices. They persist in the data directory.
type Settings struct {
	Name string `json:"name"`
	// TimeZoneMinutes is the declared UTC offset, or nil. FollowsLocalTimeZone overrides it.
	TimeZoneMinutes      *int32 `json:"time_zone_minutes"`
	FollowsLocalTimeZone bool   `json:"follows_local_time_zone"`
	Network              string `json:"isp"`
	// Zero means unlimited.
	QuotaBytes           int64 `json:"quota_bytes"`
	UplinkBytesPerSecond int64 `json:"uplink_bytes_per_second"`
	// MonthlyTrafficBytes bounds the bytes sent and received in any 31 days. Zero means unlimited.
	MonthlyTrafficBytes int64      `json:"monthly_traffic_bytes,omitzero"`
	QuietHours          QuietHours `json:"quiet_hours,omitzero"`
	// FreeSpaceReserveBytes is the disk space that appends leave free. Zero selects a default by the disk's size.
	FreeSpaceReserveBytes int64 `json:"free_space_reserve_bytes,omitzero"`
	// FallbackGateway, if not empty, is dialed when no known gateway answers.
	FallbackGateway string `json:"fallback_gateway,omitzero"`
	// PausedUntilMs is the Unix time until which the peer stays offline.
	PausedUntilMs   int64 `json:"paused_until_ms,omitzero"`
	DeclinesUpdates bool  `json:"declines_updates,omitzero"`
	Leaving         bool  `json:"leaving"`
	// LeaveStartBytes is the size of the copies when the leave began.
	LeaveStartBytes int64 `json:"leave_start_bytes"`
}

type settingsFile struct {
	Version int `json:"version"`
	Settings
}

// Change modifies the settings whose fields are not nil.
type Change struct {
	QuotaBytes            *int64      `json:"quota_bytes,omitempty"`
	UplinkBytesPerSecond  *int64      `json:"uplink_bytes_per_second,omitempty"`
	MonthlyTrafficBytes   *int64      `json:"monthly_traffic_bytes,omitempty"`
	QuietHours            *QuietHours `json:"quiet_hours,omitempty"`
	FreeSpaceReserveBytes *int64      `json:"free_space_reserve_bytes,omitempty"`
	FallbackGateway       *string     `json:"fallback_gateway,omitempty"`
	PausedUntilMs         *int64      `json:"paused_until_ms,omitempty"`
	DeclinesUpdates       *bool       `json:"declines_updates,omitempty"`
	Leaving               *bool       `json:"leaving,omitempty"`
}

// Apply writes the change to settings.
func (c Change) Apply(settings *Settings) {
	assignIfSet(&settings.QuotaBytes, c.QuotaBytes)
	assignIfSet(&settings.UplinkBytesPerSecond, c.UplinkBytesPerSecond)
	assignIfSet(&settings.MonthlyTrafficBytes, c.MonthlyTrafficBytes)
	assignIfSet(&settings.QuietHours, c.QuietHours)
	assignIfSet(&settings.FreeSpaceReserveBytes, c.FreeSpaceReserveBytes)
	assignIfSet(&settings.FallbackGateway, c.FallbackGateway)
	assignIfSet(&settings.PausedUntilMs, c.PausedUntilMs)
	assignIfSet(&settings.DeclinesUpdates, c.DeclinesUpdates)
	if c.Leaving != nil && *c.Leaving != settings.Leaving {
		settings.Leaving, settings.LeaveStartBytes = *c.Leaving, 0
	}
}

func assignIfSet[T any](destination, value *T) {
	if value != nil {
		*destination = *value
	}
}

// getSustainedUplink returns the bytes per second that placement may count on, or 0 for no limit.
func (s *Settings) getSustainedUplink() int64 {
	return selectLowerLimit(s.UplinkBytesPerSecond, computeSustainedRate(s.MonthlyTrafficBytes))
}

// Validate returns an error if a limit is out of range.
func (s *Settings) Validate() error {
	if s.MonthlyTrafficBytes != 0 && s.MonthlyTrafficBytes < minMonthlyTrafficBytes {
		return fmt.Errorf("monthly traffic is %d bytes; expected at least %s, or 0 for no cap", s.MonthlyTrafficBytes, humanize.Bytes(minMonthlyTrafficBytes))
	}
	if s.FreeSpaceReserveBytes < 0 || s.FreeSpaceReserveBytes > wire.MaxDeclaredBytes {
		return fmt.Errorf("free-space reserve is %d; expected 0 to %d bytes", s.FreeSpaceReserveBytes, int64(wire.MaxDeclaredBytes))
	}
	if min(s.QuotaBytes, s.UplinkBytesPerSecond) < 0 || max(s.QuotaBytes, s.UplinkBytesPerSecond) > wire.MaxDeclaredBytes {
		return fmt.Errorf("quota is %d and uplink is %d; expected 0 to %d bytes", s.QuotaBytes, s.UplinkBytesPerSecond, int64(wire.MaxDeclaredBytes))
	}
	return nil
}

// GetStandardOffsetMinutes returns the UTC offset of standard time, the lower of the year's two, in the location of now.
// It keeps a peer in one churn group all year.
func GetStandardOffsetMinutes(now time.Time) int32 {
	_, januaryOffset := time.Date(now.Year(), time.January, 1, 0, 0, 0, 0, now.Location()).Zone()
	_, julyOffset := time.Date(now.Year(), time.July, 1, 0, 0, 0, 0, now.Location()).Zone()
	return int32(min(januaryOffset, julyOffset) / 60)
}

// loadSettings returns the defaults if the directory has no settings file.
func loadSettings(directory string) (Settings, error) {
	path := filepath.Join(directory, settingsFileName)
	data, err := fsutil.ReadTextFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return Settings{FollowsLocalTimeZone: true, QuotaBytes: DefaultQuotaBytes}, nil
	} else if err != nil {
		return Settings{}, err
	}
	var file settingsFile
	if err = json.Unmarshal(data, &file); err == nil && file.Version != settingsFileVersion {
		err = fmt.Errorf("version is %d; this release reads version %d", file.Version, settingsFileVersion)
	}
	if err != nil {
		return Settings{}, fmt.Errorf("settings file %s is unusable (delete it, and start the peer with its flags): %w", path, err)
	}
	return file.Settings, nil
}

// save writes nothing if the file is current, so that a peer starts on a full disk.
func (s *Settings) save(directory string) error {
	data, err := json.MarshalIndent(settingsFile{settingsFileVersion, *s}, "", "  ")
	if err = errors.Join(err, s.Validate()); err != nil {
		return err
	}
	path := filepath.Join(directory, settingsFileName)
	data = append(data, '\n')
	if current, err := os.ReadFile(path); err == nil && bytes.Equal(bytes.TrimRight(current, " "), data) {
		return nil
	}
	err = pack.WriteWithReserve(directory, func() error { return fsutil.WriteFileAtomic(path, data, 0o600) })
	if (pack.IsDiskFull(err) || fsutil.IsInUse(err)) && hasFile(directory, settingsFileName) {
		return overwriteJSON(path, data)
	}
	return err
}

func hasFile(directory, name string) bool {
	_, err := os.Lstat(filepath.Join(directory, name))
	return !errors.Is(err, fs.ErrNotExist)
}

// checkDirectory refuses, before anything is written, a directory that is no peer's and cannot become one. A peer
// touches only its own file names, so other files may share the directory.
func checkDirectory(directory string, hasInvitation bool) error {
	if info, err := os.Stat(directory); err == nil && !info.IsDir() {
		return fmt.Errorf("data directory %s is a file; expected a directory", directory)
	}
	switch {
	case hasFile(directory, settingsFileName):
		return nil
	case hasFile(directory, IdentityFileName):
		_, err := readEnrollment(directory)
		return err
	case readIdentityCopy(directory) != nil:
	case !hasInvitation:
		return newNotEnrolledError(directory)
	}
	return nil
}

// ErrNotEnrolled is wrapped by the error for a directory that has no peer.
var ErrNotEnrolled = errors.New("has no identity")

func newNotEnrolledError(directory string) error {
	return fmt.Errorf("data directory %s %w; check the path, or supply an invitation to enrol", directory, ErrNotEnrolled)
}

// revocationsFileName is a file that only an earlier release wrote.
const revocationsFileName = "holdfast-revocations"

// stateFileNames are the files that a peer keeps beside its packs, in the order of their deletion.
var stateFileNames = []string{
	uplinkFileName, budgetFileName, totalsFileName, updateFileName, positionsFileName, pendingCopiesFileName, revocationsFileName, IdentityFileName, settingsFileName,
}

// openStateFile opens or creates a file that is overwritten in place.
func (d *daemon) openStateFile(name string) (*os.File, error) {
	// Without its settings, the directory is the mount point of a drive that is away.
	if _, err := os.Stat(filepath.Join(d.directory, settingsFileName)); err != nil {
		return nil, err
	}
	return os.OpenFile(filepath.Join(d.directory, name), os.O_WRONLY|os.O_CREATE, 0o600)
}

// removePeerFiles deletes everything that a peer wrote but the lock file. The settings go last, so that a start after
// a crash finishes the removal.
func removePeerFiles(directory string) error {
	if err := pack.Destroy(directory); err != nil {
		return err
	}
	for _, name := range append([]string{controlFileName, enrollmentKeyFileName}, stateFileNames...) {
		leftovers, _ := fs.Glob(os.DirFS(directory), "."+name+".tmp*") // The pattern is valid.
		for _, name := range append(leftovers, name) {
			if err := os.Remove(filepath.Join(directory, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
		}
		if err := fsutil.SyncDirectory(directory); err != nil {
			return err
		}
	}
	return nil
}
