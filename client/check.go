package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"
)

const (
	// DefaultFindingLimit is the default of CheckOptions.Limit, and MaxFindingLimit its highest value.
	DefaultFindingLimit = 1000
	MaxFindingLimit     = 50_000
	maxWaitSeconds      = 365 * 24 * 60 * 60
)

// The values of CheckOptions.Job.
const (
	// JobStart starts a verification, unless one runs, and does not wait for it.
	JobStart = "start"
	// JobStatus reports on the latest verification, and JobCancel first ends it.
	JobStatus = "status"
	JobCancel = "cancel"
)

// CheckOptions select what fsck checks. They are the body of POST /v1/fsck.
type CheckOptions struct {
	// Limit is the most findings in the report.
	Limit int `json:"limit,omitempty"`
	// After is the NextCursor of an earlier report.
	After string `json:"after,omitempty"`
	// Verify reads back every copy on an online peer. For all files that is a job of the servers, which outlasts the call.
	Verify bool `json:"verify,omitempty"`
	// Job needs Verify. If it is empty, the check starts that job unless it runs, and waits for its end.
	Job string `json:"job,omitempty"`
	// WaitSeconds is the least time from its start for which a new job waits for offline holders.
	WaitSeconds int64 `json:"wait_for_holders_s,omitempty"`
	// SampleFraction, if positive, is the probability with which each file is checked.
	SampleFraction float64 `json:"sample,omitempty"`
	// Prefix, which is BUCKET or BUCKET/KEY_PREFIX, selects objects instead of files.
	Prefix string `json:"prefix,omitempty"`
	// ChecksNames also checks that every name has its file and reference, and names the findings.
	ChecksNames bool `json:"names,omitempty"`
	// ReportsObjects selects objects instead of files, and passes each one to OnObject.
	ReportsObjects bool `json:"report,omitempty"`
	// AfterName needs ReportsObjects, and continues a check after the object with this CheckedObject.Name.
	AfterName string `json:"after_name,omitempty"`
	// OnObject is called for one object at a time, in the order of buckets and keys. Its error ends the check.
	OnObject func(CheckedObject) error `json:"-"`
	// OnProgress, which may be nil, receives the lines that a gateway logs for the check.
	OnProgress func(line string) `json:"-"`
}

// IsByName reports whether the check covers objects, so that a file counts once for each of its names.
func (o CheckOptions) IsByName() bool { return o.Prefix != "" || o.ReportsObjects }

// IsJob reports whether the check is a verification of all files.
func (o CheckOptions) IsJob() bool { return o.Verify && !o.IsByName() && o.SampleFraction == 0 }

// Validate returns an error that starts with the JSON name of an invalid option.
func (o CheckOptions) Validate() error {
	switch isFractionValid := o.SampleFraction >= 0 && o.SampleFraction <= 1; {
	case o.Limit < 0 || o.Limit > MaxFindingLimit:
		return fmt.Errorf("limit is %d; expected 1 to %d", o.Limit, MaxFindingLimit)
	case !isFractionValid:
		return fmt.Errorf("sample is %v; expected more than 0 and at most 1", o.SampleFraction)
	case o.Prefix != "" && o.Prefix[0] == '/':
		return fmt.Errorf("prefix is %.200q; expected BUCKET or BUCKET/PREFIX", o.Prefix)
	case o.After != "" && (o.IsByName() || o.SampleFraction > 0):
		return errors.New("after cannot be combined with sample, prefix or report")
	case o.AfterName != "" && (!o.ReportsObjects || !strings.Contains(o.AfterName, "/")):
		return fmt.Errorf("after_name is %.200q; expected BUCKET/KEY, and only with report", o.AfterName)
	case o.ChecksNames && o.IsByName():
		return errors.New("names cannot be combined with prefix or report, which name the files already")
	case o.Job != "" && o.Job != JobStart && o.Job != JobStatus && o.Job != JobCancel:
		return fmt.Errorf("job is %.200q; expected %s, %s or %s", o.Job, JobStart, JobStatus, JobCancel)
	case o.Job != "" && !o.IsJob():
		return errors.New("job needs verify, and cannot be combined with sample, prefix or report")
	case o.Job == JobStart && (o.ChecksNames || o.After != ""):
		return errors.New("job is start, which lists nothing, and cannot be combined with names or after")
	case o.WaitSeconds < 0 || o.WaitSeconds > maxWaitSeconds || o.WaitSeconds > 0 && (!o.IsJob() || o.Job != "" && o.Job != JobStart):
		return fmt.Errorf("wait-for-holders is %d s; expected at most %d, and only at the start of a verification of all files", o.WaitSeconds, maxWaitSeconds)
	}
	return nil
}

// CheckedObject is the outcome of one object's check.
type CheckedObject struct {
	// Name is BUCKET/KEY.
	Name   string `json:"name"`
	SHA256 string `json:"sha256"`
	Size   int64  `json:"size"`
	// GoodCopies are on online peers and, with CheckOptions.Verify, were read back intact.
	GoodCopies   int      `json:"good_copies"`
	BadCopies    int      `json:"bad_copies"`
	AbsentCopies int      `json:"absent_copies"`
	Problems     []string `json:"problems,omitempty"`
}

