// Package filebrowser serves the pages under /files/, with which people use the archive in a web browser.
//
// The pages call the HTTP API with their user's token. This package adds only what a page cannot do that way: tickets, which
// let an image, a player or a download read without the token, the entries of ZIP archives, and the former names of moved objects.
//
// Invariants:
//   - No cookie or URL has the token.
//   - A ticket reads one object, and only while its credential may.
//   - Stored content is served only by the HTTP API, which sandboxes it.
package filebrowser

import (
	"context"
	"embed"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"strings"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/base/staticpage"
	"github.com/selwyn-commons/holdfast/internal/gateway"
	"github.com/selwyn-commons/holdfast/internal/gateway/api/httpbody"
	"github.com/selwyn-commons/holdfast/internal/gateway/api/httperror"
	"github.com/selwyn-commons/holdfast/internal/gateway/auth"
	"github.com/selwyn-commons/holdfast/internal/gateway/names"
)

const (
	pathPrefix  = "/files"
	contentPath = pathPrefix + "/content"
)

//go:embed assets
var assets embed.FS

// Config configures Wrap.
type Config struct {
	Names   *names.Store
	Keyring *auth.Keyring
	// MaxFileBytes is the largest upload.
	MaxFileBytes int64
	// PublicRead means that every bucket is public, except under its private prefixes.
	PublicRead bool
	Logger     *slog.Logger
}

type handler struct {
	Config
	api      http.Handler
	archives *semaphore.Weighted
	redactor httperror.Redactor
}

// Wrap returns a handler that serves /files/, and passes other requests to api, which must serve the HTTP API.
func Wrap(config Config, api http.Handler) http.Handler {
	h, mux := &handler{Config: config, api: api, archives: semaphore.NewWeighted(maxConcurrentArchives)}, http.NewServeMux()
	mux.Handle("GET /files/{$}", staticpage.ServeAssets(assets))
	mux.Handle("GET /files/{name}", staticpage.ServeAssets(assets))
	mux.Handle("GET /files/api/session", h.serveJSON(h.describeSession))
	mux.Handle("GET /files/api/content-ticket", h.serveJSON(h.issueContentTicket))
	mux.Handle("GET /files/api/former-names", h.serveJSON(h.findFormerNames))
	mux.Handle("GET /files/api/zip-entries", h.serveJSON(h.describeArchive))
	mux.Handle("GET "+contentPath, h.serveTicket(h.serveContent))
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if path := request.URL.Path; path != pathPrefix && !strings.HasPrefix(path, pathPrefix+"/") {
			api.ServeHTTP(writer, request)
			return
		}
		if request.ContentLength != 0 {
			httpbody.LimitUnreadBody(writer, request, httpbody.DefaultStallTimeout)
		}
		if staticpage.SetHeaders(writer.Header()); request.URL.Path == contentPath {
			// A browser applies the headers of a 304 to its cached content, so the pages' policy would replace the sandbox.
			writer.Header().Set("Content-Security-Policy", "sandbox")
		} else {
			extendDeadline(writer, request)
		}
		mux.ServeHTTP(writer, request)
	})
}

// extendDeadline gives a client the time for a small response.
func extendDeadline(writer http.ResponseWriter, request *http.Request) {
	httpbody.NewWriter(writer, httpbody.DefaultStallTimeout).ExtendDeadline(httpbody.MinProgressBytes)
}

var errInvalidRequest = errors.New("invalid request")

// errorStatuses has the HTTP API's answers to the errors that this package meets.
var errorStatuses = []struct {
	causes []error
	status int
	code   string
}{
	{[]error{errInvalidRequest, names.ErrInvalidBucket, names.ErrInvalidKey, names.ErrKeyTooLong}, http.StatusBadRequest, "invalid_request"},
	{[]error{auth.ErrNoToken, auth.ErrInvalidCredential}, http.StatusUnauthorized, "unauthorized"},
	{[]error{auth.ErrForbidden}, http.StatusForbidden, "forbidden"},
	{[]error{names.ErrNoBucket, names.ErrNoObject, gateway.ErrNotFound}, http.StatusNotFound, "not_found"},
	{[]error{errArchiveTooLarge}, http.StatusRequestEntityTooLarge, "too_large"},
	{[]error{gateway.ErrOverloaded, gateway.ErrUnavailable, auth.ErrNotReady, context.Canceled, context.DeadlineExceeded}, http.StatusServiceUnavailable, "unavailable"},
}

func (h *handler) classifyError(err error) client.Error {
	requestID := httperror.NewRequestID()
	for _, entry := range errorStatuses {
		for _, cause := range entry.causes {
			if !errors.Is(err, cause) {
				continue
			}
			message := err.Error()
			if entry.status == http.StatusServiceUnavailable {
				message = h.redactor.RedactError(h.Logger, requestID, err, true)
			}
			return client.Error{StatusCode: entry.status, Code: entry.code, Message: message}
		}
	}
	// An unclassified error may name server paths, so only the log has it.
	h.Logger.Error("file browser request failed", "request_id", requestID, "error", err)
	return client.Error{StatusCode: http.StatusInternalServerError, Code: "internal", Message: fmt.Sprintf("internal error; see request %s in the gateway's log", requestID)}
}

func writeJSON(writer http.ResponseWriter, request *http.Request, status int, body any) {
	writer.Header().Set("Content-Type", "application/json")
	output := httpbody.NewWriter(writer, httpbody.DefaultStallTimeout)
	output.WriteHeader(status)
	_ = json.NewEncoder(output).Encode(body) // A failure means that the client left.
}

func (h *handler) writeError(writer http.ResponseWriter, request *http.Request, err error) {
	failure := h.classifyError(err)
	writeJSON(writer, request, failure.StatusCode, failure)
}

// serveJSON requires a token.
func (h *handler) serveJSON(getBody func(*http.Request, *auth.Credential) (any, error)) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		httpbody.NewWriter(writer, httpbody.DefaultStallTimeout).ClearDeadline()
		var body any
		credential, err := h.Keyring.AuthenticateBearer(request.Header.Get("Authorization"))
		if err == nil {
			body, err = getBody(request, credential)
		}
		if err != nil {
			h.writeError(writer, request, err)
		} else {
			writeJSON(writer, request, http.StatusOK, body)
		}
	}
}

// session tells a page which controls to show. The API enforces the same limits on each request.
type session struct {
	Name string `json:"name"`
	// Scopes has BUCKET/PREFIX for each part of the archive that the credential is limited to.
	Scopes       []string  `json:"scopes"`
	ExpiresAt    time.Time `json:"expires_at,omitzero"`
	MayList      bool      `json:"may_list"`
	MayRead      bool      `json:"may_read"`
	MayWrite     bool      `json:"may_write"`
	MayDelete    bool      `json:"may_delete"`
	MaxFileBytes int64     `json:"max_file_bytes"`
	PublicRead   bool      `json:"public_read"`
}

func (h *handler) describeSession(_ *http.Request, credential *auth.Credential) (any, error) {
	allows := func(action auth.Action) bool { return credential.Allows(action, auth.SomeBucket()) }
	return session{
		Name: credential.Name, Scopes: credential.ListScopes(), ExpiresAt: credential.ExpiresAt, MaxFileBytes: h.MaxFileBytes, PublicRead: h.PublicRead,
		MayList: allows(auth.ActionList), MayRead: allows(auth.ActionRead), MayWrite: allows(auth.ActionWrite), MayDelete: allows(auth.ActionDelete),
	}, credential.Authorize(auth.ActionDiscover, auth.SomeBucket())
}
