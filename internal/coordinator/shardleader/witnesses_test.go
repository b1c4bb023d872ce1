package shardleader

import (
	"context"
	"errors"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// restartUnconfirmed starts a leader as after a start of every coordinator, and returns the position before that.
func (s *simulation) restartUnconfirmed(gateways ...string) *wire.HistoryPosition {
	position := s.leader.Load().GetPosition()
	s.stopLeader()
	s.configureTerm = func(_ context.Context, config *Config) { config.ListGateways = func() []string { return gateways } }
	s.startLeader()
	return position
}

func (s *simulation) reportPosition(address string, position *wire.HistoryPosition) {
	ctx, err := s.leader.Load().CheckWitness(s.t.Context(), &wire.WitnessReport{GatewayAddress: address, Position: position})
	s.require(err)
	_, err = s.leader.Load().WatchDeletes(ctx, &wire.WatchDeletesRequest{GatewayId: uint64(time.Now().UnixNano()), Immediate: true})
	s.require(err)
}

func (s *simulation) uploadReferencedFile() (*simulatedFile, *wire.FileReference) {
	file, err := s.storeFile(nil, volumeFileSize, 3)
	s.require(err)
	entry := &wire.FileReference{FileId: file.id, Reference: wire.NewReference(0, time.Now())}
	commit := &wire.CommitUploadRequest{FileId: file.id, VolumeId: file.volumeID, Generation: file.generation, Placements: file.placements, Reference: entry.Reference}
	response, err := s.leader.Load().WriteBatch(s.t.Context(), &wire.WriteBatchRequest{
		Writes: []*wire.ShardWrite{{Write: &wire.ShardWrite_CommitUpload{CommitUpload: commit}}},
	})
	s.require(err)
	s.require(response.Results[0].Status.DecodeError())
	return file, entry
}

func (s *simulation) deleteReference(entry *wire.FileReference) error {
	_, err := s.leader.Load().DeleteFile(s.t.Context(), &wire.DeleteFileRequest{FileId: entry.FileId, Reference: entry.Reference})
	return err
}

func (s *simulation) applyNameCommand(command *wire.NameCommand) error {
	_, err := s.leader.Load().ApplyName(s.t.Context(), &wire.ApplyNameRequest{Command: command})
	return err
}

func TestRemovalsWaitForConfirmation(t *testing.T) {
	for name, test := range map[string]struct {
		// lostChangeCount is the number of changes that the gateway has seen and the shard has lost.
		lostChangeCount   uint64
		expectedCopyCount int
	}{"current disks": {0, 0}, "old disks": {1, 3}} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, layout{peerCount: 6, groupCount: 3, target: 3, spare: 1}, func(s *simulation) {
				deleted, deletedEntry := s.uploadReferencedFile()
				swept, sweptEntry := s.uploadReferencedFile()
				pending, err := s.storeFile(nil, volumeFileSize, 3)
				s.require(err)
				position := s.restartUnconfirmed("gateway")
				position.ChangeCount += test.lostChangeCount
				_, newEntry := s.uploadReferencedFile()
				s.require(s.deleteReference(newEntry)) // A file of this term has no lost history.

				requireOutcome := func(expectedCode link.Code, expectedCopyCount int) {
					s.t.Helper()
					entries := []*wire.FileReference{sweptEntry}
					abort := &wire.ChangeName{Kind: wire.ChangeName_KIND_ABORT_UPLOAD, OperationId: wire.NewReference(0, time.Now())}
					for index, err := range []error{
						s.deleteReference(deletedEntry),
						s.applyNameCommand(&wire.NameCommand{Command: &wire.NameCommand_AbortReferences{AbortReferences: &wire.AbortReferences{References: entries}}}),
						s.applyNameCommand(&wire.NameCommand{Command: &wire.NameCommand_SettleReferences{SettleReferences: &wire.SettleReferences{Removed: entries}}}),
						s.applyNameCommand(&wire.NameCommand{Command: &wire.NameCommand_ChangeName{ChangeName: abort}}),
					} {
						if link.GetCode(err) != expectedCode {
							s.t.Errorf("removal %d returned %v; expected %v", index, err, expectedCode)
						}
					}
					time.Sleep(4 * uploadTimeout)
					for index, file := range []*simulatedFile{deleted, swept, pending} {
						if copies := s.listDiskCopies(file); len(copies) != expectedCopyCount {
							s.t.Errorf("file %d is on the peers %v; expected %d copies", index, copies, expectedCopyCount)
						}
					}
				}
				requireOutcome(link.CodeUnavailable, 3)
				s.reportPosition("gateway", position)
				requireOutcome(link.CodeOK, test.expectedCopyCount)
			})
		})
	}
}

