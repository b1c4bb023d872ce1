package filebrowser

import (
	"fmt"
	"path"
	"regexp"
	"strings"

	"golang.org/x/text/unicode/norm"
)

var (
	// unsafePattern matches what some system takes for a separator, forbids, or drops from the end of a name.
	unsafePattern = regexp.MustCompile(`[\x00-\x1f\x7f\\:*?"<>|]|[. ]+$`)
	devicePattern = regexp.MustCompile(`(?i)^(con|prn|aux|nul|com[0-9]|lpt[0-9]) *(\.|$)`)
)

// entryNamer turns keys into paths that stay inside the directory of an extraction, and are distinct on every common filesystem.
type entryNamer struct {
	// directories maps each prefix of a key to its path. Both end with a slash.
	directories map[string]string
	// useCounts has the number of names that have asked for each folded path.
	useCounts map[string]int
	// byteCount estimates the memory of the maps.
	byteCount int
}

func newEntryNamer() *entryNamer {
	return &entryNamer{directories: map[string]string{}, useCounts: map[string]int{}}
}

// choosePath returns the path of a key, which is a directory's if isDirectory is set. That needs a key with a final slash.
func (n *entryNamer) choosePath(key string, isDirectory bool) string {
	directory, start := "", 0
	for end := range len(key) {
		if key[end] != '/' {
			continue
		}
		if n.directories[key[:end+1]] == "" {
			n.directories[key[:end+1]] = n.claimPath(directory, key[start:end]) + "/"
		}
		directory, start = n.directories[key[:end+1]], end+1
	}
	if isDirectory {
		return directory
	}
	return n.claimPath(directory, key[start:])
}

// claimPath adds a number to element if a path that differs only by case or normalization is in use.
func (n *entryNamer) claimPath(directory, element string) string {
	if element = unsafePattern.ReplaceAllString(element, "_"); element == "" || devicePattern.MatchString(element) {
		element = "_" + element
	}
	extension := path.Ext(element[1:])
	stem, candidate := directory+strings.TrimSuffix(element, extension), directory+element
	for first := foldPath(candidate); n.useCounts[foldPath(candidate)] > 0; {
		n.useCounts[first]++
		candidate = fmt.Sprintf("%s (%d)%s", stem, n.useCounts[first], extension)
	}
	const entryOverheadBytes = 100
	n.useCounts[foldPath(candidate)] = 1
	n.byteCount += 2*len(candidate) + entryOverheadBytes
	return candidate
}

func foldPath(text string) string { return strings.ToLower(strings.ToUpper(norm.NFD.String(text))) }
