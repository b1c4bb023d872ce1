package s3api

import (
	"regexp"
	"testing"
)

func FuzzCacheControlOfLinkIsPrivate(f *testing.F) {
	for _, value := range []string{"", "Public, max-age=60, s-maxage=60", `private="x"`, `a="b, no-store, c"`, `max-age="1`, "no-store"} {
		f.Add(value)
	}
	expected := regexp.MustCompile(`^(no-store|private(, (max-age=\d+|no-cache|no-transform|must-revalidate|immutable))+)$`)
	f.Fuzz(func(t *testing.T, value string) {
		if actual := makeCacheControlPrivate(value); !expected.MatchString(actual) {
			t.Errorf("%q becomes %q", value, actual)
		}
	})
}
