package consensus

import (
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/logstore/logstorepb"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
)

func TestReplicaIsDeletedOnlyAfterItsRemoval(t *testing.T) {
	runConcurrently(t, map[string]func(*testing.T){
		"OtherAddress":                   func(t *testing.T) { testOtherAddressIsRefused(t, true) },
		"OtherAddressWithoutAddressFile": func(t *testing.T) { testOtherAddressIsRefused(t, false) },
		"MistakenAddressAtUpgrade":       testMistakenAddressAtUpgrade,
		"EmptyDirectoryTakesAnyAddress":  testEmptyDirectoryTakesAnyAddress,
		"MemberInitializedAgain":         testMemberInitializedAgain,
		"MissingManifestMarker":          testMissingManifestMarker,
		"CrashBeforeTombstone":           testCrashBeforeTombstone,
	})
}

func testOtherAddressIsRefused(t *testing.T, hasAddressFile bool) {
	c := startTestCluster(t, 2, 1)
	owner, other := c.nodes[0], c.nodes[1]
	stopNodes(c.nodes...)
	if !hasAddressFile {
		testutil.RequireNoError(t, owner.filesystem.RemoveAll(owner.directory+"/address"))
	}
	other.filesystem = owner.filesystem
	err := other.openHost()
	requireCode(t, err, link.CodeConflict)
	if !strings.Contains(err.Error(), owner.address) {
		t.Fatalf("Open returned %q; expected it to name the address %s", err, owner.address)
	}
	startNodes(owner)
	c.verifyReplicas(owner)
}

// A directory of an earlier release does not show which member it belongs to, so it takes any member's address.
func testMistakenAddressAtUpgrade(t *testing.T) {
	c := startTestCluster(t, 3, 3)
	owner, other := c.nodes[0], c.nodes[1]
	stopNodes(c.nodes...)
	path := owner.directory + "/address"
	testutil.RequireNoError(t, owner.filesystem.RemoveAll(path))
	other.filesystem, owner.filesystem = owner.filesystem, other.filesystem
	startNodes(other)
	stopNodes(other)
	other.filesystem, owner.filesystem = owner.filesystem, other.filesystem
	startNodes(c.nodes...)
	c.verifyReplicas(c.nodes...)
}

func testEmptyDirectoryTakesAnyAddress(t *testing.T) {
	c := newTestCluster(t, 2)
	startNodes(c.nodes[1])
	stopNodes(c.nodes[1])
	c.nodes[0].filesystem, c.nodes[1].filesystem = c.nodes[1].filesystem, c.nodes[0].filesystem
	c.bootstrap(1)
	stopNodes(c.nodes[0])
	startNodes(c.nodes[0])
	c.verifyReplicas(c.nodes[0])
}

// testMemberInitializedAgain gives a replica the answer of a wiped member that was bootstrapped alone.
func testMemberInitializedAgain(t *testing.T) {
	c := startTestCluster(t, 2, 2)
	unrelated := &logstorepb.Configuration{Index: seedEntry.Index, Voters: []string{c.nodes[1].address}}
	testutil.RequireNoError(t, c.nodes[0].getGroup().callInLoop(t.Context(), func(r *replica) error {
		if r.stopIfRemoved(unrelated, nil); r.tombstone != nil {
			t.Errorf("membership %v removed the replica, whose own is %v", unrelated, r.log.membership)
		}
		return nil
	}))
}

func testMissingManifestMarker(t *testing.T) {
	c := startTestCluster(t, 1, 1)
	node := c.nodes[0]
	path := node.host.Load().getPath(testGroupID, databaseSuffix)
	stopNodes(node)
	names, err := node.filesystem.List(path)
	testutil.RequireNoError(t, err)
	var markerPath string
	for _, name := range names {
		if strings.HasPrefix(name, "marker.manifest.") {
			markerPath = node.filesystem.PathJoin(path, name)
		}
	}
	testutil.RequireNoError(t, node.filesystem.Remove(markerPath))
	if err := node.openHost(); err == nil {
		t.Fatal("Open accepted a database that has lost its manifest marker")
	}
	marker, err := node.filesystem.Create(markerPath, vfs.WriteCategoryUnspecified)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, marker.Close())
	startNodes(node)
	c.verifyReplicas(node)
}

// testCrashBeforeTombstone starts a replica that has applied its own removal.
func testCrashBeforeTombstone(t *testing.T) {
	c := startTestCluster(t, 1, 1)
	node := c.nodes[0]
	host := &Host{config: node.host.Load().config, cache: newBlockCache(MinCacheBytes)}
	defer host.cache.Unref()
	stopNodes(node)
	db, err := host.openDatabase(testGroupID, databaseSuffix)
	testutil.RequireNoError(t, err)
	state, err := readAppliedState(db)
	testutil.RequireNoError(t, err)
	state.Membership = &logstorepb.Configuration{Index: state.Entry.Index, Voters: []string{"127.0.0.1:1"}}
	batch := db.NewBatch()
	testutil.RequireNoError(t, writeMessage(batch, []byte{appliedPrefix}, state))
	testutil.RequireNoError(t, batch.Commit(nil))
	testutil.RequireNoError(t, db.Close())
	startNodes(node)
	testutil.WaitUntil(t, "the replica is removed", func() bool { return node.getGroup() == nil })
}
