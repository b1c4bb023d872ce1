package shardleader

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// slowSteps adds one delay to each commit, and to each call to a peer or a gateway.
type slowSteps struct {
	Group
	Network
	delay *atomic.Int64
}

func (s slowSteps) Propose(ctx context.Context, command []byte) (any, error) {
	syncutil.Sleep(ctx, time.Duration(s.delay.Load()))
	return s.Group.Propose(ctx, command)
}

func (s slowSteps) delayCalls(caller link.Caller) link.Caller {
	return link.CallerFunc(func(ctx context.Context, request link.Request) (link.Response, error) {
		syncutil.Sleep(ctx, time.Duration(s.delay.Load()))
		return caller.Call(ctx, request)
	})
}

func (s slowSteps) Route(peerID uint64) link.Caller { return s.delayCalls(s.Network.Route(peerID)) }

func (s slowSteps) RouteToGateway(peerID uint64) (link.Caller, error) {
	caller, err := s.Network.RouteToGateway(peerID)
	if err != nil {
		return nil, err
	}
	return s.delayCalls(caller), nil
}

// The steps of one volume take turns, so on a starved machine their number decides how long an excess lasts. Volumes do not wait for each other.
func TestExcessAfterMassReturnEndsInFewSerialSteps(t *testing.T) {
	const stepDuration, maxStepCount = 200 * time.Millisecond, 12
	runSimulation(t, layout{18, 6, 4, 1}, func(s *simulation) {
		var delay atomic.Int64
		s.stopLeader()
		s.configureTerm = func(_ context.Context, config *Config) {
			slow := slowSteps{config.Group, config.Network, &delay}
			config.Group, config.Network = slow, slow
		}
		s.startLeader()
		files := append(s.uploadFiles(200, smallFileSize), s.uploadFiles(20, volumeFileSize)...)
		var absent []uint64
		for range 3 {
			absent = append(absent, s.listReadableCopies(files[0])[:2]...)
			s.setOnline(false, absent...)
			time.Sleep(4 * policyDay)
		}
		// The returning holders also have deleted files to remove.
		for _, file := range files[100:200] {
			s.require(s.deleteFile(file))
		}
		files = slices.Delete(files, 100, 200)
		time.Sleep(time.Second)
		countExcess := func() (count int) {
			for _, file := range files {
				count += max(len(s.listDiskCopies(file))-s.settings.GetCopyLimit(), 0)
			}
			return count
		}
		if count := countExcess(); count < len(files) {
			t.Fatalf("the disks have %d surplus copies; expected at least %d", count, len(files))
		}
		delay.Store(int64(stepDuration))
		s.setOnline(true, absent...)
		startTime := time.Now()
		for countExcess() > 0 && time.Since(startTime) < time.Minute {
			time.Sleep(stepDuration / 4)
		}
		if stepCount := int(time.Since(startTime) / stepDuration); stepCount > maxStepCount {
			t.Errorf("the excess lasted for %d commits and calls; expected at most %d", stepCount, maxStepCount)
		}
		delay.Store(0)
	})
}

// restartSlowLeader starts a leader whose commits and calls take stepTime, and waits for its inventories.
func (s *simulation) restartSlowLeader(stepTime time.Duration) {
	var delay atomic.Int64
	delay.Store(int64(stepTime))
	s.configureTerm = func(_ context.Context, config *Config) {
		slow := slowSteps{config.Group, config.Network, &delay}
		config.Group, config.Network = slow, slow
	}
	s.stopLeader()
	s.startLeader()
	time.Sleep(time.Minute)
}

// returnHolderOnStarvedCoordinator needs 0.7 s for each call and commit, and returns an error if the excess lasts over 5 s.
// With needsRejoin, the returning holder has a file that no other has.
func (s *simulation) returnHolderOnStarvedCoordinator(needsRejoin bool) error {
	const stepTime, timeout = 700 * time.Millisecond, 5 * time.Second
	files := s.uploadFiles(2, smallFileSize)
	returningID := s.listDiskCopies(files[0])[0]
	s.setOnline(false, returningID)
	time.Sleep(4 * policyDay)
	if needsRejoin {
		s.loseFile(true, files[1], s.listReadableCopies(files[1])...)
	}
	s.editPeers(func(peer *mockPeer) { peer.answersProofs = true }, 1, 2, 3, 4)
	s.restartSlowLeader(stepTime)
	s.requireDiskCopies(files[0], 1, 2, 3, 4)
	start := time.Now()
	s.setOnline(true, returningID)
	s.waitForCondition("the excess ends", time.Minute, func() bool { return len(s.listDiskCopies(files[0])) == 3 })
	if duration := time.Since(start); duration > timeout {
		return fmt.Errorf("the excess lasted %v; expected at most %v", duration, timeout)
	}
	return nil
}

func TestExcessEndsWithinFiveSecondsOnStarvedCoordinator(t *testing.T) {
	runSimulation(t, layout{4, 4, 3, 0}, func(s *simulation) { s.require(s.returnHolderOnStarvedCoordinator(false)) })
}

func TestExcessOfRejoinedHolderEndsWithinFiveSecondsOnStarvedCoordinator(t *testing.T) {
	runSimulation(t, layout{4, 4, 3, 0}, func(s *simulation) {
		testutil.ExpectFailure(s.t, "an excess outlasts 5 s on a coordinator that is short of CPU time", s.returnHolderOnStarvedCoordinator(true))
	})
}

func TestExcessOfManyFilesOfMixedSizesTakesNoFurtherSteps(t *testing.T) {
	const stepDuration, maxStepCount = time.Second, 11
	runSimulation(t, layout{4, 4, 3, 0}, func(s *simulation) {
		files := append(s.uploadToOneVolume(3*maxBatchFiles, tinyFileSize), s.uploadFiles(1, 2*wire.PartSize)...)
		largeFile, returningID := files[len(files)-1], s.listDiskCopies(files[0])[0]
		if largeFile.volumeID != files[0].volumeID {
			s.t.Fatal("the files are in different volumes")
		}
		s.setOnline(false, returningID)
		time.Sleep(4 * policyDay)
		s.loseFile(true, files[0], s.listReadableCopies(files[0])...) // So the holder rejoins.
		s.editPeers(func(peer *mockPeer) { peer.answersProofs = true }, 1, 2, 3, 4)
		s.restartSlowLeader(stepDuration)
		s.requireDiskCopies(largeFile, 1, 2, 3, 4)
		start := time.Now()
		s.setOnline(true, returningID)
		s.waitForCondition("the first request removes copies", time.Minute, func() bool { return len(s.listDiskCopies(files[1])) == 3 })
		if stepCount := int(time.Since(start) / stepDuration); stepCount > maxStepCount {
			s.t.Errorf("the first removal followed %d commits and calls; expected at most %d", stepCount, maxStepCount)
		}
	})
}
