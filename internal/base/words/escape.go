package words

import (
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"
)

// IsControl reports whether a character controls a terminal, or the direction or the lines of a text.
func IsControl(character rune) bool {
	return unicode.IsControl(character) || (character >= 0x61c && unicode.In(character, unicode.Bidi_Control, unicode.Zl, unicode.Zp))
}

// EscapeText replaces invalid UTF-8 and the characters of IsControl with escapes such as \x1b. Other text,
// in any script, is unchanged.
func EscapeText(text string) string {
	var escaped strings.Builder
	for len(text) > 0 {
		character, size := utf8.DecodeRuneInString(text)
		switch {
		case size == 1 && (character == utf8.RuneError || IsControl(character)):
			fmt.Fprintf(&escaped, `\x%02x`, text[0])
		case IsControl(character):
			fmt.Fprintf(&escaped, `\u%04x`, character)
		default:
			escaped.WriteString(text[:size])
		}
		text = text[size:]
	}
	return escaped.String()
}
