// Package staticpage serves embedded web pages, which hold no data and call an API of their own origin.
package staticpage

import (
	"cmp"
	"io/fs"
	"net/http"
	"path"
)

// contentSecurityPolicy allows no inline code, no other origin, no form submission and no HTML parsed from strings.
const contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; media-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"

// assetTypes does not depend on the system's media types, which on Windows can be wrong for scripts.
var assetTypes = map[string]string{
	".html": "text/html; charset=utf-8", ".js": "text/javascript; charset=utf-8", ".css": "text/css; charset=utf-8", ".svg": "image/svg+xml",
}

// SetHeaders isolates a page, or a response of its own API, from other sites and from caches.
func SetHeaders(header http.Header) {
	header.Set("Content-Security-Policy", contentSecurityPolicy)
	header.Set("Cross-Origin-Opener-Policy", "same-origin")
	header.Set("Cross-Origin-Resource-Policy", "same-origin")
	header.Set("Referrer-Policy", "no-referrer")
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Cache-Control", "no-store")
}

// ServeAssets serves the file in the directory "assets" that the path value "name" selects, or index.html without one.
func ServeAssets(files fs.ReadFileFS) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		name := cmp.Or(request.PathValue("name"), "index.html")
		content, err := files.ReadFile("assets/" + name)
		if err != nil {
			http.NotFound(writer, request)
			return
		}
		writer.Header().Set("Content-Type", assetTypes[path.Ext(name)])
		_, _ = writer.Write(content) // A failure means that the client left.
	}
}
