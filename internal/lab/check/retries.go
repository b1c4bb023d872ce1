package check

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptrace"
	"slices"
	"sync/atomic"
	"time"
)

// attemptTimeout is how long a client waits for one gateway before it repeats a change at the next.
const attemptTimeout = 500 * time.Millisecond

// attempt is one sending of a change that has an idempotency key.
type attempt struct {
	gatewayIndex int
	start, end   Time
	status       int
	// settledAt is the end of another attempt that succeeded, or zero.
	settledAt Time
}

// retriedChange is a put or a delete of a file or a name.
type retriedChange struct {
	method, path string
	body         []byte
	record       func(attempt)
}

func (w *Workload) sendAttempt(change retriedChange, idempotencyKey string, gatewayIndex int) attempt {
	ctx, cancel := context.WithTimeout(context.Background(), requestTimeout)
	defer cancel()
	// The transport repeats a request that has an idempotency key, so a dial error does not show that none was sent.
	var hasConnected atomic.Bool
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { hasConnected.Store(true) }})
	sent := attempt{gatewayIndex: gatewayIndex, start: getTime()}
	header := http.Header{"Authorization": {"Bearer " + w.options.Token}, "Idempotency-Key": {idempotencyKey}}
	response, _, err := w.sendWithHeader(ctx, header, change.method, w.options.Gateways[gatewayIndex]+change.path, change.body) //nolint:bodyclose // sendWithHeader closes it.
	if sent.end = getTime(); err == nil {
		sent.status = response.StatusCode
	} else if !hasConnected.Load() {
		sent.status = statusNotSent
		return sent
	}
	w.operationCount.Add(1)
	return sent
}

// retryChange sends a change to a gateway, and to the next one after a failure or attemptTimeout. After the first success it
// calls writeAgain. The other attempt keeps its connection, as behind a proxy, so only the idempotency key makes it harmless.
// If the first attempt succeeds in time, the second is sent after writeAgain. It returns once both attempts have ended.
func (w *Workload) retryChange(random *rand.Rand, change retriedChange, gatewayIndex int, writeAgain func(gatewayIndex int)) {
	idempotencyKey, start := fmt.Sprintf("%016x", random.Uint64()), getTime()
	results, sentCount := make(chan attempt, 2), 0
	sendNext := func() {
		if sentCount < cap(results) {
			target := (gatewayIndex + sentCount) % len(w.options.Gateways)
			sentCount++
			go func() { results <- w.sendAttempt(change, idempotencyKey, target) }()
		}
	}
	var others []attempt
	var settledAt Time
	sendNext()
	for endedCount := 0; endedCount < sentCount; sendNext() {
		select {
		case <-time.After(attemptTimeout):
		case ended := <-results:
			if endedCount++; settledAt != 0 || !isSuccess(ended.status) {
				others = append(others, ended)
				continue
			}
			// Either attempt may have been the one that applied.
			ended.start, settledAt = start, ended.end
			change.record(ended)
			writeAgain(ended.gatewayIndex)
		}
	}
	for _, other := range others {
		if other.status == statusNotSent {
			continue
		}
		if other.settledAt = settledAt; settledAt != 0 {
			other.start, other.status = start, statusNoAnswer
		}
		change.record(other)
	}
}

func (w *Workload) newFileChange(method Method, target *file) retriedChange {
	change := retriedChange{method: http.MethodDelete, path: "/v1/files/" + target.sha256}
	if method == MethodPut {
		change = retriedChange{method: http.MethodPut, path: "/v1/files", body: target.content}
	}
	change.record = func(a attempt) {
		operation := Operation{File: target.key, Method: method, Gateway: w.gatewayNames[a.gatewayIndex], Start: a.start, End: a.end, Status: a.status, SettledAt: a.settledAt}
		w.recorder.record(func(h *History) { h.Operations = append(h.Operations, operation) })
	}
	return change
}

// retryFileChange follows a retried put of a new file with its delete, or a retried delete with a put, and then reads the file.
func (w *Workload) retryFileChange(random *rand.Rand, gatewayIndex int) int {
	target, retried, later := w.createFile(), MethodPut, MethodDelete
	if random.IntN(2) == 0 {
		// The upload uses the other gateway, so that the delete can be the first request to meet a fault of this one.
		if status := w.sendFileRequest(request{method: MethodPut, file: target, gatewayIndex: (gatewayIndex + 1) % len(w.options.Gateways)}); !isSuccess(status) {
			return status
		}
		retried, later = later, retried
	}
	w.retryChange(random, w.newFileChange(retried, target), gatewayIndex, func(answeringIndex int) {
		w.sendFileRequest(request{method: later, file: target, gatewayIndex: answeringIndex})
	})
	return w.sendFileRequest(request{method: MethodGet, file: target, gatewayIndex: gatewayIndex})
}

// retryNameChange follows a retried put or delete of a key with another put, and then reads the key.
func (w *Workload) retryNameChange(random *rand.Rand, gatewayIndex int, keyIndex int64) int {
	operation := NameOperation{Key: w.formatKey(keyIndex), Method: MethodDelete}
	change := retriedChange{method: http.MethodDelete, path: "/v1/buckets/" + w.getBucketName() + "/objects/" + operation.Key}
	if random.IntN(2) == 0 {
		operation.Method, operation.Value = MethodPut, w.drawUniqueValue(random)
		change.method, change.body = http.MethodPut, []byte(operation.Value)
		w.valuesByEntityTag.Store(computeEntityTag(change.body), operation.Value)
	}
	change.record = func(a attempt) {
		operation.Start, operation.End, operation.Status, operation.SettledAt = a.start, a.end, a.status, a.settledAt
		w.recordNameOperation(operation)
	}
	w.retryChange(random, change, gatewayIndex, func(answeringIndex int) {
		w.sendNameOperation(NameOperation{Method: MethodPut, Value: w.drawUniqueValue(random)}, keyIndex, answeringIndex)
	})
	return w.sendNameOperation(NameOperation{Method: MethodGet}, keyIndex, gatewayIndex)
}

func (w *Workload) retryAnyChange(random *rand.Rand, gatewayIndex int) int {
	if keyCount := w.keyCount.Load(); keyCount > 0 && random.IntN(2) == 0 {
		// Few other writes reach an older key, so none conceals a late change.
		return w.retryNameChange(random, gatewayIndex, random.Int64N(keyCount))
	}
	return w.retryFileChange(random, gatewayIndex)
}

// removeSettledAttempts removes the attempts that must have no effect, because another with their idempotency key succeeded.
func (v *verifier) removeSettledAttempts(history *History) {
	isSettled := func(end, settledAt Time) bool {
		if settledAt == 0 {
			return false
		}
		if end > settledAt {
			v.report.Paths["attempts that ended after another with their idempotency key had succeeded"]++
		}
		return true
	}
	history.Operations = slices.DeleteFunc(history.Operations, func(o Operation) bool { return isSettled(o.End, o.SettledAt) })
	history.NameOperations = slices.DeleteFunc(history.NameOperations, func(o NameOperation) bool { return isSettled(o.End, o.SettledAt) })
}
