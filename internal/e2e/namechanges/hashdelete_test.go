//go:build unix

package namechanges

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/gateway"
	"github.com/selwyn-commons/holdfast/internal/gateway/names"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// interruptFileDelete stands for a gateway that stops after the decision of a delete by hash, and before the purge of its versions.
func (c testCluster) interruptFileDelete(ctx context.Context, content []byte) {
	cluster := &interceptingCluster{
		Cluster: c.Client(), isPartitioned: true, matches: func(command *wire.NameCommand) bool { return command.GetPurgeVersions() != nil },
		intercept: func(func() (link.Response, error)) (link.Response, error) {
			return link.Response{}, link.Errorf(link.CodeInvalid, "the gateway has stopped")
		},
	}
	if err := c.openStore(cluster).DeleteFile(ctx, sha256.Sum256(content)); err == nil || !cluster.hasIntercepted.Load() {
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
		c.interruptFileDelete(t.Context(), content)
		return deliver()
	}}
	if _, err := c.openStore(cluster).RemoveVersion(t.Context(), name, versionIDs[1]); !errors.Is(err, gateway.ErrUnavailable) {
		t.Errorf("during the delete by hash, the removal returned %v; expected %v", err, gateway.ErrUnavailable)
	}
	c.requireFileDelete(content)
	c.waitForDeletion(content)
	_, err := store.RemoveVersion(t.Context(), name, versionIDs[1])
	c.Require(err)
	c.RequireStatus(http.StatusNotFound, http.MethodHead, makeObjectPath(name.Key), nil)
}

// requireFileDelete accepts a pending delete, which has taken effect in the catalog.
func (c testCluster) requireFileDelete(content []byte, headers ...string) {
	c.T.Helper()
	if response := c.WaitForAnswer(0, http.MethodDelete, makeFilePath(content), nil, headers...); response.StatusCode != http.StatusNoContent && response.StatusCode != http.StatusAccepted {
		c.T.Fatalf("the delete by hash has status %d: %s; expected 204", response.StatusCode, response.Body)
	}
}

func TestInterruptedWriteDoesNotBlockDeleteByHash(t *testing.T) {
	c, content := startCluster(t), makeContent()
	source := c.putObject("source", content).Name
	c.interruptCopy(source, "first-copy")
	c.interruptCopy(source, "second-copy")
	c.RequireStatus(http.StatusConflict, http.MethodDelete, makeFilePath(content), nil)
	c.deleteObject("source")
	c.requireFileDelete(content)
	c.waitForDeletion(content)
}

func TestUploadAfterInterruptedDeleteByHashIsUsableAndOutlastsItsRetry(t *testing.T) {
	c, content := startCluster(t), makeContent()
	c.putObject("earlier", content)
	c.deleteObject("earlier")
	c.interruptFileDelete(c.newKeyedContext("delete"), content)
	time.Sleep(2 * time.Millisecond) // References are dated in milliseconds.
	c.putObject("later", content)
	store := c.openStore(c.Client())
	_, err := store.Copy(t.Context(), names.Name{Bucket: bucket, Key: "later"}, names.Name{Bucket: bucket, Key: "copy"}, names.CopyOptions{})
	c.Require(err)
	c.deleteObject("copy")
	later, err := store.Stat(t.Context(), names.Name{Bucket: bucket, Key: "later"})
	c.Require(err)
	name := names.Name{Bucket: bucket, Key: "video"}
	uploadID, err := store.CreateUpload(t.Context(), name, &names.Upload{})
	c.Require(err)
	_, err = store.PutSlice(t.Context(), name, uploadID, 1, names.SliceObject(later, 0, later.Size))
	c.Require(err)
	markerID, err := store.AddDeleteMarker(t.Context(), names.Name{Bucket: bucket, Key: "later"}, nil)
	c.Require(err)
	_, err = store.RemoveVersion(t.Context(), names.Name{Bucket: bucket, Key: "later"}, markerID)
	c.Require(err)

	c.requireFileDelete(content, "Idempotency-Key", "delete")
	c.requireContent(makeObjectPath("later"), content)
	c.RequireStatus(http.StatusNotFound, http.MethodPut, "/v1/buckets/"+bucket+"/undelete/earlier", nil)
	c.RequireStatus(http.StatusOK, http.MethodPut, "/v1/buckets/"+bucket+"/undelete/copy", nil)
}

// attachAfterInterruptedDelete interrupts a delete by hash, calls uploadAgain, and returns the status of an attach.
func (c testCluster) attachAfterInterruptedDelete(uploadAgain func(content []byte)) int {
	content := makeContent()
	c.putObject("earlier", content)
	c.deleteObject("earlier")
	c.interruptFileDelete(c.T.Context(), content)
	uploadAgain(content)
	response, err := c.SendRequest(0, http.MethodPut, fmt.Sprintf("%s?attach=%x", makeObjectPath("photo"), sha256.Sum256(content)), nil)
	c.Require(err)
	return response.StatusCode
}

func TestUploadByHashAfterInterruptedDeleteCanBeAttached(t *testing.T) {
	c := startCluster(t)
	if statusCode := c.attachAfterInterruptedDelete(func(content []byte) { c.Upload(content) }); statusCode != http.StatusOK {
		t.Errorf("the attach has status %d; expected 200", statusCode)
	}
}

