package shardleader

import (
	"context"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"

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
	var volumeIDs []uint64
	err := l.Group.View(func(reader pebble.Reader) (err error) {
		volumeIDs, err = catalog.ListVolumeIDs(reader, request.FirstVolumeId, pageSize+1)
		return err
	})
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

// findBadCopies reads back the online holders' copies, and returns by holder index those that were not verified.
func (l *Leader) findBadCopies(ctx context.Context, volume *catalog.Volume) []seqset.Set {
	badCopies := make([]seqset.Set, len(volume.Holders))
	var jobs errgroup.Group
	for index, holder := range volume.Holders {
		if l.getClass(&holder).includes(classOnline) {
			jobs.Go(func() error {
				job := &copyJob{volumeID: volume.ID, files: volume.ListCopies(&holder), sourcePeerIDs: []uint64{holder.PeerID}}
				err := l.runCopyJob(ctx, job)
				badCopies[index] = job.files.Subtract(job.copied).Intersect(l.Shard.GetVolume(volume.ID).Live)
				return err
			})
		}
	}
	if err := jobs.Wait(); err != nil {
		l.Logger.Info("a copy failed verification", "error", err)
	}
	return badCopies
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
