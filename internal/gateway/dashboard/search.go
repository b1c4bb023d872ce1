package dashboard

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

// foldText removes the differences of case and accents.
func foldText(text string) string {
	return letterReplacer.Replace(strings.Map(func(character rune) rune {
		if unicode.Is(unicode.Mn, character) {
			return -1
		}
		return unicode.ToLower(character)
	}, norm.NFKD.String(text)))
}

// splitSearch also splits at commas, as in "Müller, Zoë".
func splitSearch(search string) []string {
	words := strings.Fields(strings.ReplaceAll(foldText(search), ",", " "))
	return words[:min(len(words), maxSearchWords)]
}

func containsWords(foldedText string, words []string) bool {
	return !slices.ContainsFunc(words, func(word string) bool { return !strings.Contains(foldedText, word) })
}
