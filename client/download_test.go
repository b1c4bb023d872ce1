package client

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func TestDownloadContinuesFromAnyOffset(t *testing.T) {
	content := make([]byte, (rangeWindow+1)*rangeBytes+17)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	file := File{SHA256: fmt.Sprintf("%x", sha256.Sum256(content)), Size: int64(len(content))}
	client := newTestClient(t, abortConnection, func(writer http.ResponseWriter, request *http.Request) {
		http.ServeContent(writer, request, "", time.Time{}, bytes.NewReader(content))
	})
	for _, offset := range []int{0, 1, rangeBytes, len(content) - 1, len(content)} {
		var rest bytes.Buffer
		if err := client.Download(t.Context(), file, bytes.NewReader(content[:offset]), &rest); err != nil || !bytes.Equal(rest.Bytes(), content[offset:]) {
			t.Errorf("from offset %d: wrote %d bytes, %v; expected the other %d", offset, rest.Len(), err, len(content)-offset)
		}
	}
	if err := client.Download(t.Context(), file, strings.NewReader("wrong"), &bytes.Buffer{}); !errors.Is(err, ErrHashMismatch) {
		t.Errorf("a wrong start returned %v; expected ErrHashMismatch", err)
	}
	file.Size *= 2
	if err := client.Download(t.Context(), file, nil, &bytes.Buffer{}); err == nil || !client.rangeSlots.TryAcquire(maxRangeCount) {
		t.Errorf("ranges past the end returned %v; expected an error, and every buffer released", err)
	}
}

func TestOperationsAvoidFailedGateway(t *testing.T) {
	var failureCount atomic.Int32
	client := newTestClient(t, func(writer http.ResponseWriter, request *http.Request) {
		failureCount.Add(1)
		abortConnection(writer, request)
	}, serveFile)
	for range 6 {
		if _, err := client.Stat(t.Context(), testHash); err != nil {
			t.Fatal(err)
		}
	}
	var callers sync.WaitGroup
	for range 8 {
		callers.Go(func() {
			for range 10_000 {
				if client.rotateGateways()[0] == client.gateways[0] {
					t.Error("a concurrent caller chose the failed gateway")
					return
				}
			}
		})
	}
	callers.Wait()
	if failureCount.Load() != 1 {
		t.Errorf("the failed gateway received %d requests; expected 1", failureCount.Load())
	}
}

func TestShortContentIsNotRetried(t *testing.T) {
	_, err := newTestClient(t, serveFile).PutObject(t.Context(), Name{"bucket", "key"}, strings.NewReader("short"), 100, PutOptions{SHA256: testHash})
	if err == nil || errors.Is(err, ErrUnavailable) {
		t.Errorf("PutObject returned %v; expected the content's read error", err)
	}
}
