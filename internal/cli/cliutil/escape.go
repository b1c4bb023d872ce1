package cliutil

import (
	"fmt"
	"strings"

	"github.com/selwyn-commons/holdfast/internal/base/words"
)

// EscapeText makes text safe for a terminal, as words.EscapeText describes.
func EscapeText(text string) string { return words.EscapeText(text) }

// escapeJSON escapes the terminal controls that encoding/json leaves in strings: DEL, C1 and bidirectional controls.
func escapeJSON(encoded string) string {
	var escaped strings.Builder
	for _, character := range encoded {
		if character >= ' ' && words.IsControl(character) {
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
