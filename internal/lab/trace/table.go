package trace

import (
	"bufio"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
)

const byteOrderMark = "\uFEFF"

// table reads a CSV file row by row, finds columns by header name, and formats errors with their position.
type table struct {
	path   string
	reader *csv.Reader
	header []string
	row    []string
	err    error
}

// newTable reads the header, which must name each required column, and no known column twice.
func newTable(path string, input io.Reader, requiredColumns, optionalColumns []string) (*table, error) {
	buffered := bufio.NewReaderSize(input, 64<<10)
	if prefix, _ := buffered.Peek(len(byteOrderMark)); string(prefix) == byteOrderMark {
		_, _ = buffered.Discard(len(byteOrderMark)) // cannot fail after Peek
	}
	t := &table{path: path, reader: csv.NewReader(buffered)}
	t.reader.Comma = findDelimiter(buffered)
	t.reader.FieldsPerRecord, t.reader.TrimLeadingSpace, t.reader.ReuseRecord = -1, t.reader.Comma != '\t', true
	expected := strings.Join(slices.Concat(requiredColumns, optionalColumns), ",")
	if !t.readRow() {
		if t.err != nil {
			return nil, t.err
		}
		return nil, fmt.Errorf("%s: the file is empty; expected the header %s", path, expected)
	}
	for _, name := range t.row {
		if strings.Contains(name, "\r") {
			return nil, fmt.Errorf("%s:%d: a line ends with CR alone; expected LF or CRLF", path, t.getLine())
		}
		t.header = append(t.header, strings.ReplaceAll(strings.ToLower(name), " ", "_"))
	}
	for _, column := range slices.Concat(requiredColumns, optionalColumns) {
		index := slices.Index(t.header, column)
		if index < 0 && slices.Contains(requiredColumns, column) {
			return nil, fmt.Errorf("%s:%d: header %.200q has no column %s; expected UTF-8 text that starts with the header %s",
				path, t.getLine(), strings.Join(t.row, ","), column, expected)
		}
		if index >= 0 && slices.Contains(t.header[index+1:], column) {
			return nil, fmt.Errorf("%s:%d: the header has column %s twice", path, t.getLine(), column)
		}
	}
	return t, nil
}

// findDelimiter returns the first comma, semicolon or tab in the header line, or a comma if it has none.
func findDelimiter(input *bufio.Reader) rune {
	prefix, _ := input.Peek(input.Size()) // a read error recurs when the rows are read
	header, _, _ := strings.Cut(strings.TrimSpace(string(prefix)), "\n")
	if index := strings.IndexAny(header, ",;\t"); index >= 0 {
		return rune(header[index])
	}
	return ','
}

// readRow advances to the next row that is not blank. It returns false at the end of the file and after any error.
func (t *table) readRow() bool {
	for t.err == nil {
		row, err := t.reader.Read()
		if errors.Is(err, io.EOF) {
			return false
		}
		if err != nil {
			t.err = fmt.Errorf("%s: %w", t.path, err)
			return false
		}
		fieldCount := 0
		for index := range row {
			if row[index] = strings.TrimSpace(row[index]); row[index] != "" {
				fieldCount = index + 1
			}
		}
		if t.header != nil && fieldCount > len(t.header) {
			t.err = fmt.Errorf("%s:%d: column %d: value %.80q is beyond the header's %d columns; quote values that contain the delimiter",
				t.path, t.getLine(), fieldCount, row[fieldCount-1], len(t.header))
			return false
		}
		if fieldCount > 0 {
			t.row = row
			return true
		}
	}
	return false
}

func (t *table) getLine() int {
	line, _ := t.reader.FieldPos(0)
	return line
}

// getText returns the current row's value in column, or "" if the file or the row lacks that column.
func (t *table) getText(column string) string {
	if index := slices.Index(t.header, column); index >= 0 && index < len(t.row) {
		return t.row[index]
	}
	return ""
}

// parseNumber returns the value in column, and records an error unless it is a number from minimum to maximum.
func (t *table) parseNumber(column string, minimum, maximum float64) float64 {
	value, err := strconv.ParseFloat(t.getText(column), 64)
	if err == nil && value >= minimum && value <= maximum {
		return value
	}
	t.rejectValue(column, fmt.Sprintf("a number from %s to %s", formatNumber(minimum), formatNumber(maximum)))
	return minimum
}

// rejectValue records the first error, which ends the iteration.
func (t *table) rejectValue(column, expected string) {
	if t.err == nil {
		t.err = fmt.Errorf("%s:%d: column %s: value %.80q is invalid; expected %s", t.path, t.getLine(), column, t.getText(column), expected)
	}
}

func formatNumber(value float64) string { return strconv.FormatFloat(value, 'f', -1, 64) }
