package check

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
)

const versionStepCount = 12

// versionState has the hashes of a key's object, which is empty if there is none, and of its retained versions, the latest first.
type versionState struct {
	current  string
	retained []string
}

// replaceCurrent returns the state after a put or an undelete of hash, or after a delete if hash is empty.
func (s versionState) replaceCurrent(hash string) versionState {
	if s.current == "" || s.current == hash {
		return versionState{hash, s.retained}
	}
	return versionState{hash, append([]string{s.current}, s.retained...)}
}

func (s versionState) hasContent(hash string) bool {
	return s.current == hash || slices.Contains(s.retained, hash)
}

// versionChange is a request for a path below a bucket, and the state after it.
type versionChange struct {
	method, path string
	// upload is the body of a put.
	upload *file
	next   versionState
}

// versionedKey is a key that only one client changes, with content that no other key has.
type versionedKey struct {
	workload *Workload
	key      string
	// states has the state after the acknowledged changes, and then that after a change with an unknown outcome, if any.
	states []versionState
	// versionIDs is indexed like the retained versions of the last correct listing.
	versionIDs []string
	files      []*file
}

func (w *Workload) newVersionedKey(random *rand.Rand) *versionedKey {
	// The key sorts after those that listKeys covers.
	created := &versionedKey{workload: w, key: "versioned-" + w.drawUniqueValue(random), states: []versionState{{}}}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.versionedKeys = append(w.versionedKeys, created)
	return created
}

// runVersionSequence puts, deletes, undeletes and purges a new key, and compares it with the model after each change and
// a delay of up to maxDelay, in which faults can begin. It ends at the first change with an unknown outcome.
func (w *Workload) runVersionSequence(ctx context.Context, random *rand.Rand, maxDelay Time) {
	k := w.newVersionedKey(random)
	drawGateway := func() int { return random.IntN(len(w.gatewayNames)) }
	gatewayIndex := drawGateway()
	for range versionStepCount {
		if !k.sendChange(k.drawChange(random), gatewayIndex) {
			return
		}
		isCorrect, isDecided := false, false
		for !isDecided && syncutil.Sleep(ctx, drawDuration(random, 0, maxDelay)) {
			gatewayIndex = drawGateway()
			isCorrect, isDecided = k.checkState(gatewayIndex)
		}
		if !isCorrect {
			return
		}
	}
}

func (k *versionedKey) drawChange(random *rand.Rand) versionChange {
	state, objectPath, undeletePath := k.states[0], "/objects/"+k.key, "/undelete/"+k.key+"?overwrite=true"
	draw := random.IntN(10)
	if draw < 2 && state.current != "" {
		return versionChange{http.MethodDelete, objectPath, nil, state.replaceCurrent("")}
	}
	if draw < 5 || len(state.retained) == 0 {
		upload := k.workload.createFile()
		k.files = append(k.files, upload)
		k.workload.valuesByEntityTag.Store(computeEntityTag(upload.content), upload.sha256)
		return versionChange{http.MethodPut, objectPath, upload, state.replaceCurrent(upload.sha256)}
	}
	index := random.IntN(len(state.retained))
	selection := "&version=" + k.versionIDs[index]
	switch draw {
	case 5, 6:
		return versionChange{http.MethodPut, undeletePath, nil, state.replaceCurrent(state.retained[0])}
	case 7:
		return versionChange{http.MethodPut, undeletePath + selection, nil, state.replaceCurrent(state.retained[index])}
	case 8:
		remaining := slices.Concat(state.retained[:index], state.retained[index+1:])
		return versionChange{http.MethodDelete, objectPath + "?purge=true" + selection, nil, versionState{state.current, remaining}}
	}
	return versionChange{http.MethodDelete, objectPath + "?purge=true", nil, versionState{}}
}

// sendRequest returns statusNoAnswer after any error.
func (k *versionedKey) sendRequest(method string, gatewayIndex int, path string, body []byte) (status int, answer []byte) {
	response, answer, err := k.workload.sendHTTPRequest(method, k.workload.getBucketURL(gatewayIndex)+path, "", body) //nolint:bodyclose // sendHTTPRequest closes it.
	if err != nil {
		return statusNoAnswer, nil
	}
	return response.StatusCode, answer
}

func isUndecided(status int) bool {
	return status == statusNoAnswer || status == http.StatusServiceUnavailable
}

// sendChange reports whether the change was acknowledged. It records a put as one by hash, and a purge of a file's last
// version as its delete, so every rule for files applies to retained content.
func (k *versionedKey) sendChange(change versionChange, gatewayIndex int) bool {
	var body []byte
	if change.upload != nil {
		body = change.upload.content
	}
	w, probe := k.workload, Probe{Rule: RuleVersions, Start: getTime()}
	status, answer := k.sendRequest(change.method, gatewayIndex, change.path, body)
	end := getTime()
	for _, f := range k.files {
		operation := Operation{File: f.key, Gateway: w.gatewayNames[gatewayIndex], Method: MethodPut, Start: probe.Start, End: end, Status: status}
		if k.states[0].hasContent(f.sha256) && !change.next.hasContent(f.sha256) {
			operation.Method, operation.Status, operation.IsPurged = MethodDelete, statusNoAnswer, isSuccess(status)
		} else if f != change.upload {
			continue
		}
		w.recorder.record(func(h *History) { h.Operations = append(h.Operations, operation) })
	}
	if !isSuccess(status) && !isUndecided(status) {
		probe.Mismatch = fmt.Sprintf("%s %s has status %d in the state %.8v: %.300s", change.method, change.path, status, k.states[0], answer)
	}
	w.recorder.recordProbe(probe)
	if k.states = append(k.states, change.next); isSuccess(status) {
		k.states = k.states[1:]
	}
	return isSuccess(status)
}

// checkState compares the key's object and its list of versions with the model.
func (k *versionedKey) checkState(gatewayIndex int) (isCorrect, isDecided bool) {
	probe := Probe{Rule: RuleVersions, Start: getTime()}
	objectStatus, object := k.sendRequest(http.MethodGet, gatewayIndex, "/metadata/"+k.key, nil)
	if isUndecided(objectStatus) {
		return false, false
	}
	listStatus, list := k.sendRequest(http.MethodGet, gatewayIndex, "/versions?key="+k.key, nil)
	if isUndecided(listStatus) {
		return false, false
	}
	type version struct {
		SHA256 string `json:"sha256"`
		ID     string `json:"version_id"`
	}
	var current version
	var page struct{ Versions []version }
	isCorrect = (objectStatus == http.StatusNotFound || objectStatus == http.StatusOK && json.Unmarshal(object, &current) == nil) &&
		listStatus == http.StatusOK && json.Unmarshal(list, &page) == nil
	actual := versionState{current: current.SHA256}
	k.versionIDs = nil
	for _, listed := range page.Versions {
		actual.retained, k.versionIDs = append(actual.retained, listed.SHA256), append(k.versionIDs, listed.ID)
	}
	// A change with an unknown outcome can take effect between the two requests.
	isCorrect = isCorrect && slices.ContainsFunc(k.states, func(s versionState) bool { return s.current == actual.current }) &&
		slices.ContainsFunc(k.states, func(s versionState) bool { return slices.Equal(s.retained, actual.retained) })
	if !isCorrect {
		probe.Mismatch = fmt.Sprintf("key %s has the object and versions %.8v, with statuses %d and %d; expected one of %.8v", k.key, actual, objectStatus, listStatus, k.states)
	}
	k.workload.recorder.recordProbe(probe)
	return isCorrect, true
}
