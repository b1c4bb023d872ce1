package shardleader

import (
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/selwyn-commons/holdfast/internal/catalog"
	"github.com/selwyn-commons/holdfast/internal/roster"
	"github.com/selwyn-commons/holdfast/internal/seqset"
	"github.com/selwyn-commons/holdfast/internal/wire"
)

const (
	// checkPageVolumes and verifyPageVolumes are the volumes of one CheckShard call, without and with verification.
	checkPageVolumes  = 4096
	verifyPageVolumes = 4
	maxPageFindings   = 1 << 16
)

// CheckShard classifies the live files of a page of volumes.
func (l *Leader) CheckShard(ctx context.Context, request *wire.CheckShardRequest) (*wire.CheckShardResponse, error) {
	if err := l.Group.ConfirmLeadership(ctx); err != nil {
		return nil, err
	}
	pageSize := checkPageVolumes
	if request.Verify {
		pageSize = verifyPageVolumes
	}
	volumeIDs, err := l.listVolumePage(request.FirstVolumeId, pageSize+1)
	if err != nil {
		return nil, err
	}
	response := &wire.CheckShardResponse{ProblemCounts: map[string]int64{}}
	if len(volumeIDs) > pageSize {
		response.NextVolumeId, volumeIDs = volumeIDs[pageSize], volumeIDs[:pageSize]
	}
	for _, volumeID := range volumeIDs {
		if volume := l.Shard.GetVolume(volumeID); volume != nil && !volume.Live.IsEmpty() {
			if err := l.checkVolume(ctx, volume, request, response); err != nil {
				return nil, err
			}
		}
	}
	return response, nil
}

// CheckReferences returns the references that the shard's current state lacks.
func (l *Leader) CheckReferences(ctx context.Context, request *wire.CheckReferencesRequest) (*wire.CheckReferencesResponse, error) {
	if err := l.Group.ConfirmLeadership(ctx); err != nil {
		return nil, err
	}
	response := &wire.CheckReferencesResponse{}
	return response, l.Group.View(func(reader pebble.Reader) (err error) {
		response.Missing, err = catalog.FindMissingReferences(reader, request.References)
		return err
	})
}

// CountDependentFiles counts the files that could not be read without the request's peers.
func (l *Leader) CountDependentFiles(ctx context.Context, request *wire.DependentFilesRequest) (*wire.DependentFilesResponse, error) {
	if err := l.Group.ConfirmLeadership(ctx); err != nil {
		return nil, err
	}
	volumeIDs, err := l.listVolumePage(0, math.MaxInt)
	if err != nil {
		return nil, err
	}
	slices.Sort(request.PeerIds)
	slices.Sort(request.RevokedPeerIds)
	response := &wire.DependentFilesResponse{}
	for _, volumeID := range volumeIDs {
		volume := l.getVolume(volumeID)
		var held, reachableElsewhere seqset.Set
		for _, holder := range volume.Holders {
			_, isSelected := slices.BinarySearch(request.PeerIds, holder.PeerID)
			_, isRevoked := slices.BinarySearch(request.RevokedPeerIds, holder.PeerID)
			switch {
			case isRevoked:
			case isSelected:
				held = held.Union(volume.ListCopies(&holder))
			case l.getClass(&holder).includes(classOnline):
				reachableElsewhere = reachableElsewhere.Union(volume.ListCopies(&holder))
			}
		}
		response.FileCount += held.Subtract(reachableElsewhere).Count()
	}
	return response, nil
}

func (l *Leader) listVolumePage(firstVolumeID uint64, limit int) (volumeIDs []uint64, err error) {
	err = l.Group.View(func(reader pebble.Reader) (err error) {
		volumeIDs, err = catalog.ListVolumeIDs(reader, firstVolumeID, limit)
		return err
	})
	return volumeIDs, err
}

// checkVolume adds a volume's counts and findings to response.
func (l *Leader) checkVolume(ctx context.Context, volume *catalog.Volume, request *wire.CheckShardRequest, response *wire.CheckShardResponse) error {
	badCopies := make([]seqset.Set, len(volume.Holders))
	if request.Verify {
		if badCopies = l.findBadCopies(ctx, volume); ctx.Err() != nil {
			return ctx.Err()
		}
	}
	problems := l.classifyFiles(volume, badCopies)
	response.FileCount += volume.Live.Count()
	var listed seqset.Set
	for problem, files := range problems {
		response.ProblemCounts[problem] += files.Count()
		listed = listed.Union(files)
	}
	if volume.ID == request.AfterVolumeId {
		listed = listed.Subtract(seqset.Range(0, request.AfterGeneration+1))
	}
	remainingCount := int(min(request.MaxFindings, maxPageFindings)) - len(response.Findings)
	if volume.ID < request.AfterVolumeId || remainingCount <= 0 || listed.IsEmpty() {
		return nil
	}
	files, _, err := l.readManifest(volume.ID, listed, remainingCount, unlimitedBytes)
	names := slices.Sorted(maps.Keys(problems))
	for _, file := range files {
		response.Findings = append(response.Findings, &wire.Finding{
			VolumeId: volume.ID, File: file,
			Problems: slices.DeleteFunc(slices.Clone(names), func(problem string) bool { return !problems[problem].Contains(file.Generation) }),
		})
	}
	return err
}