func TestOrdersOnRecordWaitForConfirmation(t *testing.T) {
	runSimulation(t, layout{peerCount: 6, groupCount: 3, target: 3, spare: 1}, func(s *simulation) {
		file, entry := s.uploadReferencedFile()
		holders := s.listDiskCopies(file)
		s.setOnline(false, holders...)
		time.Sleep(time.Second)
		s.require(s.deleteReference(entry))
		position := s.restartUnconfirmed("gateway")
		s.setOnline(true, holders...)
		time.Sleep(time.Minute)
		if copies := s.listDiskCopies(file); len(copies) != len(holders) {
			s.t.Errorf("before the confirmation, the file is on the peers %v; expected %v", copies, holders)
		}
		s.reportPosition("gateway", position)
		time.Sleep(time.Minute)
		if copies := s.listDiskCopies(file); len(copies) != 0 {
			s.t.Errorf("after the confirmation, the file is on the peers %v; expected none", copies)
		}
	})
}

// confirmWithoutWitness restarts the coordinators, and lets the wait for the gateway "witness" time out.
func (s *simulation) confirmWithoutWitness() *wire.HistoryPosition {
	position := s.restartUnconfirmed("absent in the lost history", "witness")
	for range 2 {
		s.reportPosition("absent in the lost history", position)
		time.Sleep(absentWitnessTimeout)
	}
	s.require(s.leader.Load().ConfirmFileAbsence(make([]byte, 32)))
	return position
}

func TestWitnessThatReturnsAfterTimeoutSavesFile(t *testing.T) {
	for name, test := range map[string]struct {
		lostChangeCount   uint64
		expectedCopyCount int
	}{"current disks": {0, 0}, "old disks": {1, 3}} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, layout{peerCount: 6, groupCount: 3, target: 3, spare: 1}, func(s *simulation) {
				file, entry := s.uploadReferencedFile()
				pending, err := s.storeFile(nil, volumeFileSize, 3)
				s.require(err)
				position := s.confirmWithoutWitness()
				abandoned, err := s.storeFile(nil, volumeFileSize, 3)
				s.require(err)
				requireCopies := func(expected int, files ...*simulatedFile) {
					s.t.Helper()
					for index, file := range files {
						if copies := s.listDiskCopies(file); len(copies) != expected {
							s.t.Errorf("file %d is on the peers %v; expected %d copies", index, copies, expected)
						}
					}
				}
				if err := s.deleteReference(entry); link.GetCode(err) != link.CodeUnavailable {
					s.require(err)
				}
				time.Sleep(4 * uploadTimeout)
				requireCopies(3, file, pending)
				requireCopies(0, abandoned)

				position.ChangeCount += test.lostChangeCount // The file got a second name, and the upload was acknowledged.
				s.reportPosition("witness", position)
				s.require(s.deleteReference(entry))
				time.Sleep(4 * uploadTimeout)
				requireCopies(test.expectedCopyCount, file, pending)
			})
		})
	}
}

func TestDeleteByHashEndsRetainedUpload(t *testing.T) {
	runSimulation(t, layout{peerCount: 6, groupCount: 3, target: 3, spare: 1}, func(s *simulation) {
		file, err := s.storeFile(nil, volumeFileSize, 3)
		s.require(err)
		s.confirmWithoutWitness()
		response, err := s.leader.Load().DeleteFile(s.t.Context(), &wire.DeleteFileRequest{
			FileId: file.id, Expected: &wire.FileVersion{}, Pending: &wire.FileVersion{VolumeId: file.volumeID, Generation: file.generation},
		})
		if !response.GetIsPendingDead() || err != nil {
			s.t.Errorf("the delete returned {%v} and %v; expected a dead upload", response, err)
		}
	})
}

