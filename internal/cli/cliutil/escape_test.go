package cliutil

import "testing"

func TestEscapeText(t *testing.T) {
	for text, expected := range map[string]string{
		"日本語 é\ufffd 👩\u200d👧": "日本語 é\ufffd 👩\u200d👧", "a\x1b[2J\r\n\x7f": `a\x1b[2J\x0d\x0a\x7f`, "\u009b\x9b\u202e": `\u009b\x9b\u202e`,
	} {
		if actual := EscapeText(text); actual != expected {
			t.Errorf("EscapeText(%q) is %q; expected %q", text, actual, expected)
		}
	}
}
