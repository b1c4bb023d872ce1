package catalog

import (
	"math"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog/catalogpb"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestExportIncludesOnlyItsOwnHistory(t *testing.T) {
	makeExport := func(history *wire.ShardHistory, termEnds map[uint64]uint64) *ExportedHistory {
		export := &ExportedHistory{}
		addRecord := func(key []byte, record proto.Message) {
			value, err := proto.Marshal(record)
			testutil.RequireNoError(t, err)
			testutil.RequireNoError(t, export.AddRecord(key, value))
		}
		addRecord(makeKey(prefixMeta), &catalogpb.ShardMeta{Epoch: 1, History: history})
		for termID, changeCount := range termEnds {
			addRecord(makeKey(prefixTermEnd, termID), wrapperspb.UInt64(changeCount))
		}
		return export
	}
	saved, nextTerm := &wire.ShardHistory{TermId: 7, ChangeCount: 10}, &wire.ShardHistory{TermId: 8, ChangeCount: 50}
	for name, test := range map[string]struct {
		earlier, current *wire.ShardHistory
		termEnds         map[uint64]uint64
		expected         bool
	}{
		"no change":                     {saved, saved, nil, true},
		"fewer changes in the term":     {saved, &wire.ShardHistory{TermId: 7, ChangeCount: 9}, nil, false},
		"election":                      {saved, nextTerm, map[uint64]uint64{7: 10}, true},
		"truncated term":                {saved, nextTerm, map[uint64]uint64{7: 9}, false},
		"unknown term":                  {saved, nextTerm, nil, false},
		"recorded rollback":             {saved, nextTerm, map[uint64]uint64{7: math.MaxUint64}, false},
		"catalog version 1":             {nil, nil, nil, true},
		"upgrade":                       {nil, nextTerm, nil, true},
		"upgrade and recorded rollback": {nil, &wire.ShardHistory{TermId: 8, RollbackTimeMs: 1}, nil, false},
	} {
		if actual := makeExport(test.current, test.termEnds).IncludesHistory(makeExport(test.earlier, nil)); actual != test.expected {
			t.Errorf("%s: IncludesHistory returned %t; expected %t", name, actual, test.expected)
		}
	}
}
