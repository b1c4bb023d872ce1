package names

import (
	"strings"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func FuzzPrivatePrefixCoversItsKeyAndDirectory(f *testing.F) {
	for _, path := range []string{"drafts", "drafts/", "a/b.jpg", "cafe\u0301", "a//", "/a", "..", "a/*", ""} {
		f.Add(path)
	}
	f.Fuzz(func(t *testing.T, path string) {
		prefixes, err := parsePrivatePrefixes("bucket", []string{path})
		if err != nil {
			return
		}
		snapshot := &publicSnapshot{privatePrefixes: map[string][]string{}}
		snapshot.addBucket("bucket", &wire.BucketRecord{Settings: &wire.BucketSettings{PrivatePrefixes: prefixes}})
		key := strings.TrimSuffix(path, "/")
		for suffix, expected := range map[string]bool{"": true, "/": true, "/photo": true, "-old": false} {
			if isPrivate := snapshot.hasPrivatePrefix(Name{"bucket", key + suffix}); isPrivate != expected {
				t.Errorf("the prefix %q covers %q: %t; expected %t", path, key+suffix, isPrivate, expected)
			}
		}
	})
}
