package httpapi

import (
	"context"
	"encoding/base64"
	"fmt"
	"iter"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/gateway/auth"
	"github.com/selwyn-commons/holdfast/internal/gateway/names"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// maxNamesInError bounds the names in the refusal of a delete by hash.
const maxNamesInError = 10

// parsePageQuery returns the parameters after, which is an opaque cursor, and limit.
func (e exchange) parsePageQuery() (after []byte, limit int, err error) {
	if after, err = base64.RawURLEncoding.DecodeString(e.query.Get("after")); err != nil {
		return nil, 0, newRequestError("after is %.40q; expected the next_after of a page", e.query.Get("after"))
	}
	limit, err = e.parseInteger("limit", names.MaxListEntries, 1, names.MaxListEntries)
	return after, limit, err
}

func formatCursor(cursor []byte) string { return base64.RawURLEncoding.EncodeToString(cursor) }

// convertTime returns the zero time for zero.
func convertTime(unixMs int64) time.Time {
	if unixMs == 0 {
		return time.Time{}
	}
	return time.UnixMilli(unixMs).UTC()
}

func describeFileName(name *wire.FileName) client.FileName {
	result := client.FileName{Name: client.Name{Bucket: name.Bucket, Key: name.Key}, Kind: client.KindObject, RemovedAt: convertTime(name.RemovedMs)}
	switch name.Kind {
	case wire.FileName_KIND_VERSION:
		result.Kind, result.VersionID = client.KindVersion, wire.FormatVersionID(name.VersionId)
	case wire.FileName_KIND_PART:
		result.Kind, result.UploadID, result.PartNumber = client.KindPart, name.UploadId, int(name.PartNumber)
	default:
	}
	return result
}

// collectFileNames returns the first names that the credential may list. Not even the cursor shows any other.
func (e exchange) collectFileNames(entries iter.Seq2[names.FileName, error], limit int) (client.FileNamePage, error) {
	page := client.FileNamePage{Names: []client.FileName{}}
	var cursor []byte
	for entry, err := range entries {
		switch {
		case err != nil:
			return page, err
		case !e.credential.Allows(auth.ActionList, auth.Key(entry.Bucket, entry.Key)):
		case len(page.Names) == limit:
			page.NextAfter = formatCursor(cursor)
			return page, nil
		default:
			page.Names, cursor = append(page.Names, describeFileName(entry.FileName)), entry.Cursor
		}
	}
	return page, nil
}

func (h *Handler) serveFileNames(current exchange) (int, error) {
	return h.serveFileNamePage(current, h.config.Names.Store.ListFileNames)
}

func (h *Handler) serveRemovedNames(current exchange) (int, error) {
	return h.serveFileNamePage(current, h.config.Names.Store.ListRemovedNames)
}

func (h *Handler) serveFileNamePage(current exchange, list func(context.Context, [32]byte, []byte) iter.Seq2[names.FileName, error]) (int, error) {
	after, limit, err := current.parsePageQuery()
	if err != nil {
		return 0, err
	}
	page, err := current.collectFileNames(list(current.ctx, current.sha256, after), limit)
	if err != nil {
		return 0, err
	}
	return h.writeJSON(current, http.StatusOK, page), nil
}

// addReferringNames adds the first objects and parts to refusal, which is gateway.ErrReferenced, if they can be listed.
func (h *Handler) addReferringNames(current exchange, refusal error) error {
	page, err := current.collectFileNames(h.config.Names.Store.ListFileNames(current.ctx, current.sha256, nil), maxNamesInError+1)
	var listed []string
	for index, name := range page.Names {
		if name.Kind == client.KindVersion {
			break
		}
		if listed = append(listed, strconv.Quote(name.String())); index == maxNamesInError {
			listed[index] = "and more"
		}
	}
	if err != nil || len(listed) == 0 {
		return refusal
	}
	return fmt.Errorf("%w: %s", refusal, strings.Join(listed, ", "))
}
