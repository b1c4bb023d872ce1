// Package s3api serves a subset of the S3 API, with path-style addresses and Signature Version 4.
//
// Invariants:
//   - Nothing is committed before the request's signature and every digest that it declares are verified.
//   - A request runs an operation only if that operation knows each of its query parameters.
//   - A stored document cannot run script on the endpoint's origin.
package s3api

import (
	"cmp"
	"context"
	"io"
	"log/slog"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/selwyn-commons/holdfast/internal/auth"
	"github.com/selwyn-commons/holdfast/internal/gateway"
	"github.com/selwyn-commons/holdfast/internal/httpbody"
	"github.com/selwyn-commons/holdfast/internal/names"
)

// Config configures a Handler.
type Config struct {
	Names   *names.Store
	Files   *gateway.Gateway
	Keyring *auth.Keyring
	// MaxFileBytes is the size of the largest object.
	MaxFileBytes int64
	// PublicRead allows GetObject and HeadObject without a signature.
	PublicRead bool
	// Metrics and Logger may be nil.
	Metrics prometheus.Registerer
	Logger  *slog.Logger
}

// Handler is an http.Handler for the S3 API. It must receive paths uncleaned, so it cannot be behind an http.ServeMux.
type Handler struct {
	Config
	verifier   verifier
	operations []operation
	requests   *prometheus.CounterVec
	durations  *prometheus.HistogramVec
}

// NewHandler returns a Handler.
func NewHandler(config Config) *Handler {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	h := &Handler{Config: config, verifier: verifier{findCredential: config.Keyring.FindCredential}}
	h.operations = h.listOperations()
	h.requests = prometheus.NewCounterVec(prometheus.CounterOpts{
		Name: "holdfast_s3_requests_total", Help: "S3 requests by operation and status.",
	}, []string{"operation", "status"})
	h.durations = prometheus.NewHistogramVec(prometheus.HistogramOpts{
		Name: "holdfast_s3_request_duration_seconds", Help: "Time from an S3 request's header to the end of its response.",
	}, []string{"operation"})
	if config.Metrics != nil {
		config.Metrics.MustRegister(h.requests, h.durations)
	}
	return h
}

// exchange is one request and its response.
type exchange struct {
	ctx     context.Context
	writer  http.ResponseWriter
	request *http.Request
	query   url.Values
	name    names.Name
	// signature is nil for an anonymous request.
	signature *signature
	// body is nil for a request without one.
	body *httpbody.Reader
	// status is zero until the response starts.
	status int
}

func (e *exchange) setStatus(status int) {
	if e.status = status; e.body != nil {
		e.body.Finish(false)
	}
}

func (e *exchange) getBodyReader() io.Reader {
	if e.body == nil {
		return http.NoBody
	}
	return e.body
}

func (e *exchange) newBodyWriter() httpbody.Writer {
	return httpbody.NewWriter(e.writer, httpbody.DefaultStallTimeout)
}

// writeEmpty answers without a body.
func (e *exchange) writeEmpty(status int) error {
	e.setStatus(status)
	e.newBodyWriter().WriteHeader(status)
	return nil
}

type level uint8

const (
	levelService level = iota
	levelBucket
	levelObject
)

type operation struct {
	name   string
	level  level
	method string
	// subresource is a query parameter that the request must have, and parameters are the others that it may have.
	subresource string
	parameters  []string
	// isCopy tells whether the request has x-amz-copy-source.
	isCopy bool
	serve  func(*exchange) error
}

