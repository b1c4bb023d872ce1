package checksums

import (
	"crypto"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/base/testutil"
)

// expandDigests replaces $ by an MD5 digest, and @ by a SHA-256 digest in upper case.
var expandDigests = strings.NewReplacer("$", strings.Repeat("ab", 16), "@", strings.Repeat("CD", 32)).Replace

func parseText(reader io.Reader, isBag bool) (Manifest, error) {
	var parser parser
	var format listFormat
	if isBag {
		format.bagEscapes = finalBagEscapes
	}
	err := parser.parse(reader, format)
	return parser.manifest, err
}

func TestParseAcceptsTheFormatsOfCommonTools(t *testing.T) {
	utf16Text, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(expandDigests("@  caf\u00e9\r\n"))
	if err != nil {
		t.Fatal(err)
	}
	for _, test := range []struct {
		text     string
		isBag    bool
		expected string
	}{
		{"@  ./a b\n$ *dir\\c\n$ d\n$   e", false, `SHA-256 "a b", MD5 "dir\\c", MD5 "d", MD5 " e"`},
		{"\ufeff# comment\r\n; comment\r\n\r\n$  a\r$  b\r\n$  a\r", false, `MD5 "a", MD5 "b"`},
		{`\$  a\nb\\n`, false, `MD5 "a\nb\\n"`},
		{"MD5 (a (1)) = $\nSHA2-256(a (1))= @\nsha256 (b) = @ ", false, `MD5 "a (1)", SHA-256 "a (1)", SHA-256 "b"`},
		{"$ \t  data/a%0Ab%2525%20\n", true, `MD5 "data/a\nb%25%20"`},
		{utf16Text, false, `SHA-256 "café"`},
	} {
		text := test.text
		if text != utf16Text {
			text = expandDigests(text)
		}
		manifest, err := parseText(iotest.OneByteReader(strings.NewReader(text)), test.isBag)
		var entries []string
		for _, entry := range manifest.Entries {
			entries = append(entries, fmt.Sprintf("%v %q", entry.Hash, entry.Path))
		}
		if actual := strings.Join(entries, ", "); err != nil || actual != test.expected || manifest.IsBag != test.isBag {
			t.Errorf("%q has the entries %s and the error %v; expected %s", test.text, actual, err, test.expected)
		}
	}
}

