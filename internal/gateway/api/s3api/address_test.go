package s3api

import (
	"strings"
	"testing"
)

func FuzzFindHostBucket(f *testing.F) {
	for _, host := range []string{"S3.Example.org.:443", "my.photos.s3.example.org", "photos.example.org", "myexample.org", "[::1]:80", ""} {
		f.Add(host)
	}
	f.Fuzz(func(t *testing.T, text string) {
		host := NormalizeHost(text)
		expected, isExpected := strings.CutSuffix("."+host, ".s3.example.org")
		if !isExpected {
			expected, isExpected = strings.CutSuffix("."+host, ".example.org")
		}
		bucket, isKnown := findHostBucket(host, []string{"example.org", "s3.example.org"})
		if isKnown != isExpected || isKnown && bucket != strings.TrimPrefix(expected, ".") {
			t.Errorf("%q has the bucket %q, and is known: %v", text, bucket, isKnown)
		}
	})
}

func TestParseDomainRefusesWhatNoHostMatches(t *testing.T) {
	for _, text := range []string{"", "https://s3.example.org", "*.example.org", ".example.org", "s3.example.org/"} {
		if domain, err := ParseDomain(text); err == nil {
			t.Errorf("%q is accepted as %q", text, domain)
		}
	}
}
