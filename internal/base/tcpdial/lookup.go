package tcpdial

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"sync"
	"time"
)

const (
	// lookupTimeout lets a resolver with its default settings try each of three name servers twice.
	lookupTimeout = time.Minute
	// freshLookupWait is how long after a lookup's start a dial prefers its result to the previous one.
	freshLookupWait = 200 * time.Millisecond
	// maxHostCount is the size at which the table of hosts is emptied.
	maxHostCount = 4096
)

// hostTable runs one lookup at a time for each host, and keeps the last answer.
type hostTable struct {
	lookUp func(ctx context.Context, host string) ([]netip.Addr, error)

	mutex sync.Mutex
	hosts map[string]*hostState
}

// hostState is guarded by its table's mutex.
type hostState struct {
	addresses []netip.Addr
	// err is that of the last lookup.
	err error
	// done is not nil during a lookup.
	done      chan struct{}
	startedAt time.Time
}

// resolveHost returns at least one address, or an error.
func (t *hostTable) resolveHost(ctx context.Context, host string) ([]netip.Addr, error) {
	state, done, timeout := t.joinLookup(host)
	select {
	case <-done:
	case <-timeout:
	case <-ctx.Done():
		return nil, &net.DNSError{Name: host, Err: "no name server has answered yet", UnwrapErr: ctx.Err(), IsTimeout: true}
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(state.addresses) == 0 {
		return nil, state.err
	}
	return state.addresses, nil
}

// joinLookup starts a lookup unless one is running. timeout is nil if the host has no earlier answer.
func (t *hostTable) joinLookup(host string) (state *hostState, done <-chan struct{}, timeout <-chan time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if state = t.hosts[host]; state == nil {
		if t.hosts == nil || len(t.hosts) >= maxHostCount {
			t.hosts = map[string]*hostState{}
		}
		state = &hostState{}
		t.hosts[host] = state
	}
	if state.done == nil {
		state.done, state.startedAt = make(chan struct{}), time.Now()
		go t.runLookup(host, state)
	}
	if len(state.addresses) > 0 {
		timeout = time.After(freshLookupWait - time.Since(state.startedAt))
	}
	return state, state.done, timeout
}

func (t *hostTable) runLookup(host string, state *hostState) {
	ctx, cancel := context.WithTimeout(context.Background(), lookupTimeout)
	defer cancel()
	addresses, err := t.lookUp(ctx, host)
	if err == nil && len(addresses) == 0 {
		err = &net.DNSError{Name: host, Err: "no such host", IsNotFound: true}
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	// Only an answer replaces an answer.
	if failure, ok := errors.AsType[*net.DNSError](err); err == nil || ok && failure.IsNotFound {
		state.addresses = addresses
	}
	state.err = err
	close(state.done)
	state.done = nil
}
