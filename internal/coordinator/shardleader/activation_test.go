package shardleader

import (
	"context"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// interceptingGroup calls intercept before each proposal.
type interceptingGroup struct {
	Group
	intercept func(*catalogpb.ShardCommand)
}

func (g interceptingGroup) Propose(ctx context.Context, command []byte) (any, error) {
	decoded := &catalogpb.ShardCommand{}
	if err := proto.Unmarshal(command, decoded); err != nil {
		return nil, err
	}
	g.intercept(decoded)
	return g.Group.Propose(ctx, command)
}

// At a spare of 0, the repair has the slot of the expired holder, whose return is committed after the activation.
func TestRepairActivatesNoCopyAfterHolderReturnedDuringCommit(t *testing.T) {
	for name, spare := range map[string]uint32{"floor": 2, "copy limit": 0} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, layout{4, 4, 3, spare}, func(s *simulation) {
				file := s.uploadFiles(1, volumeFileSize)[0]
				holderIDs, isCommitted := s.listDiskCopies(file), make(chan struct{})
				s.configureTerm = func(_ context.Context, config *Config) {
					config.Group = interceptingGroup{config.Group, func(command *catalogpb.ShardCommand) {
						if change := command.GetChangeHolder().GetChange(); change == catalogpb.ChangeHolder_CHANGE_ACTIVATE {
							s.setOnline(true, holderIDs[0])
							time.Sleep(8 * time.Second)
							close(isCommitted)
						} else if change == catalogpb.ChangeHolder_CHANGE_REJOIN_ALL_SLOTS {
							time.Sleep(9 * time.Second)
						}
					}}
				}
				s.stopLeader()
				s.startLeader()
				s.withLock(func() {
					s.onCopy = func(peer *mockPeer, _ *simulatedFile) {
						s.t.Errorf("peer %d has a fourth copy; expected none", peer.id)
					}
				})
				s.setOnline(false, holderIDs[0])
				select {
				case <-isCommitted:
				case <-time.After(10 * policyDay):
					s.t.Fatal("no activation was committed")
				}
				time.Sleep(time.Minute)
				s.requireDiskCopies(file, holderIDs...)
				s.requireAccurateCatalog(file)
			})
		})
	}
}

func TestDelayedActivationMakesNoCopy(t *testing.T) {
	runSimulation(t, layout{4, 4, 3, 2}, func(s *simulation) {
		file := s.uploadFiles(1, volumeFileSize)[0]
		holderIDs := s.listDiskCopies(file)
		s.restartLeaderWithNetwork(func(network Network) Network {
			return interceptingNetwork{network, func(_ uint64, request link.Request) error {
				if request.Method == wire.Activate.ID {
					s.setOnline(true, holderIDs[0])
					time.Sleep(wire.FencingTokenLifetime + time.Second)
				}
				return nil
			}}
		})
		s.setOnline(false, holderIDs[0])
		s.waitForCondition("the holder has returned", 10*policyDay, func() bool { return len(s.listReadableCopies(file)) == 3 })
		time.Sleep(time.Minute)
		s.requireDiskCopies(file, holderIDs...)
	})
}

// The destination has another file of the volume, so nothing is staged. The returning holder has one of the batch's two files.
func TestRepairToActiveHolderOmitsFileThatReturnsToFloor(t *testing.T) {
	runSimulation(t, layout{4, 4, 4, 4}, func(s *simulation) {
		const returningID, destinationID, fileSize = 3, 4, 1 << 20
		files := s.uploadToOneVolume(3, fileSize)
		returned, lacking := files[0], files[1]
		s.editPeers(func(peer *mockPeer) { peer.uplink = fileSize / 10 }, 1, 2)
		batches := make(chan struct{}, 1)
		s.withLock(func() {
			s.onBatch = func(request *wire.CopyFilesRequest) {
				if request.DestinationPeerId == destinationID && request.VolumeId == returned.volumeID && len(request.Files) == 2 {
					syncutil.Notify(batches)
				}
			}
		})
		s.setRefusesWrites(true, returningID)
		s.loseFile(true, lacking, returningID)
		time.Sleep(time.Second)
		s.setOnline(false, returningID)
		s.loseFile(false, lacking, destinationID)
		s.loseFile(true, returned, destinationID)
		select {
		case <-batches:
		case <-time.After(policyDay):
			s.t.Fatal("no batch had both files")
		}
		s.setOnline(true, returningID)
		s.waitForCondition("the other file is repaired", time.Minute, func() bool { return slices.Contains(s.listDiskCopies(lacking), destinationID) })
		s.requireDiskCopies(returned, 1, 2, returningID)
	})
}
