package shardleader

import (
	"bytes"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestTombstoneVersionChangesWhenUploadRecoversUnconfirmedCopy(t *testing.T) {
	for name, isAborted := range map[string]bool{"begin": false, "abort": true} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, layout{peerCount: 6, groupCount: 3, target: 3, spare: 1}, func(s *simulation) {
				other := s.uploadFiles(1, smallFileSize)[0]
				position := s.restartUnconfirmed("gateway")
				position.ChangeCount++
				s.reportPosition("gateway", position)
				leader := s.leader.Load()
				entry := &wire.FileEntry{FileId: bytes.Repeat([]byte{7}, len(other.id)), Generation: other.generation + 1, SealedSize: smallFileSize}
				beginUpload := func() *wire.BeginUploadResponse {
					response, err := leader.BeginUpload(s.t.Context(), &wire.BeginUploadRequest{FileId: entry.FileId, SealedSize: entry.SealedSize})
					s.require(err)
					return response
				}
				var pending *wire.BeginUploadResponse
				if isAborted {
					pending = beginUpload()
				}
				copies := []*wire.PeerCopies{{PeerId: s.listDiskCopies(other)[0], Generations: []byte(seqset.Of(entry.Generation))}}
				_, err := leader.RecoverVolume(s.t.Context(), &wire.RecoverVolumeRequest{VolumeId: other.volumeID, UnconfirmedFiles: []*wire.FileEntry{entry}, Copies: copies})
				s.require(err)
				version := leader.getTombstoneVersion()
				if isAborted {
					abort := &catalogpb.AbortUpload{VolumeId: pending.VolumeId, Generation: pending.Generation}
					_, err := catalog.Propose(s.t.Context(), leader.Group, &catalogpb.ShardCommand{Command: &catalogpb.ShardCommand_AbortUpload{AbortUpload: abort}})
					s.require(err)
				} else {
					beginUpload()
				}
				if !s.group.shard.GetVolume(other.volumeID).Live.Contains(entry.Generation) {
					s.t.Fatalf("generation %d is not live; expected the upload to recover it", entry.Generation)
				}
				if leader.getTombstoneVersion() == version {
					s.t.Errorf("the tombstone version is still %d; expected a change", version)
				}
				version = leader.getTombstoneVersion()
				if beginUpload(); leader.getTombstoneVersion() != version {
					s.t.Error("an upload that recovered nothing changed the tombstone version")
				}
			})
		})
	}
}
