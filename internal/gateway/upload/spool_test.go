package upload

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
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
	file, err := spool.createFile(0)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, file.file.Close())
	file.file = writer
	result := make(chan error, 1)
	go func() { result <- file.appendBytes(make([]byte, 4<<20)) }()
	testutil.WaitUntil(t, "the write has ended", func() bool { return len(result) > 0 })
	if err := <-result; !errors.Is(err, fetch.ErrOverloaded) {
		t.Errorf("the write returned %v; expected %v", err, fetch.ErrOverloaded)
	}
}

func TestSpoolFileIsEncrypted(t *testing.T) {
	disk, err := cache.OpenDisk(t.TempDir(), 0)
	testutil.RequireNoError(t, err)
	spool, err := openSpool(t.TempDir(), disk)
	testutil.RequireNoError(t, err)
	file, err := spool.createFile(0)
	testutil.RequireNoError(t, err)
	defer file.remove()
	const text = "a private letter"
	content := bytes.Repeat([]byte(text), 3*spoolBlockBytes/len(text))
	// The writes start at every offset within a cipher block.
	for chunk := range slices.Chunk(content, 1001) {
		testutil.RequireNoError(t, file.appendBytes(chunk))
	}
	stored, err := os.ReadFile(file.file.Name())
	if testutil.RequireNoError(t, err); len(stored) != len(content) || bytes.Contains(stored, []byte(text)) || bytes.Contains(stored[len(text):], stored[:len(text)]) {
		t.Errorf("the file has %d bytes with plain or repeated blocks; expected %d encrypted ones", len(stored), len(content))
	}
	buffer := make([]byte, 2*spoolBlockBytes)
	if testutil.RequireNoError(t, file.readBlocks(buffer, spoolBlockBytes)); !bytes.Equal(buffer, content[spoolBlockBytes:]) {
		t.Error("the blocks differ from the appended bytes")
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
