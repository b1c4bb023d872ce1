//go:build unix

package clustertest

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/peer"
)

// File is an acknowledged upload.
type File struct {
	Content []byte
	Hash    string
	FileID  string
}

// MakeContent returns size random bytes.
func MakeContent(size int) []byte {
	content := make([]byte, size)
	_, _ = rand.Read(content)
	return content
}

// Upload stores content by hash. It repeats a refused upload, as a client would.
func (c *Cluster) Upload(content []byte) (file File) {
	c.T.Helper()
	c.WaitUntil(func() (err error) {
		file, err = c.tryUpload(content)
		return err
	})
	return file
}

// UploadOnce stores content by hash, and ends the test if the first attempt is refused.
func (c *Cluster) UploadOnce(content []byte) File {
	c.T.Helper()
	file, err := c.tryUpload(content)
	c.Require(err)
	return file
}

// UploadWithoutSpares stores content on exactly the first Settings.Target peers, and returns them. A gateway gives spare
// slots to other peers when its targets answer slowly, so those are stopped during the upload. All peers must be running.
func (c *Cluster) UploadWithoutSpares(content []byte) (file File, holders []string) {
	c.T.Helper()
	peers, targetCount := c.ListNodes(localcluster.RolePeer), int(c.Options.Settings.Target)
	c.ApplyToNodes(c.KillNode, peers[targetCount:]...)
	c.WaitForPeersOnline(targetCount)
	file = c.Upload(content)
	holders = c.WaitForHolders(file, "online", targetCount)
	c.ApplyToNodes(c.StartNode, peers[targetCount:]...)
	c.WaitForPeersOnline(len(peers))
	return file, holders
}

func (c *Cluster) tryUpload(content []byte) (File, error) {
	result, err := c.API.PutBytes(c.T.Context(), content)
	if err != nil {
		return File{}, err
	}
	copies, err := c.API.ListCopies(c.T.Context(), result.SHA256)
	return File{content, result.SHA256, copies.FileID}, err
}

// CheckRead returns the error of a read by hash. Wrong bytes end the test.
func (c *Cluster) CheckRead(file File) error {
	c.T.Helper()
	var body bytes.Buffer
	if _, err := c.API.Get(c.T.Context(), file.Hash, &body); err != nil {
		return err
	}
	if !bytes.Equal(body.Bytes(), file.Content) {
		c.T.Fatalf("file %s has wrong bytes", file.Hash)
	}
	return nil
}

// ListHolders returns the peers that the catalog lists for a file in a state, such as "online".
func (c *Cluster) ListHolders(file File, state string) (names []string, err error) {
	list, err := c.API.ListCopies(c.T.Context(), file.Hash)
	for _, holder := range list.Copies {
		if holder.State == state {
			names = append(names, holder.Peer)
		}
	}
	return names, err
}

// WaitForHolders waits until the catalog lists count holders of a file in a state, and returns them.
func (c *Cluster) WaitForHolders(file File, state string, count int) (names []string) {
	c.T.Helper()
	c.WaitUntil(func() (err error) {
		if names, err = c.ListHolders(file, state); err == nil && len(names) != count {
			return fmt.Errorf("%s holders are %v, expected %d", state, names, count)
		}
		return err
	})
	return names
}

// ListDiskCopies returns the peers whose disks have an intact copy of a file.
func (c *Cluster) ListDiskCopies(file File) (names []string) {
	c.T.Helper()
	for _, name := range c.ListNodes(localcluster.RolePeer) {
		directory := c.GetNode(name).DataDirectory
		// A wiped peer has no directory until it has started.
		if _, err := os.Stat(directory); errors.Is(err, fs.ErrNotExist) {
			continue
		}
		copies, err := peer.Inspect(directory)
		c.Require(err)
		for _, status := range copies {
			if fmt.Sprint(status.FileID) == file.FileID && status.Intact {
				names = append(names, name)
			}
		}
	}
	return names
}

// WaitForDiskCopies waits until count disks have an intact copy of a file.
func (c *Cluster) WaitForDiskCopies(file File, count int) {
	c.T.Helper()
	c.WaitUntil(func() error {
		if names := c.ListDiskCopies(file); len(names) != count {
			return fmt.Errorf("copies are on the disks of %v, expected %d", names, count)
		}
		return nil
	})
}
