package shardleader

import (
	"errors"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// maxUploadRounds is a gateway's limit on the starts of an upload, and on the requests for targets in each.
const maxUploadRounds = 4

var errGatewayCrashed = errors.New("the gateway crashed")

// uploadFaults is how a mock gateway deviates from a complete, prompt upload.
type uploadFaults struct {
	writeDelay, commitDelay                 time.Duration
	crashesBeforeCommit, crashesAfterCommit bool
}

// mockUpload is a gateway's attempt to store one generation.
type mockUpload struct {
	*faultRun
	file   *content
	faults uploadFaults
	start  time.Time
	key    generationKey
	// synced is keyed by peer ID. deferred are the targets to write after the acknowledgement.
	synced        map[uint64]*wire.UploadTarget
	deferred      []*wire.UploadTarget
	failedPeerIDs []uint64
}

// lookUpFile answers as a coordinator does. The key is zero for an absent file.
func (r *faultRun) lookUpFile(file *content) (key generationKey, referenceVersion uint64, holderIDs []uint64) {
	err := r.group.View(func(reader pebble.Reader) error {
		record, err := catalog.ReadFile(reader, file.fileID)
		if err != nil || record.State != catalogpb.FileRecord_STATE_COMMITTED {
			return err
		}
		key, referenceVersion = generationKey{record.VolumeId, record.Generation}, record.ReferenceVersion
		for _, holder := range r.group.shard.GetVolume(record.VolumeId).Holders {
			holderIDs = append(holderIDs, holder.PeerID)
		}
		return nil
	})
	if err != nil {
		r.t.Error(err)
	}
	return key, referenceVersion, holderIDs
}

func (r *faultRun) deleteContent(file *content) {
	key, referenceVersion, _ := r.lookUpFile(file)
	r.withLock(func() { file.state = contentUnknown })
	_, err := r.leader.Load().DeleteFile(r.t.Context(), &wire.DeleteFileRequest{
		FileId: file.fileID, Expected: &wire.FileVersion{VolumeId: key.volumeID, Generation: key.generation, ReferenceVersion: referenceVersion},
	})
	r.withLock(func() {
		if r.oracle.logEvent("file %d: delete returned %v", file.index, err); err == nil {
			file.state = contentAbsent
			r.oracle.counts["deletes"]++
		}
	})
}

func (r *faultRun) uploadContent(file *content, faults uploadFaults) (err error) {
	r.withLock(func() {
		if r.oracle.logEvent("file %d: upload begins with %+v", file.index, faults); file.state == contentAbsent {
			file.state = contentUnknown
		}
	})
	for range maxUploadRounds {
		upload := &mockUpload{faultRun: r, file: file, faults: faults, start: time.Now(), synced: map[uint64]*wire.UploadTarget{}}
		if err = upload.syncTargets(); err == nil {
			err = upload.commitGeneration()
		}
		r.logEvent("file %d: upload of %x/%d returned %v", file.index, upload.key.volumeID, upload.key.generation, err)
		if faults = (uploadFaults{}); link.GetCode(err) != link.CodeAborted {
			break
		}
	}
	return err
}

func (u *mockUpload) submitWrite(write *wire.ShardWrite) (*wire.ShardWriteResult, error) {
	response, err := u.leader.Load().WriteBatch(u.t.Context(), &wire.WriteBatchRequest{Writes: []*wire.ShardWrite{write}})
	if err != nil {
		return nil, err
	}
	return response.Results[0], response.Results[0].Status.DecodeError()
}

func (u *mockUpload) requestTargets() (response *wire.BeginUploadResponse, err error) {
	request := &wire.BeginUploadRequest{FileId: u.file.fileID, SealedSize: u.file.size, FailedPeerIds: u.failedPeerIDs}
	isFirst := u.key == generationKey{}
	if isFirst {
		var result *wire.ShardWriteResult
		result, err = u.submitWrite(&wire.ShardWrite{Write: &wire.ShardWrite_BeginUpload{BeginUpload: request}})
		response = result.GetBeginUpload()
	}
	if err == nil && response == nil {
		response, err = u.leader.Load().BeginUpload(u.t.Context(), request)
	}
	if err != nil {
		return nil, err
	}
	key := generationKey{response.VolumeId, response.Generation}
	u.withLock(func() {
		u.oracle.observeGeneration(u.file, key)
		u.registerFile(key.volumeID, &wire.FileEntry{FileId: u.file.fileID, Generation: key.generation, SealedSize: u.file.size})
		for _, target := range response.Targets {
			u.oracle.observeReservation(target.PeerId, key, target.Placement)
		}
	})
	if !isFirst && key != u.key {
		return nil, link.Errorf(link.CodeAborted, "the upload's generation was replaced")
	}
	u.key = key
	return response, nil
}

// listSyncedGroups uses the leader's labels, as a gateway does.
func (u *mockUpload) listSyncedGroups() map[int32]bool {
	groups := map[int32]bool{}
	for _, target := range u.synced {
		groups[target.Group] = true
	}
	return groups
}

// syncTargets returns once three groups have synced the file. It prefers verifying a copy to writing one.
func (u *mockUpload) syncTargets() error {
	for round := range maxUploadRounds {
		response, err := u.requestTargets()
		if err != nil {
			return err
		}
		if round == 0 {
			time.Sleep(u.faults.writeDelay)
		}
		failureCount := len(u.failedPeerIDs)
		u.deferred = nil
		for _, hasCopy := range []bool{true, false} {
			for _, target := range response.Targets {
				switch groups := u.listSyncedGroups(); {
				case target.HasCopy != hasCopy || u.synced[target.PeerId].GetPlacement() == target.Placement:
				case u.synced[target.PeerId] == nil && (len(groups) >= requiredGroupCount || groups[target.Group]):
					if !response.Known {
						u.deferred = append(u.deferred, target)
					}
				case u.establishCopy(target):
					u.synced[target.PeerId] = target
				default:
					delete(u.synced, target.PeerId)
					u.failedPeerIDs = append(u.failedPeerIDs, target.PeerId)
				}
			}
		}
		if len(u.listSyncedGroups()) >= requiredGroupCount {
			return nil
		}
		if len(u.failedPeerIDs) == failureCount {
			break
		}
	}
	return errors.New("the targets span fewer than three churn groups")
}

func (u *mockUpload) establishCopy(target *wire.UploadTarget) (isSynced bool) {
	time.Sleep(u.drawLatency("append", target.PeerId, u.key))
	var damage *wire.CopyReport
	u.withLock(func() {
		if target.HasCopy {
			if isSynced, damage = u.readCopy(target.PeerId, u.key.volumeID, u.key.generation); damage == nil || target.VerifyOnly {
				return
			}
		}
		if isSynced = u.appendFile(target.PeerId, u.key.volumeID, target.Placement, u.key.generation, false); isSynced && target.HasCopy {
			isSynced, _ = u.readCopy(target.PeerId, u.key.volumeID, u.key.generation)
		}
	})
	if !isSynced && damage != nil {
		u.reportCopies([]*wire.CopyReport{damage})
	}
	return isSynced
}

// commitGeneration commits and acknowledges the upload, and then writes to the remaining targets.
func (u *mockUpload) commitGeneration() error {
	if time.Sleep(u.faults.commitDelay); u.faults.crashesBeforeCommit {
		return errGatewayCrashed
	}
	commit := &wire.CommitUploadRequest{FileId: u.file.fileID, VolumeId: u.key.volumeID, Generation: u.key.generation}
	for _, target := range u.synced {
		commit.Placements = append(commit.Placements, target.Placement)
	}
	slices.Sort(commit.Placements)
	var groupCount int
	u.withLock(func() { groupCount = u.oracle.countSyncedGroups(u.key, u.start) })
	if _, err := u.submitWrite(&wire.ShardWrite{Write: &wire.ShardWrite_CommitUpload{CommitUpload: commit}}); err != nil {
		return err
	}
	u.withLock(func() { u.oracle.checkAcknowledgement(u.file, u.key, groupCount) })
	if u.faults.crashesAfterCommit {
		return nil
	}
	time.Sleep(u.faults.writeDelay)
	for _, target := range u.deferred {
		if u.establishCopy(target) {
			u.reportCopies([]*wire.CopyReport{{
				Kind: wire.CopyReport_KIND_STORED, VolumeId: u.key.volumeID, Generation: u.key.generation, PeerId: target.PeerId, Placement: target.Placement,
			}})
		}
	}
	return nil
}
