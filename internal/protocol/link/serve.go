package link

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"sync"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/base/tcpdial"
)

const (
	// handshakeTimeout is the longest that any client waits. A shorter one would discard the work of an overloaded server.
	handshakeTimeout = 30 * time.Second
	// maxConcurrentHandshakes bounds the memory of unauthenticated sockets; more wait in the listen backlog.
	maxConcurrentHandshakes = 10_240
	// maxHandshakeBytes bounds what each of them may send. A client needs about 1 KiB.
	maxHandshakeBytes = 8 << 10
	// acceptRetryDelay follows a failed accept, such as one that found no free file descriptor.
	acceptRetryDelay = 100 * time.Millisecond
	// refusalTimeout is how long a refused client has to read the reason.
	refusalTimeout = 2 * time.Second
)

func prepareConfig(config *tls.Config) *tls.Config {
	config = config.Clone()
	config.MinVersion = tls.VersionTLS13
	config.NextProtos = []string{ProtocolName}
	config.DynamicRecordSizingDisabled = true
	return config
}

func performHandshake(ctx context.Context, stream *tls.Conn) error {
	if err := stream.HandshakeContext(ctx); err != nil {
		return fmt.Errorf("TLS handshake: %w", err)
	}
	if protocol := stream.ConnectionState().NegotiatedProtocol; protocol != ProtocolName {
		return fmt.Errorf("negotiated protocol is %q; expected %q", protocol, ProtocolName)
	}
	return nil
}

// Dial connects to a server within 30 seconds. The connection outlives ctx.
//
// A TLS 1.3 client finishes its handshake before the server has seen its certificate. A refusal therefore
// appears as the error of the first call, with the code and message of the server's accept function.
func Dial(ctx context.Context, address string, config *tls.Config, options Options) (*Conn, error) {
	conn, err := connect(ctx, address, config, options)
	if err != nil {
		return nil, err
	}
	go conn.run()
	return conn, nil
}

func (o *Options) dialSocket(ctx context.Context, address string) (net.Conn, error) {
	if o.DialSocket != nil {
		return o.DialSocket(ctx, address)
	}
	return tcpdial.Dial(ctx, address)
}

func connect(ctx context.Context, address string, config *tls.Config, options Options) (*Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	socket, err := options.dialSocket(ctx, address)
	if err != nil {
		return nil, newTransportError("connect to %s: %w", address, err)
	}
	config = prepareConfig(config)
	if config.ServerName == "" && !config.InsecureSkipVerify {
		config.ServerName, _, _ = net.SplitHostPort(address) // The dial has validated address.
	}
	transport := newTransport(socket)
	transport.traffic = options.Traffic
	stream := tls.Client(transport, config)
	if err := performHandshake(ctx, stream); err != nil {
		_ = socket.Close()
		return nil, newTransportError("connect to %s: %w", address, err)
	}
	return newConn(stream, transport, options), nil
}

// Serve accepts connections until ctx ends, and then returns nil, or until the listener is closed. It first closes
// the listener and every connection, and waits for their handlers.
//
// accept authorizes a client after its handshake, and may be called concurrently. Its error is sent to the client,
// with CodeDenied unless it has another code.
func Serve(ctx context.Context, listener net.Listener, config *tls.Config, accept func(tls.ConnectionState) (Options, error)) error {
	var connections sync.WaitGroup
	defer connections.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	closeListener := sync.OnceFunc(func() { _ = listener.Close() })
	defer closeListener()
	context.AfterFunc(ctx, closeListener)

	config = prepareConfig(config)
	handshakeSlots := make(chan struct{}, maxConcurrentHandshakes)
	for ctx.Err() == nil {
		socket, err := listener.Accept()
		if err != nil {
			if err := handleAcceptError(ctx, listener, err); err != nil {
				return err
			}
			continue
		}
		handshakeSlots <- struct{}{} // Every handshake ends promptly with ctx.
		connections.Go(func() {
			defer func() { <-handshakeSlots }()
			conn, err := acceptConn(ctx, socket, config, accept)
			if err != nil {
				slog.Debug("refused connection", "remote", socket.RemoteAddr(), "error", err)
				_ = socket.Close()
				return
			}
			if conn == nil {
				return
			}
			// A new goroutine, because the handshake has grown this one's stack.
			connections.Go(func() {
				defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
				conn.run()
			})
		})
	}
	return nil
}

// handleAcceptError returns an error only when the listener cannot recover.
func handleAcceptError(ctx context.Context, listener net.Listener, err error) error {
	if ctx.Err() != nil {
		return nil
	}
	if errors.Is(err, net.ErrClosed) {
		return fmt.Errorf("accept on %v: %w", listener.Addr(), err)
	}
	slog.Warn("accept failed", "address", listener.Addr(), "error", err)
	syncutil.Sleep(ctx, acceptRetryDelay)
	return nil
}

// acceptConn returns neither a connection nor an error after Options.TakeOver.
func acceptConn(ctx context.Context, socket net.Conn, config *tls.Config, accept func(tls.ConnectionState) (Options, error)) (*Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	transport := newTransport(socket)
	transport.isUnauthenticated = true
	stream := tls.Server(transport, config)
	if err := performHandshake(ctx, stream); err != nil {
		return nil, err
	}
	transport.isUnauthenticated = false
	options, err := accept(stream.ConnectionState())
	if err != nil {
		context.AfterFunc(ctx, func() { _ = socket.Close() })
		sendRefusal(stream, err)
		return nil, err
	}
	if options.TakeOver != nil {
		options.TakeOver(stream)
		return nil, nil
	}
	return newConn(stream, transport, options), nil
}

func sendRefusal(stream *tls.Conn, reason error) {
	code, text := GetCode(reason), truncateErrorText(reason.Error())
	if code == CodeInternal {
		code = CodeDenied
	}
	frame := append(append(appendFrameHeader(nil, frameRefuse, 0, 1+len(text)), byte(code)), text...)
	_ = stream.SetDeadline(time.Now().Add(refusalTimeout))
	if _, err := stream.Write(frame); err == nil {
		// Closing a socket with unread bytes resets it, which could discard the frame.
		_, _ = io.Copy(io.Discard, stream)
	}
}
