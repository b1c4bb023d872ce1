// Package words searches text for words in any order, regardless of letter case and accents.
package words

import (
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"
)

// maxSearchWords bounds the work of a search. Further words are ignored.
const maxSearchWords = 16

// letterReplacer covers what keyboards commonly lack and Unicode does not decompose.
var letterReplacer = strings.NewReplacer("ø", "o", "ł", "l", "đ", "d", "ð", "d", "ħ", "h", "ı", "i", "ß", "ss", "æ", "ae", "œ", "oe", "þ", "th", "ς", "σ", "’", "'")

// FoldText removes the differences of case and accents.
func FoldText(text string) string {
	return letterReplacer.Replace(strings.Map(func(character rune) rune {
		if unicode.Is(unicode.Mn, character) {
			return -1
		}
		return unicode.ToLower(character)
	}, norm.NFKD.String(text)))
}

// SplitSearch returns the folded words of search. It also splits at commas, as in "Müller, Zoë".
func SplitSearch(search string) []string {
	words := strings.Fields(strings.ReplaceAll(FoldText(search), ",", " "))
	return words[:min(len(words), maxSearchWords)]
}

// ContainsAll takes results of FoldText and SplitSearch.
func ContainsAll(foldedText string, words []string) bool {
	return !slices.ContainsFunc(words, func(word string) bool { return !strings.Contains(foldedText, word) })
}
