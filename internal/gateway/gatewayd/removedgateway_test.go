package gatewayd

import (
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func makeRevocationRecord(directory *wire.Directory) *wire.RevocationRecord {
	return &wire.RevocationRecord{Directory: extractRevocations(directory)}
}

func TestRecordOfPeersFollowsRemovalOfGateway(t *testing.T) {
	makeDirectory := func(version uint64, addresses ...string) *wire.Directory {
		return &wire.Directory{CatalogVersion: wire.CatalogVersion3, Settings: wire.NewDefaultSettings(), Version: version, GatewayAddresses: addresses}
	}
	before, after := makeDirectory(5, "kept", "removed"), makeDirectory(6, "kept")
	outdated := makeRevocationRecord(before)
	// The removed gateway offers its outdated directory too.
	current := mergeRecords(mergeRecords(outdated, makeRevocationRecord(after)), outdated)
	for name, test := range map[string]struct {
		address   string
		directory *wire.Directory
		record    *wire.RevocationRecord
		expected  bool
	}{
		"another gateway was removed":    {"kept", before, current, true},
		"nothing shows the removal":      {"removed", before, outdated, true},
		"the peers have the removal":     {"removed", before, current, false},
		"its own disk shows the removal": {"removed", after, outdated, false},
	} {
		evidence := peerEvidence{recordCount: 3, recentCount: 3, recentRecordCount: 3, firstRecordTime: time.Now().Add(-absentPeerTimeout), latest: test.record.Directory}
		if actual := evidence.permitsReads(test.address, test.directory, func(*wire.Tombstone) bool { return true }); actual != test.expected {
			t.Errorf("%s: permitsReads is %t; expected %t", name, actual, test.expected)
		}
	}
}

func TestReadmissionOfInvitationOutlastsRestore(t *testing.T) {
	stale := makeRevocationRecord(&wire.Directory{CatalogVersion: wire.CatalogVersion3, RevokedInvitationIds: []uint64{7}})
	readmitted := makeRevocationRecord(&wire.Directory{CatalogVersion: wire.CatalogVersion3, InvitationReadmissionCounts: map[uint64]uint32{7: 1}})
	backup := &wire.Directory{CatalogVersion: wire.CatalogVersion3}
	if restored := backup.MergeRevocations(mergeRecords(stale, readmitted).Directory).MergeRevocations(stale.Directory); len(restored.RevokedInvitationIds) > 0 {
		t.Errorf("the restored directory is {%v}; expected no revocation", restored)
	}
}
