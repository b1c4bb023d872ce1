// Package owner maps the blocks of files to the gateways that fetch and cache them.
//
// Clients and gateways must agree on the mapping, so it is part of the HTTP API. A disagreement costs a hop, never an answer.
package owner

import (
	"encoding/binary"
	"fmt"
	"hash/fnv"
	"strconv"
)

// BlockBytes is the length of the aligned blocks of a file. Each block has an owner of its own.
const BlockBytes = 8 << 20

const (
	// GatewayHeader has the GatewayID of the gateway that sent a response.
	GatewayHeader = "X-Holdfast-Gateway"
	// RoutedHeader, with any value, marks a read by hash that the client can repeat at another gateway. Only such a read
	// may be answered with status 421 and CodePopular or CodeSlow.
	RoutedHeader = "X-Holdfast-Routed"

	// CodePopular is the error code that asks the client to read the block from a random gateway, without RoutedHeader.
	CodePopular = "popular_block"
	// CodeSlow is the error code that asks the client to use the next gateway in the ranking. /healthz has it too.
	CodeSlow = "slow_gateway"
	// CodeCutOff is the error code of /healthz on a gateway that lacks coordinators or peers which another one reaches.
	CodeCutOff = "cut_off"
)

// GatewayID identifies a gateway without revealing its address.
type GatewayID uint64

// ComputeGatewayID returns the ID of the gateway that has address in the cluster's directory.
func ComputeGatewayID(address string) GatewayID {
	hash := fnv.New64a()
	_, _ = hash.Write([]byte(address)) // A hash.Hash never returns an error.
	return GatewayID(mixBits(hash.Sum64()))
}

// String returns the value of GatewayHeader.
func (id GatewayID) String() string { return fmt.Sprintf("%016x", uint64(id)) }

// ParseGatewayID parses the value of GatewayHeader. ok is false if that is absent or malformed.
func ParseGatewayID(text string) (id GatewayID, ok bool) {
	value, err := strconv.ParseUint(text, 16, 64)
	if err != nil || len(text) != 16 {
		return 0, false
	}
	return GatewayID(value), true
}

// ComputeKey returns the key of the block that holds a file's byte at offset.
func ComputeKey(sha256 [32]byte, offset int64) uint64 {
	return binary.BigEndian.Uint64(sha256[:]) + uint64(offset/BlockBytes)*0x9e3779b97f4a7c15
}

// ComputeScore returns a gateway's rendezvous score for key. The usable gateway with the highest score is the owner.
func ComputeScore(key uint64, id GatewayID) uint64 { return mixBits(key ^ uint64(id)) }

// mixBits is the SplitMix64 finalizer.
func mixBits(value uint64) uint64 {
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}
