package client

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
)

// makeJSONBody returns the function that gives each attempt's request the body.
func makeJSONBody(value any) (prepare func(*http.Request), err error) {
	body, err := json.Marshal(value)
	return func(request *http.Request) {
		request.Header.Set("Content-Type", "application/json")
		request.Body, request.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
	}, err
}
