package httpapi

import (
	"encoding/hex"
	"errors"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/auth"
	"github.com/selwyn-commons/holdfast/internal/gateway"
	"github.com/selwyn-commons/holdfast/internal/httpheader"
	"github.com/selwyn-commons/holdfast/internal/names"
)

const bucketsPath = "/v1/buckets"

// NamesConfig enables the routes under /v1/buckets.
type NamesConfig struct {
	Store *names.Store
	Files *gateway.Gateway
	// S3Address is the listen address of this gateway's S3 endpoint, or empty.
	S3Address string
	// PresignRead returns a URL of an S3 endpoint that reads an object.
	PresignRead func(endpoint *url.URL, name names.Name, credential *auth.Credential, now time.Time, lifetime time.Duration) string
}

// nameExchange is an exchange on a route under /v1/buckets.
type nameExchange struct {
	exchange
	name names.Name
}

// splitNamePath parses /v1/buckets/{bucket}/{resource}/{key}. It splits the escaped path, so that an escaped slash
// cannot end the bucket.
func splitNamePath(location *url.URL) (name names.Name, resource string) {
	bucket, rest, _ := strings.Cut(strings.TrimPrefix(location.EscapedPath(), bucketsPath+"/"), "/")
	resource, key, _ := strings.Cut(rest, "/")
	// An escaped path is always valid.
	name.Bucket, _ = url.PathUnescape(bucket)
	name.Key, _ = url.PathUnescape(key)
	return name, resource
}

// addNameRoutes fills nameRoutes, whose keys are the resources of splitNamePath.
func (h *Handler) addNameRoutes(metrics requestMetrics, readPermission permission) {
	define := func(label string, permission permission, serve func(nameExchange) (int, error), parameters ...string) *operation {
		return &operation{permission: permission, metrics: metrics.bindOperation(label), parameters: parameters, serve: func(current exchange) (int, error) {
			name, _ := splitNamePath(current.request.URL)
			return serve(nameExchange{current, name})
		}}
	}
	h.fixedRoutes[bucketsPath] = &route{allow: "GET, HEAD", get: define("list_buckets", permissionRead, h.serveBucketList)}
	h.fixedRoutes["/v1/limits"] = &route{allow: "GET, HEAD", get: define("limits", permissionRead, h.serveLimits)}
	h.nameRoutes = map[string]*route{
		"": {
			allow:  "GET, HEAD, PUT, DELETE",
			get:    define("list_objects", permissionRead, h.serveObjectList, "prefix", "delimiter", "after", "limit"),
			put:    define("create_bucket", permissionWrite, h.serveBucketCreation),
			delete: define("delete_bucket", permissionWrite, h.serveBucketDeletion),
		},
		"objects": {
			allow:  "GET, HEAD, PUT, DELETE",
			get:    define("read_object", readPermission, h.serveObjectRead, httpheader.PlayerParameter),
			put:    define("put_object", permissionWrite, h.serveObjectPut, "overwrite", "attach", "copy_from", "move_from", "source_sha256"),
			delete: define("delete_object", permissionWrite, h.serveObjectDeletion),
		},
		"metadata": {
			allow: "GET, HEAD, PUT",
			get:   define("stat_object", readPermission, h.serveMetadata),
			put:   define("update_object", permissionWrite, h.serveMetadataUpdate),
		},
		"links": {allow: "GET, HEAD", get: define("link", permissionRead, h.serveLink, "lifetime_s", "endpoint")},
	}
	objects := h.nameRoutes["objects"]
	objects.get.hasValidators, objects.put.honoursHeader = true, isObjectPutHeader
	h.nameRoutes["metadata"].put.honoursHeader = isAttachmentHeader
}

// findNameRoute returns nil for a path that is not under /v1/buckets/.
func (h *Handler) findNameRoute(location *url.URL) *route {
	if !strings.HasPrefix(location.EscapedPath(), bucketsPath+"/") {
		return nil
	}
	_, resource := splitNamePath(location)
	return h.nameRoutes[resource]
}

func newRequestError(format string, args ...any) error {
	return newError(http.StatusBadRequest, "invalid_request", format, args...)
}

