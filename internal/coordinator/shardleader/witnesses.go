package shardleader

import (
	"context"
	"sync"
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// witnessReportTimeout is the time from a term's start during which a request waits for the history's confirmation.
	// A later one waits for minConfirmationWait, in which the peers that have just connected are asked.
	witnessReportTimeout = 2 * time.Second
	minConfirmationWait  = 3 * unconfirmedRoundInterval
	// absentWitnessTimeout is how long the other gateways are awaited once half have reported, and the other
	// peers once one has answered.
	absentWitnessTimeout = 30 * time.Second
)

// witnessTable decides when a term's history is confirmed: it has lost nothing, or the rollback is on record. Until
// then, a majority of the replicas may have started from old disks. A confirmation that lacks a witness permits answers,
// but is followed by a retention, in which no file ends unless a client deletes it by hash. A retention has no timeout.
type witnessTable struct {
	listGateways   func() []string
	reportDeadline time.Time
	confirmed      chan struct{}

	mutex sync.Mutex
	// hasPosition has the addresses of the gateways that reported, and whether each knew a position of the shard.
	hasPosition map[string]bool
	// anonymousIDs are the reporting gateways of earlier releases, which send no address.
	anonymousIDs map[uint64]bool
	// quorumTime is when half of the gateways had reported, or zero.
	quorumTime        time.Time
	hasEnoughGateways bool
	// hasRunningGateway is false while every report came from a gateway's disk, which may be as old as the coordinators'.
	hasRunningGateway bool
	// awaitsPeers is true until enough peers' positions are checked.
	awaitsPeers bool
	// hasAllGateways, hasAllPositions and lacksPeerQuorum are the evidence without any timeout.
	hasAllGateways, hasAllPositions, lacksPeerQuorum bool
	// hasAllWitnesses is true once a confirmation needed no retention.
	hasAllWitnesses bool
}

func newWitnessTable(listGateways func() []string, hasPeerWitnesses bool) *witnessTable {
	t := &witnessTable{
		listGateways: listGateways, reportDeadline: time.Now().Add(witnessReportTimeout), confirmed: make(chan struct{}),
		hasPosition: map[string]bool{}, anonymousIDs: map[uint64]bool{}, awaitsPeers: hasPeerWitnesses, lacksPeerQuorum: hasPeerWitnesses,
	}
	if listGateways == nil {
		t.confirm(false)
	}
	return t
}

// confirm requires mutex. Each confirmation suffices by itself, so one without a retention ends it for the term.
func (t *witnessTable) confirm(needsRetention bool) {
	t.hasAllWitnesses = t.hasAllWitnesses || !needsRetention
	if !t.isConfirmed() {
		close(t.confirmed)
	}
}

// confirmByReports requires mutex.
func (t *witnessTable) confirmByReports() {
	needsPeers := !t.hasRunningGateway || !t.hasAllPositions
	t.confirm(!t.hasAllGateways || needsPeers && t.lacksPeerQuorum)
}

// isRetaining returns false once the history is confirmed and awaits no witness.
func (t *witnessTable) isRetaining() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return !t.hasAllWitnesses
}

func (t *witnessTable) isConfirmed() bool {
	select {
	case <-t.confirmed:
		return true
	default:
		return false
	}
}

// countReport follows the check of a gateway's position. report is nil for a gateway that only has gatewayID.
// Every gateway repeats its report each second, so the timeout needs no timer.
func (t *witnessTable) countReport(report *wire.WitnessReport, gatewayID uint64) {
	if !t.isRetaining() {
		return
	}
	addresses := t.listGateways()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.hasRunningGateway = t.hasRunningGateway || report.GetIsConfirmed()
	if report == nil {
		t.anonymousIDs[gatewayID] = true
	} else if _, hasReported := t.hasPosition[report.GatewayAddress]; !hasReported {
		// Later reports only repeat what this term told the gateway.
		t.hasPosition[report.GatewayAddress] = report.Position != nil
	}
	reportCount, positionCount := len(t.anonymousIDs), len(t.anonymousIDs)
	for _, registered := range addresses {
		if hasPosition, hasReported := t.hasPosition[registered]; hasReported {
			if reportCount++; hasPosition {
				positionCount++
			}
		}
	}
	if t.quorumTime.IsZero() && 2*reportCount >= len(addresses) {
		t.quorumTime = time.Now()
	}
	t.hasEnoughGateways = reportCount >= len(addresses) || !t.quorumTime.IsZero() && time.Since(t.quorumTime) >= absentWitnessTimeout
	// The peers substitute for the gateways that are absent or, after an upgrade or on an empty disk, have no position.
	hasEnoughPositions := reportCount >= len(addresses) || 2*positionCount >= len(addresses)
	t.hasAllGateways, t.hasAllPositions = reportCount >= len(addresses), positionCount >= len(addresses)
	if t.hasEnoughGateways && (!t.awaitsPeers || t.hasRunningGateway && hasEnoughPositions) {
		t.confirmByReports()
	}
}

