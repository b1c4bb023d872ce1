package fsutil

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"testing"
)

func TestWriteFileAtomic(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, "file")
	for _, expected := range []string{"longer content", "short"} {
		if err := WriteFileAtomic(path, []byte(expected), 0o640); err != nil {
			t.Fatal(err)
		}
		if actual, err := os.ReadFile(path); err != nil || string(actual) != expected {
			t.Fatalf("file has %q, %v; expected %q", actual, err, expected)
		}
	}
	if info, _ := os.Stat(path); runtime.GOOS != "windows" && info.Mode() != 0o640 {
		t.Errorf("mode is %v", info.Mode())
	}

	subdirectory := filepath.Join(directory, "subdirectory")
	if err := os.Mkdir(subdirectory, 0o700); err != nil {
		t.Fatal(err)
	}
	if err := WriteFileAtomic(subdirectory, nil, 0o600); err == nil {
		t.Error("a directory was replaced")
	}
	if entries, _ := os.ReadDir(directory); len(entries) != 2 {
		t.Errorf("a temporary file remains in %v", entries)
	}
}

func TestLockDirectory(t *testing.T) {
	path := filepath.Join(t.TempDir(), "parent", "data")
	for range 2 {
		unlock, err := LockDirectory(path)
		if err != nil {
			t.Fatal(err)
		}
		if _, err := LockDirectory(path); !errors.Is(err, ErrLocked) {
			t.Errorf("second lock returned %v", err)
		}
		if err := unlock(); err != nil {
			t.Fatal(err)
		}
	}
}
