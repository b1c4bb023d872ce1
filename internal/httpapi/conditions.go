package httpapi

import (
	"math"
	"net/http"
	"strconv"
	"strings"
)

// evaluatePreconditions returns 304, 412, or 0 to proceed, for a file that exists (RFC 9110, section 13.2.2).
// Files have no modification date, so conditions on dates are ignored.
func evaluatePreconditions(request *http.Request, entityTag string) int {
	if values := request.Header["If-Match"]; values != nil && !containsEntityTag(values, entityTag, compareStrong) {
		return http.StatusPreconditionFailed
	}
	if containsEntityTag(request.Header["If-None-Match"], entityTag, compareWeak) {
		if request.Method == http.MethodGet || request.Method == http.MethodHead {
			return http.StatusNotModified
		}
		return http.StatusPreconditionFailed
	}
	return 0
}

func compareStrong(candidate, entityTag string) bool { return candidate == entityTag }

func compareWeak(candidate, entityTag string) bool {
	return strings.TrimPrefix(candidate, "W/") == entityTag
}

// containsEntityTag searches the lines of a header. Splitting at commas can break only tags that contain one, and
// those never equal a hash.
func containsEntityTag(values []string, entityTag string, compare func(candidate, entityTag string) bool) bool {
	for _, value := range values {
		if value == "*" {
			return true
		}
		for candidate := range strings.SplitSeq(value, ",") {
			if compare(strings.TrimSpace(candidate), entityTag) {
				return true
			}
		}
	}
	return false
}

// getEffectiveRange returns the Range header, or "" when the method or If-Range says to ignore it.
func getEffectiveRange(request *http.Request, entityTag string) string {
	ranges, conditions := request.Header["Range"], request.Header["If-Range"]
	if request.Method != http.MethodGet || len(ranges) != 1 || (len(conditions) > 0 && conditions[0] != entityTag) {
		return ""
	}
	return ranges[0]
}

type byteRange struct{ offset, length int64 }

// selectRange applies a Range header to a file of size bytes (RFC 9110, section 14). It returns 206 for exactly one
// satisfiable range and 416 for none. It returns 200 with the whole file for an invalid header or several ranges.
func selectRange(header string, size int64) (selected byteRange, status int) {
	wholeFile := byteRange{0, size}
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
		if candidate.length > 0 {
			selected = candidate
			satisfiableCount++
		}
	}
	switch {
	case satisfiableCount == 1:
		return selected, http.StatusPartialContent
	case satisfiableCount == 0 && rangeCount > 0:
		return byteRange{}, http.StatusRequestedRangeNotSatisfiable
	}
	return wholeFile, http.StatusOK
}

// A media player's open-ended range ends at the last multiple of mediaRangeAlignment within maxMediaRangeBytes, so that
// its next one covers whole cache segments.
const (
	maxMediaRangeBytes  = 2 << 20
	mediaRangeAlignment = 1 << 20
)

// selectResponseRange is selectRange, except that it shortens a browser's "bytes=N-" for a video or
// audio element, since no body starts before all of it is verified. RFC 9110, section 15.3.7, allows that, and media
// players request the rest. Download tools take the response for the whole remainder, so their ranges stay complete.
func selectResponseRange(header http.Header, rangeHeader string, size int64) (selected byteRange, status int) {
	selected, status = selectRange(rangeHeader, size)
	if status == http.StatusPartialContent && strings.HasSuffix(rangeHeader, "-") && selected.length > maxMediaRangeBytes {
		if destination := header.Get("Sec-Fetch-Dest"); destination == "video" || destination == "audio" {
			selected.length = maxMediaRangeBytes - selected.offset%mediaRangeAlignment
		}
	}
	return selected, status
}

// parseRange clamps one range to the file. The length of an unsatisfiable range is not positive.
func parseRange(specifier string, size int64) (result byteRange, isValid bool) {
	firstText, lastText, hasDash := strings.Cut(specifier, "-")
	first, hasFirst := parsePosition(firstText)
	last, hasLast := parsePosition(lastText)
	switch {
	case firstText == "" && hasLast:
		// A suffix of an empty file is satisfiable, but Content-Range cannot express it, so the header is ignored.
		length := min(last, size)
		return byteRange{size - length, length}, size > 0 || last == 0
	case hasFirst && hasDash && lastText == "":
		return byteRange{first, size - first}, true
	case hasFirst && hasLast && first <= last:
		return byteRange{first, min(last, size-1) + 1 - first}, true
	}
	return byteRange{}, false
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
