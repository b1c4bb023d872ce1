package coordinator

import (
	"slices"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/protocol/seqset"
)

func TestHoldersOnRecordComeFirst(t *testing.T) {
	volume := &catalog.Volume{Holders: []catalog.Holder{
		{PeerID: 1, Missing: seqset.Of(7)}, {PeerID: 2}, {PeerID: 3, State: catalog.HolderStaged},
		{PeerID: 4, State: catalog.HolderExpired}, {PeerID: 5, Dropping: true},
	}}
	found := describeFile(catalog.LiveFile{Volume: volume, Generation: 7}, nil, nil)
	recorded, others := found.Holders[:found.RecordedCount], slices.Sorted(slices.Values(found.Holders[found.RecordedCount:]))
	if !slices.Equal(recorded, []uint64{2, 4}) || !slices.Equal(others, []uint64{1, 3, 5}) {
		t.Errorf("holders on record are %v, and the others %v; expected [2 4] and [1 3 5]", recorded, others)
	}
	volume.Pending = seqset.Of(7)
	if found := describeFile(catalog.LiveFile{Volume: volume, Generation: 7}, nil, nil); found.RecordedCount != 0 {
		t.Errorf("a commit that is not published has %d holders on record; expected 0", found.RecordedCount)
	}
}
