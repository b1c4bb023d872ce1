package s3api

import (
	"slices"

	"github.com/selwyn-commons/holdfast/internal/names"
	"github.com/selwyn-commons/holdfast/internal/wire"
)

// Clients move an object by a copy, and then delete the source. A move onto the same key therefore destroys the object
// unless its copy is refused.

func newSelfCopyError(name names.Name) error {
	return newError(codeInvalidRequest, "%v would be copied onto itself, which would let a move delete it; "+
		"to replace its content type or metadata, use CopyObject with x-amz-metadata-directive: REPLACE", name)
}

// hasNewHeader reports whether the headers of a multipart upload have a value that object lacks. A move sends fewer
// headers than the object has, and a Content-Type that it guessed from the key, so neither shows a wish to change them.
func hasNewHeader(headers []*wire.ObjectHeader, object *names.Object) bool {
	return slices.ContainsFunc(headers, func(header *wire.ObjectHeader) bool {
		return header.Name != "Content-Type" && string(header.Value) != names.GetHeader(object, header.Name)
	})
}

// isSelfCopy reports whether parts would replace their source with itself.
func isSelfCopy(parts []*names.Object) bool {
	return names.IsWholeFile(parts) && !slices.ContainsFunc(parts, func(part *names.Object) bool { return !part.IsSelfCopy })
}
