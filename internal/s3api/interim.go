package s3api

import (
	"net/http"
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
	if e.request.Proto != "HTTP/1.1" || !strings.HasPrefix(userAgent, "aws-cli/") && !strings.Contains(userAgent, "Botocore/") {
		return func() {}
	}
	var hasSent bool
	stopTimer := syncutil.StartPeriodic(interimInterval, func() {
		hasSent = true
		e.writer.WriteHeader(http.StatusContinue)
	})
	return func() {
		// After an interim response, nginx relays this connection's bytes until it closes.
		if stopTimer(); hasSent {
			e.writer.Header().Set("Connection", "close")
		}
	}
}
