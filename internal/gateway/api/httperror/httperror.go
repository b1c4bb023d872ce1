// Package httperror keeps the servers' addresses and paths out of error responses, for the HTTP API and the S3
// endpoint. The gateway's log has the whole error, under the request's ID.
package httperror

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"log/slog"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/selwyn-commons/holdfast/internal/gateway/admission"
)

// ErrNoConnections is the refusal of a request that would hold one of a server's last connections.
const ErrNoConnections admission.Refusal = "gateway overloaded: running requests hold too many of its connections"

// maxLogsPerSecond keeps an outage from writing a line for every request.
const maxLogsPerSecond = 10

// internalPattern matches a path, an IP address, a host with a port, and the start of a network or TLS error.
var internalPattern = sync.OnceValue(func() *regexp.Regexp {
	return regexp.MustCompile(`[/\\]|\d+\.\d+\.\d+\.\d+|\S:[\d:]|::|\b(dial|read|write) (tcp|udp)|^lookup \S+( on |$)|^(tls|x509)$`)
})

// NewRequestID returns 16 random hexadecimal digits.
func NewRequestID() string {
	var text [16]byte
	hex.Encode(text[:], binary.BigEndian.AppendUint64(make([]byte, 0, 8), rand.Uint64()))
	return string(text[:])
}

// Redactor is safe for concurrent use. Its zero value is ready.
type Redactor struct {
	mutex sync.Mutex
	// logCount lines were logged in the Unix time logSecond.
	logSecond int64
	logCount  int
}

// RedactError returns the message of a failed transfer or an unavailable service, without the first cause that names an
// address or a path and the causes after it. A client without a credential of its own gets no cause at all.
func (r *Redactor) RedactError(logger *slog.Logger, requestID string, err error, hasCredential bool) string {
	// A refusal has nothing to hide, and must cost little.
	if refusal, ok := errors.AsType[admission.Refusal](err); ok {
		return refusal.Error()
	}
	causes := strings.Split(err.Error(), ": ")
	count := slices.IndexFunc(causes, internalPattern().MatchString)
	if !hasCredential && count != 0 && len(causes) > 1 {
		count = 1
	}
	if count < 0 {
		return err.Error()
	}
	if r.admitLog(time.Now().Unix()) {
		logger.Warn("request failed", "request_id", requestID, "error", err)
	}
	return strings.Join(append(causes[:count], "see the gateway's log"), ": ")
}

func (r *Redactor) admitLog(second int64) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if second != r.logSecond {
		r.logSecond, r.logCount = second, 0
	}
	r.logCount++
	return r.logCount <= maxLogsPerSecond
}
