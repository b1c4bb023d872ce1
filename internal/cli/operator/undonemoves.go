package operator

// An accepted loss undoes a lost move without knowing whether its content was purged in the lost time. Only the peers show that.

import (
	"context"
	"encoding/hex"
	"fmt"
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func makeVersionName(key []byte, record *wire.ObjectRecord) *wire.VersionName {
	name := wire.ParseRecordKey(key)
	return &wire.VersionName{Bucket: name.Bucket, Key: name.Key, VersionId: record.VersionId}
}

// isUndoneMove reports whether catalog.UndoLostMoves, and no client, has created the object or retained version at key.
func isUndoneMove(key []byte, record *wire.ObjectRecord) bool {
	return wire.IsUndoReference(record.Reference, makeVersionName(key, record))
}

// removeUndoneMove removes the object or retained version at key for good, unless a client has replaced it.
func (s *Session) removeUndoneMove(ctx context.Context, shard uint32, key []byte, record *wire.ObjectRecord) error {
	name := makeVersionName(key, record)
	command := &wire.NameCommand{Command: &wire.NameCommand_PurgeVersions{PurgeVersions: &wire.PurgeVersions{Versions: []*wire.VersionName{name}}}}
	if record.Retention == nil {
		changeLog := &wire.ChangeLog{}
		if err := s.readNameRecord(ctx, shard, wire.MakeNameKey(wire.NameTable_NAME_TABLE_CHANGE_LOG), changeLog); err != nil {
			return err
		}
		command.Command = &wire.NameCommand_ChangeName{ChangeName: &wire.ChangeName{
			Kind: wire.ChangeName_KIND_DELETE, OperationId: wire.NewReference(shard, time.Now()), Bucket: name.Bucket, Key: name.Key,
			Condition: &wire.NameCondition{Reference: record.Reference}, FenceSequence: &changeLog.Sequence, RetentionMs: new(int64(0)),
		}}
	}
	s.logger.Warn("removing the source of a lost move, because no file has its content", "name", describeName(key), "sha256", hex.EncodeToString(record.Sha256))
	result, err := wire.ApplyName.Call(ctx, s.getShardLeader(shard), &wire.ApplyNameRequest{Shard: shard, Command: command})
	if err == nil && result.Status != wire.NameResult_STATUS_OK {
		return fmt.Errorf("the removal of %s has the status %v; run recover again", describeName(key), result.Status)
	}
	return err
}
