package transfer

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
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

func TestSmallUploadListsLittleOfLargeCollection(t *testing.T) {
	const pageSize, objectCount = 10, 10_000
	var keys []string
	for index := range objectCount {
		keys = append(keys, fmt.Sprintf("%04d", index))
	}
	var requestCount atomic.Int32
	batch := newTestBatch(t, Options{}, func(writer http.ResponseWriter, request *http.Request) {
		requestCount.Add(1)
		first, _ := slices.BinarySearch(keys, request.URL.Query().Get("after")+"\x00")
		var page client.Page
		for _, key := range keys[first:min(first+pageSize, objectCount)] {
			page.Objects = append(page.Objects, describeContent(key, "stored"))
		}
		if first+pageSize < objectCount {
			page.NextAfter = keys[first+pageSize-1]
		}
		_ = json.NewEncoder(writer).Encode(page)
	})
	directory, localKeys := t.TempDir(), []string{"0009", "0010", "5000", "7777"}
	for _, key := range localKeys {
		require(t, os.WriteFile(filepath.Join(directory, key), []byte("local"), 0o600))
	}
	plan, err := batch.PlanUpload(t.Context(), directory, client.Name{Bucket: "family"})
	require(t, err)
	// A key whose object was skipped would be sent, and not refused.
	if summary, err := batch.Run(t.Context(), plan); cliutil.GetExitCode(err) != cliutil.ExitConflict || summary.FailedCount != len(localKeys) || int(requestCount.Load()) != len(localKeys) {
		t.Errorf("%d files failed with %v after %d requests; expected a conflict and a request for each of %q", summary.FailedCount, err, requestCount.Load(), localKeys)
	}
}

func TestSummaryCountsMoreProblemsThanItLists(t *testing.T) {
	batch := newTestBatch(t, Options{}, nil)
	for range maxListedProblems + 1 {
		batch.RecordIgnored("link", "symlink", "it is a symbolic link")
		batch.recordFailure("photo", client.ErrConflict)
	}
	summary, err := batch.Run(t.Context(), NewPlan())
	counts := []int{summary.FailedCount - 1, summary.IgnoredCount - 1, len(summary.Failed), len(summary.Ignored)}
	if err == nil || slices.Min(counts) != maxListedProblems || slices.Max(counts) != maxListedProblems {
		t.Errorf("the counts are %v, with the error %v; expected %d", counts, err, maxListedProblems)
	}
}

func TestDryRunFailsForFileAboveSizeLimit(t *testing.T) {
	batch := newTestBatch(t, Options{IsDryRun: true}, func(writer http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(writer).Encode(client.Limits{MaxFileBytes: 5})
	})
	for content, expected := range map[string]error{"photo": nil, "photos": client.ErrTooLarge} {
		size := int64(len(content))
		_, _, namedErr := batch.uploadContent(t.Context(), client.Name{Bucket: "family", Key: "a"}, client.Object{}, strings.NewReader(content), size, client.PutOptions{})
		if unnamedErr := batch.CheckUnnamedUpload(t.Context(), client.File{SHA256: "00", Size: size}); !errors.Is(namedErr, expected) || !errors.Is(unnamedErr, expected) {
			t.Errorf("the errors for %d bytes are %v with a name and %v without one; expected %v", size, namedErr, unnamedErr, expected)
		}
	}
}

func TestUploadFailsForFileThatIsSavedByRename(t *testing.T) {
	if runtime.GOOS == "windows" {
		t.Skip("Windows refuses a rename onto an open file")
	}
	const content = "photo"
	path := filepath.Join(t.TempDir(), "a")
	require(t, errors.Join(os.WriteFile(path, []byte(content), 0o600), os.WriteFile(path+".new", []byte("edited photo"), 0o600)))
	batch := newTestBatch(t, Options{}, func(writer http.ResponseWriter, request *http.Request) {
		_, readErr := io.Copy(io.Discard, request.Body)
		if err := errors.Join(readErr, os.Rename(path+".new", path)); err != nil {
			t.Error(err)
		}
		_ = json.NewEncoder(writer).Encode(describeContent("a", content))
	})
	_, err := batch.makeFileTask(path, int64(len(content)), client.Name{Bucket: "family", Key: "a"}, client.Object{}).Run(t.Context(), func(int64) {})
	if err == nil || !strings.Contains(err.Error(), "was modified") {
		t.Errorf("the error is %v; expected one for the modification", err)
	}
}
