package checksums

import (
	"iter"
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

// PairObjects finds each entry's object among objects, for which getPath returns the path in the manifest. An entry takes the object
// with exactly its path, or else one whose normalized path is equal and that no other path has taken. It ends after an error.
func (m Manifest) PairObjects(objects iter.Seq2[client.Object, error], getPath func(client.Object) string) iter.Seq2[Pair, error] {
	return func(yield func(Pair, error) bool) {
		unpaired := map[string][]*Entry{}
		for index := range m.Entries {
			normal := normalizePath(m.Entries[index].Path)
			unpaired[normal] = append(unpaired[normal], &m.Entries[index])
		}
		isPaired := map[*Entry]bool{}
		// pairEntries pairs an object with every entry of one path. There is one for each algorithm.
		pairEntries := func(object *client.Object, path string) (isFound, shouldContinue bool) {
			normal := normalizePath(path)
			var remaining []*Entry
			for _, entry := range unpaired[normal] {
				if entry.Path != path {
					remaining = append(remaining, entry)
				} else if isFound, isPaired[entry] = true, true; !yield(Pair{entry, object}, nil) {
					return true, false
				}
			}
			if unpaired[normal] = remaining; len(remaining) == 0 {
				delete(unpaired, normal)
			}
			return isFound, true
		}
		var lookAlikes []*client.Object
		for object, err := range objects {
			if err != nil {
				yield(Pair{}, err)
				return
			}
			switch isFound, shouldContinue := pairEntries(&object, getPath(object)); {
			case !shouldContinue:
				return
			case isFound:
			case len(unpaired[normalizePath(getPath(object))]) > 0:
				lookAlikes = append(lookAlikes, &object)
			case !yield(Pair{Object: &object}, nil):
				return
			}
		}
		for _, object := range lookAlikes {
			var shouldContinue bool
			if entries := unpaired[normalizePath(getPath(*object))]; len(entries) > 0 {
				_, shouldContinue = pairEntries(object, entries[0].Path)
			} else {
				shouldContinue = yield(Pair{Object: object}, nil)
			}
			if !shouldContinue {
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
