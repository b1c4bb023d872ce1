package hub

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestWatchOfReplacedCoordinatorIsRefused(t *testing.T) {
	c := startCluster(t, 1, shortHeartbeat)
	g := c.gateways[0]
	for name, test := range map[string]struct {
		coordinator *wire.WatchingCoordinator
		isRefused   bool
	}{
		"other server":             {},
		"lagging":                  {coordinator: &wire.WatchingCoordinator{Address: "listed", Epoch: 7, DirectoryVersion: 4}},
		"leaving":                  {coordinator: &wire.WatchingCoordinator{Address: "leaving", Epoch: 7, DirectoryVersion: 4}},
		"added in a later version": {coordinator: &wire.WatchingCoordinator{Address: "other", Epoch: 7, DirectoryVersion: 6}},
		"later epoch":              {coordinator: &wire.WatchingCoordinator{Address: "other", Epoch: 2, EpochTimeMs: 101}},
		"epoch without an order":   {coordinator: &wire.WatchingCoordinator{Address: "other", Epoch: 2, EpochTimeMs: 100}},
		"released":                 {coordinator: &wire.WatchingCoordinator{Address: "other", Epoch: 7, DirectoryVersion: 4}, isRefused: true},
		"earlier epoch":            {coordinator: &wire.WatchingCoordinator{Address: "listed", Epoch: 2, EpochTimeMs: 99, DirectoryVersion: 9}, isRefused: true},
	} {
		directory := proto.CloneOf(c.directory)
		directory.Epoch, directory.EpochTimeMs, directory.Version = 7, 100, 5
		directory.CoordinatorAddresses, directory.Groups = []string{"listed"}, []*wire.GroupMembers{{Voters: []string{"listed"}, Learners: []string{"leaving"}}}
		g.SetDirectory(directory)
		_, err := wire.WatchPresence.Call(c.ctx, g.serverMux, &wire.WatchPresenceRequest{Coordinator: test.coordinator})
		if test.isRefused && link.GetCode(err) != link.CodeConflict || !test.isRefused && err != nil {
			t.Errorf("%s: the watch returned %v; expected a refusal: %t", name, err, test.isRefused)
		}
	}
}
