package operator

import (
	"errors"
	"slices"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/testutil"
	"github.com/selwyn-commons/holdfast/internal/wire"
)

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
		merged := saved.MergeRevocations(inferRevocations(saved, answer))
		if (len(merged.Credentials) == 1) != test.expectedRevoked || slices.Contains(merged.RevokedPeerIds, 7) != test.expectedRevoked {
			t.Errorf("%s: the restored directory is {%v}; expected the revocations to apply: %v", name, merged, test.expectedRevoked)
		}
	}
}

// The gateway did not answer the restore, and sends its directory afterwards.
func TestLateGatewayKeepsRevocationOfEarlierCatalogVersion(t *testing.T) {
	credentials := []*wire.Credential{{AccessKey: "kept"}, {AccessKey: "revoked"}}
	restored := &wire.Directory{Epoch: 2, Version: 6, CatalogVersion: wire.CatalogVersion3, Credentials: credentials}
	late := &wire.Directory{Epoch: 1, Version: 6, CatalogVersion: wire.CatalogVersion2, Credentials: credentials[:1]}
	var symptom error
	switch merged := restored.MergeRevocations(late); {
	case len(merged.Credentials) == 0 || merged.Credentials[0].AccessKey != "kept":
		t.Fatalf("the merged directory is {%v}; expected the credential that was not revoked", merged)
	case len(merged.Credentials) > 1:
		symptom = errors.New("the revoked credential is valid again")
	}
	testutil.ExpectFailure(t, "A restore undoes a revocation that no gateway has on record", symptom)
}
