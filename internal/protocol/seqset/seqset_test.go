package seqset

import (
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestOperationsMatchMembership(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		values := rapid.SliceOf(rapid.Uint64Range(0, 300))
		left, right := values.Draw(t, "left"), values.Draw(t, "right")
		check := func(name string, actual Set, isMember func(inLeft, inRight bool) bool) {
			var expected []uint64
			for value := range uint64(302) {
				isExpected := isMember(slices.Contains(left, value), slices.Contains(right, value))
				if actual.Contains(value) != isExpected {
					t.Fatalf("%s: Contains(%d) = %v", name, value, !isExpected)
				}
				if isExpected {
					expected = append(expected, value)
				}
			}
			if !slices.Equal(slices.Collect(actual.All()), expected) || actual.Count() != int64(len(expected)) || actual != Of(expected...) {
				t.Fatalf("%s = %v, expected %v", name, slices.Collect(actual.All()), expected)
			}
		}
		check("union", Of(left...).Union(Of(right...)), func(inLeft, inRight bool) bool { return inLeft || inRight })
		check("intersection", Of(left...).Intersect(Of(right...)), func(inLeft, inRight bool) bool { return inLeft && inRight })
		check("difference", Of(left...).Subtract(Of(right...)), func(inLeft, inRight bool) bool { return inLeft && !inRight })
	})
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(Of(1, 2, 3, 900)))
	f.Add([]byte{1, 1, 0, 1})
	f.Add([]byte{0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 1, 1})
	f.Add([]byte{5})
	f.Fuzz(func(t *testing.T, data []byte) {
		set, err := Parse(data)
		if err != nil {
			return
		}
		if again, err := Parse([]byte(set)); err != nil || again != set {
			t.Fatalf("parsed set %x is not canonical: %x, %v", set, again, err)
		}
		if all := Range(0, MaxValue); all.Subtract(set).Count()+set.Count() != MaxValue || all.Intersect(set) != set {
			t.Fatalf("set %x and its complement do not partition the range", set)
		}
	})
}
