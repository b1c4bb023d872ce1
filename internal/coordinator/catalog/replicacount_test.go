package catalog

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestRaiseToVersion6LetsReplicasFollowCoordinators(t *testing.T) {
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	requireSuccess(t, err)
	defer db.Close()
	for _, test := range []struct {
		coordinatorCount, replicaCount, expectedCount int
		expectsFollowing                              bool
	}{{1, 1, 1, true}, {3, 1, 3, true}, {4, 3, 3, true}, {6, 1, 5, true}, {6, 3, 3, false}, {6, 5, 5, true}} {
		var addresses []string
		for index := range test.coordinatorCount {
			addresses = append(addresses, fmt.Sprint("coordinator-", index))
		}
		settings := wire.NewDefaultSettings()
		settings.ReplicaCount = uint32(test.replicaCount)
		before, err := wire.NewDirectory(addresses, settings, &wire.Credential{})
		requireSuccess(t, err)
		before.CatalogVersion = wire.CatalogVersion5
		batch, root := db.NewIndexedBatch(), NewRoot()
		requireSuccess(t, SeedRoot(batch, before))
		requireSuccess(t, root.Load(batch))
		data, err := proto.Marshal(&catalogpb.RootCommand{Command: &catalogpb.RootCommand_RaiseCatalogVersion{RaiseCatalogVersion: wire.CatalogVersion6}})
		requireSuccess(t, err)
		_, err = root.Apply(batch, data)
		requireSuccess(t, err)
		requireSuccess(t, root.Load(batch))
		after := root.GetState().Directory
		if int(after.Settings.ReplicaCount) != test.expectedCount || after.Settings.ReplicasFollowCoordinators != test.expectsFollowing {
			t.Errorf("for %+v, the settings are {%v}", test, after.Settings)
		}
		for groupID, group := range after.Groups {
			if len(group.Voters) != test.expectedCount || test.expectedCount == test.replicaCount && !proto.Equal(group, before.Groups[groupID]) {
				t.Errorf("for %+v, group %d has changed from {%v} to {%v}", test, groupID, before.Groups[groupID], group)
			}
		}
	}
}
