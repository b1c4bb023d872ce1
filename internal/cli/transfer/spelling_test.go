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

func TestListSpellingsHasOnlyEquivalentForms(t *testing.T) {
	for text, expected := range map[string][]string{
		"plain/":    {"plain/"},
		"caf\u00e9": {"caf\u00e9", "cafe\u0301"},
		"Vi\u1ec7t": {"Vi\u1ec7t", "Vie\u0323\u0302t", "Vi\u00ea\u0323t"},
		// The tilde is below the diaeresis, so it cannot follow a composed letter.
		"\u1e4f": {"\u1e4f", "o\u0303\u0308"},
	} {
		if actual := listSpellings(text); !slices.Equal(actual, expected) {
			t.Errorf("listSpellings(%+q) is %+q; expected %+q", text, actual, expected)
		}
	}
}
