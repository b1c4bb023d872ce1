//go:build unix

package namechanges

import (
	"crypto/sha256"
	"errors"
	"net/http"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/gateway"
	"github.com/selwyn-commons/holdfast/internal/gateway/names"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// interruptFileDelete stands for a gateway that stops after the decision of a delete by hash, and before the purge of its versions.
func (c testCluster) interruptFileDelete(content []byte) {
	cluster := &interceptingCluster{
		Cluster: c.Client(), isPartitioned: true, matches: func(command *wire.NameCommand) bool { return command.GetPurgeVersions() != nil },
		intercept: func(func() (link.Response, error)) (link.Response, error) {
			return link.Response{}, link.Errorf(link.CodeInvalid, "the gateway has stopped")
		},
	}
	if err := c.openStore(cluster).DeleteFile(c.T.Context(), sha256.Sum256(content)); err == nil || !cluster.hasIntercepted.Load() {
		c.T.Fatalf("the delete returned %v; expected a failure at its purge", err)
	}
}

func TestRemovalOfTwoVersionsRestoresNoContentOfBegunDelete(t *testing.T) {
	c, content, name := startCluster(t), makeContent(), names.Name{Bucket: bucket, Key: "photo"}
	store := c.openStore(c.Client())
	var versionIDs []uint64
	for _, versionContent := range [][]byte{content, makeContent(), makeContent()} {
		c.putObject(name.Key, versionContent)
		object, err := c.openStore(c.Client()).Stat(t.Context(), name)
		c.Require(err)
		versionIDs = append(versionIDs, object.VersionId)
	}
	// The removal of the second version finds it retained, and reaches its shard once it is the object.
	cluster := &interceptingCluster{Cluster: c.Client(), matches: isNameChange, intercept: func(deliver func() (link.Response, error)) (link.Response, error) {
		_, err := store.RemoveVersion(t.Context(), name, versionIDs[2])
		c.Require(err)
		c.interruptFileDelete(content)
		return deliver()
	}}
	if _, err := c.openStore(cluster).RemoveVersion(t.Context(), name, versionIDs[1]); !errors.Is(err, gateway.ErrUnavailable) {
		t.Errorf("during the delete by hash, the removal returned %v; expected %v", err, gateway.ErrUnavailable)
	}
	c.requireFileDelete(content)
	_, err := store.RemoveVersion(t.Context(), name, versionIDs[1])
	c.Require(err)
	c.RequireStatus(http.StatusNotFound, http.MethodHead, makeObjectPath(name.Key), nil)
}

// requireFileDelete accepts a pending delete, which has taken effect in the catalog.
func (c testCluster) requireFileDelete(content []byte) {
	c.T.Helper()
	if response := c.WaitForAnswer(0, http.MethodDelete, makeFilePath(content), nil); response.StatusCode != http.StatusNoContent && response.StatusCode != http.StatusAccepted {
		c.T.Fatalf("the delete by hash has status %d: %s; expected 204", response.StatusCode, response.Body)
	}
	c.waitForDeletion(content)
}

func TestInterruptedWriteDoesNotBlockDeleteByHash(t *testing.T) {
	c, content := startCluster(t), makeContent()
	source := c.putObject("source", content).Name
	c.interruptCopy(source, "first-copy")
	c.interruptCopy(source, "second-copy")
	c.RequireStatus(http.StatusConflict, http.MethodDelete, makeFilePath(content), nil)
	c.deleteObject("source")
	c.requireFileDelete(content)
}
