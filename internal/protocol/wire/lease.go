package wire

import "github.com/selwyn-commons/holdfast/internal/protocol/link"

// Every coordinator serves these, for the shards that it leads.
var (
	RenewFileLeases = link.Method[RenewLeasesRequest, RenewLeasesResponse]{ID: 660, Name: "RenewFileLeases"}
	RenewNameLeases = link.Method[RenewLeasesRequest, RenewLeasesResponse]{ID: 661, Name: "RenewNameLeases"}
)

// LookupObjects reads objects in any of the shards that a coordinator leads, without confirming its leadership.
var LookupObjects = link.Method[LookupObjectsRequest, LookupObjectsResponse]{ID: 663, Name: "LookupObjects"}

// MaxObjectLookupSize bounds the keys of LookupObjects, and keeps a response of the largest records below the link's message limit.
const MaxObjectLookupSize = 128

// SweepShard asks a gateway to abort a shard's abandoned uploads and changes, and to remove its unused references.
var SweepShard = link.Method[ShardRequest, Empty]{ID: 662, Name: "SweepShard"}

// OutdatedLeaseMethodID is the method with which the gateways of earlier releases renew a lease, and report their positions.
const OutdatedLeaseMethodID = 106
