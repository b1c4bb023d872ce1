// Package redirect sends browsers to the gateway that has their file in its cache, which saves the hop between gateways.
//
// The location is that gateway's public URL with a ticket, which is the original request in encrypted form. The gateway
// serves the request as if it had received it directly.
//
// Invariants:
//   - A ticket decides nothing. Every check of the credential, the name and the file runs again when it is used.
//   - A ticket reveals no credential, and permits only the one read.
//   - A request with a ticket is not redirected, so there is no loop.
//   - A gateway is a location only if it has just offered that itself.
//
// All exported types are safe for concurrent use.
package redirect

import (
	"context"
	"errors"
	"net/http"
	"strings"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
)

// maxTicketBytes lets a Location header fit in the 4 KiB that nginx allows for all headers.
const maxTicketBytes = 2 << 10

// Error is the result of a read that another gateway has offered to serve.
type Error struct{ PublicURL string }

func (e *Error) Error() string { return "the read is redirected to " + e.PublicURL }

// permission is the context value of a request that may be redirected.
type permission struct {
	key    crypt.Key
	ticket ticket
}

type permissionKey struct{}

// GetProfile returns the profile of the endpoint that has received the read of ctx, or "" if it must not be redirected.
// A profile is a text that is equal for two endpoints only if they give each request the same answer.
func GetProfile(ctx context.Context) string {
	if permitted, ok := ctx.Value(permissionKey{}).(*permission); ok {
		return permitted.ticket.Profile
	}
	return ""
}

// isRedirectable reports whether a request is a browser's, and its page cannot tell a redirect from a direct answer. Only
// browsers send Sec-Fetch-Dest.
//
// Players and downloads would stay with the location after its gateway has stopped, and a navigation would show it.
func isRedirectable(request *http.Request) bool {
	header := request.Header
	destination, mode, authorization := header.Get("Sec-Fetch-Dest"), header.Get("Sec-Fetch-Mode"), header.Get("Authorization")
	switch {
	case request.Method != http.MethodGet || header["Range"] != nil:
		return false
	case header[client.PathHeader] != nil:
		// The file browser sends this header, and its Content-Security-Policy allows no other origin.
		return false
	case authorization != "" && !strings.HasPrefix(authorization, "Bearer "):
		// The other headers of an S3 signature would need a second preflight.
		return false
	case mode == "no-cors":
		// A page may read the pixels of an image from its own origin, but not after a redirect to another.
		return destination == "image" && header.Get("Sec-Fetch-Site") != "same-origin"
	}
	return mode == "cors" && (destination == "image" || destination == "empty")
}

// TryWrite answers with a redirect if err is an *Error, and reports whether it is. It keeps the CORS headers that are set.
func TryWrite(ctx context.Context, writer http.ResponseWriter, err error) bool {
	offered, isOffered := errors.AsType[*Error](err)
	if !isOffered {
		return false
	}
	permitted, isPermitted := ctx.Value(permissionKey{}).(*permission)
	if !isPermitted {
		return false
	}
	header := writer.Header()
	header.Set("Location", offered.PublicURL+pathPrefix+permitted.ticket.seal(permitted.key))
	// The next request must ask again, because the location's gateway may have stopped.
	header.Set("Cache-Control", "no-store")
	header.Set("Content-Length", "0")
	writer.WriteHeader(http.StatusTemporaryRedirect)
	return true
}
