package httpapi

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"net/http"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/gateway/names"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func describeChangedVersion(version *wire.ChangedVersion) *client.ChangedVersion {
	if version == nil {
		return nil
	}
	return &client.ChangedVersion{File: client.File{SHA256: hex.EncodeToString(version.Sha256), Size: version.Size}, VersionID: wire.FormatVersionID(version.VersionId)}
}

func describeChange(change *wire.ObjectChange) client.Change {
	kind := client.ChangeReplaced
	switch {
	case change.Old == nil:
		kind = client.ChangeCreated
	case change.New == nil:
		kind = client.ChangeDeleted
	case bytes.Equal(change.Old.Sha256, change.New.Sha256):
		kind = client.ChangeUpdated
	}
	return client.Change{
		Name: client.Name{Bucket: change.Bucket, Key: change.Key}, Kind: kind, Time: convertTime(change.TimeMs),
		Old: describeChangedVersion(change.Old), New: describeChangedVersion(change.New),
	}
}

func (h *Handler) serveBucketChanges(current exchange) (int, error) {
	if err := names.ValidateBucket(current.name.Bucket); err != nil {
		return 0, err
	}
	return h.serveChanges(current)
}

func (h *Handler) serveChanges(current exchange) (status int, err error) {
	cursor := current.query.Get("cursor")
	options := names.FeedOptions{Bucket: current.name.Bucket, Prefix: current.query.Get("prefix"), IsFromNow: cursor == client.LatestCursor}
	if !options.IsFromNow {
		if options.Cursor, err = base64.RawURLEncoding.DecodeString(cursor); err != nil {
			return 0, fmt.Errorf("%w: %.40q; expected the cursor of a page, or %s", names.ErrInvalidCursor, cursor, client.LatestCursor)
		}
	}
	options.Limit, err = current.parseInteger("limit", names.MaxListEntries, 1, names.MaxListEntries)
	if err := cmp.Or(err, current.checkKeyParameters("prefix")); err != nil {
		return 0, err
	}
	page, err := h.config.Names.Store.ReadFeed(current.ctx, options)
	if err != nil {
		return 0, err
	}
	result := client.ChangePage{Changes: make([]client.Change, len(page.Changes)), Cursor: formatCursor(page.Cursor), HasMore: page.HasMore}
	for index, change := range page.Changes {
		result.Changes[index] = describeChange(change)
	}
	return h.writeJSON(current, http.StatusOK, result), nil
}
