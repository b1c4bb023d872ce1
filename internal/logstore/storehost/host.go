// Package storehost runs a log store in a gateway or in a process of its own, and announces it to the coordinators.
// It needs no catalog, because the catalog needs the stores.
package storehost

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/memorybudget"
	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/logstore"
	"github.com/selwyn-commons/holdfast/internal/logstore/logstorepb"
	"github.com/selwyn-commons/holdfast/internal/logstore/store"
	"github.com/selwyn-commons/holdfast/internal/protocol/identity"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
)

const (
	announcementTimeout    = 2 * logstore.AnnouncementInterval
	announcementRetryDelay = 200 * time.Millisecond
)

// Config describes a store.
type Config struct {
	// DataDirectory is that of the process.
	DataDirectory    string
	AdvertiseAddress string
	Site             string
	Cluster          *identity.ClusterFile
	Logger           *slog.Logger
	// Memory is the budget of the process. ComputeRequiredMemory, which may be nil, replaces memorybudget.ComputeRequiredBytes.
	Memory                memorybudget.Budget
	ComputeRequiredMemory func() int64

	isStandalone bool
}

// Host is a running store. It is a prometheus.Collector.
type Host struct {
	*store.Store
	config     Config
	pool       *link.Pool
	instanceID uint64
	ctx        context.Context
	cancel     context.CancelFunc
	announcers sync.WaitGroup
	// formerAddresses may still lead to this store, which must not count once for each.
	formerAddresses []string
	checkGateway    atomic.Pointer[func() error]

	mutex                sync.Mutex
	coordinatorAddresses []string
}

// GetDirectory returns where a store keeps its files. The name depends on the cluster, so that a data directory which is
// reused with another key neither offers nor overwrites the first cluster's log.
func GetDirectory(dataDirectory string, cluster *identity.ClusterFile) string {
	fingerprint := cluster.Key.Derive("log store directory v1", nil)
	return filepath.Join(dataDirectory, fmt.Sprintf("log-store-%x", fingerprint[:4]))
}

// Start opens the store, registers its methods with mux, and announces it through pool.
func Start(config Config, pool *link.Pool, mux *link.Mux) (*Host, error) {
	opened, err := store.Open(store.Options{Directory: GetDirectory(config.DataDirectory, config.Cluster), Logger: config.Logger}, mux)
	if err != nil {
		return nil, err
	}
	if config.Memory = memorybudget.Budget(config.Memory.GetShare(1)); config.ComputeRequiredMemory == nil {
		config.ComputeRequiredMemory = memorybudget.ComputeRequiredBytes
	}
	h := &Host{Store: opened, config: config, pool: pool, instanceID: rand.Uint64() | 1}
	if h.formerAddresses, err = recordAddress(GetDirectory(config.DataDirectory, config.Cluster), config.AdvertiseAddress); err != nil {
		config.Logger.Warn("the log store's address was not recorded", "error", err)
	}
	h.ctx, h.cancel = context.WithCancel(context.Background())
	h.AddCoordinators(config.Cluster.CoordinatorAddresses)
	return h, nil
}

// Close stops the announcements and closes the store.
func (h *Host) Close() {
	h.mutex.Lock()
	h.cancel()
	h.mutex.Unlock()
	h.announcers.Wait()
	h.Store.Close()
}

// SetGatewayCheck makes the announcements report the store's gateway as ready while check returns nil.
func (h *Host) SetGatewayCheck(check func() error) { h.checkGateway.Store(&check) }

// AddCoordinators announces the store to addresses too. None is ever dropped, because any list of coordinators may be old.
func (h *Host) AddCoordinators(addresses []string) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, address := range addresses {
		if h.ctx.Err() == nil && !slices.Contains(h.coordinatorAddresses, address) {
			h.coordinatorAddresses = append(h.coordinatorAddresses, address)
			h.announcers.Go(func() { h.announceRepeatedly(address) })
		}
	}
}

func (h *Host) announceRepeatedly(coordinatorAddress string) {
	for h.ctx.Err() == nil {
		announcement := &logstorepb.Announcement{
			Address: h.config.AdvertiseAddress, InstanceId: h.instanceID, IsStandalone: h.config.isStandalone, GroupIds: h.ListFilledGroups(),
			FormerAddresses: h.formerAddresses, Site: h.config.Site,
		}
		if check := h.checkGateway.Load(); !h.config.isStandalone {
			announcement.IsGatewayUnready = check == nil || (*check)() != nil
		}
		announcement.Memory = &logstorepb.MemoryUse{BudgetBytes: int64(h.config.Memory), RequiredBytes: h.config.ComputeRequiredMemory()}
		if fault := h.GetFault(); fault != nil {
			announcement.Fault = fault.Error()
		}
		ctx, cancel := context.WithTimeout(h.ctx, announcementTimeout)
		response, err := logstore.AnnounceMethod.Call(ctx, h.pool.Get(coordinatorAddress), announcement)
		cancel()
		if err != nil {
			syncutil.Sleep(h.ctx, announcementRetryDelay)
		}
		h.AddCoordinators(response.GetCoordinatorAddresses())
	}
}
