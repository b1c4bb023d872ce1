package httpapi

import (
	"context"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/gateway"
)

func TestAbandonedRequestIsCountedApartFromFailures(t *testing.T) {
	backend := &memoryBackend{Err: gateway.ErrUnavailable}
	path, handler := backend.addFile([]byte("a")), newTestHandler(Config{Backend: backend})
	sendRead := func(ctx context.Context, target string) string {
		request, response := httptest.NewRequestWithContext(ctx, "GET", target, nil), httptest.NewRecorder()
		request.Header.Set("Authorization", "Bearer "+readerToken)
		handler.ServeHTTP(response, request)
		return response.Body.String()
	}
	cancelledContext, cancel := context.WithCancel(t.Context())
	cancel()
	sendRead(cancelledContext, path)
	sendRead(t.Context(), path)
	metrics := sendRead(t.Context(), "/metrics")
	for _, suffix := range []string{`status="499"} 1`, `status="503"} 1`} {
		if !strings.Contains(metrics, suffix+"\n") {
			t.Errorf("metrics lack a line that ends with %s:\n%s", suffix, metrics)
		}
	}
}
