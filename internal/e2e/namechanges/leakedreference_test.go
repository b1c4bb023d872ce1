//go:build unix

package namechanges

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/gateway/names"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
)

// interruptWrite stands for a gateway that is killed after it has added a write's reference, and before it commits the name.
func (c testCluster) interruptWrite(write func(context.Context, *names.Store) (*names.Object, error)) {
	ctx, cancel := context.WithCancel(c.T.Context())
	defer cancel()
	cluster := &interceptingCluster{Cluster: c.Client(), matches: isNameChange, isPartitioned: true, intercept: func(func() (link.Response, error)) (link.Response, error) {
		cancel()
		return link.Response{}, errPartitioned
	}}
	if _, err := write(ctx, c.openStore(cluster)); err == nil || !cluster.hasIntercepted.Load() {
		c.T.Fatalf("the write returned %v; expected a failure at the commit of its name", err)
	}
}

func (c testCluster) interruptCopy(source client.Name, key string) {
	c.interruptWrite(func(ctx context.Context, store *names.Store) (*names.Object, error) {
		return store.Copy(ctx, names.Name(source), names.Name{Bucket: bucket, Key: key}, names.CopyOptions{})
	})
	c.RequireStatus(http.StatusNotFound, http.MethodHead, makeObjectPath(key), nil)
}

func TestPurgeDeletesContentOfInterruptedCopy(t *testing.T) {
	c, content := startCluster(t), makeContent()
	source := c.putObject("source", content).Name
	c.interruptCopy(source, "first-copy")
	other := c.putObject("other", content).Name
	c.putObject("other", content)
	c.interruptCopy(source, "second-copy")
	c.interruptCopy(source, "third-copy")
	c.Require(c.API.PurgeObject(t.Context(), source))
	c.requireContent(makeFilePath(content), content)
	c.RequireStatus(http.StatusNoContent, http.MethodDelete, makeObjectPath("other"), nil)
	c.requireContent(makeFilePath(content), content)
	c.Require(c.API.PurgeObject(t.Context(), other))
	c.RequireStatus(http.StatusNotFound, http.MethodHead, makeFilePath(content), nil)
}

func TestOverwriteWithoutRetentionDeletesContentOfInterruptedCopy(t *testing.T) {
	c, content := startClusterWithoutRetention(t), makeContent()
	source := c.putObject("source", content).Name
	c.interruptCopy(source, "first-copy")
	c.putObject("other", content)
	c.interruptCopy(source, "second-copy")
	c.interruptCopy(source, "third-copy")
	c.putObject("source", makeContent())
	c.requireContent(makeObjectPath("other"), content)
	c.putObject("other", makeContent())
	c.waitForDeletion(content)
}

func TestExpiryOfVersionDeletesContentOfInterruptedCopy(t *testing.T) {
	c, content := startClusterWithRetention(t, time.Millisecond), makeContent()
	c.interruptCopy(c.putObject("source", content).Name, "copy")
	c.deleteObject("source")
	c.waitForDeletion(content)
}

func TestMultipartAbortDeletesContentOfInterruptedPart(t *testing.T) {
	c, content := startCluster(t), makeContent()
	store, sourceName := c.openStore(c.Client()), c.putObject("source", content).Name
	source, err := store.Stat(t.Context(), names.Name(sourceName))
	c.Require(err)
	name, uploadID := names.Name{Bucket: bucket, Key: "video"}, *c.prepareUpload(c.NewS3Client(0), "video", content).id
	c.Require(c.API.PurgeObject(t.Context(), sourceName))
	c.interruptWrite(func(ctx context.Context, store *names.Store) (*names.Object, error) {
		return store.PutSlice(ctx, name, uploadID, 2, names.SliceObject(source, 0, source.Size))
	})
	c.Require(store.AbortUpload(t.Context(), name, uploadID))
	c.waitForDeletion(content)
}