// Finding is a file and its problems.
type Finding struct {
	FileID   string   `json:"file_id"`
	VolumeID string   `json:"volume_id"`
	Problems []string `json:"problems"`
	// Names are the file's first names, in a check of names or objects.
	Names []string `json:"names,omitempty"`
	// AbsentHolders have a copy on record and are not online.
	AbsentHolders []AbsentHolder `json:"absent_holders,omitempty"`
}

// AbsentHolder is a peer whose return would make a copy reachable.
type AbsentHolder struct {
	PeerID string `json:"peer_id"`
	Name   string `json:"name"`
	State  string `json:"state"`
}

// CheckReport has the counts of all checked files, and one page of findings.
type CheckReport struct {
	FileCount     int64            `json:"file_count"`
	ProblemCounts map[string]int64 `json:"problem_counts"`
	Findings      []Finding        `json:"findings"`
	// NextCursor is empty on the last page.
	NextCursor string `json:"next_cursor"`
	// UnrecordedCopies are on online peers, and the catalog has no record of their generations.
	UnrecordedCopies int64 `json:"unrecorded_copies"`
	// UnrecordedPeers are the peers that list them. Their claims are not verified.
	UnrecordedPeers []string `json:"unrecorded_peers,omitempty"`
	// RecoveringShards may lack files since an accepted loss.
	RecoveringShards int64 `json:"recovering_shards"`
	NameReport
	// Verification is set if CheckOptions.IsJob. With JobStart it is the only result.
	Verification *VerificationReport `json:"verification,omitempty"`
}

// The values of VerificationReport.State.
const (
	VerificationRunning   = "running"
	VerificationFinished  = "finished"
	VerificationCancelled = "cancelled"
)

// VerificationReport counts the copies that were on record at the start of a job, of the files that still exist.
type VerificationReport struct {
	State     string    `json:"state"`
	StartedAt time.Time `json:"started_at"`
	EndedAt   time.Time `json:"ended_at,omitzero"`
	// A bad copy is damaged or missing. An unread one has failed two reads, and a pending one is yet to be read.
	VerifiedCopies int64 `json:"verified_copies"`
	BadCopies      int64 `json:"bad_copies"`
	UnreadCopies   int64 `json:"unread_copies"`
	PendingCopies  int64 `json:"pending_copies"`
	// The bytes are estimates for volumes that are partly read.
	VerifiedBytes int64 `json:"verified_bytes"`
	PendingBytes  int64 `json:"pending_bytes"`
	// UnverifiedPeerCount peers have unread or pending copies. UnverifiedPeers are the 1,000 with the most.
	UnverifiedPeerCount int64            `json:"unverified_peer_count"`
	UnverifiedPeers     []UnverifiedPeer `json:"unverified_peers"`
}

// UnverifiedPeer is a holder with copies that a job has not verified.
type UnverifiedPeer struct {
	PeerID string `json:"peer_id"`
	Name   string `json:"name"`
	// State is online, departed or expired.
	State         string `json:"state"`
	UnreadCopies  int64  `json:"unread_copies"`
	PendingCopies int64  `json:"pending_copies"`
}

// NameReport counts the names whose file or reference is missing. The shards of a backup are not from one instant,
// and packs have no names, so a restore can leave both.
type NameReport struct {
	// DanglingNames are the objects and retained versions that have no file.
	DanglingNames int64 `json:"dangling_names"`
	// UnreferencedNames have a file that does not record them, and could be deleted. holdfast recover adds their references.
	UnreferencedNames  int64    `json:"unreferenced_names"`
	FirstDanglingNames []string `json:"first_dangling_names,omitempty"`
}

// CheckEvent is a line of the response to POST /v1/fsck. The last one has Report or Error. An empty one keeps the connection open.
type CheckEvent struct {
	Progress string         `json:"progress,omitempty"`
	Object   *CheckedObject `json:"object,omitempty"`
	Report   *CheckReport   `json:"report,omitempty"`
	Error    *Error         `json:"error,omitempty"`
	// Status is the HTTP status that Error would have had.
	Status int `json:"status,omitempty"`
}

// RunCheck has a gateway run fsck. It needs a credential with the role audit. A check that has begun is not repeated.
func (c *Client) RunCheck(ctx context.Context, options CheckOptions) (report *CheckReport, err error) {
	prepare, err := makeJSONBody(options)
	if err != nil {
		return nil, err
	}
	err = c.retry(ctx, func(attempt *attempt) error {
		response, err := attempt.send(http.MethodPost, "/v1/fsck", prepare)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if report, err = readCheckEvents(json.NewDecoder(attempt.trackReader(response.Body)), options); err != nil {
			return permanentError{err}
		}
		return nil
	})
	return report, err
}

func readCheckEvents(decoder *json.Decoder, options CheckOptions) (*CheckReport, error) {
	for {
		var event CheckEvent
		switch err := decoder.Decode(&event); {
		case err != nil:
			return nil, fmt.Errorf("%w: the check ended early: %v", ErrUnavailable, err) //nolint:errorlint // A cancellation must not match, or the operation would be repeated.
		case event.Error != nil:
			event.Error.StatusCode = event.Status
			return nil, event.Error
		case event.Report != nil:
			return event.Report, nil
		case event.Object != nil && options.OnObject != nil:
			if err := options.OnObject(*event.Object); err != nil {
				return nil, err
			}
		case event.Progress != "" && options.OnProgress != nil:
			options.OnProgress(event.Progress)
		}
	}
}
