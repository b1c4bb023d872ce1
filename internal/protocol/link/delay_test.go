package link

import (
	"bytes"
	"context"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
)

func TestSendDelayDelaysEveryCallAndKeepsItsBytes(t *testing.T) {
	const delay = 30 * time.Millisecond
	echo := CallerFunc(func(_ context.Context, request Request) (Response, error) {
		return Response{Payload: request.Payload}, nil
	})
	client, _ := connectPair(t, Options{SendDelay: delay}, Options{Handler: echo})
	for _, size := range []int{1, 4 << 20} {
		payload, start := generateBytes(1, size), time.Now()
		response, err := client.Call(t.Context(), Request{Method: 1, Payload: payload})
		testutil.RequireNoError(t, err)
		if elapsed := time.Since(start); elapsed < delay || !bytes.Equal(response.Payload, payload) {
			t.Errorf("a call of %d bytes returned %d bytes after %v; expected the same bytes after at least %v", size, len(response.Payload), elapsed, delay)
		}
	}
}