func (h *Handler) listOperations() []operation {
	const get, head, put, post, remove = http.MethodGet, http.MethodHead, http.MethodPut, http.MethodPost, http.MethodDelete
	readParameters := []string{"versionId", "partNumber"}
	for parameter := range responseOverrides {
		readParameters = append(readParameters, parameter)
	}
	listParameters := func(others ...string) []string { return append(others, "prefix", "delimiter", "encoding-type") }
	return []operation{
		{"GetObject", levelObject, get, "", readParameters, false, h.getObject},
		{"HeadObject", levelObject, head, "", readParameters, false, h.getObject},
		{"PutObject", levelObject, put, "", nil, false, h.putObject},
		{"CopyObject", levelObject, put, "", nil, true, h.copyObject},
		{"DeleteObject", levelObject, remove, "", []string{"versionId"}, false, h.deleteObject},
		{"GetObjectTagging", levelObject, get, "tagging", []string{"versionId"}, false, h.getObjectTagging},
		{"CreateMultipartUpload", levelObject, post, "uploads", nil, false, h.createUpload},
		{"UploadPart", levelObject, put, "uploadId", []string{"partNumber"}, false, h.uploadPart},
		{"UploadPartCopy", levelObject, put, "uploadId", []string{"partNumber"}, true, h.copyPart},
		{"CompleteMultipartUpload", levelObject, post, "uploadId", nil, false, h.completeUpload},
		{"AbortMultipartUpload", levelObject, remove, "uploadId", nil, false, h.abortUpload},
		{"ListParts", levelObject, get, "uploadId", []string{"max-parts", "part-number-marker"}, false, h.listParts},
		{"ListObjects", levelBucket, get, "", listParameters("marker", "max-keys"), false, h.listObjects},
		{"ListObjectsV2", levelBucket, get, "list-type", listParameters("continuation-token", "start-after", "fetch-owner", "max-keys"), false, h.listObjects},
		{"ListMultipartUploads", levelBucket, get, "uploads", listParameters("key-marker", "upload-id-marker", "max-uploads"), false, h.listUploads},
		{"DeleteObjects", levelBucket, post, "delete", nil, false, h.deleteObjects},
		{"CreateBucket", levelBucket, put, "", nil, false, h.createBucket},
		{"HeadBucket", levelBucket, head, "", nil, false, h.headBucket},
		{"DeleteBucket", levelBucket, remove, "", nil, false, h.deleteBucket},
		{"GetBucketLocation", levelBucket, get, "location", nil, false, h.serveEmptyBucketSetting("LocationConstraint")},
		{"GetBucketVersioning", levelBucket, get, "versioning", nil, false, h.serveEmptyBucketSetting("VersioningConfiguration")},
		{"ListBuckets", levelService, get, "", []string{"prefix", "max-buckets", "continuation-token"}, false, h.listBuckets},
	}
}

// ServeHTTP implements http.Handler.
func (h *Handler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	startTime := time.Now()
	e := &exchange{ctx: request.Context(), writer: writer, request: request}
	if request.ContentLength != 0 {
		httpbody.LimitUnreadBody(writer, request, httpbody.DefaultStallTimeout)
		e.body = httpbody.NewReader(writer, request, httpbody.DefaultStallTimeout)
	}
	operationName := "unknown"
	found, err := h.admitRequest(e, startTime)
	if found != nil {
		operationName = found.name
	}
	if err == nil {
		err = found.serve(e)
	}
	status := e.status
	if err != nil {
		status = h.writeError(e, err)
	}
	h.requests.WithLabelValues(operationName, strconv.Itoa(status)).Inc()
	h.durations.WithLabelValues(operationName).Observe(time.Since(startTime).Seconds())
}

// admitRequest authenticates, routes and authorizes a request.
func (h *Handler) admitRequest(e *exchange, now time.Time) (found *operation, err error) {
	request := e.request
	if request.URL.RawQuery != "" {
		if e.query, err = url.ParseQuery(request.URL.RawQuery); err != nil {
			return nil, newError(codeInvalidURI, "the query is invalid: %v", err)
		}
	}
	if e.signature, err = h.verifier.verifyRequest(request, e.query, now); err != nil {
		return nil, err
	}
	moveQueryToHeaders(e.query, request.Header)
	e.name.Bucket, e.name.Key, _ = strings.Cut(strings.TrimPrefix(request.URL.Path, "/"), "/")
	found = h.findOperation(e)
	isRead := request.Method == http.MethodGet || request.Method == http.MethodHead
	switch {
	case e.signature == nil && (!h.PublicRead || found == nil || !isRead || found.level != levelObject || found.subresource != ""):
		return found, newError(codeAccessDenied, "the request needs a signature of version 4")
	case found == nil:
		return nil, newError(codeNotImplemented, "%s of %.200q with the query %.200q is not supported", request.Method, request.URL.Path, e.query.Encode())
	case !isRead && e.signature.credential.ReadOnly:
		return found, newError(codeAccessDenied, "credential %s is read-only", e.signature.credential.AccessKey)
	}
	return found, cmp.Or(checkVersionID(e.query.Get("versionId")), checkHeaders(request.Header))
}

