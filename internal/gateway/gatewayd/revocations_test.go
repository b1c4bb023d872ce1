package gatewayd

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestPeerCannotInventRevocation(t *testing.T) {
	key := crypt.Key{1}
	record := &wire.RevocationRecord{Directory: extractRevocations(&wire.Directory{CatalogVersion: wire.CatalogVersion3, RevokedAccessKeys: []string{"a"}})}
	sealed, err := sealRecord(key, record)
	testutil.RequireNoError(t, err)
	if opened := openRecord(key, sealed); !proto.Equal(opened, record) {
		t.Errorf("the record is {%v}; expected {%v}", opened, record)
	}
	for index := range sealed {
		changed := slices.Clone(sealed)
		changed[index]++
		for _, damaged := range [][]byte{changed, sealed[:index]} {
			if opened := openRecord(key, damaged); len(opened.Directory.RevokedAccessKeys) > 0 {
				t.Errorf("the damaged record %x opens as {%v}; expected no revocation", damaged, opened)
			}
		}
	}
}

func TestMergedRecordLosesNothing(t *testing.T) {
	makeRecord := func(name string, epochTimeMs int64) *wire.RevocationRecord {
		return &wire.RevocationRecord{
			Directory:      extractRevocations(&wire.Directory{CatalogVersion: wire.CatalogVersion3, EpochTimeMs: epochTimeMs, RevokedAccessKeys: []string{name}}),
			LastTombstones: map[string]*wire.TimedTombstone{name: {Tombstone: &wire.Tombstone{Generation: 1}, TimeMs: 1}},
		}
	}
	own := makeRecord("own", 1)
	merged := mergeRecords(makeRecord("other", 2), own)
	if len(merged.Directory.RevokedAccessKeys) != 2 || merged.Directory.EpochTimeMs != 2 || len(merged.LastTombstones) != 2 {
		t.Errorf("the merged record is {%v}; expected both revocations and tombstones, and the later epoch", merged)
	}
	if repeated := mergeRecords(merged, own); !proto.Equal(repeated, merged) {
		t.Errorf("a second merge gives {%v}; expected no change from {%v}", repeated, merged)
	}
}

func TestReadmissionOutlastsRestore(t *testing.T) {
	makeRecord := func(directory *wire.Directory) *wire.RevocationRecord {
		return &wire.RevocationRecord{Directory: extractRevocations(directory)}
	}
	backup := &wire.Directory{CatalogVersion: wire.CatalogVersion3}
	revoked := &wire.Directory{CatalogVersion: wire.CatalogVersion3, RevokedPeerIds: []uint64{7}}
	readmitted := &wire.Directory{CatalogVersion: wire.CatalogVersion3, PeerReadmissionCounts: map[uint64]uint32{7: 1}}
	stale := makeRecord(revoked)
	current := mergeRecords(stale, makeRecord(readmitted))
	for name, restored := range map[string]*wire.Directory{
		"a gateway has the readmission": backup.MergeRevocations(readmitted).MergeRevocations(stale.Directory),
		"a peer has the readmission":    backup.MergeRevocations(current.Directory).MergeRevocations(stale.Directory),
	} {
		if len(restored.RevokedPeerIds) > 0 {
			t.Errorf("%s, and the restored directory is {%v}; expected no revocation", name, restored)
		}
	}
	if merged := revoked.MergeRevocations(readmitted); !proto.Equal(merged, revoked) {
		t.Errorf("the directory with the revocation became {%v}; expected no change", merged)
	}
}

func TestPeerEvidencePermitsReads(t *testing.T) {
	now, tombstone := time.Now(), &wire.TimedTombstone{Tombstone: &wire.Tombstone{Generation: 2}}
	settledTime, timeoutTime, own := now.Add(-maxReconnectDelay-reconnectMargin), now.Add(-absentPeerTimeout), []string{"own"}
	for name, test := range map[string]struct {
		evidence       peerEvidence
		catalogVersion uint32
		expected       bool
	}{
		"three peers":              {peerEvidence{recordCount: 3, recentCount: 3, recentRecordCount: 3, firstRecordTime: settledTime}, 3, true},
		"more may connect":         {peerEvidence{recordCount: 3, recentCount: 3, recentRecordCount: 3, firstRecordTime: now}, 3, false},
		"two peers":                {peerEvidence{recordCount: 2, recentCount: 2, recentRecordCount: 2, firstRecordTime: settledTime}, 3, false},
		"the only recent peer":     {peerEvidence{recordCount: 1, recentCount: 1, recentRecordCount: 1, firstRecordTime: timeoutTime}, 3, true},
		"one unknown peer":         {peerEvidence{recordCount: 1, firstRecordTime: timeoutTime}, 3, false},
		"three unknown peers":      {peerEvidence{recordCount: 3, firstRecordTime: timeoutTime}, 3, false},
		"half of the recent peers": {peerEvidence{recordCount: 9, recentCount: 8, recentRecordCount: 4, firstRecordTime: timeoutTime}, 3, false},
		"most recent peers":        {peerEvidence{recordCount: 5, recentCount: 8, recentRecordCount: 5, firstRecordTime: settledTime}, 3, true},
		"earlier releases":         {peerEvidence{answerCount: 9}, 3, false},
		"earlier catalog version":  {peerEvidence{recordCount: 3, recentCount: 3, recentRecordCount: 3, firstRecordTime: settledTime}, 2, false},
		"replaced epoch":           {peerEvidence{recordCount: 3, recentCount: 3, recentRecordCount: 3, firstRecordTime: settledTime, latest: &wire.Directory{EpochTimeMs: 1, GatewayAddresses: own}}, 3, false},
		"removed gateway":          {peerEvidence{recordCount: 3, recentCount: 3, recentRecordCount: 3, firstRecordTime: settledTime, latest: &wire.Directory{Version: 6}}, 3, false},
		"before its registration":  {peerEvidence{recordCount: 3, recentCount: 3, recentRecordCount: 3, firstRecordTime: settledTime, latest: &wire.Directory{Version: 4}}, 3, true},
		"lost tombstone":           {peerEvidence{recordCount: 3, recentCount: 3, recentRecordCount: 3, firstRecordTime: settledTime, lastTombstone: tombstone}, 3, false},
	} {
		directory := &wire.Directory{CatalogVersion: test.catalogVersion, Settings: wire.NewDefaultSettings(), Version: 5, GatewayAddresses: own}
		if actual := test.evidence.permitsReads("own", directory, func(*wire.Tombstone) bool { return false }); actual != test.expected {
			t.Errorf("%s: permitsReads is %t; expected %t", name, actual, test.expected)
		}
	}
}
