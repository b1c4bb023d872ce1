package client

import (
	"context"
	"iter"
	"net/http"
	"net/url"
	"time"
)

// MaxReasonBytes is the length of the longest reason for a takedown.
const MaxReasonBytes = 2000

// The values of Takedown.State.
const (
	// TakedownPending means that the content is blocked, but names remain, a gateway has not confirmed, or Receipt.AwaitsRequest is set.
	TakedownPending = "pending"
	// TakedownComplete means that no name or version has the content, and no gateway can serve it.
	TakedownComplete = "complete"
	// TakedownLifted means that the content may be stored again.
	TakedownLifted = "lifted"
)

// TakedownRequest is the body of PUT /v1/files/{sha256}/takedown.
type TakedownRequest struct {
	Reason string `json:"reason"`
}

// TakedownEvent says who started or lifted a takedown, and when.
type TakedownEvent struct {
	Time       time.Time `json:"time"`
	Credential string    `json:"credential"`
	AccessKey  string    `json:"access_key"`
}

// Takedown describes the latest takedown of some content.
type Takedown struct {
	SHA256  string        `json:"sha256"`
	State   string        `json:"state"`
	Reason  string        `json:"reason"`
	Started TakedownEvent `json:"started"`
	// CompletedAt is zero unless the state is, or was, TakedownComplete.
	CompletedAt time.Time     `json:"completed_at,omitzero"`
	Lifted      TakedownEvent `json:"lifted,omitzero"`
}

// PendingGateway is a gateway that has not confirmed a takedown.
type PendingGateway struct {
	ID      string `json:"id"`
	Address string `json:"address"`
}

// Receipt is a takedown with what it has removed, and what remains.
type Receipt struct {
	Takedown
	// RemovedNameCount counts the names of all takedowns of the content. RemovedNames is their first page.
	RemovedNameCount int64      `json:"removed_name_count"`
	RemovedNames     []FileName `json:"removed_names"`
	// NextAfter continues RemovedNames, or is empty.
	NextAfter string `json:"next_after,omitempty"`
	// PendingShardCount is the number of catalog shards that are still removing names.
	PendingShardCount int `json:"pending_shard_count"`
	// PendingGateways may still serve the content by its hash.
	PendingGateways []PendingGateway `json:"pending_gateways"`
	// PendingHolders have not confirmed the removal of their encrypted copies.
	PendingHolders []Copy `json:"pending_holders"`
	// MayHaveUnrecordedHolders is set if the catalog has had an accepted loss, so that PendingHolders may lack peers.
	MayHaveUnrecordedHolders bool `json:"may_have_unrecorded_holders,omitempty"`
	// AwaitsRequest is set for a takedown from before an accepted loss that blocks the content, but keeps its file, names or unfinished uploads.
	// It is pending until a client repeats or lifts it.
	AwaitsRequest bool `json:"awaits_request,omitempty"`
}

// TakedownPage is the body of GET /v1/takedowns.
type TakedownPage struct {
	Takedowns []Takedown `json:"takedowns"`
	NextAfter string     `json:"next_after,omitempty"`
}

// TakeDown deletes content with all its names and retained versions, and blocks its upload until LiftTakedown. It cannot be
// undone, and needs a credential of the whole cluster that may purge. The cluster finishes a pending takedown by itself.
func (c *Client) TakeDown(ctx context.Context, hash, reason string) (Receipt, error) {
	prepare, err := makeJSONBody(TakedownRequest{Reason: reason})
	if err != nil {
		return Receipt{}, err
	}
	return c.callTakedown(ctx, http.MethodPut, hash, prepare)
}

// LiftTakedown lets content be stored again, and brings nothing back. It fails with ErrNotFound if it was never taken down.
func (c *Client) LiftTakedown(ctx context.Context, hash string) (Receipt, error) {
	return c.callTakedown(ctx, http.MethodDelete, hash, nil)
}

// GetReceipt returns the current state of the content's latest takedown, or ErrNotFound.
func (c *Client) GetReceipt(ctx context.Context, hash string) (Receipt, error) {
	return c.callTakedown(ctx, http.MethodGet, hash, nil)
}

func (c *Client) callTakedown(ctx context.Context, method, hash string, prepare func(*http.Request)) (receipt Receipt, err error) {
	path, err := makeFilePath(hash)
	if err == nil {
		err = c.retry(ctx, func(attempt *attempt) error { return attempt.exchangeJSON(method, path+"/takedown", &receipt, prepare) })
	}
	return receipt, err
}

// ListRemovedNames iterates over the names that the content's takedowns have removed. It ends after an error.
func (c *Client) ListRemovedNames(ctx context.Context, hash string) iter.Seq2[FileName, error] {
	return c.iterateFileNames(ctx, hash, "removed-names")
}

// ListTakedowns iterates over the latest takedown of each content, lifted ones included, in no particular order. It ends after an error.
func (c *Client) ListTakedowns(ctx context.Context) iter.Seq2[Takedown, error] {
	return iteratePages(func(after string) ([]Takedown, string, error) {
		var page TakedownPage
		err := c.getJSON(ctx, "/v1/takedowns?after="+url.QueryEscape(after), &page)
		return page.Takedowns, page.NextAfter, err
	})
}
