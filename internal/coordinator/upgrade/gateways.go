package upgrade

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/selwyn-commons/holdfast/internal/cluster/liveness"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/coordinator/consensus"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

var errLaterHistory = errors.New("it has seen changes that the coordinators' disks lack")

// checkGateways returns nil once no gateway has a later history of the group. The cold start has already asked each for a log.
func (r *raise) checkGateways(ctx context.Context, gateways, coordinators []string) error {
	listReports := sync.OnceValues(func() (map[string]*wire.PositionReport, error) { return r.listReports(ctx, coordinators) })
	return r.callServers(ctx, gateways, func(ctx context.Context, address string, server link.Caller) (err error) {
		if _, isChecked := r.checkedGateways.Load(address); isChecked {
			return nil
		}
		if r.group.ID() == wire.RootGroup {
			err = checkDirectory(ctx, r.group, server)
		} else {
			err = r.checkPosition(ctx, address, server, listReports)
		}
		switch _, isDestroyed := r.destroyedGateways.Load(address); {
		case errors.Is(err, errLaterHistory):
			return fmt.Errorf("gateway %s: %w", address, err)
		case err != nil && !isDestroyed:
			return fmt.Errorf("gateway %s must show what it has seen; start it with this release, or if its disk is lost, run "+
				"'holdfast log-stores remove --confirm-destroyed %[1]s': %w", address, err)
		}
		r.checkedGateways.Store(address, true)
		return nil
	})
}

// CheckDirectories runs on the leader of a root group without stores, at any version. It halts the group if one of the gateways
// has a later directory, and ignores those that do not answer.
func (u *Upgrader) CheckDirectories(ctx context.Context, root *consensus.Group, gateways []string) error {
	err := u.callServers(ctx, gateways, func(ctx context.Context, address string, server link.Caller) error {
		if err := checkDirectory(ctx, root, server); err != nil && liveness.IsResponse(err) {
			return fmt.Errorf("gateway %s: %w", address, err)
		}
		return nil
	})
	if errors.Is(err, errLaterHistory) {
		root.Halt(err.Error())
	}
	return err
}

func checkDirectory(ctx context.Context, root *consensus.Group, gateway link.Caller) error {
	seen, err := wire.GetStoredDirectory.Call(ctx, gateway, &wire.Empty{})
	if link.GetCode(err) == link.CodeInvalid { // The method needs catalog version 3.
		seen, err = wire.GetConfirmedDirectory.Call(ctx, gateway, &wire.Empty{})
	}
	// Any error response means that the gateway has no directory to show.
	if !liveness.IsResponse(err) {
		return err
	}
	// The gateway may have a change that another replica applied first.
	if err := root.ConfirmLeadership(ctx); err != nil {
		return err
	}
	own := root.StateMachine().(*catalog.Root).GetState().Directory
	// From version 4, another epoch may be one that an operator has given up, with a clock that was ahead.
	isLaterEpoch := seen.GetEpoch() != own.Epoch && seen.GetEpochTimeMs() > own.EpochTimeMs && !own.HasCatalogVersion(wire.CatalogVersion4)
	if isLaterEpoch || seen.GetEpoch() == own.Epoch && seen.Version > own.Version {
		return errLaterHistory
	}
	return nil
}

func (r *raise) checkPosition(ctx context.Context, address string, gateway link.Caller, listReports func() (map[string]*wire.PositionReport, error)) error {
	version, err := wire.ReadProgramVersion(ctx, gateway)
	if err != nil || version < wire.CatalogVersion3 { // Those versions store no position.
		return err
	}
	var position *wire.HistoryPosition
	if version == wire.CatalogVersion3 {
		var reports map[string]*wire.PositionReport
		if reports, err = listReports(); err == nil && reports[address] == nil {
			err = errors.New("it runs an earlier release, and has sent no request")
		}
		position = reports[address].GetPosition()
	} else {
		position, err = wire.ReadStoredPosition.Call(ctx, gateway, &wire.ShardRequest{Shard: wire.GetGroupShard(r.group.ID())})
	}
	if err != nil || position == nil {
		return err
	}
	return r.group.View(func(reader pebble.Reader) error {
		isLater, err := catalog.IsLaterPosition(reader, r.group.StateMachine().(*catalog.Shard).GetMeta(), position)
		if isLater {
			return errLaterHistory
		}
		return err
	})
}

// listReports returns, by gateway address, the reports since this leader started. No earlier leader has answered since then.
func (r *raise) listReports(ctx context.Context, coordinators []string) (map[string]*wire.PositionReport, error) {
	var mutex sync.Mutex
	reports := map[string]*wire.PositionReport{}
	request := &wire.ReportedPositionsRequest{Shard: wire.GetGroupShard(r.group.ID()), MaxAgeMs: time.Since(r.startTime).Milliseconds()}
	return reports, r.callServers(ctx, coordinators, func(ctx context.Context, _ string, server link.Caller) error {
		response, err := wire.ListReportedPositions.Call(ctx, server, request)
		mutex.Lock()
		defer mutex.Unlock()
		for _, report := range response.GetReports() {
			reports[report.GatewayAddress] = report
		}
		return err
	})
}