func TestRetentionEnds(t *testing.T) {
	t.Parallel()
	delegateSimulation(t)
	synctest.Test(t, func(t *testing.T) {
		for name, endRetention := range map[string]func(table *witnessTable, gateways *[]string){
			"returned gateway": func(table *witnessTable, _ *[]string) {
				table.countReport(&wire.WitnessReport{GatewayAddress: "dead", Position: &wire.HistoryPosition{}}, 0)
				table.countPeerQuorum()
			},
			"removed gateway": func(table *witnessTable, gateways *[]string) {
				*gateways = []string{"a"}
				table.countPeerQuorum()
			},
		} {
			gateways := []string{"a", "dead"}
			table := newWitnessTable(func() []string { return gateways }, true)
			table.countPeerReports()
			for range 2 {
				table.countReport(&wire.WitnessReport{GatewayAddress: "a", Position: &wire.HistoryPosition{}}, 0)
				time.Sleep(absentWitnessTimeout)
			}
			time.Sleep(365 * 24 * time.Hour)
			if table.requireConfirmation() != nil || table.requireNoRetention() == nil {
				t.Errorf("%s: after a year, isConfirmed is %t and isRetaining is %t; expected both", name, table.isConfirmed(), table.isRetaining())
			}
			endRetention(table, &gateways)
			table.countReport(&wire.WitnessReport{GatewayAddress: "a", Position: &wire.HistoryPosition{}}, 0)
			if err := table.requireNoRetention(); err != nil {
				t.Errorf("%s: %v; expected no retention", name, err)
			}
		}
	})
}

// Until the last report, nothing differs from a restart on current disks.
func TestRemovedWitnessSavesFile(t *testing.T) {
	var symptom error
	runSimulation(t, layout{peerCount: 6, groupCount: 3, target: 3, spare: 1}, func(s *simulation) {
		file, entry := s.uploadReferencedFile()
		position := s.restartUnconfirmed("absent in the lost history")
		s.reportPosition("absent in the lost history", position)
		s.require(s.deleteReference(entry))
		time.Sleep(time.Minute)
		position.ChangeCount++ // The file got a second name.
		s.reportPosition("removed witness", position)
		if len(s.listDiskCopies(file)) == 0 {
			symptom = errors.New("the file was deleted with its first name, although the lost history gave it another")
		}
	})
	testutil.ExpectFailure(t, "A rollback that no registered witness reports", symptom)
}

func TestSufficientWitnesses(t *testing.T) {
	for name, test := range map[string]struct {
		withPosition, withoutPosition  []string
		anonymousCount                 uint64
		confirmsAtOnce, confirmsAtLast bool
	}{
		"all":                      {withPosition: []string{"a"}, withoutPosition: []string{"b", "c", "d"}, confirmsAtOnce: true, confirmsAtLast: true},
		"half":                     {withPosition: []string{"a", "b"}, confirmsAtLast: true},
		"one that restarts":        {withPosition: []string{"a", "a", "a", "a"}},
		"unregistered ones":        {withPosition: []string{"a", "x", "y", "z"}},
		"ones with empty disks":    {withPosition: []string{"a"}, withoutPosition: []string{"b", "c"}, confirmsAtLast: true},
		"just upgraded ones":       {withoutPosition: []string{"a", "b"}, confirmsAtLast: true},
		"one with an empty disk":   {withoutPosition: []string{"a"}},
		"ones of earlier releases": {withPosition: []string{"a", "b"}, anonymousCount: 2, confirmsAtOnce: true, confirmsAtLast: true},
	} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, layout{peerCount: 3, groupCount: 3, target: 3}, func(s *simulation) {
				s.uploadFiles(1, smallFileSize)
				position := s.restartUnconfirmed("a", "b", "c", "d")
				for _, expected := range []bool{test.confirmsAtOnce, test.confirmsAtLast} {
					for _, address := range test.withPosition {
						s.reportPosition(address, position)
						time.Sleep(time.Millisecond)
					}
					for _, address := range test.withoutPosition {
						s.reportPosition(address, nil)
					}
					for gatewayID := range test.anonymousCount {
						_, err := s.leader.Load().WatchDeletes(s.t.Context(), &wire.WatchDeletesRequest{GatewayId: gatewayID, Immediate: true})
						s.require(err)
					}
					absenceErr := s.leader.Load().ConfirmFileAbsence(make([]byte, 32))
					key := wire.MakeNameKey(wire.NameTable_NAME_TABLE_OBJECTS, "bucket", "absent")
					response, err := s.leader.Load().GetNames(s.t.Context(), &wire.GetNamesRequest{Keys: [][]byte{key}})
					s.require(err)
					if (absenceErr == nil) != expected || response.MayLackNames == expected {
						s.t.Errorf("an absent file has the error %v, and may_lack_names is %v; expected confirmed absence to be %v", absenceErr, response.MayLackNames, expected)
					}
					time.Sleep(absentWitnessTimeout)
				}
			})
		})
	}
}

