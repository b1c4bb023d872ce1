package operator

import (
	"context"
	"math"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func newListingPeer(listPage func(afterGeneration uint64) *wire.ListFilesResponse) link.Caller {
	mux := link.NewMux()
	wire.ListFiles.Handle(mux, func(_ context.Context, request *wire.ListFilesRequest) (*wire.ListFilesResponse, error) {
		return listPage(request.AfterGeneration), nil
	})
	return mux
}

func makeEntry(number byte, generation uint64) *wire.FileEntry {
	fileID := crypt.FileID{number}
	return &wire.FileEntry{FileId: fileID[:], Generation: generation, SealedSize: crypt.ComputeSealedSize(100)}
}

func TestListingContinuesAfterPageOfTombstones(t *testing.T) {
	peer := newListingPeer(func(afterGeneration uint64) *wire.ListFilesResponse {
		if afterGeneration < 5 {
			return &wire.ListFilesResponse{RemovedFiles: []*wire.FileEntry{makeEntry(1, 5)}, More: true}
		}
		return &wire.ListFilesResponse{Files: []*wire.FileEntry{makeEntry(2, 6)}}
	})
	if claims, _, err := listClaims(t.Context(), peer, 1, nil); err != nil || len(claims) != 1 || claims[crypt.FileID{2}].generation != 6 {
		t.Errorf("listClaims returned %v and %v; expected only generation 6", claims, err)
	}
}

func TestInvalidListingsAreRefused(t *testing.T) {
	for name, page := range map[string]*wire.ListFilesResponse{
		"endless":         {Files: []*wire.FileEntry{makeEntry(1, 1)}, More: true},
		"zero generation": {Files: []*wire.FileEntry{makeEntry(1, 0)}},
		"high generation": {Files: []*wire.FileEntry{makeEntry(1, math.MaxUint64)}},
		"short file ID":   {Files: []*wire.FileEntry{{FileId: []byte{1}, Generation: 1, SealedSize: 100}}},
		"negative size":   {Files: []*wire.FileEntry{{FileId: makeEntry(1, 1).FileId, Generation: 1, SealedSize: -1}}},
	} {
		if _, _, err := listClaims(t.Context(), newListingPeer(func(uint64) *wire.ListFilesResponse { return page }), 1, nil); err == nil {
			t.Errorf("listClaims accepted the listing %q", name)
		}
	}
}
