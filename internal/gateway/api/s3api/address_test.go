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
		host := normalizeHost(text)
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

func TestCheckPathStyleHostRefusesHostsThatCanIncludeABucket(t *testing.T) {
	for host, isAccepted := range map[string]bool{
		"S3.example.org:443": true, "example.org": true, "[::1]:80": true, "192.0.2.100": true, "holdfast": true,
		"files.example.org": false, "files.example.net": false, "s3.example.net": false, "family.storage": false,
	} {
		if err := CheckPathStyleHost(host, []string{"example.org", "s3.example.org"}); isAccepted != (err == nil) {
			t.Errorf("%s returned %v; expected to be accepted: %v", host, err, isAccepted)
		}
	}
}
