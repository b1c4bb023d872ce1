package storehost

import (
	"slices"
	"testing"
)

func TestRecordAddressReturnsFormerOnes(t *testing.T) {
	directory := t.TempDir()
	for _, start := range []struct {
		address  string
		expected []string
	}{{"a:1", nil}, {"a:1", nil}, {"b:1", []string{"a:1"}}, {"b:1", []string{"a:1"}}, {"c:1", []string{"a:1", "b:1"}}, {"a:1", []string{"b:1", "c:1"}}} {
		if former, err := recordAddress(directory, start.address); err != nil || !slices.Equal(former, start.expected) {
			t.Fatalf("at %s the former addresses are %v, with error %v; expected %v", start.address, former, err, start.expected)
		}
	}
}
