package wire

import (
	"maps"
	"math"
	"slices"
)

// pendingRegistrationID is the ID of a gateway that a merge has added to a directory outside the root group.
const pendingRegistrationID = math.MaxUint64

// GetRegistrationID returns a value that changes with each registration of the gateway at address. It is zero for one from
// before catalog version 3. isCommitted is false unless the root group had the registration. d may be nil.
func (d *Directory) GetRegistrationID(address string) (id uint64, isCommitted bool) {
	id = d.GetRegistrationIds()[address]
	return id, id != pendingRegistrationID && slices.Contains(d.GetGatewayAddresses(), address)
}

// AssignRegistrationIDs gives an ID to each gateway that previous lacks, and drops those of removed gateways.
// operationID, which may be zero, distinguishes the changes that reach one version before and after a rollback.
func (d *Directory) AssignRegistrationIDs(previous *Directory, operationID uint64) {
	if !d.HasCatalogVersion(CatalogVersion3) {
		return
	}
	maps.DeleteFunc(d.RegistrationIds, func(address string, _ uint64) bool { return !slices.Contains(d.GatewayAddresses, address) })
	for _, address := range d.GatewayAddresses {
		if _, isCommitted := previous.GetRegistrationID(address); !isCommitted {
			d.setRegistrationID(address, min(max(uint64(d.Epoch)<<32+d.Version+operationID, 1), pendingRegistrationID-1))
		}
	}
}

func (d *Directory) setRegistrationID(address string, id uint64) {
	if d.RegistrationIds == nil {
		d.RegistrationIds = map[string]uint64{}
	}
	d.RegistrationIds[address] = id
}
