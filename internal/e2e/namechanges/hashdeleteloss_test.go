//go:build unix

package namechanges

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/gateway"
	"github.com/selwyn-commons/holdfast/internal/gateway/names"
	"github.com/selwyn-commons/holdfast/internal/protocol/identity"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// startClusterAfterLoss restores a backup in which content has one retained version, of the key "earlier", and the key "existing" has other content.
func startClusterAfterLoss(t *testing.T) (c testCluster, content []byte) {
	c, content = startCluster(t), makeContent()
	c.putObject("existing", makeContent())
	c.putObject("earlier", content)
	c.deleteObject("earlier")
	backupPath := c.TakeBackup()
	c.DestroyNodes(c.ListServers()...)
	c.AcceptLoss(backupPath)
	c.WaitForPeersOnline(len(c.Options.Peers))
	c.RequireStatus(http.StatusOK, http.MethodGet, makeObjectPath("existing"), nil)
	c.RequireStatus(http.StatusOK, http.MethodGet, makeFilePath(content), nil)
	return c, content
}

// interruptFileDeleteAfterPurge stands for a gateway that stops once a delete by hash has purged the only version of content.
func (c testCluster) interruptFileDeleteAfterPurge(idempotencyKey string, content []byte) {
	cluster := &interceptingCluster{
		Cluster: c.Client(), isPartitioned: true, matches: isVersionPurge,
		intercept: func(deliver func() (link.Response, error)) (link.Response, error) {
			if _, err := deliver(); err != nil {
				c.T.Errorf("the purge failed: %v", err)
			}
			return link.Response{}, link.Errorf(link.CodeInvalid, "the gateway has stopped")
		},
	}
	if err := c.openStore(cluster).DeleteFile(c.newKeyedContext(idempotencyKey), sha256.Sum256(content)); err == nil || !cluster.hasIntercepted.Load() {
		c.T.Fatalf("the delete returned %v; expected a failure after its purge", err)
	}
}

func isVersionPurge(command *wire.NameCommand) bool { return command.GetPurgeVersions() != nil }

// sendRefusedUpload uploads content to the key "existing" with a precondition that fails.
func (c testCluster) sendRefusedUpload(content []byte) {
	c.T.Helper()
	time.Sleep(2 * time.Millisecond) // References are dated in milliseconds.
	c.WaitUntil(func() error {
		_, err := c.NewS3Client(0).PutObject(c.T.Context(), &s3.PutObjectInput{
			Bucket: new(bucket), Key: new("existing"), Body: bytes.NewReader(content), IfNoneMatch: new("*"),
		})
		if err == nil {
			c.T.Fatal("the conditional upload succeeded; expected PreconditionFailed")
		}
		if refusal, ok := errors.AsType[smithy.APIError](err); ok && refusal.ErrorCode() == "PreconditionFailed" {
			return nil
		}
		return err
	})
}

// expectContentAfterDelete ends the test of an issue whose symptom is that deleted content is served by hash.
func (c testCluster) expectContentAfterDelete(issue string, content []byte) {
	c.T.Helper()
	c.RequireStatus(http.StatusNotFound, http.MethodPut, "/v1/buckets/"+bucket+"/undelete/earlier", nil)
	var symptom error
	switch response := c.WaitForAnswer(0, http.MethodGet, makeFilePath(content), nil); {
	case response.StatusCode == http.StatusNotFound:
	case response.StatusCode == http.StatusOK && bytes.Equal(response.Body, content):
		symptom = errors.New("the read by hash has status 200 after the delete")
	default:
		c.T.Fatalf("the read by hash has status %d and the body %.100q; expected 404", response.StatusCode, response.Body)
	}
	testutil.ExpectFailure(c.T, issue, symptom)
}

func TestRetryOfBegunDeleteAfterLossIsNotRefusedForLaterName(t *testing.T) {
	c, content := startClusterAfterLoss(t)
	c.interruptFileDeleteAfterPurge("delete", content)
	time.Sleep(2 * time.Millisecond) // References are dated in milliseconds.
	c.putObject("later", content)
	var symptom error
	switch response := c.WaitForAnswer(0, http.MethodDelete, makeFilePath(content), nil, "Idempotency-Key", "delete"); response.StatusCode {
	case http.StatusNoContent, http.StatusAccepted:
	case http.StatusConflict:
		symptom = errors.New("the retry has status 409")
	default:
		t.Fatalf("the retry has status %d: %s; expected 204", response.StatusCode, response.Body)
	}
	c.RequireStatus(http.StatusOK, http.MethodGet, makeObjectPath("later"), nil)
	testutil.ExpectFailure(t, "after an accepted loss, the retry of a begun delete by hash is refused for a later name", symptom)
}

func TestRetryOfBegunDeleteAfterLossRemovesFileDespiteRefusedUpload(t *testing.T) {
	c, content := startClusterAfterLoss(t)
	c.interruptFileDeleteAfterPurge("delete", content)
	c.sendRefusedUpload(content)
	c.requireFileDelete(content, "Idempotency-Key", "delete")
	c.expectContentAfterDelete("a refused upload makes the retry of a delete by hash keep content from before an accepted loss", content)
}

// openDeletingStore is openStore for a store that can also end a delete by hash, which calls no peer.
func (c testCluster) openDeletingStore(cluster gateway.Cluster) *names.Store {
	file, err := identity.LoadClusterFile(c.Manifest().ClusterFile)
	c.Require(err)
	pool := c.GetPool()
	files, err := gateway.New(gateway.Config{
		Key: file.Key, Peers: struct{ gateway.Peers }{}, Cluster: c.Client(), SpoolDirectory: c.T.TempDir(), CacheDirectory: c.T.TempDir(),
		GetGateway: func(address string) link.Caller { return pool.Get(address) },
	})
	c.Require(err)
	c.T.Cleanup(files.Close)
	store := names.New(names.Config{Key: file.Key, Files: files, Cluster: cluster})
	c.T.Cleanup(store.Close)
	return store
}

func TestDeleteByHashAfterLossRemovesFileDespiteRefusedUpload(t *testing.T) {
	c, content := startClusterAfterLoss(t)
	isPurgePending, isUploadRefused := make(chan struct{}), make(chan struct{})
	cluster := &interceptingCluster{
		Cluster: c.Client(), matches: isVersionPurge,
		intercept: func(deliver func() (link.Response, error)) (link.Response, error) {
			close(isPurgePending)
			select {
			case <-isUploadRefused:
			case <-t.Context().Done():
			}
			return deliver()
		},
	}
	store, result := c.openDeletingStore(cluster), make(chan error, 1)
	go func() { result <- store.DeleteFile(t.Context(), sha256.Sum256(content)) }()
	select {
	case <-isPurgePending:
	case err := <-result:
		t.Fatalf("the delete returned %v before its purge", err)
	}
	c.sendRefusedUpload(content)
	close(isUploadRefused)
	if err := <-result; err != nil && !errors.Is(err, gateway.ErrDeletePending) {
		t.Fatalf("the delete returned %v; expected success", err)
	}
	c.expectContentAfterDelete("a refused upload makes a delete by hash keep content from before an accepted loss", content)
}
