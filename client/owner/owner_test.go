package owner

import (
	"crypto/sha256"
	"fmt"
	"strings"
	"testing"
)

func findOwner(key uint64, ids []GatewayID) GatewayID {
	best := ids[0]
	for _, id := range ids {
		if ComputeScore(key, id) > ComputeScore(key, best) {
			best = id
		}
	}
	return best
}

func TestBlocksOfOneFileSpreadEvenly(t *testing.T) {
	const gatewayCount, blocksPerGateway = 16, 1000
	var ids []GatewayID
	for index := range gatewayCount {
		ids = append(ids, ComputeGatewayID(fmt.Sprintf("g%d.example.org:7402", index)))
	}
	digest, blockCounts := sha256.Sum256(nil), map[GatewayID]int{}
	for index := range int64(gatewayCount * blocksPerGateway) {
		key := ComputeKey(digest, index*BlockBytes)
		if key != ComputeKey(digest, (index+1)*BlockBytes-1) {
			t.Fatalf("block %d has two keys", index)
		}
		blockCounts[findOwner(key, ids)]++
	}
	for _, id := range ids {
		if count := blockCounts[id]; count < blocksPerGateway*9/10 || count > blocksPerGateway*11/10 {
			t.Errorf("gateway %v owns %d blocks; expected %d within 10%%", id, count, blocksPerGateway)
		}
	}
}

func FuzzParseGatewayID(f *testing.F) {
	for _, text := range []string{"", "1", "00000000000000fF", "+000000000000001"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if id, ok := ParseGatewayID(text); ok && id.String() != strings.ToLower(text) {
			t.Errorf("%q is parsed as %v", text, id)
		}
		if id, ok := ParseGatewayID(ComputeGatewayID(text).String()); !ok || id != ComputeGatewayID(text) {
			t.Errorf("the ID of address %q is parsed as %v, %t", text, id, ok)
		}
	})
}
