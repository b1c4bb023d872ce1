// Package check tests a cluster against Holdfast's promises from the outside.
//
// Clients, disk samplers and the fault injector append to a history, which Verify checks offline. The rules derive from
// the documented promises alone, and copies are counted from the peers' disks, never from the catalog. Every rule is
// one-sided: it reports a violation only when no timing that the history allows would explain the observation.
package check

import (
	"encoding/gob"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math"
	"os"
	"path/filepath"
	"time"
)

const (
	historyVersion = 3
	historySuffix  = ".history"
	faultsFileName = "faults.jsonl"

	// Bounds of time that survive the addition of any duration used here.
	minTime Time = math.MinInt64 / 2
	maxTime Time = math.MaxInt64 / 2
)

// Time is the time since the Unix epoch.
type Time = time.Duration

var processStart = time.Now()

// getTime is monotonic within a process, and comparable between machines as far as their clocks agree.
func getTime() Time { return Time(processStart.UnixNano()) + time.Since(processStart) }

// FileKey is the first 8 bytes of a file ID.
type FileKey uint64

func (k FileKey) String() string { return fmt.Sprintf("%016x", uint64(k)) }

// Method is the kind of a client request.
type Method uint8

// The kinds of requests.
const (
	MethodPut Method = iota
	MethodDelete
	MethodGet
	MethodRange
	MethodHead
	// MethodList is what a listing showed of one key.
	MethodList
	// MethodPlayer is an open range whose response may be a prefix.
	MethodPlayer
)

func (m Method) String() string {
	return [...]string{"put", "delete", "get", "range", "head", "list", "player"}[m]
}

// Values of Operation.Status without an HTTP answer.
const (
	statusNoAnswer = 0
	statusNotSent  = -1
)

// Operation is one request and its answer.
type Operation struct {
	File       FileKey
	Start, End Time
	Gateway    string
	Status     int
	Method     Method
	IsCacheHit bool
	IsAudit    bool
	// IsPurged marks a delete that stands for the acknowledged purge of the file's last version. The file ends later, so Status is unknown.
	IsPurged bool
	// BodyBytes is the length of a successful answer.
	BodyBytes int
	// TransferTime is how long the slowest uplink needs for the bytes that a read asked for. It is zero without a limit.
	TransferTime time.Duration
	// Mismatch says how a successful answer differed from the uploaded content.
	Mismatch string
	// Message is the error of a failed request.
	Message string
	// SettledAt is the end of a successful attempt with the same idempotency key, or zero. Start is that of the first attempt.
	SettledAt Time
}

// Sample is one inspection of a peer's disk, as a change in its intact copies since the previous one.
type Sample struct {
	Peer           string
	Start, End     Time
	Added, Removed []FileKey
	// IsFull means that Added lists every intact copy.
	IsFull bool
}

// Listing is the catalog's list of a file's holders during an audit.
type Listing struct {
	File       FileKey
	Start, End Time
	Peers      []string
}

// Fault is a period in which nodes were impaired. It starts before the injection and ends after the repair.
type Fault struct {
	Kind string
	// Nodes is empty when every node may have been affected.
	Nodes []string
	// Others is the other side of a partition. Empty means every other node.
	Others     []string
	Start, End Time
	// The fault was certainly in effect from Injected to Healing, if they are set.
	Injected, Healing Time
	// IsSampled marks a power loss whose disks were sampled just before and after it, while their nodes could not run.
	IsSampled bool
	// isRecognized is set by markRecognizedPartitions.
	isRecognized bool
}

// Probe is a series of requests that its sender judges: a listing, a multipart upload, conditional or anonymous requests, a
// use of a credential or a command.
type Probe struct {
	Rule       string
	Start, End Time
	// Mismatch says how an answer broke the rule.
	Mismatch string
	// ForbiddingGateway names the gateway if the mismatch is a 403 to a valid signature, which only a wrong clock explains.
	ForbiddingGateway string
}

