//go:build unix

package e2e

import (
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/iotest"
)

// checkNginxFollowsVisitor expects no temporary file. Once that is full, nginx reads nothing until the visitor has received all of it.
func (c *s3Cluster) checkNginxFollowsVisitor(t *testing.T, program string) {
	const slowBytes, totalBytes = 1 << 20, 32 << 20
	upstream := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { _, _ = writer.Write(make([]byte, totalBytes)) }))
	t.Cleanup(upstream.Close)
	logPath := filepath.Join(t.TempDir(), "error.log")
	proxy := c.startNginx(t, program, func(address string) string {
		return fmt.Sprintf("error_log %q warn;\n", logPath) + strings.NewReplacer("listen 80", "listen "+address, "127.0.0.1:7480", upstream.Listener.Addr().String()).
			Replace(string(mustSucceed(fs.ReadFile(repository, "deploy/nginx/gallery.conf"))(t)))
	})
	response, err := http.DefaultClient.Do(mustSucceed(http.NewRequestWithContext(t.Context(), http.MethodGet, proxy+"/video", nil))(t))
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	mustSucceed(io.CopyN(io.Discard, iotest.OneByteReader(response.Body), slowBytes))(t)
	mustSucceed(io.CopyN(io.Discard, response.Body, totalBytes-slowBytes))(t)
	if log := string(mustSucceed(os.ReadFile(logPath))(t)); strings.Contains(log, "temporary file") {
		t.Errorf("nginx logged %s", log)
	}
}
