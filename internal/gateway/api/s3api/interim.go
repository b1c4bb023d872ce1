package s3api

import (
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/gateway/api/httpheader"
)

// interimInterval is just below the 60 s for which boto3 and the aws CLI wait for a byte. Proxies handle interim
// responses badly, so only a request that would soon fail without them gets any.
const interimInterval = 50 * time.Second

// rubyInterval replaces interimInterval and keepaliveInterval for the SDK for Ruby, with which Mastodon waits 5 s and never retries.
const rubyInterval = 2 * time.Second

func (e *exchange) isRubySDK() bool { return strings.HasPrefix(e.request.UserAgent(), "aws-sdk-ruby") }

// chooseInterval returns the time after which a waiting client gets a byte. usual suits every other client than the SDK for Ruby.
func (e *exchange) chooseInterval(usual time.Duration) time.Duration {
	if e.isRubySDK() {
		return rubyInterval
	}
	return usual
}

// startInterimResponses keeps a client from timing out while a response is verified or an upload is stored. The caller
// must not use the response until it has called stop.
func (e *exchange) startInterimResponses() (stop func()) {
	if !e.acceptsInterimResponses() {
		return func() {}
	}
	return syncutil.StartPeriodic(e.chooseInterval(interimInterval), e.sendInterimResponse)
}

// acceptsInterimResponses excludes other programs, because older Go clients accept only five.
func (e *exchange) acceptsInterimResponses() bool {
	userAgent := e.request.UserAgent()
	return e.request.Proto == "HTTP/1.1" && (strings.HasPrefix(userAgent, "aws-cli/") || strings.Contains(userAgent, "Botocore/") || e.isRubySDK()) &&
		!httpheader.IsProxied(e.request.Header) && e.isUnalteredRequest()
}

// sendInterimResponse uses status 100 because Python takes any other for the final one. It has the pending header, whose
// Cache-Control keeps nginx, which takes even this for the final one, from caching what follows.
func (e *exchange) sendInterimResponse() {
	e.hasSentInterim = true
	e.writer.WriteHeader(http.StatusContinue)
}

// isUnalteredRequest reports whether a signature shows that no proxy has changed what the request asks for. After an interim
// response nginx passes on the answer to its own request, from which a cache may have removed the range, or added one.
func (e *exchange) isUnalteredRequest() bool {
	// A presigned URL does not cover the headers that its client sends.
	if e.signature == nil || e.signature.isPresigned {
		return false
	}
	signed := strings.Split(e.signature.signedHeaders, ";")
	for name := range e.request.Header {
		if (name == "Range" || strings.HasPrefix(name, "If-")) && !slices.Contains(signed, strings.ToLower(name)) {
			return false
		}
	}
	return true
}
