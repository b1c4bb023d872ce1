package transfer

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
)

func require(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newTestBatch(t *testing.T, options Options, handler http.HandlerFunc) *Batch {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	archive, err := client.New(client.Options{Gateways: []string{server.URL}, MaxAttempts: 1})
	require(t, err)
	options.Log = io.Discard
	batch := NewBatch(archive, options)
	t.Cleanup(func() { require(t, batch.Close()) })
	return batch
}

func planDownload(t *testing.T, batch *Batch, root *os.Root, objects ...client.Object) Plan {
	t.Helper()
	plan, err := batch.PlanDownload(root, "", func(yield func(client.Object, error) bool) {
		slices.Values(objects)(func(object client.Object) bool { return yield(object, nil) })
	})
	require(t, err)
	return plan
}

func FuzzConvertKey(f *testing.F) {
	for _, key := range []string{"a/b", "a/", "../a", "/a", `..\a`, "C:a", "a//b", ".", "./", "a/./b", "NUL", ""} {
		f.Add(key, int64(0))
	}
	f.Fuzz(func(t *testing.T, key string, size int64) {
		path, isDirectory, err := convertKey(key, size)
		if err != nil || key == "" {
			return
		}
		if isDirectory {
			key = key[:len(key)-1]
		}
		// A clean path that spells its key cannot be another key's path.
		if !filepath.IsLocal(path) || path != filepath.Clean(path) || path == "." || filepath.ToSlash(path) != key {
			t.Errorf("key %q has the path %q", key, path)
		}
	})
}

// A hard link stands in for a filesystem that ignores the difference between two names.
func TestAliasesNeverOverwriteEachOther(t *testing.T) {
	for _, keys := range [][2]string{{"Photo", "pHOTO"}, {"\u00e9", "e\u0301"}, {"note", "note. "}} {
		batch := newTestBatch(t, Options{Overwrite: true}, func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprint(writer, "first") })
		root, err := os.OpenRoot(t.TempDir())
		require(t, err)
		slices.Sort(keys[:])
		var objects []client.Object
		for index, content := range []string{"first", "other"} {
			objects = append(objects, client.Object{Name: client.Name{Key: keys[index]}, File: client.File{SHA256: fmt.Sprintf("%x", sha256.Sum256([]byte(content))), Size: 5}})
		}
		tasks := slices.Collect(planDownload(t, batch, root, objects...).tasks)
		_, err = batch.RunOne(t.Context(), tasks[0])
		require(t, err)
		if err := root.Link(keys[0], keys[1]); !errors.Is(err, os.ErrExist) {
			require(t, err)
		}
		if _, err = batch.RunOne(t.Context(), tasks[1]); !errors.Is(err, client.ErrConflict) {
			t.Errorf("%q after %q returned %v; expected a conflict", keys[1], keys[0], err)
		}
		require(t, root.Close())
	}
}

func TestUploadReportsUnreadableAndModifiedFiles(t *testing.T) {
	directory := t.TempDir()
	for _, name := range []string{"growing", "removed", "valid"} {
		require(t, os.WriteFile(filepath.Join(directory, name), []byte("content"), 0o600))
	}
	batch := newTestBatch(t, Options{}, func(writer http.ResponseWriter, request *http.Request) {
		if _, _ = io.ReadAll(request.Body); strings.HasSuffix(request.URL.Path, "/growing") {
			_ = os.Truncate(filepath.Join(directory, "growing"), 100)
		}
		fmt.Fprint(writer, "{}")
	})
	tasks, err := batch.PlanUpload(t.Context(), directory, client.Name{Bucket: "bucket"})
	require(t, err)
	require(t, os.Remove(filepath.Join(directory, "removed")))
	summary, err := batch.Run(t.Context(), tasks)
	if cliutil.GetExitCode(err) != cliutil.ExitFailure || summary.DoneCount != 1 || len(summary.Failed) != 2 {
		t.Errorf("the result is %+v, %v; expected 1 stored file and 2 failures", summary, err)
	}
}

func TestOnlyAnOutageStopsBatch(t *testing.T) {
	// A proxy's response has no code.
	for code, isStopped := range map[string]bool{"upload_refused": true, "": true, "unavailable": false} {
		tasks := make([]Task, 10*maxConsecutiveOutages)
		for index := range tasks {
			tasks[index].Run = func(context.Context, func(int64)) (bool, error) {
				return false, &client.Error{StatusCode: http.StatusServiceUnavailable, Code: code}
			}
		}
		summary, err := NewBatch(nil, Options{Parallelism: 2, Log: io.Discard}).Run(t.Context(), NewPlan(tasks...))
		if cliutil.GetExitCode(err) != cliutil.ExitUnavailable || (*summary.RemainingCount > 0) != isStopped || *summary.RemainingCount+len(summary.Failed) != len(tasks) {
			t.Errorf("code %s: %d failed, %d remain, error %v", code, len(summary.Failed), *summary.RemainingCount, err)
		}
	}
}

func TestUnavailableCatalogStopsUpload(t *testing.T) {
	directory := t.TempDir()
	for index := range 2 * maxConsecutiveOutages {
		require(t, os.WriteFile(filepath.Join(directory, fmt.Sprint(index)), nil, 0o600))
	}
	batch := newTestBatch(t, Options{Parallelism: 1}, func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPut {
			writer.Header().Set(client.ErrorCodeHeader, "unavailable")
			writer.WriteHeader(http.StatusServiceUnavailable)
		}
		fmt.Fprint(writer, "{}")
	})
	tasks, err := batch.PlanUpload(t.Context(), directory, client.Name{Bucket: "bucket"})
	require(t, err)
	if summary, err := batch.Run(t.Context(), tasks); cliutil.GetExitCode(err) != cliutil.ExitUnavailable || *summary.RemainingCount == 0 {
		t.Errorf("%d files failed and %d remain, with the error %v; expected a stop", len(summary.Failed), *summary.RemainingCount, err)
	}
}

func TestInterruptedSequenceReportsWhatIsUnknown(t *testing.T) {
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	summary, err := newTestBatch(t, Options{Parallelism: 1}, nil).RunSequence(ctx, func(yield func(Task, error) bool) {
		for index := 0; index < 100 && yield(Task{Run: func(context.Context, func(int64)) (bool, error) {
			if index == 2 {
				interrupt()
			}
			return false, ctx.Err()
		}}, nil); index++ {
		}
	})
	if summary.DoneCount != 2 || summary.UnknownCount != 1 || summary.RemainingCount != nil || !errors.Is(err, context.Canceled) || !strings.Contains(err.Error(), "an unknown number of files") {
		t.Errorf("the summary is %+v, and the error %v; expected 2 done, 1 unknown and no count of the remaining files", summary, err)
	}
}
