package load

import (
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/selwyn-commons/holdfast/internal/lab/content"
	"github.com/selwyn-commons/holdfast/internal/lab/httpconn"
)

// Causes of a missed read or a failed upload. An unexpected HTTP status is reported as "status_CODE".
const (
	causeLate        = "late"
	causeTimeout     = "timeout"
	causeUnavailable = "unavailable"
	causeConnection  = "connection"
	causeOverflow    = "overflow"
	causeViolation   = "violation"
)

// Kinds of violation.
const (
	violationWrongBytes           = "wrong_bytes"
	violationTruncatedBody        = "truncated_body"
	violationWrongLength          = "wrong_length"
	violationNotFound             = "not_found"
	violationWrongAcknowledgement = "wrong_acknowledgement"
	violationServedAfterDelete    = "served_after_delete"
	violationUnreadable           = "unreadable_in_audit"
)

const queryTimeout = 5 * time.Second

// outcome is the result of a read or an upload. An empty cause means success.
type outcome struct {
	cause    string
	detail   string
	cacheHit bool
	retried  bool
}

// sendWithRetry sends r to the next gateway and, after a connection failure, once more to the one after it.
// isFinal reports whether an error is the gateway's answer rather than a connection failure.
func (g *Generator) sendWithRetry(r *request, deadline time.Time, isFinal func(*gatewayPool, error) bool) (retried bool, err error) {
	first, pools := g.requestCount.Add(1), *g.healthyPools.Load()
	if g.options.BalancesLoad {
		first = findLeastBusy(pools, first)
	}
	for attempt := range uint64(2) {
		pool, startTime := pools[(first+attempt)%uint64(len(pools))], time.Now()
		err = pool.sendRequest(r, deadline)
		if err == nil || !time.Now().Before(deadline) || (isFinal != nil && isFinal(pool, err)) {
			return attempt > 0, err
		}
		// A restart of the gateway has ended the older connections too. Closing the others would answer each failure with many dials.
		pool.closeConnectionsIdleSince(startTime)
	}
	return true, err
}

// findLeastBusy returns the index of the pool with the fewest requests in flight. Ties go to the first one from start.
func findLeastBusy(pools []*gatewayPool, start uint64) uint64 {
	count := uint64(len(pools))
	best := start % count
	for offset := range count {
		if index := (start + offset) % count; pools[index].inFlightCount.Load() < pools[best].inFlightCount.Load() {
			best = index
		}
	}
	return best
}

func classifyFailure(err error, deadline time.Time, status int, body []byte) (cause, detail string) {
	switch {
	case err != nil && !time.Now().Before(deadline):
		return causeTimeout, err.Error()
	case err != nil:
		return causeConnection, err.Error()
	case status == http.StatusServiceUnavailable:
		cause = causeUnavailable
	default:
		cause = fmt.Sprintf("status_%d", status)
	}
	return cause, fmt.Sprintf("status %d: %.300s", status, body)
}

// readFile fetches and checks one file, and records any violation.
func (g *Generator) readFile(f file, deadline time.Time) outcome {
	var (
		result    outcome
		status    int
		errorBody []byte
		violation string
	)
	r := request{method: http.MethodGet, path: g.getFilePath(f)}
	r.handleResponse = func(response *httpconn.Response) (err error) {
		if status = response.StatusCode; status != http.StatusOK {
			errorBody, err = response.ReadSmallBody()
			return err
		}
		result.cacheHit = response.IsCacheHit
		return g.verifyContent(response.Body, f)
	}
	retried, err := g.sendWithRetry(&r, deadline, func(pool *gatewayPool, err error) bool {
		// A gateway that dies cannot finish its responses; one that still serves has no reason to cut a body short.
		if status == http.StatusOK && errors.Is(err, io.ErrUnexpectedEOF) && isHealthy(pool, deadline) {
			violation = violationTruncatedBody
		}
		status = 0
		return violation != "" || errors.Is(err, content.ErrWrongBytes) || errors.Is(err, content.ErrWrongLength)
	})
	result.retried = retried
	switch {
	case errors.Is(err, content.ErrWrongBytes):
		violation = violationWrongBytes
	case errors.Is(err, content.ErrWrongLength):
		violation = violationWrongLength
	case status == http.StatusNotFound && g.isDeleted(f):
		return result
	case status == http.StatusNotFound:
		violation = violationNotFound
	}
	if violation != "" {
		g.RecordViolation(violation, fmt.Sprintf("GET %s (%d bytes)", r.path, f.size))
		result.cause = causeViolation
	} else if err != nil || status != http.StatusOK {
		result.cause, result.detail = classifyFailure(err, deadline, status, errorBody)
	}
	return result
}

