package s3api

import (
	"cmp"
	"slices"
	"strings"
	"unicode"

	"github.com/selwyn-commons/holdfast/internal/gateway/names"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// Clients move an object by a copy, and then delete the source. A move onto the same key therefore destroys the object
// unless its copy is refused.

func newSelfCopyError(name names.Name) error {
	return newError(codeInvalidRequest, "%v would be copied onto itself, which would let a move delete it; "+
		"to replace its content type or metadata, send one CopyObject with the directive REPLACE, as aws s3api copy-object does at any size", name)
}

// mayMoveOntoSource reports whether a client's copy with the directive REPLACE can be the first step of a move onto the same key.
// Others, such as rclone's touch, send the stored headers again, and fail if that is refused.
func mayMoveOntoSource(userAgent string) bool { return strings.HasPrefix(userAgent, "aws-cli/") }

// hasNewHeader reports whether the headers of a multipart upload have a value that a response for object lacks. A move
// may send fewer headers than the object has, so an omitted one shows no wish to remove it.
func hasNewHeader(headers []*wire.ObjectHeader, object *names.Object, userAgent string) bool {
	return slices.ContainsFunc(headers, func(header *wire.ObjectHeader) bool {
		current := names.GetHeader(object, header.Name)
		if header.Name == "Content-Type" {
			// Version 1 of the aws CLI guesses the type from the key, in a move too.
			if current = cmp.Or(current, defaultTypeValue[0]); strings.HasPrefix(userAgent, "aws-cli/1.") {
				return false
			}
		}
		return !mayBeReencoded(header.Name, current) && !slices.Equal(strings.Fields(string(header.Value)), strings.Fields(current))
	})
}

// mayBeReencoded reports whether a client may send a value back in other bytes than it read. Clients parse dates, and
// convert non-ASCII bytes, percent escapes and the encoded words of RFC 2047.
func mayBeReencoded(name, value string) bool {
	return (name == "Expires" && value != "") || strings.Contains(value, "=?") ||
		strings.ContainsFunc(value, func(character rune) bool { return character == '%' || character > unicode.MaxASCII })
}

// isSelfCopy reports whether parts would replace their source with itself.
func isSelfCopy(parts []*names.Object) bool {
	return names.IsWholeFile(parts) && !slices.ContainsFunc(parts, func(part *names.Object) bool { return !part.IsSelfCopy })
}
