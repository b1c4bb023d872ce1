package rollout

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/release"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// A step follows each quarter of the soak time, within these bounds.
	minStepInterval = 250 * time.Millisecond
	maxStepInterval = time.Minute
	// trialSoakTimes is the length of a trial. Until its end, a peer returns to its previous program by itself.
	trialSoakTimes = 24
	// idleStepInterval applies before the first rollout.
	idleStepInterval    = 2 * time.Second
	offerTimeout        = 10 * time.Second
	maxConcurrentOffers = 256
	maxReasonBytes      = 300
)

// Cluster is the controller's access to the catalog and the peers.
type Cluster interface {
	// ReadRollout is linearizable, and fails unless this coordinator leads the root group.
	ReadRollout(ctx context.Context) (*wire.RolloutRecord, map[uint64]*wire.PeerUpdate, error)
	RecordRollout(ctx context.Context, command *wire.RecordRollout) error
	ListPeers() ([]Peer, error)
	// ListDistrustedPeers returns the union of the coordinators' answers to wire.ListDistrustedPeers.
	ListDistrustedPeers(ctx context.Context) map[uint64]bool
	// SelectKeptPeers returns the union of every shard's answer to wire.SelectKeptPeers.
	SelectKeptPeers(ctx context.Context, candidateIDs, unprovenIDs []uint64) (isKept, isHolder map[uint64]bool, err error)
	// AuditPeers has each peer audited by one shard. The result omits the peers that have no copy.
	AuditPeers(ctx context.Context, peerIDs []uint64) (map[uint64]wire.AuditResult, error)
	RoutePeer(peerID uint64) link.Caller
}

// Controller has no state of its own, so any leader continues a rollout, and its methods may run concurrently.
type Controller struct {
	Cluster Cluster
	Logger  *slog.Logger
}

// storedPlan is a plan with the revision that it was read at.
type storedPlan struct {
	plan
	revision uint64
}

// loadPlan returns a plan without a rollout and without peers if no release was published.
func (c Controller) loadPlan(ctx context.Context) (*storedPlan, error) {
	record, progress, err := c.Cluster.ReadRollout(ctx)
	if err != nil {
		return nil, err
	}
	p := &storedPlan{plan{rollout: record.Rollout, progress: progress, nowMs: time.Now().UnixMilli()}, record.Revision}
	if p.rollout == nil {
		return p, nil
	}
	manifest, err := release.ParseManifest(p.rollout.Release.GetChecksums())
	if err != nil {
		return nil, err
	}
	p.platforms = slices.Sorted(maps.Keys(manifest.Archives))
	p.peers, err = c.Cluster.ListPeers()
	return p, err
}

// commitChanges records the plan's changes, and replacement unless that is nil.
func (c Controller) commitChanges(ctx context.Context, p *storedPlan, replacement *wire.Rollout) error {
	if len(p.changes) == 0 && replacement == nil {
		return nil
	}
	err := c.Cluster.RecordRollout(ctx, &wire.RecordRollout{ExpectedRevision: p.revision, Rollout: replacement, Peers: p.changes})
	p.revision, p.changes = p.revision+1, nil
	return err
}

// Run advances the rollout until ctx ends.
func (c Controller) Run(ctx context.Context) {
	for interval := idleStepInterval; syncutil.Sleep(ctx, interval); {
		p, err := c.loadPlan(ctx)
		if err != nil || p.rollout == nil {
			continue // Only a loss of the leadership or of the peer table fails the read.
		}
		interval = min(max(time.Duration(p.rollout.SoakMs)*time.Millisecond/4, minStepInterval), maxStepInterval)
		if err := c.advancePlan(ctx, p); err != nil && ctx.Err() == nil && link.GetCode(err) != link.CodeAborted {
			c.Logger.Warn("the rollout did not advance", "version", p.rollout.Version, "error", err)
		}
	}
}

func (c Controller) advancePlan(ctx context.Context, p *storedPlan) error {
	if slices.ContainsFunc(p.peers, p.mayBeOnTrial) {
		isDistrusted := c.Cluster.ListDistrustedPeers(ctx)
		for index, peer := range p.peers {
			p.peers[index].IsDistrusted = peer.IsDistrusted || isDistrusted[peer.ID]
		}
	}
	soakedIDs := p.observePeers()
	if err := c.commitChanges(ctx, p, nil); err != nil {
		return err
	}
	if err := c.auditPeers(ctx, p, soakedIDs); err != nil {
		return err
	}
	if c.sendOffers(ctx, &wire.OfferUpdateRequest{FailsAudits: true}, p.listWithdrawals()); p.rollout.IsPaused {
		return nil
	}
	if err := c.startStages(ctx, p); err != nil {
		return err
	}
	peerIDs, offer := p.listOffers(), &wire.OfferUpdateRequest{Release: p.rollout.Release, TrialMs: trialSoakTimes * p.rollout.SoakMs}
	for index, response := range c.sendOffers(ctx, offer, peerIDs) {
		if state := response.GetState(); state == wire.PeerUpdate_STATE_FAILED || state == wire.PeerUpdate_STATE_DECLINED {
			reason := strings.ToValidUTF8(response.Reason[:min(len(response.Reason), maxReasonBytes)], "")
			p.setProgress(&wire.PeerUpdate{PeerId: peerIDs[index], State: state, Reason: reason})
		}
	}
	return c.commitChanges(ctx, p, nil)
}

