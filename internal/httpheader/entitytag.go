package httpheader

import "strings"

// ContainsEntityTag reports whether the lines of an If-Match or If-None-Match header match entityTag. Splitting at
// commas can break only tags that contain one, and those never equal a hash.
func ContainsEntityTag(values []string, entityTag string, compare func(candidate, entityTag string) bool) bool {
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
