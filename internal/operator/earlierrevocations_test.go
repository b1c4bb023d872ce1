package operator

import (
	"slices"
	"testing"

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
