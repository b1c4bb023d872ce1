package httpapi

import (
	"math/rand/v2"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestCoalescedBodiesAreIntact(t *testing.T) {
	for name, start := range map[string]func(*httptest.Server){"HTTP": (*httptest.Server).Start, "HTTPS": (*httptest.Server).StartTLS} {
		t.Run(name, func(t *testing.T) {
			backend := &memoryBackend{}
			server := newUnstartedServer(t, Config{Backend: backend})
			start(server.Server)
			for _, limit := range []int{minCoalescedBytes, 4 << 10, 8 << 10, maxHeldWriteBytes + 4<<10, heldBufferBytes, maxWriteBytes} {
				for _, size := range []int{limit - 500, limit - 1, limit, limit + 1} {
					content := make([]byte, size)
					_, _ = rand.NewChaCha8([32]byte{byte(size)}).Read(content)
					if response := server.send("GET", backend.addFile(content), "", 200); response.body != string(content) || response.Close {
						t.Errorf("the %d-byte file returned %d bytes that differ, or Close is %v", size, len(response.body), response.Close)
					}
				}
			}
		})
	}
}

func TestOnlyMediaPlayersGetShortenedRanges(t *testing.T) {
	backend := &memoryBackend{}
	path := backend.addFile(make([]byte, 5<<20))
	server := startServer(t, Config{Backend: backend})
	for headers, expected := range map[string]string{
		"Range: bytes=100-|Sec-Fetch-Dest: video":        "bytes 100-2097151/5242880",
		"Range: bytes=2097152-|Sec-Fetch-Dest: audio":    "bytes 2097152-4194303/5242880",
		"Range: bytes=4194304-|Sec-Fetch-Dest: video":    "bytes 4194304-5242879/5242880",
		"Range: bytes=100-5242879|Sec-Fetch-Dest: video": "bytes 100-5242879/5242880",
		"Range: bytes=100-|Sec-Fetch-Dest: document":     "bytes 100-5242879/5242880",
		"Range: bytes=100-":                              "bytes 100-5242879/5242880",
	} {
		server.expectHeaders(server.send("GET", path, "", 206, strings.Split(headers, "|")...), "Content-Range: "+expected)
	}
}
