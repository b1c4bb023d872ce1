package tlsrecord

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
)

const testTimeout = time.Minute

func newConfigs(t *testing.T) (server, client *tls.Config) {
	source := httptest.NewTLSServer(nil)
	t.Cleanup(source.Close)
	roots := source.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs
	return &tls.Config{Certificates: source.TLS.Certificates}, &tls.Config{RootCAs: roots, ServerName: "example.com"}
}

func listen(t *testing.T) *net.TCPListener {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	testutil.RequireNoError(t, listener.SetDeadline(time.Now().Add(testTimeout)))
	return listener
}

func prepareSocket(t *testing.T, socket net.Conn, err error) net.Conn {
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { _ = socket.Close() })
	testutil.RequireNoError(t, socket.SetDeadline(time.Now().Add(testTimeout)))
	return socket
}

func acceptSocket(t *testing.T, listener net.Listener) net.Conn {
	socket, err := listener.Accept()
	return prepareSocket(t, socket, err)
}

func connectSockets(t *testing.T) (local, remote net.Conn) {
	listener := listen(t)
	socket, err := net.Dial("tcp", listener.Addr().String())
	return prepareSocket(t, socket, err), acceptSocket(t, listener)
}

func finishHandshake(t *testing.T, handshake *Handshake) Conn {
	testutil.RequireNoError(t, handshake.HandshakeContext(t.Context()))
	conn, err := handshake.TakeConn()
	testutil.RequireNoError(t, err)
	return conn
}

// requireEcho has crypto/tls send data as soon as its handshake has ended, and compares what handshake's Conn returns.
func requireEcho(t *testing.T, handshake *Handshake, standard *tls.Conn) {
	t.Helper()
	expected, result := generateBytes(3*MaxWriteSize+5), make(chan error, 1)
	go func() {
		_, writeErr := standard.Write(expected)
		closeErr := standard.CloseWrite()
		echoed, readErr := io.ReadAll(standard)
		if !bytes.Equal(echoed, expected) {
			readErr = fmt.Errorf("crypto/tls read %d other bytes; error: %w", len(echoed), readErr)
		}
		result <- errors.Join(writeErr, closeErr, readErr)
	}()
	conn := finishHandshake(t, handshake)
	data, err := io.ReadAll(conn)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, conn.WriteBatch(func(output io.Writer) (err error) {
		for size := 1; len(data) > 0 && err == nil; size *= 3 {
			_, err = output.Write(data[:min(size, len(data))])
			data = data[min(size, len(data)):]
		}
		return err
	}))
	// The socket stays open, so only the alert can end the remote side's read.
	testutil.RequireNoError(t, conn.CloseWrite())
	testutil.RequireNoError(t, <-result)
	if _, err := conn.Write([]byte{1}); err == nil {
		t.Error("Write succeeded after CloseWrite")
	}
}

// readerSocket replaces the reads of a socket.
type readerSocket struct {
	net.Conn
	reader io.Reader
}

func (s readerSocket) Read(buffer []byte) (int, error) { return s.reader.Read(buffer) }

// mergingSocket sends a client's second flight in one write with its first data.
type mergingSocket struct {
	net.Conn
	writeCount int
	held       []byte
}

func (s *mergingSocket) Write(data []byte) (int, error) {
	s.held = append(s.held, data...)
	if s.writeCount++; s.writeCount == 2 {
		return len(data), nil
	}
	_, err := s.Conn.Write(s.held)
	s.held = nil
	return len(data), err
}

func TestServerTalksToStandardClient(t *testing.T) {
	for _, version := range []uint16{tls.VersionTLS12, tls.VersionTLS13} {
		for _, clientAuth := range []tls.ClientAuthType{tls.NoClientCert, tls.RequestClientCert} {
			serverConfig, clientConfig := newConfigs(t)
			serverConfig.ClientAuth, clientConfig.MaxVersion, clientConfig.ClientSessionCache = clientAuth, version, tls.NewLRUClientSessionCache(1)
			for round := range 3 {
				local, remote := connectSockets(t)
				if round == 1 {
					local = readerSocket{local, iotest.OneByteReader(bufio.NewReader(local))}
				} else if version == tls.VersionTLS13 {
					remote = &mergingSocket{Conn: remote}
				}
				client := tls.Client(remote, clientConfig)
				requireEcho(t, NewServerHandshake(local, serverConfig), client)
				if state := client.ConnectionState(); state.Version != version || state.DidResume != (round > 0) {
					t.Errorf("connection %d has version %x, resumed: %v; expected version %x, and resumption after the first", round, state.Version, state.DidResume, version)
				}
			}
		}
	}
}

func TestClientTalksToStandardServer(t *testing.T) {
	serverConfig, clientConfig := newConfigs(t)
	clientConfig.ClientSessionCache = tls.NewLRUClientSessionCache(1)
	local, remote := connectSockets(t)
	requireEcho(t, NewClientHandshake(local, clientConfig), tls.Server(remote, serverConfig))
}

