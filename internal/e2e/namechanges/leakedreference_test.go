//go:build unix

package namechanges

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/gateway/names"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
)

// interruptCopy stands for a gateway that is killed after it has added a copy's reference, and before it commits the name.
func (c testCluster) interruptCopy(source client.Name, key string) {
	ctx, cancel := context.WithCancel(c.T.Context())
	defer cancel()
	cluster := &interceptingCluster{Cluster: c.Client(), matches: isNameChange, isPartitioned: true, intercept: func(func() (link.Response, error)) (link.Response, error) {
		cancel()
		return link.Response{}, errPartitioned
	}}
	if _, err := c.openStore(cluster).Copy(ctx, names.Name(source), names.Name{Bucket: bucket, Key: key}, names.CopyOptions{}); err == nil || !cluster.hasIntercepted.Load() {
		c.T.Fatalf("the copy returned %v; expected a failure at the commit of its name", err)
	}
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
