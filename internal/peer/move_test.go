package peer

import (
	"context"
	"crypto/rand"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/base/fsutil"
	"github.com/selwyn-commons/holdfast/internal/base/testutil"
)

const movedPackPath = "packs/0000000000000001.pack"

// prepareMove returns the move of a stopped peer with two packs, and that peer's files.
func prepareMove(t *testing.T) (*Move, map[string]string) {
	c, m := newFakeCluster(t, 1), &Move{Source: t.TempDir(), Destination: filepath.Join(t.TempDir(), "new", "disk")}
	invitation, _ := c.invite()
	stop := startPeer(t, m.Source, invitation)
	c.waitForLinks(c.addresses...)
	stop()
	for _, path := range []string{movedPackPath, "packs/0000000000000002.pack", "packs/0000000000000002.index"} {
		testutil.RequireNoError(t, os.WriteFile(filepath.Join(m.Source, path), []byte(strings.Repeat(rand.Text(), 3000)), 0o600))
	}
	testutil.RequireNoError(t, m.CheckDestination())
	return m, readPeerFiles(t, m.Source)
}

// readPeerFiles returns the content of the files that a peer needs, by path.
func readPeerFiles(t *testing.T, directory string) map[string]string {
	files := map[string]string{}
	testutil.RequireNoError(t, fs.WalkDir(os.DirFS(directory), ".", func(path string, _ fs.DirEntry, err error) error {
		if strings.HasPrefix(path, "packs/0") || strings.HasSuffix(path, ".json") && path != controlFileName {
			content, err := os.ReadFile(filepath.Join(directory, path))
			files[path] = string(content)
			return err
		}
		return err
	}))
	return files
}

func requirePeerFiles(t *testing.T, directory string, expected map[string]string) {
	t.Helper()
	if actual := readPeerFiles(t, directory); !maps.Equal(actual, expected) {
		t.Fatalf("%s has %d of the peer's files, which differ from the expected %d", directory, len(actual), len(expected))
	}
}

func ignoreProgress(float64) {}

func TestMoveInterruptedAtAnyWriteLosesNothing(t *testing.T) {
	m, files := prepareMove(t)
	for writeCount := 1; m.SourceDigest == nil; writeCount++ {
		ctx, cancel := context.WithCancel(t.Context())
		remainingCount := writeCount
		err := m.CopyFiles(ctx, func(float64) {
			if remainingCount--; remainingCount == 0 {
				cancel()
			}
		})
		if cancel(); errors.Is(err, context.Canceled) != (m.SourceDigest == nil) || err == nil && writeCount < 10 {
			t.Fatalf("an interruption at write %d returned %v", writeCount, err)
		}
		requirePeerFiles(t, m.Source, files)
		if err := runPeer(t.Context(), m.Destination, ""); err == nil {
			t.Fatal("a peer ran in the destination of an unfinished move")
		}
	}
	// Each repetition stands for a crash after the previous one.
	for range 2 {
		testutil.RequireNoError(t, errors.Join(m.Activate(), m.Activate(), m.RemoveSource(), m.Abandon()))
		requirePeerFiles(t, m.Destination, files)
		if entries, err := os.ReadDir(m.Source); err != nil || len(entries) > 0 {
			t.Fatalf("the source has %v, %v", entries, err)
		}
	}
}

func TestMoveKeepsSourceUnlessDestinationHasAllOfIt(t *testing.T) {
	m, files := prepareMove(t)
	unlock, err := fsutil.LockDirectory(m.Source)
	testutil.RequireNoError(t, err)
	if err := errors.Join(m.CopyFiles(t.Context(), ignoreProgress), unlock()); !errors.Is(err, fsutil.ErrLocked) {
		t.Fatalf("the move of a running peer returned %v", err)
	}

	err = m.CopyFiles(t.Context(), func(fraction float64) {
		if fraction > 0.4 {
			_ = os.Truncate(filepath.Join(m.Destination, movedPackPath), 1)
		}
	})
	if err == nil || !strings.Contains(err.Error(), "differs from its original") {
		t.Fatalf("a move to a disk that damages a pack returned %v", err)
	}
	testutil.RequireNoError(t, m.Abandon())
	requirePeerFiles(t, m.Destination, nil)

	testutil.RequireNoError(t, errors.Join(m.CopyFiles(t.Context(), ignoreProgress), os.Rename(m.Destination, m.Destination+".away")))
	if !errors.Is(m.Activate(), ErrNotEnrolled) || m.RemoveSource() == nil {
		t.Fatal("the move finished without its destination")
	}
	files[movedPackPath] += "a later copy"
	testutil.RequireNoError(t, errors.Join(
		os.Rename(m.Destination+".away", m.Destination), os.WriteFile(filepath.Join(m.Source, movedPackPath), []byte(files[movedPackPath]), 0o600), m.Activate()))
	if m.RemoveSource() == nil {
		t.Fatal("the move deleted a source that had changed")
	}
	requirePeerFiles(t, m.Source, files)

	other, otherFiles := prepareMove(t)
	for range 2 {
		if m.Destination = other.Source; m.CopyFiles(t.Context(), ignoreProgress) == nil || m.Abandon() != nil {
			t.Fatal("the move accepted another peer's directory")
		}
		requirePeerFiles(t, other.Source, otherFiles)
		_ = os.Remove(filepath.Join(other.Source, IdentityFileName))
		delete(otherFiles, IdentityFileName)
	}
}
