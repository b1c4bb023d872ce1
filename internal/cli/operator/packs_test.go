package operator

import (
	"cmp"
	"context"
	"slices"
	"sort"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// newListingPeer lists tombstones in pages. With repeatsPage it answers every request with the first page.
func newListingPeer(tombstones []*wire.FileEntry, repeatsPage bool) link.Caller {
	const pageSize = 4096
	mux := link.NewMux()
	wire.ListFiles.Handle(mux, func(_ context.Context, request *wire.ListFilesRequest) (*wire.ListFilesResponse, error) {
		remaining := tombstones
		if !repeatsPage {
			remaining = tombstones[sort.Search(len(tombstones), func(index int) bool { return tombstones[index].Generation > request.AfterGeneration }):]
		}
		return &wire.ListFilesResponse{RemovedFiles: remaining[:min(len(remaining), pageSize)], More: len(remaining) > pageSize}, nil
	})
	return mux
}

func TestListingLimitExcludesOnlyValidMACs(t *testing.T) {
	const volumeID, deleteCount = 7, maxListedFiles + 10
	key, fileID := &crypt.Key{1}, crypt.FileID{1}
	var deleted []*wire.FileEntry
	for generation := range uint64(deleteCount) {
		deleted = append(deleted, &wire.FileEntry{FileId: fileID[:], Generation: generation + 1})
	}
	tombstones := wire.AppendTombstoneMACs(key, volumeID, deleted)[deleteCount-1:]
	slices.SortFunc(tombstones, func(left, right *wire.FileEntry) int { return cmp.Compare(left.Generation, right.Generation) })
	if claims, _, err := listClaims(t.Context(), newListingPeer(tombstones, false), key, volumeID); err != nil || len(claims) != len(tombstones) {
		t.Errorf("listClaims returned %d claims and %v; expected %d", len(claims), err, len(tombstones))
	}
	if _, _, err := listClaims(t.Context(), newListingPeer(tombstones, false), &crypt.Key{2}, volumeID); err == nil {
		t.Error("listClaims accepted more than maxListedFiles invalid MACs")
	}
	if _, _, err := listClaims(t.Context(), newListingPeer(tombstones, true), key, volumeID); err == nil {
		t.Error("listClaims accepted a listing that repeats its first page")
	}
}
