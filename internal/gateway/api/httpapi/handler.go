// Package httpapi serves the HTTP API that docs/http-api.md describes.
//
// A response's header is written only after the backend has verified the whole body, so a failure is an error status
// and never a short body. The server has no timeout for a whole request: bodies in both directions must instead keep
// a minimum rate.
package httpapi

import (
	"cmp"
	"context"
	"encoding/hex"
	"log/slog"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/client/owner"
	"github.com/selwyn-commons/holdfast/internal/gateway/admission"
	"github.com/selwyn-commons/holdfast/internal/gateway/api/httpbody"
	"github.com/selwyn-commons/holdfast/internal/gateway/api/httperror"
	"github.com/selwyn-commons/holdfast/internal/gateway/api/httpheader"
	"github.com/selwyn-commons/holdfast/internal/gateway/auth"
	"github.com/selwyn-commons/holdfast/internal/gateway/names"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const filesPath = "/v1/files"

// Config configures a Handler.
type Config struct {
	Backend Backend
	// Names may be nil.
	Names   *NamesConfig
	Keyring *auth.Keyring
	// OpenSession may be nil. logger receives the progress of the session's job.
	OpenSession func(logger *slog.Logger) OperatorSession
	// CheckHealth returns the error of /healthz, or nil.
	CheckHealth func() error
	// IsSlow, which may be nil, reports whether clients and load balancers should use other gateways.
	IsSlow func() bool
	// DescribeCapacity may be nil. It gets the sum of the shards' statuses.
	DescribeCapacity func(total *wire.ShardStatus) *client.Capacity
	// GatewayID is sent with every response, so that clients can find the owners of blocks.
	GatewayID owner.GatewayID
	// Metrics receives the handler's metrics, and is what /metrics serves.
	Metrics *prometheus.Registry
	// MaxFileBytes is the largest upload.
	MaxFileBytes int64
	// PublicRead allows GET and HEAD of files without a token: by hash, and by name outside the private prefixes.
	PublicRead bool
	// StallTimeout is the time that a client has for each 256 KiB of a body. The default is 30 s.
	StallTimeout time.Duration
	Logger       *slog.Logger
}

// exchange is one request and its response.
type exchange struct {
	// ctx replaces the request's context. For a change, it has the auth.Actor whose limits the name store enforces.
	ctx       context.Context
	writer    http.ResponseWriter
	request   *http.Request
	requestID string
	query     url.Values
	// hashText is the path's hash in lower case, on routes that have one; sha256 is its value.
	hashText string
	sha256   [32]byte
	// name is that of a path under /v1/buckets/, or the one that authorized a request by hash.
	name names.Name
	// credential is nil for an anonymous request, and for an operation with noAction.
	credential *auth.Credential
	// publicBucket is set if a bucket's settings authorized an anonymous request.
	publicBucket *names.PublicBucket
	// isDirectoryLookup is set if the request names a key that must appear to have no version; see auth.Credential.IsDirectoryLookup.
	isDirectoryLookup bool
	// preflightStatus is the result of cors.AllowOrigin.
	preflightStatus int
}

// operation is one method of a route. serve either writes a response and returns its status, or returns an error.
type operation struct {
	action auth.Action
	scope  scope
	// allowsAnonymous admits a request without a token to a public bucket.
	allowsAnonymous bool
	serve           func(exchange) (int, error)
	metrics         *operationMetrics
	// parameters lists the valid query parameters, unless ignoresQuery is set.
	parameters   []string
	ignoresQuery bool
	// honoursHeader, which may be nil, is the argument of checkChangeHeaders.
	honoursHeader func(name string) bool
	// hasValidators is set for a read that evaluates preconditions.
	hasValidators bool
	// takesBody is set for a change that stores its body. Any other change refuses one.
	takesBody bool
}

// route maps the methods of one path to operations. HEAD uses get.
type route struct {
	get, put, post, delete, options *operation
	hasHash, hasKey, isMonitoring   bool
	allow                           string
}

// Handler serves the API.
type Handler struct {
	config    Config
	fileRoute *route
	// subresourceRoutes has the routes below a file's path.
	subresourceRoutes map[string]*route
	fixedRoutes       map[string]*route
	nameRoutes        map[string]*route
	unroutedMetrics   *operationMetrics
	metricsHandler    http.Handler
	cacheControl      []string
	gatewayIDValue    []string
	blockLimiter      blockLimiter
	redactor          httperror.Redactor
	// refusalBodies maps an admission.Refusal to its encodedJSON.
	refusalBodies sync.Map
	bulkMemory    httpbody.Budget
}

// NewHandler returns a Handler and registers its metrics.
func NewHandler(config Config) *Handler {
	config.StallTimeout = cmp.Or(config.StallTimeout, httpbody.DefaultStallTimeout)
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	h := &Handler{config: config, bulkMemory: httpbody.Budget{TotalBytes: bulkMemoryBytes}, cacheControl: []string{"private, max-age=3600, immutable"}}
	h.gatewayIDValue, h.blockLimiter.createdAt = []string{config.GatewayID.String()}, time.Now()
	if config.PublicRead {
		h.cacheControl = []string{"public, max-age=3600, immutable"}
	}
	metrics := newRequestMetrics(config.Metrics)
	define := func(name string, action auth.Action, serve func(exchange) (int, error)) *operation {
		// No parameter can change what these reads return.
		return &operation{action: action, serve: serve, metrics: metrics.bindOperation(name), ignoresQuery: action&(auth.ActionWrite|auth.ActionDelete) == 0}
	}
	h.fileRoute = &route{hasHash: true, allow: "GET, HEAD, DELETE",
		get: h.allowAnonymous(define("read", auth.ActionRead, h.serveRoutedRead).setScope(scopeNamedFile)), delete: define("delete", auth.ActionDelete|auth.ActionPurge, h.serveDelete)}
	h.subresourceRoutes = map[string]*route{}
	addSubresource := func(name string, get *operation) {
		h.subresourceRoutes[name] = &route{hasHash: true, allow: "GET, HEAD", get: get}
	}
	addSubresource("copies", define("copies", auth.ActionMonitor, h.serveCopies))
	h.fixedRoutes = map[string]*route{
		filesPath:    {allow: "PUT", put: define("upload", auth.ActionWrite, h.serveUpload)},
		"/v1/status": {isMonitoring: true, allow: "GET, HEAD", get: define("status", auth.ActionMonitor, h.serveStatus)},
		"/metrics":   {isMonitoring: true, allow: "GET, HEAD", get: define("metrics", auth.ActionMonitor, h.serveMetrics)},
		"/healthz":   {isMonitoring: true, allow: "GET, HEAD", get: define("health", noAction, h.serveHealth)},
	}
	h.fileRoute.get.hasValidators = true
	h.fileRoute.delete.honoursHeader = func(name string) bool { return strings.HasPrefix(name, "If-") }
	h.fixedRoutes[filesPath].put.honoursHeader, h.fixedRoutes[filesPath].put.takesBody = httpheader.IsDigestHeader, true
	if config.Names != nil {
		addSubresource("confirmation", define("confirm", auth.ActionRead|auth.ActionWrite, h.serveConfirmation).setScope(scopeNamedFile))
		addSubresource("checked-copies", define("check_copies", auth.ActionMonitor, h.serveCheckedCopies))
		addSubresource("versions", define("count_versions", auth.ActionMonitor, h.serveFileVersions))
		h.addNameRoutes(metrics)
		h.addTakedownRoutes(metrics)
	}
	if config.OpenSession != nil {
		h.addJobRoutes(metrics)
	}
	h.unroutedMetrics = metrics.bindOperation("unrouted")
	h.metricsHandler = newMetricsHandler(config)
	return h
}

// ServeHTTP implements http.Handler.
func (h *Handler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	h.serveRequest(writer, request, nil)
}

// ServeRefusal is httpserver.Config.RefusalHandler. It still serves the routes that monitor the gateway.
func (h *Handler) ServeRefusal(writer http.ResponseWriter, request *http.Request) {
	if found := h.fixedRoutes[request.URL.Path]; found != nil && found.isMonitoring {
		h.serveRequest(writer, request, nil)
	} else {
		h.serveRequest(writer, request, httperror.ErrNoConnections)
	}
}

// serveRequest answers with refusal, unless that is nil, before it authenticates the request or asks the catalog.
func (h *Handler) serveRequest(writer http.ResponseWriter, request *http.Request, refusal error) {
	startTime := time.Now()
	current := exchange{ctx: admission.WithForwardedClient(request), writer: writer, request: request, requestID: httperror.NewRequestID()}
	// No cache may store a response, unless its operation replaces Cache-Control.
	header := writer.Header()
	header["X-Request-Id"], header["Cache-Control"] = []string{current.requestID}, noStoreValue
	header[owner.GatewayHeader] = h.gatewayIDValue
	if request.ContentLength != 0 {
		httpbody.LimitUnreadBody(writer, request, h.config.StallTimeout)
	}
	status, metrics := 0, h.unroutedMetrics
	operation, err := h.findOperation(&current)
	if refusal == nil {
		refusal = h.allowOrigin(&current)
	}
	if err == nil {
		metrics = operation.metrics
	}
	if err = cmp.Or(refusal, err); err == nil {
		if err = h.authorizeRequest(&current, operation); err == nil {
			current.query, err = operation.checkRequest(request)
		}
		if err == nil && !operation.takesBody {
			err = h.checkUnusedBody(current)
		}
		if err == nil {
			status, err = operation.serve(current)
		}
	}
	if err != nil {
		status = h.writeError(current, err)
	}
	metrics.recordRequest(status, time.Since(startTime))
}

// findOperation routes a request and fills in its hash or name.
func (h *Handler) findOperation(current *exchange) (*operation, error) {
	request := current.request
	if declared := request.Header[client.PathHeader]; declared != nil {
		if path, _ := url.PathUnescape(declared[0]); path != request.URL.Path {
			return nil, newRequestError("the path is %.200q, but the client sent %.200q; configure the proxy to pass paths unchanged", request.URL.Path, path)
		}
	}
	var found *route
	rest, isFilePath := strings.CutPrefix(request.URL.Path, filesPath+"/")
	hashText, subresource, hasSubresource := strings.Cut(rest, "/")
	switch {
	case !isFilePath:
		found = cmp.Or(h.fixedRoutes[request.URL.Path], h.findNameRoute(current))
	case !hasSubresource:
		found = h.fileRoute
	default:
		found = h.subresourceRoutes[subresource]
	}
	if found == nil {
		return nil, newError(http.StatusNotFound, "unknown_route", "path %.200q is not part of the API, which is under /v1/; the file browser is at /files/, and the dashboard at /dashboard/", request.URL.Path)
	}
	var result *operation
	switch request.Method {
	case http.MethodGet, http.MethodHead:
		result = found.get
	case http.MethodPut:
		result = found.put
	case http.MethodPost:
		result = found.post
	case http.MethodDelete:
		result = found.delete
	case http.MethodOptions:
		result = found.options
	}
	if result == nil {
		current.writer.Header().Set("Allow", found.allow)
		return nil, newError(http.StatusMethodNotAllowed, "method_not_allowed", "method is %.20q; expected %s", request.Method, found.allow)
	}
	if found.hasHash {
		if !decodeHash(&current.sha256, hashText) {
			return nil, newHashError(hashText)
		}
		current.hashText = strings.ToLower(hashText)
	}
	return result, nil
}

func decodeHash(hash *[32]byte, text string) bool {
	if len(text) != hex.EncodedLen(len(hash)) {
		return false
	}
	_, err := hex.Decode(hash[:], []byte(text))
	return err == nil
}

func newHashError(text string) error {
	return newError(http.StatusBadRequest, "invalid_hash", "sha256 is %.200q; expected 64 hexadecimal digits", text)
}
