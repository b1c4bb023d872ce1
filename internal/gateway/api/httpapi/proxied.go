package httpapi

import (
	"net/http"
	"strings"
)

// IsArchivePath reports whether a request concerns files or names, so that every gateway gives it the same answer. A new link
// is excluded, because it has the address of the gateway that made it.
func IsArchivePath(request *http.Request) bool {
	if strings.HasPrefix(request.URL.EscapedPath(), bucketsPath+"/") {
		_, resource, _ := splitNamePath(request.URL)
		return resource != "links"
	}
	return request.URL.Path == bucketsPath || strings.HasPrefix(request.URL.Path, filesPath+"/")
}
