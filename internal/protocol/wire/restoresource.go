package wire

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"
)

// NewRestoreSource describes the directory of a backup.
func NewRestoreSource(saved *Directory) *RestoreSource {
	source := &RestoreSource{Epoch: saved.Epoch, EpochTimeMs: saved.EpochTimeMs, Version: saved.Version, KnownGatewayAddresses: slices.Clone(saved.GatewayAddresses)}
	if !saved.HasCatalogVersion(CatalogVersion3) {
		for _, credential := range saved.Credentials {
			source.AccessKeys = append(source.AccessKeys, credential.AccessKey)
		}
	}
	return source
}

// inferRevocations returns other with the revocations that it made since the backup and did not record, as before catalog
// version 3. Only a later version of the backup's epoch shows them. s may be nil.
func (s *RestoreSource) inferRevocations(other *Directory) *Directory {
	if s == nil || other.Epoch != s.Epoch || other.Version <= s.Version {
		return other
	}
	inferred := proto.CloneOf(other)
	inferred.CatalogVersion = max(inferred.CatalogVersion, CatalogVersion3)
	for _, accessKey := range s.AccessKeys {
		if !slices.ContainsFunc(other.Credentials, func(credential *Credential) bool { return credential.AccessKey == accessKey }) {
			inferred.RevokedAccessKeys = append(inferred.RevokedAccessKeys, accessKey)
		}
	}
	return inferred
}

// mergeLostGateways registers, once each, the gateways that other had between the backup and the restore, or has learned of
// since. Deletes and revocations await only registered gateways, and one that is down cannot register itself.
func (d *Directory) mergeLostGateways(other *Directory) {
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
			d.setRegistrationID(address, pendingRegistrationID)
		}
	}
}
