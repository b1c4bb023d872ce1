package httpapi

import (
	"testing"

	"github.com/selwyn-commons/holdfast/internal/gateway"
)

func TestUnconfirmedDeleteIsAccepted(t *testing.T) {
	backend := &memoryBackend{Err: gateway.ErrDeletePending}
	path, server := backend.addFile(nil), startServer(t, Config{Backend: backend})
	server.expectHeaders(server.send("DELETE", path, "", 202), "Retry-After: 1")
}

func TestConditionalDelete(t *testing.T) {
	backend := &memoryBackend{}
	path, server := backend.addFile(nil), startServer(t, Config{Backend: backend})
	server.send("DELETE", path, "", 412, "If-None-Match: *")
	server.send("DELETE", path, "", 204, "If-Match: *")
	server.send("DELETE", path, "", 204, "If-Match: *")
	server.send("DELETE", path, "", 404, "If-None-Match: *")
}
