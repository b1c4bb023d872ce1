package s3api

import "net/http"

// IsAnonymousListing reports whether a request reads a bucket itself, without a signature or a query. This API refuses every
// such request, so another handler may answer one.
func (h *Handler) IsAnonymousListing(request *http.Request) bool {
	name, _ := h.splitAddress(request)
	return (request.Method == http.MethodGet || request.Method == http.MethodHead) && name.Key == "" &&
		request.URL.RawQuery == "" && request.Header["Authorization"] == nil
}
