// Package s3api serves a subset of the S3 API, with Signature Version 4.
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
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/selwyn-commons/holdfast/internal/gateway"
	"github.com/selwyn-commons/holdfast/internal/gateway/admission"
	"github.com/selwyn-commons/holdfast/internal/gateway/api/httpbody"
	"github.com/selwyn-commons/holdfast/internal/gateway/api/httperror"
	"github.com/selwyn-commons/holdfast/internal/gateway/api/httpheader"
	"github.com/selwyn-commons/holdfast/internal/gateway/auth"
	"github.com/selwyn-commons/holdfast/internal/gateway/names"
)

// Config configures a Handler.
type Config struct {
	Names   *names.Store
	Files   *gateway.Gateway
	Keyring *auth.Keyring
	// MaxFileBytes is the size of the largest object.
	MaxFileBytes int64
	// PublicRead allows GetObject and HeadObject without a signature in every bucket, except under its private prefixes.
	PublicRead bool
	// Domains are the endpoint's host names, whose subdomains are buckets, as ParseDomain returns them.
	Domains []string
	// Metrics and Logger may be nil.
	Metrics prometheus.Registerer
	Logger  *slog.Logger
}

// Handler is an http.Handler for the S3 API. It must receive paths uncleaned, so it cannot be behind an http.ServeMux.
type Handler struct {
	Config
	verifier   verifier
	redactor   httperror.Redactor
	operations []operation
	xmlMemory  httpbody.Budget
	requests   *prometheus.CounterVec
	durations  *prometheus.HistogramVec
}

// NewHandler returns a Handler.
func NewHandler(config Config) *Handler {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	h := &Handler{Config: config, verifier: verifier{findCredential: config.Keyring.FindCredential}, xmlMemory: httpbody.Budget{TotalBytes: xmlMemoryBytes}}
	h.operations = h.listOperations()
	h.requests = prometheus.NewCounterVec(prometheus.CounterOpts{
		Name: "holdfast_s3_requests_total", Help: "S3 requests by operation and status.",
	}, []string{"operation", "status"})
	h.durations = prometheus.NewHistogramVec(prometheus.HistogramOpts{
		Name: "holdfast_s3_request_duration_seconds", Help: "Time from an S3 request's header to the end of its response.",
	}, []string{"operation"})
	// Every operation has a series from the start, as those of the HTTP API have.
	for _, listed := range h.operations {
		h.requests.WithLabelValues(listed.name, strconv.Itoa(http.StatusOK))
	}
	if config.Metrics != nil {
		config.Metrics.MustRegister(h.requests, h.durations)
	}
	return h
}

// exchange is one request and its response.
type exchange struct {
	ctx       context.Context
	writer    http.ResponseWriter
	request   *http.Request
	requestID string
	query     url.Values
	name      names.Name
	// versionID is nil unless the request addresses a version by its ID.
	versionID *uint64
	// preflightStatus is the result of cors.AllowOrigin.
	preflightStatus int
	// signature is nil for an anonymous request.
	signature *signature
	// publicBucket is set if a bucket's settings authorized an anonymous request.
	publicBucket *names.PublicBucket
	// expectedHash is the SHA-256 that CopyObject or CreateMultipartUpload expects of its object, or empty.
	expectedHash []byte
	// body is nil for a request without one.
	body *httpbody.Reader
	// form is set for a PostObject, whose file then stands for the body.
	form *uploadForm
	// status is zero until the response starts.
	status int
	// xmlMemory lasts until the request ends.
	xmlMemory httpbody.Charge
	// expectedVersionID, unless it is zero, goes into a header that runWithKeepalive sends before the result is known.
	expectedVersionID atomic.Uint64
	// expectedSourceVersion is the same for the source of a copy.
	expectedSourceVersion atomic.Pointer[names.Object]
	// hasSentInterim is set by sendInterimResponse.
	hasSentInterim bool
}

func (e *exchange) setStatus(status int) {
	if e.status = status; e.body != nil {
		e.body.Finish(false)
	}
	// After an interim response, nginx relays this connection's bytes until it closes.
	if e.hasSentInterim {
		e.writer.Header().Set("Connection", "close")
	}
}

func (e *exchange) getBodyReader() io.Reader {
	if e.form != nil {
		return e.form
	}
	if e.body == nil {
		return http.NoBody
	}
	return e.body
}

func (e *exchange) newBodyWriter() *httpbody.Writer {
	return httpbody.NewWriter(e.writer, httpbody.DefaultStallTimeout)
}

// writeEmpty answers without a body.
func (e *exchange) writeEmpty(status int) error {
	e.setStatus(status)
	e.newBodyWriter().WriteHeader(status)
	return nil
}

// ServeHTTP implements http.Handler.
func (h *Handler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	h.serveRequest(writer, request, h.admitRequest)
}

// ServeRefusal is httpserver.Config.RefusalHandler.
func (h *Handler) ServeRefusal(writer http.ResponseWriter, request *http.Request) {
	h.serveRequest(writer, request, func(*exchange, time.Time) (*operation, error) { return nil, httperror.ErrNoConnections })
}

