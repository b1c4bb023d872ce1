//go:build unix

package namechanges

import (
	"errors"
	"net/http"
	"strings"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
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

// A repetition without an idempotency key is a new request.
func TestUndeleteReturnsUploadThatRepeatedSignedRequestDeleted(t *testing.T) {
	c, later := startCluster(t), makeContent()
	c.putObject("photo", makeContent())
	send := c.signChange(http.MethodDelete, "photo")
	send(0)
	c.putObject("photo", later)
	send(1)
	c.requireUndelete("photo", later)
}

// requireUndelete requires that key is deleted, and that the command brings back expected.
func (c testCluster) requireUndelete(key string, expected []byte) {
	c.T.Helper()
	c.RequireStatus(http.StatusNotFound, http.MethodHead, makeObjectPath(key), nil)
	c.RequireCommand(cliutil.ExitSuccess, "undelete", bucket+"/"+key)
	c.requireContent(makeObjectPath(key), expected)
}