// The gateway that kept running may have been cut off from the lost history, of which the others know nothing.
func TestGatewaysWithoutPositionsAwaitPeers(t *testing.T) {
	t.Parallel()
	delegateSimulation(t)
	synctest.Test(t, func(t *testing.T) {
		table := newWitnessTable(func() []string { return []string{"a", "b", "c"} }, true)
		for range 2 {
			table.countReport(&wire.WitnessReport{GatewayAddress: "a", Position: &wire.HistoryPosition{}, IsConfirmed: true}, 0)
			table.countReport(&wire.WitnessReport{GatewayAddress: "b"}, 0)
			time.Sleep(absentWitnessTimeout)
		}
		if table.isConfirmed() {
			t.Error("the history is confirmed by 1 position of 3 gateways; expected a wait for the peers")
		}
		if table.countPeerReports(); !table.isConfirmed() {
			t.Error("the history is unconfirmed after the timeout and the peers' reports; expected it to be confirmed")
		}
	})
}

// A gateway that was cut off, or is of an earlier release, returns with the position of its last lease.
func TestLateLeasePositionRepeatsNoRollback(t *testing.T) {
	runSimulation(t, layout{peerCount: 3, groupCount: 3, target: 3}, func(s *simulation) {
		s.uploadFiles(1, smallFileSize)
		// The simulation's clock is before the origin of the bases.
		_, err := catalog.Propose(s.t.Context(), s.group, &catalogpb.ShardCommand{Command: &catalogpb.ShardCommand_History{History: &wire.HistoryCommand{
			TimeMs: time.Date(2027, time.January, 1, 0, 0, 0, 0, time.UTC).UnixMilli(), Command: &wire.HistoryCommand_BeginTermId{BeginTermId: s.leader.Load().history.termID},
		}}})
		s.require(err)
		renewLease := func(position []byte) []byte {
			response, err := s.leader.Load().WatchDeletes(s.t.Context(), &wire.WatchDeletesRequest{GatewayId: 1, Immediate: true, HistoryPosition: position})
			s.require(err)
			return response.HistoryPosition
		}
		// A leader of an earlier release copies this into a command.
		earlier := &wire.HistoryPosition{}
		s.require(proto.Unmarshal(renewLease(nil), earlier))
		if earlier.TermId == 0 || earlier.GenerationBase != 0 || earlier.PlacementBase != 0 {
			s.t.Errorf("the lease has the position {%v}; expected a term, and no bases in the fields that a command applies", earlier)
		}

		// Both terms had a change that the shard has lost. An appended field replaces the earlier one.
		leasePosition, err := proto.MarshalOptions{}.MarshalAppend(renewLease(nil), &wire.HistoryPosition{ChangeCount: math.MaxUint32})
		s.require(err)
		s.restartUnconfirmed()
		s.uploadFiles(1, smallFileSize)
		lost := s.restartUnconfirmed()
		lost.ChangeCount = math.MaxUint32
		time.Sleep(2 * sweepInterval) // The shard takes catalog version 3.
		s.reportPosition("gateway", lost)
		rollbackTimeMs := s.leader.Load().Shard.GetMeta().History.RollbackTimeMs
		renewLease(leasePosition)
		// A leader of an earlier release issued this one, in a third term of the lost history.
		withoutBases, err := proto.Marshal(&wire.HistoryPosition{Epoch: lost.Epoch, TermId: lost.TermId + 1, ChangeCount: 1})
		s.require(err)
		renewLease(withoutBases)
		if history := s.leader.Load().Shard.GetMeta().History; rollbackTimeMs == 0 || history.RollbackTimeMs != rollbackTimeMs {
			s.t.Errorf("the history is {%v}; expected one rollback, at %d", history, rollbackTimeMs)
		}
	})
}
