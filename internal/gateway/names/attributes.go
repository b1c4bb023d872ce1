package names

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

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
		attributes.Headers = append(attributes.Headers, &wire.ObjectHeader{Name: wire.ModTimeHeader, Value: fmt.Appendf(nil, "%s%d.%09d", sign, seconds, nanoseconds)})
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
