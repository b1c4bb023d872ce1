package client

import (
	"context"
	"net/url"
	"time"
)

// LatestCursor starts the change feed at its current end.
const LatestCursor = "latest"

// The values of Change.Kind.
const (
	ChangeCreated  = "created"
	ChangeReplaced = "replaced"
	// ChangeUpdated has the same content before and after.
	ChangeUpdated = "updated"
	ChangeDeleted = "deleted"
)

// ChangedVersion is a key's object before or after a change.
type ChangedVersion struct {
	File
	VersionID string `json:"version_id"`
}

// Change is an entry of the change feed. A move is the creation of one key and the delete of another.
type Change struct {
	Name
	Kind string    `json:"kind"`
	Time time.Time `json:"time"`
	// Old is nil for ChangeCreated, and New for ChangeDeleted.
	Old *ChangedVersion `json:"old,omitempty"`
	New *ChangedVersion `json:"new,omitempty"`
}

// ChangePage is the body of GET /v1/changes and /v1/buckets/{bucket}/changes.
type ChangePage struct {
	// Changes has those of each key in the order in which they took effect. It may be empty although HasMore is true.
	Changes []Change `json:"changes"`
	// Cursor continues after this page, at any gateway.
	Cursor  string `json:"cursor"`
	HasMore bool   `json:"has_more"`
}

// ListChanges returns the next changes of the keys that start with prefix.Key, or of every bucket if prefix is zero. cursor is empty for
// the oldest changes that are kept, LatestCursor, or that of a page with the same prefix. The error is ErrCursorExpired if the feed
// cannot continue without a gap.
func (c *Client) ListChanges(ctx context.Context, prefix Name, cursor string) (page ChangePage, err error) {
	path, query := "/v1", url.Values{"cursor": {cursor}}
	if prefix != (Name{}) {
		path, query["prefix"] = makeBucketPath(prefix.Bucket), []string{prefix.Key}
	}
	err = c.getJSON(ctx, path+"/changes?"+query.Encode(), &page)
	return page, err
}
