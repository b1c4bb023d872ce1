package httpapi

import (
	"net/http"
	"strings"

	"github.com/selwyn-commons/holdfast/internal/httpheader"
)

// evaluatePreconditions returns 304, 412, or 0 to proceed, for a file that exists (RFC 9110, section 13.2.2).
// Files have no modification date, so conditions on dates are ignored.
func evaluatePreconditions(request *http.Request, entityTag string) int {
	if values := request.Header["If-Match"]; values != nil && !httpheader.ContainsEntityTag(values, entityTag, compareStrong) {
		return http.StatusPreconditionFailed
	}
	if httpheader.ContainsEntityTag(request.Header["If-None-Match"], entityTag, compareWeak) {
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

// getEffectiveRange returns the Range header, or "" when the method or If-Range says to ignore it.
func getEffectiveRange(request *http.Request, entityTag string) string {
	ranges, conditions := request.Header["Range"], request.Header["If-Range"]
	if request.Method != http.MethodGet || len(ranges) != 1 || (len(conditions) > 0 && conditions[0] != entityTag) {
		return ""
	}
	return ranges[0]
}
