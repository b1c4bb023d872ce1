package upload

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/gateway/cache"
	"github.com/selwyn-commons/holdfast/internal/gateway/fetch"
)

func TestStalledSpoolRefusesUpload(t *testing.T) {
	disk, err := cache.OpenDisk(t.TempDir(), 0)
	testutil.RequireNoError(t, err)
	spool, err := openSpool(t.TempDir(), disk)
	testutil.RequireNoError(t, err)
	spool.guard.Timeout = 50 * time.Millisecond
	// A pipe without a reader blocks a write as a stalled disk does.
	reader, writer, err := os.Pipe()
	testutil.RequireNoError(t, err)
	defer writer.Close()
	defer reader.Close()
	result := make(chan error, 1)
	go func() { result <- (&spoolFile{spool: spool, file: writer}).appendBytes(make([]byte, 4<<20)) }()
	testutil.WaitUntil(t, "the write has ended", func() bool { return len(result) > 0 })
	if err := <-result; !errors.Is(err, fetch.ErrOverloaded) {
		t.Errorf("the write returned %v; expected %v", err, fetch.ErrOverloaded)
	}
}

func TestOpenSpoolRemovesOnlySpoolFiles(t *testing.T) {
	directory := t.TempDir()
	for _, name := range []string{spoolFilePrefix + "1", "other"} {
		if err := os.WriteFile(filepath.Join(directory, name), nil, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	if _, err := openSpool(directory, nil); err != nil {
		t.Fatal(err)
	}
	if entries, _ := os.ReadDir(directory); len(entries) != 1 || entries[0].Name() != "other" {
		t.Errorf("the directory contains %v", entries)
	}
}
