//go:build unix

package e2e

import (
	"encoding/hex"
	"errors"
	"fmt"
	"net/http"

	"github.com/selwyn-commons/holdfast/client"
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

func (c *testCluster) requireAbsent(files ...clustertest.File) {
	c.T.Helper()
	for _, file := range files {
		if err := c.CheckRead(file); !errors.Is(err, client.ErrNotFound) {
			c.T.Fatalf("read of absent file %s returned %v", file.Hash, err)
		}
	}
}

// uploadToAll uploads a file and waits for all of its copies.
func (c *testCluster) uploadToAll(content []byte) clustertest.File {
	c.T.Helper()
	file := c.UploadOnce(content)
	c.WaitForHolders(file, "online", int(c.Options.Settings.Target))
	return file
}

func (c *testCluster) deleteFromDisks(file clustertest.File, remainingCount int) {
	c.T.Helper()
	c.Require(c.API.Delete(c.T.Context(), file.Hash))
	c.WaitForDiskCopies(file, remainingCount)
}

func (c *testCluster) decodeFileID(file clustertest.File) []byte {
	fileID, err := hex.DecodeString(file.FileID)
	c.Require(err)
	return fileID
}

func (c *testCluster) checkStatusCode(expected int, method, path string, body []byte) error {
	response, err := c.SendRequest(0, method, path, body)
	if err == nil && response.StatusCode != expected {
		return fmt.Errorf("%s %s has status %d, expected %d", method, path, response.StatusCode, expected)
	}
	return err
}

func (c *testCluster) waitForStatusCode(expected int, path string) {
	c.T.Helper()
	c.WaitUntil(func() error { return c.checkStatusCode(expected, http.MethodGet, path, nil) })
}
