package household

import (
	"context"
	"encoding/binary"
	"net"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/lab/homelink"
)

// echoInterval is no multiple of the link's timers.
const echoInterval = 47 * time.Millisecond

// startEchoes sends datagrams from the home to the host and back until the trial ends, and records their round trips.
// Only a full queue or a random loss drops one, and the others then show that queue.
func (t *trial) startEchoes() error {
	server, err := new(net.ListenConfig).ListenPacket(t.ctx, "udp", homelink.HostAddress+":0")
	if err != nil {
		return err
	}
	context.AfterFunc(t.ctx, func() { _ = server.Close() })
	client, err := t.dialFromHome(t.ctx, "udp", server.LocalAddr().String())
	if err != nil {
		return err
	}
	context.AfterFunc(t.ctx, func() { _ = client.Close() })
	origin := time.Now()
	t.tasks.Go(func() {
		for datagram := make([]byte, 8); ; {
			_, address, err := server.ReadFrom(datagram)
			if err != nil {
				t.stop(err)
				return
			}
			_, _ = server.WriteTo(datagram, address) // A failed write is a lost datagram.
		}
	})
	t.tasks.Go(func() {
		for datagram := make([]byte, 8); ; {
			if _, err := client.Read(datagram); err != nil {
				t.stop(err)
				return
			}
			t.echoes.recordSince(origin.Add(time.Duration(binary.BigEndian.Uint64(datagram))))
		}
	})
	t.tasks.Go(func() {
		for syncutil.Sleep(t.ctx, echoInterval) {
			_, _ = client.Write(binary.BigEndian.AppendUint64(nil, uint64(time.Since(origin)))) // As above.
		}
	})
	return nil
}
