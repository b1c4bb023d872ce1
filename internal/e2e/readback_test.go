//go:build unix

package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
	"github.com/selwyn-commons/holdfast/internal/gateway/cache"
)

func TestUploadsReadNoContentBackFromPeers(t *testing.T) {
	// The first part is spooled, and the second is received in memory.
	const firstPartBytes, size = 9<<20 + 1, 10 << 20
	for name, uploadContent := range map[string]func(c *s3Cluster, key string, content []byte){
		"multipart": func(c *s3Cluster, key string, content []byte) {
			mustSucceed(c.clients[0].CompleteMultipartUpload(c.T.Context(), c.uploadParts(key, content[:firstPartBytes], content[firstPartBytes:])))(c.T)
		},
		"put": func(c *s3Cluster, key string, content []byte) {
			path := filepath.Join(c.T.TempDir(), "file")
			c.Require(os.WriteFile(path, content, 0o600))
			c.runClient(cliutil.ExitSuccess, "put", path, *s3Bucket+"/"+key)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, content := startSmallS3Cluster(t), clustertest.MakeContent(size)
			for index := range 2 {
				uploadContent(c, fmt.Sprint("key-", index), content)
			}
			_, servedBytes := c.collectServedBytes()
			c.expectObject("key-1", content)
			// A slow disk adds the start of a fetch.
			if servedBytes >= size {
				if name == "multipart" && cache.IsSpaceLow(c.Options.Directory) {
					t.Skip("the temporary directory's disk is nearly full, so the gateway rightly kept no part")
				}
				t.Errorf("two uploads of %d bytes read %d bytes from peers", size, servedBytes)
			}
		})
	}
}