// isHealthy requests /healthz on a new connection, which then joins the pool.
func isHealthy(pool *gatewayPool, deadline time.Time) bool {
	conn, err := pool.dialConnection(deadline)
	if err != nil {
		return false
	}
	var isOK bool
	return pool.sendOnConnection(conn, newHealthRequest(&isOK), deadline) == nil && isOK
}

// newHealthRequest returns a request for /healthz that sets isOK when the status is 200.
func newHealthRequest(isOK *bool) *request {
	return &request{method: http.MethodGet, path: "/healthz", handleResponse: func(response *httpconn.Response) error {
		*isOK = response.StatusCode == http.StatusOK
		_, err := response.ReadSmallBody()
		return err
	}}
}

// uploadFile stores one file, checks the acknowledgement, and records any violation.
func (g *Generator) uploadFile(f file) outcome {
	var (
		status int
		body   []byte
	)
	deadline := time.Now().Add(uploadTimeout + g.options.computeDeadline(f.size))
	retried, err := g.sendWithRetry(&request{
		method: http.MethodPut, path: g.getUploadPath(f), bodySize: f.size,
		writeBody: func(writer io.Writer) error { return g.content.writeContent(writer, f) },
		handleResponse: func(response *httpconn.Response) (err error) {
			status = response.StatusCode
			body, err = response.ReadSmallBody()
			return err
		},
	}, deadline, nil)
	result := outcome{retried: retried}
	if err != nil || (status != http.StatusOK && status != http.StatusCreated) {
		result.cause, result.detail = classifyFailure(err, deadline, status, body)
		return result
	}
	var acknowledgement struct {
		SHA256 string `json:"sha256"`
		Size   int64  `json:"size"`
	}
	if json.Unmarshal(body, &acknowledgement) != nil || acknowledgement.SHA256 != hex.EncodeToString(f.hash[:]) || acknowledgement.Size != f.size {
		result.cause, result.detail = causeViolation, fmt.Sprintf("expected sha256 %x and size %d, got %.300s", f.hash, f.size, body)
		g.RecordViolation(violationWrongAcknowledgement, result.detail)
	} else if g.options.OnAcknowledged != nil {
		g.options.OnAcknowledged(f.hash)
	}
	return result
}

// StatusError is the error of FetchJSON for an HTTP status other than 200.
type StatusError struct {
	Code int
	Body string
}

func (e *StatusError) Error() string { return fmt.Sprintf("status %d: %.300s", e.Code, e.Body) }

// exchange sends a request without a body. It returns the response's status even if its body is too large.
func (g *Generator) exchange(method, path string, deadline time.Time) (status int, body []byte, err error) {
	_, err = g.sendWithRetry(&request{method: method, path: path, handleResponse: func(response *httpconn.Response) (err error) {
		status = response.StatusCode
		body, err = response.ReadSmallBody()
		return err
	}}, deadline, nil)
	return status, body, err
}

// FetchJSON decodes a gateway's answer to GET path into value. It may be called concurrently with any method.
func (g *Generator) FetchJSON(path string, value any) error {
	status, body, err := g.exchange(http.MethodGet, path, time.Now().Add(queryTimeout))
	if err == nil && status != http.StatusOK {
		err = &StatusError{Code: status, Body: string(body)}
	}
	if err == nil {
		err = json.Unmarshal(body, value)
	}
	if err != nil {
		return fmt.Errorf("GET %s: %w", path, err)
	}
	return nil
}
