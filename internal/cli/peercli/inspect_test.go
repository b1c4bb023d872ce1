package peercli

import (
	"bytes"
	"encoding/json"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/spf13/cobra"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/peer"
	"github.com/selwyn-commons/holdfast/internal/peer/pack"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestInspectFailsUnlessDirectoryIsComplete(t *testing.T) {
	directory := t.TempDir()
	requireResult := func(expectedCode cliutil.ExitCode, expectedCount int) {
		t.Helper()
		var output bytes.Buffer
		root := &cobra.Command{Use: "holdfast"}
		root.PersistentFlags().Bool("json", false, "")
		root.AddCommand(newInspectCommand())
		root.SetOut(&output)
		root.SetErr(io.Discard)
		code := cliutil.Execute(t.Context(), root, []string{"inspect", directory, "--json"})
		var report struct{ Copies []any }
		if err := json.Unmarshal(output.Bytes(), &report); err != nil || code != expectedCode || report.Copies == nil || len(report.Copies) != expectedCount {
			t.Fatalf("inspect exited with %d and printed %s; expected %d and %d copies", code, &output, expectedCode, expectedCount)
		}
	}
	requireResult(cliutil.ExitNotFound, 0)

	store, err := pack.Open(directory, pack.Options{})
	testutil.RequireNoError(t, err)
	payload := []byte("sealed")
	_, err = store.Append(&wire.AppendRequest{
		VolumeId: 1, Placement: 1, PayloadCrc32C: crc32.Checksum(payload, crc32.MakeTable(crc32.Castagnoli)),
		File: &wire.FileEntry{FileId: make([]byte, 32), Generation: 1, SealedSize: int64(len(payload))},
	}, payload)
	store.Close()
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory, peer.IdentityFileName), nil, 0o600))
	requireResult(cliutil.ExitSuccess, 1)

	testutil.RequireNoError(t, os.Remove(filepath.Join(directory, "packs", "0000000000000001.pack")))
	requireResult(cliutil.ExitCorrupt, 1)
}
