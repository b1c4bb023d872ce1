package namechanges

import (
	"errors"
	"fmt"
	"net"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/gateway"
	"github.com/selwyn-commons/holdfast/internal/gateway/changeguard"
	"github.com/selwyn-commons/holdfast/internal/gateway/names"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestChangeThatPassedProbeKeepsLaterUpload(t *testing.T) {
	c, later := startCluster(t), makeContent()
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	c.Require(err)
	defer listener.Close()
	putInSilence := func(content []byte) {
		start := time.Now()
		c.WaitUntil(func() error {
			if time.Since(start) < minSilence {
				return errors.New("the client's silence has not begun")
			}
			return nil
		})
		c.putObject("photo", content)
	}
	c.WaitUntil(func() error {
		clientSocket, err := new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String())
		c.Require(err)
		defer clientSocket.Close()
		socket, err := listener.Accept()
		c.Require(err)
		defer socket.Close()
		putInSilence(makeContent())
		// Attempt 0 causes the probe. The client leaves after the gateway's last check of its socket.
		isOvertaken, hasLeft := false, false
		store := c.openStore(&interceptingCluster{Cluster: c.Client(), matches: func(command *wire.NameCommand) bool {
			switch attempt := command.GetChangeName().GetAttempt(); {
			case attempt == 1 && !isOvertaken:
				putInSilence(later)
				isOvertaken = true
			case attempt == 2 && !hasLeft:
				c.Require(clientSocket.Close())
				hasLeft = true
			}
			return false
		}})
		err = store.Delete(changeguard.WithConnection(t.Context(), changeguard.Connection{Socket: socket}), names.Name{Bucket: bucket, Key: "photo"}, nil)
		if !errors.Is(err, gateway.ErrUnavailable) {
			t.Fatalf("the delete returned %v; expected gateway.ErrUnavailable", err)
		}
		if !hasLeft {
			return fmt.Errorf("the delete ended before its third attempt: %w", err)
		}
		return nil
	})
	c.requireContent(makeObjectPath("photo"), later)
}
