package cors

import (
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"golang.org/x/net/http/httpguts"
	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	maxRules = 100
	// maxRuleBytes bounds the stored rules of a bucket. Every gateway keeps those of all buckets.
	maxRuleBytes = 16 << 10
	// maxRequestedHeaders bounds the work of a preflight, which anyone can send.
	maxRequestedHeaders = 100
	// preflightLifetimeS is how long a browser keeps the preflights of NewRule, and so how long it sends requests after the rule's removal.
	preflightLifetimeS = 600
)

var methods = []string{http.MethodGet, http.MethodHead, http.MethodPut, http.MethodPost, http.MethodDelete}

// ValidateRules checks the rules of one bucket.
func ValidateRules(rules []*wire.CorsRule) error {
	if size := proto.Size(&wire.BucketSettings{CorsRules: rules}); len(rules) > maxRules || size > maxRuleBytes {
		return fmt.Errorf("the %d CORS rules have %d bytes; the limits are %d rules and %d bytes", len(rules), size, maxRules, maxRuleBytes)
	}
	for index, rule := range rules {
		if err := validateRule(rule); err != nil {
			return fmt.Errorf("CORS rule %d: %w", index+1, err)
		}
	}
	return nil
}

func validateRule(rule *wire.CorsRule) error {
	if len(rule.AllowedOrigins) == 0 || len(rule.AllowedMethods) == 0 {
		return fmt.Errorf("it has %d origins and %d methods; expected at least one of each", len(rule.AllowedOrigins), len(rule.AllowedMethods))
	}
	for _, method := range rule.AllowedMethods {
		if !slices.Contains(methods, method) {
			return fmt.Errorf("a method is %.40q; expected one of %s", method, strings.Join(methods, ", "))
		}
	}
	for _, pattern := range slices.Concat(rule.AllowedOrigins, rule.AllowedHeaders) {
		if strings.Count(pattern, "*") > 1 {
			return fmt.Errorf("%.200q has several wildcards; the limit is one", pattern)
		}
	}
	for _, name := range slices.Concat(rule.AllowedHeaders, rule.ExposedHeaders) {
		if !httpguts.ValidHeaderFieldName(name) {
			return fmt.Errorf("%.200q is no header name", name)
		}
	}
	return nil
}

// NewRule returns a rule that lets pages of origins send every request, and read every header. An origin is "*" or the
// URL of a site, whose host may have one "*".
func NewRule(origins []string) (*wire.CorsRule, error) {
	rule := &wire.CorsRule{AllowedMethods: methods, AllowedHeaders: []string{"*"}, ExposedHeaders: []string{"ETag", "*"}, MaxAgeS: new(uint32(preflightLifetimeS))}
	for _, text := range origins {
		origin := strings.ToLower(strings.TrimSpace(text))
		if origin != "*" {
			site, err := url.Parse(origin)
			if err != nil || site.Scheme == "" || site.Host == "" || strings.TrimSuffix(origin, "/") != site.Scheme+"://"+site.Host || !httpguts.ValidHostHeader(site.Host) {
				return nil, fmt.Errorf("an origin is %.200q; expected *, or an ASCII URL without a path, such as https://www.example.org", text)
			}
			// A browser omits the default port.
			origin = site.Scheme + "://" + strings.TrimSuffix(site.Host, map[string]string{"http": ":80", "https": ":443"}[site.Scheme])
		}
		rule.AllowedOrigins = append(rule.AllowedOrigins, origin)
	}
	return rule, ValidateRules([]*wire.CorsRule{rule})
}

// ListOrigins returns the origins of all rules, in ascending order.
func ListOrigins(rules []*wire.CorsRule) (origins []string) {
	for _, rule := range rules {
		origins = append(origins, rule.AllowedOrigins...)
	}
	slices.Sort(origins)
	return slices.Compact(origins)
}
