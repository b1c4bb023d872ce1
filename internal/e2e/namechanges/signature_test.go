//go:build unix

package namechanges

import (
	"errors"
	"net/http"
	"strings"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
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
	c.putObject("photo", makeContent())
	send := c.signChange(http.MethodDelete, "photo")
	send(0)
	c.putObject("photo", makeContent())
	send(1)
	var symptom error
	if c.WaitForAnswer(0, http.MethodHead, makeObjectPath("photo"), nil).StatusCode == http.StatusNotFound {
		symptom = errors.New("the later upload is deleted")
	}
	testutil.ExpectFailure(t, "a repeated request without an idempotency key can undo a later write", symptom)
}