func TestParseNamesTheInvalidLine(t *testing.T) {
	for text, expected := range map[string]string{
		"# only a comment\n":              "no checksums",
		"$  a\r\nname,size\r\n":           "line 2: the text",
		"$  M\xfcller":                    "not UTF-8",
		"$  ":                             "line 1: the text",
		"1234abcd  a":                     "expected MD5",
		"SHA3-256 (a) = @":                "expected MD5",
		"@  a\n$$  a":                     "another checksum",
		strings.Repeat("a", 1<<20) + "\n": "line 1 has more than",
	} {
		if _, err := Parse(strings.NewReader(expandDigests(text))); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("the error for %.40q is %v; expected %q", text, err, expected)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add(expandDigests("\\@ *a\\n\r\nMD5 (b) = $\n"), true)
	f.Fuzz(func(t *testing.T, text string, isBag bool) {
		manifest, _ := parseText(strings.NewReader(text), isBag)
		for _, entry := range manifest.Entries {
			if entry.Path == "" || len(entry.Digest) != entry.Hash.New().Size() {
				t.Errorf("the entry is %+v", entry)
			}
		}
	})
}

func TestPairObjectsPrefersExactPaths(t *testing.T) {
	var manifest Manifest
	for _, path := range []string{`.\dir\a `, "\u00e9", "\u00f6", "o\u0308", "u\u0308", "absent", "twice"} {
		manifest.Entries = append(manifest.Entries, Entry{Path: path})
	}
	manifest.Entries = append(manifest.Entries, Entry{Path: "twice", Hash: crypto.MD5})
	objects := func(yield func(client.Object, error) bool) {
		for _, key := range []string{"dir/a", "e\u0301", "extra", "twice", "\u00e9", "\u00f6", "\u00fc"} {
			yield(client.Object{Name: client.Name{Key: key}}, nil)
		}
	}
	var actual []string
	for pair, err := range manifest.PairObjects(objects, func(object client.Object) string { return object.Key }) {
		if err != nil {
			t.Fatal(err)
		}
		var path, key string
		if pair.Entry != nil {
			path = pair.Entry.Path
		}
		if pair.Object != nil {
			key = pair.Object.Key
		}
		actual = append(actual, path+"="+key)
	}
	expected := []string{"=extra", "twice=twice", "twice=twice", "\u00e9=\u00e9", "\u00f6=\u00f6", `.\dir\a =dir/a`, "=e\u0301", "u\u0308=\u00fc", "o\u0308=", "absent="}
	if !slices.Equal(actual, expected) {
		t.Errorf("the pairs are %+q; expected %+q", actual, expected)
	}
}

func TestPairObjectsAcceptsOneSpellingForEachAlgorithm(t *testing.T) {
	manifest := Manifest{Entries: []Entry{{Path: "\u00e9", Hash: crypto.SHA256}, {Path: "e\u0301", Hash: crypto.MD5}}}
	objects := func(yield func(client.Object, error) bool) {
		yield(client.Object{Name: client.Name{Key: "\u00e9"}}, nil)
	}
	pairCount := 0
	for pair, err := range manifest.PairObjects(objects, func(object client.Object) string { return object.Key }) {
		if pairCount++; err != nil || pair.Entry == nil || pair.Object == nil {
			t.Errorf("a pair is %+v (%v); expected an entry with its object", pair, err)
		}
	}
	if pairCount != len(manifest.Entries) {
		t.Errorf("there are %d pairs; expected %d", pairCount, len(manifest.Entries))
	}
}

func TestReadFileAppliesDeclarationToEveryManifest(t *testing.T) {
	for _, test := range []struct{ declaration, otherName, expected string }{
		{"BagIt-Version: 0.97\r\nTag-File-Character-Encoding: iso-8859-1\r\n", "Manifest-SHA256.txt", `"data/b" "data/M\u00c3\u00bc%25"`},
		{"\ufeffBagIt-Version: 1.0\nTag-File-Character-Encoding: UTF-8", "manifest-sha256.txt", `"data/M\u00fc%" "data/b"`},
		{"Tag-File-Character-Encoding: Klingon", "manifest-sha256.txt", `the encoding "Klingon"`},
		{"", "manifest-sha3_256.txt", `the algorithm "sha3_256"`},
	} {
		directory := t.TempDir()
		for name, text := range map[string]string{DeclarationName: test.declaration, "manifest-md5.txt": "$  data/M\u00fc%25", test.otherName: "@  data/b"} {
			testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory, name), []byte(expandDigests(text)), 0o600))
		}
		manifest, err := ReadFile(directory)
		actual := fmt.Sprint(err)
		for _, entry := range manifest.Entries {
			actual += fmt.Sprintf(" %+q", entry.Path)
		}
		if !strings.Contains(actual, test.expected) {
			t.Errorf("the bag with the declaration %q has %s; expected %s", test.declaration, actual, test.expected)
		}
	}
}

func FuzzParseDeclaration(f *testing.F) {
	f.Add("BagIt-Version: 0.97\nTag-File-Character-Encoding: UTF-16", expandDigests("$  data/a"))
	f.Fuzz(func(t *testing.T, declaration, text string) {
		var parser parser
		if format, err := parseDeclaration(declaration); err == nil {
			_ = parser.parse(strings.NewReader(text), format)
		}
		for _, entry := range parser.manifest.Entries {
			if !utf8.ValidString(entry.Path) {
				t.Errorf("the path %q is not UTF-8", entry.Path)
			}
		}
	})
}
