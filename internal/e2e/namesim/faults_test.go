package namesim

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/base/testutil/deterministic"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

type faultKind string

const (
	// faultShortDelay delays a request, a response or a commit by less than any timeout.
	faultShortDelay faultKind = "short delay"
	// faultLongDelay delays a request or a response for longer than some timeouts, and delivers it even to a caller that has left.
	faultLongDelay faultKind = "long delay"
	// faultLostResponse breaks the connection, so the caller repeats a request that is still executed, possibly later.
	faultLostResponse faultKind = "lost response"
	faultCrash        faultKind = "crash"
	faultLeaderChange faultKind = "leader change"
	// faultDuplicate is a proxy that repeats a client's request, which may be in progress or have succeeded.
	faultDuplicate faultKind = "duplicate"
	// faultPause stops all processes for longer than a lease, and faultLongPause for longer than the sweep waits for a writer.
	faultPause     faultKind = "pause"
	faultLongPause faultKind = "long pause"
	// faultRestore takes every shard from a backup. faultTrustedDisk takes some shards from old disks.
	faultRestore     faultKind = "restore"
	faultTrustedDisk faultKind = "trusted disk"
)

const (
	maxShortDelay = 300 * time.Millisecond
	maxLongDelay  = 15 * time.Second
	// recoveryTime follows each fault. It outlasts the leases of a former leader or gateway.
	recoveryTime = 6 * time.Second
)

type faultInjector struct {
	// kinds are drawn for each call with the probability rate, while isEnabled is set.
	kinds     []faultKind
	rate      float64
	isEnabled bool
	count     int
	// recoveredAt is recoveryTime after the end of the last fault.
	recoveredAt time.Time
	// backups has one state of all shards for each call of takeBackup since the last loss.
	backups [][]*pebble.Batch
	// lossCount also serves as the ballot of a trusted disk.
	lossCount uint64
}

// callFault is what happens to one call. The zero value is no fault.
type callFault struct {
	requestDelay, responseDelay time.Duration
	breaksConnection            bool
	afterSend, afterCall        func()
}

func (s *simulation) recordFault(kind faultKind, duration time.Duration, format string, arguments ...any) {
	s.counts[string(kind)]++
	s.tracef("FAULT "+format, arguments...)
	s.recordDisturbance(duration)
}

func (s *simulation) recordDisturbance(duration time.Duration) {
	s.faults.count++
	if recoveredAt := time.Now().Add(duration + recoveryTime); recoveredAt.After(s.faults.recoveredAt) {
		s.faults.recoveredAt = recoveredAt
	}
}

// drawFaultKind returns "" for no fault.
func (s *simulation) drawFaultKind() faultKind {
	isTargeted := s.scenario.target == "" ||
		slices.ContainsFunc(s.model.requests, func(r *request) bool { return r.runningCount > 0 && r.operation == s.scenario.target })
	if f := &s.faults; f.isEnabled && isTargeted && len(f.kinds) > 0 && s.faultRandom.Float64() < f.rate {
		return drawElement(s.faultRandom, f.kinds)
	}
	return ""
}

func (s *simulation) drawCallFault(from sender, describeCall func() string) (fault callFault) {
	switch kind, random := s.drawFaultKind(), s.faultRandom; kind {
	case faultShortDelay, faultLongDelay:
		delay, message := drawDuration(random, 5*time.Millisecond, maxShortDelay), "request"
		if kind == faultLongDelay {
			delay = drawDuration(random, time.Second, maxLongDelay)
		}
		if fault.requestDelay = delay; random.IntN(2) == 0 {
			fault, message = callFault{responseDelay: delay}, "response"
		}
		s.recordFault(kind, delay, "the %s of %s is delayed by %v", message, describeCall(), delay.Round(time.Millisecond))
	case faultLostResponse:
		fault = callFault{breaksConnection: true, requestDelay: drawDuration(random, 100*time.Microsecond, maxLongDelay)}
		s.recordFault(kind, fault.requestDelay, "%s loses its connection, and arrives after %v", describeCall(), fault.requestDelay.Round(time.Millisecond))
	case faultCrash:
		if g := from.gateway; g != nil && random.IntN(3) == 0 {
			fault.requestDelay = drawDuration(random, time.Millisecond, maxLongDelay)
			s.recordDisturbance(fault.requestDelay)
			fault.afterSend = func() {
				g.crash(fmt.Sprintf("after sending %s, which arrives after %v", describeCall(), fault.requestDelay.Round(time.Millisecond)))
			}
		} else if g != nil {
			fault.afterCall = func() {
				if g.ctx.Err() == nil {
					g.crash("after " + describeCall())
				}
			}
		}
	case faultLeaderChange:
		fault.afterCall = func() { drawElement(random, s.coordinator.replicas).changeLeader() }
	case faultPause, faultLongPause:
		duration := drawDuration(random, 5*time.Second, 20*time.Second)
		if kind == faultLongPause {
			duration = drawDuration(random, 20*time.Minute, 3*time.Hour)
		}
		fault.afterCall = func() {
			s.recordFault(kind, duration, "all processes pause for %v after %s", duration.Round(time.Second), describeCall())
			deterministic.AdvanceClock(duration)
		}
	}
	return fault
}

