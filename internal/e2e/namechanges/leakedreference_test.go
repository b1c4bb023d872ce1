//go:build unix

package namechanges

import (
	"context"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/gateway/names"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
)

// The store stands for a gateway that is killed after it has added a copy's reference, and before it commits the name.
func TestPurgeDeletesContentOfInterruptedCopy(t *testing.T) {
	c, content, controlContent := startCluster(t), makeContent(), makeContent()
	source, control := c.putObject("source", content).Name, c.putObject("control", controlContent).Name
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	cluster := &interceptingCluster{Cluster: c.Client(), matches: isNameChange, isPartitioned: true, intercept: func(func() (link.Response, error)) (link.Response, error) {
		cancel()
		return link.Response{}, errPartitioned
	}}
	if _, err := c.openStore(cluster).Copy(ctx, names.Name(source), names.Name{Bucket: bucket, Key: "copy"}, names.CopyOptions{}); err == nil || !cluster.hasIntercepted.Load() {
		t.Fatalf("the copy returned %v; expected a failure at the commit of its name", err)
	}
	c.RequireStatus(http.StatusNotFound, http.MethodHead, makeObjectPath("copy"), nil)
	c.Require(c.API.PurgeObject(t.Context(), source))
	c.Require(c.API.PurgeObject(t.Context(), control))
	// With cutoffs before the test's start, the sweep removes only the references that the purges have released.
	store, uploadCutoff := c.openStore(c.Client()), time.Now().Add(-time.Hour)
	c.Require(store.Sweep(t.Context(), uploadCutoff, uploadCutoff))
	c.waitForDeletion(controlContent)

	var symptom error
	if status := c.WaitForAnswer(0, http.MethodGet, makeFilePath(content), nil).StatusCode; status == http.StatusOK {
		symptom = fmt.Errorf("the purged content's hash has status %d; expected 404", status)
	}
	c.Require(store.Sweep(t.Context(), time.Now(), uploadCutoff))
	c.waitForDeletion(content)
	testutil.ExpectFailure(t, "the reference of an interrupted write keeps purged content readable by hash", symptom)
}