// Peer holds the labels that a peer declares, which define its churn group.
type Peer struct {
	TimeZone string `json:"time_zone"`
	Network  string `json:"network"`
}

// Settings are the cluster's settings that the promises refer to.
type Settings struct {
	Target           int           `json:"target"`
	Spare            int           `json:"spare"`
	Floor            int           `json:"floor"`
	DepartureTimeout time.Duration `json:"departure_timeout_ns"`
	// Quorum is the number of coordinators that a commit needs. Zero stands for any one.
	Quorum int `json:"quorum"`
	// Sites has the site of each server that has one, by name. A group has at most one voter and one log store in each.
	Sites map[string]string `json:"sites,omitempty"`
}

// History is a record of a run, or a part of one. A history file is a gob stream of parts.
type History struct {
	Version        int
	Settings       *Settings
	Gateways       []string
	Peers          map[string]Peer
	Operations     []Operation
	NameOperations []NameOperation
	Probes         []Probe
	Samples        []Sample
	Listings       []Listing
	// Receipts has the holders that were yet to confirm a takedown which only the last audit lifts.
	Receipts []Listing
	Faults   []Fault
}

func (h *History) merge(part *History) {
	if part.Settings != nil {
		h.Settings = part.Settings
	}
	if len(part.Gateways) > len(h.Gateways) {
		h.Gateways = part.Gateways
	}
	maps.Copy(h.Peers, part.Peers)
	h.Operations = append(h.Operations, part.Operations...)
	h.NameOperations = append(h.NameOperations, part.NameOperations...)
	h.Probes = append(h.Probes, part.Probes...)
	h.Samples = append(h.Samples, part.Samples...)
	h.Listings = append(h.Listings, part.Listings...)
	h.Receipts = append(h.Receipts, part.Receipts...)
	h.Faults = append(h.Faults, part.Faults...)
}

// LoadHistory merges every *.history and faults.jsonl file below the directories.
func LoadHistory(directories ...string) (*History, error) {
	history := &History{Version: historyVersion, Peers: map[string]Peer{}}
	for _, directory := range directories {
		err := filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
			switch {
			case err != nil:
				return err
			case filepath.Ext(path) == historySuffix && !entry.IsDir():
				return decodeFile(path, history.readParts)
			case entry.Name() == faultsFileName:
				return decodeFile(path, history.readFaults)
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return history, nil
}

func decodeFile(path string, decode func(io.Reader) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := decode(file); err != nil {
		return fmt.Errorf("read %s: %w", path, err)
	}
	return nil
}

// readParts accepts a truncated last part, because a fault may kill the recording process.
func (h *History) readParts(reader io.Reader) error {
	for decoder := gob.NewDecoder(reader); ; {
		var part History
		if err := decoder.Decode(&part); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return nil
		} else if err != nil {
			return err
		}
		if part.Version != historyVersion {
			return fmt.Errorf("version is %d; expected %d", part.Version, historyVersion)
		}
		h.merge(&part)
	}
}

// readFaults reads externally injected faults, one JSON object each.
func (h *History) readFaults(reader io.Reader) error {
	decoder := json.NewDecoder(reader)
	decoder.DisallowUnknownFields()
	for {
		var row struct {
			Kind   string   `json:"kind"`
			Nodes  []string `json:"nodes"`
			Others []string `json:"others"`
			Start  float64  `json:"start"`
			End    float64  `json:"end"`
		}
		if err := decoder.Decode(&row); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if _, ok := faultEffects[row.Kind]; !ok {
			return fmt.Errorf("kind is %q; expected one of %v", row.Kind, listSortedKeys(faultEffects))
		}
		if row.Start <= 0 || row.End < row.Start {
			return fmt.Errorf("start is %v and end is %v; expected Unix seconds in that order", row.Start, row.End)
		}
		h.Faults = append(h.Faults, Fault{Kind: row.Kind, Nodes: row.Nodes, Others: row.Others, Start: Time(row.Start * 1e9), End: Time(row.End * 1e9)})
	}
}