func TestUploadByNameAfterInterruptedDeleteCanBeAttached(t *testing.T) {
	c := startCluster(t)
	var symptom error
	switch statusCode := c.attachAfterInterruptedDelete(func(content []byte) { c.putObject("later", content) }); statusCode {
	case http.StatusOK:
	case http.StatusServiceUnavailable:
		symptom = errors.New("the attach has status 503")
	default:
		t.Fatalf("the attach has status %d; expected 200", statusCode)
	}
	testutil.ExpectFailure(t, "after an interrupted delete by hash, content that was uploaded by name cannot be attached", symptom)
}

// interruptKeyedFileDelete stores content with one retained version, of the key "earlier", and interrupts its delete with idempotencyKey.
func (c testCluster) interruptKeyedFileDelete(idempotencyKey string, content []byte) {
	c.RequireStatus(http.StatusCreated, http.MethodPut, "/v1/files", content)
	c.putObject("earlier", content)
	c.deleteObject("earlier")
	c.interruptFileDelete(c.newKeyedContext(idempotencyKey), content)
	time.Sleep(2 * time.Millisecond) // References are dated in milliseconds.
}

func TestRetryOfInterruptedDeleteByHashKeepsOnlyLaterUploads(t *testing.T) {
	uploadByHash := func(c testCluster, content []byte) {
		if response := c.WaitForAnswer(0, http.MethodPut, "/v1/files", content); response.StatusCode != http.StatusOK && response.StatusCode != http.StatusCreated {
			c.T.Fatalf("the upload has status %d: %s; expected 200 or 201", response.StatusCode, response.Body)
		}
	}
	for caseName, uploadAgain := range map[string]func(c testCluster, content []byte){
		"no upload":      nil,
		"upload by hash": uploadByHash,
		"upload by hash after the last purge": func(c testCluster, content []byte) {
			c.Require(c.openStore(c.Client()).Purge(c.T.Context(), names.Name{Bucket: bucket, Key: "earlier"}))
			uploadByHash(c, content)
		},
		"retained version": func(c testCluster, content []byte) {
			c.putObject("later", content)
			c.deleteObject("later")
		},
	} {
		t.Run(caseName, func(t *testing.T) {
			c, content := startCluster(t), makeContent()
			c.interruptKeyedFileDelete("delete", content)
			if uploadAgain != nil {
				uploadAgain(c, content)
			}
			for range 2 {
				c.requireFileDelete(content, "Idempotency-Key", "delete")
			}
			c.RequireStatus(http.StatusNotFound, http.MethodPut, "/v1/buckets/"+bucket+"/undelete/earlier", nil)
			if uploadAgain != nil {
				c.requireContent(makeFilePath(content), content)
				c.requireFileDelete(content, "Idempotency-Key", "second-delete")
			}
			c.waitForDeletion(content)
		})
	}
}

// The other name stands for an upload that has stored the file again, and will be refused.
func TestCopyOfPurgedVersionFailsAlthoughItsFileIsStoredAgain(t *testing.T) {
	c, content, source := startCluster(t), makeContent(), names.Name{Bucket: bucket, Key: "source"}
	c.putObject(source.Key, content)
	version, err := c.openStore(c.Client()).Stat(t.Context(), source)
	c.Require(err)
	c.deleteObject(source.Key)
	cluster := &interceptingCluster{
		Cluster: c.Client(), matches: func(command *wire.NameCommand) bool { return command.GetAddReference() != nil },
		intercept: func(deliver func() (link.Response, error)) (link.Response, error) {
			c.requireFileDelete(content)
			c.putObject("other", content)
			return deliver()
		},
	}
	if _, err := c.openStore(cluster).Copy(t.Context(), source, names.Name{Bucket: bucket, Key: "copy"}, names.CopyOptions{VersionID: &version.VersionId}); !errors.Is(err, names.ErrNoVersion) {
		t.Errorf("the copy returned %v; expected %v", err, names.ErrNoVersion)
	}
}

func TestAttachmentBesideDeleteByHashIsAtomic(t *testing.T) {
	c := startCluster(t)
	for trial := range 30 {
		content, statusCode := makeContent(), 0
		c.RequireStatus(http.StatusCreated, http.MethodPut, "/v1/files", content)
		var requests errgroup.Group
		requests.Go(func() error {
			response, err := c.SendRequest(1, http.MethodPut, fmt.Sprintf("%s?attach=%x", makeObjectPath("photo"), sha256.Sum256(content)), nil)
			statusCode = response.StatusCode
			return err
		})
		deletion, err := c.SendRequest(0, http.MethodDelete, makeFilePath(content), nil)
		if c.Require(errors.Join(err, requests.Wait())); deletion.StatusCode == http.StatusNoContent && statusCode == http.StatusOK {
			t.Fatalf("in trial %d, the delete has status 204 and the attach 200; expected only one to succeed", trial)
		}
		if statusCode == http.StatusOK {
			c.requireContent(makeObjectPath("photo"), content)
		}
	}
}
