package link

import (
	"testing"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
)

func TestOversizedHandshakeIsRefused(t *testing.T) {
	address := startServer(t, Options{Handler: echoHandler})
	for extraBytes, isAccepted := range map[int]bool{maxHandshakeBytes / 2: true, 2 * maxHandshakeBytes: false} {
		config := testAuthority.NewClientTLS()
		config.ServerName += string(make([]byte, extraBytes))
		conn, err := Dial(t.Context(), address, config, Options{})
		if err == nil {
			_, err = conn.Call(t.Context(), Request{Payload: make([]byte, 4*maxHandshakeBytes)})
			testutil.RequireNoError(t, conn.Close())
		}
		if (err == nil) != isAccepted {
			t.Errorf("a ClientHello with %d further bytes returned %v; expected acceptance: %v", extraBytes, err, isAccepted)
		}
	}
}
