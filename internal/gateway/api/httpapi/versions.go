package httpapi

import (
	"cmp"
	"net/http"
	"time"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/gateway/auth"
	"github.com/selwyn-commons/holdfast/internal/gateway/names"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// The operations in this file concern retained versions. All need a token, also in a public bucket.

// parseVersionID returns nil if a query parameter is absent.
func (e exchange) parseVersionID(parameter string) (*uint64, error) {
	if !e.query.Has(parameter) {
		return nil, nil
	}
	id, err := wire.ParseVersionID(e.query.Get(parameter))
	if err != nil {
		return nil, newRequestError("query parameter %s: %v", parameter, err)
	}
	return &id, nil
}

func (h *Handler) serveDeletedBucketList(current exchange) (int, error) {
	buckets, err := h.config.Names.Store.ListBucketsWithDeletedKeys(current.ctx)
	if err != nil {
		return 0, err
	}
	list := client.BucketNames{Buckets: []string{}}
	for _, bucket := range buckets {
		if current.credential.Allows(auth.ActionList, auth.Prefix(bucket, "")) {
			list.Buckets = append(list.Buckets, bucket)
		}
	}
	return h.writeJSON(current, http.StatusOK, list), nil
}

func (h *Handler) serveDeletedList(current exchange) (int, error) {
	limit, err := current.parseInteger("limit", names.MaxListEntries, 1, names.MaxListEntries)
	if err != nil {
		return 0, err
	}
	query, bucket := current.query, current.name.Bucket
	page, err := h.config.Names.Store.ListDeleted(current.ctx, bucket,
		names.ListOptions{Prefix: query.Get("prefix"), Delimiter: query.Get("delimiter"), After: query.Get("after"), Limit: limit})
	if err != nil {
		return 0, err
	}
	return h.writeJSON(current, http.StatusOK, describeVersionPage(bucket, page)), nil
}

func (h *Handler) serveVersionList(current exchange) (int, error) {
	limit, limitErr := current.parseInteger("limit", names.MaxListEntries, 1, names.MaxListEntries)
	afterVersionID, versionErr := current.parseVersionID("after_version")
	isHistory, historyErr := current.parseBoolean("history", false)
	query, bucket := current.query, current.name.Bucket
	switch err := cmp.Or(limitErr, versionErr, historyErr); {
	case err != nil:
		return 0, err
	case query.Has("key") && (query.Get("key") == "" || query.Get("prefix") != ""):
		return 0, newRequestError("key must not be empty, and cannot be combined with prefix")
	case afterVersionID != nil && query.Get("after") == "":
		return 0, newRequestError("after_version needs after")
	case current.isDirectoryLookup:
		return h.writeJSON(current, http.StatusOK, describeVersionPage(bucket, names.Page{})), nil
	}
	page, err := h.config.Names.Store.ListVersions(current.ctx, bucket, names.VersionListOptions{
		Key: query.Get("key"), Prefix: query.Get("prefix"), After: query.Get("after"), AfterVersionID: afterVersionID, Limit: limit, IsHistory: isHistory,
	})
	if err != nil {
		return 0, err
	}
	result := describeVersionPage(bucket, page)
	if page.IsTruncated {
		last := page.Entries[len(page.Entries)-1].Object
		result.NextAfterVersion = wire.FormatVersionID(cmp.Or(last.Retention.GetHistoryId(), last.VersionId))
	}
	return h.writeJSON(current, http.StatusOK, result), nil
}

func describeVersionPage(bucket string, page names.Page) client.VersionPage {
	result := client.VersionPage{Versions: make([]client.Version, 0, len(page.Entries)), Prefixes: []string{}}
	for _, entry := range page.Entries {
		if entry.IsPrefix {
			result.Prefixes = append(result.Prefixes, entry.Key)
		} else {
			retention := entry.Object.Retention
			result.Versions = append(result.Versions, client.Version{
				Object: describeObject(names.Name{Bucket: bucket, Key: entry.Key}, entry.Object), IsDeleted: retention.GetIsDeleted(),
				CurrentSince: time.UnixMilli(entry.Object.GetStartMs()).UTC(), EndedAt: time.UnixMilli(retention.GetEndedMs()).UTC(),
				ExpiresAt: time.UnixMilli(retention.GetEndedMs() + retention.GetRetentionMs()).UTC(),
			})
		}
		if page.IsTruncated {
			result.NextAfter = entry.Key
		}
	}
	return result
}

func (h *Handler) serveUndelete(current exchange) (int, error) {
	versionID, versionErr := current.parseVersionID("version")
	mayOverwrite, overwriteErr := current.parseBoolean("overwrite", true)
	isDryRun, dryRunErr := current.parseBoolean("dry_run", false)
	if err := cmp.Or(versionErr, overwriteErr, dryRunErr); err != nil {
		return 0, err
	}
	options := names.UndeleteOptions{VersionID: versionID, MayOverwrite: mayOverwrite, IsDryRun: isDryRun}
	if current.query.Has("as_of") {
		asOf, err := time.Parse(time.RFC3339Nano, current.query.Get("as_of"))
		if err != nil {
			return 0, newRequestError("as_of is %.100q; expected a time such as 2024-05-31T12:00:00Z, with %%2B for a plus sign", current.query.Get("as_of"))
		}
		if options.AsOf = &asOf; versionID != nil {
			return 0, newRequestError("expected only one of version and as_of")
		}
	}
	object, isChanged, err := h.config.Names.Store.Undelete(current.ctx, current.name, options)
	if err != nil {
		return 0, err
	}
	return h.writeJSON(current, http.StatusOK, client.UndeleteResult{Object: describeObject(current.name, object), IsChanged: isChanged}), nil
}

func (h *Handler) serveFileVersions(current exchange) (int, error) {
	count, err := h.config.Names.Store.CountFileVersions(current.ctx, current.sha256)
	if err != nil {
		return 0, err
	}
	return h.writeJSON(current, http.StatusOK, client.FileVersions{VersionCount: count}), nil
}
