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
		NewHandler(Config{}).writeError(&exchange{writer: response, request: httptest.NewRequest(http.MethodGet, "/", nil)}, fmt.Errorf("detail: %w", err))
		if response.Code != http.StatusServiceUnavailable || response.Header().Get("Retry-After") == "" ||
			!strings.Contains(response.Body.String(), "<Code>"+code+"</Code>") {
			t.Errorf("%v is answered with status %d, header %v and body %s; expected 503, Retry-After and %s",
				err, response.Code, response.Header(), response.Body, code)
		}
	}
}

func TestErrorsHideAddressesAndEscapeMarkup(t *testing.T) {
	for _, accept := range []string{"*/*", "text/html,*/*"} {
		for _, err := range []error{
			fmt.Errorf("%w: dial tcp 10.1.2.3:7000: refused", gateway.ErrUnavailable),
			fmt.Errorf("%w: read tcp 10.1.2.3:7401: reset", gateway.ErrIncompleteBody),
			newError(codeInvalidArgument, "<script>"),
		} {
			response, request := httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "/", nil)
			request.Header.Set("Accept", accept)
			NewHandler(Config{}).writeError(&exchange{writer: response, request: request, signature: &signature{}}, err)
			if body := response.Body.String(); strings.Contains(body, "10.1.2.3") || strings.Contains(body, "<script>") {
				t.Errorf("the body for %v is %s", err, body)
			}
		}
	}
}

func TestRefusalAsksToSlowDown(t *testing.T) {
	response := httptest.NewRecorder()
	NewHandler(Config{}).ServeRefusal(response, httptest.NewRequest(http.MethodPut, "/bucket/key", strings.NewReader("body")))
	if header := response.Header(); response.Code != http.StatusServiceUnavailable || header.Get("Retry-After") == "" ||
		!strings.Contains(response.Body.String(), "<Code>SlowDown</Code>") {
		t.Errorf("the refusal is %d %v %s; expected 503 SlowDown with Retry-After", response.Code, header, response.Body)
	}
}
