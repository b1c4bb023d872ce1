package wire

import (
	"slices"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
)

var (
	// ListShardVersions is served by every coordinator.
	ListShardVersions = link.Method[Empty, ShardVersions]{ID: 425, Name: "ListShardVersions"}
	// ListReportedPositions is served by every coordinator.
	ListReportedPositions = link.Method[ReportedPositionsRequest, ReportedPositions]{ID: 426, Name: "ListReportedPositions"}
	// ReadStoredPosition returns the position that catalog version 3 left on a gateway's disk, or an empty one.
	ReadStoredPosition = link.Method[ShardRequest, HistoryPosition]{ID: 427, Name: "ReadStoredPosition"}
)

// MayHaveOutdatedGateway reports whether a registered gateway lacks an incarnation, which only catalog version 4 and later
// record. The directory may be nil.
func (d *Directory) MayHaveOutdatedGateway() bool {
	return slices.ContainsFunc(d.GetGatewayAddresses(), func(address string) bool { return d.GatewayIncarnations[address] == nil })
}
