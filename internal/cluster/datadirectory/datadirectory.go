// Package datadirectory binds a server's data directory to its cluster.
package datadirectory

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/selwyn-commons/holdfast/internal/base/fsutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
)

// clusterIDFileName is the file in a server's data directory that has a fingerprint of the cluster key.
const clusterIDFileName = "cluster-id"

// ClaimDirectory binds a server's locked data directory to the cluster of key. It returns CodeConflict if the directory belongs to
// another one and hasState is true. Earlier releases bound no directory, so theirs are taken for this cluster's.
func ClaimDirectory(directory string, key crypt.Key, hasState bool) error {
	fingerprint := key.Derive("data directory v1", nil)
	path, expected := filepath.Join(directory, clusterIDFileName), fmt.Sprintf("%x", fingerprint[:16])
	content, err := os.ReadFile(path)
	switch actual := strings.TrimSpace(string(content)); {
	case actual == expected:
		return nil
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return err
	case err == nil && hasState:
		return link.Errorf(link.CodeConflict, "data directory %s belongs to another cluster: %s is %.40q, but the cluster file's key has %q; "+
			"pass that cluster's file, or start on an empty data directory", directory, clusterIDFileName, actual, expected)
	}
	return fsutil.WriteFileAtomic(path, []byte(expected+"\n"), 0o600)
}

// IsDirectoryClaimed reports whether ClaimDirectory has ever bound a directory.
func IsDirectoryClaimed(directory string) bool {
	_, err := os.Stat(filepath.Join(directory, clusterIDFileName))
	return !errors.Is(err, fs.ErrNotExist)
}
