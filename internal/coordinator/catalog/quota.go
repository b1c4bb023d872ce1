package catalog

import (
	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func makeUsageKey(bucket string) []byte {
	return wire.MakeNameKey(wire.NameTable_NAME_TABLE_USAGE, bucket)
}

func (t *shardTransaction) editUsage(bucket string, edit func(*wire.BucketUsage)) {
	usage, key := &wire.BucketUsage{}, makeUsageKey(bucket)
	t.read(key, usage)
	if edit(usage); proto.Size(usage) == 0 {
		t.remove(key)
	} else {
		t.write(key, usage)
	}
}

// admitGrowth implements MaxGrowthBytes, CreditRound and UsesCredit of a change that replaces current, which may be nil. It is the
// change's last check, because it charges the credit.
func (t *shardTransaction) admitGrowth(change *wire.ChangeName, current *wire.ObjectRecord, result *wire.NameResult) wire.NameResult_Status {
	if change.MaxGrowthBytes == nil || change.Object == nil || !t.hasCatalogVersion5() {
		return wire.NameResult_STATUS_OK
	}
	growthBytes := change.ComputeGrowth(current)
	if change.IsObjectChange() && change.UploadId != "" {
		t.visitParts(makeUploadKey(change), func(_ *wire.FileName, part *wire.ObjectRecord) { growthBytes -= part.Size })
	}
	if growthBytes > *change.MaxGrowthBytes {
		// The limit is from a reading of the usage, and current may have shrunk or ended since.
		if change.CreditRound != nil {
			return wire.NameResult_STATUS_CREDIT_CHANGED
		}
		result.GrowthBytes = growthBytes
		return wire.NameResult_STATUS_QUOTA_EXCEEDED
	}
	if change.CreditRound == nil {
		return wire.NameResult_STATUS_OK
	}
	usage := &wire.BucketUsage{}
	t.read(makeUsageKey(change.Bucket), usage)
	if usage.Credit.GetRound() != *change.CreditRound || change.UsesCredit && growthBytes > usage.Credit.GetRemainingBytes() {
		return wire.NameResult_STATUS_CREDIT_CHANGED
	}
	if change.UsesCredit && growthBytes > 0 {
		usage.Credit.RemainingBytes -= growthBytes
		t.write(makeUsageKey(change.Bucket), usage)
	}
	return wire.NameResult_STATUS_OK
}

func (t *shardTransaction) grantCredit(command *wire.GrantCredit) {
	usage := &wire.BucketUsage{}
	if t.read(makeUsageKey(command.Bucket), usage); command.Round > usage.Credit.GetRound() {
		usage.Credit = &wire.QuotaCredit{Round: command.Round, GrantedBytes: command.GrantedBytes, RemainingBytes: command.GrantedBytes}
		t.write(makeUsageKey(command.Bucket), usage)
	}
}
