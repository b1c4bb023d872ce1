package httpapi

import (
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/gateway/api/httpheader"
)

// changeHeaderPrefixes lists the headers, besides digests, that ask a change to check or to store something.
var changeHeaderPrefixes = []string{
	"If-", "Range", "Content-Range", "Content-Disposition", "Content-Language", "Expires", "X-Holdfast-", "X-Amz-",
}

// checkChangeHeaders refuses each header that would alter the meaning of a change, unless isHonoured accepts its name.
func checkChangeHeaders(header http.Header, isHonoured func(name string) bool) error {
	if codings := httpheader.ListContentCodings(header); codings != nil {
		return newError(http.StatusUnsupportedMediaType, "unsupported_encoding", "Content-Encoding is %.40q; expected the file's own bytes, without that header", codings[0])
	}
	for name := range header {
		hasPrefix := slices.ContainsFunc(changeHeaderPrefixes, func(prefix string) bool { return strings.HasPrefix(name, prefix) })
		// CloudFront adds X-Amz-Cf-Id to each request that it forwards.
		if (hasPrefix || httpheader.IsDigestHeader(name)) && name != "X-Amz-Cf-Id" && (isHonoured == nil || !isHonoured(name)) {
			return newRequestError("the header %.100s is not supported in this request", name)
		}
	}
	return nil
}

func isObjectPutHeader(name string) bool {
	return name == client.ModTimeHeader || httpheader.IsDigestHeader(name)
}

func isAttachmentHeader(name string) bool {
	return name == client.ModTimeHeader || name == client.SHA256Header
}

// checkRequest refuses the headers and query parameters that the operation would ignore, and returns the query.
func (o *operation) checkRequest(request *http.Request) (url.Values, error) {
	isChange := request.Method != http.MethodGet && request.Method != http.MethodHead
	if isChange {
		if err := checkChangeHeaders(request.Header, o.honoursHeader); err != nil {
			return nil, err
		}
	} else if values := request.Header["If-Match"]; values != nil && !o.hasValidators && values[0] != "*" {
		return nil, newError(http.StatusPreconditionFailed, "precondition_failed", "If-Match is false, because this resource has no ETag")
	}
	if request.URL.RawQuery == "" || o.ignoresQuery {
		return nil, nil
	}
	query, err := url.ParseQuery(request.URL.RawQuery)
	switch {
	case !isChange && request.Header["Authorization"] == nil:
		// Sites append parameters of their own to a public URL.
		maps.DeleteFunc(query, func(parameter string, _ []string) bool { return !slices.Contains(o.parameters, parameter) })
	case err != nil:
		return nil, newRequestError("the query is invalid: %v", err)
	case !isChange:
		httpheader.DeleteTrackingParameters(query)
	}
	for parameter, values := range query {
		if !slices.Contains(o.parameters, parameter) {
			return nil, newRequestError("query parameter %.100q is unknown; expected one of %q", parameter, o.parameters)
		}
		if len(values) > 1 {
			return nil, newRequestError("query parameter %s has %d values; expected one", parameter, len(values))
		}
	}
	return query, nil
}
