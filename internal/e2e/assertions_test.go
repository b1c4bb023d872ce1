//go:build unix

package e2e

import (
	"encoding/hex"

	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
)

func (c *testCluster) destroyCoordinators() {
	c.T.Helper()
	c.ApplyToNodes(c.WipeNode, c.ListNodes(localcluster.RoleCoordinator)...)
	c.ApplyToNodes(c.StartNode, c.ListNodes(localcluster.RoleCoordinator)...)
}

func (c *testCluster) waitUntilReadable(files ...clustertest.File) {
	c.T.Helper()
	for _, file := range files {
		c.WaitUntil(func() error { return c.CheckRead(file) })
	}
}

// uploadToAll uploads a file and waits for all of its copies.
func (c *testCluster) uploadToAll(content []byte) clustertest.File {
	c.T.Helper()
	file := c.UploadOnce(content)
	c.WaitForHolders(file, "online", int(c.Options.Settings.Target))
	return file
}

func (c *testCluster) decodeFileID(file clustertest.File) []byte {
	fileID, err := hex.DecodeString(file.FileID)
	c.Require(err)
	return fileID
}
