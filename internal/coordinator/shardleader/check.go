package shardleader

import (
	"context"
	"maps"
	"math"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"

	"github.com/selwyn-commons/holdfast/internal/base/background"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/coordinator/peertable"
	"github.com/selwyn-commons/holdfast/internal/policy"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// checkPageVolumes and verifyPageVolumes are the volumes of one CheckShard call, without and with verification.
	checkPageVolumes  = 4096
	verifyPageVolumes = 4
	maxPageFindings   = 1 << 16
	// maxPageHolders bounds the absent holders that one CheckShard response names, and so its size.
	maxPageHolders = 1 << 14
)

// checkService serves fsck and the other checks of files.
type checkService struct {
	*shardAccess
	peerClient *peerClient
	copier     *copier
	history    *historyMonitor
}

// CheckShard classifies the live files of a page of volumes.
func (c *checkService) CheckShard(ctx context.Context, request *wire.CheckShardRequest) (*wire.CheckShardResponse, error) {
	if err := c.Group.ConfirmLeadership(ctx); err != nil {
		return nil, err
	}
	pageSize := checkPageVolumes
	if request.Verify {
		pageSize = verifyPageVolumes
	}
	volumeIDs, err := c.listVolumePage(request.FirstVolumeId, pageSize+1)
	if err != nil {
		return nil, err
	}
	response := &wire.CheckShardResponse{ProblemCounts: map[string]int64{}}
	if len(volumeIDs) > pageSize {
		response.NextVolumeId, volumeIDs = volumeIDs[pageSize], volumeIDs[:pageSize]
	}
	class := c.Background
	if request.Verify {
		// A verification spends its time waiting for peers.
		class = nil
	}
	class.Run(background.Check, func(turn *background.Turn) {
		for _, volumeID := range volumeIDs {
			if volume := c.Shard.GetVolume(volumeID); volume != nil && err == nil {
				err = c.checkVolume(ctx, volume, request, response)
				turn.Yield()
			}
		}
	})
	if err != nil {
		return nil, err
	}
	holderCount := 0
	for _, finding := range response.Findings {
		if holderCount += len(finding.AbsentCopies); holderCount > maxPageHolders {
			finding.AbsentCopies = nil
		}
	}
	return response, nil
}

// CheckFiles classifies those of the request's files that exist.
func (c *checkService) CheckFiles(ctx context.Context, request *wire.CheckFilesRequest) (*wire.CheckFilesResponse, error) {
	if err := c.Group.ConfirmLeadership(ctx); err != nil {
		return nil, err
	}
	generationsByVolume := map[uint64]seqset.Set{}
	for _, fileID := range request.FileIds {
		file, err := c.readFile(fileID)
		if err != nil {
			return nil, err
		}
		if file.State == catalogpb.FileRecord_STATE_COMMITTED {
			generationsByVolume[file.VolumeId] = generationsByVolume[file.VolumeId].Union(seqset.Of(file.Generation))
		}
	}
	var mutex sync.Mutex
	response := &wire.CheckFilesResponse{}
	volumes, ctx := errgroup.WithContext(ctx)
	volumes.SetLimit(verifyPageVolumes)
	for volumeID, generations := range generationsByVolume {
		volumes.Go(func() error {
			check, err := c.inspectVolume(ctx, selectFiles(c.getVolume(volumeID), generations), request.Verify)
			if err != nil {
				return err
			}
			findings, err := c.listFindings(check, check.volume.Live.Intersect(c.getVolume(volumeID).Live), len(request.FileIds))
			mutex.Lock()
			defer mutex.Unlock()
			response.Findings = append(response.Findings, findings...)
			return err
		})
	}
	return response, volumes.Wait()
}

// CheckReferences returns the references that the shard's current state lacks.
func (c *checkService) CheckReferences(ctx context.Context, request *wire.CheckReferencesRequest) (*wire.CheckReferencesResponse, error) {
	if err := c.Group.ConfirmLeadership(ctx); err != nil {
		return nil, err
	}
	response := &wire.CheckReferencesResponse{}
	return response, c.Group.View(func(reader pebble.Reader) (err error) {
		response.Missing, err = catalog.FindMissingReferences(reader, request.References)
		return err
	})
}

