package names

// Under a quota, the version that a move or an undelete writes shares the charge of the version that it is derived from. So it needs no
// space, and the bucket's usage is the same after each of its steps. Package catalog has the rules.

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/selwyn-commons/holdfast/internal/gateway"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// needsShare reports whether a version that is derived from version, within bucket, gets a share.
func (s *Store) needsShare(bucket string, version *Object) bool {
	return version.Size > 0 && s.hasCatalogVersion5() && s.getDirectory().GetQuota(bucket) != nil
}

// addShare returns a share for a write in nameShard, or nil if the bytes of version are no longer charged. version is an object,
// a retained version or a history record of name. The caller passes the share to writeObject.
func (s *Store) addShare(ctx context.Context, nameShard *shard, name Name, version *Object) (*wire.ChargeShare, error) {
	if version.Share != nil {
		if result, err := s.commitShare(ctx, nameShard, &wire.AddShare{ChargeId: version.Share.ChargeId}); err != nil || result.Share != nil {
			return result.GetShare(), err
		}
	}
	versionShard, err := s.findShard(ctx, name)
	if err != nil || version.Retention.GetHistoryId() != 0 {
		return nil, err
	}
	result, err := s.commitShare(ctx, nameShard, &wire.AddShare{
		ChargeId: wire.NewChargeID(versionShard.index), Version: &wire.VersionName{Bucket: name.Bucket, Key: name.Key, VersionId: version.VersionId},
		VersionReference: wire.NewReference(versionShard.index, time.Now()),
	})
	if result.GetStatus() == wire.NameResult_STATUS_CONDITION_FAILED {
		result, err = s.commitShare(ctx, nameShard, &wire.AddShare{ChargeId: result.Share.ChargeId})
	}
	return result.GetShare(), err
}

// commitShare gives command a new reference.
func (s *Store) commitShare(ctx context.Context, nameShard *shard, command *wire.AddShare) (*wire.NameResult, error) {
	command.Reference = wire.NewReference(nameShard.index, time.Now())
	result, err := s.applyChargeCommand(ctx, command.ChargeId, &wire.NameCommand{Command: &wire.NameCommand_AddShare{AddShare: command}}, &command.BrokenLock)
	switch {
	case err != nil:
		s.cancelChange(nameShard, command.ChargeId, command.Reference)
		return nil, err
	case result.Status == wire.NameResult_STATUS_EXPIRED:
		return nil, fmt.Errorf("%w: the sweep has removed share %x; the gateway was paused, or its clock is wrong", gateway.ErrUnavailable, command.Reference)
	}
	return result, nil
}

// applyChargeCommand breaks each lock that refuses command, and repeats that. brokenLock points to the field of command.
func (s *Store) applyChargeCommand(ctx context.Context, chargeID []byte, command *wire.NameCommand, brokenLock *[]byte) (*wire.NameResult, error) {
	chargeShard := s.getFileShard(&wire.FileReference{FileId: chargeID})
	for range maxAttempts {
		result, err := chargeShard.applyCommand(ctx, command)
		if result.GetStatus() != wire.NameResult_STATUS_CHARGE_LOCKED {
			return result, err
		}
		// After the abort of the owner, the share is either in use, or has ended and takes the charge with it.
		for _, entry := range result.References {
			if _, err := s.removeIfUnnamed(ctx, entry); err != nil {
				return nil, err
			}
		}
		*brokenLock = result.References[0].Reference
	}
	return nil, newContentionError(fmt.Sprintf("charge %x", chargeID))
}

// lockCharge keeps moves and undeletes from adding a share beside lastShare, which may be nil, before the write of object has ended.
// It returns the value for wire.ChangeName.LastShareReference.
func (s *Store) lockCharge(ctx context.Context, lastShare *wire.ChargeShare, object *Object) ([]byte, error) {
	if lastShare == nil {
		return nil, nil
	}
	command := &wire.LockCharge{Share: lastShare, Owner: &wire.FileReference{FileId: object.FileId, Reference: object.Reference}}
	result, err := s.applyChargeCommand(ctx, lastShare.ChargeId, &wire.NameCommand{Command: &wire.NameCommand_LockCharge{LockCharge: command}}, &command.BrokenLock)
	if err != nil || result.Status != wire.NameResult_STATUS_OK {
		return nil, err
	}
	return lastShare.Reference, nil
}

