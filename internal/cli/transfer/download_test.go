package transfer

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/client"
)

func describeContent(key, content string) client.Object {
	return client.Object{Name: client.Name{Key: key}, File: client.File{SHA256: fmt.Sprintf("%x", sha256.Sum256([]byte(content))), Size: int64(len(content))}}
}

func TestDownloadRenamesOnlyTheFileThatItVerified(t *testing.T) {
	object, path := describeContent("photo", "content"), filepath.Join(t.TempDir(), "photo")
	for _, otherContent := range []string{"", "damaged"} {
		batch := newTestBatch(t, Options{}, func(writer http.ResponseWriter, _ *http.Request) {
			// A second run has removed the partial file, and a third has created its own.
			partialPath := makePartialPath(path, object.File)
			if err := errors.Join(os.Remove(partialPath), os.WriteFile(partialPath, []byte(otherContent), 0o600)); err != nil {
				t.Error(err)
			}
			fmt.Fprint(writer, "content")
		})
		_, err := batch.DownloadFile(t.Context(), object, path)
		if content, readErr := os.ReadFile(path); !errors.Is(err, client.ErrConflict) || !errors.Is(readErr, os.ErrNotExist) {
			t.Errorf("the download returned %v, and the output has %q; expected a conflict and no output", err, content)
		}
	}
}

func TestRerunRemovesPrivatePartialFilesOfItsOutputs(t *testing.T) {
	for _, key := range []string{"single", "photo", "inner/photo"} {
		object, path := describeContent(key, "content"), filepath.FromSlash(key)
		batch := newTestBatch(t, Options{}, func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprint(writer, "content") })
		root, err := os.OpenRoot(t.TempDir())
		require(t, err)
		defer root.Close()
		require(t, root.Mkdir("inner", 0o700))
		// A run ends just before its last rename. Its goroutine's deferred calls see no error, so they remove nothing.
		var abandonedPath string
		var killed sync.WaitGroup
		killed.Go(func() {
			_ = batch.writeFile(t.Context(), root, path, nil, object, func(int64) {}, func(privatePath string) error {
				abandonedPath = privatePath
				runtime.Goexit()
				return nil
			})
		})
		killed.Wait()
		_, err = root.Stat(abandonedPath)
		require(t, err)
		otherPath, lockedPath := makePrivatePath(makePartialPath(path, describeContent(key, "other").File)), makePrivatePath(makePartialPath(path, object.File))
		require(t, root.WriteFile(otherPath, []byte("other"), 0o600))
		userPath := strings.TrimSuffix(makePartialPath(path, object.File), partialSuffix) + "-backup" + partialSuffix
		require(t, root.WriteFile(userPath, []byte("backup"), 0o600))
		locked, _, err := openPartial(root, lockedPath, 0o600)
		require(t, err)
		defer locked.Close()

		if key == "single" {
			_, err = batch.DownloadFile(t.Context(), object, filepath.Join(root.Name(), path))
		} else {
			_, err = batch.RunOne(t.Context(), slices.Collect(planDownload(t, batch, root, object).tasks)[0])
		}
		require(t, err)
		for checkedPath, isExpected := range map[string]bool{path: true, abandonedPath: false, otherPath: true, userPath: true, lockedPath: true} {
			if _, err := root.Stat(checkedPath); (err == nil) != isExpected {
				t.Errorf("key %s: the stat of %s returned %v; expected it to exist: %t", key, checkedPath, err, isExpected)
			}
		}
	}
}

// A second run removes the unlocked file of the first just before its last rename.
func TestDownloadSucceedsIfOtherRunFinishesItsOutput(t *testing.T) {
	for _, isOutputKept := range []bool{true, false} {
		object, directory := describeContent("photo", "content"), t.TempDir()
		batch := newTestBatch(t, Options{}, func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprint(writer, "content") })
		root, err := os.OpenRoot(directory)
		require(t, err)
		defer root.Close()
		err = batch.writeFile(t.Context(), root, object.Key, nil, object, func(int64) {}, func(privatePath string) error {
			_, err := batch.DownloadFile(t.Context(), object, filepath.Join(directory, object.Key))
			if require(t, err); !isOutputKept {
				require(t, root.WriteFile(object.Key, []byte("changed"), 0o600))
			}
			return root.Rename(privatePath, object.Key)
		})
		if (err == nil) != isOutputKept {
			t.Errorf("the first run returned %v, and isOutputKept is %t; expected success only with the right output", err, isOutputKept)
		}
	}
}

