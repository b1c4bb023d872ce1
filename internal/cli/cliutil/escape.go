package cliutil

import (
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"
)

func isTerminalControl(character rune) bool {
	return unicode.IsControl(character) || (character >= 0x61c && unicode.In(character, unicode.Bidi_Control, unicode.Zl, unicode.Zp))
}

// EscapeText replaces invalid UTF-8 and the characters that control a terminal with escapes such as \x1b. Other text,
// in any script, is unchanged.
func EscapeText(text string) string {
	var escaped strings.Builder
	for len(text) > 0 {
		character, size := utf8.DecodeRuneInString(text)
		switch {
		case size == 1 && (character == utf8.RuneError || isTerminalControl(character)):
			fmt.Fprintf(&escaped, `\x%02x`, text[0])
		case isTerminalControl(character):
			fmt.Fprintf(&escaped, `\u%04x`, character)
		default:
			escaped.WriteString(text[:size])
		}
		text = text[size:]
	}
	return escaped.String()
}

// escapeJSON escapes the terminal controls that encoding/json leaves in strings: DEL, C1 and bidirectional controls.
func escapeJSON(encoded string) string {
	var escaped strings.Builder
	for _, character := range encoded {
		if character >= ' ' && isTerminalControl(character) {
			fmt.Fprintf(&escaped, `\u%04x`, character)
		} else {
			escaped.WriteRune(character)
		}
	}
	return escaped.String()
}

type escapedError struct{ error }

func (e escapedError) Error() string { return EscapeText(e.error.Error()) }

func (e escapedError) Unwrap() error { return e.error }

// EscapeError returns err with EscapeText applied to its message, or nil for a nil err.
func EscapeError(err error) error {
	if err == nil {
		return nil
	}
	return escapedError{err}
}
