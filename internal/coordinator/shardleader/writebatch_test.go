package shardleader

import (
	"bytes"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestWriteBatchAnswersEachWriteByItself(t *testing.T) {
	runSimulation(t, layout{24, 6, 3, 0}, func(s *simulation) {
		known := s.uploadFiles(1, 100)[0]
		pending, err := s.storeFile(nil, 100, 3)
		s.require(err)
		begin := func(fileID []byte, failedPeerIDs ...uint64) *wire.ShardWrite {
			request := &wire.BeginUploadRequest{FileId: fileID, SealedSize: 100, FailedPeerIds: failedPeerIDs}
			return &wire.ShardWrite{Write: &wire.ShardWrite_BeginUpload{BeginUpload: request}}
		}
		commit := func(generation uint64, placements []uint32) *wire.ShardWrite {
			request := &wire.CommitUploadRequest{FileId: pending.id, VolumeId: pending.volumeID, Generation: generation, Placements: placements}
			return &wire.ShardWrite{Write: &wire.ShardWrite_CommitUpload{CommitUpload: request}}
		}
		newID := bytes.Repeat([]byte{9}, 32)
		tests := []struct {
			write    *wire.ShardWrite
			expected link.Code
		}{
			{begin(newID), link.CodeOK},
			{begin(known.id), link.CodeOK},
			{begin([]byte{1}), link.CodeInvalid},
			{commit(pending.generation, pending.placements[:2]), link.CodeAborted},
			{commit(pending.generation+100, pending.placements), link.CodeAborted},
			{commit(pending.generation, pending.placements), link.CodeOK},
			{begin(newID), link.CodeOK},
			{&wire.ShardWrite{}, link.CodeInvalid},
			{begin(known.id, s.listRecordedCopies(known)...), link.CodeOK},
		}
		request := &wire.WriteBatchRequest{}
		for _, test := range tests {
			request.Writes = append(request.Writes, test.write)
		}
		response, err := s.leader.Load().WriteBatch(t.Context(), request)
		s.require(err)
		results := response.Results
		for index, test := range tests {
			if err := results[index].Status.DecodeError(); link.GetCode(err) != test.expected {
				t.Fatalf("write %d returned %v; expected %v", index, err, test.expected)
			}
		}
		first, second := results[0].BeginUpload, results[6].BeginUpload
		if first.Known || first.VolumeId != second.VolumeId || first.Generation != second.Generation {
			t.Errorf("equal content has the intents %v and %v; expected one new generation", first, second)
		}
		if !results[1].BeginUpload.Known || !results[5].CommitUpload.Created || results[8].BeginUpload != nil {
			t.Errorf("results are %v; expected a known file, a created one, and no targets where holders must be added", results)
		}
		s.requireAccurateCatalog(known, pending)
	})
}

func TestIntentHasNoTargetsForGenerationThatWasDeletedMeanwhile(t *testing.T) {
	runSimulation(t, layout{6, 3, 3, 1}, func(s *simulation) {
		file := s.uploadFiles(2, smallFileSize)[0]
		write, err := s.leader.Load().prepareWrite(&wire.ShardWrite{Write: &wire.ShardWrite_BeginUpload{
			BeginUpload: &wire.BeginUploadRequest{FileId: file.id, SealedSize: smallFileSize},
		}})
		s.require(err)
		s.require(s.deleteFile(file))
		time.Sleep(time.Second) // The holders confirm the removal, and so have no slot.
		result, err := write.finish(catalog.Result{})
		if err != nil || result.BeginUpload != nil {
			s.t.Errorf("the result is %v, %v; expected an empty one, so that the gateway begins again", result, err)
		}
	})
}
