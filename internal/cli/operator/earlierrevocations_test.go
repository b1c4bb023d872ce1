package operator

import (
	"slices"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// restoreDirectory returns the directory of a restore of saved that no gateway has answered.
func restoreDirectory(t *testing.T, saved *wire.Directory) *wire.Directory {
	saved.Settings = wire.NewDefaultSettings()
	saved.Settings.ReplicaCount = 1
	backup := &Backup{Directory: saved}
	directory, err := backup.MakeDirectory([]string{"coordinator"}, func(*wire.Settings) error { return nil })
	testutil.RequireNoError(t, err)
	return (&Session{}).mergeGatewayDirectories(t.Context(), directory, backup, time.Now())
}

func TestRestoreKeepsRevocationsOfEarlierCatalogVersions(t *testing.T) {
	saved := &wire.Directory{Epoch: 1, Version: 5, CatalogVersion: wire.CatalogVersion2, Credentials: []*wire.Credential{{AccessKey: "kept"}, {AccessKey: "revoked"}}}
	for name, test := range map[string]struct {
		epoch           uint32
		version         uint64
		expectedRevoked bool
	}{"later version": {1, 6, true}, "earlier version": {1, 4, false}, "other epoch": {2, 6, false}} {
		answer := &wire.Directory{
			Epoch: test.epoch, Version: test.version, CatalogVersion: wire.CatalogVersion2, Credentials: saved.Credentials[:1], RevokedPeerIds: []uint64{7},
		}
		merged := restoreDirectory(t, saved).MergeRevocations(answer)
		if (len(merged.Credentials) == 1) != test.expectedRevoked || slices.Contains(merged.RevokedPeerIds, 7) != test.expectedRevoked {
			t.Errorf("%s: the restored directory is {%v}; expected the revocations to apply: %v", name, merged, test.expectedRevoked)
		}
	}
}

// The gateway did not answer the restore, and sends its directory afterwards.
func TestLateGatewayKeepsRevocationOfEarlierCatalogVersion(t *testing.T) {
	credentials := []*wire.Credential{{AccessKey: "kept"}, {AccessKey: "revoked"}}
	restored := restoreDirectory(t, &wire.Directory{Epoch: 1, Version: 5, CatalogVersion: wire.CatalogVersion2, Credentials: credentials})
	restored.Credentials = append(restored.Credentials, &wire.Credential{AccessKey: "new"})
	late := &wire.Directory{Epoch: 1, Version: 6, CatalogVersion: wire.CatalogVersion2, Credentials: credentials[:1]}
	// The root group gets the revocation from the gateway's merged directory.
	merged := restored.MergeRevocations(restored.MergeRevocations(late))
	if len(merged.Credentials) != 2 || !slices.Equal(merged.RevokedAccessKeys, []string{"revoked"}) {
		t.Errorf("the merged directory is {%v}; expected the credentials kept and new, and one revocation", merged)
	}
}

func TestGatewayOfLostHistoryIsRegisteredOnce(t *testing.T) {
	restored := restoreDirectory(t, &wire.Directory{Epoch: 1, Version: 5, CatalogVersion: wire.CatalogVersion3})
	// A peer's record has no epoch.
	makeRecord := func(version uint64, addresses ...string) *wire.Directory {
		return &wire.Directory{Version: version, CatalogVersion: wire.CatalogVersion3, GatewayAddresses: addresses}
	}
	if merged := restored.MergeRevocations(makeRecord(4, "removed before the backup")); merged != restored {
		t.Errorf("an earlier record gives {%v}; expected no change", merged)
	}
	record := makeRecord(6, "late")
	atGateway := restored.MergeRevocations(record)
	root := restored.MergeRevocations(atGateway)
	if !slices.Equal(root.GatewayAddresses, []string{"late"}) {
		t.Fatalf("the root group has the gateways %v; expected late", root.GatewayAddresses)
	}
	for _, address := range []string{"late", "registered by itself"} {
		root.RecordRevocations(&wire.UpdateDirectoryRequest{RemoveGateway: address})
	}
	root.GatewayAddresses = nil
	for _, other := range []*wire.Directory{record, atGateway, makeRecord(7, "registered by itself")} {
		if merged := root.MergeRevocations(other); merged != root {
			t.Errorf("after the removals, {%v} gives {%v}; expected no change", other, merged)
		}
	}
	if lagging := restored.MergeRevocations(root); len(lagging.GatewayAddresses) > 0 {
		t.Errorf("a gateway that missed both changes has the gateways %v; expected none", lagging.GatewayAddresses)
	}
}
