//go:build unix

package namechanges

import (
	"context"
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/gateway/names"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

var moveOptions = names.TransferOptions{IsMove: true, CheckSource: func(*names.Object) error { return nil }}

// interceptChange returns a store that passes its first change of a kind to intercept.
func (c testCluster) interceptChange(kind wire.ChangeName_Kind, intercept func(deliver func() (link.Response, error)) (link.Response, error)) *names.Store {
	return c.openStore(&interceptingCluster{
		Cluster: c.Client(), matches: func(command *wire.NameCommand) bool { return command.GetChangeName().GetKind() == kind }, intercept: intercept,
	})
}

// The destination is purged after the gateway has sent the delete of the source.
func TestMoveKeepsContentWhoseDestinationIsPurgedLate(t *testing.T) {
	c := startCluster(t)
	// Without a retention, the content is kept only for a client that has given up.
	for _, retention := range []time.Duration{wire.DefaultRetention, 0} {
		c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "settings", "retention", retention.String())
		content := makeContent()
		source, destination := c.putObject("source", content).Name, client.Name{Bucket: bucket, Key: "destination"}
		ctx, giveUp := context.WithCancel(t.Context())
		store := c.interceptChange(wire.ChangeName_KIND_DELETE, func(deliver func() (link.Response, error)) (link.Response, error) {
			if retention == 0 {
				giveUp()
			}
			c.Require(c.API.PurgeObject(t.Context(), destination))
			return deliver()
		})
		_, moveErr := store.Transfer(ctx, names.Name(source), names.Name(destination), moveOptions)
		// The source is still there if its delete has missed the deadline.
		if giveUp(); c.WaitForAnswer(0, http.MethodHead, makeObjectPath(source.Key), nil).StatusCode == http.StatusNotFound {
			if _, err := c.API.Undelete(t.Context(), source, client.UndeleteOptions{}); err != nil {
				t.Fatalf("with the retention %v, the move returned %v, and the undelete of its source %v", retention, moveErr, err)
			}
		}
		c.requireContent(makeObjectPath(source.Key), content)
	}
}

func (c testCluster) setQuotaOfOneObject() {
	c.T.Helper()
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "settings", "quota", "--bucket", bucket, "1000B")
	c.WaitUntil(func() error {
		if c.Client().GetDirectory().GetQuota(bucket) == nil {
			return errors.New("the directory lacks the quota")
		}
		return nil
	})
}

func TestSweepKeepsUploadThatGetsPartAfterItsScan(t *testing.T) {
	c := startCluster(t)
	upload := c.createUpload(c.NewS3Client(0), "video")
	cutoff := time.Now().Add(time.Millisecond)
	time.Sleep(time.Until(cutoff))
	store := c.interceptChange(wire.ChangeName_KIND_ABORT_UPLOAD, func(deliver func() (link.Response, error)) (link.Response, error) {
		c.Require(upload.sendPart(makeContent()))
		return deliver()
	})
	c.Require(store.Sweep(t.Context(), time.Now().Add(-time.Hour), cutoff))
	c.Require(upload.sendCompletion())
}
