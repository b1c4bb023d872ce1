package s3api

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/gateway"
)

func TestTransientErrorsAskForRetry(t *testing.T) {
	for err, code := range map[error]string{
		gateway.ErrOverloaded: "SlowDown", gateway.ErrRefused: "ServiceUnavailable", gateway.ErrUnavailable: "ServiceUnavailable",
	} {
		response := httptest.NewRecorder()
		new(Handler).writeError(&exchange{writer: response}, fmt.Errorf("detail: %w", err))
		if response.Code != http.StatusServiceUnavailable || response.Header().Get("Retry-After") == "" ||
			!strings.Contains(response.Body.String(), "<Code>"+code+"</Code>") {
			t.Errorf("%v is answered with status %d, header %v and body %s; expected 503, Retry-After and %s",
				err, response.Code, response.Header(), response.Body, code)
		}
	}
}
