package names

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// modTimeHeader is the user metadata in which rclone keeps a file's modification time, as decimal Unix seconds.
const modTimeHeader = "x-amz-meta-mtime"

// MakeAttributes returns the attributes of a file. contentType may be empty and modTime zero.
func MakeAttributes(contentType string, modTime time.Time) (attributes Attributes) {
	if contentType != "" {
		attributes.Headers = append(attributes.Headers, &wire.ObjectHeader{Name: "Content-Type", Value: []byte(contentType)})
	}
	if !modTime.IsZero() {
		sign, seconds, nanoseconds := "", modTime.Unix(), modTime.Nanosecond()
		if seconds < 0 && nanoseconds > 0 {
			sign, seconds, nanoseconds = "-", -seconds-1, 1e9-nanoseconds
		}
		attributes.Headers = append(attributes.Headers, &wire.ObjectHeader{Name: modTimeHeader, Value: fmt.Appendf(nil, "%s%d.%09d", sign, seconds, nanoseconds)})
	}
	return attributes
}

// SetHeaders adds headers to an object, or replaces those with the same names.
func SetHeaders(object *Object, headers []*wire.ObjectHeader) {
	for _, header := range headers {
		object.Headers = append(slices.DeleteFunc(object.Headers, func(other *wire.ObjectHeader) bool { return other.Name == header.Name }), header)
	}
}

// GetHeader returns a stored header of an object, or "".
func GetHeader(object *Object, name string) string {
	for _, header := range object.Headers {
		if header.Name == name {
			return string(header.Value)
		}
	}
	return ""
}

// GetContentType returns an object's stored or default content type.
func GetContentType(object *Object) string {
	return cmp.Or(GetHeader(object, "Content-Type"), "application/octet-stream")
}

// GetModTime returns the modification time that an object's uploader declared. It is zero if that is absent, invalid,
// or outside the years 1 to 9999.
func GetModTime(object *Object) time.Time {
	secondsText, fraction, _ := strings.Cut(GetHeader(object, modTimeHeader), ".")
	seconds, secondsErr := strconv.ParseInt(secondsText, 10, 48)
	nanoseconds, fractionErr := strconv.ParseUint((fraction + "000000000")[:9], 10, 32)
	offset := int64(nanoseconds)
	if strings.HasPrefix(secondsText, "-") {
		offset = -offset
	}
	modTime := time.Unix(seconds, offset).UTC()
	if secondsErr != nil || fractionErr != nil || modTime.Year() < 1 || modTime.Year() > 9999 {
		return time.Time{}
	}
	return modTime
}
