package trace

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"time"
)

const (
	peersFileName    = "peers.csv"
	sessionsFileName = "sessions.csv"

	bytesPerGB      = 1e9
	bytesPerMegabit = 1e6 / 8

	minDrawnCapacityGB = 50
	maxDrawnCapacityGB = 500
	defaultUplinkMbit  = 20

	// maxSeconds is ten years. It also rejects Unix timestamps, which would read as decades without any peer.
	maxSeconds = 10 * 365 * 24 * 3600
)

// Load reads the trace in directory. The seed determines the capacities that peers.csv leaves empty.
// The trace's Duration is the end of its last session.
func Load(directory string, seed uint64) (*Trace, error) {
	peersFile, err := os.Open(filepath.Join(directory, peersFileName))
	if err != nil {
		return nil, fmt.Errorf("trace directory %q: %w", directory, err)
	}
	defer peersFile.Close()
	sessionsFile, err := os.Open(filepath.Join(directory, sessionsFileName))
	if err != nil {
		return nil, fmt.Errorf("trace directory %q: %w", directory, err)
	}
	defer sessionsFile.Close()
	return parseTrace(directory, peersFile, sessionsFile, seed)
}

func parseTrace(directory string, peersInput, sessionsInput io.Reader, seed uint64) (*Trace, error) {
	result := &Trace{}
	indexByID, err := result.parsePeers(filepath.Join(directory, peersFileName), peersInput, seed)
	if err != nil {
		return nil, err
	}
	if err := result.parseSessions(filepath.Join(directory, sessionsFileName), sessionsInput, indexByID); err != nil {
		return nil, err
	}
	return result, nil
}

func (t *Trace) parsePeers(path string, input io.Reader, seed uint64) (indexByID map[string]int, err error) {
	rows, err := newTable(path, input, []string{"peer_id"}, []string{"time_zone", "isp", "capacity_gb", "uplink_mbit_s", "monthly_traffic_gb"})
	if err != nil {
		return nil, err
	}
	random := rand.New(rand.NewPCG(seed, 0x6c6f_6164))
	indexByID = map[string]int{}
	for rows.readRow() {
		peer := Peer{
			ID:                   rows.getText("peer_id"),
			ISP:                  rows.getText("isp"),
			CapacityBytes:        drawCapacity(random),
			UplinkBytesPerSecond: defaultUplinkMbit * bytesPerMegabit,
		}
		if _, isDuplicate := indexByID[peer.ID]; isDuplicate || peer.ID == "" {
			rows.rejectValue("peer_id", "an ID that is not empty and that no earlier row has")
		}
		if rows.getText("time_zone") != "" {
			peer.TimeZoneMinutes, peer.HasTimeZone = int(math.Round(60*rows.parseNumber("time_zone", -24, 24))), true
		}
		if rows.getText("capacity_gb") != "" {
			peer.CapacityBytes = int64(math.Round(bytesPerGB * rows.parseNumber("capacity_gb", 1e-6, 1e6)))
		}
		if rows.getText("uplink_mbit_s") != "" {
			peer.UplinkBytesPerSecond = int64(math.Round(bytesPerMegabit * rows.parseNumber("uplink_mbit_s", 1e-3, 1e6)))
		}
		if rows.getText("monthly_traffic_gb") != "" {
			peer.MonthlyTrafficBytes = int64(math.Round(bytesPerGB * rows.parseNumber("monthly_traffic_gb", 1, 1e6)))
		}
		indexByID[peer.ID] = len(t.Peers)
		t.Peers = append(t.Peers, peer)
	}
	if rows.err == nil && len(t.Peers) == 0 {
		return nil, fmt.Errorf("%s: the file has a header but no peers", path)
	}
	return indexByID, rows.err
}

func drawCapacity(random *rand.Rand) int64 {
	return (minDrawnCapacityGB + random.Int64N(maxDrawnCapacityGB-minDrawnCapacityGB+1)) * bytesPerGB
}

func (t *Trace) parseSessions(path string, input io.Reader, indexByID map[string]int) error {
	rows, err := newTable(path, input, []string{"peer_id", "start_s", "end_s"}, []string{"disk"})
	if err != nil {
		return err
	}
	parseTime := func(column string) time.Duration {
		return time.Duration(math.Round(1e6*rows.parseNumber(column, 0, maxSeconds))) * time.Microsecond
	}
	for rows.readRow() {
		index, isKnown := indexByID[rows.getText("peer_id")]
		if !isKnown {
			rows.rejectValue("peer_id", "an ID that is listed in "+peersFileName)
		}
		disk := rows.getText("disk")
		session := Session{Start: parseTime("start_s"), End: parseTime("end_s"), Wiped: strings.EqualFold(disk, "wiped")}
		if session.End < session.Start {
			rows.rejectValue("end_s", "at least start_s, which is "+rows.getText("start_s"))
		}
		if disk != "" && !session.Wiped {
			rows.rejectValue("disk", `"wiped" or an empty value`)
		}
		t.Peers[index].Sessions = append(t.Peers[index].Sessions, session)
	}
	if rows.err != nil {
		return rows.err
	}
	for index := range t.Peers {
		sessions := normalizeSessions(t.Peers[index].Sessions)
		t.Peers[index].Sessions = sessions
		if len(sessions) > 0 {
			t.Duration = max(t.Duration, sessions[len(sessions)-1].End)
		}
	}
	if t.Duration == 0 {
		return fmt.Errorf("%s: the file has no session whose end_s is after its start_s", path)
	}
	return nil
}

// Save writes peers.csv and sessions.csv into directory, which it creates if needed.
func (t *Trace) Save(directory string) error {
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return fmt.Errorf("trace directory %q: %w", directory, err)
	}
	if err := writeFile(filepath.Join(directory, peersFileName), t.writePeers); err != nil {
		return err
	}
	return writeFile(filepath.Join(directory, sessionsFileName), t.writeSessions)
}

// writeFile creates path and calls writeRows, which may ignore write errors because the writer retains the first.
func writeFile(path string, writeRows func(*csv.Writer)) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	writer := csv.NewWriter(file)
	writeRows(writer)
	writer.Flush()
	return errors.Join(writer.Error(), file.Close())
}

func (t *Trace) writePeers(writer *csv.Writer) {
	_ = writer.Write([]string{"peer_id", "time_zone", "isp", "capacity_gb", "uplink_mbit_s", "monthly_traffic_gb"})
	for _, peer := range t.Peers {
		monthlyTraffic := ""
		if peer.MonthlyTrafficBytes > 0 {
			monthlyTraffic = formatNumber(float64(peer.MonthlyTrafficBytes) / bytesPerGB)
		}
		_ = writer.Write([]string{
			peer.ID, peer.FormatTimeZone(), peer.ISP,
			formatNumber(float64(peer.CapacityBytes) / bytesPerGB),
			formatNumber(float64(peer.UplinkBytesPerSecond) / bytesPerMegabit), monthlyTraffic,
		})
	}
}

func (t *Trace) writeSessions(writer *csv.Writer) {
	formatTime := func(value time.Duration) string { return formatNumber(float64(value.Microseconds()) / 1e6) }
	_ = writer.Write([]string{"peer_id", "start_s", "end_s", "disk"})
	for _, peer := range t.Peers {
		for _, session := range peer.Sessions {
			disk := ""
			if session.Wiped {
				disk = "wiped"
			}
			_ = writer.Write([]string{peer.ID, formatTime(session.Start), formatTime(session.End), disk})
		}
	}
}
