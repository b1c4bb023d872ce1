package checksums

import (
	"crypto"
	"iter"
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"

	"github.com/selwyn-commons/holdfast/client"
)

// normalizePath removes the differences between the paths that Windows, macOS and Linux write for one file, and the white space
// that editors leave at the end of a line.
func normalizePath(path string) string {
	return strings.TrimPrefix(norm.NFC.String(strings.ReplaceAll(strings.TrimRight(path, " \t"), `\`, "/")), "./")
}

// Pair is an entry with its object. Entry is nil for an object that the manifest lacks, and Object for an entry without one.
type Pair struct {
	Entry  *Entry
	Object *client.Object
}

// candidate is an object with the algorithms for which it has an entry.
type candidate struct {
	object *client.Object
	hashes []crypto.Hash
}

// PairObjects finds each entry's object among objects, for which getPath returns the path in the manifest. An entry takes the object
// with exactly its path, or else one whose normalized path is equal and that has no entry of its algorithm. It ends after an error.
func (m Manifest) PairObjects(objects iter.Seq2[client.Object, error], getPath func(client.Object) string) iter.Seq2[Pair, error] {
	return func(yield func(Pair, error) bool) {
		unpaired := map[string][]*Entry{}
		for index := range m.Entries {
			normal := normalizePath(m.Entries[index].Path)
			unpaired[normal] = append(unpaired[normal], &m.Entries[index])
		}
		isPaired := map[*Entry]bool{}
		var lookAlikes []candidate
		// pairEntries returns false to end the iteration. With isExact, it postpones a candidate that other spellings may need.
		pairEntries := func(c candidate, isExact bool) bool {
			path := getPath(*c.object)
			normal := normalizePath(path)
			var remaining []*Entry
			for _, entry := range unpaired[normal] {
				if isExact && entry.Path != path || slices.Contains(c.hashes, entry.Hash) {
					remaining = append(remaining, entry)
				} else if c.hashes, isPaired[entry] = append(c.hashes, entry.Hash), true; !yield(Pair{entry, c.object}, nil) {
					return false
				}
			}
			if unpaired[normal] = remaining; len(remaining) == 0 {
				delete(unpaired, normal)
			} else if isExact {
				lookAlikes = append(lookAlikes, c)
				return true
			}
			return len(c.hashes) > 0 || yield(Pair{Object: c.object}, nil)
		}
		for object, err := range objects {
			if err != nil {
				yield(Pair{}, err)
				return
			}
			if !pairEntries(candidate{object: &object}, true) {
				return
			}
		}
		for _, c := range lookAlikes {
			if !pairEntries(c, false) {
				return
			}
		}
		for index := range m.Entries {
			if entry := &m.Entries[index]; !isPaired[entry] && !yield(Pair{Entry: entry}, nil) {
				return
			}
		}
	}
}
