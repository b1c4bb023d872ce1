package reference

import (
	"context"
	"time"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/lab/hostgroup"
	"github.com/selwyn-commons/holdfast/internal/lab/reference/workload"
)

// fetchedBytesCounter is the counter of the bytes that gateways fetch from peers for reads. Every system must have it.
const fetchedBytesCounter = "peer_fetched_bytes_total"

// system is the storage system under test. Links, churn, load, faults and reports are the same for every implementation.
type system interface {
	workload.Store

	// A command is a program and its arguments. Servers listen on the addresses that Options assigns.
	buildCoordinatorCommand(index int, dataDirectory string) []string
	buildGatewayCommand(index int, dataDirectory string, phase *Phase, cacheBytes int64) []string
	buildPeerCommand(index int, dataDirectory string) []string
	// listMeasurementFiles returns the paths at which a peer may store what it has measured about its link.
	listMeasurementFiles(dataDirectory string) []string
	// fetchCounters returns a gateway's own counters by name.
	fetchCounters(ctx context.Context, gatewayIndex int) (map[string]float64, error)
	// countLedShards is called only if there are several coordinators.
	countLedShards(ctx context.Context, coordinatorIndex int) (int, error)
	// initialize runs on every host, between the start of the coordinators and that of the gateways.
	initialize(ctx context.Context, group *hostgroup.Group) error
	close()

	// Only the first host calls the rest.
	prepareUploads(ctx context.Context) error
	setClock(ctx context.Context, traceTime time.Duration, scale float64) error
	fetchStatus(ctx context.Context, gatewayIndex int) (client.Status, error)
	// listHolders returns indexes of members.
	listHolders(ctx context.Context, file workload.File) ([]int, error)
}
