package httpapi

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strconv"
	"testing"

	"github.com/selwyn-commons/holdfast/client"
)

func TestRefusalSparesOnlyMonitoring(t *testing.T) {
	backend := &memoryBackend{}
	handler, path := newTestHandler(Config{Backend: backend}), backend.addFile([]byte("content"))
	send := func(method, path string) *httptest.ResponseRecorder {
		response, request := httptest.NewRecorder(), httptest.NewRequest(method, path, nil)
		request.Header.Set("Authorization", "Bearer "+writerToken)
		handler.ServeRefusal(response, request)
		return response
	}
	for _, target := range [][2]string{{"GET", path}, {"DELETE", path}, {"PUT", filesPath}, {"GET", "/dashboard/"}} {
		response := send(target[0], target[1])
		var decoded client.Error
		if header := response.Header(); response.Code != http.StatusServiceUnavailable || json.Unmarshal(response.Body.Bytes(), &decoded) != nil ||
			decoded.Code != "overloaded" || header.Get(client.ErrorCodeHeader) != decoded.Code || header.Get("Retry-After") != "1" ||
			header.Get("Content-Length") != strconv.Itoa(response.Body.Len()) {
			t.Errorf("%v returned %d %v %s; expected 503 overloaded with Retry-After", target, response.Code, header, response.Body)
		}
	}
	for _, path := range []string{"/healthz", "/metrics", "/v1/status"} {
		if response := send("GET", path); response.Code != http.StatusOK {
			t.Errorf("%s returned %d %s; expected 200", path, response.Code, response.Body)
		}
	}
}
