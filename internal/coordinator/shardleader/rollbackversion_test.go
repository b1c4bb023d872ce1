package shardleader

import (
	"context"
	"errors"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// rollBackToVersion2 records a rollback to a shard of catalog version 2 with a public bucket and a pending upload. The root
// group raises the version raiseDelay after the start. earlyPosition is of another term of the lost history.
func (s *simulation) rollBackToVersion2(raiseDelay time.Duration) (pending *simulatedFile, earlyPosition *wire.HistoryPosition) {
	pending, _, position := s.restartAtVersion2(raiseDelay)
	s.reportPosition("gateway", position)
	if !s.group.shard.GetMeta().History.MayLackNames {
		s.t.Fatal("no rollback is on record")
	}
	return pending, &wire.HistoryPosition{Epoch: position.Epoch, TermId: position.TermId + 1, ChangeCount: position.ChangeCount}
}

// restartAtVersion2 is rollBackToVersion2 without the report of lostPosition.
func (s *simulation) restartAtVersion2(raiseDelay time.Duration) (pending, committed *simulatedFile, lostPosition *wire.HistoryPosition) {
	configureVersion := func(raiseTime time.Time, listGateways func() []string) {
		s.configureTerm = func(_ context.Context, config *Config) {
			config.ListGateways = listGateways
			config.HasCatalogVersion = func(version uint32) bool { return version <= wire.CatalogVersion2 || time.Now().After(raiseTime) }
		}
	}
	s.stopLeader()
	s.createShard()
	configureVersion(time.Now().Add(time.Hour), nil)
	s.startLeader()
	s.leader.Load().waitForTerm()
	record := &wire.BucketRecord{State: wire.BucketRecord_STATE_ACTIVE, Version: 1, Settings: &wire.BucketSettings{PublicRead: true, MaxAgeS: 7}}
	s.require(s.applyNameCommand(&wire.NameCommand{Command: &wire.NameCommand_SetBucket{SetBucket: &wire.SetBucket{Bucket: "family", Record: record}}}))
	committed = s.uploadFiles(1, volumeFileSize)[0]
	pending, err := s.storeFile(nil, volumeFileSize, 3)
	s.require(err)
	position := s.leader.Load().GetPosition()
	position.ChangeCount++
	if version := s.group.shard.GetMeta().CatalogVersion; version >= wire.CatalogVersion3 {
		s.t.Fatalf("the shard has catalog version %d; expected an earlier one", version)
	}
	s.stopLeader()
	configureVersion(time.Now().Add(raiseDelay), func() []string { return []string{"gateway"} })
	s.startLeader()
	return pending, committed, position
}

func TestRollbackToVersion2ClosesPublicBuckets(t *testing.T) {
	for name, raiseDelay := range map[string]time.Duration{"prompt raise": time.Second, "late coordinator": time.Hour} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, layout{peerCount: 6, groupCount: 3, target: 3, spare: 1}, func(s *simulation) {
				s.rollBackToVersion2(raiseDelay)
				page, err := s.leader.Load().ScanNames(s.t.Context(), &wire.ScanNamesRequest{Prefix: []byte{byte(wire.NameTable_NAME_TABLE_BUCKETS)}, Limit: 1})
				s.require(err)
				record := &wire.BucketRecord{}
				s.require(proto.Unmarshal(page.Values[0], record))
				if record.State != wire.BucketRecord_STATE_ACTIVE || !proto.Equal(record.Settings, &wire.BucketSettings{MaxAgeS: 7}) {
					s.t.Errorf("the bucket is %v; expected it to be active and private, with its max_age_s", record)
				}
			})
		})
	}
}

