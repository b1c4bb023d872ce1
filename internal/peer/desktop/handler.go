package desktop

import (
	"crypto/subtle"
	"embed"
	"encoding/json"
	"fmt"
	"io"
	"net/http"

	"github.com/selwyn-commons/holdfast/internal/base/staticpage"
)

const maxRequestBytes = 128 << 10

//go:embed assets
var assets embed.FS

// newHandler serves the page at address. Its files hold no data, and need no token.
func newHandler(s *supervisor, address, token string, quit func()) http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /{$}", staticpage.ServeAssets(assets))
	mux.HandleFunc("GET /{name}", staticpage.ServeAssets(assets))
	mux.Handle("POST /api/", requireToken(token, (&api{supervisor: s, quit: quit}).newMux()))
	protected := http.NewCrossOriginProtection().Handler(mux)
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		staticpage.SetHeaders(writer.Header())
		// Another name is that of a web site which has pointed its DNS record at this computer.
		if request.Host != address {
			http.Error(writer, fmt.Sprintf("Host is %.100q; expected %s", request.Host, address), http.StatusMisdirectedRequest)
			return
		}
		protected.ServeHTTP(writer, request)
	})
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
