package catalog

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestCatalogVersionOnlyRisesAndEnablesNewFields(t *testing.T) {
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	requireSuccess(t, err)
	defer db.Close()
	batch, root := db.NewIndexedBatch(), NewRoot()
	expected := &wire.Directory{Epoch: 1, Version: 1, RevokedInvitationIds: []uint64{5, 6}, RevokedPeerIds: []uint64{9}}
	requireSuccess(t, SeedRoot(batch, expected))
	requireSuccess(t, root.Load(batch))
	applyCommand := func(command *catalogpb.RootCommand) error {
		t.Helper()
		data, err := proto.Marshal(command)
		requireSuccess(t, err)
		_, err = root.Apply(batch, data)
		requireSuccess(t, root.Load(batch))
		if state := root.GetState(); !proto.Equal(state.Directory, expected) || state.Meta.FormatVersion != max(1, expected.CatalogVersion) {
			t.Fatalf("after {%v} the directory is {%v} in format %d; expected {%v}", command, state.Directory, state.Meta.FormatVersion, expected)
		}
		return err
	}
	raiseVersion := func(version uint32) error {
		return applyCommand(&catalogpb.RootCommand{Command: &catalogpb.RootCommand_RaiseCatalogVersion{RaiseCatalogVersion: version}})
	}
	update := &catalogpb.RootCommand{Command: &catalogpb.RootCommand_UpdateDirectory{
		UpdateDirectory: &wire.UpdateDirectoryRequest{CloseInvitationId: 7, ReadmitInvitationId: 6, ReadmitPeerId: 9},
	}}
	requireSuccess(t, applyCommand(update))
	expected.Version, expected.CatalogVersion = 2, wire.CatalogVersion2
	for _, version := range []uint32{wire.CatalogVersion2, wire.CatalogVersion2, 1} {
		requireSuccess(t, raiseVersion(version))
	}
	expected.Version, expected.RevokedInvitationIds, expected.ClosedInvitationIds, expected.RevokedPeerIds = 3, []uint64{5}, []uint64{6, 7}, nil
	requireSuccess(t, applyCommand(update))
	if raiseVersion(wire.CurrentCatalogVersion+1) == nil {
		t.Error("the replica applied a catalog version that it does not implement")
	}
}

func TestLossWithinEpochExceedsLostDirectoryVersions(t *testing.T) {
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	requireSuccess(t, err)
	defer db.Close()
	batch, root := db.NewIndexedBatch(), NewRoot()
	requireSuccess(t, SeedRoot(batch, &wire.Directory{Version: 5, Credentials: []*wire.Credential{{AccessKey: "revoked later"}}}))
	requireSuccess(t, root.Load(batch))
	command, err := proto.Marshal(&catalogpb.RootCommand{Command: &catalogpb.RootCommand_AcceptLoss{AcceptLoss: &catalogpb.AcceptLoss{Ballot: 1}}})
	requireSuccess(t, err)
	for range 2 {
		_, err = root.Apply(batch, command)
		requireSuccess(t, err)
		root.Publish()
		if directory := root.GetState().Directory; directory.Version != 6+lossVersionStep || len(directory.Credentials) > 0 {
			t.Fatalf("the directory is {%v}; expected version %d and no valid credential", directory, 6+lossVersionStep)
		}
	}
}