// moveQueryToHeaders handles the x-amz-* headers that a presigned URL carries as parameters, and drops the name of
// the operation that SDKs add.
func moveQueryToHeaders(query url.Values, header http.Header) {
	delete(query, "x-id")
	for parameter, values := range query {
		if hasAmazonPrefix(parameter) {
			header[http.CanonicalHeaderKey(parameter)] = values
			delete(query, parameter)
		}
	}
}

func hasAmazonPrefix(name string) bool { return len(name) > 6 && strings.EqualFold(name[:6], "x-amz-") }

func (h *Handler) findOperation(e *exchange) *operation {
	requestLevel := levelService
	if e.name.Key != "" {
		requestLevel = levelObject
	} else if e.name.Bucket != "" {
		requestLevel = levelBucket
	}
	isCopy := e.request.Header["X-Amz-Copy-Source"] != nil
	for index := range h.operations {
		if candidate := &h.operations[index]; candidate.level == requestLevel && candidate.method == e.request.Method &&
			candidate.isCopy == isCopy && candidate.acceptsQuery(e.query) {
			return candidate
		}
	}
	return nil
}

func (o *operation) acceptsQuery(query url.Values) bool {
	for parameter := range query {
		if parameter == "" || (parameter != o.subresource && !slices.Contains(o.parameters, parameter)) {
			return false
		}
	}
	return o.subresource == "" || query.Has(o.subresource)
}

func checkVersionID(versionID string) error {
	if versionID != "" && versionID != "null" {
		return newError(codeInvalidArgument, "versionId is %.100q, but buckets have no versions", versionID)
	}
	return nil
}

// unsupportedHeaders lists prefixes of headers that ask for a missing feature, with the values that ask for nothing.
var unsupportedHeaders = []struct {
	prefix        string
	defaultValues []string
}{
	{"X-Amz-Acl", []string{"private", "bucket-owner-full-control"}},
	{"X-Amz-Grant-", nil},
	{"X-Amz-Server-Side-Encryption-", nil},
	{"X-Amz-Server-Side-Encryption", []string{"AES256"}},
	{"X-Amz-Copy-Source-Server-Side-Encryption", nil},
	{"X-Amz-Storage-Class", []string{"STANDARD"}},
	{"X-Amz-Object-Lock-", nil},
	{"X-Amz-Bucket-Object-Lock-Enabled", []string{"false"}},
	{"X-Amz-Tagging", []string{"COPY", "REPLACE"}},
	{"X-Amz-Website-Redirect-Location", nil},
	{"X-Amz-Write-Offset-Bytes", nil},
	{"X-Amz-Rename-Source", nil},
	{"X-Amz-If-Match-", nil},
	{"Content-Range", nil},
}

func checkHeaders(header http.Header) error {
	for name, values := range header {
		for _, entry := range unsupportedHeaders {
			if strings.HasPrefix(name, entry.prefix) && values[0] != "" &&
				!slices.ContainsFunc(entry.defaultValues, func(value string) bool { return strings.EqualFold(value, values[0]) }) {
				return newError(codeNotImplemented, "the header %s with this value is not supported", name)
			}
		}
	}
	return nil
}

// parseCount returns a non-negative query parameter, or fallback if it is absent.
func (e *exchange) parseCount(parameter string, fallback int) (int, error) {
	text := e.query.Get(parameter)
	if text == "" {
		return fallback, nil
	}
	count, err := strconv.ParseUint(text, 10, 31)
	if err != nil {
		return 0, newError(codeInvalidArgument, "%s is %.100q; expected a non-negative integer", parameter, text)
	}
	return int(count), nil
}
