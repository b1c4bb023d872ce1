// Package cors applies a bucket's CORS rules to the requests of both endpoints, as S3 defines those rules.
//
// A rule grants no access to data. It only lets a page of another origin send a request that has its own signature or
// token, and read the response.
package cors

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/selwyn-commons/holdfast/internal/gateway/api/httpheader"
	"github.com/selwyn-commons/holdfast/internal/gateway/names"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	requestMethodHeader  = "Access-Control-Request-Method"
	requestHeadersHeader = "Access-Control-Request-Headers"
)

// varyValue is shared by all responses, and never modified.
var varyValue = []string{"Origin"}

// AllowOrigin sets the CORS headers of a response about name. For an OPTIONS request, preflightStatus is the status of the
// answer, or zero if the preflight is refused. Only that method and a request with an Origin need the catalog.
func AllowOrigin(ctx context.Context, store *names.Store, request *http.Request, header http.Header, name names.Name) (preflightStatus int, err error) {
	// A browser would otherwise answer a script's request with the response that it cached for an image.
	header["Vary"] = varyValue
	isPreflight := request.Method == http.MethodOptions
	if name.Bucket == "" || !isPreflight && request.Header["Origin"] == nil {
		return 0, nil
	}
	rules, isPublic, err := store.FindCORSRules(ctx, name)
	if err != nil {
		return 0, err
	}
	if applyRules(rules, request, header) {
		return http.StatusOK, nil
	}
	if method := getMethod(request); !isPublic || name.Key == "" || method != "" && method != http.MethodGet && method != http.MethodHead {
		return 0, nil
	}
	if httpheader.AllowCrossOriginRead(header); isPreflight {
		httpheader.SetPreflightHeaders(header)
	}
	return http.StatusNoContent, nil
}

// DescribeRefusal explains a refused preflight. It does not depend on whether the bucket exists.
func DescribeRefusal(request *http.Request, bucket string) string {
	return fmt.Sprintf("no CORS rule of bucket %.100q allows the origin %.200q to send %.20q with the headers %.200q; add one with holdfast bucket set --cors-origin",
		bucket, request.Header.Get("Origin"), getMethod(request), strings.Join(listRequestedHeaders(request), ", "))
}

// getMethod returns the method of the request that a preflight announces, or else the request's own.
func getMethod(request *http.Request) string {
	if request.Method == http.MethodOptions {
		return request.Header.Get(requestMethodHeader)
	}
	return request.Method
}

func listRequestedHeaders(request *http.Request) []string {
	if request.Method != http.MethodOptions {
		return nil
	}
	return strings.FieldsFunc(strings.Join(request.Header[requestHeadersHeader], ","), func(character rune) bool { return strings.ContainsRune(", \t", character) })
}

// matchesAny ignores case. Each pattern has at most one "*", which matches any text.
func matchesAny(patterns []string, text string) bool {
	text = strings.ToLower(text)
	return slices.ContainsFunc(patterns, func(pattern string) bool {
		prefix, suffix, hasWildcard := strings.Cut(strings.ToLower(pattern), "*")
		rest, hasPrefix := strings.CutPrefix(text, prefix)
		return hasPrefix && strings.HasSuffix(rest, suffix) && (hasWildcard || rest == "")
	})
}

// applyRules sets the headers of the first rule that matches request, and reports whether there is one.
func applyRules(rules []*wire.CorsRule, request *http.Request, header http.Header) bool {
	origin, method, requested := request.Header.Get("Origin"), getMethod(request), listRequestedHeaders(request)
	if origin == "" || len(requested) > maxRequestedHeaders {
		return false
	}
	index := slices.IndexFunc(rules, func(rule *wire.CorsRule) bool {
		return slices.Contains(rule.AllowedMethods, method) && matchesAny(rule.AllowedOrigins, origin) &&
			!slices.ContainsFunc(requested, func(name string) bool { return !matchesAny(rule.AllowedHeaders, name) })
	})
	if index < 0 {
		return false
	}
	rule := rules[index]
	if slices.Contains(rule.AllowedOrigins, "*") {
		origin = "*"
	}
	for name, values := range map[string][]string{
		"Access-Control-Allow-Origin": {origin}, "Access-Control-Allow-Methods": rule.AllowedMethods,
		"Access-Control-Allow-Headers": requested, "Access-Control-Expose-Headers": rule.ExposedHeaders,
	} {
		if len(values) > 0 {
			header.Set(name, strings.Join(values, ", "))
		}
	}
	if rule.MaxAgeS != nil {
		header.Set("Access-Control-Max-Age", strconv.FormatUint(uint64(*rule.MaxAgeS), 10))
	}
	return true
}
