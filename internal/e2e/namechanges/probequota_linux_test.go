package namechanges

import (
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
	"github.com/selwyn-commons/holdfast/internal/gateway/changeguard"
	"github.com/selwyn-commons/holdfast/internal/gateway/names"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// The quota is so small that a gateway commits one write at a time.
func TestProbeOfClientDelaysNoOtherWriteUnderQuota(t *testing.T) {
	c, content := startClusterWithoutRetention(t), clustertest.MakeContent(100)
	source := names.Name(c.putObject("source", content).Name)
	c.setQuotaOfOneObject()
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	c.Require(err)
	defer listener.Close()
	c.WaitUntil(func() error {
		clientSocket, err := new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String())
		c.Require(err)
		defer clientSocket.Close()
		socket, err := listener.Accept()
		c.Require(err)
		defer socket.Close()
		time.Sleep(minSilence)
		c.putObject("photo", clustertest.MakeContent(100))
		var store *names.Store
		var otherWrite errgroup.Group
		var hasStartedOther, hasSentOther, wasOtherFirst atomic.Bool
		store = c.openStore(&interceptingCluster{Cluster: c.Client(), matches: func(command *wire.NameCommand) bool {
			switch change := command.GetChangeName(); {
			case change.GetKey() == "other":
				hasSentOther.Store(true)
			case change.GetKey() != "photo":
			case !hasStartedOther.Swap(true): // This attempt causes the probe.
				otherWrite.Go(func() error {
					_, err := store.Copy(t.Context(), source, names.Name{Bucket: bucket, Key: "other"}, names.CopyOptions{})
					return err
				})
			default:
				wasOtherFirst.Store(hasSentOther.Load())
			}
			return false
		}})
		_, err = store.Copy(changeguard.WithConnection(t.Context(), changeguard.Connection{Socket: socket}), source, names.Name{Bucket: bucket, Key: "photo"}, names.CopyOptions{})
		if err = errors.Join(err, otherWrite.Wait()); err == nil && !wasOtherFirst.Load() {
			err = fmt.Errorf("the write of %q waited for the probe of another write's client", "other")
		}
		return err
	})
	c.requireContent(makeObjectPath("photo"), content)
	c.requireUsage(300)
}
