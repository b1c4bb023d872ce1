package check

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"
)

// anonymousRequestTimeout is short, so that a bucket can be closed while one gateway is still paused or cut off.
const anonymousRequestTimeout = time.Second

// publicModel is the state of a bucket with one key, which only one client changes.
type publicModel struct {
	bucket   string
	isPublic bool
	// value is empty while the key is absent.
	value string
}

// anonymousRequest is a request without a credential, and its answer.
type anonymousRequest struct {
	method, url string
	// isObjectRead marks the only kind of request that a public bucket admits.
	isObjectRead bool
	// refusalStatus is 401 for the HTTP API, and 403 for S3.
	refusalStatus int
	status        int
	body          string
}

// checkAnswer judges a request that overlapped no change. isDecided is false after a 503 or without an answer.
func (m *publicModel) checkAnswer(r anonymousRequest) (probe Probe, isDecided bool) {
	probe = Probe{Rule: RulePublicRead, Start: getTime()}
	if r.status == statusNoAnswer || r.status == http.StatusServiceUnavailable {
		return probe, false
	}
	expected := http.StatusOK
	if !m.isPublic || !r.isObjectRead {
		expected = r.refusalStatus
	} else if m.value == "" {
		expected = http.StatusNotFound
	}
	if r.status != expected || r.status == http.StatusOK && r.body != m.value {
		probe.Mismatch = fmt.Sprintf("anonymous %s %s has status %d and body %.200q; expected %d, as public_read is %t and the value is %q",
			r.method, r.url, r.status, r.body, expected, m.isPublic, m.value)
	}
	return probe, true
}

// runPublicSequence creates a bucket, opens it, changes its key and closes it. Anonymous requests to every gateway follow
// each change. It ends at the first change with an unknown outcome.
func (w *Workload) runPublicSequence(random *rand.Rand, gatewayIndex int) int {
	model := publicModel{bucket: "public-" + w.drawUniqueValue(random)}
	bucketURL := w.options.Gateways[gatewayIndex] + "/v1/buckets/" + model.bucket
	changeKey := func(method, value string) bool {
		model.value = value
		return w.sendChange(method, bucketURL+"/objects/key", value) && w.probeAnonymousAccess(&model)
	}
	putKey := func() bool { return changeKey(http.MethodPut, w.drawUniqueValue(random)) }
	setPublicRead := func(isPublic bool) bool {
		model.isPublic = isPublic
		return w.sendChange(http.MethodPut, fmt.Sprint(bucketURL, "/settings?public_read=", isPublic), "") && w.probeAnonymousAccess(&model)
	}
	if w.sendChange(http.MethodPut, bucketURL, "") && putKey() && setPublicRead(true) && putKey() && changeKey(http.MethodDelete, "") && putKey() && setPublicRead(false) {
		return http.StatusOK
	}
	return statusNoAnswer
}

// probeAnonymousAccess sends a read, a listing and a delete to both APIs of every gateway at once. It returns false after a mismatch.
func (w *Workload) probeAnonymousAccess(model *publicModel) bool {
	var requests []anonymousRequest
	addRequests := func(bucketURL, keyPath string, refusalStatus int) {
		requests = append(requests,
			anonymousRequest{method: http.MethodGet, url: bucketURL + keyPath, refusalStatus: refusalStatus, isObjectRead: true},
			anonymousRequest{method: http.MethodGet, url: bucketURL, refusalStatus: refusalStatus},
			anonymousRequest{method: http.MethodDelete, url: bucketURL + keyPath, refusalStatus: refusalStatus})
	}
	for _, gateway := range w.options.Gateways {
		addRequests(gateway+"/v1/buckets/"+model.bucket, "/objects/key", http.StatusUnauthorized)
	}
	for _, endpoint := range w.options.S3.Endpoints {
		addRequests(endpoint+"/"+model.bucket, "/key", http.StatusForbidden)
	}
	ctx, cancel := context.WithTimeout(context.Background(), anonymousRequestTimeout)
	defer cancel()
	var group sync.WaitGroup
	for index := range requests {
		group.Go(func() {
			r := &requests[index]
			if response, answer, err := w.sendWithHeader(ctx, http.Header{}, r.method, r.url, nil); err == nil { //nolint:bodyclose // sendWithHeader closes it.
				r.status, r.body = response.StatusCode, string(answer)
			}
		})
	}
	group.Wait()
	isCorrect := true
	for _, r := range requests {
		if probe, isDecided := model.checkAnswer(r); isDecided {
			w.recorder.recordProbe(probe)
			isCorrect = isCorrect && probe.Mismatch == ""
		}
	}
	return isCorrect
}
