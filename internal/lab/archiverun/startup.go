package archiverun

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"time"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/base/httpfetch"
	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/cli/operator"
	"github.com/selwyn-commons/holdfast/internal/logstore"
	"github.com/selwyn-commons/holdfast/internal/logstore/logstorepb"
	"github.com/selwyn-commons/holdfast/internal/protocol/identity"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
)

const (
	pollInterval     = 250 * time.Millisecond
	checkTimeout     = 30 * time.Second
	progressInterval = 20 * time.Second
	refillTimeout    = time.Hour
)

// waitUntil calls check until it returns nil, and logs its error at times.
func waitUntil(ctx context.Context, logger *slog.Logger, check func(context.Context) error) error {
	for logTime := time.Now(); ; {
		checkContext, cancel := context.WithTimeout(ctx, checkTimeout)
		err := check(checkContext)
		cancel()
		if err == nil {
			return nil
		}
		if !syncutil.Sleep(ctx, pollInterval) {
			return fmt.Errorf("%w; the last check found: %v", context.Cause(ctx), err)
		}
		if time.Since(logTime) >= progressInterval {
			logger.Info("waiting", "reason", fmt.Sprintf("%.300s", err))
			logTime = time.Now()
		}
	}
}

// startCatalog refills the log stores once every server runs, so that the groups choose among all stores.
func (s *supervisor) startCatalog(ctx context.Context, node Node) error {
	p := s.Plan
	if s.isStepDone("refill", node) {
		return nil
	}
	pool := link.NewPool(identity.NewAuthority(p.clusterFile.Key).NewClientTLS())
	defer pool.Close()
	err := waitUntil(ctx, s.Logger, func(ctx context.Context) error {
		for _, coordinator := range p.listNodes(RoleCoordinator) {
			view, err := logstore.StatusMethod.Call(ctx, pool.Get(coordinator.getAddress(linkPort)), &logstorepb.StatusRequest{})
			if err != nil {
				return fmt.Errorf("%s: %w", coordinator.getName(), err)
			}
			if expected := len(p.listNodes(RoleLogStore, RoleGateway)); len(view.Announcements) < expected {
				return fmt.Errorf("%s knows %d of %d log stores", coordinator.getName(), len(view.Announcements), expected)
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	session := operator.NewSession(p.clusterFile, checkTimeout, slog.New(slog.DiscardHandler))
	defer session.Close()
	return s.runStepOnce("refill", node, func() error {
		if err := session.RefillLogStores(ctx, refillTimeout); err != nil {
			return err
		}
		return waitUntil(ctx, s.Logger, func(ctx context.Context) error { return checkCatalogLog(session.GetCatalogLog(ctx)) })
	})
}

func checkCatalogLog(log client.CatalogLog) error {
	if log.State != client.LogHealthy {
		return fmt.Errorf("the catalog is %s: %.300s", log.State, strings.Join(log.Problems, "; "))
	}
	return nil
}

func (p *Plan) newClient(token string) (*client.Client, error) {
	return client.New(client.Options{Gateways: p.ListGatewayURLs(), Token: token, MaxAttempts: 1})
}

func (p *Plan) checkGateways(ctx context.Context) error {
	for _, url := range p.ListGatewayURLs() {
		if _, err := httpfetch.FetchBody(ctx, url+"/healthz"); err != nil {
			return err
		}
	}
	return nil
}

// WaitUntilReady returns the cluster's status once the servers are healthy and the peers of the warm-up's end are online.
func WaitUntilReady(ctx context.Context, p *Plan, logger *slog.Logger) (status client.Status, err error) {
	gateways, err := p.newClient(p.GetToken())
	if err != nil {
		return status, err
	}
	defer gateways.Close()
	err = waitUntil(ctx, logger, func(ctx context.Context) error {
		log, err := gateways.GetCatalogLog(ctx)
		if err := cmp.Or(err, checkCatalogLog(log)); err != nil {
			return err
		}
		if status, err = gateways.GetStatus(ctx); err != nil {
			return err
		} else if status.PeersOnline < int64(p.OnlinePeerCount) {
			return fmt.Errorf("%d of %d peers are online", status.PeersOnline, p.OnlinePeerCount)
		} else if !status.AcceptingUploads {
			return errors.New("uploads are refused")
		}
		return p.checkGateways(ctx)
	})
	return status, err
}