// runVersion3RuleChecks passes to report the violation, or nil, of each rule that version 3 adds to a rollback.
func runVersion3RuleChecks(t *testing.T, raiseDelay time.Duration, report func(*testing.T, error)) {
	for name, check := range map[string]func(*simulation, *simulatedFile, *wire.HistoryPosition) error{
		"pending upload": func(s *simulation, pending *simulatedFile, _ *wire.HistoryPosition) error {
			file, err := s.leader.Load().readFile(pending.id)
			if s.require(err); file.Generation != pending.generation {
				return errors.New("the location of the pending upload is forgotten")
			}
			return nil
		},
		"late witness": func(s *simulation, _ *simulatedFile, earlyPosition *wire.HistoryPosition) error {
			rollbackTimeMs := s.group.shard.GetMeta().History.RollbackTimeMs
			if s.reportPosition("late", earlyPosition); s.group.shard.GetMeta().History.RollbackTimeMs != rollbackTimeMs {
				return errors.New("the rollback is recorded twice")
			}
			return nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, layout{peerCount: 6, groupCount: 3, target: 3, spare: 1}, func(s *simulation) {
				pending, earlyPosition := s.rollBackToVersion2(raiseDelay)
				time.Sleep(raiseDelay + 2*sweepInterval)
				report(s.t, check(s, pending, earlyPosition))
			})
		})
	}
}

func TestRollbackToVersion2IsRecordedWithoutDelay(t *testing.T) {
	runSimulation(t, layout{peerCount: 6, groupCount: 3, target: 3, spare: 1}, func(s *simulation) {
		s.rollBackToVersion2(time.Hour)
		if delay := witnessReportTimeout - time.Until(s.leader.Load().witnesses.reportDeadline); delay > 0 {
			s.t.Errorf("the rollback was recorded %v after the term's start; expected no delay", delay)
		}
	})
}

func TestRollbackToVersion2AfterRaiseHasRulesOfVersion3(t *testing.T) {
	runVersion3RuleChecks(t, -time.Second, func(t *testing.T, err error) { testutil.RequireNoError(t, err) })
}

func TestRollbackToVersion2WithLateCoordinator(t *testing.T) {
	runVersion3RuleChecks(t, time.Second, func(t *testing.T, err error) {
		testutil.ExpectFailure(t, "a rollback that is recorded at catalog version 2 lacks the rules of version 3", err)
	})
}

func TestRecoverKeepsRepeatedUploadAtVersion2(t *testing.T) {
	for name, isRecorded := range map[string]bool{"after the record": true, "before the record": false} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, layout{peerCount: 6, groupCount: 3, target: 3, spare: 1}, func(s *simulation) {
				_, deleted, position := s.restartAtVersion2(time.Hour)
				if isRecorded {
					s.reportPosition("gateway", position)
				}
				repeated, err := s.storeFile(deleted.id, volumeFileSize, 3)
				s.require(err)
				s.require(s.commitFile(repeated))
				s.reportPosition("gateway", position)
				tombstones := []*wire.FileEntry{{FileId: deleted.id, Generation: deleted.generation}}
				response, err := s.leader.Load().RecoverVolume(s.t.Context(), &wire.RecoverVolumeRequest{VolumeId: deleted.volumeID, RemovedFiles: tombstones})
				s.require(err)
				var symptom error
				if response.DeletedCount > 0 {
					symptom = errors.New("the tombstone of an earlier delete ended the acknowledged file")
				}
				if !isRecorded {
					testutil.ExpectFailure(s.t, "an upload at catalog version 2 precedes the record of a rollback", symptom)
				}
				s.require(symptom)
			})
		})
	}
}

func TestRollbackToVersion2RaisesVersionThatArrivedInItsTerm(t *testing.T) {
	runSimulation(t, layout{peerCount: 6, groupCount: 3, target: 3, spare: 1}, func(s *simulation) {
		pending, _, position := s.restartAtVersion2(time.Millisecond)
		time.Sleep(2 * time.Millisecond)
		s.reportPosition("gateway", position)
		file, err := s.leader.Load().readFile(pending.id)
		if s.require(err); file.Generation != pending.generation {
			s.t.Error("the location of the pending upload is forgotten")
		}
	})
}
