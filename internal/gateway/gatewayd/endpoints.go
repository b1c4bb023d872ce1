package gatewayd

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"path/filepath"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/selwyn-commons/holdfast/client/owner"
	"github.com/selwyn-commons/holdfast/internal/gateway"
	"github.com/selwyn-commons/holdfast/internal/gateway/api/httpapi"
	"github.com/selwyn-commons/holdfast/internal/gateway/api/httpserver"
	"github.com/selwyn-commons/holdfast/internal/gateway/api/s3api"
	"github.com/selwyn-commons/holdfast/internal/gateway/dashboard"
	"github.com/selwyn-commons/holdfast/internal/gateway/readproxy"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// endpoint is an HTTP server.
type endpoint struct {
	serve func() error
	// drain is nil for the server of other gateways.
	drain, shutdown func(context.Context) error
}

// wrapReads serves handler to other gateways, and returns the handler for clients. isProxied is an argument of
// readproxy.Proxy.Wrap, and isFileRead of readmeter.Meter.Wrap.
func (d *daemon) wrapReads(name readproxy.Endpoint, handler http.Handler, isProxied, isFileRead func(*http.Request) bool) http.Handler {
	d.proxiedReads.Handle(name, handler)
	return d.files.GetReadMeter().Wrap(d.proxy.Wrap(name, handler, isProxied), isFileRead)
}

func (d *daemon) newEndpoint(handler, refusalHandler http.Handler, tlsConfig *tls.Config, listener net.Listener) endpoint {
	server := httpserver.New(httpserver.Config{
		Handler: d.drain.wrapHandler(handler), RefusalHandler: d.drain.wrapHandler(refusalHandler), TLS: tlsConfig, Logger: d.config.Logger,
	})
	return endpoint{drain: server.Drain, shutdown: server.Shutdown, serve: func() error {
		if err := server.Serve(listener); err != nil {
			return fmt.Errorf("serve HTTP address: %w", err)
		}
		return nil
	}}
}

func (d *daemon) newHTTPHandler(files *gateway.Gateway, metrics *prometheus.Registry) *httpapi.Handler {
	d.peers.RegisterMetrics(metrics)
	return httpapi.NewHandler(httpapi.Config{
		Backend: httpapi.NewGatewayBackend(files), Keyring: d.keyring, CheckHealth: d.checkHealth, Metrics: metrics,
		Names: &httpapi.NamesConfig{
			Store: d.names, Files: files, S3Address: d.config.S3Address, PresignRead: s3api.PresignRead,
			CheckS3Host: func(host string) error { return s3api.CheckPathStyleHost(host, d.config.S3Domains) },
		},
		MaxFileBytes: d.config.MaxFileBytes, PublicRead: d.config.PublicRead, Logger: d.config.Logger,
		IsSlow: d.peers.IsSlow, GatewayID: owner.ComputeGatewayID(d.config.AdvertiseAddress), OpenSession: d.getSessionOpener(),
		DescribeCapacity: d.dashboard.DescribeCapacity,
	})
}

// getSessionOpener returns httpapi.Config.OpenSession. The cluster file's coordinators may have been replaced since the start.
func (d *daemon) getSessionOpener() func(*slog.Logger) httpapi.OperatorSession {
	if d.config.OpenSession == nil {
		return nil
	}
	return func(logger *slog.Logger) httpapi.OperatorSession {
		clusterFile := *d.config.Cluster
		clusterFile.CoordinatorAddresses = d.cluster.GetDirectory().GetCoordinatorAddresses()
		return d.config.OpenSession(&clusterFile, logger)
	}
}

func (d *daemon) newDashboard(files *gateway.Gateway, tlsConfig *tls.Config) *dashboard.Dashboard {
	getState := func() *wire.GatewayStatus {
		return &wire.GatewayStatus{IsReady: d.checkHealth() == nil, IsSlow: d.peers.IsSlow(), CertificateExpiryMs: getCertificateExpiryMs(tlsConfig)}
	}
	return dashboard.New(dashboard.Config{
		Cluster: d.cluster, GetGateway: d.getGateway, GetCoordinator: func(address string) link.Caller { return d.pool.Get(address) },
		Keyring: d.keyring, GetReadTotals: files.GetReadTotals, GetState: getState,
		ListLoaders: files.ListMonitoringOwners,
		SamplesPath: filepath.Join(d.config.DataDirectory, "samples.json"), Logger: d.config.Logger,
	})
}

func (d *daemon) newS3Handler(files *gateway.Gateway, metrics prometheus.Registerer) *s3api.Handler {
	return s3api.NewHandler(s3api.Config{
		Domains: d.config.S3Domains,
		Names:   d.names, Files: files, Keyring: d.keyring, MaxFileBytes: d.config.MaxFileBytes, PublicRead: d.config.PublicRead,
		Metrics: metrics, Logger: d.config.Logger,
	})
}
