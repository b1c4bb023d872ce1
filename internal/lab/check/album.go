package check

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
)

const (
	albumKeyCount  = 8
	albumStepCount = 6
)

// bulkChange is an element of a bulk request, with the status that it must get.
type bulkChange struct {
	Action    string `json:"action"`
	Key       string `json:"key"`
	Source    string `json:"source,omitempty"`
	Overwrite bool   `json:"overwrite,omitempty"`

	expectedStatus int
}

// album is a prefix that only one client changes, mostly with bulk requests.
type album struct {
	workload *Workload
	random   *rand.Rand
	prefix   string
	states   map[string]versionState
	// files have an object or a retained version in states.
	files []*file
	// cursor is the position in the change feed, and unreadChanges has each key's changes after it, as formatFeedChange writes them.
	cursor        string
	unreadChanges map[string][]string
}

func formatFeedChange(oldHash, newHash string) string {
	return fmt.Sprintf("%.8s>%.8s", oldHash, newHash)
}

// runAlbumSequence changes the keys of a new prefix. After each bulk request it overwrites a key, and repeats a part of the
// request, which must do nothing. After a delay of up to maxDelay it compares the listing, the versions and the change feed with its model.
// It ends at the first change with an unknown outcome.
func (w *Workload) runAlbumSequence(ctx context.Context, random *rand.Rand, maxDelay Time) {
	// The keys sort after those that listKeys covers.
	a := &album{workload: w, random: random, prefix: "series-" + w.drawUniqueValue(random) + "/", states: map[string]versionState{}, cursor: "latest"}
	if a.checkFeed() != probeCorrect {
		return
	}
	for index := range albumKeyCount / 2 {
		if !a.putKey(a.formatKey(index)) {
			return
		}
	}
	for range albumStepCount {
		changes, idempotencyKey := a.drawChanges(), w.drawUniqueValue(random)
		if !a.sendChanges(changes, idempotencyKey) || !a.putKey(changes[0].Key) {
			return
		}
		// A refused change may succeed when it is repeated.
		changes = slices.DeleteFunc(changes, func(change bulkChange) bool { return change.expectedStatus != http.StatusOK })
		slices.Reverse(changes)
		a.sendRequest(http.MethodPost, "/bulk", idempotencyKey, encodeBulkRequest(changes))
		for _, check := range []func() probeResult{a.checkListing, a.checkVersions, a.checkFeed} {
			result := probeUndecided
			for result == probeUndecided && syncutil.Sleep(ctx, drawDuration(random, 0, maxDelay/2)) {
				result = check()
			}
			if result != probeCorrect {
				return
			}
		}
	}
}

type probeResult int

const (
	probeUndecided probeResult = iota
	probeCorrect
	probeWrong
)

func (a *album) recordProbe(probe Probe) probeResult {
	if a.workload.recorder.recordProbe(probe); probe.Mismatch != "" {
		return probeWrong
	}
	return probeCorrect
}

func (a *album) formatKey(index int) string { return fmt.Sprint(a.prefix, index) }

// sendRequest uses a random gateway, and returns statusNoAnswer after any error.
func (a *album) sendRequest(method, path, idempotencyKey string, body []byte) (status int, answer []byte) {
	ctx, cancel := context.WithTimeout(context.Background(), requestTimeout)
	defer cancel()
	w := a.workload
	header := http.Header{"Authorization": {"Bearer " + w.options.Token}, "Idempotency-Key": {idempotencyKey}}
	response, answer, err := w.sendWithHeader(ctx, header, method, w.getBucketURL(a.random.IntN(len(w.gatewayNames)))+path, body) //nolint:bodyclose // sendWithHeader closes it.
	if err != nil {
		return statusNoAnswer, nil
	}
	return response.StatusCode, answer
}

