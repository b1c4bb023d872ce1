package glob

import (
	"strings"
	"testing"
)

func TestPatternMatchesLastElements(t *testing.T) {
	for _, test := range []struct {
		pattern, name string
		expected      bool
	}{
		{"*.jpg", "1998/IMG_1.JPG", true},
		{"*.jpg", "a.jpg/b.png", false},
		{"*.jpg", "a.jpg/", true},
		{"img", "1998/IMG_1.JPG", false},
		{"CAF\u00c9*", "x/cafe\u0301.png", true},
		{"cafe\u0301.???", "Caf\u00e9.png", true},
		{"ΓΆΜΟΣ*", "γάμος.jpg", true},
		{"γάμος*", "ΓΆΜΟΣ.JPG", true},
		{"199?/*", "family/1998/a", true},
		{"199?/*", "family/1998/a/b", false},
		{"*/*/*", "a/b", false},
		{"/a/*", "a/b", true},
		{"/b", "a/b", false},
		{"./b", "b", true},
		{"./b", "a/b", false},
		{"cache/", "a/cache/", true},
		{"cache/", "a/cache", false},
		{"[!A-C]*", "b", false},
		{"[!A-C]*", "d", true},
		{`\[!a]`, "[!a]", true},
		{"[[!]", "!", true},
		{"._*", "a/._b.jpg", true},
	} {
		if pattern, err := Compile(test.pattern); err != nil || pattern.Matches(test.name) != test.expected {
			t.Errorf("the match of %q with %q is not %t (error: %v)", test.pattern, test.name, test.expected, err)
		}
	}
}

func TestCompileRefusesInvalidPatterns(t *testing.T) {
	for _, text := range []string{"", "/", "a*[", `a\`, "**/a", "\xff", strings.Repeat("a", MaxPatternBytes+1)} {
		if _, err := Compile(text); err == nil {
			t.Errorf("Compile(%q) succeeded", text)
		}
	}
}

func FuzzCompile(f *testing.F) {
	f.Add("[!a]*/b?", "x/y/bc")
	f.Fuzz(func(t *testing.T, text, name string) {
		if pattern, err := Compile(text); err == nil && !pattern.isAnchored && pattern.Matches(name) && strings.Count(strings.TrimSuffix(name, "/"), "/") >= pattern.slashCount &&
			name != "" && !pattern.Matches("parent/"+name) {
			t.Errorf("%q matches %q, but not under a parent directory", text, name)
		}
	})
}
