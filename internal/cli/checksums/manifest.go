// Package checksums reads the checksum lists that come with a collection, and pairs their entries with stored objects.
package checksums

import (
	"bufio"
	"bytes"
	"cmp"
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
	"regexp"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const (
	// maxEntries and maxPathBytes, the sum of the paths' lengths, bound a manifest's memory.
	maxEntries   = 5_000_000
	maxPathBytes = 512 << 20
	maxLineBytes = 16 << 10
	// PayloadDirectory is the directory of a bag that its manifests cover.
	PayloadDirectory = "data/"
)

// The digests of algorithms differ in size.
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
)

// Entry is a line of a manifest.
type Entry struct {
	Path   string
	Hash   crypto.Hash
	Digest []byte
	// IsHashAssumed means that only the length of Digest has selected Hash.
	IsHashAssumed bool
}

// Manifest has one entry for each path and algorithm.
type Manifest struct {
	Entries []Entry
	// IsBag means that it has the file name of a payload manifest of a BagIt bag (RFC 8493), and lists a payload file.
	IsBag bool
}

// HasPayloadPath reports whether the entry's path is in a bag's payload.
func (e Entry) HasPayloadPath() bool {
	return strings.HasPrefix(normalizePath(e.Path), PayloadDirectory)
}

// ReadFile reads a manifest. For a bag's directory, it joins all payload manifests.
func ReadFile(path string) (Manifest, error) {
	paths := []string{path}
	if info, err := os.Stat(path); err == nil && info.IsDir() {
		if paths, err = listPayloadManifests(path); err != nil {
			return Manifest{}, err
		}
	}
	var parser parser
	for _, path := range paths {
		if err := parser.readFile(path); err != nil {
			return Manifest{}, err
		}
	}
	return parser.manifest, nil
}

func (p *parser) readFile(path string) error {
	format, err := readFormat(path)
	if err != nil {
		return err
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := p.parse(file, format); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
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

// Parse reads a list that is not in a bag, in UTF-8, or UTF-16 with a byte order mark. It refuses one with any invalid line, or without an entry.
func Parse(reader io.Reader) (Manifest, error) {
	var parser parser
	if err := parser.parse(reader, listFormat{}); err != nil {
		return Manifest{}, err
	}
	return parser.manifest, nil
}

type pathAndHash struct {
	path string
	hash crypto.Hash
}

// parser collects the entries of several files within one limit. The zero value is ready.
type parser struct {
	manifest  Manifest
	indexes   map[pathAndHash]int
	pathBytes int
}

func (p *parser) parse(reader io.Reader, format listFormat) error {
	scanner := bufio.NewScanner(transform.NewReader(reader, unicode.BOMOverride(cmp.Or[transform.Transformer](format.decoder, transform.Nop))))
	scanner.Split(splitLines)
	scanner.Buffer(nil, maxLineBytes)
	lineNumber, hasEntry := 1, false
	for ; scanner.Scan(); lineNumber++ {
		line := strings.TrimLeft(scanner.Text(), " \t\ufeff")
		if line == "" || line[0] == '#' || line[0] == ';' {
			continue
		}
		entry, err := parseLine(line, format.bagEscapes)
		if err == nil {
			err = p.addEntry(entry)
		}
		if err != nil {
			return fmt.Errorf("line %d: %w", lineNumber, err)
		}
		// Other lists can have the name of a bag's manifest.
		hasEntry, p.manifest.IsBag = true, p.manifest.IsBag || format.bagEscapes != nil && entry.HasPayloadPath()
	}
	switch err := scanner.Err(); {
	case errors.Is(err, bufio.ErrTooLong):
		return fmt.Errorf("line %d has more than %d bytes; expected a checksum and a path", lineNumber, maxLineBytes)
	case err == nil && !hasEntry:
		return errors.New("it has no checksums")
	default:
		return err
	}
}

func (p *parser) addEntry(entry Entry) error {
	key := pathAndHash{entry.Path, entry.Hash}
	index, isRepeated := p.indexes[key]
	switch p.pathBytes += len(entry.Path); {
	case !utf8.ValidString(entry.Path):
		return fmt.Errorf("the path %.200q is not UTF-8; convert the file to that encoding, or declare its encoding in a bag's bagit.txt", entry.Path)
	case len(p.manifest.Entries) == maxEntries || p.pathBytes > maxPathBytes:
		return fmt.Errorf("there are more than %d entries or %d bytes of paths; split the list, or pass one manifest of a bag at a time", maxEntries, maxPathBytes)
	case !isRepeated:
		if p.indexes == nil {
			p.indexes = map[pathAndHash]int{}
		}
		p.indexes[key], p.manifest.Entries = len(p.manifest.Entries), append(p.manifest.Entries, entry)
	case !bytes.Equal(p.manifest.Entries[index].Digest, entry.Digest):
		return fmt.Errorf("%.200q has another checksum in an earlier line", entry.Path)
	}
	return nil
}

// parseLine takes nil bagEscapes for a list that is not in a bag.
func parseLine(line string, bagEscapes *strings.Replacer) (entry Entry, err error) {
	var escapeMarker, tag, digest string
	if fields := plainLine.FindStringSubmatch(line); fields != nil {
		escapeMarker, digest, entry.Path = fields[1], fields[2], fields[3][1:]
		// After the first separator, sha256sum writes a space or an asterisk for its mode. A further space is a part of the path.
		if bagEscapes != nil {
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
			entry.Hash, entry.IsHashAssumed = algorithm.hash, name == "" && bagEscapes == nil
			return entry, nil
		}
	}
	return entry, fmt.Errorf("the checksum is %.150q; expected MD5, SHA-1 or SHA-2", strings.TrimSpace(tag+" "+digest))
}
