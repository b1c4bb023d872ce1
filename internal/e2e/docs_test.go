package e2e

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
)

var repository = os.DirFS("../..")

// findMatches returns the first group of each match of pattern in a file of the repository.
func findMatches(t *testing.T, filePath, pattern string) (matches []string) {
	t.Helper()
	text, err := fs.ReadFile(repository, filePath)
	testutil.RequireNoError(t, err)
	for _, match := range regexp.MustCompile(pattern).FindAllSubmatch(text, -1) {
		matches = append(matches, string(match[1]))
	}
	return matches
}

func listDocuments(t *testing.T) []string {
	t.Helper()
	documents, err := fs.Glob(repository, "docs/*.md")
	testutil.RequireNoError(t, err)
	return append(documents, "README.md")
}

// listAnchors returns the anchors that GitHub derives from a document's headings.
func listAnchors(t *testing.T, document string) (anchors []string) {
	t.Helper()
	punctuation := regexp.MustCompile(`[^\w -]`)
	for _, heading := range findMatches(t, document, `(?m)^#+ (.*)`) {
		anchors = append(anchors, strings.ReplaceAll(punctuation.ReplaceAllString(strings.ToLower(heading), ""), " ", "-"))
	}
	return anchors
}

func TestDocumentLinksResolve(t *testing.T) {
	for _, document := range listDocuments(t) {
		for _, link := range findMatches(t, document, `\]\(([^):\s]+)\)`) {
			relativePath, anchor, hasAnchor := strings.Cut(link, "#")
			target := document
			if relativePath != "" {
				target = path.Join(path.Dir(document), relativePath)
			}
			if _, err := fs.Stat(repository, target); err != nil || (hasAnchor && !slices.Contains(listAnchors(t, target), anchor)) {
				t.Errorf("%s links to %s, which does not exist", document, link)
			}
		}
	}
}

func TestDocumentsCiteExistingTests(t *testing.T) {
	var testNames []string
	for _, directory := range []string{"client", "internal"} {
		testutil.RequireNoError(t, fs.WalkDir(repository, directory, func(filePath string, _ fs.DirEntry, err error) error {
			if strings.HasSuffix(filePath, "_test.go") {
				testNames = append(testNames, findMatches(t, filePath, `\nfunc (\w+)\(`)...)
			}
			return err
		}))
	}
	for _, document := range listDocuments(t) {
		for _, testName := range findMatches(t, document, "`((?:Test|Fuzz)[A-Z]\\w+)`") {
			if !slices.Contains(testNames, testName) {
				t.Errorf("%s cites %s, which does not exist", document, testName)
			}
		}
	}
}
