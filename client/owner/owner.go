// Package owner maps the blocks of files to the gateways that fetch and cache them.
//
// Clients and gateways must agree on the mapping, so it is part of the HTTP API. A disagreement costs a hop, never an answer.
package owner

import "encoding/binary"

// BlockBytes is the length of the aligned blocks of a file. Each block has an owner of its own.
const BlockBytes = 8 << 20

// ComputeKey returns the key of the block that holds a file's byte at offset.
func ComputeKey(sha256 [32]byte, offset int64) uint64 {
	return binary.BigEndian.Uint64(sha256[:]) + uint64(offset/BlockBytes)*0x9e3779b97f4a7c15
}
