package desktop

import (
	"cmp"
	"crypto/subtle"
	"embed"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"path"
)

const (
	maxRequestBytes = 128 << 10
	// contentSecurityPolicy allows no inline code, no other origin, no framing and no HTML parsed from strings.
	contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
		"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"
)

//go:embed assets
var assets embed.FS

// assetTypes does not depend on the system's media types, which on Windows can be wrong for scripts.
var assetTypes = map[string]string{
	".html": "text/html; charset=utf-8", ".js": "text/javascript; charset=utf-8", ".css": "text/css; charset=utf-8", ".svg": "image/svg+xml",
}

// newHandler serves the page at address. Its files hold no data, and need no token.
func newHandler(s *supervisor, address, token string, quit func()) http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /{$}", serveAsset)
	mux.HandleFunc("GET /{name}", serveAsset)
	mux.Handle("POST /api/", requireToken(token, (&api{supervisor: s, quit: quit}).newMux()))
	protected := http.NewCrossOriginProtection().Handler(mux)
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		header := writer.Header()
		header.Set("Content-Security-Policy", contentSecurityPolicy)
		header.Set("Cross-Origin-Opener-Policy", "same-origin")
		header.Set("Cross-Origin-Resource-Policy", "same-origin")
		header.Set("Referrer-Policy", "no-referrer")
		header.Set("X-Content-Type-Options", "nosniff")
		header.Set("Cache-Control", "no-store")
		// Another name is that of a web site which has pointed its DNS record at this computer.
		if request.Host != address {
			http.Error(writer, fmt.Sprintf("Host is %.100q; expected %s", request.Host, address), http.StatusMisdirectedRequest)
			return
		}
		protected.ServeHTTP(writer, request)
	})
}

func serveAsset(writer http.ResponseWriter, request *http.Request) {
	name := cmp.Or(request.PathValue("name"), "index.html")
	content, err := assets.ReadFile("assets/" + name)
	if err != nil {
		http.NotFound(writer, request)
		return
	}
	writer.Header().Set("Content-Type", assetTypes[path.Ext(name)])
	_, _ = writer.Write(content) // A failure means that the browser left.
}

func requireToken(token string, next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if subtle.ConstantTimeCompare([]byte(request.Header.Get("Authorization")), []byte("Bearer "+token)) != 1 {
			writer.Header().Set("WWW-Authenticate", "Bearer")
			http.Error(writer, "the token is missing or wrong; start Holdfast to open this page", http.StatusUnauthorized)
			return
		}
		next.ServeHTTP(writer, request)
	})
}

// handleJSON answers with the result of action as JSON, or with status 400 and its error as text.
func handleJSON[Parameters any](action func(*http.Request, Parameters) (any, error)) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		var parameters Parameters
		var result any
		// Reading to the end lets the server notice a browser that leaves.
		body, err := io.ReadAll(http.MaxBytesReader(writer, request.Body, maxRequestBytes))
		if err == nil {
			err = json.Unmarshal(body, &parameters)
		}
		if err == nil {
			result, err = action(request, parameters)
		}
		if err != nil {
			http.Error(writer, err.Error(), http.StatusBadRequest)
			return
		}
		writer.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(writer).Encode(result) // A failure means that the browser left.
	}
}
