package catalog

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// applyDirectoryUpdates returns the directory of a root group that starts from initial.
func applyDirectoryUpdates(t *testing.T, initial *wire.Directory, requests ...*wire.UpdateDirectoryRequest) *wire.Directory {
	t.Helper()
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	requireSuccess(t, err)
	defer db.Close()
	batch, root := db.NewIndexedBatch(), NewRoot()
	requireSuccess(t, SeedRoot(batch, initial))
	requireSuccess(t, root.Load(batch))
	for _, request := range requests {
		data, err := proto.Marshal(&catalogpb.RootCommand{Command: &catalogpb.RootCommand_UpdateDirectory{UpdateDirectory: request}})
		requireSuccess(t, err)
		_, err = root.Apply(batch, data)
		requireSuccess(t, err)
		requireSuccess(t, root.Load(batch))
	}
	return root.GetState().Directory
}

func TestEachRegistrationGetsNewID(t *testing.T) {
	usedIDs := map[uint64]bool{0: true}
	requireNewID := func(directory *wire.Directory) *wire.Directory {
		t.Helper()
		id, isCommitted := directory.GetRegistrationID("added")
		if !isCommitted || usedIDs[id] || len(directory.RegistrationIds) != 1 {
			t.Fatalf("the directory is {%v}; expected one registration ID, other than %v", directory, usedIDs)
		}
		usedIDs[id] = true
		return directory
	}
	initial := &wire.Directory{Epoch: 1, Version: 1, CatalogVersion: wire.CatalogVersion3, GatewayAddresses: []string{"kept"}}
	addition, removal := &wire.UpdateDirectoryRequest{AddGateway: "added"}, &wire.UpdateDirectoryRequest{RemoveGateway: "added"}
	first := requireNewID(applyDirectoryUpdates(t, initial, addition))
	if repeated := applyDirectoryUpdates(t, first, addition); !proto.Equal(repeated, first) {
		t.Errorf("a repeated registration gave {%v}; expected {%v}", repeated, first)
	}
	requireNewID(applyDirectoryUpdates(t, first, removal, addition))
	// After a rollback, the merge reaches the version of the preceding registration.
	lost := applyDirectoryUpdates(t, first, &wire.UpdateDirectoryRequest{RevokePeerId: 1})
	requireNewID(applyDirectoryUpdates(t, first, removal, &wire.UpdateDirectoryRequest{MergeDirectory: lost, OperationId: 1000}))

	restored := &wire.Directory{Epoch: 2, EpochTimeMs: 1, Version: 2, CatalogVersion: wire.CatalogVersion3, RestoreSource: wire.NewRestoreSource(initial)}
	merged := restored.MergeRevocations(first)
	if _, isCommitted := merged.GetRegistrationID("added"); isCommitted || len(merged.GatewayAddresses) != 1 {
		t.Errorf("a merge outside the root group gave {%v}; expected a pending registration", merged)
	}
	requireNewID(applyDirectoryUpdates(t, restored, &wire.UpdateDirectoryRequest{MergeDirectory: merged}))

	if earlier := applyDirectoryUpdates(t, &wire.Directory{Epoch: 1, Version: 1, CatalogVersion: wire.CatalogVersion2}, addition); len(earlier.RegistrationIds) > 0 {
		t.Errorf("the directory of catalog version 2 is {%v}; expected no registration ID", earlier)
	}
}