// addRestoredShare is addShare for the undelete of version. If that is a history record, it follows the successors within the bucket.
func (s *Store) addRestoredShare(ctx context.Context, nameShard *shard, name Name, version *Object) (*wire.ChargeShare, error) {
	holderName, holder := name, version
	for range maxAttempts {
		share, err := s.addShare(ctx, nameShard, holderName, holder)
		if share != nil || err != nil {
			return share, err
		}
		if version.Retention.HistoryId == 0 {
			return nil, errSelectionOutdated
		}
		if holderName, holder, err = s.findContentHolder(ctx, version.Retention.Successor); holder == nil || holderName.Bucket != name.Bucket || err != nil {
			return nil, err
		}
	}
	return nil, newContentionError(name)
}

// isCharged changes nothing, and reports whether addRestoredShare would return a share.
func (s *Store) isCharged(ctx context.Context, name Name, version *Object) (bool, error) {
	if version.Retention.HistoryId == 0 {
		return true, nil
	}
	if shares, err := s.listShares(ctx, version.Share.GetChargeId(), 1); len(shares) > 0 || err != nil {
		return err == nil, err
	}
	holderName, holder, err := s.findContentHolder(ctx, version.Retention.Successor)
	return holder != nil && holderName.Bucket == name.Bucket, err
}

// listShares returns the oldest shares of a charge. chargeID may be empty.
func (s *Store) listShares(ctx context.Context, chargeID []byte, limit uint32) (shares []*wire.FileReference, err error) {
	if len(chargeID) == 0 {
		return nil, nil
	}
	shard, prefix := s.getFileShard(&wire.FileReference{FileId: chargeID}), wire.MakeFileKey(wire.NameTable_NAME_TABLE_CHARGES, chargeID)
	page, err := shard.scanPage(ctx, &wire.ScanNamesRequest{Shard: shard.index, Prefix: prefix, Limit: limit})
	for _, key := range page.GetKeys() {
		shares = append(shares, &wire.FileReference{FileId: chargeID, Reference: key[len(prefix):]})
	}
	return shares, err
}

// findLastShare returns share, which may be nil, if its charge has no other. Otherwise it returns nil.
func (s *Store) findLastShare(ctx context.Context, share *wire.ChargeShare) (*wire.ChargeShare, error) {
	shares, err := s.listShares(ctx, share.GetChargeId(), 2)
	if err != nil || len(shares) > 1 || len(shares) == 1 && !bytes.Equal(shares[0].Reference, share.Reference) {
		return nil, err
	}
	return share, nil
}

// removeOtherUnnamedShares removes the other shares of the charge of share, up to the first that is in use. They belong to moves and
// undeletes that were refused or interrupted, or that start again.
func (s *Store) removeOtherUnnamedShares(ctx context.Context, share *wire.ChargeShare) error {
	shares, err := s.listShares(ctx, share.GetChargeId(), MaxListEntries)
	for _, entry := range shares {
		if bytes.Equal(entry.Reference, share.Reference) {
			continue
		}
		if isRemoved, err := s.removeIfUnnamed(ctx, entry); !isRemoved {
			return err
		}
	}
	return err
}

// removeShares frees the space of the charges whose last version a command has ended. result may be nil. After a failure, the
// background release and the sweep do that.
func (s *Store) removeShares(ctx context.Context, result *wire.NameResult) {
	if len(result.GetChargeIds()) == 0 {
		return
	}
	s.removeReplacedReferences(ctx, result.ReleasedShares)
	ctx, cancel := context.WithTimeout(ctx, replacedReferenceTimeout)
	defer cancel()
	for _, chargeID := range slices.CompactFunc(slices.SortedFunc(slices.Values(result.ChargeIds), bytes.Compare), bytes.Equal) {
		shares, _ := s.listShares(ctx, chargeID, MaxListEntries) // After an error it is empty.
		s.removeLeadingUnnamed(ctx, shares)
	}
}