func (a *album) setState(key string, next versionState) {
	if previous := a.states[key].current; previous != next.current {
		a.unreadChanges[key] = append(a.unreadChanges[key], formatFeedChange(previous, next.current))
	}
	a.states[key] = next
}

// putKey records the upload as one by hash. Every rule for files applies to it, until the purge of its last version.
func (a *album) putKey(key string) bool {
	w, upload := a.workload, a.workload.createFile()
	w.valuesByEntityTag.Store(computeEntityTag(upload.content), upload.sha256)
	gatewayIndex, start := a.random.IntN(len(w.gatewayNames)), getTime()
	status, _ := (&versionedKey{workload: w}).sendRequest(http.MethodPut, gatewayIndex, "/objects/"+key, upload.content)
	operation := Operation{File: upload.key, Gateway: w.gatewayNames[gatewayIndex], Method: MethodPut, Start: start, End: getTime(), Status: status}
	w.recorder.record(func(h *History) { h.Operations = append(h.Operations, operation) })
	a.setState(key, a.states[key].replaceCurrent(upload.sha256))
	a.files = append(a.files, upload)
	return isSuccess(status)
}

// drawChanges returns changes of different keys, and applies them to the model.
func (a *album) drawChanges() (changes []bulkChange) {
	for indexes := a.random.Perm(albumKeyCount); len(indexes) > 1; indexes = indexes[1:] {
		change := bulkChange{Action: []string{"delete", "undelete", "copy", "move", "move", "purge"}[a.random.IntN(6)], Key: a.formatKey(indexes[0])}
		state, hash, sourceKey := a.states[change.Key], "", ""
		if change.Action == "undelete" && len(state.retained) > 0 {
			hash = state.retained[0]
		} else if change.Action == "copy" || change.Action == "move" {
			indexes = indexes[1:]
			sourceKey = a.formatKey(indexes[0])
			change.Source, hash = a.workload.getBucketName()+"/"+sourceKey, a.states[sourceKey].current
		}
		change.Overwrite = change.Action != "delete" && a.random.IntN(2) == 0
		switch {
		case change.Action == "purge":
			change.expectedStatus, change.Overwrite = http.StatusOK, false
			a.setState(change.Key, versionState{})
		case change.Action != "delete" && hash == "":
			change.expectedStatus = http.StatusNotFound
		case change.Action != "delete" && !change.Overwrite && state.current != "" && state.current != hash:
			change.expectedStatus = http.StatusConflict
		default:
			change.expectedStatus = http.StatusOK
			if a.setState(change.Key, state.replaceCurrent(hash)); change.Action == "move" {
				a.setState(sourceKey, versionState{retained: a.states[sourceKey].retained})
			}
		}
		changes = append(changes, change)
	}
	a.files = slices.DeleteFunc(a.files, func(upload *file) bool {
		isPurged := !slices.ContainsFunc(slices.Collect(maps.Values(a.states)), func(state versionState) bool { return state.hasContent(upload.sha256) })
		if isPurged {
			a.workload.recordPossibleDelete(upload, getTime())
		}
		return isPurged
	})
	return changes
}

func encodeBulkRequest(changes []bulkChange) []byte {
	body, _ := json.Marshal(map[string]any{"changes": changes}) // It has only strings and Booleans.
	return body
}

// sendChanges reports whether every change had its expected status.
func (a *album) sendChanges(changes []bulkChange, idempotencyKey string) bool {
	probe := Probe{Rule: RuleBulk, Start: getTime()}
	status, answer := a.sendRequest(http.MethodPost, "/bulk", idempotencyKey, encodeBulkRequest(changes))
	if isUndecided(status) {
		return false
	}
	var response struct{ Results []struct{ Status int } }
	isCorrect, isDecided := status == http.StatusOK && json.Unmarshal(answer, &response) == nil && len(response.Results) == len(changes), true
	for index := 0; isCorrect && index < len(changes); index++ {
		status := response.Results[index].Status
		isCorrect, isDecided = status == changes[index].expectedStatus || isUndecided(status), isDecided && !isUndecided(status)
	}
	if !isCorrect {
		probe.Mismatch = fmt.Sprintf("the changes %+v have status %d: %.1000s", changes, status, answer)
	}
	return a.recordProbe(probe) == probeCorrect && isDecided
}

