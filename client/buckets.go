package client

import (
	"context"
	"fmt"
	"iter"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"
)

const bucketsPath = "/v1/buckets"

func makeBucketPath(bucket string) string { return bucketsPath + "/" + url.PathEscape(bucket) }

// Bucket describes a bucket.
type Bucket struct {
	Name      string    `json:"name"`
	CreatedAt time.Time `json:"created_at"`
	BucketSettings
	// RetentionSeconds is how long an object that is deleted or overwritten now is kept. Only an operator can change it.
	RetentionSeconds float64 `json:"retention_s"`
	// CORSOrigins are those of the bucket's CORS rules.
	CORSOrigins []string `json:"cors_origins,omitempty"`
	// PrivatePrefixes are the directories and objects to which PublicRead does not apply. Each ends with a slash.
	PrivatePrefixes []string `json:"private_prefixes,omitempty"`
}

// BucketSettings decide how a bucket is published.
type BucketSettings struct {
	// PublicRead lets anyone read an object by its name. It allows no listing.
	PublicRead bool `json:"public_read"`
	// MaxAgeSeconds is how long HTTP caches may keep a public object that has no Cache-Control of its own.
	MaxAgeSeconds int `json:"max_age_s"`
}

// The default of the HTTP API for BucketSettings.MaxAgeSeconds, and its limit.
const (
	DefaultMaxAge = time.Minute
	MaxAgeLimit   = 365 * 24 * time.Hour
)

// SetBucketSettings opens or closes a bucket, and returns the settings once every gateway applies them. It needs a
// read-write credential without limits.
func (c *Client) SetBucketSettings(ctx context.Context, bucket string, settings BucketSettings) (stored BucketSettings, err error) {
	path := fmt.Sprintf("%s/settings?public_read=%t&max_age_s=%d", makeBucketPath(bucket), settings.PublicRead, settings.MaxAgeSeconds)
	err = c.callJSON(ctx, http.MethodPut, path, &stored)
	return stored, err
}

// PrivateSettings is the answer to PUT /v1/buckets/{bucket}/private.
type PrivateSettings struct {
	Prefixes []string `json:"private_prefixes"`
}

// SetPrivatePrefixes replaces the directories and objects of a bucket that need a credential even while the bucket is public,
// so it publishes every earlier one that prefixes lacks. It returns once every gateway applies the change, and needs the
// credential that SetBucketSettings does.
func (c *Client) SetPrivatePrefixes(ctx context.Context, bucket string, prefixes []string) (PrivateSettings, error) {
	return c.putPrivatePrefixes(ctx, bucket, url.Values{"prefixes": prefixes})
}

// ChangePrivatePrefixes is SetPrivatePrefixes, but keeps every earlier prefix that removed lacks.
func (c *Client) ChangePrivatePrefixes(ctx context.Context, bucket string, added, removed []string) (PrivateSettings, error) {
	return c.putPrivatePrefixes(ctx, bucket, url.Values{"add": added, "remove": removed})
}

// putPrivatePrefixes sends the values of each parameter of query as the lines of one value.
func (c *Client) putPrivatePrefixes(ctx context.Context, bucket string, query url.Values) (stored PrivateSettings, err error) {
	for parameter, prefixes := range query {
		for _, prefix := range prefixes {
			if strings.Contains(prefix, "\n") {
				return stored, fmt.Errorf("the private prefix %q has a line break; expected none", prefix)
			}
		}
		query.Set(parameter, strings.Join(prefixes, "\n"))
	}
	err = c.callJSON(ctx, http.MethodPut, makeBucketPath(bucket)+"/private?"+query.Encode(), &stored)
	return stored, err
}

// CORSSettings is the answer to PUT /v1/buckets/{bucket}/cors.
type CORSSettings struct {
	Origins []string `json:"cors_origins"`
}

// SetCORSOrigins replaces a bucket's CORS rules by one that lets pages of origins send any request, which still needs its
// token or signature. Without origins it removes the rules. It returns once every gateway applies the change.
func (c *Client) SetCORSOrigins(ctx context.Context, bucket string, origins []string) (stored CORSSettings, err error) {
	err = c.callJSON(ctx, http.MethodPut, makeBucketPath(bucket)+"/cors?origins="+url.QueryEscape(strings.Join(origins, ",")), &stored)
	return stored, err
}

// BucketList is the body of GET /v1/buckets.
type BucketList struct {
	Buckets []Bucket `json:"buckets"`
}

// ListBuckets returns every bucket in ascending order of name.
func (c *Client) ListBuckets(ctx context.Context) ([]Bucket, error) {
	var list BucketList
	err := c.getJSON(ctx, bucketsPath, &list)
	return list.Buckets, err
}

// CreateBucket creates a bucket unless it exists. Its name has 3 to 63 lowercase letters, digits, dots and hyphens.
func (c *Client) CreateBucket(ctx context.Context, bucket string) error {
	return c.callJSON(ctx, http.MethodPut, makeBucketPath(bucket), nil)
}

// DeleteBucket deletes an empty bucket, or fails with ErrConflict. An unknown bucket is no error.
func (c *Client) DeleteBucket(ctx context.Context, bucket string) error {
	return c.callJSON(ctx, http.MethodDelete, makeBucketPath(bucket), nil)
}

// AllowIncompleteHeader has no effect.
//
// Deprecated: gateways never refuse a listing as incomplete.
const AllowIncompleteHeader = "Holdfast-Allow-Incomplete"

// AllowIncompleteListings returns ctx.
//
// Deprecated: gateways never refuse a listing as incomplete.
func AllowIncompleteListings(ctx context.Context) context.Context { return ctx }

// ListOptions selects keys.
type ListOptions struct {
	Prefix string
	// Delimiter, usually "/", replaces the keys that contain it after Prefix by their common prefixes.
	Delimiter string
	// After excludes the keys and common prefixes up to it.
	After string
	// Limit is the most entries of a page. The default and the maximum are 1,000.
	Limit int
}

// Page is a part of a listing, in ascending order of the keys' bytes.
type Page struct {
	Objects  []Object `json:"objects"`
	Prefixes []string `json:"prefixes"`
	// NextAfter is the ListOptions.After of the next page, or empty on the last page.
	NextAfter string `json:"next_after,omitempty"`
}

func (o ListOptions) encodeQuery() string {
	query := url.Values{"prefix": {o.Prefix}, "delimiter": {o.Delimiter}, "after": {o.After}}
	if o.Limit != 0 {
		query.Set("limit", strconv.Itoa(o.Limit))
	}
	return query.Encode()
}

// ListPage returns one page of a bucket's keys.
func (c *Client) ListPage(ctx context.Context, bucket string, options ListOptions) (page Page, err error) {
	err = c.getJSON(ctx, makeBucketPath(bucket)+"?"+options.encodeQuery(), &page)
	return page, err
}

// ListObjects iterates over every object whose key starts with prefix.Key. An error ends the sequence. A listing is no
// snapshot: it may or may not show a concurrent change.
func (c *Client) ListObjects(ctx context.Context, prefix Name) iter.Seq2[Object, error] {
	return func(yield func(Object, error) bool) {
		for options := (ListOptions{Prefix: prefix.Key}); ; {
			page, err := c.ListPage(ctx, prefix.Bucket, options)
			if err != nil {
				yield(Object{}, err)
				return
			}
			for _, object := range page.Objects {
				if !yield(object, nil) {
					return
				}
			}
			if options.After = page.NextAfter; options.After == "" {
				return
			}
		}
	}
}
