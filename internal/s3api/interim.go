package s3api

import (
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/selwyn-commons/holdfast/internal/syncutil"
)

const interimInterval = 3 * time.Second

// startInterimResponses keeps boto3 and the aws CLI, which wait 60 s for a byte, from timing out while a response is
// verified or an upload is stored. The caller must not use the response until it has called stop.
//
// The status is 100 because Python takes any other for the final one. Other clients get none: older Go clients accept
// only five, and nginx passes them on correctly only over HTTP/1.1.
func (e *exchange) startInterimResponses() (stop func()) {
	userAgent := e.request.UserAgent()
	if e.request.Proto != "HTTP/1.1" || !strings.HasPrefix(userAgent, "aws-cli/") && !strings.Contains(userAgent, "Botocore/") || !e.isUnalteredRequest() {
		return func() {}
	}
	return syncutil.StartPeriodic(interimInterval, func() {
		e.hasSentInterim = true
		e.writer.WriteHeader(http.StatusContinue)
	})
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
