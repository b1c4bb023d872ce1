package shardleader

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// updateAuditTimeout bounds all audits of one request. The rollout asks again for those that it cuts short.
	updateAuditTimeout        = 15 * time.Second
	maxConcurrentUpdateAudits = 128
)

// AuditPeers reads back a chunk from each of the peers that has a copy in this shard.
func (c *checkService) AuditPeers(ctx context.Context, request *wire.AuditPeersRequest) (*wire.AuditPeersResponse, error) {
	if err := c.Group.ConfirmLeadership(ctx); err != nil {
		return nil, err
	}
	jobs, err := c.selectAudits(request.PeerIds)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, updateAuditTimeout)
	defer cancel()
	var audits errgroup.Group
	audits.SetLimit(maxConcurrentUpdateAudits)
	for _, job := range jobs {
		audits.Go(func() error { return c.copier.runCopyJob(ctx, job) })
	}
	_ = audits.Wait() // Each job has its result.
	response := &wire.AuditPeersResponse{Results: map[uint64]wire.AuditResult{}}
	for _, job := range jobs {
		result := wire.AuditResult_AUDIT_RESULT_UNDECIDED
		if !job.copied.IsEmpty() {
			result = wire.AuditResult_AUDIT_RESULT_PASSED
		} else if job.hasPeerFailed {
			result = wire.AuditResult_AUDIT_RESULT_FAILED
		}
		response.Results[job.sourcePeerIDs[0]] = result
	}
	return response, nil
}

// selectAudits chooses at random, so that one damaged copy does not fail a peer repeatedly.
func (c *checkService) selectAudits(peerIDs []uint64) (jobs []*copyJob, err error) {
	volumeIDs, err := c.listVolumePage(0, math.MaxInt)
	isPending := map[uint64]bool{}
	for _, peerID := range peerIDs {
		isPending[peerID] = true
	}
	for _, index := range rand.Perm(len(volumeIDs)) {
		volume := c.getVolume(volumeIDs[index])
		for _, holder := range volume.Holders {
			if !isPending[holder.PeerID] {
				continue
			}
			if generations := slices.Collect(volume.ListCopies(&holder).All()); len(generations) > 0 {
				delete(isPending, holder.PeerID)
				files := seqset.Of(generations[rand.IntN(len(generations))])
				jobs = append(jobs, &copyJob{volumeID: volume.ID, files: files, sourcePeerIDs: []uint64{holder.PeerID}, samplesChunk: true})
			}
		}
		if len(isPending) == 0 {
			break
		}
	}
	return jobs, err
}
