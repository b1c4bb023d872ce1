package coordinator

import (
	"io"
	"net"
	"sync/atomic"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// mockFirewall is a TCP proxy that closes new connections while isRejecting is set, and keeps the established ones.
type mockFirewall struct {
	address       string
	isRejecting   atomic.Bool
	rejectedCount atomic.Int64
}

func startMockFirewall(t *testing.T, targetAddress string) *mockFirewall {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	firewall := &mockFirewall{address: listener.Addr().String()}
	relayConnection := func(client net.Conn) {
		defer client.Close()
		if firewall.isRejecting.Load() {
			firewall.rejectedCount.Add(1)
			return
		}
		if server, err := new(net.Dialer).DialContext(t.Context(), "tcp", targetAddress); err == nil {
			go func() { _, _ = io.Copy(server, client); _ = server.Close() }()
			_, _ = io.Copy(client, server)
		}
	}
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			go relayConnection(client)
		}
	}()
	return firewall
}

func TestFollowerForwardsToLeaderThatRejectsNewConnections(t *testing.T) {
	t.Parallel()
	firewalls := map[string]*mockFirewall{}
	c, directory := startThreeCoordinators(t, func(config *Config) {
		firewall := startMockFirewall(t, config.ListenAddress)
		config.AdvertiseAddress, firewalls[firewall.address] = firewall.address, firewall
	})
	leader, follower := directory.Groups[wire.RootGroup].Voters[0], directory.Groups[wire.RootGroup].Voters[1]
	firewall := firewalls[leader]
	forwardCall := func() error {
		request := &wire.ForwardToLeaderRequest{Group: wire.RootGroup, LeaderAddress: leader, Method: uint32(wire.UpdateDirectory.ID)}
		_, err := wire.ForwardToLeader.Call(t.Context(), c.pool.Get(follower), request)
		return err
	}
	var err error
	testutil.WaitUntil(t, "the follower follows the preferred leader", func() bool {
		if _, err := wire.UpdateDirectory.Call(t.Context(), c.pool.Get(leader), &wire.UpdateDirectoryRequest{}); err != nil {
			return false
		}
		firewall.isRejecting.Store(true)
		defer firewall.isRejecting.Store(false)
		err = forwardCall()
		return err == nil || link.GetCode(err) != link.CodeNotLeader && firewall.rejectedCount.Load() > 0
	})
	testutil.WaitUntil(t, "the call is forwarded once the leader accepts connections", func() bool { return forwardCall() == nil })
	if err != nil {
		t.Fatalf("the follower did not use its established connection: %v", err)
	}
}
