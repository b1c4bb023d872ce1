// Package hostgroup lets the hosts of a run, which all execute the same steps, wait for each other and exchange values.
//
// Every host keeps one TCP connection to the first. Messages are JSON, without authentication or encryption.
// All hosts must make the same sequence of calls, one at a time.
package hostgroup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
)

const (
	joinTimeout  = 2 * time.Minute
	dialInterval = 200 * time.Millisecond
)

// Options describes one host of a group.
type Options struct {
	// Address is where the first host listens.
	Address      string
	Index, Count int
	// Fingerprint must be equal on all hosts.
	Fingerprint string
	// OnFailure is called when another host fails or leaves.
	OnFailure func(error) `json:"-"`
}

// Group is one host's membership.
type Group struct {
	options Options
	// connections is indexed by host. Only the first host has more than one.
	connections map[int]*connection
}

type message struct {
	Value json.RawMessage `json:"value,omitempty"`
	Error string          `json:"error,omitempty"`
}

type connection struct {
	net.Conn
	decoder *json.Decoder
	// values is closed after err is set.
	values chan json.RawMessage
	err    error
}

func newConnection(conn net.Conn) *connection {
	// A host is at most one Gather and one Scatter ahead.
	return &connection{Conn: conn, decoder: json.NewDecoder(conn), values: make(chan json.RawMessage, 2)}
}

// Join connects this host to the group. The caller must call Leave.
func Join(ctx context.Context, options Options) (*Group, error) {
	ctx, cancel := context.WithTimeout(ctx, joinTimeout)
	defer cancel()
	g := &Group{options: options, connections: map[int]*connection{}}
	var err error
	if options.Index > 0 {
		err = g.dialFirstHost(ctx)
	} else if options.Count > 1 {
		err = g.acceptHosts(ctx)
	}
	if err != nil {
		g.Leave(err)
		return nil, err
	}
	for index, c := range g.connections {
		go func() {
			c.err = fmt.Errorf("host %d: %w", index, c.receiveValues())
			close(c.values)
			options.OnFailure(c.err)
		}()
	}
	return g, nil
}

func (g *Group) dialFirstHost(ctx context.Context) error {
	for {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", g.options.Address)
		if err == nil {
			g.connections[0] = newConnection(conn)
			return json.NewEncoder(conn).Encode(g.options)
		}
		if !syncutil.Sleep(ctx, dialInterval) {
			return fmt.Errorf("connect to the first host: %w", err)
		}
	}
}

func (g *Group) acceptHosts(ctx context.Context) error {
	listener, err := net.Listen("tcp", g.options.Address)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { listener.Close() })
	for len(g.connections) < g.options.Count-1 {
		conn, err := listener.Accept()
		if err != nil {
			return fmt.Errorf("%d of %d hosts joined: %w", len(g.connections)+1, g.options.Count, errors.Join(ctx.Err(), err))
		}
		var other Options
		c, stop := newConnection(conn), context.AfterFunc(ctx, func() { conn.Close() })
		if c.decoder.Decode(&other) != nil {
			continue
		}
		if other.Index < 1 || other.Index >= g.options.Count || g.connections[other.Index] != nil {
			return fmt.Errorf("%v has host index %d; expected an unused one from 1 to %d", conn.RemoteAddr(), other.Index, g.options.Count-1)
		}
		stop()
		g.connections[other.Index] = c
		if other.Fingerprint != g.options.Fingerprint {
			return fmt.Errorf("the options of host %d differ from those of host 0", other.Index)
		}
	}
	return nil
}

func (c *connection) receiveValues() error {
	for {
		var m message
		if err := c.decoder.Decode(&m); err != nil {
			return err
		} else if m.Error != "" {
			return errors.New(m.Error)
		}
		c.values <- m.Value
	}
}

func (c *connection) sendValue(value any) error {
	data, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return json.NewEncoder(c).Encode(message{Value: data})
}

func (c *connection) receiveValue(ctx context.Context, value any) error {
	var data json.RawMessage
	select {
	case data = <-c.values:
	case <-ctx.Done():
		// The first host may leave, and so end ctx, right after its last message.
		if len(c.values) == 0 {
			return context.Cause(ctx)
		}
		data = <-c.values
	}
	if data == nil {
		return c.err
	}
	return json.Unmarshal(data, value)
}

// Leave disconnects this host. The others fail with cause, unless it is nil.
func (g *Group) Leave(cause error) {
	for _, c := range g.connections {
		if cause != nil && c.SetWriteDeadline(time.Now().Add(time.Second)) == nil {
			_ = json.NewEncoder(c).Encode(message{Error: cause.Error()}) // Closing reports the failure too.
		}
		c.Close()
	}
}

// Gather returns every host's value, in order, on the first host. On the others it returns nil without waiting.
func Gather[T any](ctx context.Context, g *Group, value T) ([]T, error) {
	if g.options.Index > 0 {
		return nil, g.connections[0].sendValue(value)
	}
	values := make([]T, g.options.Count)
	values[0] = value
	for index, c := range g.connections {
		if err := c.receiveValue(ctx, &values[index]); err != nil {
			return nil, err
		}
	}
	return values, nil
}

// Scatter returns on each host what getValue returns for it on the first host.
func Scatter[T any](ctx context.Context, g *Group, getValue func(hostIndex int) T) (value T, err error) {
	if g.options.Index > 0 {
		err = g.connections[0].receiveValue(ctx, &value)
		return value, err
	}
	for index, c := range g.connections {
		if err := c.sendValue(getValue(index)); err != nil {
			return value, fmt.Errorf("host %d: %w", index, err)
		}
	}
	return getValue(0), nil
}

// WaitForAll is a barrier: it returns once every host has called it.
func (g *Group) WaitForAll(ctx context.Context) error {
	if _, err := Gather(ctx, g, true); err != nil {
		return err
	}
	_, err := Scatter(ctx, g, func(int) bool { return true })
	return err
}
