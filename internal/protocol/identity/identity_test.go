package identity

import (
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"io"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
)

const day = 24 * time.Hour

func newTestAuthority(seed byte, clockOffset time.Duration) *Authority {
	authority := NewAuthority(crypt.Key{seed})
	authority.now = func() time.Time { return time.Now().Add(clockOffset) }
	return authority
}

func enrolPeer(t *testing.T, issuer *Authority) (ed25519.PrivateKey, []byte) {
	publicKey, privateKey, _ := ed25519.GenerateKey(nil)
	certificate, err := issuer.IssuePeerCertificate(1<<63+5, 6, publicKey)
	if err != nil {
		t.Fatal(err)
	}
	return privateKey, certificate
}

// identifyClient performs a handshake and returns the server's view of the client, or either side's error.
func identifyClient(t *testing.T, authority *Authority, serverConfig, clientConfig *tls.Config) (Principal, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	clientResult := make(chan error)
	go func() {
		client, err := tls.Dial("tcp", listener.Addr().String(), clientConfig)
		if err == nil {
			_, _ = io.Copy(io.Discard, client)
			_ = client.Close()
		}
		clientResult <- err
	}()
	socket, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	server := tls.Server(socket, serverConfig)
	err = server.Handshake()
	_ = server.Close()
	if err := errors.Join(<-clientResult, err); err != nil {
		return Principal{}, err
	}
	return authority.Identify(server.ConnectionState())
}

func TestIdentify(t *testing.T) {
	authority := newTestAuthority(1, 0)
	newPeerConfig := func(issuer *Authority) *tls.Config {
		privateKey, certificate := enrolPeer(t, issuer)
		return NewPeerTLS(authority.GetPublicKey(), privateKey, certificate)
	}
	otherKey, _ := enrolPeer(t, authority)
	_, certificate := enrolPeer(t, authority)
	peer := Principal{Role: RolePeer, PeerID: 1<<63 + 5, InvitationID: 6}
	renewingPeer := peer
	renewingPeer.NeedsRenewal = true
	if parsed, err := ParsePeerCertificate(certificate); err != nil || parsed != peer {
		t.Errorf("ParsePeerCertificate returned %+v, %v", parsed, err)
	}
	for name, test := range map[string]struct {
		client        *tls.Config
		expected      Principal
		expectedError string
	}{
		"server":                {client: authority.NewClientTLS(), expected: Principal{Role: RoleServer}},
		"enrolling peer":        {client: NewPeerTLS(authority.GetPublicKey(), otherKey, nil)},
		"peer after 121 days":   {client: newPeerConfig(newTestAuthority(1, -121*day)), expected: peer},
		"peer after 122 days":   {client: newPeerConfig(newTestAuthority(1, -122*day)), expected: renewingPeer},
		"peer after five years": {client: newPeerConfig(newTestAuthority(1, -5*365*day)), expected: renewingPeer},
		"foreign peer":          {client: newPeerConfig(newTestAuthority(2, 0)), expectedError: "another cluster"},
		"foreign server":        {client: newTestAuthority(2, 0).NewClientTLS(), expectedError: "another cluster"},
		"expired server":        {client: newTestAuthority(1, -31*day).NewClientTLS(), expectedError: "expired"},
		"mismatched key":        {client: NewPeerTLS(authority.GetPublicKey(), otherKey, certificate), expectedError: "signature"},
		"missing CA key":        {client: NewPeerTLS(nil, otherKey, nil), expectedError: "CA public key"},
	} {
		actual, err := identifyClient(t, authority, authority.NewServerTLS(), test.client)
		if actual != test.expected || (err == nil) != (test.expectedError == "") || err != nil && !strings.Contains(err.Error(), test.expectedError) {
			t.Errorf("%s: got %+v, %v; expected %+v, %q", name, actual, err, test.expected, test.expectedError)
		}
	}
}

func TestPeerCertificateCannotServe(t *testing.T) {
	authority := newTestAuthority(1, 0)
	privateKey, certificate := enrolPeer(t, authority)
	server := &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: privateKey}}}
	for _, client := range []*tls.Config{authority.NewClientTLS(), NewPeerTLS(authority.GetPublicKey(), privateKey, nil)} {
		if _, err := identifyClient(t, authority, server, client); err == nil || !strings.Contains(err.Error(), "role peer") {
			t.Errorf("handshake returned %v", err)
		}
	}
}

func TestServerCertificateIsRenewedAndPeerClockIsIgnored(t *testing.T) {
	authority := newTestAuthority(1, 0)
	server, client := authority.NewServerTLS(), authority.NewClientTLS()
	for _, offset := range []time.Duration{0, 400 * day, -400 * day} {
		authority.now = func() time.Time { return time.Now().Add(offset) }
		for _, config := range []*tls.Config{client, NewPeerTLS(authority.GetPublicKey(), nil, nil)} {
			if _, err := identifyClient(t, authority, server, config); err != nil {
				t.Errorf("clock offset %v: %v", offset, err)
			}
		}
	}
}

func TestPeerID(t *testing.T) {
	derive := newTestAuthority(1, 0).DerivePeerID
	if derive("ada", []byte{1}) != derive("ada", []byte{2}) || derive("", []byte{1}) == derive("", []byte{2}) || derive("ada", nil) == derive("", []byte("ada")) {
		t.Error("expected the ID to depend on the name if there is one, and otherwise on the key")
	}
}

func TestClusterFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "cluster.json")
	if _, err := LoadClusterFile(path); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("missing file returned %v", err)
	}
	expected := &ClusterFile{Version: 1, Key: crypt.NewKey(), CoordinatorAddresses: []string{"a:1"}, Initialized: true}
	if err := expected.Save(path); err != nil {
		t.Fatal(err)
	}
	if actual, err := LoadClusterFile(path); err != nil || !reflect.DeepEqual(actual, expected) {
		t.Errorf("loaded %+v, %v", actual, err)
	}
	for content, expectedError := range map[string]string{
		`{`: "parse", `{"version":2}`: "version 2", `{"version":1}`: "no key", `{"version":1,"key":"ab"}`: "2 characters",
	} {
		if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := LoadClusterFile(path); err == nil || !strings.Contains(err.Error(), expectedError) {
			t.Errorf("content %s returned %v; expected %q", content, err, expectedError)
		}
	}
}