func (s *simulation) drawCommitDelay(shard uint32) time.Duration {
	if s.drawFaultKind() != faultShortDelay {
		return 0
	}
	delay := drawDuration(s.faultRandom, 5*time.Millisecond, maxShortDelay)
	s.recordFault(faultShortDelay, delay, "a commit of shard %d is delayed by %v", shard, delay.Round(time.Millisecond))
	return delay
}

// injectFaultAfterCommit interrupts the steps that a leader takes by itself.
func (s *simulation) injectFaultAfterCommit(shard uint32) {
	if s.drawFaultKind() == faultLeaderChange {
		s.coordinator.replicas[shard].changeLeader()
	}
}

func (s *simulation) takeBackup() {
	var states []*pebble.Batch
	for _, replica := range s.coordinator.replicas {
		states = append(states, replica.copyState())
	}
	s.faults.backups = append(s.faults.backups, states)
	s.tracef("backup %d", len(s.faults.backups)-1)
}

// acceptLoss takes shards back to earlier backups, or to their present states. It reports whether all have their present states.
func (s *simulation) acceptLoss(kind faultKind) (isEmpty bool) {
	s.takeBackup()
	backups, random, replicas := s.faults.backups, s.faultRandom, slices.Clone(s.coordinator.replicas)
	s.faults.backups, s.faults.lossCount = nil, s.faults.lossCount+1
	// The accepted loss suspends the credentials, which ends the changes in progress.
	if s.replaceCredential(); kind == faultRestore {
		s.directory.Epoch++
	}
	backupIndex, isMixed, firstLost := random.IntN(len(backups)), random.IntN(2) == 0, random.IntN(len(replicas))
	isEmpty = true
	for index, r := range replicas {
		if kind == faultTrustedDisk && index != firstLost && random.IntN(2) == 0 {
			continue
		}
		if isMixed {
			backupIndex = random.IntN(len(backups))
		}
		isEmpty = isEmpty && backupIndex == len(backups)-1
		s.recordFault(kind, time.Second, "shard %d accepts a loss, and continues from backup %d (%s)", index, backupIndex, kind)
		batch := backups[backupIndex][index]
		if kind == faultRestore {
			s.require(catalog.RestoreShard(batch, s.directory.Epoch, time.Now()))
		} else {
			s.applyTrustedDisk(batch)
		}
		r.depose(s.newReplica(r.index, batch), 0, time.Second)
	}
	for _, g := range s.gateways {
		if g.ctx.Err() == nil {
			g.register()
		}
	}
	restored := &state{}
	for _, r := range s.coordinator.replicas {
		restored = r.readState(restored)
	}
	s.model.observeLoss(kind, restored)
	return isEmpty
}

func (s *simulation) applyTrustedDisk(batch *pebble.Batch) {
	loss := &catalogpb.AcceptLoss{Ballot: s.faults.lossCount, TimeMs: time.Now().UnixMilli()}
	command, err := proto.Marshal(&catalogpb.ShardCommand{Command: &catalogpb.ShardCommand_AcceptLoss{AcceptLoss: loss}})
	shard := catalog.NewShard()
	s.require(errors.Join(err, shard.Load(batch)))
	_, err = shard.Apply(batch, command)
	s.require(err)
}

// finishRecovery is the last step of holdfast recover --finish. Its other steps have no work after a loss of nothing.
func (s *simulation) finishRecovery() {
	for _, r := range s.coordinator.replicas {
		if history := r.shard.GetMeta().History; history.GetMayLackFiles() {
			_, err := r.leader.FinishRecovery(s.ctx, &wire.RecoveryProgress{RollbackTimeMs: history.RollbackTimeMs, AreFilesRecovered: true})
			s.require(err)
		}
	}
	s.tracef("recover --finish")
}
