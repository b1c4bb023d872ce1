package wire

import "github.com/selwyn-commons/holdfast/internal/protocol/link"

// Methods with which one gateway reads the cluster's state for the others.
var (
	// GetShardStatuses reflects every command that was committed before the call, unless it is for a scrape.
	GetShardStatuses = link.Method[ShardStatusesRequest, ShardStatuses]{ID: 735, Name: "GetShardStatuses"}
	// GetOverview returns the dashboard's cached overview as a JSON payload.
	GetOverview = link.Method[Empty, Empty]{ID: 736, Name: "GetOverview"}
)
