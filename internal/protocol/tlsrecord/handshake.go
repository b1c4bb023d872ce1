package tlsrecord

import (
	"bytes"
	"crypto/tls"
	"encoding/hex"
	"fmt"
	"net"
	"slices"
)

// handshakeReadSize holds the usual flights of a handshake.
const handshakeReadSize = 4 << 10

// Handshake is a connection of crypto/tls up to the end of its handshake. After HandshakeContext has succeeded, one call
// of TakeRecords or TakeConn continues the connection. Its Read and Write must not be used.
type Handshake struct {
	*tls.Conn
	socket *handshakeSocket
	// The labels name this side's secrets in the key log.
	readLabel, writeLabel string
}

const clientLabel, serverLabel = "CLIENT_TRAFFIC_SECRET_0", "SERVER_TRAFFIC_SECRET_0"

// NewServerHandshake is tls.Server. The connections that share config share its keys for session tickets.
func NewServerHandshake(socket net.Conn, config *tls.Config) *Handshake {
	observed, own := observeHandshake(socket, config)
	own.WrapSession, own.UnwrapSession = config.EncryptTicket, config.DecryptTicket
	return &Handshake{Conn: tls.Server(observed, own), socket: observed, readLabel: clientLabel, writeLabel: serverLabel}
}

// NewClientHandshake is tls.Client, without session tickets.
func NewClientHandshake(socket net.Conn, config *tls.Config) *Handshake {
	observed, own := observeHandshake(socket, config)
	own.SessionTicketsDisabled = true
	return &Handshake{Conn: tls.Client(observed, own), socket: observed, readLabel: serverLabel, writeLabel: clientLabel}
}

// GetSocket returns the socket of a Handshake's Conn.
func GetSocket(conn *tls.Conn) net.Conn { return conn.NetConn().(*handshakeSocket).Conn }

func observeHandshake(socket net.Conn, config *tls.Config) (*handshakeSocket, *tls.Config) {
	observed, own := &handshakeSocket{Conn: socket}, config.Clone()
	own.KeyLogWriter = &observed.keyLog
	return observed, own
}

// TakeRecords returns both directions of a connection that has negotiated TLS 1.3. source reads the socket.
func (h *Handshake) TakeRecords(source Source) (*Reader, *Sealer, error) {
	state, socket := h.ConnectionState(), h.socket
	suite, readSecret, writeSecret := cipherSuites[state.CipherSuite], socket.findSecret(h.readLabel), socket.findSecret(h.writeLabel)
	if !state.HandshakeComplete || suite == nil || readSecret == nil || writeSecret == nil {
		return nil, nil, fmt.Errorf("the handshake with %s and %s has no keys of TLS 1.3", tls.VersionName(state.Version), tls.CipherSuiteName(state.CipherSuite))
	}
	sealer := &Sealer{key: suite.deriveKey(writeSecret)}
	// A server's handshake may end with session tickets under this key. Opening them skips their sequence numbers.
	for sent := socket.sent; len(sent) > 0; sent = sent[getRecordSize(sent):] {
		_, _ = sealer.key.openRecord(nil, sent[:getRecordSize(sent)])
	}
	reader := &Reader{source: source, key: suite.deriveKey(readSecret), chunk: socket.unread, isUpdateRequested: &sealer.isUpdateRequested}
	// A second call would reuse nonces, and so would a write by crypto/tls.
	*socket = handshakeSocket{}
	return reader, sealer, nil
}

// handshakeSocket gives crypto/tls no byte beyond the record that it needs, and keeps what TakeRecords needs.
type handshakeSocket struct {
	net.Conn
	// keyLog has the format of SSLKEYLOGFILE. It never leaves this package.
	keyLog bytes.Buffer
	// recordRest counts the bytes of the current record that crypto/tls has yet to read. unread starts with them.
	sent, unread []byte
	recordRest   int
	// isTransparent is set once crypto/tls keeps the connection.
	isTransparent bool
}

func (s *handshakeSocket) Read(buffer []byte) (int, error) {
	if s.isTransparent && len(s.unread) == 0 {
		return s.Conn.Read(buffer)
	}
	for len(s.unread) == 0 || s.recordRest == 0 && len(s.unread) < headerSize && !s.isTransparent {
		s.unread = slices.Grow(s.unread, handshakeReadSize)
		count, err := s.Conn.Read(s.unread[len(s.unread):cap(s.unread)])
		if s.unread = s.unread[:len(s.unread)+count]; count == 0 && err != nil {
			return 0, err
		}
	}
	if s.recordRest == 0 {
		s.recordRest = getRecordSize(s.unread)
	}
	count := copy(buffer, s.unread[:min(len(s.unread), s.recordRest)])
	s.unread, s.recordRest = s.unread[count:], s.recordRest-count
	return count, nil
}

func (s *handshakeSocket) Write(records []byte) (int, error) {
	if !s.isTransparent {
		s.sent = append(s.sent, records...)
	}
	return s.Conn.Write(records)
}

// findSecret returns nil if the key log has no line with label.
func (s *handshakeSocket) findSecret(label string) []byte {
	for line := range bytes.Lines(s.keyLog.Bytes()) {
		if fields := bytes.Fields(line); len(fields) == 3 && string(fields[0]) == label {
			if secret, err := hex.AppendDecode(nil, fields[2]); err == nil {
				return secret
			}
		}
	}
	return nil
}
