package peer

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// newUnlinkedDaemon returns a daemon that knows 24 gateways of a large cluster, and can do nothing but dial them.
func newUnlinkedDaemon(dial func(ctx context.Context, address string) (net.Conn, error)) *daemon {
	d := &daemon{logger: slog.New(slog.DiscardHandler), dialSocket: dial, linkWakeup: make(chan struct{}, 1)}
	stored := &enrollment{privateKey: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))}
	for index := range 24 {
		stored.GatewayAddresses = append(stored.GatewayAddresses, fmt.Sprintf("gateway-%d.invalid:1", index))
	}
	d.enrollment.Store(stored)
	d.settings.Store(&Settings{})
	d.reconnectSpread.Store(int64(maxReconnectSpread))
	return d
}

func TestPeerWithoutLinkWaitsForOverloadedGateways(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var mutex sync.Mutex
		var dialTimes []time.Duration
		isDialed, start := map[string]bool{}, time.Now()
		d := newUnlinkedDaemon(func(_ context.Context, address string) (net.Conn, error) {
			mutex.Lock()
			defer mutex.Unlock()
			dialTimes, isDialed[address] = append(dialTimes, time.Since(start)), true
			silentSocket, _ := net.Pipe()
			return silentSocket, nil
		})
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
		defer cancel()
		if err := d.maintainLinks(ctx, nil); !errors.Is(err, context.DeadlineExceeded) {
			t.Fatalf("maintainLinks returned %v", err)
		}
		if dialTimes[1] != maxReconnectSpread || len(dialTimes) > 80 || len(isDialed) != 24 {
			t.Errorf("%d gateways were dialed at %v; expected all 24, the second after %v, and at most 8 a minute", len(isDialed), dialTimes, maxReconnectSpread)
		}
	})
}

func TestPeersWithOneLinkSpreadTheirDials(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var delays []time.Duration
		for range 1000 {
			linked := &gateway{session: &session{}}
			linked.session.isLinked.Store(true)
			m := &linkManager{daemon: newUnlinkedDaemon(nil), gateways: map[string]*gateway{"a": linked}, linkCount: homeLinkCount}
			if m.countLinks(); m.isDialDeferred() {
				delays = append(delays, time.Until(m.wakeTime))
			}
			linked.session.isStalled.Store(true)
			if m.countLinks(); m.isDialDeferred() {
				t.Fatal("a peer whose last link has stalled defers its dial")
			}
		}
		slices.Sort(delays)
		if len(delays) < 999 || delays[250] < maxReconnectSpread/8 || delays[750] > maxReconnectSpread*7/8 || delays[998] > maxReconnectSpread {
			t.Errorf("the delays are %v; expected them to be uniform up to %v", delays, maxReconnectSpread)
		}
	})
}
