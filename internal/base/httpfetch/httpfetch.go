// Package httpfetch reads the health, metrics and profile endpoints of local nodes.
package httpfetch

import (
	"context"
	"fmt"
	"io"
	"net/http"
)

// FetchBody sends GET url on a connection that is closed afterwards. A status other than 200 is an error.
func FetchBody(ctx context.Context, url string) ([]byte, error) {
	return FetchBodyWithToken(ctx, url, "")
}

// FetchBodyWithToken is FetchBody with a bearer token, unless that is empty.
func FetchBodyWithToken(ctx context.Context, url, token string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	if request.Close = true; token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s answered %s", url, response.Status)
	}
	return io.ReadAll(response.Body)
}
