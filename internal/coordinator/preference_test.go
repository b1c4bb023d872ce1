package coordinator

import (
	"slices"
	"strings"
	"testing"
)

func TestReadyVoterIsPreferred(t *testing.T) {
	for ready, expected := range map[string]string{"": "abc", "abc": "abc", "bc": "cab", "b": "bca", "x": "abc"} {
		isReady := map[string]bool{}
		for address := range strings.SplitSeq(ready, "") {
			isReady[address] = true
		}
		if actual := preferReady([]string{"a", "b", "c"}, "c", isReady); !slices.Equal(actual, strings.Split(expected, "")) {
			t.Errorf("with %q ready, the voters are %v; expected %s", ready, actual, expected)
		}
	}
}
