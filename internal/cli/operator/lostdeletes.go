package operator

// What a recovery does about the deletes of the lost time, of which only the peers' tombstones remain. A tombstone never causes
// the removal of a file's last copies, because any peer can forge one.

import (
	"bytes"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const maxCachedListings = 64

// volumeListing has the copies and tombstones of a volume on the online peers that answered.
type volumeListing struct {
	peersByClaim map[claim][]uint64
	// tombstones has, by file ID and then by peer, the highest generation that the peer refuses.
	tombstones map[string]map[uint64]uint64
}

// countTombstones returns the number of peers that have removed a generation of a file as deleted.
func (l *volumeListing) countTombstones(fileID []byte, generation uint64) (peerCount int) {
	for _, removedGeneration := range l.tombstones[string(fileID)] {
		if removedGeneration >= generation {
			peerCount++
		}
	}
	return peerCount
}

func (l *volumeListing) hasCopy(fileID []byte) bool {
	for listed := range l.peersByClaim {
		if listed.fileID == crypt.FileID(fileID) {
			return true
		}
	}
	return false
}

// listVolume omits a peer that fails. listFiles has reported those that may have an unrecorded copy.
func (r *recovery) listVolume(ctx context.Context, volumeID uint64) *volumeListing {
	listing := &volumeListing{map[claim][]uint64{}, map[string]map[uint64]uint64{}}
	for _, peerID := range r.allPeersByVolume[volumeID] {
		if r.isPeerSkipped(peerID) {
			continue
		}
		tombstones := map[string]uint64{}
		claims, _, err := listClaims(ctx, r.getPeer(peerID), volumeID, func(entry *wire.FileEntry) {
			if len(tombstones) < maxListedFiles && len(entry.FileId) == len(crypt.FileID{}) {
				tombstones[string(entry.FileId)] = entry.Generation
			}
		})
		if err != nil {
			r.logger.Warn("a peer's tombstones were not listed", "peer", fmt.Sprintf("%016x", peerID), "volume", fmt.Sprintf("%016x", volumeID), "error", err)
			continue
		}
		for _, listed := range claims {
			listing.peersByClaim[listed] = append(listing.peersByClaim[listed], peerID)
		}
		for fileID, generation := range tombstones {
			if listing.tombstones[fileID] == nil {
				listing.tombstones[fileID] = map[uint64]uint64{}
			}
			listing.tombstones[fileID][peerID] = generation
		}
	}
	return listing
}

// getCachedListing is listVolume for the many names that can have their files in one volume.
func (r *recovery) getCachedListing(ctx context.Context, volumeID uint64) *volumeListing {
	var getListing func() *volumeListing
	r.updateState(func() {
		if getListing = r.listings[volumeID]; getListing != nil {
			return
		}
		if r.listings == nil || len(r.listings) == maxCachedListings {
			r.listings = map[uint64]func() *volumeListing{}
		}
		getListing = sync.OnceValue(func() *volumeListing { return r.listVolume(ctx, volumeID) })
		r.listings[volumeID] = getListing
	})
	return getListing()
}

// replaceRefusedFiles gives a new generation to each recorded file that fewer than floor of the online peers would accept, because
// the others have removed it in the lost time. In a large cluster it lists no volume.
func (r *recovery) replaceRefusedFiles(ctx context.Context, onlineCount int) error {
	leavesTooFewPeers := func(refusingCount int) bool { return refusingCount > 0 && onlineCount-refusingCount < r.floor }
	volumeIDs := slices.DeleteFunc(slices.Sorted(maps.Keys(r.allPeersByVolume)), func(volumeID uint64) bool {
		return wire.GetVolumeShard(volumeID) >= r.shardCount || !leavesTooFewPeers(len(r.allPeersByVolume[volumeID])-1)
	})
	return r.visitVolumes(ctx, volumeIDs, func(ctx context.Context, volumeID uint64) error {
		listing := r.listVolume(ctx, volumeID)
		for _, file := range sortClaims(listing.peersByClaim) {
			if leavesTooFewPeers(listing.countTombstones(file.Entry.FileId, file.Entry.Generation)) {
				if err := r.replaceFile(ctx, volumeID, file); err != nil {
					return err
				}
			}
		}
		return nil
	})
}

// replaceFile does nothing unless file is the recorded generation, and from before the loss. That stays live until the upload is acknowledged.
func (r *recovery) replaceFile(ctx context.Context, volumeID uint64, file *wire.FoundFile) error {
	shard := wire.GetFileShard(crypt.FileID(file.Entry.FileId), r.shardCount)
	_, err := wire.BeginReplacement.Call(ctx, r.getShardLeader(shard), &wire.BeginReplacementRequest{Shard: shard, VolumeId: volumeID, File: file.Entry})
	if link.GetCode(err) == link.CodeNotFound {
		return nil
	}
	if err == nil {
		_, err = wire.UploadFoundFile.Call(ctx, r.getGateway(file.PeerIds[0], file.Entry), &wire.UploadFoundFileRequest{VolumeId: volumeID, File: file})
	}
	if err != nil {
		r.logger.Warn("peers refuse a file that they removed in the lost time, and it was not uploaded again; run recover again later",
			"file_id", hex.EncodeToString(file.Entry.FileId), "error", err)
		return ctx.Err()
	}
	r.updateState(func() { r.report.ReplacedFiles++ })
	return nil
}

// removePurgedName removes a name without a file if it is the source of an undone move, and as many peers as an acknowledgement
// needs have a tombstone of the generation that was moved. That generation had the destination's reference, so the destination
// has ended for good. The mere absence of copies proves nothing, because their holders may be offline.
func (r *recovery) removePurgedName(ctx context.Context, nameShard uint32, key []byte, entry *wire.FileReference) (isRemoved bool, err error) {
	if !r.ForgetsLostFiles {
		return false, nil
	}
	leader := r.getShardLeader(nameShard)
	records, err := wire.GetNames.Call(ctx, leader, &wire.GetNamesRequest{Shard: nameShard, Keys: [][]byte{key, wire.MakeUndoneMoveKey(entry.Reference)}})
	if err != nil || len(records.Values[1]) == 0 {
		return false, err
	}
	object, moved := &wire.ObjectRecord{}, &wire.FileGeneration{}
	if err := errors.Join(proto.Unmarshal(records.Values[0], object), proto.Unmarshal(records.Values[1], moved)); err != nil {
		return false, fmt.Errorf("decode the records of %q: %w", describeName(key), err)
	}
	listing := r.getCachedListing(ctx, moved.VolumeId)
	if !bytes.Equal(object.Reference, entry.Reference) || listing.hasCopy(entry.FileId) ||
		listing.countTombstones(entry.FileId, moved.Generation) < wire.AcknowledgementGroups {
		return false, nil
	}
	// The line precedes the removal, so that an interrupted run has listed every name that it removed.
	r.logger.Warn("the source of a lost move is removed, because its content was deleted after the move", "name", describeName(key),
		"sha256", hex.EncodeToString(object.Sha256))
	result, err := wire.ApplyName.Call(ctx, leader, &wire.ApplyNameRequest{Shard: nameShard, Command: newRemovalCommand(nameShard, key, object)})
	if isRemoved = err == nil && result.Status == wire.NameResult_STATUS_OK; isRemoved {
		r.updateState(func() { r.report.PurgedNames++ })
	}
	return isRemoved, err
}

// newRemovalCommand ends exactly the object or retained version at key, without a retention.
func newRemovalCommand(nameShard uint32, key []byte, object *wire.ObjectRecord) *wire.NameCommand {
	name := wire.ParseRecordKey(key)
	if object.Retention != nil {
		version := &wire.VersionName{Bucket: name.Bucket, Key: name.Key, VersionId: object.VersionId}
		return &wire.NameCommand{Command: &wire.NameCommand_PurgeVersions{PurgeVersions: &wire.PurgeVersions{Versions: []*wire.VersionName{version}}}}
	}
	// The condition excludes every later change, so the fence need not.
	return &wire.NameCommand{Command: &wire.NameCommand_ChangeName{ChangeName: &wire.ChangeName{
		Kind: wire.ChangeName_KIND_DELETE, OperationId: wire.NewReference(nameShard, time.Now()), Bucket: name.Bucket, Key: name.Key,
		Condition: &wire.NameCondition{Reference: object.Reference}, FenceSequence: new(uint64(math.MaxUint64)), RetentionMs: new(int64(0)),
	}}}
}
