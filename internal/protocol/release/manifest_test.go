package release

import (
	"fmt"
	"strings"
	"testing"

	"golang.org/x/mod/semver"
)

var testDigest = strings.Repeat("ab", 32)

func TestManifestHasOneVersionAndOnlyArchives(t *testing.T) {
	const version = "v1.2.1-0.20270109202639-dd6c8c2e317f+dirty"
	manifest, err := ParseManifest(fmt.Appendf(nil,
		"%[1]s  holdfast-%[2]s-linux-arm.tar.gz\r\n%[1]s  holdfast-%[2]s-docker-arm.tar\n%[1]s *holdfast-%[2]s-windows-amd64.zip", testDigest, version))
	if err != nil || manifest.Version != version || len(manifest.Archives) != 2 || manifest.Archives["linux-arm"].SHA256[31] != 0xab {
		t.Errorf("ParseManifest returned %+v, %v", manifest, err)
	}
	for checksums, expected := range map[string]string{
		"":                                      "lists no archive",
		"# ../holdfast-v1.0.0-linux-arm.tar.gz": "lists no archive",
		"#  holdfast-v1.0.0.0-linux-arm.tar.gz": "expected one such as",
		"ab  holdfast-v1.0.0-linux-arm.tar.gz":  "64 hexadecimal digits",
		"#  holdfast-v1.0.0-linux-arm.tar.gz\n#  holdfast-v1.1.0-linux-amd64.tar.gz": "the versions v1.0.0 and v1.1.0",
	} {
		if _, err := ParseManifest([]byte(strings.ReplaceAll(checksums, "#", testDigest))); !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("ParseManifest(%q) returned %v; expected %q", checksums, err, expected)
		}
	}
}

func FuzzParseManifest(f *testing.F) {
	f.Add([]byte(testDigest + "  holdfast-v1.0.0-linux-arm.tar.gz\n"))
	f.Fuzz(func(t *testing.T, checksums []byte) {
		manifest, err := ParseManifest(checksums)
		if (err == nil) != semver.IsValid(manifest.Version) {
			t.Fatalf("ParseManifest returned %+v, %v", manifest, err)
		}
		for platform, archive := range manifest.Archives {
			if !strings.HasPrefix(archive.Name, "holdfast-"+manifest.Version+"-"+platform+".") || strings.ContainsAny(archive.Name, `/\`) {
				t.Fatalf("the archive of %s and %s has the name %q", manifest.Version, platform, archive.Name)
			}
		}
	})
}
