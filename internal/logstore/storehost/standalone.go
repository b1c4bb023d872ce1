package storehost

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/sync/errgroup"

	"github.com/selwyn-commons/holdfast/internal/base/fsutil"
	"github.com/selwyn-commons/holdfast/internal/base/memorybudget"
	"github.com/selwyn-commons/holdfast/internal/logstore/logstatus"
	"github.com/selwyn-commons/holdfast/internal/protocol/identity"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const metricsHeaderTimeout = 10 * time.Second

// StandaloneConfig describes a process that runs only a store.
type StandaloneConfig struct {
	Config
	ListenAddress string
	// MetricsAddress, if not empty, serves /metrics and /healthz.
	MetricsAddress string
}

// Run serves until ctx ends.
func Run(ctx context.Context, config StandaloneConfig) (err error) {
	unlock, err := fsutil.LockDirectory(config.DataDirectory)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, unlock()) }()
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", config.ListenAddress)
	if err != nil {
		return fmt.Errorf("link address: %w", err)
	}
	defer listener.Close()
	authority, mux := identity.NewAuthority(config.Cluster.Key), link.NewMux()
	pool := link.NewPool(authority.NewClientTLS())
	defer pool.Close()
	config.isStandalone = true
	h, err := Start(config.Config, pool, mux)
	if err != nil {
		return err
	}
	defer h.Close()
	wire.AnnounceCoordinators.Handle(mux, func(_ context.Context, request *wire.AnnounceCoordinatorsRequest) (*wire.Empty, error) {
		h.AddCoordinators(request.CoordinatorAddresses)
		return &wire.Empty{}, nil
	})
	config.Logger.Info("log store is listening", "address", listener.Addr().String())
	group, groupCtx := errgroup.WithContext(ctx)
	group.Go(func() error {
		return link.Serve(groupCtx, listener, authority.NewServerTLS(), func(state tls.ConnectionState) (link.Options, error) {
			principal, err := authority.Identify(state)
			if err == nil && principal.Role != identity.RoleServer {
				err = link.Errorf(link.CodeDenied, "a log store accepts only the archive's servers; peers connect to gateways")
			}
			return link.Options{Handler: mux}, err
		})
	})
	if config.MetricsAddress != "" {
		group.Go(func() error { return h.serveMetrics(groupCtx, config.MetricsAddress, config.Memory) })
	}
	if err := group.Wait(); ctx.Err() == nil {
		return err
	}
	return nil
}

func (h *Host) serveMetrics(ctx context.Context, address string, budget memorybudget.Budget) error {
	registry := prometheus.NewRegistry()
	registry.MustRegister(budget.NewCollector(memorybudget.ComputeRequiredBytes))
	registry.MustRegister(h, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
	mux.HandleFunc("GET /healthz", func(writer http.ResponseWriter, request *http.Request) {
		if err := h.checkHealth(request.Context()); err != nil {
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		}
	})
	server := &http.Server{Addr: address, Handler: mux, ReadHeaderTimeout: metricsHeaderTimeout}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	return fmt.Errorf("metrics address: %w", server.ListenAndServe())
}

// checkHealth returns nil if every leader that uses the store can count on it, so that another store may be stopped.
func (h *Host) checkHealth(ctx context.Context) error {
	if fault := h.GetFault(); fault != nil {
		return fmt.Errorf("the log store has failed: %w", fault)
	}
	h.mutex.Lock()
	addresses := slices.Clone(h.coordinatorAddresses)
	h.mutex.Unlock()
	progress := logstatus.CollectViews(ctx, h.pool.Get, addresses).GetStoreProgress(h.config.AdvertiseAddress)
	switch {
	case progress.LaggingCount > 0:
		return fmt.Errorf("the log store is catching up in %d groups", progress.LaggingCount)
	case !progress.HasAllLeaders:
		return errors.New("the leader of a group does not answer, so the log store may lack entries")
	}
	return nil
}
