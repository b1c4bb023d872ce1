package filebrowser

import (
	"archive/zip"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"net/url"
	"strings"
	"testing"
	"testing/synctest"
	"time"
	"unicode/utf8"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/gateway"
	"github.com/selwyn-commons/holdfast/internal/gateway/auth"
	"github.com/selwyn-commons/holdfast/internal/gateway/names"
)

// newTestEntries returns entries whose content is in their Sha256 field.
func newTestEntries(random *rand.Rand) (entries []archiveEntry) {
	for index := range 1 + random.IntN(8) {
		entry := archiveEntry{path: fmt.Sprint("é/", index, "/"), modTime: time.Date(1998, 5, 31, 12, 0, 1, 0, time.UTC)}
		if random.IntN(5) > 0 {
			content := bytes.Repeat([]byte(fmt.Sprint(random.Uint32())), random.IntN(2)*random.IntN(2000))
			entry.path, entry.content = fmt.Sprint("é/", index), &names.Object{Sha256: content, Size: int64(len(content))}
		}
		entries = append(entries, entry)
	}
	return entries
}

// newFailingStream returns failure after each getByteCount() bytes.
func newFailingStream(getByteCount func() int, failure error) streamFunction {
	return func(_ context.Context, writer io.Writer, objects ...*names.Object) error {
		var content []byte
		for _, object := range objects {
			content = append(content, object.Sha256[object.Offset:object.Offset+object.Size]...)
		}
		byteCount := getByteCount()
		if _, err := writer.Write(content[:min(byteCount, len(content))]); err != nil || byteCount >= len(content) {
			return err
		}
		return failure
	}
}

func TestArchiveIsWholeDespiteTemporaryFailures(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for seed := range uint64(100) {
			random := rand.New(rand.NewPCG(seed, 0))
			entries, output := newTestEntries(random), &bytes.Buffer{}
			stream := newFailingStream(func() int { return random.IntN(2) * random.IntN(1000) }, gateway.ErrUnavailable)
			testutil.RequireNoError(t, writeArchive(t.Context(), output, entries, stream))
			reader, readErr := zip.NewReader(bytes.NewReader(output.Bytes()), int64(output.Len()))
			if length, err := measureArchive(entries); errors.Join(err, readErr) != nil || length != int64(output.Len()) || len(reader.File) != len(entries) {
				t.Fatalf("seed %d: the archive has %d bytes, the measured length %d and the error %v", seed, output.Len(), length, errors.Join(err, readErr))
			}
			for index, entry := range entries {
				file := reader.File[index]
				if file.Name != entry.path || file.NonUTF8 || !file.Modified.Equal(entry.modTime) || file.Mode().IsDir() != (entry.content == nil) {
					t.Fatalf("seed %d: entry %s has the header %+v", seed, entry.path, file.FileHeader)
				}
				if content, err := fs.ReadFile(reader, entry.path); entry.content != nil && (err != nil || !bytes.Equal(content, entry.content.Sha256)) {
					t.Fatalf("seed %d: entry %s has %d bytes and the error %v", seed, entry.path, len(content), err)
				}
			}
		}
	})
}

func TestFailedArchiveCannotBeOpened(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		content := &names.Object{Sha256: make([]byte, 10_000), Size: 10_000}
		entries := []archiveEntry{{path: "first", content: content}, {path: "second", content: content}}
		for _, failure := range []error{gateway.ErrNotFound, gateway.ErrUnavailable, nil} {
			output, byteCount := &bytes.Buffer{}, 10_000
			err := writeArchive(t.Context(), output, entries, newFailingStream(func() int { defer func() { byteCount = 0 }(); return byteCount }, failure))
			if _, openErr := zip.NewReader(bytes.NewReader(output.Bytes()), int64(output.Len())); err == nil || openErr == nil {
				t.Errorf("after %v, the archive has the error %v, and opens with %v", failure, err, openErr)
			}
		}
	})
}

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
	issued := ticket{path: contentPath, name: names.Name{Bucket: "family", Key: "a &+/é"}, expiresAt: 1000}
	valid := issued.formatURL(credential)
	for _, edit := range [][2]string{{"", ""}, {"content", "zip"}, {"key=a", "key=b"}, {"=1000", "=1001"}, {"version_id=", "version_id=1"}, {"family", "other"}} {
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
