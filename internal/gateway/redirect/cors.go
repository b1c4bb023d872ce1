package redirect

import (
	"maps"
	"net/http"
	"slices"
	"strings"
)

const allowOriginHeader = "Access-Control-Allow-Origin"

func allowOrigin(header http.Header, origin string) {
	header.Set(allowOriginHeader, origin)
	header.Set("Access-Control-Allow-Credentials", "true")
}

// servePreflight allows every read, because the response to the read itself has the decision.
func servePreflight(writer http.ResponseWriter, request *http.Request) {
	header := writer.Header()
	allowOrigin(header, request.Header.Get("Origin"))
	header["Access-Control-Allow-Headers"] = request.Header["Access-Control-Request-Headers"]
	writer.WriteHeader(http.StatusNoContent)
}

// corsWriter lets a script read as much of a response as it could have without the redirect.
type corsWriter struct {
	http.ResponseWriter
	// origin is that of the redirected request, which is "null" unless the original one was to the page's own origin.
	origin        string
	wasSameOrigin bool
}

// Unwrap is called by http.ResponseController.
func (w *corsWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

// WriteHeader implements http.ResponseWriter. Both endpoints call it for every response.
func (w *corsWriter) WriteHeader(status int) {
	switch header := w.Header(); {
	case w.wasSameOrigin:
		// A wildcard would not apply to a request with credentials.
		header.Set("Access-Control-Expose-Headers", strings.Join(slices.Sorted(maps.Keys(header)), ", "))
		allowOrigin(header, w.origin)
	case header[allowOriginHeader] != nil && header.Get(allowOriginHeader) != "*":
		header.Set(allowOriginHeader, w.origin)
	}
	w.ResponseWriter.WriteHeader(status)
}
