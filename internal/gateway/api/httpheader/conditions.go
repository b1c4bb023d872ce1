package httpheader

import (
	"net/http"
	"strings"
)

// Validators describe the current version of a resource (RFC 9110, section 8.8).
type Validators struct {
	// EntityTag is strong, and has no quotation marks.
	EntityTag string
	// ModifiedMs is zero for a resource without a modification date, which ignores conditions on dates.
	ModifiedMs int64
	// EarlierModifiedMs is the latest modification time of any earlier version. It may be zero if that is in an
	// earlier second than ModifiedMs.
	EarlierModifiedMs int64
	// CommittedMs is the time until which an earlier version may have been served. It may be zero if that is not in a
	// later second than ModifiedMs.
	CommittedMs int64
}

// Version is a record with validators.
type Version interface {
	GetEntityTag() string
	GetModifiedMs() int64
	GetEarlierModifiedMs() int64
	GetCommittedMs() int64
}

// GetValidators returns the validators of version.
func GetValidators(version Version) Validators {
	return Validators{version.GetEntityTag(), version.GetModifiedMs(), version.GetEarlierModifiedMs(), version.GetCommittedMs()}
}

// EvaluateConditions returns 412, 304, or 0 to proceed (RFC 9110, section 13.2.2). A method other than GET and HEAD
// answers 412 instead of 304. prefix precedes the headers' names, for the conditions on the source of a copy.
func (v Validators) EvaluateConditions(header http.Header, prefix string) int {
	if values := header[prefix+"If-Match"]; values != nil {
		if !v.matchesEntityTag(values, false) {
			return http.StatusPreconditionFailed
		}
	} else if isModified, isKnown := v.compareDate(header[prefix+"If-Unmodified-Since"]); isKnown && isModified {
		return http.StatusPreconditionFailed
	}
	if values := header[prefix+"If-None-Match"]; values != nil {
		if v.matchesEntityTag(values, true) {
			return http.StatusNotModified
		}
	} else if isModified, isKnown := v.compareDate(header[prefix+"If-Modified-Since"]); isKnown && !isModified {
		return http.StatusNotModified
	}
	return 0
}

// GetEffectiveRange returns the Range header, or "" if it is absent or repeated, or If-Range is false. Only an entity
// tag satisfies If-Range: a date is not known to be strong, because records of release 1 lack EarlierModifiedMs.
func (v Validators) GetEffectiveRange(header http.Header) string {
	ranges, conditions := header["Range"], header["If-Range"]
	if len(ranges) != 1 || len(conditions) > 1 || (len(conditions) == 1 && !v.equalsEntityTag(conditions[0])) {
		return ""
	}
	return ranges[0]
}

// compareDate reports whether the resource may differ from what a client saw with the date in values. Dates have whole
// seconds, so a date that an earlier version also had counts as modified. Any date other than Last-Modified is the
// client's own time, at which an earlier version was served unless it follows the commit.
func (v Validators) compareDate(values []string) (isModified, isKnown bool) {
	if len(values) != 1 || v.ModifiedMs == 0 {
		return false, false
	}
	date, err := http.ParseTime(values[0])
	isBeforeCommit := v.ModifiedMs/1000 != date.Unix() && max(v.ModifiedMs, v.CommittedMs)/1000 >= date.Unix()
	return isBeforeCommit || v.EarlierModifiedMs/1000 >= date.Unix(), err == nil
}

// matchesEntityTag reports whether the lines of an If-Match or If-None-Match header match. A comma between quotation
// marks does not end a list element.
func (v Validators) matchesEntityTag(values []string, allowWeak bool) bool {
	for _, value := range values {
		if value == "*" {
			return true
		}
		start, isQuoted := 0, false
		for index := range len(value) + 1 {
			if index < len(value) && (isQuoted || value[index] != ',') {
				isQuoted = isQuoted != (value[index] == '"')
				continue
			}
			candidate, isWeak := strings.CutPrefix(strings.Trim(value[start:index], " \t"), "W/")
			if (allowWeak || !isWeak) && v.equalsEntityTag(candidate) {
				return true
			}
			start = index + 1
		}
	}
	return false
}

// equalsEntityTag also accepts a tag without quotation marks, which clients of S3 send.
func (v Validators) equalsEntityTag(candidate string) bool {
	return strings.Trim(candidate, `"`) == v.EntityTag
}
