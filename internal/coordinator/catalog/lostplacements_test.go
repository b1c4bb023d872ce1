package catalog

import (
	"math"
	"reflect"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func (s *testShard) getHistoryPosition() *wire.HistoryPosition {
	meta := s.GetMeta()
	return &wire.HistoryPosition{
		Epoch: meta.Epoch, TermId: meta.History.TermId, ChangeCount: meta.History.ChangeCount, GenerationBase: meta.GenerationBase, PlacementBase: meta.PlacementBase,
	}
}

func TestSkipPlacementsRenumbersHoldersOnce(t *testing.T) {
	for name, editPosition := range map[string]func(*wire.HistoryPosition){
		"higher base":               func(position *wire.HistoryPosition) { position.Epoch++; position.PlacementBase += minPlacementGap },
		"equal base":                func(position *wire.HistoryPosition) { position.Epoch++ },
		"slightly lower base":       func(position *wire.HistoryPosition) { position.Epoch++; position.PlacementBase-- },
		"late witness of old disks": func(position *wire.HistoryPosition) { position.PlacementBase += minPlacementGap },
	} {
		t.Run(name, func(t *testing.T) {
			shard := openTestShard(t)
			defer shard.close()
			file := shard.upload(makeFileID(1), lostVolumeID, "")
			shard.execute(&wire.HistoryCommand{TimeMs: testRestoreTime.UnixMilli(), Command: &wire.HistoryCommand_BeginTermId{BeginTermId: 8}})
			shard.raiseVersion()
			shard.execute(&wire.HistoryCommand{TimeMs: testRestoreTime.UnixMilli(), Command: &wire.HistoryCommand_BeginRollback{BeginRollback: &wire.BeginRollback{}}})
			changeHolder := func(peerID uint64, change catalogpb.ChangeHolder_Change) {
				volume := shard.GetVolume(lostVolumeID)
				requireSuccess(t, shard.execute(&catalogpb.ChangeHolder{
					VolumeId: volume.ID, Placement: volume.FindPeer(peerID).Placement, Change: change, ExpectedVersion: volume.Version,
				}).Err)
			}
			changeHolder(1, catalogpb.ChangeHolder_CHANGE_BEGIN_DROP)
			changeHolder(2, catalogpb.ChangeHolder_CHANGE_EXPIRE)
			shard.execute(&catalogpb.UpdateCopies{Updates: []*catalogpb.CopyUpdate{{VolumeId: lostVolumeID, PeerId: 2, Evicted: []byte(seqset.Of(file.Generation))}}})
			expected, previous := shard.GetVolume(lostVolumeID).Holders, shard.GetMeta()
			requireSuccess(t, shard.execute(&catalogpb.AddHolder{VolumeId: lostVolumeID, PeerId: 4, Staged: true}).Err)

			position := shard.getHistoryPosition()
			position.TermId, position.GenerationBase = 7, position.GenerationBase-1
			editPosition(position)
			command := &wire.HistoryCommand{Command: &wire.HistoryCommand_SkipPlacements{SkipPlacements: position}}
			shard.execute(command)
			volume := shard.GetVolume(lostVolumeID)
			if len(volume.Holders) != len(expected) {
				t.Fatalf("the holders are %+v; expected only the staged one to be removed", volume.Holders)
			}
			for index, holder := range volume.Holders {
				if holder.Placement <= position.PlacementBase+minPlacementGap {
					t.Errorf("the placement is %d; expected over %d", holder.Placement, position.PlacementBase+minPlacementGap)
				}
				if holder.Placement = expected[index].Placement; !reflect.DeepEqual(holder, expected[index]) {
					t.Errorf("apart from its placement, the holder is %+v; expected %+v", holder, expected[index])
				}
			}
			if meta := shard.GetMeta(); meta.GenerationBase != previous.GenerationBase || meta.History.RollbackTimeMs != previous.History.RollbackTimeMs {
				t.Errorf("the meta record is {%v}; expected no rollback after {%v}", meta, previous)
			}
			if shard.execute(command); shard.GetVolume(lostVolumeID).Version != volume.Version {
				t.Error("a repeated command changed the volume")
			}
		})
	}
}

func TestOwnHistoryReusesNoPlacements(t *testing.T) {
	shard := openTestShard(t)
	defer shard.close()
	shard.raiseVersion()
	positions := []*wire.HistoryPosition{nil, {Epoch: 9}, {Epoch: 9, PlacementBase: math.MaxUint32 - minPlacementGap}}
	for step := range 12 {
		now := testRestoreTime.Add(time.Duration(step*step) * time.Hour)
		switch {
		case step == 7:
			shard.restore(now)
		case step%3 == 2:
			shard.execute(&wire.HistoryCommand{TimeMs: now.UnixMilli(), Command: &wire.HistoryCommand_BeginRollback{BeginRollback: &wire.BeginRollback{}}})
		default:
			shard.execute(&wire.HistoryCommand{TimeMs: now.UnixMilli(), Command: &wire.HistoryCommand_BeginTermId{BeginTermId: uint64(step + 1)}})
		}
		positions = append(positions, shard.getHistoryPosition())
		for _, position := range positions {
			if MayReusePlacements(shard.GetMeta(), position) {
				t.Errorf("at step %d, MayReusePlacements is true for {%v}; expected false", step, position)
			}
		}
	}
}
