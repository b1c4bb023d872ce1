// Package httpheader parses and evaluates ranges, preconditions and digests, for the HTTP API and the S3 endpoint.
// It does no I/O and has no shared state.
package httpheader

import (
	"fmt"
	"math"
	"net/http"
	"strconv"
	"strings"
)

// Range is a part of a file.
type Range struct{ Offset, Length int64 }

// FormatContentRange returns the Content-Range of a response with status 206, for a file of size bytes.
func (r Range) FormatContentRange(size int64) string {
	return fmt.Sprintf("bytes %d-%d/%d", r.Offset, r.Offset+r.Length-1, size)
}

// FormatUnsatisfiedRange returns the Content-Range of a response with status 416, for a file of size bytes.
func FormatUnsatisfiedRange(size int64) string { return fmt.Sprintf("bytes */%d", size) }

// SelectRange applies a Range header to a file of size bytes (RFC 9110, section 14). It returns 206 for exactly one
// satisfiable range and 416 for none. It returns 200 with the whole file for an invalid header or several ranges.
func SelectRange(header string, size int64) (selected Range, status int) {
	wholeFile := Range{0, size}
	unit, specifiers, _ := strings.Cut(header, "=")
	if !strings.EqualFold(unit, "bytes") {
		return wholeFile, http.StatusOK
	}
	rangeCount, satisfiableCount := 0, 0
	for specifier := range strings.SplitSeq(specifiers, ",") {
		if specifier = strings.Trim(specifier, " \t"); specifier == "" {
			continue
		}
		candidate, isValid := parseRange(specifier, size)
		if !isValid {
			return wholeFile, http.StatusOK
		}
		rangeCount++
		if candidate.Length > 0 {
			selected = candidate
			satisfiableCount++
		}
	}
	switch {
	case satisfiableCount == 1:
		return selected, http.StatusPartialContent
	case satisfiableCount == 0 && rangeCount > 0:
		return Range{}, http.StatusRequestedRangeNotSatisfiable
	}
	return wholeFile, http.StatusOK
}

// parseRange clamps one range to the file. The length of an unsatisfiable range is not positive.
func parseRange(specifier string, size int64) (result Range, isValid bool) {
	firstText, lastText, hasDash := strings.Cut(specifier, "-")
	first, hasFirst := parsePosition(firstText)
	last, hasLast := parsePosition(lastText)
	switch {
	case firstText == "" && hasLast:
		// A suffix of an empty file is satisfiable, but Content-Range cannot express it, so the header is ignored.
		length := min(last, size)
		return Range{size - length, length}, size > 0 || last == 0
	case hasFirst && hasDash && lastText == "":
		return Range{first, size - first}, true
	case hasFirst && hasLast && first <= last:
		return Range{first, min(last, size-1) + 1 - first}, true
	}
	return Range{}, false
}

// parsePosition parses decimal digits, saturating on overflow.
func parsePosition(text string) (int64, bool) {
	if text == "" || strings.Trim(text, "0123456789") != "" {
		return 0, false
	}
	position, err := strconv.ParseInt(text, 10, 64)
	if err != nil {
		return math.MaxInt64, true
	}
	return position, true
}
