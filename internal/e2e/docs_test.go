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

var (
	repository = os.DirFS("../..")

	codeBlockPattern = regexp.MustCompile("(?ms)^ *```.*?^ *```$")
	headingPattern   = regexp.MustCompile(`(?m)^#+ (.*)`)
	// GitHub removes these characters from a heading to form its anchor.
	punctuationPattern  = regexp.MustCompile(`[^\pL\pN_ -]`)
	relativeLinkPattern = regexp.MustCompile(`\]\(([^):\s]+)\)`)
	testCitationPattern = regexp.MustCompile("`((?:Test|Fuzz|Benchmark)[A-Z]\\w+)`")
	functionPattern     = regexp.MustCompile(`\nfunc (\w+)\(`)
	// It matches a page's path from the repository's root, or a README's path from the citing Go file's directory.
	pageCitationPattern = regexp.MustCompile(`\s((?:(?:docs|journal|internal)/[\w/-]+|(?:\.\./)*README)\.md)\b`)
)

// listFiles returns the paths of the repository's files that have one of the suffixes, apart from build output.
func listFiles(t *testing.T, suffixes ...string) (filePaths []string) {
	t.Helper()
	rootFiles, err := fs.Glob(repository, "*.md")
	testutil.RequireNoError(t, err)
	for _, root := range append(rootFiles, "client", "cmd", "deploy", "docs", "internal", "journal", "proto", "tools") {
		testutil.RequireNoError(t, fs.WalkDir(repository, root, func(filePath string, _ fs.DirEntry, err error) error {
			if slices.ContainsFunc(suffixes, func(suffix string) bool { return strings.HasSuffix(filePath, suffix) }) {
				filePaths = append(filePaths, filePath)
			}
			return err
		}))
	}
	if len(filePaths) == 0 {
		t.Fatalf("the repository has no file with a suffix in %q", suffixes)
	}
	return filePaths
}

// findMatches returns the first group of each match of pattern in a file of the repository. It skips Markdown's code
// blocks, whose comments look like headings.
func findMatches(t *testing.T, filePath string, pattern *regexp.Regexp) (matches []string) {
	t.Helper()
	text, err := fs.ReadFile(repository, filePath)
	testutil.RequireNoError(t, err)
	if path.Ext(filePath) == ".md" {
		text = codeBlockPattern.ReplaceAll(text, nil)
	}
	for _, match := range pattern.FindAllSubmatch(text, -1) {
		matches = append(matches, string(match[1]))
	}
	return matches
}

// listAnchors returns the anchors that GitHub derives from a document's headings.
func listAnchors(t *testing.T, document string) (anchors []string) {
	t.Helper()
	for _, heading := range findMatches(t, document, headingPattern) {
		anchors = append(anchors, strings.ReplaceAll(punctuationPattern.ReplaceAllString(strings.ToLower(heading), ""), " ", "-"))
	}
	return anchors
}

func TestDocumentLinksResolve(t *testing.T) {
	for _, document := range listFiles(t, ".md") {
		for _, link := range findMatches(t, document, relativeLinkPattern) {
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
	for _, filePath := range listFiles(t, "_test.go") {
		testNames = append(testNames, findMatches(t, filePath, functionPattern)...)
	}
	for _, document := range listFiles(t, ".md") {
		// The journal records the past, so it also names tests that were later replaced.
		if strings.HasPrefix(document, "journal/") {
			continue
		}
		for _, testName := range findMatches(t, document, testCitationPattern) {
			if !slices.Contains(testNames, testName) {
				t.Errorf("%s cites %s, which does not exist", document, testName)
			}
		}
	}
}

func TestSourceFilesCiteExistingDocuments(t *testing.T) {
	for _, filePath := range listFiles(t, ".go", ".proto", ".sh", ".py", ".cfg", ".conf", ".toml", ".yml", ".service") {
		for _, citation := range findMatches(t, filePath, pageCitationPattern) {
			target := citation
			if path.Ext(filePath) == ".go" && strings.TrimLeft(citation, "./") == "README.md" {
				target = path.Join(path.Dir(filePath), citation)
			}
			if _, err := fs.Stat(repository, target); err != nil {
				t.Errorf("%s cites %s, which does not exist", filePath, citation)
			}
		}
	}
}
