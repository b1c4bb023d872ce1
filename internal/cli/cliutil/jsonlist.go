package cliutil

import (
	"bufio"
	"io"
	"iter"

	"github.com/spf13/cobra"
)

// JSONList prints a result whose first field is an array of any length, in constant memory.
type JSONList[Item any] struct {
	command *cobra.Command
	field   string
	// isOpen means that the line has begun, and has not ended.
	isOpen bool
}

// NewJSONList returns a list for a field whose name needs no escapes. The caller defers Close.
func NewJSONList[Item any](command *cobra.Command, field string) *JSONList[Item] {
	return &JSONList[Item]{command: command, field: field}
}

// PrintItems appends to the array.
func (l *JSONList[Item]) PrintItems(items []Item) error {
	if len(items) == 0 {
		return nil
	}
	array, err := encodeJSON(items)
	if err != nil {
		return err
	}
	start := ","
	if !l.isOpen {
		start, l.isOpen = l.formatStart(), true
	}
	_, err = io.WriteString(l.command.OutOrStdout(), start+array[1:len(array)-1])
	return err
}

// PrintItem appends item to the array under --json, and otherwise prints text.
func (l *JSONList[Item]) PrintItem(item Item, text string) error {
	if IsJSON(l.command) {
		return l.PrintItems([]Item{item})
	}
	_, err := io.WriteString(l.command.OutOrStdout(), text)
	return err
}

func (l *JSONList[Item]) formatStart() string { return `{"` + l.field + `":[` }

// Finish ends the result with otherFields, which is a struct, or a map that is not nil. Without --json it does nothing.
func (l *JSONList[Item]) Finish(otherFields any) error {
	object, err := encodeJSON(otherFields)
	if err != nil || !IsJSON(l.command) {
		return err
	}
	text := l.closeArray()
	if object != "{}" {
		text += ","
	}
	l.isOpen = false
	markPrinted(l.command)
	_, err = io.WriteString(l.command.OutOrStdout(), text+object[1:]+"\n")
	return err
}

func (l *JSONList[Item]) closeArray() string {
	if !l.isOpen {
		return l.formatStart() + "]"
	}
	return "]"
}

// PrintLastArray ends the items, and prints a second array of any length. Only Finish can follow. Without --json it does nothing.
func (l *JSONList[Item]) PrintLastArray(field string, items iter.Seq[string]) error {
	if !IsJSON(l.command) {
		return nil
	}
	// Flush returns the error of any write.
	output, separator := bufio.NewWriter(l.command.OutOrStdout()), ""
	_, _ = output.WriteString(l.closeArray() + `,"` + field + `":[`)
	l.isOpen = true
	for item := range items {
		text, err := encodeJSON(item)
		if err != nil {
			return err
		}
		_, _ = output.WriteString(separator + text)
		separator = ","
	}
	return output.Flush()
}

// Close ends the line of an unfinished result, which stays invalid JSON, so that the command's error has a line of its own.
func (l *JSONList[Item]) Close() {
	if l.isOpen {
		_, _ = io.WriteString(l.command.OutOrStdout(), "\n") // The command has failed already.
	}
}
