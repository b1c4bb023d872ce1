package cors

import (
	"regexp"
	"strings"
	"testing"
	"unicode/utf8"
)

func FuzzMatchesAny(f *testing.F) {
	for _, origin := range []string{"https://WWW.example.org", "https://example.org", "https://a.example.org.other.test", "http://a.example.org"} {
		f.Add("https://*.example.org", origin)
		f.Add("https://example.org", origin)
	}
	f.Add("a*a", "a")
	f.Fuzz(func(t *testing.T, pattern, text string) {
		if strings.Count(pattern, "*") > 1 || !utf8.ValidString(pattern) {
			return
		}
		prefix, suffix, hasWildcard := strings.Cut(strings.ToLower(pattern), "*")
		expression := regexp.MustCompile(`(?s)^` + regexp.QuoteMeta(prefix) + map[bool]string{true: ".*"}[hasWildcard] + regexp.QuoteMeta(suffix) + `$`)
		if actual := matchesAny([]string{pattern}, text); actual != expression.MatchString(strings.ToLower(text)) {
			t.Errorf("%q matches %q: %v", pattern, text, actual)
		}
	})
}

var originExamples = map[string]string{
	"*": "*", " HTTPS://*.Example.org:443/": "https://*.example.org", "http://localhost:8080": "http://localhost:8080",
	"example.org": "", "https://example.org/upload": "", "https://user@example.org": "", "https://*.*.example.org": "", "https://ōtaki.example": "", "": "",
}

func TestNewRuleTakesOriginsAsBrowsersSendThem(t *testing.T) {
	for text, expected := range originExamples {
		if rule, err := NewRule([]string{text}); (err == nil) != (expected != "") || err == nil && rule.AllowedOrigins[0] != expected {
			t.Errorf("%q gives the rule %v and the error %v; expected the origin %q", text, rule, err, expected)
		}
	}
}

func FuzzNewRule(f *testing.F) {
	for text := range originExamples {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if rule, err := NewRule([]string{text}); err == nil && (!utf8.ValidString(rule.AllowedOrigins[0]) || strings.Count(rule.AllowedOrigins[0], "/") > 2) {
			t.Errorf("%q gives the origin %q", text, rule.AllowedOrigins[0])
		}
	})
}
