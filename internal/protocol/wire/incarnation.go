package wire

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
)

// maxReplacedGateways bounds GatewayIncarnation.Replaced.
const maxReplacedGateways = 8

// AnnounceCoordinators is served by a gateway to operators' commands.
var AnnounceCoordinators = link.Method[AnnounceCoordinatorsRequest, Empty]{ID: 380, Name: "AnnounceCoordinators"}

// AwaitsGateway reports whether the gateway at address is registered and has recorded no stop, so that deletes by hash and
// revocations must await it. d may be nil.
func (d *Directory) AwaitsGateway(address string) bool {
	return slices.Contains(d.GetGatewayAddresses(), address) && !d.IsGatewayStopped(address)
}

// IsGatewayStopped reports whether the latest incarnation at address has recorded an orderly stop, and no earlier one may be running. d may be nil.
func (d *Directory) IsGatewayStopped(address string) bool {
	return d.GetGatewayIncarnations()[address].GetIsStopped() && !d.HasReplacedGateway(address)
}

// HasReplacedGateway reports whether an earlier process at address may still be running. The address no longer leads to it, so it
// can confirm no delete or revocation. d may be nil.
func (d *Directory) HasReplacedGateway(address string) bool {
	return len(d.GetGatewayIncarnations()[address].GetReplaced()) > 0
}

// ListAwaitedGateways returns a new slice of the addresses for which AwaitsGateway is true.
func (d *Directory) ListAwaitedGateways() []string {
	return slices.DeleteFunc(slices.Clone(d.GetGatewayAddresses()), d.IsGatewayStopped)
}

// ApplyIncarnationChanges is the root group's rule for the fields of request that concern incarnations. A repeated or delayed
// change has no effect on a later incarnation, and undoes no stop. It leaves d partly changed if it fails.
func (d *Directory) ApplyIncarnationChanges(request *UpdateDirectoryRequest) error {
	delete(d.GatewayIncarnations, request.RemoveGateway)
	if change := request.RegisterGateway; change != nil {
		if err := d.registerIncarnation(change); err != nil {
			return err
		}
	}
	if current := d.GatewayIncarnations[request.StopGateway.GetAddress()]; current != nil && current.Id == request.StopGateway.GetId() {
		current.IsStopped = true
	}
	if current := d.GatewayIncarnations[request.ForgetReplacedGateways]; current != nil {
		current.Replaced = nil
	}
	return nil
}

func (d *Directory) registerIncarnation(change *IncarnationChange) error {
	switch currentID := d.GatewayIncarnations[change.Address].GetId(); {
	case change.Address == "" || change.Id == 0:
		return link.Errorf(link.CodeInvalid, "register_gateway has address %q and id %d; expected both to be set", change.Address, change.Id)
	case currentID == change.Id:
		return nil
	case currentID != change.PreviousId:
		return link.Errorf(link.CodeAborted, "gateway %s has incarnation %016x; expected %016x", change.Address, currentID, change.PreviousId)
	}
	if !slices.Contains(d.GatewayAddresses, change.Address) {
		d.GatewayAddresses = append(d.GatewayAddresses, change.Address)
	}
	if d.GatewayIncarnations == nil {
		d.GatewayIncarnations = map[string]*GatewayIncarnation{}
	}
	next := &GatewayIncarnation{Id: change.Id}
	if d.HasCatalogVersion(CatalogVersion5) {
		next.Resources, next.Replaced = change.Resources, d.GatewayIncarnations[change.Address].listSurvivors(change.Resources)
	}
	d.GatewayIncarnations[change.Address] = next
	return nil
}

// MergeGatewayProcesses adds the processes that later records and that may be running. It must precede BeginEpoch.
func (d *Directory) MergeGatewayProcesses(later *Directory) {
	for address, incarnation := range later.GatewayIncarnations {
		merged := proto.CloneOf(incarnation)
		for _, survivor := range d.GatewayIncarnations[address].listSurvivors(merged.Resources) {
			if !slices.ContainsFunc(merged.Replaced, func(known *GatewayResources) bool { return proto.Equal(known, survivor) }) {
				merged.Replaced = append(merged.Replaced, survivor)
			}
		}
		if d.GatewayIncarnations == nil {
			d.GatewayIncarnations = map[string]*GatewayIncarnation{}
		}
		d.GatewayIncarnations[address] = merged
	}
}

// listSurvivors returns the processes of an incarnation, which may be nil, that can run beside one that holds successor.
func (i *GatewayIncarnation) listSurvivors(successor *GatewayResources) []*GatewayResources {
	survivors := slices.Clone(i.GetReplaced())
	if i.GetResources() != nil && !i.IsStopped {
		survivors = append(survivors, i.Resources)
	}
	survivors = slices.DeleteFunc(survivors, successor.Overlaps)
	if len(survivors) > maxReplacedGateways {
		return []*GatewayResources{{}} // No successor has unknown resources, so only an operator ends this entry.
	}
	return survivors
}

// Overlaps reports whether r and other, which may be nil, share a resource, so that at most one process holds either.
func (r *GatewayResources) Overlaps(other *GatewayResources) bool {
	return r.GetDirectoryId() != 0 && r.DirectoryId == other.GetDirectoryId() || r.GetListenerId() != 0 && r.ListenerId == other.GetListenerId()
}
