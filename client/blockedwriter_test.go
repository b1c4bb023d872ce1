package client

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"net/http"
	"testing"
	"time"
)

func TestDownloadNeedsNoSharedBuffer(t *testing.T) {
	content := make([]byte, 3*rangeBytes)
	client := newTestClient(t, func(writer http.ResponseWriter, request *http.Request) {
		http.ServeContent(writer, request, "", time.Time{}, bytes.NewReader(content))
	})
	// Downloads whose destinations block keep their buffers.
	if !client.rangeSlots.TryAcquire(maxRangeCount) {
		t.Fatal("the buffers are in use")
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if err := client.Download(ctx, File{SHA256: fmt.Sprintf("%x", sha256.Sum256(content)), Size: int64(len(content))}, nil, io.Discard); err != nil {
		t.Fatal(err)
	}
}