func (h *Handler) serveRequest(writer http.ResponseWriter, request *http.Request, admitRequest func(*exchange, time.Time) (*operation, error)) {
	startTime := time.Now()
	e := &exchange{ctx: admission.WithForwardedClient(request), writer: writer, request: request, requestID: httperror.NewRequestID(), xmlMemory: httpbody.Charge{Budget: &h.xmlMemory}}
	defer e.xmlMemory.Release()
	// net/http sends no 100 for an empty body. botocore then takes this response for that of its next upload too.
	if request.ContentLength == 0 && request.ProtoAtLeast(1, 1) && strings.EqualFold(request.Header.Get("Expect"), "100-continue") {
		writer.WriteHeader(http.StatusContinue)
	}
	// No cache may store a response, unless its operation replaces Cache-Control.
	header := writer.Header()
	header["X-Amz-Request-Id"], header["Cache-Control"] = []string{e.requestID}, noStoreValue
	if request.ContentLength != 0 {
		httpbody.LimitUnreadBody(writer, request, httpbody.DefaultStallTimeout)
		e.body = httpbody.NewReader(writer, request, httpbody.DefaultStallTimeout)
	}
	operationName := "unknown"
	found, err := admitRequest(e, startTime)
	if found != nil {
		operationName = found.name
	}
	if err == nil {
		if found.level == levelObject && request.Method != http.MethodDelete {
			// Peers store every file encrypted with AES-256, whether or not its upload asked for that.
			header[encryptionHeader] = aes256Value
		}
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
	if e.name, err = h.splitAddress(request); err != nil {
		return nil, err
	}
	e.announceRegion()
	if err := h.allowOrigin(e); err != nil || request.Method == http.MethodOptions {
		return &preflightOperation, err
	}
	isRead := request.Method == http.MethodGet || request.Method == http.MethodHead
	if err := h.authenticateRequest(e, isRead, now); err != nil {
		return nil, err
	}
	moveQueryToHeaders(e.query, request.Header)
	if found = h.findOperation(e); found != nil && found.name == "PostObject" {
		found = &operation{name: found.name, level: levelObject, method: found.method, serve: found.serve}
		if err := h.admitForm(e, now); err != nil {
			return found, err
		}
	}
	switch {
	case e.signature == nil:
		err = h.authorizeAnonymous(e, found, isRead)
	case found == nil:
		return nil, newError(codeNotImplemented, "%s of %.200q with the query %.200q is not supported", request.Method, request.URL.Path, e.query.Encode())
	default:
		err = e.authorizeCredential(found, isRead)
	}
	// A delete of no version succeeds, so that operation resolves the ID itself.
	if err == nil && e.query.Has("versionId") && found.name != "DeleteObject" {
		e.versionID, err = h.resolveVersionID(e, e.name.Bucket, e.query.Get("versionId"))
	}
	if err != nil {
		return found, err
	}
	return found, h.checkRequest(e, found.name, isRead)
}

// authenticateRequest sets e.query and e.signature.
func (h *Handler) authenticateRequest(e *exchange, isRead bool, now time.Time) (err error) {
	request := e.request
	if request.URL.RawQuery != "" {
		if e.query, err = h.parseQuery(request.URL.RawQuery, isRead && request.Header["Authorization"] == nil); err != nil {
			return err
		}
	}
	e.signature, err = h.verifier.verifyRequest(request, e.query, now)
	if err != nil && isRead && e.query.Has(httpheader.PlayerParameter) {
		// The parameter changes no authority, so a visitor may append it to a link.
		delete(e.query, httpheader.PlayerParameter)
		e.signature, err = h.verifier.verifyRequest(request, e.query, now)
	}
	return err
}

// checkRequest refuses what an authorized request asks for, and its operation would not do.
func (h *Handler) checkRequest(e *exchange, operationName string, isRead bool) error {
	if err := checkHeaders(e.request.Header, operationName, isRead); err != nil || isRead {
		return err
	}
	if slices.Contains(aclOperations, operationName) {
		if err := h.checkACL(e, e.request.Header.Get(aclHeader), nil); err != nil {
			return err
		}
	}
	if slices.Contains(bodyOperations, operationName) {
		return nil
	}
	if err := e.takeExpectedHash(); err != nil {
		return err
	}
	return e.checkUnusedBody(operationName)
}

// parseQuery takes isURLRead for a read without an Authorization header. It drops the tracking parameters of a link, so its
// signature does not cover them, and all that select no operation in a public URL.
func (h *Handler) parseQuery(rawQuery string, isURLRead bool) (url.Values, error) {
	// RFC 3986 allows a semicolon in a query, and S3 takes it for data. url.ParseQuery refuses it.
	query, err := url.ParseQuery(strings.ReplaceAll(rawQuery, ";", "%3B"))
	switch {
	case isURLRead && !query.Has("X-Amz-Algorithm") && !query.Has("AWSAccessKeyId"):
		maps.DeleteFunc(query, func(parameter string, _ []string) bool {
			return !h.isObjectSubresource(parameter) && !slices.Contains(readParameters, parameter)
		})
	case err != nil:
		return nil, newError(codeInvalidURI, "the query is invalid: %v", err)
	case isURLRead:
		httpheader.DeleteTrackingParameters(query)
	}
	for parameter, values := range query {
		if len(values) > 1 && !hasAmazonPrefix(parameter) {
			return nil, newError(codeInvalidArgument, "query parameter %.100q has %d values; expected one", parameter, len(values))
		}
	}
	return query, nil
}

// moveQueryToHeaders handles the x-amz-* headers that a presigned URL carries as parameters, and drops the name of
// the operation that SDKs add.
func moveQueryToHeaders(query url.Values, header http.Header) {
	delete(query, "x-id")
	// The SDK for JavaScript presigns an upload with the checksum of the empty body that it has at that time.
	for parameter, values := range query {
		if strings.EqualFold(parameter, checksumPrefix+"Crc32") && values[0] == emptyCRC32 {
			delete(query, parameter)
		}
	}
	for parameter, values := range query {
		if hasAmazonPrefix(parameter) {
			header[http.CanonicalHeaderKey(parameter)] = values
			delete(query, parameter)
		}
	}
}

func hasAmazonPrefix(name string) bool { return len(name) > 6 && strings.EqualFold(name[:6], "x-amz-") }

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
