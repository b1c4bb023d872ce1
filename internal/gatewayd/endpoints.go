package gatewayd

import (
	"errors"
	"fmt"
	"net"
	"net/http"
	"path/filepath"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/selwyn-commons/holdfast/internal/dashboard"
	"github.com/selwyn-commons/holdfast/internal/gateway"
	"github.com/selwyn-commons/holdfast/internal/httpapi"
	"github.com/selwyn-commons/holdfast/internal/link"
	"github.com/selwyn-commons/holdfast/internal/s3api"
)

// endpoint is an HTTP server with its listener.
type endpoint struct {
	server   *http.Server
	listener net.Listener
}

// newHTTPServer returns the server of the HTTP API and the dashboard. The caller sets its TLSConfig.
func (d *daemon) newHTTPServer(files *gateway.Gateway, metrics *prometheus.Registry) *http.Server {
	server := httpapi.NewServer(httpapi.NewHandler(httpapi.Config{
		Backend: httpapi.NewGatewayBackend(files), Keyring: d.keyring, IsReady: d.isReady.Load, Metrics: metrics,
		Names:        &httpapi.NamesConfig{Store: d.names, Files: files, S3Address: d.config.S3Address, PresignRead: s3api.PresignRead},
		MaxFileBytes: d.config.MaxFileBytes, PublicRead: d.config.PublicRead, Logger: d.config.Logger,
	}))
	server.Handler = d.dashboard.Wrap(server.Handler)
	return server
}

func (d *daemon) newDashboard(pool *link.Pool) *dashboard.Dashboard {
	return dashboard.New(dashboard.Config{
		Cluster: d.cluster, GetGateway: func(address string) link.Caller { return pool.Get(address) }, Keyring: d.keyring,
		SamplesPath: filepath.Join(d.config.DataDirectory, "samples.json"), Logger: d.config.Logger,
	})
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

func serveHTTP(server *http.Server, listener net.Listener) (err error) {
	listener = httpapi.NewListener(listener)
	if server.TLSConfig != nil {
		err = server.ServeTLS(listener, "", "")
	} else {
		err = server.Serve(listener)
	}
	if errors.Is(err, http.ErrServerClosed) {
		return nil
	}
	return fmt.Errorf("serve HTTP address: %w", err)
}
