//go:build unix

package namechanges

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"testing"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/gateway/names"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// interruptLargePurge adds 260 versions with content to name, and stops their purge after its first command.
func (c testCluster) interruptLargePurge(name names.Name, content []byte) {
	// One command purges 256 versions. Each write has another header, so it is a new version.
	for index := range 260 {
		c.RequireStatus(http.StatusOK, http.MethodPut, makeObjectPath(name.Key), content, "Content-Type", fmt.Sprint("text/", index))
	}
	ctx, interrupt := context.WithCancel(c.T.Context())
	defer interrupt()
	if c.openStore(&interceptingCluster{
		Cluster: c.Client(), matches: func(command *wire.NameCommand) bool { return command.GetPurgeVersions() != nil }, isPartitioned: true,
		intercept: func(func() (link.Response, error)) (link.Response, error) {
			interrupt()
			return link.Response{}, errPartitioned
		},
	}).Purge(ctx, name) == nil || ctx.Err() == nil {
		c.T.Fatal("the purge was not interrupted before its second command")
	}
}

func TestInterruptedLargePurgeLeavesOnlyLaterVersions(t *testing.T) {
	c, purged, later := startCluster(t), makeContent(), makeContent()
	name, store := names.Name{Bucket: bucket, Key: "journal"}, c.openStore(c.Client())
	c.putObject(name.Key, purged)
	oldest, err := store.Stat(t.Context(), name)
	c.Require(err)
	c.interruptLargePurge(name, purged)

	_, copyErr := store.Copy(t.Context(), name, names.Name{Bucket: bucket, Key: "copy"}, names.CopyOptions{VersionID: &oldest.VersionId})
	if _, _, undeleteErr := store.Undelete(t.Context(), name, names.UndeleteOptions{}); !errors.Is(copyErr, names.ErrNoVersion) || !errors.Is(undeleteErr, names.ErrNoVersion) {
		t.Fatalf("the copy returned %v, and the undelete %v; expected names.ErrNoVersion", copyErr, undeleteErr)
	}
	c.putObject(name.Key, later)
	c.deleteObject(name.Key)
	page, err := c.API.ListVersionPage(t.Context(), bucket, client.VersionListOptions{Key: name.Key})
	if c.Require(err); len(page.Versions) != 1 {
		t.Fatalf("the key has %d versions; expected only the later one", len(page.Versions))
	}
	c.waitForDeletion(purged)
	c.RequireStatus(http.StatusOK, http.MethodPut, "/v1/buckets/"+bucket+"/undelete/"+name.Key, nil)
	c.requireContent(makeObjectPath(name.Key), later)
}

func TestPurgeOfVersionAfterInterruptedLargePurgeRemovesContent(t *testing.T) {
	c, content := startCluster(t), makeContent()
	name, store := names.Name{Bucket: bucket, Key: "journal"}, c.openStore(c.Client())
	c.putObject(name.Key, content)
	oldest, err := store.Stat(t.Context(), name)
	c.Require(err)
	c.interruptLargePurge(name, makeContent())

	c.Require(store.PurgeVersion(t.Context(), name, oldest.VersionId))
	var symptom error
	if c.WaitForAnswer(0, http.MethodGet, makeFilePath(content), nil).StatusCode == http.StatusOK {
		symptom = errors.New("after the purge of its only version, the content has status 200; expected 404")
	}
	c.waitForDeletion(content)
	// The symptom ends when the leader resumes the first purge.
	testutil.ExpectIntermittentFailure(t, "a purge skips the versions of an interrupted purge", symptom)
}
