package gateway

import (
	"bytes"
	"io"
	"os"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/testutil"
)

func TestDamagedSpoolIsNotServed(t *testing.T) {
	const size, damagedOffset = 3*segmentBytes + 5, segmentBytes + 7
	for name, damageFile := range map[string]func(*os.File) error{
		"truncated": func(file *os.File) error { return file.Truncate(damagedOffset) },
		"overwritten": func(file *os.File) error {
			_, err := file.WriteAt(make([]byte, 16), damagedOffset)
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, 1, withCache, func(t *testing.T, c *mockCluster, g *Gateway) {
				g.responseMemory.limit = 0
				file := c.addFile(1, size, 1)
				content, err := g.Read(t.Context(), file.sha256, 0, -1)
				testutil.RequireNoError(t, err)
				defer content.Close()
				testutil.RequireNoError(t, damageFile(content.shared.spooled.file))
				var body bytes.Buffer
				if _, err := content.WriteTo(&body); err == nil || !bytes.HasPrefix(file.data, body.Bytes()) {
					t.Errorf("WriteTo wrote %d bytes and returned %v; expected a correct prefix and an error", body.Len(), err)
				}
				// A retry must not share the damaged response, which is still open.
				expectRead(t, g, file, nil)
			})
		})
	}
}

func BenchmarkSpooledRead(b *testing.B) {
	const size = 4 * maxBufferedBytes
	cluster := newMockCluster(8)
	file, g := cluster.addFile(1, size, cluster.ListOnlinePeers()...), cluster.startGateway(b, withoutCache)
	b.SetBytes(size)
	for b.Loop() {
		content, err := g.Read(b.Context(), file.sha256, 0, -1)
		testutil.RequireNoError(b, err)
		_, err = content.WriteTo(io.Discard)
		testutil.RequireNoError(b, err)
		content.Close()
	}
}
