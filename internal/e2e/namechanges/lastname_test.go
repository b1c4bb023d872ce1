//go:build unix

package namechanges

import (
	"fmt"
	"net/http"
	"testing"
)

func TestFileEndsWithANameThatWasJustOverwritten(t *testing.T) {
	c := startCluster(t)
	for index := range 10 {
		content, key := makeContent(), fmt.Sprint("photo-", index)
		c.putObject(key, content)
		c.putObject(key, content)
		c.deleteObject(key)
		c.RequireStatus(http.StatusNotFound, http.MethodHead, makeFilePath(content), nil)

		// The overwritten name may be in another shard than the last one.
		c.putObject("other", content)
		c.putObject(key, content)
		c.putObject("other", makeContent())
		c.deleteObject(key)
		c.RequireStatus(http.StatusNotFound, http.MethodHead, makeFilePath(content), nil)
	}
}
