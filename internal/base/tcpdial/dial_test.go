package tcpdial

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"
)

func parseAddresses(texts ...string) (addresses []netip.Addr) {
	for _, text := range texts {
		addresses = append(addresses, netip.MustParseAddr(text))
	}
	return addresses
}

func TestSlowNameServerDelaysOnlyFirstDial(t *testing.T) {
	type answer struct {
		addresses []netip.Addr
		err       error
	}
	const failoverTime, dialTimeout = 5 * time.Second, 3 * time.Second
	synctest.Test(t, func(t *testing.T) {
		answers := make(chan answer, 1)
		table := hostTable{lookUp: func(ctx context.Context, _ string) ([]netip.Addr, error) {
			select {
			case next := <-answers:
				return next.addresses, next.err
			case <-ctx.Done():
				return nil, ctx.Err()
			}
		}}
		expectResult := func(expected string, expectedDuration time.Duration) {
			t.Helper()
			ctx, cancel := context.WithTimeout(t.Context(), dialTimeout)
			defer cancel()
			startedAt := time.Now()
			addresses, err := table.resolveHost(ctx, "server.test")
			if fmt.Sprint(addresses) != expected || (err == nil) != (len(addresses) > 0) || time.Since(startedAt) != expectedDuration {
				t.Errorf("resolveHost returned %v, %v after %v; expected %s after %v", addresses, err, time.Since(startedAt), expected, expectedDuration)
			}
		}
		time.AfterFunc(failoverTime, func() { answers <- answer{addresses: parseAddresses("192.0.2.1")} })
		expectResult("[]", dialTimeout)
		expectResult("[192.0.2.1]", failoverTime-dialTimeout)

		// No name server answers.
		expectResult("[192.0.2.1]", freshLookupWait)
		expectResult("[192.0.2.1]", 0)
		time.Sleep(lookupTimeout)
		answers <- answer{err: &net.DNSError{Err: "server misbehaving", IsTemporary: true}}
		expectResult("[192.0.2.1]", 0)

		answers <- answer{addresses: parseAddresses("192.0.2.2")}
		expectResult("[192.0.2.2]", 0)
		answers <- answer{err: &net.DNSError{Err: "no such host", IsNotFound: true}}
		expectResult("[]", 0)
	})
}

func TestDialPassesOverSilentAndRefusingAddresses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		errRefused := errors.New("connection refused")
		dial := func(ctx context.Context, address netip.Addr) (net.Conn, error) {
			switch address.String() {
			case "192.0.2.1":
				return nil, errRefused
			case "192.0.2.2":
				conn, _ := net.Pipe()
				return conn, nil
			}
			<-ctx.Done()
			return nil, ctx.Err()
		}
		addresses := parseAddresses("2001:db8::1", "2001:db8::2", "2001:db8::3", "::ffff:192.0.2.1", "192.0.2.2")
		startedAt := time.Now()
		if conn, err := raceDials(t.Context(), interleaveFamilies(addresses), dial); conn == nil || time.Since(startedAt) != 2*attemptDelay {
			t.Errorf("raceDials returned %v after %v; expected a connection after %v", err, time.Since(startedAt), 2*attemptDelay)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := raceDials(ctx, interleaveFamilies(addresses[:4]), dial); !errors.Is(err, errRefused) {
			t.Errorf("without a listener, raceDials returned %v; expected %v", err, errRefused)
		}
	})
}

func TestDialConnectsByNameAndByAddress(t *testing.T) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	for _, host := range []string{"localhost", "127.0.0.1"} {
		conn, err := Dial(t.Context(), fmt.Sprint(host, ":", listener.Addr().(*net.TCPAddr).Port))
		if err != nil {
			t.Fatalf("Dial of %s returned %v", host, err)
		}
		_ = conn.Close()
	}
}
