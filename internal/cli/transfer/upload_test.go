package transfer

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/selwyn-commons/holdfast/client"
)

func TestOverwriteReplacesKeyThatChangedAfterItsListing(t *testing.T) {
	const content = "photo"
	var hasOverwritten atomic.Bool
	batch := newTestBatch(t, Options{Overwrite: true}, func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Query().Get("overwrite") == "true" {
			hasOverwritten.Store(true)
		} else if request.Method == http.MethodPut {
			writer.WriteHeader(http.StatusConflict)
		}
		fmt.Fprint(writer, `{"code": "conflict", "message": "other content", "confirmed": false}`)
	})
	listed := client.Object{Name: client.Name{Bucket: "family", Key: "a"}, File: client.File{SHA256: fmt.Sprintf("%x", sha256.Sum256([]byte(content)))}}
	_, isUnchanged, err := batch.uploadContent(t.Context(), listed.Name, listed, strings.NewReader(content), int64(len(content)), client.PutOptions{})
	if require(t, err); isUnchanged || !hasOverwritten.Load() {
		t.Errorf("isUnchanged is %v and hasOverwritten is %v; expected false and true", isUnchanged, hasOverwritten.Load())
	}
}
