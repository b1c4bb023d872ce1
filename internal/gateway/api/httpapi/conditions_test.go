package httpapi

import (
	"strings"
	"testing"
)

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