// findBadCopies returns, by holder index, the online holders' copies that are known to be damaged or are not returned intact.
func (l *Leader) findBadCopies(ctx context.Context, volume *catalog.Volume) []seqset.Set {
	badCopies := make([]seqset.Set, len(volume.Holders))
	var jobs sync.WaitGroup
	for index, holder := range volume.Holders {
		if l.getClass(&holder).includes(classOnline) {
			jobs.Go(func() {
				copies := volume.ListCopies(&holder)
				bad := copies.Subtract(l.listIntactCopies(ctx, volume.ID, holder.PeerID, copies))
				bad = bad.Union(holder.Corrupt).Union(l.listDamagedCopies(ctx, volume.ID, holder.PeerID))
				badCopies[index] = bad.Intersect(l.getVolume(volume.ID).Live)
			})
		}
	}
	jobs.Wait()
	return badCopies
}

// listIntactCopies reads back a peer's copies. Each batch is its own job, because a job ends after two failed batches.
func (l *Leader) listIntactCopies(ctx context.Context, volumeID, peerID uint64, copies seqset.Set) (intact seqset.Set) {
	for {
		if copies = copies.Intersect(l.getVolume(volumeID).Live); copies.IsEmpty() {
			return intact
		}
		job := &copyJob{volumeID: volumeID, sourcePeerIDs: []uint64{peerID}}
		var err error
		if _, job.files, err = l.readManifest(volumeID, copies, maxBatchFiles, maxBatchBytes); err == nil {
			err = l.runCopyJob(ctx, job)
		}
		intact, copies = intact.Union(job.copied), copies.Subtract(job.files)
		if err != nil {
			l.Logger.Info("a copy failed verification", "error", err)
		}
		if ctx.Err() != nil || err != nil && !job.hasPeerFailed {
			return intact
		}
	}
}

// listDamagedCopies asks the peer, because the catalog does not distinguish a copy that the peer found damaged from one
// that it never had. A peer of release 1 does not answer.
func (l *Leader) listDamagedCopies(ctx context.Context, volumeID, peerID uint64) seqset.Set {
	ctx, cancel := context.WithTimeout(ctx, orderTimeout)
	defer cancel()
	response, callErr := wire.ListDamagedCopies.Call(ctx, l.Network.Route(peerID), &wire.DamagedCopiesRequest{VolumeId: volumeID})
	damaged, parseErr := seqset.Parse(response.GetGenerations())
	if err := errors.Join(callErr, parseErr); err != nil {
		l.Logger.Debug("a peer did not list its damaged copies", "error", err)
		return ""
	}
	return damaged
}

// classifyFiles returns the files that have each problem. badCopies, by holder index, do not count as copies.
func (l *Leader) classifyFiles(volume *catalog.Volume, badCopies []seqset.Set) map[string]seqset.Set {
	reachable, counted := coverage{live: volume.Live}, coverage{live: volume.Live}
	copiesByGroup := groupCopies{}
	var withBadCopy seqset.Set
	l.Roster.Read(func(table *roster.Table) {
		for index, holder := range volume.Holders {
			peer, copies := table.Find(holder.PeerID), volume.ListCopies(&holder).Subtract(badCopies[index])
			withBadCopy = withBadCopy.Union(badCopies[index])
			class := classifyHolder(&holder, peer)
			if class.includes(classOnline) {
				reachable.add(copies)
			}
			if !class.includes(classCounted) {
				continue
			}
			counted.add(copies)
			if peer.Index >= 0 {
				copiesByGroup.add(table.Population.GetFactors(peer.Index).Group, copies)
			}
		}
	})
	lost, unreachable := counted.listBelow(1), reachable.listBelow(1)
	return map[string]seqset.Set{
		wire.ProblemLost:        lost,
		wire.ProblemUnreachable: unreachable.Subtract(lost),
		wire.ProblemBelowFloor:  reachable.listBelow(int(l.Settings.Floor)).Subtract(unreachable),
		wire.ProblemFewGroups:   volume.Live.Subtract(copiesByGroup.listSpread(volume.Live)).Subtract(lost),
		wire.ProblemOverLimit:   counted.listAtLeast(l.Settings.GetCopyLimit() + 1),
		wire.ProblemBadCopy:     withBadCopy,
	}
}
