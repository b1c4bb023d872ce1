package locationindex

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// pageTimeout bounds a call's time without progress.
	pageTimeout = 10 * time.Second
	// maxRequestedVolumes bounds the seeks of one page of files.
	maxRequestedVolumes = 1024
	// relistInterval bounds the age of IndexedHolder.IsStable, whose changes are not among those of a volume.
	relistInterval = time.Hour
)

// Source is the leader of a shard, in one epoch.
type Source struct {
	Leader       link.Caller
	Epoch, Shard uint32
}

// Update returns once the table has every change that preceded its last call of source. The table stays usable after an error.
func (t *Table) Update(ctx context.Context, source Source) error {
	if now := time.Now(); now.After(t.relistTime) {
		t.cursor, t.relistTime = nil, now.Add(relistInterval/2+rand.N(relistInterval/2))
	}
	for {
		// Each page of files follows the volumes' changes, so that the cursor stays within the leader's log during a long load.
		for isComplete := false; !isComplete; {
			var err error
			if isComplete, err = t.loadVolumePage(ctx, source); err != nil {
				return err
			}
		}
		t.removeDeadEntries()
		if len(t.unindexed) > 0 && t.freeBytes.Load() > 0 {
			if err := t.loadFilePage(ctx, source); err != nil {
				return err
			}
		}
		if len(t.unindexed) == 0 || t.freeBytes.Load() <= 0 {
			t.publishState()
			return nil
		}
	}
}

func (t *Table) publishState() {
	state := State{IsLoaded: true, IsComplete: len(t.unindexed) == 0, FileCount: t.liveCount}
	for number := range t.unindexed {
		state.FileCount -= t.volumes[number].live.Subtract(t.volumes[number].indexed).Count()
	}
	state.MissingBytes = (t.liveCount - state.FileCount) * typicalEntryBytes
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.state = state
}

func (s Source) checkEpoch(epoch uint32) error {
	if epoch != s.Epoch {
		return fmt.Errorf("the leader of shard %d has epoch %d; expected %d", s.Shard, epoch, s.Epoch)
	}
	return nil
}

func (t *Table) loadVolumePage(ctx context.Context, source Source) (isComplete bool, err error) {
	ctx, cancel := link.WithProgressTimeout(ctx, pageTimeout)
	defer cancel()
	page, err := wire.ListChangedVolumes.Call(ctx, source.Leader, &wire.ListChangedVolumesRequest{Shard: source.Shard, Cursor: t.cursor})
	if err == nil {
		err = source.checkEpoch(page.Epoch)
	}
	if err != nil {
		return false, err
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	// A deposed leader can list older volumes than the table has.
	if t.deleteCount = min(t.deleteCount, page.DeleteCount); page.IsReset {
		t.resetCount, t.hasUnlisted = t.resetCount+1, true
	}
	for _, listed := range page.Volumes {
		if err := t.applyVolume(listed); err != nil {
			t.cursor = nil
			return false, fmt.Errorf("volume %016x: %w", listed.VolumeId, err)
		}
	}
	if t.cursor = page.Cursor; page.IsComplete {
		t.removeUnlistedVolumes()
		t.deleteCount = page.DeleteCount
	}
	return page.IsComplete, nil
}

func (t *Table) applyVolume(listed *wire.IndexedVolume) error {
	live, err := seqset.Parse(listed.LiveGenerations)
	if err != nil {
		return err
	}
	for _, holder := range listed.Holders {
		if _, err := seqset.Parse(holder.MissingGenerations); err != nil {
			return err
		}
	}
	holders, err := proto.Marshal(&wire.IndexedVolume{Holders: listed.Holders})
	if err == nil {
		t.setVolume(listed.VolumeId, live, holders)
	}
	return err
}

func (t *Table) removeUnlistedVolumes() {
	if !t.hasUnlisted {
		return
	}
	for _, v := range t.volumes {
		if v != nil && v.resetCount != t.resetCount {
			t.setVolume(v.id, "", nil)
		}
	}
	t.hasUnlisted = false
}

// loadFilePage gives up on a volume, until its next change, if the leader lists none of the generations that it lacks.
func (t *Table) loadFilePage(ctx context.Context, source Source) error {
	request, fileCount := &wire.ListVolumeFilesRequest{Shard: source.Shard}, int64(0)
	for number := range t.unindexed {
		v := t.volumes[number]
		missing := v.live.Subtract(v.indexed)
		request.Volumes = append(request.Volumes, &wire.VolumeGenerations{VolumeId: v.id, Generations: []byte(missing)})
		if fileCount += missing.Count(); fileCount >= wire.MaxListedVolumeFiles || len(request.Volumes) == maxRequestedVolumes {
			break
		}
	}
	ctx, cancel := link.WithProgressTimeout(ctx, pageTimeout)
	defer cancel()
	page, err := wire.ListVolumeFiles.Call(ctx, source.Leader, request)
	if err == nil {
		err = source.checkEpoch(page.Epoch)
	}
	if err == nil && len(page.Volumes) != len(request.Volumes) {
		err = fmt.Errorf("the response has %d volumes; expected %d", len(page.Volumes), len(request.Volumes))
	}
	for index := 0; err == nil && index < len(page.Volumes); index++ {
		err = t.addFiles(request.Volumes[index].VolumeId, page.Volumes[index])
	}
	return err
}

func (t *Table) addFiles(volumeID uint64, files *wire.VolumeFiles) error {
	fileCount := len(files.Generations)
	if files.VolumeId != volumeID || len(files.FileKeys) != fileCount*wire.FileKeyBytes || len(files.SealedSizes) != fileCount {
		return fmt.Errorf("volume %016x has %d generations, %d bytes of keys and %d sizes; expected volume %016x and lists of equal length",
			files.VolumeId, fileCount, len(files.FileKeys), len(files.SealedSizes), volumeID)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	number := t.volumeNumbers[volumeID]
	for index, generation := range files.Generations {
		t.addEntry(files.FileKeys[index*wire.FileKeyBytes:][:wire.FileKeyBytes], number, generation, files.SealedSizes[index])
	}
	v := t.volumes[number]
	indexed := v.indexed.Union(seqset.Of(files.Generations...)).Intersect(v.live)
	if indexed == v.live || indexed == v.indexed {
		delete(t.unindexed, number)
	}
	v.indexed = indexed
	return nil
}
