//go:build unix

package namechanges

import (
	"context"
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
	"github.com/selwyn-commons/holdfast/internal/gateway/names"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

var movedName = names.Name{Bucket: bucket, Key: "moved"}

func TestInterruptedMoveEndsCreditsOfOtherGateway(t *testing.T) {
	c := startCluster(t)
	source := names.Name(c.putObject("source", clustertest.MakeContent(499)).Name)
	c.setQuotaOfOneObject()
	small := names.Name(c.putObject("small", clustertest.MakeContent(1)).Name)
	writer := c.openStore(c.Client())
	copyObject := func(key string) error {
		_, err := writer.Copy(t.Context(), small, names.Name{Bucket: bucket, Key: key}, names.CopyOptions{})
		return err
	}
	c.Require(copyObject("first"))
	mover := c.interceptChange(wire.ChangeName_KIND_DELETE, func(func() (link.Response, error)) (link.Response, error) {
		return link.Response{}, errPartitioned
	})
	if _, err := mover.Transfer(t.Context(), source, movedName, moveOptions); err == nil {
		t.Fatal("the move succeeded without the delete of its source")
	}
	if err := copyObject("second"); !errors.Is(err, names.ErrQuotaExceeded) {
		t.Fatalf("a write to the full bucket returned %v; expected names.ErrQuotaExceeded", err)
	}
}

// checkWriteDuringMove returns the result of a write that fits, and begins between the copy and the delete of a move.
func checkWriteDuringMove(t *testing.T, isSameGateway bool) error {
	c := startCluster(t)
	source := names.Name(c.putObject("source", clustertest.MakeContent(600)).Name)
	small := names.Name(c.putObject("small", clustertest.MakeContent(100)).Name)
	c.setQuotaOfOneObject()
	var writer *names.Store
	var writeErr error
	writeCtx, finishWrite := context.WithCancel(t.Context())
	defer finishWrite()
	mover := c.interceptChange(wire.ChangeName_KIND_PUT, func(deliver func() (link.Response, error)) (link.Response, error) {
		response, err := deliver()
		go func() {
			defer finishWrite()
			_, writeErr = writer.Copy(t.Context(), small, names.Name{Bucket: bucket, Key: "copy"}, names.CopyOptions{})
		}()
		// Only the write of the move's gateway can wait for the move. The timeout is the time that it gets to fail.
		var timeout <-chan time.Time
		if isSameGateway {
			timeout = time.After(500 * time.Millisecond)
		}
		select {
		case <-writeCtx.Done():
		case <-timeout:
		}
		return response, err
	})
	if writer = mover; !isSameGateway {
		writer = c.openStore(c.Client())
	}
	_, err := mover.Transfer(t.Context(), source, movedName, moveOptions)
	c.Require(err)
	<-writeCtx.Done()
	c.RequireStatus(http.StatusNotFound, http.MethodHead, makeObjectPath(source.Key), nil)
	return writeErr
}

func TestWriteFitsDuringMove(t *testing.T) {
	testutil.RequireNoError(t, checkWriteDuringMove(t, true))
}

func TestWriteFitsDuringMoveAtOtherGateway(t *testing.T) {
	err := checkWriteDuringMove(t, false)
	if !errors.Is(err, names.ErrQuotaExceeded) {
		testutil.RequireNoError(t, err)
	}
	testutil.ExpectFailure(t, "a move at another gateway counts twice against the quota", err)
}