func (a *album) checkListing() probeResult {
	probe := Probe{Rule: RuleBulk, Start: getTime()}
	status, answer := a.sendRequest(http.MethodGet, "?prefix="+a.prefix, "", nil)
	if isUndecided(status) {
		return probeUndecided
	}
	var page struct {
		Objects []struct{ Key, SHA256 string }
	}
	err, actual, expected := json.Unmarshal(answer, &page), map[string]string{}, map[string]string{}
	for _, object := range page.Objects {
		actual[object.Key] = object.SHA256
	}
	for key, state := range a.states {
		if state.current != "" {
			expected[key] = state.current
		}
	}
	if status != http.StatusOK || err != nil || !maps.Equal(actual, expected) {
		probe.Mismatch = fmt.Sprintf("the listing of %s has status %d and %v; expected %v", a.prefix, status, actual, expected)
	}
	return a.recordProbe(probe)
}

func (a *album) checkVersions() probeResult {
	probe := Probe{Rule: RuleBulk, Start: getTime()}
	status, answer := a.sendRequest(http.MethodGet, "/versions?prefix="+a.prefix, "", nil)
	if isUndecided(status) {
		return probeUndecided
	}
	var page struct {
		Versions []struct{ Key, SHA256 string }
	}
	err, actual, expected := json.Unmarshal(answer, &page), map[string][]string{}, map[string][]string{}
	for _, version := range page.Versions {
		actual[version.Key] = append(actual[version.Key], version.SHA256)
	}
	for key, state := range a.states {
		if len(state.retained) > 0 {
			expected[key] = state.retained
		}
	}
	if status != http.StatusOK || err != nil || !maps.EqualFunc(actual, expected, slices.Equal) {
		probe.Mismatch = fmt.Sprintf("the versions of %s have status %d and are %v; expected %v", a.prefix, status, actual, expected)
	}
	return a.recordProbe(probe)
}

// checkFeed reads the feed to its end, each page at another gateway. It keeps its cursor unless it gets there.
func (a *album) checkFeed() probeResult {
	probe, actual := Probe{Rule: RuleFeed, Start: getTime()}, map[string][]string{}
	cursor := a.cursor
	for hasMore := true; hasMore; {
		query := url.Values{"prefix": {a.prefix}, "cursor": {cursor}, "limit": {fmt.Sprint(1 + a.random.IntN(2*albumKeyCount))}}
		status, answer := a.sendRequest(http.MethodGet, "/changes?"+query.Encode(), "", nil)
		if isUndecided(status) {
			return probeUndecided
		}
		var page struct {
			Changes []struct {
				Key      string
				Old, New struct{ SHA256 string }
			}
			Cursor  string
			HasMore bool `json:"has_more"`
		}
		if status != http.StatusOK || json.Unmarshal(answer, &page) != nil {
			probe.Mismatch = fmt.Sprintf("the feed of %s has status %d: %.300s", a.prefix, status, answer)
			return a.recordProbe(probe)
		}
		for _, change := range page.Changes {
			actual[change.Key] = append(actual[change.Key], formatFeedChange(change.Old.SHA256, change.New.SHA256))
		}
		cursor, hasMore = page.Cursor, page.HasMore
	}
	if !maps.EqualFunc(actual, a.unreadChanges, slices.Equal) {
		probe.Mismatch = fmt.Sprintf("the feed of %s has the changes %v; expected %v", a.prefix, actual, a.unreadChanges)
	}
	a.cursor, a.unreadChanges = cursor, map[string][]string{}
	return a.recordProbe(probe)
}
