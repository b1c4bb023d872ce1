package wire

import (
	"cmp"
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
)

const takedownPageSize = 1000

var (
	// SyncTakedown is served by every shard's leader.
	SyncTakedown = link.Method[SyncTakedownRequest, SyncTakedownResponse]{ID: 540, Name: "SyncTakedown"}
	// AdvanceTakedown is served by a gateway.
	AdvanceTakedown = link.Method[AdvanceTakedownRequest, Empty]{ID: 541, Name: "AdvanceTakedown"}
)

// IsBlocking reports whether the file is refused. t may be nil.
func (t *Takedown) IsBlocking() bool { return t != nil && t.Stage != Takedown_STAGE_LIFTED }

// Follows reports whether t is a later state than other. nil precedes every state.
func (t *Takedown) Follows(other *Takedown) bool {
	return cmp.Or(cmp.Compare(t.GetNumber(), other.GetNumber()), cmp.Compare(t.GetStage(), other.GetStage())) > 0
}

// ScanTakedowns visits all takedown records of a shard, whose leader is leader.
func ScanTakedowns(ctx context.Context, leader link.Caller, shard uint32, visit func(*TakedownRecord)) error {
	request := &ScanNamesRequest{Shard: shard, Prefix: MakeNameKey(NameTable_NAME_TABLE_TAKEDOWNS), Limit: takedownPageSize}
	for {
		page, err := ScanNames.Call(ctx, leader, request)
		if err != nil {
			return err
		}
		for _, value := range page.Values {
			record := &TakedownRecord{}
			if err := proto.Unmarshal(value, record); err != nil {
				return err
			}
			visit(record)
		}
		if !page.IsTruncated {
			return nil
		}
		request.Start = slices.Concat(page.Keys[len(page.Keys)-1], []byte{0})
	}
}
