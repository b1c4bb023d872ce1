package client_test

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/client"
)

func TestModifiedFileIsNeverSentCompletely(t *testing.T) {
	const size = 512 << 10
	archive := connectToHandler(t, func(writer http.ResponseWriter, request *http.Request) {
		if _, err := io.Copy(io.Discard, request.Body); err == nil {
			t.Errorf("%s received a complete body", request.URL.Path)
		}
		fmt.Fprint(writer, "{}")
	})
	uploads := map[string]func(*os.File, func(int64)) error{
		"Put": func(file *os.File, onProgress func(int64)) error {
			_, err := archive.PutWithProgress(t.Context(), file, size, onProgress)
			return err
		},
		"PutObject": func(file *os.File, onProgress func(int64)) error {
			_, err := archive.PutObject(t.Context(), client.Name{Bucket: "bucket", Key: "key"}, file, size, client.PutOptions{OnProgress: onProgress})
			return err
		},
	}
	for modification, modify := range map[string]func(*os.File) error{
		"growth":     func(file *os.File) error { return file.Truncate(size + 1) },
		"truncation": func(file *os.File) error { return file.Truncate(size / 2) },
		"overwrite":  func(file *os.File) error { _, err := file.WriteAt([]byte{1}, 0); return err },
	} {
		for method, upload := range uploads {
			file, err := os.Create(filepath.Join(t.TempDir(), "tape"))
			if err != nil {
				t.Fatal(err)
			}
			t.Cleanup(func() { _ = file.Close() })
			if err := errors.Join(file.Truncate(size), os.Chtimes(file.Name(), time.Time{}, time.Unix(1e9, 0))); err != nil {
				t.Fatal(err)
			}
			modifyOnce := sync.OnceValue(func() error { return modify(file) })
			if err := upload(file, func(int64) { _ = modifyOnce() }); !errors.Is(err, client.ErrModified) {
				t.Errorf("%s returned %v after the %s, which returned %v; expected ErrModified", method, err, modification, modifyOnce())
			}
		}
	}
}

func TestModificationAfterCompleteAttemptLeavesOutcomeUnknown(t *testing.T) {
	path := filepath.Join(t.TempDir(), "letter")
	if err := os.WriteFile(path, []byte("uploaded"), 0o600); err != nil {
		t.Fatal(err)
	}
	archive := connectToHandler(t, func(_ http.ResponseWriter, request *http.Request) {
		if _, err := io.Copy(io.Discard, request.Body); err == nil {
			if err := os.WriteFile(path, []byte("edited again"), 0o600); err != nil {
				t.Error(err)
			}
		}
		panic(http.ErrAbortHandler)
	})
	file, err := os.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	if _, err := archive.Put(t.Context(), file, 8); !errors.Is(err, client.ErrUnavailable) || errors.Is(err, client.ErrModified) {
		t.Errorf("Put returned %v; expected only ErrUnavailable", err)
	}
}
