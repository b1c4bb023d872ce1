package client

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
)

// pausedHostTransport never answers for its host, and answers every other request with an empty JSON object.
type pausedHostTransport string

func (host pausedHostTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Host == string(host) {
		<-request.Context().Done()
		return nil, request.Context().Err()
	}
	recorder := httptest.NewRecorder()
	_, err := io.WriteString(recorder, "{}")
	return recorder.Result(), err
}

func TestLargeUploadLeavesPausedGateway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, err := New(Options{Gateways: []string{"http://paused.test", "http://running.test"}, HTTPClient: &http.Client{Transport: pausedHostTransport("paused.test")}})
		testutil.RequireNoError(t, err)
		defer client.Close()
		client.nextIndex.Store(1)
		startedAt := time.Now()
		_, err = client.PutObject(t.Context(), Name{Bucket: "family", Key: "video"}, bytes.NewReader(make([]byte, minAttachBytes)), minAttachBytes, PutOptions{})
		testutil.RequireNoError(t, err)
		if intervalCount := time.Since(startedAt) / client.options.ProbeInterval; intervalCount < 1 || intervalCount > 4 {
			t.Errorf("the upload took %d probe intervals; expected 1 to 4", intervalCount)
		}
	})
}
