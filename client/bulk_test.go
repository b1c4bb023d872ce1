package client_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/selwyn-commons/holdfast/client"
)

// A version lasts for the next request, unless that has more changes than the connection carries in time.
func TestMovesShrinkUntilTheirVersionsArriveInTime(t *testing.T) {
	const maxTimelyCount = 40
	var requestCount atomic.Int64
	archive := connectToHandler(t, func(writer http.ResponseWriter, request *http.Request) {
		var bulk client.BulkRequest
		var response client.BulkResponse
		if err := json.NewDecoder(request.Body).Decode(&bulk); err != nil {
			t.Error(err)
		}
		number := requestCount.Add(1)
		for _, change := range bulk.Changes {
			result := client.BulkResult{Status: http.StatusOK}
			if strings.Count(change.Replaces, ",") > 1 {
				t.Errorf("replaces is %q; expected no expired version", change.Replaces)
			}
			if len(bulk.Changes) > maxTimelyCount || !strings.HasSuffix(change.Replaces, fmt.Sprint("state.", number-1)) {
				result = client.BulkResult{Status: http.StatusPreconditionRequired, Error: &client.Error{Message: "expired", Version: fmt.Sprint("state.", number)}}
			}
			response.Results = append(response.Results, result)
		}
		if err := json.NewEncoder(writer).Encode(response); err != nil {
			t.Error(err)
		}
	})
	for index, outcome := range archive.ApplyChanges(t.Context(), "bucket", make([]client.BulkChange, 500)) {
		if outcome.Err != nil {
			t.Fatalf("change %d failed after %d requests: %v", index, requestCount.Load(), outcome.Err)
		}
	}
}
