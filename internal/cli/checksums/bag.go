package checksums

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"golang.org/x/text/encoding/ianaindex"
	"golang.org/x/text/transform"

	"github.com/selwyn-commons/holdfast/internal/base/fsutil"
)

// DeclarationName is the tag file that makes a directory a bag.
const DeclarationName = "bagit.txt"

var (
	payloadManifestName = regexp.MustCompile(`(?i)^manifest-(.+)\.txt$`)
	declarationField    = regexp.MustCompile(`(?i)(BagIt-Version|Tag-File-Character-Encoding)[ \t]*:[ \t]*(\S+)`)

	// Only version 1.0 encodes the percent sign.
	lineBreakEscapes = []string{"%0A", "\n", "%0a", "\n", "%0D", "\r", "%0d", "\r"}
	draftBagEscapes  = strings.NewReplacer(lineBreakEscapes...)
	finalBagEscapes  = strings.NewReplacer(append([]string{"%25", "%"}, lineBreakEscapes...)...)
)

// listFormat is how a file encodes its paths. The zero value is a list in UTF-8 that is not in a bag.
type listFormat struct {
	decoder    transform.Transformer
	bagEscapes *strings.Replacer
}

// hasKnownAlgorithm reports whether name is that of a payload manifest whose checksums can be computed.
func hasKnownAlgorithm(name string) bool {
	for _, algorithm := range algorithms {
		if strings.EqualFold(name, "manifest-"+algorithm.name+".txt") {
			return true
		}
	}
	return false
}

// listPayloadManifests fails unless directory has a payload manifest, and every one can be checked.
func listPayloadManifests(directory string) (paths []string, err error) {
	entries, err := os.ReadDir(directory)
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		path := fsutil.JoinPath(directory, entry.Name())
		switch match := payloadManifestName.FindStringSubmatch(entry.Name()); {
		case match == nil || entry.IsDir():
		case hasKnownAlgorithm(entry.Name()):
			paths = append(paths, path)
		default:
			return nil, fmt.Errorf("%s has the algorithm %.40q; expected MD5, SHA-1 or SHA-2; to check only another manifest of the bag, pass that file", path, match[1])
		}
	}
	if len(paths) == 0 {
		return nil, fmt.Errorf("%s is a directory without a BagIt manifest such as manifest-sha256.txt; expected a bag or a checksum file", directory)
	}
	return paths, nil
}

// readFormat applies the declaration beside a bag's manifest. Without one, the manifest has version 1.0 and UTF-8.
func readFormat(manifestPath string) (listFormat, error) {
	directory, name := filepath.Split(manifestPath)
	if !hasKnownAlgorithm(name) {
		return listFormat{}, nil
	}
	declaration, err := fsutil.ReadTextFile(directory + DeclarationName)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return listFormat{}, err
	}
	format, err := parseDeclaration(string(declaration))
	if err != nil {
		return listFormat{}, fmt.Errorf("%s: %w", directory+DeclarationName, err)
	}
	return format, nil
}

func parseDeclaration(text string) (listFormat, error) {
	format := listFormat{bagEscapes: finalBagEscapes}
	for _, field := range declarationField.FindAllStringSubmatch(text, -1) {
		switch value := field[2]; {
		case strings.EqualFold(field[1], "BagIt-Version"):
			if strings.HasPrefix(value, "0.") {
				format.bagEscapes = draftBagEscapes
			}
		// A decoder of UTF-8 would replace invalid bytes, which the parser must see.
		case !strings.EqualFold(strings.ReplaceAll(value, "-", ""), "UTF8"):
			encoding, err := ianaindex.IANA.Encoding(value)
			if err != nil || encoding == nil {
				return listFormat{}, fmt.Errorf("the encoding %.40q is not supported; convert the manifests to UTF-8, and declare that", value)
			}
			format.decoder = encoding.NewDecoder()
		}
	}
	return format, nil
}
