//go:build unix

package namechanges

import (
	"errors"
	"net/http"
	"path"
	"strings"
	"testing"

	"github.com/selwyn-commons/holdfast/client"
)

// normalizingTransport decodes and cleans each path, as nginx does if proxy_pass has a URI.
type normalizingTransport struct{}

func (normalizingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	request = request.Clone(request.Context())
	request.URL.Path, request.URL.RawPath = path.Clean(request.URL.Path), ""
	return http.DefaultTransport.RoundTrip(request)
}

func TestProxyThatNormalizesPathsSelectsNoOtherKey(t *testing.T) {
	const key = "1998/a b%41?.jpg"
	c, content := startCluster(t), makeContent()
	archive := c.newClient(normalizingTransport{})
	c.WaitUntil(func() error {
		_, err := archive.PutObject(t.Context(), client.Name{Bucket: bucket, Key: key}, strings.NewReader(string(content)), int64(len(content)), client.PutOptions{})
		return err
	})
	for _, alias := range []string{strings.Replace(key, "/", "//", 1), "/" + key, "1999/../" + key, key + "/"} {
		name := client.Name{Bucket: bucket, Key: alias}
		_, statErr := archive.StatObject(t.Context(), name)
		for _, err := range []error{statErr, archive.DeleteObject(t.Context(), name)} {
			if refusal, _ := errors.AsType[*client.Error](err); refusal == nil || refusal.Code != "invalid_request" {
				t.Errorf("a request for %q returned %v; expected invalid_request", alias, err)
			}
		}
	}
	c.statObject(key)
}
