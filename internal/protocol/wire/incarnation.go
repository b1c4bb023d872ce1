package wire

import (
	"slices"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
)

// AnnounceCoordinators is served by a gateway to operators' commands.
var AnnounceCoordinators = link.Method[AnnounceCoordinatorsRequest, Empty]{ID: 380, Name: "AnnounceCoordinators"}

// AwaitsGateway reports whether the gateway at address is registered and has recorded no stop, so that deletes by hash and
// revocations must await it. d may be nil.
func (d *Directory) AwaitsGateway(address string) bool {
	return slices.Contains(d.GetGatewayAddresses(), address) && !d.IsGatewayStopped(address)
}

// IsGatewayStopped reports whether the latest incarnation at address has recorded an orderly stop. d may be nil.
func (d *Directory) IsGatewayStopped(address string) bool {
	return d.GetGatewayIncarnations()[address].GetIsStopped()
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
	d.GatewayIncarnations[change.Address] = &GatewayIncarnation{Id: change.Id}
	return nil
}