// connectPair returns a server's handshake and its Conn, and a client of crypto/tls.
func connectPair(t *testing.T) (*Handshake, Conn, *tls.Conn) {
	serverConfig, clientConfig := newConfigs(t)
	local, remote := connectSockets(t)
	handshake, client, result := NewServerHandshake(local, serverConfig), tls.Client(remote, clientConfig), make(chan error, 1)
	go func() { result <- client.HandshakeContext(t.Context()) }()
	conn := finishHandshake(t, handshake)
	testutil.RequireNoError(t, <-result)
	return handshake, conn, client
}

func TestKeysAreTakenOnce(t *testing.T) {
	handshake, _, _ := connectPair(t)
	if _, _, err := handshake.TakeRecords(nil); err == nil {
		t.Error("TakeRecords succeeded after TakeConn")
	}
	serverConfig, _ := newConfigs(t)
	if _, err := NewServerHandshake(nil, serverConfig).TakeConn(); err == nil {
		t.Error("TakeConn succeeded before the handshake")
	}
}

func TestTimeoutEndsWritingButNotReading(t *testing.T) {
	_, conn, client := connectPair(t)
	testutil.RequireNoError(t, conn.SetDeadline(time.Unix(1, 0)))
	buffer := []byte("data")
	_, readErr := conn.Read(buffer)
	if _, writeErr := conn.Write(buffer); !errors.Is(readErr, os.ErrDeadlineExceeded) || !errors.Is(writeErr, os.ErrDeadlineExceeded) {
		t.Fatalf("Read returned %v and Write %v; expected timeouts", readErr, writeErr)
	}
	testutil.RequireNoError(t, conn.SetDeadline(time.Now().Add(testTimeout)))
	if _, err := conn.Write(buffer); err == nil {
		t.Error("Write succeeded after a lost record")
	}
	_, err := client.Write([]byte("next"))
	testutil.RequireNoError(t, err)
	if _, err := io.ReadFull(conn, buffer); err != nil || string(buffer) != "next" {
		t.Errorf("read %q with error %v after a timeout", buffer, err)
	}
}

func TestForgedRecordClosesConnection(t *testing.T) {
	_, conn, client := connectPair(t)
	_, err := client.NetConn().Write(sealPlaintexts("a\x17")[0])
	testutil.RequireNoError(t, err)
	_, readErr := conn.Read(make([]byte, 1))
	if _, writeErr := conn.Write([]byte{1}); !errors.Is(readErr, ErrInvalidRecord) || !errors.Is(writeErr, net.ErrClosed) {
		t.Errorf("Read returned %v and then Write %v; expected an invalid record and a closed connection", readErr, writeErr)
	}
}

func TestCloseInterruptsWrite(t *testing.T) {
	_, conn, client := connectPair(t)
	result := make(chan error, 1)
	go func() { _, err := conn.Write(make([]byte, 128<<20)); result <- err }()
	_, err := client.Read(make([]byte, 1))
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, conn.Close())
	if err := <-result; !errors.Is(err, net.ErrClosed) {
		t.Errorf("Write returned %v; expected a closed connection", err)
	}
}

// A client of crypto/tls can neither select a cipher suite nor request a key update.
func TestServerTalksToOpenSSL(t *testing.T) {
	if version, err := exec.Command("openssl", "version").Output(); err != nil || !bytes.HasPrefix(version, []byte("OpenSSL")) {
		testutil.ReportMissingPrerequisite(t, "the test needs OpenSSL on PATH")
	}
	serverConfig, _ := newConfigs(t)
	for suiteID := range cipherSuites {
		t.Run(tls.CipherSuiteName(suiteID), func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
			defer cancel()
			listener := listen(t)
			command := exec.CommandContext(ctx, "openssl", "s_client", "-connect", listener.Addr().String(), "-ciphersuites", tls.CipherSuiteName(suiteID), "-brief", "-record_padding", "512")
			input, inputErr := command.StdinPipe()
			output, outputErr := command.StdoutPipe()
			messages, messagesErr := command.StderrPipe()
			testutil.RequireNoError(t, errors.Join(inputErr, outputErr, messagesErr, command.Start()))
			defer func() { cancel(); _ = command.Wait() }()
			conn := finishHandshake(t, NewServerHandshake(acceptSocket(t, listener), serverConfig))
			exchangeLine := func(line string) {
				for _, direction := range []struct {
					io.Writer
					io.Reader
				}{{input, conn}, {conn, output}} {
					_, err := io.WriteString(direction, line)
					testutil.RequireNoError(t, err)
					received := make([]byte, len(line))
					if _, err := io.ReadFull(direction, received); err != nil || string(received) != line {
						t.Fatalf("received %q with error %v; expected %q", received, err, line)
					}
				}
			}
			exchangeLine("before the update\n")
			key := &conn.(*recordConn).writer.sealer.key
			firstSecret := key.secret
			// This command of s_client updates its key, and requests the same.
			_, err := io.WriteString(input, "K\n")
			testutil.RequireNoError(t, err)
			for lines := bufio.NewScanner(messages); !strings.Contains(lines.Text(), "KEYUPDATE"); {
				if !lines.Scan() {
					t.Fatal("s_client ended without a key update")
				}
			}
			if exchangeLine("after the update\n"); bytes.Equal(key.secret, firstSecret) || conn.ConnectionState().CipherSuite != suiteID {
				t.Errorf("the server kept its key, or negotiated suite %x", conn.ConnectionState().CipherSuite)
			}
		})
	}
}
