package httpapi

// The operations in this file run the operator's jobs for clients that have a token instead of the cluster key.

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/cluster/invitations"
	"github.com/selwyn-commons/holdfast/internal/gateway"
	"github.com/selwyn-commons/holdfast/internal/gateway/api/httpbody"
	"github.com/selwyn-commons/holdfast/internal/gateway/auth"
	"github.com/selwyn-commons/holdfast/internal/gateway/changeguard"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// maxConcurrentJobs bounds each kind of job at one gateway.
	maxConcurrentJobs = 2
	// eventInterval is the longest silence in a check's response, which is below the timeouts of clients and proxies.
	eventInterval = time.Second
	// backupBufferBytes exceeds what a backup has before its first records, so an early failure still gets its status.
	backupBufferBytes = 1 << 20
)

// OperatorSession has the cluster key. *operator.Session implements it.
type OperatorSession interface {
	WriteBackup(ctx context.Context, output io.Writer) (client.BackupSummary, error)
	RunCheck(ctx context.Context, options client.CheckOptions) (*client.CheckReport, error)
	GetCurrentDirectory(ctx context.Context) (*wire.Directory, error)
	CreateInvitations(ctx context.Context, options invitations.Options) ([]invitations.Issued, error)
	ListInvitations(ctx context.Context) ([]invitations.Summary, error)
	Close()
}

func (h *Handler) addJobRoutes(metrics requestMetrics) {
	define := func(label string, action auth.Action, serve func(exchange) (int, error)) *operation {
		slots := make(chan struct{}, maxConcurrentJobs)
		return &operation{action: action, metrics: metrics.bindOperation(label), serve: func(current exchange) (int, error) {
			select {
			case slots <- struct{}{}:
				defer func() { <-slots }()
				return serve(current)
			default:
				return 0, fmt.Errorf("%w: this gateway runs %d such jobs already", gateway.ErrOverloaded, maxConcurrentJobs)
			}
		}}
	}
	check, invite := define("fsck", auth.ActionCheck, h.serveCheck), define("invite", auth.ActionInvite, h.serveInvitation)
	check.takesBody, invite.takesBody = true, true
	h.fixedRoutes["/v1/fsck"] = &route{allow: "POST", post: check}
	h.fixedRoutes["/v1/backups"] = &route{allow: "POST", post: define("backup", auth.ActionBackUp, h.serveBackup)}
	h.fixedRoutes["/v1/invitations"] = &route{allow: "GET, HEAD, POST", get: define("list_invitations", auth.ActionInvite, h.serveInvitationList), post: invite}
}

// convertJobError takes an error of an OperatorSession.
func convertJobError(err error) error {
	switch link.GetCode(err) {
	case link.CodeOK:
		return nil
	case link.CodeInvalid:
		return newRequestError("%v", err)
	case link.CodeNotFound:
		return newError(http.StatusNotFound, "not_found", "%v", err)
	default:
		return fmt.Errorf("%w: %w", gateway.ErrUnavailable, err)
	}
}

// jobStream is a response of unknown length. It starts with its first write, and ends once its credential is invalid.
type jobStream struct {
	handler     *Handler
	current     exchange
	contentType string
	// writer is nil until the response has started.
	writer *httpbody.Writer
}

func (s *jobStream) Write(data []byte) (int, error) {
	if _, err := s.handler.authenticateRequest(s.current.request); err != nil {
		return 0, err
	}
	if s.writer == nil {
		header := s.current.writer.Header()
		header.Set("Content-Type", s.contentType)
		header.Set("X-Accel-Buffering", "no")
		s.writer = s.handler.newBodyWriter(s.current)
	}
	defer s.writer.ClearDeadline()
	count, err := s.writer.Write(data)
	return count, cmp.Or(err, http.NewResponseController(s.current.writer).Flush())
}

// canDetectTruncation reports whether the sender of request can distinguish an aborted backup from a complete one. HTTP/1.0
// has no chunks, and a proxy can hide a reset. Package client verifies the backup's checksum; in every release, its request
// has Go's User-Agent and an idempotency key.
func canDetectTruncation(request *http.Request) bool {
	return request.ProtoAtLeast(1, 1) || strings.HasPrefix(request.UserAgent(), "Go-http-client/") && request.Header.Get("Idempotency-Key") != ""
}

func (h *Handler) serveBackup(current exchange) (int, error) {
	if !canDetectTruncation(current.request) {
		return 0, newRequestError("over HTTP/1.0, a truncated backup would look complete; use 'holdfast backup', or HTTP/1.1 (in nginx, set 'proxy_http_version 1.1')")
	}
	session, stream := h.config.OpenSession(h.config.Logger), &jobStream{handler: h, current: current, contentType: "application/octet-stream"}
	defer session.Close()
	auth.GetActor(current.ctx).LogIntent(h.config.Logger, "backup")
	buffered := bufio.NewWriterSize(h.config.Backend.NewBackgroundWriter(current.ctx, stream), backupBufferBytes)
	_, err := session.WriteBackup(current.ctx, buffered)
	if err == nil {
		err = buffered.Flush()
	}
	auth.GetActor(current.ctx).LogChange(h.config.Logger, "backup", err)
	if err == nil || stream.writer == nil {
		return http.StatusOK, convertJobError(err)
	}
	h.config.Logger.Warn("a backup ended early", "request_id", current.requestID, "error", err)
	panic(http.ErrAbortHandler) // A response that ended normally would pass for a whole backup.
}