// ScanReferences reads a page of the shard's current references.
func (c *checkService) ScanReferences(ctx context.Context, request *wire.ScanReferencesRequest) (page *wire.ScanReferencesResponse, err error) {
	if err := c.Group.ConfirmLeadership(ctx); err != nil {
		return nil, err
	}
	err = c.GetBackgroundGroup(background.Check).View(func(reader pebble.Reader) (err error) {
		page, err = catalog.ScanReferences(reader, request)
		return err
	})
	return page, err
}

// CompareInventory returns the volumes in which a peer lists copies that are not on record for it.
func (c *checkService) CompareInventory(ctx context.Context, request *wire.CompareInventoryRequest) (*wire.CompareInventoryResponse, error) {
	if err := c.Group.ConfirmLeadership(ctx); err != nil {
		return nil, err
	}
	response := &wire.CompareInventoryResponse{}
	for _, inventory := range request.Volumes {
		volume := c.getVolume(inventory.VolumeId)
		listed, err := seqset.Parse(inventory.Generations)
		if holder := volume.FindPeer(request.PeerId); err != nil || holder == nil || !listed.Subtract(volume.ListCopies(holder)).IsEmpty() {
			response.DifferingVolumeIds = append(response.DifferingVolumeIds, inventory.VolumeId)
		}
	}
	return response, nil
}

// CountDependentFiles counts the files that could not be read without the request's peers. A holder that fails audits is no substitute.
func (c *checkService) CountDependentFiles(ctx context.Context, request *wire.DependentFilesRequest) (*wire.DependentFilesResponse, error) {
	if err := c.Group.ConfirmLeadership(ctx); err != nil {
		return nil, err
	}
	volumeIDs, err := c.listVolumePage(0, math.MaxInt)
	if err != nil {
		return nil, err
	}
	slices.Sort(request.PeerIds)
	slices.Sort(request.RevokedPeerIds)
	response := &wire.DependentFilesResponse{}
	c.Background.Run(background.Check, func(turn *background.Turn) {
		for _, volumeID := range volumeIDs {
			turn.Yield()
			volume := c.getVolume(volumeID)
			var held, reachableElsewhere seqset.Set
			for _, holder := range volume.Holders {
				_, isSelected := slices.BinarySearch(request.PeerIds, holder.PeerID)
				_, isRevoked := slices.BinarySearch(request.RevokedPeerIds, holder.PeerID)
				switch {
				case isRevoked:
				case isSelected:
					held = held.Union(volume.ListCopies(&holder))
				case c.getClass(&holder).includes(classReachable):
					reachableElsewhere = reachableElsewhere.Union(volume.ListCopies(&holder))
				}
			}
			response.FileCount += held.Subtract(reachableElsewhere).Count()
		}
	})
	// No other copy of a forgotten file is on record. This leader's inventories show such copies before holdfast recover does.
	listedCounts := c.history.countUnrecordedCopies()
	for _, peerID := range request.PeerIds {
		response.FileCount += listedCounts[peerID]
	}
	return response, nil
}

func (c *checkService) listVolumePage(firstVolumeID uint64, limit int) (volumeIDs []uint64, err error) {
	err = c.GetBackgroundGroup(background.Check).View(func(reader pebble.Reader) (err error) {
		volumeIDs, err = catalog.ListVolumeIDs(reader, firstVolumeID, limit)
		return err
	})
	return volumeIDs, err
}

