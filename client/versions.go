package client

import (
	"context"
	"iter"
	"net/http"
	"net/url"
	"strconv"
	"time"
)

// Version is an object that was deleted or overwritten, and is still retained. Its content is readable by hash.
type Version struct {
	Object
	// The version was its key's object from CurrentSince until EndedAt.
	CurrentSince time.Time `json:"current_since"`
	EndedAt      time.Time `json:"ended_at"`
	// IsDeleted is false for a version that was overwritten.
	IsDeleted bool `json:"deleted"`
	// ExpiresAt is EndedAt plus the retention. Time during which the catalog is down postpones the expiry.
	ExpiresAt time.Time `json:"expires_at"`
}

// WasCurrentAt reports whether the version was its key's object at a time.
func (v Version) WasCurrentAt(instant time.Time) bool {
	return !instant.Before(v.CurrentSince) && instant.Before(v.EndedAt)
}

// VersionPage is a part of a listing, in ascending order of the keys' bytes. A key's latest version is its first.
type VersionPage struct {
	Versions []Version `json:"versions"`
	// Prefixes is set only by ListDeletedPage.
	Prefixes []string `json:"prefixes"`
	// NextAfter and NextAfterVersion are the After and AfterVersion of the next page, or empty on the last page.
	NextAfter        string `json:"next_after,omitempty"`
	NextAfterVersion string `json:"next_after_version,omitempty"`
}

// ListDeletedPage is ListPage for the keys whose latest change was a delete. Each has the version that was deleted.
// The bucket need not exist any more.
func (c *Client) ListDeletedPage(ctx context.Context, bucket string, options ListOptions) (page VersionPage, err error) {
	err = c.getJSON(ctx, makeBucketPath(bucket)+"/deleted?"+options.encodeQuery(), &page)
	return page, err
}

// ListDeleted is ListObjects for the entries of ListDeletedPage.
func (c *Client) ListDeleted(ctx context.Context, prefix Name) iter.Seq2[Version, error] {
	return iterateVersions(func(previous VersionPage) (VersionPage, error) {
		return c.ListDeletedPage(ctx, prefix.Bucket, ListOptions{Prefix: prefix.Key, After: previous.NextAfter})
	})
}

// BucketNames is the body of GET /v1/deleted.
type BucketNames struct {
	Buckets []string `json:"buckets"`
}

// ListBucketsWithDeletedKeys returns the buckets for which ListDeleted has an entry, in ascending order.
func (c *Client) ListBucketsWithDeletedKeys(ctx context.Context) ([]string, error) {
	var list BucketNames
	err := c.getJSON(ctx, "/v1/deleted", &list)
	return list.Buckets, err
}

// VersionListOptions selects retained versions.
type VersionListOptions struct {
	// Key selects exactly one key. It cannot be combined with Prefix.
	Key, Prefix string
	// After excludes the keys up to it. With AfterVersion, the versions of that key before that ID are included.
	After, AfterVersion string
	// Limit is the most entries of a page. The default and the maximum are 1,000.
	Limit int
	// IsHistory lists the history records instead: the earlier periods of versions that were moved or restored. Only Undelete reads those.
	IsHistory bool
}

// ListVersionPage returns one page of a bucket's retained versions. The bucket need not exist any more.
func (c *Client) ListVersionPage(ctx context.Context, bucket string, options VersionListOptions) (page VersionPage, err error) {
	query := url.Values{}
	for parameter, value := range map[string]string{"key": options.Key, "prefix": options.Prefix, "after": options.After, "after_version": options.AfterVersion} {
		if value != "" {
			query.Set(parameter, value)
		}
	}
	if options.IsHistory {
		query.Set("history", "true")
	}
	if options.Limit != 0 {
		query.Set("limit", strconv.Itoa(options.Limit))
	}
	err = c.getJSON(ctx, makeBucketPath(bucket)+"/versions?"+query.Encode(), &page)
	return page, err
}

// ListVersions is ListObjects for the entries of ListVersionPage.
func (c *Client) ListVersions(ctx context.Context, bucket string, options VersionListOptions) iter.Seq2[Version, error] {
	return iterateVersions(func(previous VersionPage) (VersionPage, error) {
		next := options
		if previous.NextAfter != "" {
			next.After, next.AfterVersion = previous.NextAfter, previous.NextAfterVersion
		}
		return c.ListVersionPage(ctx, bucket, next)
	})
}

// iterateVersions calls fetchPage first with an empty page, and then with each result that has a successor.
func iterateVersions(fetchPage func(previous VersionPage) (VersionPage, error)) iter.Seq2[Version, error] {
	return func(yield func(Version, error) bool) {
		for page, err := fetchPage(VersionPage{}); ; page, err = fetchPage(page) {
			if err != nil {
				yield(Version{}, err)
				return
			}
			for _, version := range page.Versions {
				if !yield(version, nil) {
					return
				}
			}
			if page.NextAfter == "" {
				return
			}
		}
	}
}

// UndeleteOptions are the optional parts of Undelete. Without VersionID and AsOf, it selects the latest retained version.
type UndeleteOptions struct {
	VersionID string
	// AsOf selects the version that was current at that time.
	AsOf time.Time
	// Overwrite allows replacing an object with other content or metadata, which otherwise fails with ErrConflict. The
	// replaced object is retained.
	Overwrite bool
	// IsDryRun returns the selected version, and changes nothing.
	IsDryRun bool
}

// UndeleteResult describes the name after an Undelete.
type UndeleteResult struct {
	Object
	// IsChanged is false if the name had the version's content and metadata already.
	IsChanged bool `json:"changed"`
}

// Undelete gives a name the content and metadata of one of its retained versions, or fails with ErrNotFound. That
// version stays retained, unless the bucket has a quota. A deleted bucket is created again, as a private one.
func (c *Client) Undelete(ctx context.Context, name Name, options UndeleteOptions) (result UndeleteResult, err error) {
	query := url.Values{"overwrite": {strconv.FormatBool(options.Overwrite)}, "dry_run": {strconv.FormatBool(options.IsDryRun)}}
	if options.VersionID != "" {
		query.Set("version", options.VersionID)
	}
	if !options.AsOf.IsZero() {
		query.Set("as_of", options.AsOf.Format(time.RFC3339Nano))
	}
	err = c.callJSON(ctx, http.MethodPut, name.makePath("undelete")+"?"+query.Encode(), &result)
	return result, err
}

// PurgeObject deletes a name's object and all its retained versions. It cannot be undone, and needs a credential that
// may purge. An unknown key or bucket is no error.
func (c *Client) PurgeObject(ctx context.Context, name Name) error {
	return c.callJSON(ctx, http.MethodDelete, name.makePath("objects")+"?purge=true", nil)
}

// PurgeVersion is PurgeObject for one retained version. It fails with ErrConflict for the ID of the current object.
func (c *Client) PurgeVersion(ctx context.Context, name Name, versionID string) error {
	return c.callJSON(ctx, http.MethodDelete, name.makePath("objects")+"?purge=true&version="+url.QueryEscape(versionID), nil)
}

// FileVersions is the body of GET /v1/files/{sha256}/versions.
type FileVersions struct {
	VersionCount int64 `json:"version_count"`
}

// CountFileVersions returns the number of retained versions that a Delete of the file would purge.
func (c *Client) CountFileVersions(ctx context.Context, hash string) (int64, error) {
	var versions FileVersions
	err := c.getFileCheck(ctx, hash, "versions", &versions)
	return versions.VersionCount, err
}
