package catalog

// A charge counts the bytes of all versions that moves and undeletes have derived from one version, within its bucket. It stays in the
// shard that counted that version, so no step of a move changes what any shard counts toward the quota. A share is added before its
// version is committed, and removed after that has ended, by the rules of a file's references. All of this needs catalog version 5.

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// shareUse counts the records that a command has written with a share, minus those that it has removed.
type shareUse struct {
	share *wire.ChargeShare
	count int
}

func makeShareKey(chargeID, reference []byte) []byte {
	return wire.MakeFileKey(wire.NameTable_NAME_TABLE_CHARGES, chargeID, reference)
}

func (t *shardTransaction) getChargeEpoch() uint32 { return cmp.Or(t.meta.ChargeEpoch, t.meta.Epoch) }

// hasShare reports whether a charge counts the bytes of record, which may be nil.
func (t *shardTransaction) hasShare(record *wire.ObjectRecord) bool {
	return record.GetShare() != nil && record.Share.Epoch == t.getChargeEpoch()
}

// readCharge returns the row and the reference of a charge's oldest share, or nil if it has no share.
func (t *shardTransaction) readCharge(chargeID []byte) (charge *wire.Charge, reference []byte, hasOtherShare bool) {
	prefix := makeShareKey(chargeID, nil)
	page, charge := t.scanNames(prefix, 1), &wire.Charge{}
	if len(page.GetValues()) == 0 {
		return nil, nil, false
	}
	t.fail(proto.Unmarshal(page.Values[0], charge))
	return charge, page.Keys[0][len(prefix):], page.IsTruncated
}

// checkLock returns the refusal of a command for a charge whose lock is not among passedLocks, or nil. reference is that of readCharge.
func checkLock(chargeID, reference []byte, charge *wire.Charge, passedLocks ...[]byte) *wire.NameResult {
	if len(charge.LockReference) == 0 || slices.ContainsFunc(passedLocks, func(lock []byte) bool { return bytes.Equal(lock, charge.LockReference) }) {
		return nil
	}
	return &wire.NameResult{Status: wire.NameResult_STATUS_CHARGE_LOCKED, References: []*wire.FileReference{
		{FileId: charge.LockFileId, Reference: charge.LockReference}, {FileId: chargeID, Reference: reference},
	}}
}

func (t *shardTransaction) lockCharge(command *wire.LockCharge) Result {
	chargeID, owner := command.Share.GetChargeId(), command.Owner
	if idSize := len(crypt.FileID{}); len(chargeID) != idSize || len(owner.GetFileId()) != idSize || len(owner.GetReference()) != wire.ReferenceSize {
		return reject(link.CodeInvalid, "share.charge_id, owner.file_id and owner.reference have %d, %d and %d bytes; expected %d, %[4]d and %d",
			len(chargeID), len(owner.GetFileId()), len(owner.GetReference()), idSize, wire.ReferenceSize)
	}
	charge, reference, hasOtherShare := t.readCharge(chargeID)
	if charge == nil {
		return Result{Name: &wire.NameResult{}} // The share is void, so its record counts by itself.
	}
	if hasOtherShare || !bytes.Equal(reference, command.Share.Reference) {
		return Result{Name: &wire.NameResult{Status: wire.NameResult_STATUS_CONDITION_FAILED}}
	}
	if refusal := checkLock(chargeID, reference, charge, command.BrokenLock, owner.Reference); refusal != nil {
		return Result{Name: refusal}
	}
	charge.LockFileId, charge.LockReference = owner.FileId, owner.Reference
	t.write(makeShareKey(chargeID, reference), charge)
	return Result{Name: &wire.NameResult{}}
}

func (t *shardTransaction) addChargeBytes(bucket string, byteCount int64) {
	t.editUsage(bucket, func(usage *wire.BucketUsage) { usage.ChargeBytes += byteCount })
}

func (t *shardTransaction) addShare(command *wire.AddShare) Result {
	switch {
	case len(command.ChargeId) != len(crypt.FileID{}):
		return reject(link.CodeInvalid, "charge_id has %d bytes; expected %d", len(command.ChargeId), len(crypt.FileID{}))
	case len(command.Reference) != wire.ReferenceSize || command.Version != nil && len(command.VersionReference) != wire.ReferenceSize:
		return reject(link.CodeInvalid, "reference and version_reference have %d and %d bytes; expected %d", len(command.Reference), len(command.VersionReference), wire.ReferenceSize)
	case t.isReferenceRemoved(command.Reference):
		return Result{Name: &wire.NameResult{Status: wire.NameResult_STATUS_EXPIRED}}
	}
	if command.Version != nil {
		if share := t.ensureShare(command); share != nil && !bytes.Equal(share.ChargeId, command.ChargeId) {
			return Result{Name: &wire.NameResult{Status: wire.NameResult_STATUS_CONDITION_FAILED, Share: share}}
		}
	}
	charge, oldest, _ := t.readCharge(command.ChargeId)
	if charge == nil {
		return Result{Name: &wire.NameResult{Status: wire.NameResult_STATUS_NO_VERSION}}
	}
	if refusal := checkLock(command.ChargeId, oldest, charge, command.BrokenLock); refusal != nil {
		return Result{Name: refusal}
	}
	if len(charge.LockReference) > 0 {
		charge.LockFileId, charge.LockReference = nil, nil
		t.write(makeShareKey(command.ChargeId, oldest), charge)
	}
	t.write(makeShareKey(command.ChargeId, command.Reference), charge)
	t.trackReference(command.ChargeId, command.Reference)
	return Result{Name: &wire.NameResult{Share: &wire.ChargeShare{ChargeId: command.ChargeId, Reference: command.Reference, Epoch: t.getChargeEpoch()}}}
}

