// Package summary formats the labelled rows of the lab's text reports, so that consecutive reports align.
package summary

import (
	"fmt"
	"io"
	"strings"
)

// Table accumulates rows. The zero value is empty.
type Table struct{ text strings.Builder }

// AddRow adds label, and values formatted as by fmt.Sprintf.
func (t *Table) AddRow(label, format string, values ...any) {
	fmt.Fprintf(&t.text, "%-20s%s\n", label, fmt.Sprintf(format, values...))
}

// WriteRows writes every row to writer.
func (t *Table) WriteRows(writer io.Writer) error {
	_, err := io.WriteString(writer, t.text.String())
	return err
}
