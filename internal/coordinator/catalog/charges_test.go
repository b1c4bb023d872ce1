package catalog

import (
	"errors"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// openShardWithCharge has an object of 7 bytes, whose charge has a second share.
func openShardWithCharge(t *testing.T) (*fencedShard, *wire.ChargeShare) {
	shard := openVersion5Shard(t)
	for !shard.extendNameIndex() {
	}
	shard.changeAt(100, 7, nil)
	return shard, shard.addObjectShare()
}

func (s *fencedShard) addObjectShare() *wire.ChargeShare {
	return s.execute(&wire.NameCommand{Command: &wire.NameCommand_AddShare{AddShare: &wire.AddShare{
		ChargeId: wire.NewChargeID(0), Reference: wire.NewReference(0, time.Now()), VersionReference: wire.NewReference(0, time.Now()),
		Version: &wire.VersionName{Bucket: "bucket", Key: "key", VersionId: s.readCurrentObject().VersionId},
	}}}).Name.Share
}

func (s *fencedShard) requireCountedBytes(expected int64) {
	usage := &wire.BucketUsage{}
	if s.readInto(makeUsageKey("bucket"), usage); usage.SumBytes() != expected {
		s.t.Fatalf("the usage is {%v}; expected %d bytes in total", usage, expected)
	}
}

func (s *fencedShard) purgeTestKey() {
	s.changeAt(200, 0, func(change *wire.ChangeName) { change.IsPurge = true })
}

func TestChargeEndsWithItsLastShareAndRefusesLateCommands(t *testing.T) {
	shard, share := openShardWithCharge(t)
	entry := &wire.FileReference{FileId: share.ChargeId, Reference: share.Reference}
	shard.purgeTestKey()
	shard.requireCountedBytes(7)
	shard.execute(&wire.NameCommand{Command: &wire.NameCommand_CancelChange{CancelChange: entry}})
	shard.execute(&wire.NameCommand{Command: &wire.NameCommand_SettleReferences{SettleReferences: &wire.SettleReferences{Removed: []*wire.FileReference{entry}}}})
	shard.requireCountedBytes(0)
	repeated := shard.execute(&wire.NameCommand{Command: &wire.NameCommand_AddShare{AddShare: &wire.AddShare{ChargeId: share.ChargeId, Reference: share.Reference}}})
	put := shard.newChange(wire.ChangeName_KIND_PUT)
	put.Share, put.RetentionMs = share, new(int64)
	if shard.requireStatus(put, wire.NameResult_STATUS_SHARE_ABORTED); repeated.Name.Status != wire.NameResult_STATUS_EXPIRED {
		t.Errorf("the repeated AddShare returned {%v}; expected STATUS_EXPIRED", repeated.Name)
	}
}

func TestRestoreDropsCharges(t *testing.T) {
	shard, _ := openShardWithCharge(t)
	shard.restore(time.UnixMilli(150))
	shard.requireCountedBytes(7)
	// The share that no version has taken no longer keeps the bytes counted.
	shard.purgeTestKey()
	shard.requireCountedBytes(0)
}

func TestVersionWithVoidShareGetsNewCharge(t *testing.T) {
	shard, _ := openShardWithCharge(t)
	shard.restore(time.UnixMilli(150))
	shard.addObjectShare()
	shard.requireCountedBytes(7)
	shard.purgeTestKey()
	shard.requireCountedBytes(7)
}

func TestLockedChargeGetsNoShareUntilItsLockIsBroken(t *testing.T) {
	shard, second := openShardWithCharge(t)
	share := shard.readCurrentObject().Share
	first, later := wire.NewReference(0, time.Now()), wire.NewReference(0, time.Now())
	requireStatus := func(command *wire.NameCommand, expected wire.NameResult_Status) {
		t.Helper()
		if result := shard.execute(command).Name; result.GetStatus() != expected {
			t.Fatalf("{%v} returned {%v}; expected %v", command, result, expected)
		}
	}
	newLock := func(owner, brokenLock []byte) *wire.NameCommand {
		return &wire.NameCommand{Command: &wire.NameCommand_LockCharge{LockCharge: &wire.LockCharge{
			Share: share, Owner: &wire.FileReference{FileId: make([]byte, 32), Reference: owner}, BrokenLock: brokenLock,
		}}}
	}
	newAddition := func(brokenLock []byte) *wire.NameCommand {
		return &wire.NameCommand{Command: &wire.NameCommand_AddShare{AddShare: &wire.AddShare{
			ChargeId: share.ChargeId, Reference: wire.NewReference(0, time.Now()), BrokenLock: brokenLock,
		}}}
	}
	requireStatus(newLock(first, nil), wire.NameResult_STATUS_CONDITION_FAILED)
	shard.execute(&wire.NameCommand{Command: &wire.NameCommand_SettleReferences{SettleReferences: &wire.SettleReferences{
		Removed: []*wire.FileReference{{FileId: second.ChargeId, Reference: second.Reference}},
	}}})
	requireStatus(newLock(first, nil), wire.NameResult_STATUS_OK)
	requireStatus(newLock(first, nil), wire.NameResult_STATUS_OK)
	requireStatus(newAddition(nil), wire.NameResult_STATUS_CHARGE_LOCKED)
	requireStatus(newLock(later, nil), wire.NameResult_STATUS_CHARGE_LOCKED)
	requireStatus(newLock(later, first), wire.NameResult_STATUS_OK)
	// These are late duplicates.
	requireStatus(newLock(first, nil), wire.NameResult_STATUS_CHARGE_LOCKED)
	requireStatus(newAddition(first), wire.NameResult_STATUS_CHARGE_LOCKED)
	requireStatus(newAddition(later), wire.NameResult_STATUS_OK)
	requireStatus(newAddition(nil), wire.NameResult_STATUS_OK)
	shard.requireCountedBytes(7)
}

// putSharedObject gives the key "moved" the content of openShardWithCharge.
func (s *fencedShard) putSharedObject(share *wire.ChargeShare) {
	s.changeAt(110, 7, func(change *wire.ChangeName) { change.Key, change.Share = "moved", share })
}

// The backup of the charge's shard can be from before the move, and that of the destination's from after it.
func TestRestoreCountsObjectWhoseChargeIsLost(t *testing.T) {
	_, share := openShardWithCharge(t)
	shard := openVersion5Shard(t)
	for !shard.extendNameIndex() {
	}
	shard.putSharedObject(share)
	shard.requireCountedBytes(0)
	shard.restore(time.UnixMilli(150))
	shard.requireCountedBytes(7)
}

func TestRestoreCountsBothNamesOfMoveOnce(t *testing.T) {
	shard, share := openShardWithCharge(t)
	shard.putSharedObject(share)
	for epoch := range uint32(2) {
		batch := shard.db.NewIndexedBatch()
		requireSuccess(t, errors.Join(RestoreShardWithCharges(batch, 5+epoch, time.UnixMilli(150)), batch.Commit(nil), shard.Load(shard.db)))
		shard.requireCountedBytes(7)
	}
	// A later restore without charges makes the kept shares void.
	shard.restore(time.UnixMilli(160))
	shard.purgeTestKey()
	shard.requireCountedBytes(7)
}

func TestRestoreOfSeveralHistoriesCountsBothNamesOfMoveOnce(t *testing.T) {
	shard, share := openShardWithCharge(t)
	shard.putSharedObject(share)
	shard.requireCountedBytes(7)
	shard.restore(time.UnixMilli(150))
	var symptom error
	usage := &wire.BucketUsage{}
	if shard.readInto(makeUsageKey("bucket"), usage); usage.SumBytes() == 14 {
		symptom = errors.New("two names of one moved object of 7 bytes count 14 bytes")
	} else {
		shard.requireCountedBytes(7)
	}
	testutil.ExpectFailure(t, "after a restore that is not of one backup, both names of an undone or interrupted move count toward the quota", symptom)
}
