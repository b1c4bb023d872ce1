package clusterclient

import (
	"slices"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// readMethodIDs acknowledge no change, so their responses do not wait for the disk.
var readMethodIDs = []uint16{wire.Lookup.ID, wire.GetNames.ID, wire.ScanNames.ID, wire.WatchDeletes.ID, wire.WatchNames.ID}

// callAsWitness passes request to call. From a gateway to a shard, it also reports the gateway's epoch and its position of
// the shard, and records the position in the response.
func (g *group) callAsWitness(request link.Request, call func(link.Request) result) result {
	store := g.client.options.Positions
	if store == nil || g.id == wire.RootGroup {
		return call(request)
	}
	shard := wire.GetGroupShard(g.id)
	sent := &wire.WitnessReport{
		Shard: shard, Position: store.getPosition(shard), GatewayAddress: g.client.options.GatewayAddress, Epoch: g.client.GetDirectory().GetEpoch(),
		IsConfirmed: g.hasConfirmedPosition.Load(),
	}
	var err error
	if request.Header, err = wire.AppendWitnessReport(request.Header, sent); err != nil {
		return result{err: link.Errorf(link.CodeInvalid, "encode the report of gateway %q: %w", sent.GatewayAddress, err)}
	}
	r := call(request)
	if r.err != nil {
		return r
	}
	received, err := wire.DecodeWitnessReport(r.response.Header)
	if err != nil {
		return result{err: err}
	}
	if position := received.GetPosition(); position != nil {
		store.recordPosition(shard, sent.Position, position)
		if received.IsConfirmed {
			g.hasConfirmedPosition.Store(true)
		}
		if !slices.Contains(readMethodIDs, request.Method) {
			store.waitForWrite()
		}
	}
	return r
}
