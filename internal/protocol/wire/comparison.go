package wire

import "github.com/selwyn-commons/holdfast/internal/protocol/link"

// Methods of a shard's leader, with which fsck --names and recover find the few records that differ.
var (
	ScanReferences   = link.Method[ScanReferencesRequest, ScanReferencesResponse]{ID: 673, Name: "ScanReferences"}
	CompareInventory = link.Method[CompareInventoryRequest, CompareInventoryResponse]{ID: 674, Name: "CompareInventory"}
)
