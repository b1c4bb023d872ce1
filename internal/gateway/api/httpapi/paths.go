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

// IsFileRead reports whether a GET or HEAD request asks for one file or object. That includes its metadata, with which clients begin a download.
func IsFileRead(request *http.Request) bool {
	if rest, isFilePath := strings.CutPrefix(request.URL.Path, filesPath+"/"); isFilePath {
		return !strings.Contains(rest, "/")
	}
	_, resource, _ := splitNamePath(request.URL)
	return strings.HasPrefix(request.URL.Path, bucketsPath+"/") && (resource == "objects" || resource == "metadata")
}
