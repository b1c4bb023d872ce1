package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"
	"unicode/utf8"
)

// MaxBulkChanges is the most changes of one ApplyChanges.
const MaxBulkChanges = 1000

// shrinkDivisor divides the size of a request whose versions have expired on its way.
const shrinkDivisor = 4

// The values of BulkChange.Action. Each does what DeleteObject, PurgeObject, CopyObject, MoveObject or Undelete does.
const (
	ActionDelete   = "delete"
	ActionPurge    = "purge"
	ActionCopy     = "copy"
	ActionMove     = "move"
	ActionUndelete = "undelete"
)

// BulkChange changes one key.
type BulkChange struct {
	Action string `json:"action"`
	Key    string `json:"key"`
	// Source is the BUCKET/KEY of a copy or a move. SourceSHA256, unless it is empty, must be its content.
	Source       string `json:"source,omitempty"`
	SourceSHA256 string `json:"source_sha256,omitempty"`
	// Overwrite is that of CopyOptions and UndeleteOptions.
	Overwrite bool `json:"overwrite,omitempty"`
	// VersionID, AsOf and IsDryRun are those of UndeleteOptions.
	VersionID string    `json:"version,omitempty"`
	AsOf      time.Time `json:"as_of,omitzero"`
	IsDryRun  bool      `json:"dry_run,omitempty"`
	// Replaces stands for ReplacesHeader. ApplyChanges sets it.
	Replaces string `json:"replaces,omitempty"`
}

// BulkRequest is the body of POST /v1/buckets/{bucket}/bulk.
type BulkRequest struct {
	Changes []BulkChange `json:"changes"`
}

// BulkResponse has one result for each change of a BulkRequest, in their order.
type BulkResponse struct {
	Results []BulkResult `json:"results"`
}

// BulkResult has status 200, or the status and the error of the change's single request.
type BulkResult struct {
	Status int    `json:"status"`
	Error  *Error `json:"error,omitempty"`
	// IsUnchanged is set by an undelete of a key that had the version's content and metadata already.
	IsUnchanged bool `json:"unchanged,omitempty"`
}

// ChangeOutcome is the result of one change of ApplyChanges.
type ChangeOutcome struct {
	// IsUnchanged is that of BulkResult.
	IsUnchanged bool
	Err         error
}

// ApplyChanges makes up to MaxBulkChanges changes in a bucket, concurrently and in few requests. Each is retried, and
// succeeds or fails, as if it had been made alone.
func (c *Client) ApplyChanges(ctx context.Context, bucket string, changes []BulkChange) []ChangeOutcome {
	bulk := bulkOperation{path: makeBucketPath(bucket) + "/bulk", outcomes: make([]ChangeOutcome, len(changes))}
	for index, change := range changes {
		// JSON would replace the invalid bytes, and so address another key.
		if !utf8.ValidString(change.Key) || !utf8.ValidString(change.Source) {
			bulk.outcomes[index].Err = fmt.Errorf("%w: key %q or source %q is not UTF-8", ErrInvalidName, change.Key, change.Source)
		} else {
			bulk.pending = append(bulk.pending, &pendingChange{BulkChange: change, index: index, changeState: changeState{version: noVersion}})
		}
	}
	err := c.retry(ctx, bulk.runAttempt)
	for _, change := range bulk.pending {
		bulk.outcomes[change.index].Err = err
	}
	return bulk.outcomes
}

type pendingChange struct {
	BulkChange
	changeState
	index int
}

// bulkOperation is the state of ApplyChanges. Only the changes without a final result are sent again.
type bulkOperation struct {
	path     string
	pending  []*pendingChange
	outcomes []ChangeOutcome
}

// runAttempt fails if a change is left for another gateway. The version that a move names expires, so on a slow connection the
// requests shrink until the repetition arrives in time.
func (b *bulkOperation) runAttempt(attempt *attempt) (lastErr error) {
	queue, maxCount := b.pending, MaxBulkChanges
	// The first repeatedCount changes of queue got their versions from the last response.
	repeatedCount := 0
	for b.pending = nil; len(queue) > 0; {
		sent := queue[:cmp.Or(repeatedCount, min(len(queue), maxCount))]
		results, err := b.sendChanges(attempt, sent)
		if err != nil {
			b.pending = append(b.pending, queue...)
			return err
		}
		attempt.hasProgress.Store(true)
		var repeated []*pendingChange
		isTooSlow := false
		for index, change := range sent {
			switch result, renewalCount := results[index], change.renewalCount; {
			case result.Error == nil:
				b.outcomes[change.index].IsUnchanged = result.IsUnchanged
			case change.adoptVersion(result.Error):
				repeated, isTooSlow = append(repeated, change), isTooSlow || repeatedCount > 0 && change.renewalCount > renewalCount
			case errors.Is(result.Error, ErrUnavailable):
				b.pending, lastErr = append(b.pending, change), result.Error
			default:
				b.outcomes[change.index].Err = result.Error
			}
		}
		if queue, repeatedCount = append(repeated, queue[len(sent):]...), len(repeated); isTooSlow {
			maxCount, repeatedCount = max(len(sent)/shrinkDivisor, 1), 0
		}
	}
	return lastErr
}

func (b *bulkOperation) sendChanges(attempt *attempt, changes []*pendingChange) ([]BulkResult, error) {
	request := BulkRequest{Changes: make([]BulkChange, len(changes))}
	for index, change := range changes {
		request.Changes[index] = change.BulkChange
		request.Changes[index].Replaces = change.formatVersions()
	}
	setBody, err := makeJSONBody(request)
	if err != nil {
		return nil, permanentError{err}
	}
	var response BulkResponse
	if err := attempt.exchangeJSON(http.MethodPost, b.path, &response, func(request *http.Request) {
		request.Header.Del(ReplacesHeader)
		setBody(request)
	}); err != nil {
		return nil, err
	}
	if len(response.Results) != len(changes) {
		return nil, fmt.Errorf("gateway %s returned %d results for %d changes", attempt.gateway, len(response.Results), len(changes))
	}
	for _, result := range response.Results {
		if result.Error != nil {
			result.Error.StatusCode = result.Status
		} else if result.Status != http.StatusOK {
			return nil, fmt.Errorf("gateway %s returned a result with status %d and no error", attempt.gateway, result.Status)
		}
	}
	return response.Results, nil
}
