package gatewayd

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/selwyn-commons/holdfast/internal/base/fsutil"
)

const certificateReloadInterval = time.Minute

// certificateLoader rereads the HTTPS certificate periodically, so that a renewal needs no restart.
type certificateLoader struct {
	certificateFile, keyFile string
	logger                   *slog.Logger

	mutex       sync.Mutex
	certificate *tls.Certificate
	loadTime    time.Time
}

// newTLSConfig returns nil when config names no certificate.
func newTLSConfig(config Config) (*tls.Config, error) {
	if config.TLSCertificateFile == "" && config.TLSKeyFile == "" {
		return nil, nil
	}
	loader := &certificateLoader{certificateFile: config.TLSCertificateFile, keyFile: config.TLSKeyFile, logger: config.Logger}
	if err := loader.loadCertificate(); err != nil {
		return nil, err
	}
	return &tls.Config{MinVersion: tls.VersionTLS12, GetCertificate: loader.getCertificate}, nil
}

// loadKeyPair is tls.LoadX509KeyPair for files that an editor may have saved with a byte order mark.
func loadKeyPair(certificateFile, keyFile string) (tls.Certificate, error) {
	chain, chainErr := fsutil.ReadTextFile(certificateFile)
	key, keyErr := fsutil.ReadTextFile(keyFile)
	if err := errors.Join(chainErr, keyErr); err != nil {
		return tls.Certificate{}, err
	}
	// A concatenation of such files has further marks, each of which would hide the certificate after it.
	byteOrderMark := []byte("\ufeff")
	return tls.X509KeyPair(bytes.ReplaceAll(chain, byteOrderMark, nil), bytes.ReplaceAll(key, byteOrderMark, nil))
}

func (l *certificateLoader) loadCertificate() error {
	l.loadTime = time.Now()
	certificate, err := loadKeyPair(l.certificateFile, l.keyFile)
	if err != nil {
		return fmt.Errorf("load TLS certificate file %q and key file %q: %w", l.certificateFile, l.keyFile, err)
	}
	l.certificate = &certificate
	if expiryTime := certificate.Leaf.NotAfter; l.loadTime.After(expiryTime) {
		l.logger.Error("the TLS certificate has expired", "file", l.certificateFile, "expiry_time", expiryTime)
	}
	return nil
}

func (l *certificateLoader) getCertificate(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if time.Since(l.loadTime) >= certificateReloadInterval {
		if err := l.loadCertificate(); err != nil {
			l.logger.Warn("keeping the previous TLS certificate", "error", err)
		}
	}
	return l.certificate, nil
}

// getCertificateExpiryMs returns the Unix time at which the served certificate expires, or 0 if tlsConfig is nil.
func getCertificateExpiryMs(tlsConfig *tls.Config) int64 {
	if tlsConfig == nil {
		return 0
	}
	certificate, _ := tlsConfig.GetCertificate(nil) // A certificateLoader always has one.
	return certificate.Leaf.NotAfter.UnixMilli()
}

func newCertificateGauge(tlsConfig *tls.Config) prometheus.Collector {
	return prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "holdfast_gateway_certificate_expiry_timestamp_seconds", Help: "Unix time at which the HTTPS certificate expires; 0 without one.",
	}, func() float64 { return float64(getCertificateExpiryMs(tlsConfig)) / 1000 })
}
