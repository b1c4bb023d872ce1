//go:build unix

package namechanges

import (
	"errors"
	"net/http"
	"strings"
	"testing"
	"time"
)

// signChange returns a function that sends one signed request without an idempotency key to a gateway, until it succeeds.
func (c testCluster) signChange(method, key string) (send func(gatewayIndex int)) {
	signed, err := http.NewRequestWithContext(c.T.Context(), method, c.Manifest().S3.Endpoints[0]+"/"+bucket+"/"+key, nil)
	c.Require(err)
	c.SignS3Request(signed)
	return func(gatewayIndex int) {
		c.WaitUntil(func() error {
			request := signed.Clone(c.T.Context())
			request.URL.Host = strings.TrimPrefix(c.Manifest().S3.Endpoints[gatewayIndex], "http://")
			response, err := http.DefaultClient.Do(request)
			c.Require(err)
			if c.Require(response.Body.Close()); response.StatusCode/100 != 2 {
				return errors.New(response.Status)
			}
			return nil
		})
	}
}

func TestSignedRequestThatProxyRepeatsKeepsLaterUpload(t *testing.T) {
	c := startCluster(t)
	for _, method := range []string{http.MethodDelete, http.MethodPut} {
		send, later := c.signChange(method, "photo"), makeContent()
		send(0)
		// The signature's second must end before the upload.
		time.Sleep(1200 * time.Millisecond)
		c.putObject("photo", later)
		send(1)
		c.requireContent(makeObjectPath("photo"), later)
	}
}
