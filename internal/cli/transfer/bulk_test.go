package transfer

import (
	"encoding/json"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"testing"

	"github.com/selwyn-commons/holdfast/client"
)

// The last leading request has the key with both names. The gateway refuses every other move until that one is finished.
func TestRefusedMovesAreRetriedAfterLeadingRequests(t *testing.T) {
	const duplicateIndex, keyCount = bulkRequestCount*changesPerSlot - 1, 3 * bulkRequestCount * changesPerSlot
	var mutex sync.Mutex
	isAboveQuota, refusalCount, earlierRefused := true, 0, make(chan struct{})
	batch := newTestBatch(t, Options{Parallelism: 1}, func(writer http.ResponseWriter, request *http.Request) {
		var bulk client.BulkRequest
		if err := json.NewDecoder(request.Body).Decode(&bulk); err != nil {
			t.Error(err)
		}
		hasDuplicate := slices.ContainsFunc(bulk.Changes, func(change client.BulkChange) bool { return change.Key == strconv.Itoa(duplicateIndex) })
		if hasDuplicate {
			<-earlierRefused
		}
		mutex.Lock()
		defer mutex.Unlock()
		result := client.BulkResult{Status: http.StatusOK}
		if isAboveQuota = isAboveQuota && !hasDuplicate; isAboveQuota {
			result = client.BulkResult{Status: http.StatusForbidden, Error: &client.Error{Code: "quota_exceeded"}}
			if refusalCount++; refusalCount == bulkRequestCount-1 {
				close(earlierRefused)
			}
		}
		if err := json.NewEncoder(writer).Encode(client.BulkResponse{Results: slices.Repeat([]client.BulkResult{result}, len(bulk.Changes))}); err != nil {
			t.Error(err)
		}
	})
	_, err := batch.RunSequence(t.Context(), batch.PlanChanges("family", func(yield func(Change, error) bool) {
		for index := range keyCount {
			key := strconv.Itoa(index)
			if !yield(Change{Path: key, BulkChange: client.BulkChange{Action: client.ActionMove, Key: key, Source: "family/old/" + key}}, nil) {
				return
			}
		}
	}))
	require(t, err)
}
