package check

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
)

const (
	quotaBucketCount = 3
	// A quota fits quotaObjectCount objects of quotaObjectBytes exactly. Each is larger than a hundredth of it, so every further
	// gateway may add one.
	quotaObjectCount, quotaObjectBytes = 5, 1000
)

// setQuotas gives the workload buckets with a quota. It precedes Run.
func (t *testbed) setQuotas(ctx context.Context) error {
	for index := range quotaBucketCount {
		bucket := fmt.Sprint("quota-", index)
		if err := t.runCommand(ctx, nil, "settings", "quota", "--bucket", bucket, fmt.Sprint(quotaObjectCount*quotaObjectBytes)); err != nil {
			return err
		}
		t.workload.quotaBuckets = append(t.workload.quotaBuckets, bucket)
	}
	return nil
}

// quotaBucket is a bucket that only one client changes. Each put has a new key, which is its file's hash.
type quotaBucket struct {
	workload *Workload
	random   *rand.Rand
	name     string
	// stored files are objects or retained versions. Those in unpurged may still be.
	stored, unpurged []*file
	// undecided files had a put with an unknown outcome, which may take effect at any time.
	undecided []*file
}

// runQuotaSequence fills a bucket with concurrent puts, deletes an object and purges some, until ctx ends or roundCount rounds have
// passed. After each step and a delay of up to maxDelay, it compares the bucket's usage with its model.
func (w *Workload) runQuotaSequence(ctx context.Context, random *rand.Rand, bucket string, roundCount int, maxDelay Time) {
	q := &quotaBucket{workload: w, random: random, name: bucket}
	for gatewayIndex := 0; gatewayIndex < len(w.gatewayNames) && syncutil.Sleep(ctx, retryDelay); {
		q.sendRequest(gatewayIndex, http.MethodPut, "", nil)
		if usage, _ := q.readUsage(gatewayIndex); usage.QuotaBytes != nil {
			gatewayIndex++
		}
	}
	for range roundCount {
		for _, step := range []func() string{q.putObjects, q.deleteObject, q.putObjects, q.purgeObjects} {
			if ctx.Err() != nil || !q.recordProbe(step) || !syncutil.Sleep(ctx, drawDuration(random, 0, maxDelay)) || !q.recordProbe(q.checkUsage) {
				return
			}
		}
	}
}

// recordProbe runs a step, which returns its mismatch or "", and reports whether it has none.
func (q *quotaBucket) recordProbe(step func() string) bool {
	probe := Probe{Rule: RuleQuota, Start: getTime()}
	if mismatch := step(); mismatch != "" {
		probe.Mismatch = fmt.Sprintf("bucket %s, whose quota fits %d objects: %s", q.name, quotaObjectCount, mismatch)
	}
	q.workload.recorder.recordProbe(probe)
	return probe.Mismatch == ""
}

func (q *quotaBucket) drawGateway() int { return q.random.IntN(len(q.workload.gatewayNames)) }

// sendRequest returns statusNoAnswer after any error.
func (q *quotaBucket) sendRequest(gatewayIndex int, method, path string, body []byte) (status int, answer []byte) {
	response, answer, err := q.workload.sendHTTPRequest(method, q.workload.options.Gateways[gatewayIndex]+"/v1/buckets/"+q.name+path, "", body) //nolint:bodyclose // sendHTTPRequest closes it.
	if err != nil {
		return statusNoAnswer, nil
	}
	return response.StatusCode, answer
}

func (q *quotaBucket) countPossibleObjects() int {
	return len(q.stored) + len(q.unpurged) + len(q.undecided)
}

