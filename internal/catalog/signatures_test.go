package catalog

import (
	"testing"

	"github.com/selwyn-commons/holdfast/internal/wire"
)

func TestRepeatedSignatureChangesNothingOnlyAfterLaterChange(t *testing.T) {
	for name, test := range map[string]struct {
		putDeadline *wire.LeaderTime
		isRepeated  bool
	}{
		"later put":            {&wire.LeaderTime{TermId: 1, ElapsedMs: 6200}, true},
		"put within a second":  {&wire.LeaderTime{TermId: 1, ElapsedMs: 6000}, false},
		"put in another term":  {&wire.LeaderTime{TermId: 2, ElapsedMs: 6200}, false},
		"put without deadline": {nil, false},
	} {
		t.Run(name, func(t *testing.T) {
			s := openFencedShard(t)
			sendDelete := func(elapsedMs int64) *wire.NameResult {
				change := s.newChange(wire.ChangeName_KIND_DELETE)
				change.SignatureKey, change.Deadline = []byte("signature"), &wire.LeaderTime{TermId: 1, ElapsedMs: elapsedMs}
				return s.requireStatus(change, wire.NameResult_STATUS_OK)
			}
			sendDelete(5000)
			sendDelete(5900) // This does not move the signature's time.
			put := s.newChange(wire.ChangeName_KIND_PUT)
			put.Deadline = test.putDeadline
			s.requireStatus(put, wire.NameResult_STATUS_OK)
			if result, isKept := sendDelete(9000), s.readInto(makeObjectKey(put), &wire.ObjectRecord{}); result.IsRepeated != test.isRepeated || isKept != test.isRepeated {
				t.Errorf("IsRepeated is %v, and the object's existence %v; expected %v", result.IsRepeated, isKept, test.isRepeated)
			}
		})
	}
}
