package client

import (
	"context"
	"iter"
	"net/url"
	"time"
)

// SearchOptions selects the objects that meet all its conditions. A zero field is no condition.
type SearchOptions struct {
	// Pattern has the wildcards *, ? and [...], and ignores letter case and Unicode normalization. It matches the last elements of a
	// key, or with a leading slash the whole key.
	Pattern string
	// StoredSince and StoredBefore apply to Object.WrittenAt.
	StoredSince, StoredBefore time.Time
	// ModifiedSince and ModifiedBefore apply to Object.GetModTime.
	ModifiedSince, ModifiedBefore time.Time
}

// SearchPage is the body of GET /v1/buckets/{bucket}/search.
type SearchPage struct {
	Objects []Object `json:"objects"`
	// NextAfter is the parameter after of the next page, or empty on the last page. Any page may have no objects.
	NextAfter string `json:"next_after,omitempty"`
}

// SearchObjects is ListObjects for the objects that match options. The catalog filters them, so its time grows with the keys
// under the prefix, but its traffic only with the matches.
func (c *Client) SearchObjects(ctx context.Context, prefix Name, options SearchOptions) iter.Seq2[Object, error] {
	return iteratePages(func(after string) ([]Object, string, error) {
		query := url.Values{"prefix": {prefix.Key}, "after": {after}}
		if options.Pattern != "" {
			query.Set("pattern", options.Pattern)
		}
		for parameter, value := range map[string]time.Time{
			"stored_since": options.StoredSince, "stored_before": options.StoredBefore,
			"modified_since": options.ModifiedSince, "modified_before": options.ModifiedBefore,
		} {
			if !value.IsZero() {
				query.Set(parameter, value.Format(time.RFC3339Nano))
			}
		}
		var page SearchPage
		err := c.getJSON(ctx, makeBucketPath(prefix.Bucket)+"/search?"+query.Encode(), &page)
		return page.Objects, page.NextAfter, err
	})
}
