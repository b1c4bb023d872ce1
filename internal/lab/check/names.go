package check

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
)

// Writes go to the newest writtenKeyCount keys, and a key is added every contendedFileLifetime. That bounds the changes
// with an unknown outcome of each key, any of which can explain a later read.
const writtenKeyCount = 6

// The first longLivedKeyCount keys are also read and overwritten for the whole run, each by its own workers. Overwrites
// are rare, so a gateway nearly always has these keys cached when it is cut off.
const longLivedKeyCount = 4

// NameOperation is one request for a named object, and its answer.
type NameOperation struct {
	Key string
	// Gateway is empty for requests that may go to several.
	Gateway    string
	Method     Method
	Start, End Time
	Status     int
	// Value is the content that was written or read. It is empty for a delete and for an absent object.
	Value string
	// File is the content of a put.
	File    FileKey
	IsAudit bool
	// IsMultipart marks a put that is the completion of a multipart upload.
	IsMultipart bool
	// SettledAt is as in Operation.
	SettledAt Time
}

func (o NameOperation) isRead() bool { return o.Method >= MethodGet }

func (o NameOperation) describeMethod() string {
	if o.IsMultipart {
		return "completion"
	}
	return o.Method.String()
}

func (o NameOperation) isAnswered() bool {
	return isSuccess(o.Status) || o.Status == http.StatusNotFound
}

func (w *Workload) getBucketName() string { return fmt.Sprint("check-", w.options.Seed) }

func (w *Workload) getBucketURL(gatewayIndex int) string {
	return w.options.Gateways[gatewayIndex] + "/v1/buckets/" + w.getBucketName()
}

// formatKey returns keys that sort by index.
func (w *Workload) formatKey(keyIndex int64) string {
	return fmt.Sprintf("%d-%08d", w.options.Seed, keyIndex)
}

func (w *Workload) drawUniqueValue(random *rand.Rand) string {
	return fmt.Sprintf("%d-%016x", w.options.Seed, random.Uint64())
}

func (w *Workload) recordNameOperation(operation NameOperation) {
	if operation.Method == MethodPut {
		content := []byte(operation.Value)
		if rest, ok := strings.CutPrefix(operation.Value, largeValuePrefix); ok {
			content = slices.Concat(w.largePart, []byte(rest))
		}
		operation.File = getFileKey(w.options.Key.ComputeFileID(sha256.Sum256(content)))
	}
	w.recorder.record(func(h *History) { h.NameOperations = append(h.NameOperations, operation) })
}

// createBucket retries until the bucket exists or ctx ends.
func (w *Workload) createBucket(ctx context.Context) {
	for index := 0; ctx.Err() == nil; index++ {
		response, _, err := w.sendHTTPRequest(http.MethodPut, w.getBucketURL(index%len(w.options.Gateways)), "", nil) //nolint:bodyclose // sendHTTPRequest closes it.
		if err == nil && (isSuccess(response.StatusCode) || response.StatusCode == http.StatusConflict) {
			w.keyCount.Store(writtenKeyCount)
			return
		}
		syncutil.Sleep(ctx, retryDelay)
	}
}

func (w *Workload) sendNameRequest(random *rand.Rand, gatewayIndex int) int {
	keyCount := w.keyCount.Load()
	if keyCount == 0 {
		return statusNotSent
	}
	keyIndex, operation := keyCount-1-random.Int64N(writtenKeyCount), NameOperation{Method: MethodGet}
	switch draw := random.IntN(100); {
	case draw < 3:
		// A gateway that is cut off keeps reading this key, after the other writes have moved on to newer ones.
		keyIndex = w.lastReadKeyIndexes[random.IntN(len(w.lastReadKeyIndexes))].Load()
		fallthrough
	case draw < 25:
		operation.Method, operation.Value = MethodPut, w.drawUniqueValue(random)
	case draw < 40:
		// Several keys share this content, so one releases a file that others need.
		operation.Method, operation.Value = MethodPut, fmt.Sprintf("%d-shared-%d", w.options.Seed, keyCount/writtenKeyCount)
	case draw < 55:
		operation.Method = MethodDelete
	case draw < 65:
		keyIndex = random.Int64N(keyCount)
	}
	status := w.sendNameOperation(operation, keyIndex, gatewayIndex)
	if operation.Method == MethodGet && isSuccess(status) {
		w.lastReadKeyIndexes[gatewayIndex].Store(keyIndex)
	}
	return status
}

// repeatNameRead reads the metadata of the name that the gateway has most probably cached. Other requests by name block
// or need a peer at a gateway that is cut off, so only metadata can show that it answers from an outdated cache.
func (w *Workload) repeatNameRead(_ *rand.Rand, gatewayIndex int) int {
	if w.keyCount.Load() == 0 {
		return statusNotSent
	}
	return w.sendNameOperation(NameOperation{Method: MethodHead}, w.lastReadKeyIndexes[gatewayIndex].Load(), gatewayIndex)
}

// newLongLivedKeyStep returns a worker's step that sends one request with the method for the key at keyIndex.
func (w *Workload) newLongLivedKeyStep(method Method, keyIndex int64) func(*rand.Rand, int) int {
	return func(random *rand.Rand, gatewayIndex int) int {
		if w.keyCount.Load() == 0 {
			return statusNotSent
		}
		operation := NameOperation{Method: method}
		if method == MethodPut {
			operation.Value = w.drawUniqueValue(random)
		}
		return w.sendNameOperation(operation, keyIndex, gatewayIndex)
	}
}

func (w *Workload) sendNameOperation(operation NameOperation, keyIndex int64, gatewayIndex int) int {
	method := map[Method]string{MethodPut: http.MethodPut, MethodDelete: http.MethodDelete, MethodGet: http.MethodGet}[operation.Method]
	resource := "/objects/"
	if operation.Method == MethodHead {
		method, resource = http.MethodGet, "/metadata/"
	}
	if operation.Method == MethodPut {
		w.valuesByEntityTag.Store(computeEntityTag([]byte(operation.Value)), operation.Value)
	}
	operation.Key, operation.Gateway, operation.Start = w.formatKey(keyIndex), w.gatewayNames[gatewayIndex], getTime()
	response, answer, err := w.sendHTTPRequest(method, w.getBucketURL(gatewayIndex)+resource+operation.Key, "", []byte(operation.Value)) //nolint:bodyclose // sendHTTPRequest closes it.
	if operation.End = getTime(); response == nil && isDialError(err) {
		return statusNotSent
	}
	if err == nil {
		if operation.Status = response.StatusCode; operation.Method == MethodGet && isSuccess(operation.Status) {
			operation.Value = w.decodeValue(answer)
		} else if operation.Method == MethodHead && isSuccess(operation.Status) {
			operation.Value = w.decodeMetadata(answer)
		}
	}
	w.recordNameOperation(operation)
	return operation.Status
}

// decodeMetadata returns the value that has the object's ETag, or else the answer, which no put has written.
func (w *Workload) decodeMetadata(answer []byte) string {
	var object struct{ ETag string }
	if json.Unmarshal(answer, &object) == nil {
		if value, ok := w.valuesByEntityTag.Load(strconv.Quote(object.ETag)); ok {
			return value.(string)
		}
	}
	return fmt.Sprintf("metadata %.300q", answer)
}