// parseInteger returns a query parameter from 1 to maximum, or fallback if it is absent.
func (e nameExchange) parseInteger(parameter string, fallback, maximum int) (int, error) {
	if !e.query.Has(parameter) {
		return fallback, nil
	}
	value, err := strconv.Atoi(e.query.Get(parameter))
	if err != nil || value < 1 || value > maximum {
		return 0, newRequestError("%s is %.40q; expected 1 to %d", parameter, e.query.Get(parameter), maximum)
	}
	return value, nil
}

func (h *Handler) serveLimits(current nameExchange) (int, error) {
	return h.writeJSON(current.exchange, http.StatusOK, client.Limits{MaxFileBytes: h.config.MaxFileBytes}), nil
}

func (h *Handler) serveBucketList(current nameExchange) (int, error) {
	buckets, err := h.config.Names.Store.ListBuckets(current.request.Context())
	if err != nil {
		return 0, err
	}
	list := client.BucketList{Buckets: []client.Bucket{}}
	for _, bucket := range buckets {
		list.Buckets = append(list.Buckets, client.Bucket{Name: bucket.Name, CreatedAt: bucket.CreatedAt.UTC()})
	}
	return h.writeJSON(current.exchange, http.StatusOK, list), nil
}

func (h *Handler) serveBucketCreation(current nameExchange) (int, error) {
	status, err := http.StatusCreated, h.config.Names.Store.CreateBucket(current.request.Context(), current.name.Bucket)
	if errors.Is(err, names.ErrBucketExists) {
		status = http.StatusOK
	} else if err != nil {
		return 0, err
	}
	return h.writeHeader(current.exchange, status), nil
}

func (h *Handler) serveBucketDeletion(current nameExchange) (int, error) {
	if err := h.config.Names.Store.DeleteBucket(current.request.Context(), current.name.Bucket); err != nil && !errors.Is(err, names.ErrNoBucket) {
		return 0, err
	}
	return h.writeHeader(current.exchange, http.StatusNoContent), nil
}

func (h *Handler) serveObjectList(current nameExchange) (int, error) {
	limit, err := current.parseInteger("limit", names.MaxListEntries, names.MaxListEntries)
	if err != nil {
		return 0, err
	}
	query, bucket := current.query, current.name.Bucket
	page, err := h.config.Names.Store.ListObjects(current.request.Context(), bucket,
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
	return h.writeJSON(current.exchange, http.StatusOK, result), nil
}

func describeObject(name names.Name, object *names.Object) client.Object {
	return client.Object{
		Name: client.Name(name), File: client.File{SHA256: hex.EncodeToString(object.Sha256), Size: object.Size}, ETag: object.EntityTag,
		ContentType: names.GetContentType(object), StoredAt: time.UnixMilli(object.ModifiedMs).UTC(), ModTime: names.GetModTime(object),
	}
}

func (h *Handler) serveMetadata(current nameExchange) (int, error) {
	object, err := h.config.Names.Store.Stat(current.request.Context(), current.name)
	if err != nil {
		return 0, err
	}
	return h.writeJSON(current.exchange, http.StatusOK, describeObject(current.name, object)), nil
}

func (h *Handler) serveLink(current nameExchange) (int, error) {
	seconds, err := current.parseInteger("lifetime_s", int(client.DefaultLinkLifetime.Seconds()), int(client.MaxLinkLifetime.Seconds()))
	if err != nil {
		return 0, err
	}
	endpoint, err := h.findS3Endpoint(current)
	if err != nil {
		return 0, err
	}
	if _, err := h.config.Names.Store.Stat(current.request.Context(), current.name); err != nil {
		return 0, err
	}
	credential, err := h.authenticateRequest(current.request)
	if err != nil {
		return 0, err
	}
	now, lifetime := time.Now().UTC().Truncate(time.Second), time.Duration(seconds)*time.Second
	link := client.Link{URL: h.config.Names.PresignRead(endpoint, current.name, credential, now, lifetime), ExpiresAt: now.Add(lifetime)}
	return h.writeJSON(current.exchange, http.StatusOK, link), nil
}

// findS3Endpoint returns the request's endpoint parameter, or else its host with the S3 port.
func (h *Handler) findS3Endpoint(current nameExchange) (*url.URL, error) {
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
	endpoint := &url.URL{Scheme: "http", Host: net.JoinHostPort((&url.URL{Host: current.request.Host}).Hostname(), port)}
	if current.request.TLS != nil {
		endpoint.Scheme = "https"
	}
	return endpoint, nil
}
