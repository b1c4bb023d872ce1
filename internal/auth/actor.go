package auth

import (
	"context"
	"log/slog"
	"net/http"
)

// Actor is the client that requests a change. The change's context carries it, so that the name store can enforce the
// credential's limits for every endpoint, and attribute deletes.
type Actor struct {
	*Credential
	address, requestID string
}

type actorKey struct{}

// NewActorContext returns request's context with an Actor.
func NewActorContext(request *http.Request, credential *Credential, requestID string) context.Context {
	return context.WithValue(request.Context(), actorKey{}, &Actor{credential, request.RemoteAddr, requestID})
}

// GetActor returns nil for a read, and for the gateway's own work.
func GetActor(ctx context.Context) *Actor {
	actor, _ := ctx.Value(actorKey{}).(*Actor)
	return actor
}

// LogChange writes the audit record of a change, unless a is nil. err is not nil if the change may have taken effect,
// but is not confirmed. subject has the log attributes that identify the changed data.
func (a *Actor) LogChange(logger *slog.Logger, action string, err error, subject ...any) {
	if a != nil {
		attributes := append([]any{"action", action}, subject...)
		logger.Info("audit", append(attributes, "confirmed", err == nil,
			"credential", a.Name, "access_key", a.AccessKey, "client", a.address, "request_id", a.requestID)...)
	}
}