func TestDownloadKeepsDistantModTime(t *testing.T) {
	object, path := describeContent("photo", "content"), filepath.Join(t.TempDir(), "photo")
	object.ModTime = time.Date(2300, 1, 1, 0, 0, 0, 500, time.UTC)
	batch := newTestBatch(t, Options{}, func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprint(writer, "content") })
	_, err := batch.DownloadFile(t.Context(), object, path)
	require(t, err)
	info, err := os.Stat(path)
	require(t, err)
	// Some filesystems end in 2038, and use their last second for any later time.
	if actual := info.ModTime(); !actual.Equal(object.ModTime) && actual.Unix() != 1<<31-1 {
		t.Errorf("the modification time is %v; expected %v", actual, object.ModTime)
	}
}

func TestAliasIsFoundWithoutItsInode(t *testing.T) {
	batch := newTestBatch(t, Options{Overwrite: true}, func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprint(writer, "other") })
	root, err := os.OpenRoot(t.TempDir())
	require(t, err)
	defer root.Close()
	// As on a filesystem that ignores case, the directory lists one spelling, and the other has no equal inode.
	require(t, root.WriteFile("photo", []byte("first"), 0o600))
	_, err = batch.downloadIntoTree(t.Context(), &outputTree{root: root}, []string{"PHOTO"}, "photo", describeContent("photo", "other"), func(int64) {})
	if !errors.Is(err, client.ErrConflict) {
		t.Errorf("the download returned %v; expected a conflict", err)
	}
}

func TestOverloadedDownloadsRunAgainWithFewerBesideThem(t *testing.T) {
	const fileCount = 2 * DefaultParallelism
	var requestCounts [fileCount]atomic.Int32
	var objects []client.Object
	indexes := map[string]int{}
	for index := range fileCount {
		objects = append(objects, describeContent(fmt.Sprint(index), fmt.Sprint(index)))
		indexes["/v1/files/"+objects[index].SHA256] = index
	}
	var activeCount atomic.Int32
	batch := newTestBatch(t, Options{}, func(writer http.ResponseWriter, request *http.Request) {
		index := indexes[request.URL.Path]
		isAlone := activeCount.Add(1) == 1
		isRefused := requestCounts[index].Add(1) < 4 || !isAlone
		if activeCount.Add(-1); isRefused {
			http.Error(writer, `{"code":"overloaded","message":"saturated"}`, http.StatusServiceUnavailable)
			return
		}
		fmt.Fprint(writer, index)
	})
	root, err := os.OpenRoot(t.TempDir())
	require(t, err)
	defer root.Close()
	if summary, err := batch.Run(t.Context(), planDownload(t, batch, root, objects...)); err != nil || summary.DoneCount != fileCount {
		t.Errorf("%d of %d files were fetched: %v", summary.DoneCount, fileCount, err)
	}
}

func TestUnchangedFilesEndASeriesOfRefusals(t *testing.T) {
	tasks := make([]Task, 4*maxConsecutiveOutages)
	for index := range tasks {
		tasks[index].Run = func(context.Context, func(int64)) (bool, error) {
			if index%2 == 0 {
				return true, nil
			}
			return false, &client.Error{StatusCode: http.StatusServiceUnavailable, Code: "upload_refused"}
		}
	}
	if summary, _ := newTestBatch(t, Options{Parallelism: 1}, nil).Run(t.Context(), NewPlan(tasks...)); *summary.RemainingCount != 0 {
		t.Errorf("%d files were not tried", *summary.RemainingCount)
	}
}

func TestOverlappingDownloadKeepsFinishedFile(t *testing.T) {
	object, path := describeContent("photo", "content"), filepath.Join(t.TempDir(), "photo")
	root, err := os.OpenRoot(filepath.Dir(path))
	require(t, err)
	defer root.Close()
	second := newTestBatch(t, Options{}, func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprint(writer, "content") })
	first := newTestBatch(t, Options{}, func(writer http.ResponseWriter, _ *http.Request) {
		// The user edits the second run's output in place, before the first run receives a byte.
		_, err := second.DownloadFile(t.Context(), object, path)
		if err = errors.Join(err, os.WriteFile(path, []byte("changed"), 0o600)); err != nil {
			t.Error(err)
		}
		fmt.Fprint(writer, "content")
	})
	_, err = first.RunOne(t.Context(), slices.Collect(planDownload(t, first, root, object).tasks)[0])
	if content, _ := os.ReadFile(path); string(content) != "changed" || !errors.Is(err, client.ErrConflict) {
		t.Errorf("the first run returned %v, and the output has %q; expected a conflict and the edit", err, content)
	}
	if entries, err := os.ReadDir(filepath.Dir(path)); err != nil || len(entries) != 1 {
		t.Errorf("the directory has %v, %v; expected only the output", entries, err)
	}
}