// The parts' releases share commands. Each content has two interrupted copies, and every second one a later name.
func TestMultipartAbortKeepsOnlyContentWithOtherNames(t *testing.T) {
	c, ctx := startCluster(t), t.Context()
	store, name := c.openStore(c.Client()), names.Name{Bucket: bucket, Key: "video"}
	uploadID := *c.prepareUpload(c.NewS3Client(0), name.Key, makeContent()).id
	contents := make([][]byte, 12)
	for index := range contents {
		contents[index] = makeContent()
		sourceName := c.putObject("source", contents[index]).Name
		source, err := store.Stat(ctx, names.Name(sourceName))
		c.Require(err)
		_, err = store.PutSlice(ctx, name, uploadID, 2+index, names.SliceObject(source, 0, source.Size))
		c.Require(err)
		c.interruptCopy(sourceName, fmt.Sprint("first-copy-", index))
		c.interruptCopy(sourceName, fmt.Sprint("second-copy-", index))
		if index%2 == 0 {
			c.putObject(fmt.Sprint("other-", index), contents[index])
		}
		c.Require(c.API.PurgeObject(ctx, sourceName))
	}
	c.Require(store.AbortUpload(ctx, name, uploadID))
	for index := 1; index < len(contents); index += 2 {
		c.waitForDeletion(contents[index])
	}
	for index := 0; index < len(contents); index += 2 {
		c.requireContent(makeFilePath(contents[index]), contents[index])
	}
}

func TestSlowCopyBesidePurgeNamesNoDeletedFile(t *testing.T) {
	c := startCluster(t)
	for _, hasOtherName := range []bool{false, true} {
		key, content := fmt.Sprint("copy-", hasOtherName), makeContent()
		source := c.putObject("source", content).Name
		cluster := &interceptingCluster{Cluster: c.Client(), matches: isNameChange, intercept: func(deliver func() (link.Response, error)) (link.Response, error) {
			if hasOtherName {
				c.putObject("other", content)
			}
			c.Require(c.API.PurgeObject(t.Context(), source))
			return deliver()
		}}
		_, err := c.openStore(cluster).Copy(t.Context(), names.Name(source), names.Name{Bucket: bucket, Key: key}, names.CopyOptions{})
		if hasOtherName {
			c.Require(err)
			c.Require(c.API.PurgeObject(t.Context(), client.Name{Bucket: bucket, Key: "other"}))
			c.requireContent(makeObjectPath(key), content)
			continue
		}
		if !errors.Is(err, names.ErrNoObject) {
			t.Fatalf("the copy of a purged source returned %v; expected %v", err, names.ErrNoObject)
		}
		c.RequireStatus(http.StatusNotFound, http.MethodHead, makeObjectPath(key), nil)
		c.waitForDeletion(content)
	}
}

// Each purge aborts the other writers' references. A writer may be refused, but an acknowledged name has its content.
func TestUploadsBesidePurgesOfTheirContentStayReadable(t *testing.T) {
	c, content := startCluster(t), makeContent()
	var writers errgroup.Group
	for writer := range 3 {
		writers.Go(func() error {
			name := client.Name{Bucket: bucket, Key: fmt.Sprint("photo-", writer)}
			for successCount, attempt := 0, 0; successCount < 20; attempt++ {
				if err := c.sendPut(writer%2, makeObjectPath(name.Key), content); err != nil && attempt < 100 {
					continue
				} else if err != nil {
					return err
				}
				successCount++
				response, err := c.SendRequest(writer%2, http.MethodGet, makeFilePath(content), nil)
				if err != nil {
					return err
				}
				if response.StatusCode != http.StatusServiceUnavailable && !bytes.Equal(response.Body, content) {
					return fmt.Errorf("the content of %v has status %d; expected 200", name, response.StatusCode)
				}
				if err := c.API.PurgeObject(t.Context(), name); err != nil {
					return err
				}
			}
			return nil
		})
	}
	c.Require(writers.Wait())
	c.waitForDeletion(content)
}
