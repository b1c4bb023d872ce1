package check

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"

	"github.com/aws/aws-sdk-go-v2/service/s3"
)

const conditionalStepCount = 10

// conditionalRequest is an S3 request with a condition, and its answer. The empty value stands for an absent key.
type conditionalRequest struct {
	method Method
	// The header has the ETag of comparedValue. It is If-None-Match if isNegated is set, and then "*" in a put.
	comparedValue string
	isNegated     bool
	// value is the content of a put, or of a get that was answered with 200.
	value  string
	status int
}

func (r conditionalRequest) String() string {
	header := map[bool]string{false: "If-Match", true: "If-None-Match"}[r.isNegated]
	return fmt.Sprintf("%v %q with %s %q, status %d;", r.method, r.value, header, r.comparedValue, r.status)
}

func (r conditionalRequest) isUndecided() bool {
	return !slices.Contains([]int{http.StatusOK, http.StatusNotModified, http.StatusNotFound, http.StatusPreconditionFailed}, r.status)
}

// applyToValue returns the key's value after the request, and whether the answer is correct for a key with the value current.
func (r conditionalRequest) applyToValue(current string) (next string, isCorrect bool) {
	switch {
	case r.method == MethodPut && r.isNegated:
		if current != "" {
			return current, r.status == http.StatusPreconditionFailed
		}
	case current == "":
		return current, r.status == http.StatusNotFound
	case r.isNegated && current == r.comparedValue:
		return current, r.status == http.StatusNotModified
	case !r.isNegated && current != r.comparedValue:
		return current, r.status == http.StatusPreconditionFailed
	}
	return r.value, r.status == http.StatusOK && (r.method != MethodGet || r.value == current)
}

// linearizeConditionalRequests returns the key's value after an order of the concurrent requests that explains their answers.
// No value is written twice, so successful changes have at most one such order.
func linearizeConditionalRequests(current string, requests []conditionalRequest) (final string, isLinearizable bool) {
	for index, first := range requests {
		if next, isCorrect := first.applyToValue(current); isCorrect {
			if final, isLinearizable = linearizeConditionalRequests(next, slices.Concat(requests[:index], requests[index+1:])); isLinearizable {
				return final, true
			}
		}
	}
	return current, len(requests) == 0
}

// conditionalModel is the state of a key that only one client changes.
type conditionalModel struct {
	probe   Probe
	current string
	// writtenValues has the values of the acknowledged puts.
	writtenValues []string
}

// checkStep judges concurrent requests that have all ended, and reports whether the key's value is still known.
func (m *conditionalModel) checkStep(requests []conditionalRequest) bool {
	if slices.ContainsFunc(requests, func(r conditionalRequest) bool { return r.method != MethodGet && r.isUndecided() }) {
		return false
	}
	requests = slices.DeleteFunc(slices.Clone(requests), conditionalRequest.isUndecided)
	for _, r := range requests {
		if r.method == MethodPut && isSuccess(r.status) {
			m.writtenValues = append(m.writtenValues, r.value)
		}
	}
	next, isLinearizable := linearizeConditionalRequests(m.current, requests)
	if !isLinearizable {
		m.probe.Mismatch = fmt.Sprintf("no order of %v is correct for a key with the value %q", requests, m.current)
	}
	m.current = next
	return isLinearizable
}

// runConditionalSequence sends conditional requests for a new key to random gateways, up to three at once. It ends at
// the first change with an unknown outcome.
func (w *Workload) runConditionalSequence(random *rand.Rand, _ int) int {
	if w.keyCount.Load() == 0 || len(w.s3Clients) == 0 {
		return statusNotSent
	}
	// The key sorts after those that listKeys covers.
	key, model := "sequence-"+w.drawUniqueValue(random), conditionalModel{probe: Probe{Rule: RuleConditional, Start: getTime()}}
	for stepIndex := range conditionalStepCount {
		requests := make([]conditionalRequest, 1+random.IntN(3))
		var group sync.WaitGroup
		for index := range requests {
			requests[index] = w.drawConditionalRequest(random, &model)
			client := w.selectS3Client(random)
			group.Go(func() { requests[index].status = getS3Status(w.sendConditionalRequest(client, key, &requests[index])) })
		}
		if group.Wait(); model.checkStep(requests) {
			continue
		}
		if model.probe.Mismatch != "" {
			model.probe.Mismatch = "key " + key + ": " + model.probe.Mismatch
		} else if stepIndex == 0 {
			return statusNoAnswer
		}
		break
	}
	w.recorder.recordProbe(model.probe)
	return http.StatusOK
}

// drawConditionalRequest compares with the current value, an earlier one, or one that the key never had.
func (w *Workload) drawConditionalRequest(random *rand.Rand, model *conditionalModel) conditionalRequest {
	methods, candidates := []Method{MethodPut, MethodPut, MethodGet, MethodGet, MethodDelete}, append([]string{"unwritten"}, model.writtenValues...)
	r := conditionalRequest{method: methods[random.IntN(len(methods))], comparedValue: model.current}
	if model.current == "" || random.IntN(3) == 0 {
		r.comparedValue = candidates[random.IntN(len(candidates))]
	}
	r.isNegated = r.method == MethodGet && random.IntN(2) == 0
	if r.method == MethodPut {
		r.value = w.drawUniqueValue(random)
		// Three puts in four have the header that can succeed.
		if (model.current == "") == (random.IntN(4) > 0) {
			r.comparedValue, r.isNegated = "*", true
		}
	}
	return r
}

// sendConditionalRequest sets r.value after a successful get.
func (w *Workload) sendConditionalRequest(client *s3.Client, key string, r *conditionalRequest) error {
	ctx, bucket := context.Background(), new(w.getBucketName())
	var ifMatch, ifNoneMatch *string
	switch entityTag := computeEntityTag([]byte(r.comparedValue)); {
	case !r.isNegated:
		ifMatch = &entityTag
	case r.method == MethodPut:
		ifNoneMatch = new("*")
	default:
		ifNoneMatch = &entityTag
	}
	if r.method == MethodPut {
		w.valuesByEntityTag.Store(computeEntityTag([]byte(r.value)), r.value)
		_, err := client.PutObject(ctx, &s3.PutObjectInput{Bucket: bucket, Key: &key, IfMatch: ifMatch, IfNoneMatch: ifNoneMatch, Body: strings.NewReader(r.value)})
		return err
	}
	if r.method == MethodDelete {
		_, err := client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: bucket, Key: &key, IfMatch: ifMatch})
		return err
	}
	object, err := client.GetObject(ctx, &s3.GetObjectInput{Bucket: bucket, Key: &key, IfMatch: ifMatch, IfNoneMatch: ifNoneMatch})
	if err != nil {
		return err
	}
	defer object.Body.Close()
	content, err := io.ReadAll(io.LimitReader(object.Body, maxMessageBytes))
	r.value = string(content)
	return err
}