// countPeerReports follows the check of enough peers' positions.
func (t *witnessTable) countPeerReports() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.awaitsPeers = false; t.hasEnoughGateways {
		t.confirmByReports()
	}
}

// countPeerQuorum is countPeerReports for half of the peers that keep the position.
func (t *witnessTable) countPeerQuorum() {
	t.mutex.Lock()
	t.lacksPeerQuorum = false
	t.mutex.Unlock()
	t.countPeerReports()
}

// requireNoRetention is requireConfirmation that also fails while a witness may still return and save a file.
func (t *witnessTable) requireNoRetention() error {
	if err := t.requireConfirmation(); err != nil || !t.isConfirmed() {
		return err
	}
	if t.isRetaining() {
		return link.Errorf(link.CodeUnavailable, "the coordinators restarted, and keep files until every gateway and enough peers "+
			"confirm that the catalog lost nothing; start the gateways, or remove them with holdfast gateways remove")
	}
	return nil
}

// requireConfirmation fails with CodeUnavailable unless the history is confirmed within a short wait.
func (t *witnessTable) requireConfirmation() error {
	if !t.isConfirmed() {
		select {
		case <-t.confirmed:
		case <-time.After(max(time.Until(t.reportDeadline), minConfirmationWait)):
		}
	}
	if t.isConfirmed() {
		return nil
	}
	addresses := t.listGateways()
	if len(addresses) == 0 {
		return nil // No gateway has served this cluster, so there is no witness to wait for.
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.hasEnoughGateways {
		return link.Errorf(link.CodeUnavailable, "the servers restarted, and too few peers have confirmed that the catalog lost nothing; wait for them to connect")
	}
	return link.Errorf(link.CodeUnavailable,
		"the coordinators restarted, and %d of %d gateways have confirmed that the catalog lost nothing; start the others, or remove them with holdfast gateways remove",
		len(t.hasPosition)+len(t.anonymousIDs), len(addresses))
}

// witnessKey marks the context of a request whose report is counted.
type witnessKey struct{}

// CheckWitness records a rollback if a gateway has seen a state that the shard has lost, and counts its report. The
// request that carried the report must run with the returned context.
func (l *Leader) CheckWitness(ctx context.Context, report *wire.WitnessReport) (context.Context, error) {
	isChecked, err := l.history.checkPosition(report.Position)
	if isChecked {
		l.witnesses.countReport(report, 0)
	}
	return context.WithValue(ctx, witnessKey{}, true), err
}

// ConfirmHistory states that a majority of the voters kept running since their history was confirmed. needsRetention is
// false if none of them awaits a witness.
func (l *Leader) ConfirmHistory(needsRetention bool) {
	l.witnesses.mutex.Lock()
	defer l.witnesses.mutex.Unlock()
	l.witnesses.confirm(needsRetention)
}

// IsRetaining reports whether files are kept for a witness that has not reported.
func (l *Leader) IsRetaining() bool { return l.witnesses.isRetaining() }

// IsHistoryConfirmed reports whether the term's history is confirmed.
func (l *Leader) IsHistoryConfirmed() bool { return l.witnesses.isConfirmed() }

// WaitForConfirmation reports whether the history is confirmed, after a short wait.
func (l *Leader) WaitForConfirmation() bool { return l.witnesses.requireConfirmation() == nil }

// mayLackNames reports whether a name that the shard lacks may have been acknowledged.
func (l *Leader) mayLackNames() bool {
	return !l.WaitForConfirmation() || l.Shard.GetMeta().History.GetMayLackNames()
}