// putObjects sends concurrent puts, to one gateway or to any.
func (q *quotaBucket) putObjects() (mismatch string) {
	w, usesOneGateway := q.workload, q.random.IntN(2) == 0
	operations, files, gatewayIndexes := make([]Operation, 1+q.random.IntN(2*quotaObjectCount)), []*file{}, map[int]bool{}
	var puts sync.WaitGroup
	for index, gatewayIndex := 0, q.drawGateway(); index < len(operations); index++ {
		if !usesOneGateway {
			gatewayIndex = q.drawGateway()
		}
		upload, usedIndex := w.createFileOfSize(quotaObjectBytes), gatewayIndex
		files, gatewayIndexes[gatewayIndex] = append(files, upload), true
		puts.Go(func() {
			start := getTime()
			status, _ := q.sendRequest(usedIndex, http.MethodPut, "/objects/"+upload.sha256, upload.content)
			operations[index] = Operation{File: upload.key, Gateway: w.gatewayNames[usedIndex], Method: MethodPut, Start: start, End: getTime(), Status: status}
		})
	}
	puts.Wait()
	maxCount, isAnyRefused := len(q.stored), false
	if maxCount < quotaObjectCount {
		maxCount = quotaObjectCount + len(gatewayIndexes) - 1
	}
	for index, operation := range operations {
		switch {
		case isSuccess(operation.Status):
			q.stored = append(q.stored, files[index])
		case isUndecided(operation.Status):
			q.undecided = append(q.undecided, files[index])
		case operation.Status == http.StatusForbidden:
			isAnyRefused, operation.Status = true, http.StatusServiceUnavailable
		default:
			mismatch = fmt.Sprint("a put has status ", operation.Status)
		}
		w.recorder.record(func(h *History) { h.Operations = append(h.Operations, operation) })
		// The content may have been stored before its name was refused, and is then removed.
		if !isSuccess(operation.Status) {
			w.recordPossibleDelete(files[index], operation.Start)
		}
	}
	switch {
	case len(q.stored) > maxCount:
		return fmt.Sprintf("it has %d after concurrent puts at %d gateways; expected at most %d", len(q.stored), len(gatewayIndexes), maxCount)
	case isAnyRefused && q.countPossibleObjects() < quotaObjectCount:
		return fmt.Sprintf("a put was refused beside at most %d", q.countPossibleObjects())
	}
	return mismatch
}

// deleteObject retains a version, which still counts.
func (q *quotaBucket) deleteObject() (mismatch string) {
	if len(q.stored) == 0 {
		return ""
	}
	if status, answer := q.sendRequest(q.drawGateway(), http.MethodDelete, "/objects/"+q.stored[len(q.stored)-1].sha256, nil); !isSuccess(status) && !isUndecided(status) {
		return fmt.Sprintf("a delete has status %d: %.300s", status, answer)
	}
	return ""
}

// purgeObjects sends one bulk request for some stored objects, and all that may exist.
func (q *quotaBucket) purgeObjects() (mismatch string) {
	count := q.random.IntN(len(q.stored) + 1)
	for _, purged := range q.stored[:count] {
		q.workload.recordPossibleDelete(purged, getTime())
	}
	q.stored, q.unpurged = q.stored[count:], slices.Concat(q.unpurged, q.stored[:count])
	changes := []bulkChange{}
	for _, purged := range slices.Concat(q.unpurged, q.undecided[:min(len(q.undecided), 100)]) {
		changes = append(changes, bulkChange{Action: "purge", Key: purged.sha256})
	}
	status, answer := q.sendRequest(q.drawGateway(), http.MethodPost, "/bulk", encodeBulkRequest(changes))
	var response struct{ Results []struct{ Status int } }
	if isUndecided(status) {
		return ""
	} else if json.Unmarshal(answer, &response) != nil || len(response.Results) != len(changes) {
		return fmt.Sprintf("the purge of %d keys has status %d: %.300s", len(changes), status, answer)
	}
	var remaining []*file
	for index, purged := range q.unpurged {
		if status := response.Results[index].Status; isUndecided(status) {
			remaining = append(remaining, purged)
		} else if status != http.StatusOK {
			return fmt.Sprintf("the purge of key %s has status %d", purged.sha256, status)
		}
	}
	q.unpurged = remaining
	return ""
}

type bucketUsage struct {
	TotalBytes int  `json:"total_bytes"`
	QuotaBytes *int `json:"quota_bytes"`
}

func (q *quotaBucket) readUsage(gatewayIndex int) (usage bucketUsage, status int) {
	status, answer := q.sendRequest(gatewayIndex, http.MethodGet, "/usage", nil)
	_ = json.Unmarshal(answer, &usage) // Any other answer leaves it without a quota.
	return usage, status
}

func (q *quotaBucket) checkUsage() (mismatch string) {
	usage, status := q.readUsage(q.drawGateway())
	minBytes, maxBytes := len(q.stored)*quotaObjectBytes, q.countPossibleObjects()*quotaObjectBytes
	if !isUndecided(status) && (usage.QuotaBytes == nil || usage.TotalBytes < minBytes || usage.TotalBytes > maxBytes) {
		return fmt.Sprintf("its usage has status %d and %d bytes; expected the quota, and %d to %d bytes", status, usage.TotalBytes, minBytes, maxBytes)
	}
	return ""
}
