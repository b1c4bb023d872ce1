package gatewayd

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"log/slog"
	"math/big"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
)

func generateCertificate(t *testing.T, serialNumber int64) (certificate, key *pem.Block) {
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	testutil.RequireNoError(t, err)
	template := &x509.Certificate{SerialNumber: big.NewInt(serialNumber), NotAfter: time.Unix(serialNumber, 0)}
	certificateBytes, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, privateKey)
	testutil.RequireNoError(t, err)
	keyBytes, err := x509.MarshalPKCS8PrivateKey(privateKey)
	testutil.RequireNoError(t, err)
	return &pem.Block{Type: "CERTIFICATE", Bytes: certificateBytes}, &pem.Block{Type: "PRIVATE KEY", Bytes: keyBytes}
}

func TestRenewedCertificateTakesEffectWithinOneMinute(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory := t.TempDir()
		config := Config{
			TLSCertificateFile: filepath.Join(directory, "certificate.pem"), TLSKeyFile: filepath.Join(directory, "key.pem"),
			Logger: slog.New(slog.DiscardHandler),
		}
		writeBlock := func(path string, block *pem.Block) {
			testutil.RequireNoError(t, os.WriteFile(path, pem.EncodeToMemory(block), 0o600))
		}
		certificate, key := generateCertificate(t, 1)
		writeBlock(config.TLSCertificateFile, certificate)
		writeBlock(config.TLSKeyFile, key)
		tlsConfig, err := newTLSConfig(config)
		testutil.RequireNoError(t, err)
		expectSerialNumberAfterOneMinute := func(expected int64) {
			t.Helper()
			time.Sleep(time.Minute)
			served, err := tlsConfig.GetCertificate(&tls.ClientHelloInfo{})
			testutil.RequireNoError(t, err)
			if actual := served.Leaf.SerialNumber.Int64(); actual != expected {
				t.Errorf("the served certificate has serial number %d; expected %d", actual, expected)
			}
			if actual := getCertificateExpiryMs(tlsConfig); actual != 1000*expected {
				t.Errorf("the reported expiry is %d ms; expected %d", actual, 1000*expected)
			}
		}
		// Until both files are replaced they do not match, and the previous certificate stays in use.
		certificate, key = generateCertificate(t, 2)
		writeBlock(config.TLSCertificateFile, certificate)
		expectSerialNumberAfterOneMinute(1)
		writeBlock(config.TLSKeyFile, key)
		expectSerialNumberAfterOneMinute(2)
	})
}

func TestCertificatesWithByteOrderMarksLoad(t *testing.T) {
	leaf, key := generateCertificate(t, 1)
	intermediate, _ := generateCertificate(t, 2)
	encodeBlock := func(block *pem.Block) string {
		return "\ufeff" + strings.ReplaceAll(string(pem.EncodeToMemory(block)), "\n", "\r\n")
	}
	chainPath, keyPath := filepath.Join(t.TempDir(), "chain.pem"), filepath.Join(t.TempDir(), "key.pem")
	testutil.RequireNoError(t, os.WriteFile(chainPath, []byte(encodeBlock(leaf)+encodeBlock(intermediate)), 0o600))
	testutil.RequireNoError(t, os.WriteFile(keyPath, []byte(encodeBlock(key)), 0o600))
	if certificate, err := loadKeyPair(chainPath, keyPath); err != nil || len(certificate.Certificate) != 2 {
		t.Errorf("loadKeyPair returned %d certificates and %v; expected 2", len(certificate.Certificate), err)
	}
}
