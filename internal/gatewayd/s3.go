package gatewayd

import (
	"fmt"
	"net"
	"net/http"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/selwyn-commons/holdfast/internal/gateway"
	"github.com/selwyn-commons/holdfast/internal/httpapi"
	"github.com/selwyn-commons/holdfast/internal/s3api"
)

// endpoint is an HTTP server with its listener.
type endpoint struct {
	server   *http.Server
	listener net.Listener
}

// listenS3 opens the S3 endpoint. The caller sets its server's TLSConfig and closes its listener.
func (d *daemon) listenS3(files *gateway.Gateway, metrics prometheus.Registerer) (endpoint, error) {
	listener, err := net.Listen("tcp", d.config.S3Address)
	if err != nil {
		return endpoint{}, fmt.Errorf("S3 address: %w", err)
	}
	handler := s3api.NewHandler(s3api.Config{
		Names: d.names, Files: files, Keyring: d.keyring, MaxFileBytes: d.config.MaxFileBytes, PublicRead: d.config.PublicRead,
		Metrics: metrics, Logger: d.config.Logger,
	})
	return endpoint{httpapi.NewLimitedServer(handler, d.config.Logger), listener}, nil
}
