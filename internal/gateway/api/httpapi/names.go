package httpapi

import (
	"encoding/hex"
	"errors"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/text/unicode/norm"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/gateway"
	"github.com/selwyn-commons/holdfast/internal/gateway/api/cors"
	"github.com/selwyn-commons/holdfast/internal/gateway/api/httpheader"
	"github.com/selwyn-commons/holdfast/internal/gateway/auth"
	"github.com/selwyn-commons/holdfast/internal/gateway/names"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const bucketsPath = "/v1/buckets"

// NamesConfig enables the routes under /v1/buckets.
type NamesConfig struct {
	Store *names.Store
	Files *gateway.Gateway
	// S3Address is the listen address of this gateway's S3 endpoint, or empty.
	S3Address string
	// CheckS3Host returns an error unless that endpoint serves path-style requests to host.
	CheckS3Host func(host string) error
	// PresignRead returns a URL of an S3 endpoint that reads an object while it has contentHash.
	PresignRead func(endpoint *url.URL, name names.Name, contentHash []byte, credential *auth.Credential, now time.Time, lifetime time.Duration) string
}

// splitNamePath parses /v1/buckets/{bucket}/{resource}/{key}. It splits the escaped path, so that an escaped slash
// cannot end the bucket.
func splitNamePath(location *url.URL) (name names.Name, resource string, hasKey bool) {
	bucket, rest, _ := strings.Cut(strings.TrimPrefix(location.EscapedPath(), bucketsPath+"/"), "/")
	resource, key, hasKey := strings.Cut(rest, "/")
	// An escaped path is always valid.
	name.Bucket, _ = url.PathUnescape(bucket)
	name.Key, _ = url.PathUnescape(key)
	return name, resource, hasKey
}

// addNameRoutes fills nameRoutes, whose keys are the resources of splitNamePath.
func (h *Handler) addNameRoutes(metrics requestMetrics) {
	define := func(label string, action auth.Action, applied scope, serve func(exchange) (int, error), parameters ...string) *operation {
		return &operation{action: action, scope: applied, metrics: metrics.bindOperation(label), parameters: parameters, serve: serve}
	}
	h.fixedRoutes[bucketsPath] = &route{allow: "GET, HEAD", get: define("list_buckets", auth.ActionDiscover, scopeSomeBucket, h.serveBucketList)}
	h.fixedRoutes["/v1/limits"] = &route{allow: "GET, HEAD", get: define("limits", auth.ActionDiscover, scopeSomeBucket, h.serveLimits)}
	h.fixedRoutes["/v1/deleted"] = &route{allow: "GET, HEAD", get: define("list_deleted", auth.ActionList, scopeSomeBucket, h.serveDeletedBucketList)}
	h.fixedRoutes["/v1/usage"] = &route{allow: "GET, HEAD", get: define("usage", auth.ActionList, scopeSomeBucket, h.serveUsageList)}
	h.fixedRoutes["/v1/changes"] = &route{allow: "GET, HEAD", get: define("list_changes", auth.ActionList, scopeCluster, h.serveChanges, "cursor", "limit")}
	h.nameRoutes = map[string]*route{
		"": {
			allow:  "GET, HEAD, PUT, DELETE",
			get:    define("list_objects", auth.ActionList, scopeListing, h.serveObjectList, "prefix", "delimiter", "after", "limit"),
			put:    define("create_bucket", auth.ActionWrite, scopeSomeKey, h.serveBucketCreation),
			delete: define("delete_bucket", auth.ActionDelete, scopeBucket, h.serveBucketDeletion),
		},
		"objects": {
			hasKey: true,
			allow:  "GET, HEAD, PUT, DELETE",
			get:    h.allowAnonymous(define("read_object", auth.ActionRead, scopeKey, h.serveObjectRead, httpheader.PlayerParameter, "version_id")),
			put:    define("put_object", auth.ActionWrite, scopeKey, h.serveObjectPut, "overwrite", "detect_type", "attach", "copy_from", "move_from", "source_sha256"),
			delete: define("delete_object", auth.ActionDelete, scopeKey, h.serveObjectDeletion, "purge", "version"),
		},
		"metadata": {
			hasKey: true,
			allow:  "GET, HEAD, PUT",
			get:    h.allowAnonymous(define("stat_object", auth.ActionRead, scopeKey, h.serveMetadata)),
			put:    define("update_object", auth.ActionWrite, scopeKey, h.serveMetadataUpdate),
		},
		"admission": {hasKey: true, allow: "GET, HEAD", get: define("check_admission", auth.ActionRead|auth.ActionWrite, scopeKey, h.serveAdmission, "sha256", "size")},
		"links":     {hasKey: true, allow: "GET, HEAD", get: define("link", auth.ActionRead, scopeKey, h.serveLink, "lifetime_s", "endpoint")},
		"deleted":   {allow: "GET, HEAD", get: define("list_deleted", auth.ActionList, scopeListing, h.serveDeletedList, "prefix", "delimiter", "after", "limit")},
		"versions": {
			allow: "GET, HEAD",
			get:   define("list_versions", auth.ActionList, scopeListing, h.serveVersionList, "key", "prefix", "after", "after_version", "limit", "history"),
		},
		"undelete": {hasKey: true, allow: "PUT", put: define("undelete", auth.ActionWrite, scopeKey, h.serveUndelete, "version", "as_of", "overwrite", "dry_run")},
		"bulk":     {allow: "POST", post: define("bulk", auth.ActionWrite, scopeSomeKey, h.serveBulk)},
		"search":   {allow: "GET, HEAD", get: define("search", auth.ActionList, scopeListing, h.serveSearch, searchParameters...)},
		"changes":  {allow: "GET, HEAD", get: define("list_changes", auth.ActionList, scopeListing, h.serveBucketChanges, "prefix", "cursor", "limit")},
		"usage":    {allow: "GET, HEAD", get: define("usage", auth.ActionList, scopeBucket, h.serveUsage)},
		"cors":     {allow: "PUT", put: define("set_cors", auth.ActionDelete, scopeBucket, h.serveCORSChange, "origins")},
		"private":  {allow: "PUT", put: define("set_bucket", auth.ActionDelete, scopeCluster, h.servePrivatePrefixes, "prefixes", "add", "remove")},
		"settings": {allow: "PUT", put: define("set_bucket", auth.ActionDelete, scopeCluster, h.serveBucketSettings, "public_read", "max_age_s")},
	}
	preflight := define("preflight", noAction, scopeKey, h.servePreflight)
	preflight.ignoresQuery = true
	for _, nameRoute := range h.nameRoutes {
		nameRoute.options = preflight
	}
	objects := h.nameRoutes["objects"]
	objects.get.hasValidators, objects.put.honoursHeader, objects.put.takesBody = true, isObjectPutHeader, true
	h.nameRoutes["metadata"].put.honoursHeader = isAttachmentHeader
}

// findNameRoute sets current.name, or returns nil for a path that is no route under /v1/buckets/.
func (h *Handler) findNameRoute(current *exchange) *route {
	location := current.request.URL
	if !strings.HasPrefix(location.EscapedPath(), bucketsPath+"/") {
		return nil
	}
	name, resource, hasKey := splitNamePath(location)
	found := h.nameRoutes[resource]
	// With a doubled slash, an object's path would otherwise address its bucket.
	if found == nil || (hasKey && !found.hasKey) {
		return nil
	}
	current.name = name
	return found
}

func newRequestError(format string, args ...any) error {
	return newError(http.StatusBadRequest, "invalid_request", format, args...)
}

// parseInteger returns a query parameter from minimum to maximum, or fallback if it is absent.
func (e exchange) parseInteger(parameter string, fallback, minimum, maximum int) (int, error) {
	if !e.query.Has(parameter) {
		return fallback, nil
	}
	value, err := strconv.Atoi(e.query.Get(parameter))
	if err != nil || value < minimum || value > maximum {
		return 0, newRequestError("%s is %.40q; expected %d to %d", parameter, e.query.Get(parameter), minimum, maximum)
	}
	return value, nil
}

// parseBoolean returns a query parameter, or fallback if it is absent.
func (e exchange) parseBoolean(parameter string, fallback bool) (bool, error) {
	if !e.query.Has(parameter) {
		return fallback, nil
	}
	value, err := strconv.ParseBool(e.query.Get(parameter))
	if err != nil {
		return false, newRequestError("%s is %.40q; expected true or false", parameter, e.query.Get(parameter))
	}
	return value, nil
}

func (h *Handler) serveLimits(current exchange) (int, error) {
	return h.writeJSON(current, http.StatusOK, client.Limits{MaxFileBytes: h.config.MaxFileBytes}), nil
}

func (h *Handler) serveBucketList(current exchange) (int, error) {
	buckets, err := h.config.Names.Store.ListBuckets(current.ctx)
	if err != nil {
		return 0, err
	}
	list := client.BucketList{Buckets: []client.Bucket{}}
	for _, bucket := range buckets {
		if current.credential.Allows(auth.ActionDiscover, auth.SomeKey(bucket.Name)) {
			settings := client.BucketSettings{PublicRead: bucket.Settings.GetPublicRead(), MaxAgeSeconds: int(bucket.Settings.GetMaxAgeS())}
			list.Buckets = append(list.Buckets, client.Bucket{
				Name: bucket.Name, CreatedAt: bucket.CreatedAt.UTC(), BucketSettings: settings, RetentionSeconds: bucket.Retention.Seconds(),
				CORSOrigins: cors.ListOrigins(bucket.Settings.GetCorsRules()), PrivatePrefixes: listVisiblePrivatePrefixes(current.credential, bucket),
			})
		}
	}
	return h.writeJSON(current, http.StatusOK, list), nil
}

// listVisiblePrivatePrefixes omits each prefix under which the credential has no key.
func listVisiblePrivatePrefixes(credential *auth.Credential, bucket names.Bucket) []string {
	scopes := credential.ListScopes()
	return slices.DeleteFunc(slices.Clone(bucket.Settings.GetPrivatePrefixes()), func(prefix string) bool {
		// A private prefix covers every Unicode spelling.
		private := norm.NFC.String(bucket.Name + "/" + prefix)
		return len(scopes) > 0 && !slices.ContainsFunc(scopes, func(scope string) bool {
			scope = norm.NFC.String(scope)
			return strings.HasPrefix(scope, private) || strings.HasPrefix(private, scope)
		})
	})
}

func (h *Handler) serveBucketCreation(current exchange) (int, error) {
	status, err := http.StatusCreated, h.config.Names.Store.CreateBucket(current.ctx, current.name.Bucket)
	if errors.Is(err, names.ErrBucketExists) {
		status = http.StatusOK
	} else if err != nil {
		return 0, err
	}
	return h.writeHeader(current, status), nil
}

func (h *Handler) serveBucketSettings(current exchange) (int, error) {
	isPublic, err := strconv.ParseBool(current.query.Get("public_read"))
	if err != nil {
		return 0, newRequestError("public_read is %.40q; expected true or false", current.query.Get("public_read"))
	}
	maxAge, err := current.parseInteger("max_age_s", int(client.DefaultMaxAge.Seconds()), 0, int(client.MaxAgeLimit.Seconds()))
	if err != nil {
		return 0, err
	}
	if !isPublic {
		maxAge = 0
	}
	if err := h.config.Names.Store.SetPublicRead(current.ctx, current.name.Bucket, names.PublicSettings{PublicRead: isPublic, MaxAgeS: uint32(maxAge)}); err != nil {
		return 0, err
	}
	return h.writeJSON(current, http.StatusOK, client.BucketSettings{PublicRead: isPublic, MaxAgeSeconds: maxAge}), nil
}

func (h *Handler) servePrivatePrefixes(current exchange) (int, error) {
	query := current.query
	if query.Has("prefixes") == (query.Has("add") || query.Has("remove")) {
		return 0, newRequestError("expected either prefixes, or add and remove, with one directory or key on each line")
	}
	splitLines := func(text string) []string {
		if text == "" {
			return nil
		}
		return strings.Split(text, "\n")
	}
	prefixes, err := h.config.Names.Store.ChangePrivatePrefixes(current.ctx, current.name.Bucket, names.PrivatePrefixChange{
		Added: splitLines(query.Get("prefixes") + query.Get("add")), Removed: splitLines(query.Get("remove")), RemovesOthers: query.Has("prefixes"),
	})
	if err != nil {
		return 0, err
	}
	return h.writeJSON(current, http.StatusOK, client.PrivateSettings{Prefixes: prefixes}), nil
}

func (h *Handler) serveBucketDeletion(current exchange) (int, error) {
	if err := h.config.Names.Store.DeleteBucket(current.ctx, current.name.Bucket); err != nil && !errors.Is(err, names.ErrNoBucket) {
		return 0, err
	}
	return h.writeHeader(current, http.StatusNoContent), nil
}

func (h *Handler) serveObjectList(current exchange) (int, error) {
	limit, err := current.parseInteger("limit", names.MaxListEntries, 1, names.MaxListEntries)
	if err != nil {
		return 0, err
	}
	query, bucket := current.query, current.name.Bucket
	page, err := h.config.Names.Store.ListObjects(current.ctx, bucket,
		names.ListOptions{Prefix: query.Get("prefix"), Delimiter: query.Get("delimiter"), After: query.Get("after"), Limit: limit})
	if err != nil {
		return 0, err
	}
	result := client.Page{Objects: make([]client.Object, 0, len(page.Entries)), Prefixes: []string{}}
	for _, entry := range page.Entries {
		if entry.IsPrefix {
			result.Prefixes = append(result.Prefixes, entry.Key)
		} else {
			result.Objects = append(result.Objects, describeObject(names.Name{Bucket: bucket, Key: entry.Key}, entry.Object))
		}
		if page.IsTruncated {
			result.NextAfter = entry.Key
		}
	}
	return h.writeJSON(current, http.StatusOK, result), nil
}

func describeObject(name names.Name, object *names.Object) client.Object {
	return client.Object{
		Name: client.Name(name), File: client.File{SHA256: hex.EncodeToString(object.Sha256), Size: object.Size}, ETag: object.EntityTag,
		ContentType: names.GetContentType(object), StoredAt: time.UnixMilli(object.ModifiedMs).UTC(), ModTime: object.GetModTime(),
		VersionID: wire.FormatVersionID(object.VersionId), WrittenAt: time.UnixMilli(object.GetWrittenMs()).UTC(),
	}
}

func (h *Handler) serveMetadata(current exchange) (int, error) {
	object, err := h.config.Names.Store.Stat(current.ctx, current.name)
	if err != nil {
		return 0, err
	}
	return h.writeJSON(current, http.StatusOK, describeObject(current.name, object)), nil
}

func (h *Handler) serveLink(current exchange) (int, error) {
	seconds, err := current.parseInteger("lifetime_s", int(client.DefaultLinkLifetime.Seconds()), 1, int(client.MaxLinkLifetime.Seconds()))
	if err != nil {
		return 0, err
	}
	endpoint, err := h.findS3Endpoint(current)
	if err != nil {
		return 0, err
	}
	object, err := h.config.Names.Store.Stat(current.ctx, current.name)
	if err != nil {
		return 0, err
	}
	now, lifetime := time.Now().UTC().Truncate(time.Second), time.Duration(seconds)*time.Second
	if expiresAt := current.credential.ExpiresAt; !expiresAt.IsZero() {
		lifetime = min(lifetime, max(expiresAt.Sub(now).Truncate(time.Second), time.Second))
	}
	link := client.Link{
		URL:       h.config.Names.PresignRead(endpoint, current.name, object.Sha256, current.credential, now, lifetime),
		ExpiresAt: now.Add(lifetime), SHA256: hex.EncodeToString(object.Sha256),
	}
	return h.writeJSON(current, http.StatusOK, link), nil
}

// findS3Endpoint returns the request's endpoint parameter, or else its host with the S3 port.
func (h *Handler) findS3Endpoint(current exchange) (*url.URL, error) {
	if text := current.query.Get("endpoint"); text != "" {
		endpoint, err := url.Parse(text)
		if err != nil || endpoint.Host == "" || strings.Trim(endpoint.Path, "/") != "" || (endpoint.Scheme != "http" && endpoint.Scheme != "https") {
			return nil, newRequestError("endpoint is %.200q; expected a URL without a path, such as https://s3.example.org", text)
		}
		return endpoint, nil
	}
	_, port, err := net.SplitHostPort(h.config.Names.S3Address)
	if err != nil {
		return nil, newRequestError("this gateway has no S3 endpoint; start it with --s3-address, or give the URL of another endpoint")
	}
	if err := h.config.Names.CheckS3Host(current.request.Host); err != nil {
		return nil, newRequestError("%v, or give the URL of another endpoint", err)
	}
	endpoint := &url.URL{Scheme: "http", Host: net.JoinHostPort((&url.URL{Host: current.request.Host}).Hostname(), port)}
	if current.request.TLS != nil {
		endpoint.Scheme = "https"
	}
	return endpoint, nil
}
