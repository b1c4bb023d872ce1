package transfer

import (
	"slices"
	"strings"
	"testing"
)

func TestKeysTakeStoredSpellingAndStayDistinct(t *testing.T) {
	// C is a composed letter, and D the same one decomposed.
	expand := func(text string) []string {
		return strings.Fields(strings.NewReplacer("C", "\u00e9", "D", "e\u0301").Replace(text))
	}
	for _, test := range []struct{ keys, stored, expected, message string }{
		{"D a", "a", "D a", ""},
		{"D a", "C", "C a", "for 1 name"},
		{"D/new D/C D/", "C/D", "C/new C/D C/", "for 3 names"},
		{"D", "C/a", "D", ""},
		{"D/a D/b", "C/a C/b D/b", "C/a D/b", "for 1 name"},
		{"D/x/a", "C/x/a C/x/b D/x/a", "D/x/a", ""},
		{"C D", "C", "C D", "look equal"},
		{"C/a D/a D/b", "C/a C/b", "C/a D/a D/b", "look equal"},
	} {
		var log strings.Builder
		keys, batch := expand(test.keys), NewBatch(nil, Options{Log: &log})
		respell := batch.newSpeller(slices.Values(keys), slices.Values(expand(test.stored)))
		batch.reportRespelledKeys(slices.Values(keys), respell)
		for index, key := range keys {
			keys[index] = respell(key)
		}
		require(t, batch.Close())
		if !slices.Equal(keys, expand(test.expected)) || !strings.Contains(log.String(), test.message) || (test.message == "") != (log.Len() == 0) {
			t.Errorf("%+v: the keys are %+q, and the log is %q", test, keys, &log)
		}
	}
}
