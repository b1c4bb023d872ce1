package changeguard

import (
	"bytes"
	"context"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/gateway/auth"
)

// A new leader refuses the repetition of a command that has committed, and the gateway then sends a new one.
func TestRequestWithoutIdempotencyKeyHasRequestKey(t *testing.T) {
	newRequest := func() context.Context {
		return auth.NewActorContext(t.Context(), httptest.NewRequestWithContext(t.Context(), http.MethodDelete, "/", nil), &auth.Credential{}, "")
	}
	request := newRequest()
	first, repeated, other := ComputeRequestKey(request), ComputeRequestKey(request), ComputeRequestKey(newRequest())
	if len(first) == 0 || !bytes.Equal(first, repeated) || bytes.Equal(first, other) {
		t.Errorf("a request has the keys %x and %x, and another %x; expected one key for each request", first, repeated, other)
	}
}
