package httpapi

import (
	"cmp"
	"net/http"
	"time"
	"unicode/utf8"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/base/glob"
	"github.com/selwyn-commons/holdfast/internal/gateway/names"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

var searchParameters = []string{"prefix", "after", "limit", "pattern", "words", "stored_since", "stored_before", "modified_since", "modified_before"}

// checkKeyParameters refuses a parameter that cannot be a part of a key.
func (e exchange) checkKeyParameters(parameters ...string) error {
	for _, parameter := range parameters {
		if value := e.query.Get(parameter); len(value) > names.MaxKeyBytes || !utf8.ValidString(value) {
			return newRequestError("%s is %.40q; expected at most %d bytes of UTF-8", parameter, value, names.MaxKeyBytes)
		}
	}
	return nil
}

// parseTimeMs returns a query parameter as a Unix time, or nil if it is absent.
func (e exchange) parseTimeMs(parameter string) (*int64, error) {
	if !e.query.Has(parameter) {
		return nil, nil //nolint:nilnil // nil is the absent value of an optional field.
	}
	value, err := time.Parse(time.RFC3339, e.query.Get(parameter))
	if err != nil {
		return nil, newRequestError("%s is %.40q; expected a time such as 2024-05-31T09:00:00Z", parameter, e.query.Get(parameter))
	}
	return new(value.UnixMilli()), nil
}

func (e exchange) parseTimeRange(field string) (*wire.TimeRange, error) {
	startMs, startErr := e.parseTimeMs(field + "_since")
	endMs, endErr := e.parseTimeMs(field + "_before")
	return &wire.TimeRange{StartMs: startMs, EndMs: endMs}, cmp.Or(startErr, endErr)
}

func (h *Handler) serveSearch(current exchange) (int, error) {
	query, bucket := current.query, current.name.Bucket
	if _, err := glob.Compile(query.Get("pattern")); err != nil && query.Has("pattern") {
		return 0, newRequestError("%v", err)
	}
	limit, limitErr := current.parseInteger("limit", names.MaxListEntries, 1, names.MaxListEntries)
	stored, storedErr := current.parseTimeRange("stored")
	modified, modifiedErr := current.parseTimeRange("modified")
	if err := cmp.Or(limitErr, storedErr, modifiedErr, current.checkKeyParameters("prefix", "after", "words")); err != nil {
		return 0, err
	}
	entries, nextAfter, err := h.config.Names.Store.SearchObjects(current.ctx, bucket, names.ListOptions{Prefix: query.Get("prefix"), After: query.Get("after"), Limit: limit},
		&wire.ObjectFilter{Pattern: query.Get("pattern"), Words: query.Get("words"), Stored: stored, Modified: modified})
	if err != nil {
		return 0, err
	}
	page := client.SearchPage{Objects: make([]client.Object, len(entries)), NextAfter: nextAfter}
	for index, entry := range entries {
		page.Objects[index] = describeObject(names.Name{Bucket: bucket, Key: entry.Key}, entry.Object)
	}
	return h.writeJSON(current, http.StatusOK, page), nil
}
