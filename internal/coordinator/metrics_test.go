package coordinator

import (
	"strings"
	"testing"
)

func TestLagOfEmptyReplicaHasNoCount(t *testing.T) {
	for indexCount, expected := range map[uint64]string{12: "lacks 12 entries", 1<<32 + 14747: "needs a snapshot"} {
		if actual := describeLag(1, indexCount); !strings.HasSuffix(actual, expected) {
			t.Errorf("a lag of %d is described as %q; expected %q", indexCount, actual, expected)
		}
	}
}
