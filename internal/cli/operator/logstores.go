package operator

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/logstore"
	"github.com/selwyn-commons/holdfast/internal/logstore/logstatus"
	"github.com/selwyn-commons/holdfast/internal/logstore/logstorepb"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
)

func (s *Session) collectLogViews(ctx context.Context) logstatus.Views {
	return logstatus.CollectViews(ctx, s.getServer, s.ClusterFile.CoordinatorAddresses)
}

// GetCatalogLog needs no quorum.
func (s *Session) GetCatalogLog(ctx context.Context) client.CatalogLog {
	return s.collectLogViews(ctx).SummarizeWithTolerance()
}

// CheckRetirement returns an error if request names an unknown store, or calls one destroyed that still has a log.
func (s *Session) CheckRetirement(ctx context.Context, request *logstorepb.RetireRequest) error {
	log := s.GetCatalogLog(ctx)
	if len(log.Groups) == 0 {
		return link.Errorf(link.CodeUnavailable, "%s", strings.Join(log.Problems, "; "))
	}
	// A group whose log names no store waits for every gateway.
	known := slices.Clone(s.client.GetDirectory().GetGatewayAddresses())
	for _, store := range log.Stores {
		known = append(known, store.Address)
	}
	for _, address := range request.Addresses {
		// A cold start can wait for a store that only another store's log names.
		if !slices.Contains(known, address) && !strings.Contains(strings.Join(log.Problems, " "), address) {
			return link.Errorf(link.CodeNotFound, "%s is not a log store's link address; the stores are %v", address, slices.Compact(slices.Sorted(slices.Values(known))))
		}
		if _, hasLog := s.probeLogStore(ctx, address); hasLog && request.AreDestroyed {
			return link.Errorf(link.CodeConflict, "log store %s is running and has a log, so it is not destroyed; omit it, or --confirm-destroyed", address)
		}
	}
	for _, store := range log.Stores {
		if !slices.Contains(request.Addresses, store.Address) {
			if isRunning, _ := s.probeLogStore(ctx, store.Address); isRunning {
				return nil
			}
		}
	}
	return link.Errorf(link.CodeConflict, "no other log store answers; start a gateway or 'holdfast log-store' first")
}

func (s *Session) probeLogStore(ctx context.Context, address string) (isRunning, hasLog bool) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	report, err := logstore.ReportMethod.Call(ctx, s.getServer(address), &logstorepb.ReportRequest{})
	return err == nil, slices.ContainsFunc(slices.Collect(maps.Values(report.GetStates())), logstore.IsFilled)
}

// repeatUntilServing makes call on every coordinator that answers, until every group serves and passes check. It needs no root
// group. Coordinators keep the effects of such calls only in memory.
func (s *Session) repeatUntilServing(ctx context.Context, timeout time.Duration, call func(link.Caller) error, check func(client.CatalogLog) error) error {
	return s.waitUntil(ctx, timeout, func() error {
		views := s.collectLogViews(ctx)
		for address, view := range views {
			if view == nil {
				continue
			}
			if err := call(s.getServer(address)); err != nil {
				return fmt.Errorf("coordinator %s: %w", address, err)
			}
		}
		log := views.Summarize()
		if log.IsStopped() {
			return errors.New(strings.Join(log.Problems, "; "))
		}
		return check(log)
	})
}

// RetireLogStores returns once every group serves without the stores of request.
func (s *Session) RetireLogStores(ctx context.Context, request *logstorepb.RetireRequest, timeout time.Duration) error {
	retireStores := func(coordinator link.Caller) error {
		_, err := logstore.RetireMethod.Call(ctx, coordinator, request)
		return err
	}
	return s.repeatUntilServing(ctx, timeout, retireStores, func(log client.CatalogLog) error {
		for _, store := range log.Stores {
			if store.GroupCount > 0 && slices.Contains(request.Addresses, store.Address) {
				return fmt.Errorf("%d groups still use log store %s", store.GroupCount, store.Address)
			}
		}
		return nil
	})
}

// RefillLogStores confirms that the coordinators' disks are current, and returns once every group has stores and serves.
func (s *Session) RefillLogStores(ctx context.Context, timeout time.Duration) error {
	confirmDisks := func(coordinator link.Caller) error {
		_, err := logstore.RefillMethod.Call(ctx, coordinator, &logstorepb.RefillRequest{})
		return err
	}
	return s.repeatUntilServing(ctx, timeout, confirmDisks, func(log client.CatalogLog) error {
		filled := slices.DeleteFunc(slices.Clone(log.Groups), func(group client.LogGroup) bool { return len(group.Copies) == 0 })
		switch {
		case len(filled) == len(log.Groups):
			return nil
		case slices.ContainsFunc(log.Stores, func(store client.LogStore) bool { return store.State == "running" }):
			return fmt.Errorf("the log stores are being filled, and have %d of %d groups", len(filled), len(log.Groups))
		}
		return errors.New(strings.Join(log.Problems, "; "))
	})
}
