package wire

import (
	"golang.org/x/mod/semver"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
)

// Methods for updates of the peers' programs.
var (
	// ChangeRollout and GetRolloutStatus are served by the root group's leader, and SelectKeptPeers and AuditPeers by a shard's.
	ChangeRollout    = link.Method[ChangeRolloutRequest, Empty]{ID: 585, Name: "ChangeRollout"}
	GetRolloutStatus = link.Method[Empty, RolloutStatus]{ID: 586, Name: "GetRolloutStatus"}
	SelectKeptPeers  = link.Method[KeptPeersRequest, KeptPeersResponse]{ID: 587, Name: "SelectKeptPeers"}
	AuditPeers       = link.Method[AuditPeersRequest, AuditPeersResponse]{ID: 691, Name: "AuditPeers"}
	// ListDistrustedPeers is served by every coordinator, for the audits of the shards that it leads.
	ListDistrustedPeers = link.Method[Empty, DistrustedPeers]{ID: 690, Name: "ListDistrustedPeers"}
	// OfferUpdate is served by a peer.
	OfferUpdate = link.Method[OfferUpdateRequest, OfferUpdateResponse]{ID: 588, Name: "OfferUpdate"}
	// A gateway serves ReadArchive to peers, from another gateway if necessary, and the other two to servers.
	ReadArchive       = link.Method[ArchivePart, Empty]{ID: 589, Name: "ReadArchive"}
	ReadStoredArchive = link.Method[ArchivePart, Empty]{ID: 590, Name: "ReadStoredArchive"}
	StoreArchive      = link.Method[ArchivePart, Empty]{ID: 591, Name: "StoreArchive"}
)

// The limits of PeerSpec.ProgramVersion and PeerSpec.Platform.
const (
	MaxVersionBytes  = 56
	MaxPlatformBytes = 16
)

// ReasonFailsAudits is the PeerUpdate.Reason of a peer that is connected with the release, but does not return its copies.
const ReasonFailsAudits = "the peer failed its audits with the new program"

// IsEarlierVersion reports whether version is a semantic version, and precedes other.
func IsEarlierVersion(version, other string) bool {
	return semver.IsValid(version) && semver.Compare(version, other) < 0
}
