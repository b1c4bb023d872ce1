// Package glob matches slash-separated paths against shell patterns, regardless of letter case and Unicode normalization.
package glob

import (
	"fmt"
	"path"
	"regexp"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
)

// MaxPatternBytes bounds the time of a match.
const MaxPatternBytes = 256

// Pattern has the syntax of path.Match, and also accepts [!...]. It matches the last elements of a path, as many as it has
// itself. A leading "/" or "./" makes it match the whole path, and a final "/" only directories.
type Pattern struct {
	text                    string
	slashCount              int
	isAnchored, isDirectory bool
}

// escapeOrClass matches an escaped character, or a whole character class.
var escapeOrClass = regexp.MustCompile(`(?s)\\.|\[(?:\\.|[^\]\\])*\]`)

// foldText converts to upper case first, because Σ has two lower-case forms.
func foldText(text string) string { return strings.ToLower(strings.ToUpper(norm.NFC.String(text))) }

// Compile parses a pattern.
func Compile(text string) (pattern Pattern, err error) {
	if len(text) > MaxPatternBytes {
		return pattern, fmt.Errorf("the pattern has %d bytes; the limit is %d", len(text), MaxPatternBytes)
	}
	pattern.text = escapeOrClass.ReplaceAllStringFunc(foldText(text), func(token string) string {
		if rest, isNegated := strings.CutPrefix(token, "[!"); isNegated {
			return "[^" + rest
		}
		return token
	})
	if strings.HasPrefix(pattern.text, "./") {
		pattern.text = pattern.text[1:]
	}
	pattern.text, pattern.isAnchored = strings.CutPrefix(pattern.text, "/")
	pattern.text, pattern.isDirectory = strings.CutSuffix(pattern.text, "/")
	pattern.slashCount = strings.Count(pattern.text, "/")
	switch _, err = path.Match(pattern.text, ""); {
	case err != nil || pattern.text == "" || !utf8.ValidString(text):
		return Pattern{}, fmt.Errorf(`the pattern is %q; expected a name with the wildcards *, ? and [...], which \ escapes`, text)
	case strings.Contains(pattern.text, "**"):
		return Pattern{}, fmt.Errorf("the pattern %q has **; use *, because a pattern without a leading / matches at every depth", text)
	}
	return pattern, nil
}

// Matches reports whether the pattern matches a relative path. That of a directory ends with a slash.
func (p Pattern) Matches(name string) bool {
	name, isDirectory := strings.CutSuffix(name, "/")
	if p.isDirectory && !isDirectory {
		return false
	}
	if !p.isAnchored {
		end := len(name)
		for range p.slashCount + 1 {
			end = strings.LastIndexByte(name[:max(end, 0)], '/')
		}
		name = name[end+1:]
	}
	isMatch, _ := path.Match(p.text, foldText(name)) // Compile has checked the syntax.
	return isMatch
}