// eventWriter sends the lines of a check's response. It is safe for concurrent use.
type eventWriter struct {
	mutex    sync.Mutex
	buffered *bufio.Writer
}

// writeEvent buffers objects, and sends any other event at once. After a failure, every call fails.
func (w *eventWriter) writeEvent(event client.CheckEvent) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if err := json.NewEncoder(w.buffered).Encode(event); err != nil || event.Object != nil {
		return err
	}
	return w.buffered.Flush()
}

// Write takes a log record.
func (w *eventWriter) Write(record []byte) (int, error) {
	return len(record), w.writeEvent(client.CheckEvent{Progress: strings.TrimSuffix(string(record), "\n")})
}

func (h *Handler) serveCheck(current exchange) (int, error) {
	var options client.CheckOptions
	if err := h.readJSONBody(current, maxJSONBodyBytes, &options); err != nil {
		return 0, err
	}
	if err := options.Validate(); err != nil {
		return 0, newRequestError("%v", err)
	}
	events := &eventWriter{buffered: bufio.NewWriter(&jobStream{handler: h, current: current, contentType: "application/x-ndjson"})}
	options.OnObject = func(object client.CheckedObject) error { return events.writeEvent(client.CheckEvent{Object: &object}) }
	report, err := h.runCheck(current.ctx, options, events)
	last := client.CheckEvent{Report: report}
	if err != nil {
		failure := h.classifyError(current, convertJobError(err))
		last = client.CheckEvent{Error: failure, Status: failure.StatusCode}
	}
	_ = events.writeEvent(last) // A client that does not get this line knows that the check is incomplete.
	return http.StatusOK, nil
}

// runCheck writes no event after it has returned.
func (h *Handler) runCheck(ctx context.Context, options client.CheckOptions, events *eventWriter) (*client.CheckReport, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	session := h.config.OpenSession(slog.New(slog.NewTextHandler(events, nil)))
	defer session.Close()
	defer syncutil.StartPeriodic(eventInterval, func() {
		if events.writeEvent(client.CheckEvent{}) != nil {
			cancel()
		}
	})()
	return session.RunCheck(ctx, options)
}

// serveInvitation issues no personal invitation, whose holder could take the identity of the peer with that name.
func (h *Handler) serveInvitation(current exchange) (int, error) {
	request := client.InvitationRequest{Count: 1}
	if err := h.readJSONBody(current, maxJSONBodyBytes, &request); err != nil {
		return 0, err
	}
	options := invitations.Options{Count: request.Count, MaxUses: request.MaxUses, Label: request.Label, Lifetime: invitations.DefaultLifetime, CreatedBy: current.credential.Name}
	if request.LifetimeSeconds != nil {
		options.Lifetime = time.Duration(*request.LifetimeSeconds) * time.Second
	}
	session := h.config.OpenSession(h.config.Logger)
	defer session.Close()
	directory, err := confirmCredential(current.ctx, session)
	if err = cmp.Or(err, convertJobError(options.Validate())); err != nil {
		return 0, err
	}
	options.GatewayAddresses = directory.GatewayAddresses
	actor, subject := auth.GetActor(current.ctx), []any{"count", options.Count, "max_uses", options.MaxUses, "label", options.Label}
	actor.LogIntent(h.config.Logger, "invite", subject...)
	issued, err := session.CreateInvitations(current.ctx, options)
	if err = convertJobError(err); err == nil {
		// Only the response has the invitations' texts, so a revocation that preceded the commit still withholds them.
		_, err = confirmCredential(current.ctx, session)
	}
	if actor.LogChange(h.config.Logger, "invite", err, subject...); err != nil {
		return 0, err
	}
	return h.writeJSON(current, http.StatusCreated, client.NewInvitations{Invitations: issued, GatewayAddresses: options.GatewayAddresses}), nil
}

// confirmCredential returns the root group's current directory, if that has the request's credential.
func confirmCredential(ctx context.Context, session OperatorSession) (*wire.Directory, error) {
	directory, err := session.GetCurrentDirectory(ctx)
	if err != nil {
		return nil, convertJobError(err)
	}
	return directory, changeguard.CheckCredential(ctx, func() *wire.Directory { return directory }, 0)
}

func (h *Handler) serveInvitationList(current exchange) (int, error) {
	session := h.config.OpenSession(h.config.Logger)
	defer session.Close()
	summaries, err := session.ListInvitations(current.ctx)
	if err != nil {
		return 0, convertJobError(err)
	}
	return h.writeJSON(current, http.StatusOK, client.InvitationList{Invitations: summaries}), nil
}