func (c Controller) auditPeers(ctx context.Context, p *storedPlan, peerIDs []uint64) error {
	if len(peerIDs) == 0 {
		return nil
	}
	results, err := c.Cluster.AuditPeers(ctx, peerIDs)
	if err != nil {
		return fmt.Errorf("audit the updated peers: %w", err)
	}
	p.recordAudits(peerIDs, results)
	return c.commitChanges(ctx, p, nil)
}

func (c Controller) startStages(ctx context.Context, p *storedPlan) error {
	stages := p.listStages()
	if len(stages) == 0 {
		return nil
	}
	var candidateIDs []uint64
	for _, next := range stages {
		candidateIDs = append(candidateIDs, next.candidateIDs...)
	}
	isKept, isHolder, err := c.Cluster.SelectKeptPeers(ctx, candidateIDs, p.listUnprovenPeers())
	if err != nil {
		return fmt.Errorf("ask the shards which peers to keep: %w", err)
	}
	for _, next := range stages {
		p.startStage(next, isKept, isHolder)
	}
	return c.commitChanges(ctx, p, nil)
}

// sendOffers returns nil for each peer that did not answer.
func (c Controller) sendOffers(ctx context.Context, offer *wire.OfferUpdateRequest, peerIDs []uint64) []*wire.OfferUpdateResponse {
	responses := make([]*wire.OfferUpdateResponse, len(peerIDs))
	var offers errgroup.Group
	offers.SetLimit(maxConcurrentOffers)
	for index, peerID := range peerIDs {
		offers.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, offerTimeout)
			defer cancel()
			responses[index], _ = wire.OfferUpdate.Call(ctx, c.Cluster.RoutePeer(peerID), offer)
			return nil
		})
	}
	_ = offers.Wait()
	return responses
}

// ChangeRollout serves wire.ChangeRollout.
func (c Controller) ChangeRollout(ctx context.Context, request *wire.ChangeRolloutRequest) (*wire.Empty, error) {
	for {
		p, err := c.loadPlan(ctx)
		if err != nil {
			return nil, err
		}
		replacement, err := p.applyChange(request)
		if err != nil {
			return nil, err
		}
		if err := c.commitChanges(ctx, p, replacement); link.GetCode(err) != link.CodeAborted || ctx.Err() != nil {
			return &wire.Empty{}, err
		}
	}
}

// applyChange returns the rollout that replaces the plan's.
func (p *plan) applyChange(request *wire.ChangeRolloutRequest) (*wire.Rollout, error) {
	next := proto.CloneOf(p.rollout)
	switch published := request.Publish; {
	case published == nil && next == nil:
		return nil, link.Errorf(link.CodeNotFound, "no release is published")
	case published == nil:
		if next.IsPaused = request.GetSetPaused(); !next.IsPaused {
			p.waivePeers()
		}
	case next == nil || wire.IsEarlierVersion(next.Version, published.Version):
		if _, err := release.ParseManifest(published.Release.GetChecksums()); err != nil {
			return nil, link.Errorf(link.CodeInvalid, "%v", err)
		}
		next = published
	case slices.Equal(next.Release.GetChecksums(), published.Release.GetChecksums()):
		next.Release, next.SoakMs = published.Release, published.SoakMs
	default:
		return nil, link.Errorf(link.CodeConflict, "version is %s, but %s is published; peers never go back, so build the release with a higher version", published.Version, next.Version)
	}
	return next, nil
}

// GetStatus serves wire.GetRolloutStatus.
func (c Controller) GetStatus(ctx context.Context, _ *wire.Empty) (*wire.RolloutStatus, error) {
	p, err := c.loadPlan(ctx)
	if err == nil && p.rollout == nil {
		p.peers, err = c.Cluster.ListPeers()
	}
	if err != nil {
		return nil, err
	}
	status := &wire.RolloutStatus{Rollout: p.rollout, PeersByVersion: map[string]int64{}}
	for _, peer := range p.peers {
		if !peer.IsExpired {
			status.PeersByVersion[peer.Spec.GetProgramVersion()]++
		}
	}
	for _, platform := range p.platforms {
		summary, _ := p.summarizePlatform(platform)
		status.Platforms = append(status.Platforms, summary)
	}
	return status, nil
}
