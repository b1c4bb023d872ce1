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
)

func TestPeersStoreNoPlaintextOrContentHash(t *testing.T) {
	cluster := startCluster(t, nil)
	file := cluster.upload(makeContent(100_000))
	cluster.waitForDiskCopies(file, 8)
	cluster.Stop()
	hash, err := hex.DecodeString(file.hash)
	cluster.require(err)
	fileID, err := hex.DecodeString(file.fileID)
	cluster.require(err)
	secrets := map[string][]byte{"content": file.content[1000:1032], "SHA-256": hash, "SHA-256 as text": []byte(file.hash)}
	packCount := 0
	for _, name := range cluster.listNodes(localcluster.RolePeer) {
		cluster.require(filepath.WalkDir(cluster.getDataDirectory(name), func(path string, entry fs.DirEntry, err error) error {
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
