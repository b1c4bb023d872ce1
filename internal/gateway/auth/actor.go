package auth

import (
	"cmp"
	"context"
	"crypto/rand"
	"log/slog"
	"net/http"
	"time"

	"github.com/selwyn-commons/holdfast/internal/gateway/api/httpheader"
)

// Actor is the client that requests a change. The change's context carries it, so that the name store can enforce the
// credential's limits for every endpoint, and attribute deletes.
type Actor struct {
	*Credential
	// IdempotencyKey is the value that all attempts of the request share. It is random if the client sent none, because
	// the gateway too repeats a change whose result it has not received.
	IdempotencyKey string
	// MayBeRetry is true if the client sent IdempotencyKey.
	MayBeRetry bool
	// ReplacedVersion lists the only versions that the request may destroy, or empty if it may destroy any.
	ReplacedVersion string
	// IsProxied is the result of httpheader.IsProxied.
	IsProxied bool
	// ArrivedAt is when the gateway had the request's header.
	ArrivedAt          time.Time
	address, requestID string
}

type actorKey struct{}

// NewActorContext returns ctx with the Actor of request.
func NewActorContext(ctx context.Context, request *http.Request, credential *Credential, requestID string) context.Context {
	// The AWS SDKs send the second header with every call, and keep its value for their retries.
	key := cmp.Or(request.Header.Get("Idempotency-Key"), request.Header.Get("Amz-Sdk-Invocation-Id"))
	return WithActor(ctx, &Actor{
		Credential: credential, IdempotencyKey: cmp.Or(key, rand.Text()), MayBeRetry: key != "", IsProxied: httpheader.IsProxied(request.Header),
		ArrivedAt: time.Now(), address: request.RemoteAddr, requestID: requestID,
	})
}

// WithActor returns ctx with actor.
func WithActor(ctx context.Context, actor *Actor) context.Context {
	return context.WithValue(ctx, actorKey{}, actor)
}

// GetActor returns nil for a read, and for the gateway's own work.
func GetActor(ctx context.Context) *Actor {
	actor, _ := ctx.Value(actorKey{}).(*Actor)
	return actor
}

// LogChange writes the audit record of a change, unless a is nil. err is not nil if the change may have taken effect,
// but is not confirmed. subject has the log attributes that identify the changed data.
func (a *Actor) LogChange(logger *slog.Logger, action string, err error, subject ...any) {
	a.writeRecord(logger, "audit", action, append(subject, "confirmed", err == nil))
}

// LogIntent precedes a command that may need LogChange, so that a crash between the two leaves a record.
func (a *Actor) LogIntent(logger *slog.Logger, action string, subject ...any) {
	a.writeRecord(logger, "intent", action, subject)
}

// writeRecord ignores the logger's level.
func (a *Actor) writeRecord(logger *slog.Logger, message, action string, attributes []any) {
	if a != nil {
		record := slog.NewRecord(time.Now(), slog.LevelInfo, message, 0)
		record.Add("action", action)
		record.Add(attributes...)
		record.Add("credential", a.Name, "access_key", a.AccessKey, "client", a.address, "request_id", a.requestID)
		_ = logger.Handler().Handle(context.Background(), record) // A failed write has no other log to go to.
	}
}
