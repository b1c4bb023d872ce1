//go:build unix

package e2e

import (
	"bytes"
	"encoding/hex"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
)

func TestPeersStoreNoPlaintextOrContentHash(t *testing.T) {
	cluster := startCluster(t, nil)
	file := cluster.UploadOnce(clustertest.MakeContent(100_000))
	cluster.WaitForDiskCopies(file, 8)
	cluster.Stop()
	hash, err := hex.DecodeString(file.Hash)
	cluster.Require(err)
	fileID, err := hex.DecodeString(file.FileID)
	cluster.Require(err)
	secrets := map[string][]byte{"content": file.Content[1000:1032], "SHA-256": hash, "SHA-256 as text": []byte(file.Hash)}
	packCount := 0
	for _, name := range cluster.ListNodes(localcluster.RolePeer) {
		cluster.Require(filepath.WalkDir(cluster.GetNode(name).DataDirectory, func(path string, entry fs.DirEntry, err error) error {
			if err != nil || !entry.Type().IsRegular() {
				return err
			}
			data, err := os.ReadFile(path)
			// A pack's index copy has the ID too, from about a second after the upload.
			if bytes.Contains(data, fileID) && filepath.Ext(path) == ".pack" {
				packCount++
			}
			for kind, secret := range secrets {
				if bytes.Contains(data, secret) {
					t.Errorf("%s contains the file's %s", path, kind)
				}
			}
			return err
		}))
	}
	if packCount != 8 {
		t.Fatalf("the search found the file's ID in %d files, expected 8 packs", packCount)
	}
}
