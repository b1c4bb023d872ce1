package catalog

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// mergeRevocations returns d with the revocations that other has and d has lost, or d itself if there are none. other may
// be nil, older or newer than d, or of another history: a revocation that d has undone by a readmission is ignored.
// It also adopts higher numbers of copies. After a restore, it adds the gateways that registered after the backup.
func mergeRevocations(d *wire.Directory, other *wire.Directory) *wire.Directory {
	if d == nil || other == nil || d == other {
		return d
	}
	merged := proto.CloneOf(d)
	mergeLostGateways(merged, other)
	if d.Settings != nil && d.HasCatalogVersion(wire.CatalogVersion3) {
		// Two histories can have raised target and spare beyond their common limit.
		if merged.Settings.RaiseCopyCounts(other.Settings); merged.Settings.Validate() != nil {
			merged.Settings = proto.CloneOf(d.Settings)
		}
	}
	// Earlier versions do not count readmissions.
	if other = inferRevocations(d.RestoreSource, other); other.HasCatalogVersion(wire.CatalogVersion3) {
		merged.RevokedAccessKeys = appendMissing(merged.RevokedAccessKeys, other.RevokedAccessKeys)
		lostKeys := merged.RevokedAccessKeys[len(d.RevokedAccessKeys):]
		merged.Credentials = slices.DeleteFunc(merged.Credentials, func(credential *wire.Credential) bool { return slices.Contains(lostKeys, credential.AccessKey) })
		merged.ClosedInvitationIds = appendMissing(merged.ClosedInvitationIds, other.ClosedInvitationIds)
		mergeRevokedIDs(&merged.RevokedPeerIds, &merged.PeerReadmissionCounts, other.RevokedPeerIds, other.PeerReadmissionCounts)
		mergeRevokedIDs(&merged.RevokedInvitationIds, &merged.InvitationReadmissionCounts, other.RevokedInvitationIds, other.InvitationReadmissionCounts)
	}
	if proto.Equal(merged, d) {
		return d
	}
	return merged
}

func mergeRevokedIDs(ids *[]uint64, counts *map[uint64]uint32, otherIDs []uint64, otherCounts map[uint64]uint32) {
	var revokedIDs []uint64
	for _, id := range otherIDs {
		if otherCounts[id] > (*counts)[id] {
			setCount(counts, id, otherCounts[id])
		}
		if otherCounts[id] == (*counts)[id] {
			revokedIDs = append(revokedIDs, id)
		}
	}
	*ids = appendMissing(*ids, revokedIDs)
	// A readmission outdates the revocations that preceded it, wherever they are still on record. It ends none here.
	for id, count := range otherCounts {
		if count > (*counts)[id] && !slices.Contains(*ids, id) {
			setCount(counts, id, count)
		}
	}
}

func setCount(counts *map[uint64]uint32, id uint64, count uint32) {
	if *counts == nil {
		*counts = map[uint64]uint32{}
	}
	(*counts)[id] = count
}

func appendMissing[Element comparable](list, additions []Element) []Element {
	isPresent := make(map[Element]bool, len(list))
	for _, element := range list {
		isPresent[element] = true
	}
	for _, element := range additions {
		if !isPresent[element] {
			list, isPresent[element] = append(list, element), true
		}
	}
	return list
}

// inferRevocations returns other with the revocations that it made since the backup and did not record, as before catalog
// version 3. Only a later version of the backup's epoch shows them. s may be nil.
func inferRevocations(s *wire.RestoreSource, other *wire.Directory) *wire.Directory {
	if s == nil || other.Epoch != s.Epoch || other.Version <= s.Version {
		return other
	}
	inferred := proto.CloneOf(other)
	inferred.CatalogVersion = max(inferred.CatalogVersion, wire.CatalogVersion3)
	for _, accessKey := range s.AccessKeys {
		if !slices.ContainsFunc(other.Credentials, func(credential *wire.Credential) bool { return credential.AccessKey == accessKey }) {
			inferred.RevokedAccessKeys = append(inferred.RevokedAccessKeys, accessKey)
		}
	}
	return inferred
}

// mergeLostGateways registers, once each, the gateways that other had between the backup and the restore, or has learned of
// since. Deletes and revocations await only registered gateways, and one that is down cannot register itself.
func mergeLostGateways(d *wire.Directory, other *wire.Directory) {
	source := d.RestoreSource
	var addresses []string
	switch {
	case source == nil:
	case other.Epoch == d.Epoch:
		addresses = other.RestoreSource.GetKnownGatewayAddresses()
	case other.EpochTimeMs < d.EpochTimeMs && cmp.Or(cmp.Compare(other.EpochTimeMs, source.EpochTimeMs), cmp.Compare(other.Version, source.Version)) > 0:
		addresses = other.GatewayAddresses
	}
	for _, address := range addresses {
		if slices.Contains(source.KnownGatewayAddresses, address) {
			continue
		}
		source.KnownGatewayAddresses = append(source.KnownGatewayAddresses, address)
		if slices.Contains(other.GatewayAddresses, address) && !slices.Contains(d.GatewayAddresses, address) {
			d.GatewayAddresses = append(d.GatewayAddresses, address)
			setRegistrationID(d, address, pendingRegistrationID)
		}
	}
}

// pendingRegistrationID is the ID of a gateway that a merge has added to a directory outside the root group.
const pendingRegistrationID = math.MaxUint64

// getRegistrationID returns a value that changes with each registration of the gateway at address. It is zero for one from
// before catalog version 3. isCommitted is false unless the root group had the registration. d may be nil.
func getRegistrationID(d *wire.Directory, address string) (id uint64, isCommitted bool) {
	id = d.GetRegistrationIds()[address]
	return id, id != pendingRegistrationID && slices.Contains(d.GetGatewayAddresses(), address)
}

// assignRegistrationIDs gives an ID to each gateway that previous lacks, and drops those of removed gateways.
// operationID, which may be zero, distinguishes the changes that reach one version before and after a rollback.
func assignRegistrationIDs(d *wire.Directory, previous *wire.Directory, operationID uint64) {
	if d.CatalogVersion != wire.CatalogVersion3 {
		return
	}
	maps.DeleteFunc(d.RegistrationIds, func(address string, _ uint64) bool { return !slices.Contains(d.GatewayAddresses, address) })
	for _, address := range d.GatewayAddresses {
		if _, isCommitted := getRegistrationID(previous, address); !isCommitted {
			setRegistrationID(d, address, min(max(uint64(d.Epoch)<<32+d.Version+operationID, 1), pendingRegistrationID-1))
		}
	}
}

func setRegistrationID(d *wire.Directory, address string, id uint64) {
	if d.RegistrationIds == nil {
		d.RegistrationIds = map[string]uint64{}
	}
	d.RegistrationIds[address] = id
}
