// Package tcpdial opens TCP connections whose success does not depend on a prompt name server.
//
// net.Dialer cancels a lookup with its dial, so a timeout below the resolver's 5 s never reaches the second name server.
// Here a lookup outlives its dial, and while one is slow or has failed, a dial uses the previous answer.
package tcpdial

import (
	"cmp"
	"context"
	"net"
	"net/netip"
	"slices"
	"time"
)

// attemptDelay is the Connection Attempt Delay of RFC 8305.
const attemptDelay = 250 * time.Millisecond

var systemHosts = hostTable{lookUp: func(ctx context.Context, host string) ([]netip.Addr, error) {
	return net.DefaultResolver.LookupNetIP(ctx, "ip", host)
}}

// Dial connects to address, which is host:port. It is safe for concurrent use.
func Dial(ctx context.Context, address string) (net.Conn, error) {
	dialAddress := func(ctx context.Context, address string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	}
	host, port, err := net.SplitHostPort(address)
	if _, parseErr := netip.ParseAddr(host); err != nil || host == "" || parseErr == nil {
		return dialAddress(ctx, address)
	}
	addresses, err := systemHosts.resolveHost(ctx, host)
	if err != nil {
		return nil, &net.OpError{Op: "dial", Net: "tcp", Err: err}
	}
	return raceDials(ctx, interleaveFamilies(addresses), func(ctx context.Context, ip netip.Addr) (net.Conn, error) {
		return dialAddress(ctx, net.JoinHostPort(ip.String(), port))
	})
}

// interleaveFamilies alternates between IPv4 and IPv6, from the first address on, so that a broken family delays a dial only once.
func interleaveFamilies(addresses []netip.Addr) []netip.Addr {
	var first, second, result []netip.Addr
	for _, address := range addresses {
		if address = address.Unmap(); address.Is4() == addresses[0].Unmap().Is4() {
			first = append(first, address)
		} else {
			second = append(second, address)
		}
	}
	for len(first) > 0 && len(second) > 0 {
		result, first, second = append(result, first[0], second[0]), first[1:], second[1:]
	}
	return slices.Concat(result, first, second)
}

// raceDials starts the next address after attemptDelay or a failure. It returns the first connection, or else the first error.
func raceDials(ctx context.Context, addresses []netip.Addr, dial func(context.Context, netip.Addr) (net.Conn, error)) (winner net.Conn, err error) {
	type result struct {
		conn net.Conn
		err  error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan result)
	for runningCount := 0; runningCount > 0 || len(addresses) > 0; {
		var nextAttempt <-chan time.Time
		if len(addresses) > 0 {
			go func(address netip.Addr) {
				conn, err := dial(ctx, address)
				results <- result{conn, err}
			}(addresses[0])
			runningCount, addresses, nextAttempt = runningCount+1, addresses[1:], time.After(attemptDelay)
		}
		select {
		case <-nextAttempt:
		case ended := <-results:
			switch runningCount--; {
			case ended.err != nil:
				err = cmp.Or(err, ended.err)
			case winner == nil:
				winner, addresses = ended.conn, nil
				cancel()
			default:
				_ = ended.conn.Close()
			}
		}
	}
	if winner != nil {
		return winner, nil
	}
	return nil, err
}