// checkVolume adds a volume's counts and findings to response.
func (c *checkService) checkVolume(ctx context.Context, volume *catalog.Volume, request *wire.CheckShardRequest, response *wire.CheckShardResponse) (err error) {
	if request.SampleFraction > 0 {
		volume = selectFiles(volume, c.drawFiles(volume.Live, request.SampleFraction))
	}
	if volume.Live.IsEmpty() {
		return nil
	}
	var check volumeCheck
	if request.JobId != 0 {
		check, err = c.inspectJobResults(volume, request)
	} else {
		check, err = c.inspectVolume(ctx, volume, request.Verify)
	}
	if err != nil {
		return err
	}
	response.FileCount += volume.Live.Count()
	var listed seqset.Set
	for problem, files := range check.problems {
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
	findings, err := c.listFindings(check, listed, remainingCount)
	response.Findings = append(response.Findings, findings...)
	return err
}

func (c *checkService) drawFiles(files seqset.Set, fraction float64) seqset.Set {
	var sample []uint64
	for generation := range files.All() {
		if c.random.Float64() < fraction {
			sample = append(sample, generation)
		}
	}
	return seqset.Of(sample...)
}

// selectFiles returns a view of volume without its other live files.
func selectFiles(volume *catalog.Volume, files seqset.Set) *catalog.Volume {
	view := *volume
	view.Live = volume.Live.Intersect(files)
	return &view
}

// volumeCheck has the files with each problem, and what was found of each holder.
type volumeCheck struct {
	volume   *catalog.Volume
	problems map[string]seqset.Set
	holders  []holderCheck
}

// holderCheck divides the copies of a holder that was online. Without a verification all count as good, unless it fails audits.
type holderCheck struct {
	// class is fixed before the verification, so that a holder that returns meanwhile does not count as verified.
	class holderClass
	// unread copies are those of a holder that is still online, whose reads did not finish.
	good, bad, unread seqset.Set
	// pending copies are those that a job has not read.
	pending seqset.Set
}

func (c *checkService) classifyHolders(volume *catalog.Volume) []holderCheck {
	holders := make([]holderCheck, len(volume.Holders))
	c.PeerTable.Read(func(table *peertable.Table) {
		for index := range holders {
			holders[index].class = newClassifier(table)(&volume.Holders[index])
		}
	})
	return holders
}

func (c *checkService) inspectVolume(ctx context.Context, volume *catalog.Volume, shouldVerify bool) (volumeCheck, error) {
	holders := c.classifyHolders(volume)
	var jobs sync.WaitGroup
	for index := range holders {
		holder, check := &volume.Holders[index], &holders[index]
		switch {
		case !check.class.includes(classOnline):
		case shouldVerify:
			jobs.Go(func() { c.verifyHolder(ctx, volume, holder, check) })
		case check.class.includes(classTrusted):
			check.good = volume.ListCopies(holder)
		}
	}
	jobs.Wait()
	return volumeCheck{volume, c.classifyFiles(volume, holders), holders}, ctx.Err()
}

// listFindings describes the first maxCount of generations.
func (c *checkService) listFindings(check volumeCheck, generations seqset.Set, maxCount int) (findings []*wire.Finding, err error) {
	files, _, err := c.readManifest(check.volume.ID, generations, maxCount, unlimitedBytes)
	names := slices.Sorted(maps.Keys(check.problems))
	for _, file := range files {
		finding := &wire.Finding{
			VolumeId: check.volume.ID, File: file,
			Problems: slices.DeleteFunc(slices.Clone(names), func(problem string) bool { return !check.problems[problem].Contains(file.Generation) }),
		}
		c.PeerTable.Read(func(table *peertable.Table) {
			for index, holder := range check.volume.Holders {
				switch {
				case check.holders[index].bad.Contains(file.Generation):
					finding.BadCopyCount++
				case !holder.HasFile(file.Generation):
				case check.holders[index].good.Contains(file.Generation):
					finding.GoodCopyCount++
				default:
					finding.AbsentCopies = append(finding.AbsentCopies, describeCopy(table, &holder))
				}
			}
		})
		findings = append(findings, finding)
	}
	return findings, err
}

// verifyHolder reads back an online holder's copies. A copy is bad only on evidence of its damage, because a read also
// fails when a gateway restarts or the peer leaves.
func (c *checkService) verifyHolder(ctx context.Context, volume *catalog.Volume, holder *catalog.Holder, check *holderCheck) {
	copies := volume.ListCopies(holder)
	intact, damaged := c.copier.readBackCopies(ctx, volume.ID, holder.PeerID, copies)
	damaged = damaged.Union(holder.Corrupt).Union(c.peerClient.listDamagedCopies(ctx, volume.ID, holder.PeerID))
	live := volume.Live.Intersect(c.getVolume(volume.ID).Live)
	check.bad = damaged.Intersect(live)
	// A file that was deleted meanwhile has no problem.
	check.good = intact.Union(copies.Subtract(live)).Subtract(check.bad)
	if c.getClass(holder).includes(classOnline) {
		check.unread = copies.Subtract(check.good).Subtract(check.bad)
	}
}

// isAbsenceRoutine reports whether the holders that have all of files are only absent as in an ordinary night.
func (c *checkService) isAbsenceRoutine(volume *catalog.Volume, holders []holderCheck, files seqset.Set) (isRoutine bool) {
	c.PeerTable.Read(func(table *peertable.Table) {
		description := policy.Volume{Target: c.computeMaintainedCopyCount(volume, newClassifier(table))}
		for index, holder := range volume.Holders {
			peer, copies := table.Find(holder.PeerID), volume.ListCopies(&holder).Subtract(holders[index].bad)
			if peer.Index >= 0 && holders[index].class.includes(classTrusted|classTimely) && files.Subtract(copies).IsEmpty() {
				description.Holders = append(description.Holders, peer.Index)
			}
		}
		isRoutine = table.Population.IsAbsenceRoutine(&description)
	})
	return isRoutine
}

// classifyFiles returns the files that have each problem. Bad copies do not count as copies.
func (c *checkService) classifyFiles(volume *catalog.Volume, holders []holderCheck) map[string]seqset.Set {
	computers, counted := computerCounter{separate: coverage{live: volume.Live}}, coverage{live: volume.Live}
	copiesByGroup := groupCopies{}
	var withGoodCopy, withBadCopy, withUnreadCopy seqset.Set
	c.PeerTable.Read(func(table *peertable.Table) {
		for index, holder := range volume.Holders {
			check := holders[index]
			peer, copies := table.Find(holder.PeerID), volume.ListCopies(&holder).Subtract(check.bad)
			withGoodCopy, withBadCopy, withUnreadCopy = withGoodCopy.Union(check.good), withBadCopy.Union(check.bad), withUnreadCopy.Union(check.unread)
			computers.add(peer, check.good.Union(check.unread).Union(check.pending))
			if !check.class.includes(classCounted) {
				continue
			}
			counted.add(copies)
			if peer.Index >= 0 {
				copiesByGroup.add(table.Population.GetFactors(peer.Index).Group, copies)
			}
		}
	})
	reachable := computers.finish()
	atRisk := reachable.listBelow(c.Settings.GetUrgentFloor()).Subtract(reachable.listBelow(1))
	if !atRisk.IsEmpty() && c.isAbsenceRoutine(volume, holders, atRisk) {
		atRisk = ""
	}
	lost, unreachable := counted.listBelow(1), reachable.listBelow(1)
	problems := map[string]seqset.Set{
		wire.ProblemLost:        lost,
		wire.ProblemUnreachable: unreachable.Subtract(lost),
		wire.ProblemBelowFloor:  atRisk,
		wire.ProblemFewGroups:   volume.Live.Subtract(copiesByGroup.listSpread(volume.Live)).Subtract(lost),
		wire.ProblemOverLimit:   counted.listAtLeast(c.Settings.GetCopyLimit() + 1),
		wire.ProblemBadCopy:     withBadCopy,
	}
	if !withUnreadCopy.IsEmpty() {
		problems[wire.ProblemUnreadCopy], problems[wire.ProblemUnverified] = withUnreadCopy, withUnreadCopy.Subtract(withGoodCopy)
	}
	return problems
}
