package filebrowser

import (
	"io/fs"
	"net/url"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/selwyn-commons/holdfast/internal/gateway/auth"
	"github.com/selwyn-commons/holdfast/internal/gateway/names"
)

func TestEntryPaths(t *testing.T) {
	namer := newEntryNamer()
	for _, test := range [][2]string{
		{"a/Photo.jpg", "a/Photo.jpg"}, {"a/photo.JPG", "a/photo (2).JPG"}, {"a/photo (2).jpg", "a/photo (2) (2).jpg"}, {"A/b", "A (2)/b"},
		{"\u00e9", "\u00e9"}, {"e\u0301", "e\u0301 (2)"}, {"c", "c"}, {"c/d", "c (2)/d"}, {"c/", "c (2)/_"},
		{"../../x", "_/_/x"}, {"/etc//x", "_ (2)/etc/_/x"}, {`C:\x`, "C__x"}, {"nul.txt", "_nul.txt"}, {".hidden", ".hidden"}, {".Hidden", ".Hidden (2)"},
	} {
		if actual := namer.choosePath(test[0], false); actual != test[1] {
			t.Errorf("the key %q has the path %q; expected %q", test[0], actual, test[1])
		}
	}
}

func FuzzEntryPaths(f *testing.F) {
	f.Add("a\na/b\nA\n../a\na (2)\n/\n. /..")
	f.Fuzz(func(t *testing.T, keys string) {
		namer, files, directories := newEntryNamer(), map[string]bool{}, map[string]bool{}
		for key := range strings.SplitSeq(keys, "\n") {
			if !utf8.ValidString(key) {
				continue
			}
			chosen := foldPath(namer.choosePath(key, false))
			if !fs.ValidPath(chosen) || chosen == "." || strings.ContainsAny(chosen, `\:`) || files[chosen] || directories[chosen] {
				t.Fatalf("the key %q has the path %q, which is unsafe or in use", key, chosen)
			}
			files[chosen] = true
			for end := range len(chosen) {
				if directories[chosen[:end]] = directories[chosen[:end]] || chosen[end] == '/'; chosen[end] == '/' && files[chosen[:end]] {
					t.Fatalf("the path %q is under a file", chosen)
				}
			}
		}
	})
}

// FuzzTicket requires that no other text verifies as another ticket.
func FuzzTicket(f *testing.F) {
	credential, now := &auth.Credential{SecretKey: "secret"}, time.Unix(1000, 0)
	issued := ticket{name: names.Name{Bucket: "family", Key: "a &+/é"}, expiresAt: 1000}
	valid := issued.formatURL(credential)
	for _, edit := range [][2]string{{"", ""}, {"key=a", "key=b"}, {"=1000", "=1001"}, {"version_id=", "version_id=1"}, {"family", "other"}} {
		f.Add(strings.Replace(valid, edit[0], edit[1], 1))
	}
	f.Fuzz(func(t *testing.T, text string) {
		location, err := url.Parse(text)
		if err != nil {
			return
		}
		parsed, signature := parseTicket(location)
		parsed.accessKey = "" // It only selects the secret.
		if err := parsed.verifySignature(signature, credential, now); err == nil && parsed != issued || err != nil && text == valid {
			t.Errorf("%q gives the ticket %+v and the error %v", text, parsed, err)
		}
		if parsed.verifySignature(signature, credential, now.Add(time.Second)) == nil {
			t.Errorf("%q is valid after its expiry", text)
		}
	})
}
