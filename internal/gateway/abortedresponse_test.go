package gateway

import (
	"bytes"
	"errors"
	"os"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
)

func TestResponseThatLosesItsDiskAndHoldersEndsWithoutWrongByte(t *testing.T) {
	config := Config{CacheDirectory: t.TempDir()}
	runSimulation(t, 1, config, func(t *testing.T, c *mockCluster, g *Gateway) {
		file := c.addFile(1, maxBufferedBytes+1, 1)
		content, err := g.Read(t.Context(), file.sha256, 0, -1)
		testutil.RequireNoError(t, err)
		defer content.Close()
		for _, path := range listCacheFiles(t, config.CacheDirectory) {
			testutil.RequireNoError(t, os.Truncate(path, 0))
		}
		c.peers[0].isStopped.Store(true)
		var body bytes.Buffer
		if _, err = content.WriteTo(&body); !errors.Is(err, ErrUnavailable) || body.Len() == len(file.data) || !bytes.HasPrefix(file.data, body.Bytes()) {
			t.Fatalf("WriteTo wrote %d bytes and returned %v; expected a proper prefix of the file and ErrUnavailable", body.Len(), err)
		}
	})
}