// ensureShare returns the share of command.Version, and creates its charge if it has none. It returns nil if the version has ended.
func (t *shardTransaction) ensureShare(command *wire.AddShare) *wire.ChargeShare {
	name := &wire.FileName{Kind: wire.FileName_KIND_OBJECT, Bucket: command.Version.Bucket, Key: command.Version.Key}
	record := t.readObject(name.MakeRecordKey())
	if record == nil || record.VersionId != command.Version.VersionId {
		name = command.Version.MakeFileName()
		record = t.readObject(name.MakeRecordKey())
	}
	if record == nil || t.hasShare(record) {
		return record.GetShare()
	}
	shared := proto.CloneOf(record)
	shared.Share = &wire.ChargeShare{ChargeId: command.ChargeId, Reference: command.VersionReference, Epoch: t.getChargeEpoch()}
	t.write(name.MakeRecordKey(), shared)
	t.updateNameIndex(name, record, shared)
	t.write(makeShareKey(command.ChargeId, command.VersionReference), &wire.Charge{Bucket: name.Bucket, Size: record.Size})
	t.addChargeBytes(name.Bucket, record.Size)
	return shared.Share
}

// removeShare reports whether the shard had the share. A charge ends with its last one.
func (t *shardTransaction) removeShare(chargeID, reference []byte) bool {
	charge := &wire.Charge{}
	if !t.hasCatalogVersion5() || !t.read(makeShareKey(chargeID, reference), charge) {
		return false
	}
	t.remove(makeShareKey(chargeID, reference))
	t.remove(makeUnconfirmedKey(reference))
	t.recordRemovedReference(reference)
	if remaining, _, _ := t.readCharge(chargeID); remaining == nil {
		t.addChargeBytes(charge.Bucket, -charge.Size)
	}
	return true
}

// chooseShare returns the share of the object or part that change puts over current, which may be nil.
func (t *shardTransaction) chooseShare(change *wire.ChangeName, current *wire.ObjectRecord) *wire.ChargeShare {
	switch {
	case !change.IsObjectChange() || !t.hasCatalogVersion5():
		return nil
	case change.KeepsVersion(current):
		return current.GetShare()
	case t.consumesVersion(change):
		return t.readObject(wire.MakeVersionKey(change.Bucket, change.Key, change.Restored.VersionId)).GetShare()
	}
	return change.Share
}

// countShareUse follows the write of a record with share, or with the count -1 its removal. share may be nil.
func (t *shardTransaction) countShareUse(share *wire.ChargeShare, count int) {
	if share == nil {
		return
	}
	if t.shareUses == nil {
		t.shareUses = map[string]shareUse{}
	}
	t.shareUses[string(share.Reference)] = shareUse{share, t.shareUses[string(share.Reference)].count + count}
}

// releaseOfferedShare follows a successful change, and has finishShareUses release its share unless a version has taken that.
func (t *shardTransaction) releaseOfferedShare(share *wire.ChargeShare) {
	if _, isTaken := t.shareUses[string(share.GetReference())]; share != nil && !isTaken && !t.read(makeIDKey(prefixNamed, share.Reference), &wire.Empty{}) {
		t.countShareUse(share, -1)
	}
}

// finishShareUses ends a command. A share that has only passed from one record to another stays in use.
func (t *shardTransaction) finishShareUses(result *wire.NameResult) {
	for _, reference := range slices.Sorted(maps.Keys(t.shareUses)) {
		use := t.shareUses[reference]
		if use.count < 0 {
			result.ChargeIds = append(result.ChargeIds, use.share.ChargeId)
		}
		switch entry := (&wire.FileReference{FileId: use.share.ChargeId, Reference: use.share.Reference}); {
		case use.count > 0:
			t.write(makeIDKey(prefixNamed, entry.Reference), &wire.Empty{})
		case use.count == 0:
		case t.removeShare(entry.FileId, entry.Reference):
			t.remove(makeIDKey(prefixNamed, entry.Reference))
		default:
			t.releaseReference(&wire.ObjectRecord{FileId: entry.FileId, Reference: entry.Reference}, result)
			result.ReleasedShares = append(result.ReleasedShares, entry)
		}
	}
	t.shareUses = nil
}

// dropCharges makes every record count by itself again. It accompanies a new epoch, whose shards can be from different times.
func (t *shardTransaction) dropCharges() {
	t.meta.ChargeEpoch = 0
	prefix := wire.MakeNameKey(wire.NameTable_NAME_TABLE_CHARGES)
	t.fail(t.batch.DeleteRange(prefix, wire.ComputePrefixEnd(prefix), nil))
	t.fail(scanRecords(t.batch, byte(wire.NameTable_NAME_TABLE_USAGE), func(key []byte, _ *wire.BucketUsage) error {
		t.editUsage(string(key[1:]), func(usage *wire.BucketUsage) { usage.SharedBytes, usage.ChargeBytes = 0, 0 })
		return t.err
	}))
}
