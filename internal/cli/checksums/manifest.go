// Package checksums reads the checksum lists that come with a collection, and pairs their entries with stored objects.
package checksums

import (
	"bufio"
	"bytes"
	"crypto"
	_ "crypto/md5"  //nolint:gosec // Donors' manifests use it.
	_ "crypto/sha1" //nolint:gosec // Donors' manifests use it.
	_ "crypto/sha256"
	_ "crypto/sha512"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/selwyn-commons/holdfast/internal/base/fsutil"
)

const (
	// maxEntries and maxPathBytes, the sum of the paths' lengths, bound a manifest's memory.
	maxEntries   = 5_000_000
	maxPathBytes = 512 << 20
	maxLineBytes = 16 << 10
	// PayloadDirectory is the directory of a bag that its manifests cover.
	PayloadDirectory = "data/"
)

// algorithms has the cheapest to check first. Their digests differ in size.
var algorithms = []struct {
	name string
	hash crypto.Hash
}{{"sha256", crypto.SHA256}, {"md5", crypto.MD5}, {"sha512", crypto.SHA512}, {"sha1", crypto.SHA1}, {"sha384", crypto.SHA384}, {"sha224", crypto.SHA224}}

var (
	// plainLine is a line of sha256sum, md5 -r or BagIt.
	plainLine = regexp.MustCompile(`^(\\?)([[:xdigit:]]+)([ \t].+)$`)
	// taggedLine is a line of BSD's md5, sha256sum --tag or openssl dgst.
	taggedLine = regexp.MustCompile(`^(\\?)([[:alnum:]-]+) ?\((.+)\) ?= ([[:xdigit:]]+)[ \t]*$`)

	gnuEscapes = strings.NewReplacer(`\\`, `\`, `\n`, "\n", `\r`, "\r")
	bagEscapes = strings.NewReplacer("%25", "%", "%0A", "\n", "%0a", "\n", "%0D", "\r", "%0d", "\r")
)

// Entry is a line of a manifest.
type Entry struct {
	Path   string
	Hash   crypto.Hash
	Digest []byte
}

// Manifest has one entry for each path.
type Manifest struct {
	Entries []Entry
	// IsBag means that it is a payload manifest of a BagIt bag (RFC 8493).
	IsBag bool
}

// ReadFile reads a manifest. For a bag's directory, it reads the manifest that is cheapest to check.
func ReadFile(path string) (Manifest, error) {
	if info, err := os.Stat(path); err == nil && info.IsDir() {
		for _, algorithm := range algorithms {
			candidate := fsutil.JoinPath(path, "manifest-"+algorithm.name+".txt")
			if info, err := os.Stat(candidate); err == nil && !info.IsDir() {
				return ReadFile(candidate)
			}
		}
		return Manifest{}, fmt.Errorf("%s is a directory without a BagIt manifest such as manifest-sha256.txt; expected a bag or a checksum file", path)
	}
	file, err := os.Open(path)
	if err != nil {
		return Manifest{}, err
	}
	defer file.Close()
	isBag := false
	for _, algorithm := range algorithms {
		isBag = isBag || strings.EqualFold(filepath.Base(path), "manifest-"+algorithm.name+".txt")
	}
	manifest, err := Parse(file, isBag)
	if err != nil {
		err = fmt.Errorf("%s: %w", path, err)
	}
	return manifest, err
}

// splitLines is a bufio.SplitFunc for the line endings LF, CRLF and CR.
func splitLines(data []byte, isAtEnd bool) (advance int, line []byte, err error) {
	switch end := bytes.IndexAny(data, "\r\n"); {
	case end >= 0 && bytes.HasPrefix(data[end:], []byte("\r\n")):
		return end + 2, data[:end], nil
	case end >= 0 && (data[end] == '\n' || end+1 < len(data)):
		return end + 1, data[:end], nil
	case isAtEnd:
		return bufio.ScanLines(data, true)
	}
	return 0, nil, nil
}

// Parse reads UTF-8, or UTF-16 with a byte order mark. It refuses a manifest with any invalid line, or without an entry.
func Parse(reader io.Reader, isBag bool) (manifest Manifest, err error) {
	scanner := bufio.NewScanner(transform.NewReader(reader, unicode.BOMOverride(transform.Nop)))
	scanner.Split(splitLines)
	scanner.Buffer(nil, maxLineBytes)
	type pathAndHash struct {
		path string
		hash crypto.Hash
	}
	indexes, lineNumber, pathBytes := map[pathAndHash]int{}, 1, 0
	for ; scanner.Scan(); lineNumber++ {
		line := strings.TrimLeft(scanner.Text(), " \t\ufeff")
		if line == "" || line[0] == '#' || line[0] == ';' {
			continue
		}
		entry, err := parseLine(line, isBag)
		index, isRepeated := indexes[pathAndHash{entry.Path, entry.Hash}]
		switch pathBytes += len(entry.Path); {
		case err != nil:
			return Manifest{}, fmt.Errorf("line %d: %w", lineNumber, err)
		case len(manifest.Entries) == maxEntries || pathBytes > maxPathBytes:
			return Manifest{}, fmt.Errorf("it has more than %d entries or %d bytes of paths; split it", maxEntries, maxPathBytes)
		case !isRepeated:
			indexes[pathAndHash{entry.Path, entry.Hash}], manifest.Entries = len(manifest.Entries), append(manifest.Entries, entry)
		case !bytes.Equal(manifest.Entries[index].Digest, entry.Digest):
			return Manifest{}, fmt.Errorf("line %d: %.200q has another checksum in an earlier line", lineNumber, entry.Path)
		}
	}
	switch err := scanner.Err(); {
	case errors.Is(err, bufio.ErrTooLong):
		return Manifest{}, fmt.Errorf("line %d has more than %d bytes; expected a checksum and a path", lineNumber, maxLineBytes)
	case err != nil:
		return Manifest{}, err
	case len(manifest.Entries) == 0:
		return Manifest{}, errors.New("it has no checksums")
	}
	// Other lists can have the name of a bag's manifest.
	manifest.IsBag = isBag
	for _, entry := range manifest.Entries {
		manifest.IsBag = manifest.IsBag && strings.HasPrefix(normalizePath(entry.Path), PayloadDirectory)
	}
	return manifest, nil
}

func parseLine(line string, isBag bool) (entry Entry, err error) {
	var escapeMarker, tag, digest string
	if fields := plainLine.FindStringSubmatch(line); fields != nil {
		escapeMarker, digest, entry.Path = fields[1], fields[2], fields[3][1:]
		// After the first separator, sha256sum writes a space or an asterisk for its mode. A further space is a part of the path.
		if isBag {
			entry.Path = bagEscapes.Replace(strings.TrimPrefix(strings.TrimLeft(entry.Path, " \t"), "*"))
		} else if entry.Path[0] == ' ' || entry.Path[0] == '*' {
			entry.Path = entry.Path[1:]
		}
	} else if fields := taggedLine.FindStringSubmatch(line); fields != nil {
		escapeMarker, tag, entry.Path, digest = fields[1], fields[2], fields[3], fields[4]
	}
	if escapeMarker != "" {
		entry.Path = gnuEscapes.Replace(entry.Path)
	}
	entry.Path = strings.Clone(strings.TrimPrefix(entry.Path, "./"))
	if entry.Digest, err = hex.DecodeString(digest); err != nil || entry.Path == "" {
		return entry, fmt.Errorf("the text is %.100q; expected a hexadecimal checksum and a path, as sha256sum writes them", line)
	}
	// OpenSSL 3 writes SHA2-256.
	name := strings.NewReplacer("sha2-", "sha", "-", "").Replace(strings.ToLower(tag))
	for _, algorithm := range algorithms {
		if algorithm.hash.Size() == len(entry.Digest) && (name == "" || name == algorithm.name) {
			entry.Hash = algorithm.hash
			return entry, nil
		}
	}
	return entry, fmt.Errorf("the checksum is %.150q; expected MD5, SHA-1 or SHA-2", strings.TrimSpace(tag+" "+digest))
}
