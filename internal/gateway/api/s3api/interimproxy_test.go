package s3api

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/gateway/api/httpbody"
)

func TestOnlyDirectRequestsOfBotocoreGetInterimResponses(t *testing.T) {
	for _, test := range []struct {
		userAgent, header string
		expected          bool
	}{
		{"Boto3/1.35.0 Botocore/1.35.0", "Accept", true}, {"aws-cli/2.9.19", "Accept", true}, {"rclone/v1.60.1", "Accept", false},
		{"aws-cli/2.9.19", "X-Forwarded-For", false}, {"aws-cli/2.9.19", "Via", false}, {"aws-cli/2.9.19", "Range", false},
	} {
		request := &http.Request{Proto: "HTTP/1.1", Header: http.Header{"User-Agent": {test.userAgent}, test.header: {"value"}}}
		if e := (&exchange{signature: &signature{signedHeaders: "host"}, request: request}); e.acceptsInterimResponses() != test.expected {
			t.Errorf("acceptsInterimResponses is wrong for %+v", test)
		}
	}
}

// Reading a body to its end otherwise keeps the connection open.
func TestResponseAfterInterimResponseClosesConnection(t *testing.T) {
	writer, request := httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodPut, "/", strings.NewReader("body"))
	e := &exchange{writer: writer, request: request, body: httpbody.NewReader(writer, request, httpbody.DefaultStallTimeout)}
	_, err := io.ReadAll(e.body)
	testutil.RequireNoError(t, err)
	e.sendInterimResponse()
	if e.setStatus(http.StatusOK); writer.Header().Get("Connection") != "close" {
		t.Errorf("the header is %v; expected Connection: close", writer.Header())
	}
}
