package wire

import (
	"slices"

	"google.golang.org/protobuf/proto"
)

// MergeRevocations returns d with the revocations that other has and d has lost, or d itself if there are none. other may
// be nil, older or newer than d, or of another history: a revocation that d has undone by a readmission is ignored.
// It also adopts higher numbers of copies. After a restore, it adds the gateways that registered after the backup.
func (d *Directory) MergeRevocations(other *Directory) *Directory {
	if d == nil || other == nil || d == other {
		return d
	}
	merged := proto.CloneOf(d)
	merged.mergeLostGateways(other)
	if d.Settings != nil && d.HasCatalogVersion(CatalogVersion3) {
		// Two histories can have raised target and spare beyond their common limit.
		if merged.Settings.RaiseCopyCounts(other.Settings); merged.Settings.Validate() != nil {
			merged.Settings = proto.CloneOf(d.Settings)
		}
	}
	// Earlier versions do not count readmissions.
	if other = d.RestoreSource.inferRevocations(other); other.HasCatalogVersion(CatalogVersion3) {
		merged.RevokedAccessKeys = appendMissing(merged.RevokedAccessKeys, other.RevokedAccessKeys)
		lostKeys := merged.RevokedAccessKeys[len(d.RevokedAccessKeys):]
		merged.Credentials = slices.DeleteFunc(merged.Credentials, func(credential *Credential) bool { return slices.Contains(lostKeys, credential.AccessKey) })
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

// RecordRevocations keeps, for MergeRevocations, the evidence of what request revokes, readmits or removes. It precedes the change.
func (d *Directory) RecordRevocations(request *UpdateDirectoryRequest) {
	if slices.ContainsFunc(d.Credentials, func(credential *Credential) bool { return credential.AccessKey == request.RemoveAccessKey }) {
		d.RevokedAccessKeys = appendMissing(d.RevokedAccessKeys, []string{request.RemoveAccessKey})
	}
	if source := d.RestoreSource; source != nil && request.RemoveGateway != "" {
		source.KnownGatewayAddresses = appendMissing(source.KnownGatewayAddresses, []string{request.RemoveGateway})
	}
	if id := request.ReadmitPeerId; slices.Contains(d.RevokedPeerIds, id) {
		setCount(&d.PeerReadmissionCounts, id, d.PeerReadmissionCounts[id]+1)
	}
	if id := request.ReadmitInvitationId; slices.Contains(d.RevokedInvitationIds, id) {
		setCount(&d.InvitationReadmissionCounts, id, d.InvitationReadmissionCounts[id]+1)
	}
}
