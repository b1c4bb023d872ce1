//go:build unix

package namechanges

import (
	"errors"
	"net/http"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/gateway"
	"github.com/selwyn-commons/holdfast/internal/gateway/names"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

var moveSource, moveDestination = names.Name{Bucket: bucket, Key: "source"}, names.Name{Bucket: bucket, Key: "destination"}

// delayCommand returns a cluster that calls before when the first command that matches is about to be sent.
func delayCommand(cluster gateway.Cluster, matches func(*wire.NameCommand) bool, before func()) gateway.Cluster {
	return &interceptingCluster{Cluster: cluster, matches: matches, intercept: func(deliver func() (link.Response, error)) (link.Response, error) {
		before()
		return deliver()
	}}
}

func isConsumption(command *wire.NameCommand) bool { return command.GetConsumeVersion() != nil }

// removeDeleteMarker reports whether name has an object afterwards.
func (c testCluster) removeDeleteMarker(store *names.Store, name names.Name) (isRestored bool) {
	marker, err := store.FindDeleteMarker(c.T.Context(), name)
	if c.Require(err); marker != nil {
		_, err = store.RemoveVersion(c.T.Context(), name, marker.VersionId)
		c.Require(err)
	}
	return c.WaitForAnswer(0, http.MethodHead, makeObjectPath(name.Key), nil).StatusCode == http.StatusOK
}

// retainAgain restores a deleted name's version, purges the content's other name, and deletes the first again.
func (c testCluster) retainAgain(store *names.Store, deleted, other names.Name) (isRestored bool) {
	isRestored = c.removeDeleteMarker(store, deleted)
	c.Require(errors.Join(store.Purge(c.T.Context(), other), store.Delete(c.T.Context(), deleted, nil)))
	return isRestored
}

func TestLateMoveStepKeepsVersionOfLaterDelete(t *testing.T) {
	c := startCluster(t)
	store := c.openStore(c.Client())
	// The leader's background step can finish a move before its source is restored. The next attempt then starts.
	for range 10 {
		content, isRestored := makeContent(), false
		c.putObject(moveSource.Key, content)
		delayingStore := c.openStore(delayCommand(c.Client(), isConsumption, func() { isRestored = c.retainAgain(store, moveSource, moveDestination) }))
		_, err := delayingStore.Transfer(t.Context(), moveSource, moveDestination, moveOptions)
		if c.Require(err); isRestored {
			c.requireUndelete(moveSource.Key, content)
			return
		}
	}
	t.Fatal("no attempt of 10 restored the source")
}

// forbidConsumption returns a store that fails the test if it sends a command that ends a retained version.
func (c testCluster) forbidConsumption(cluster gateway.Cluster) *names.Store {
	return c.openStore(delayCommand(cluster, isConsumption, func() { c.T.Error("the store sent ConsumeVersion; expected no such command") }))
}

func TestMoveWithChangedSourceEndsNoVersion(t *testing.T) {
	c, content := startCluster(t), makeContent()
	c.putObject(moveSource.Key, content)
	c.setQuotaOfOneObject()
	isDelete := func(command *wire.NameCommand) bool {
		return command.GetChangeName().GetKind() == wire.ChangeName_KIND_DELETE
	}
	mover := c.forbidConsumption(delayCommand(c.Client(), isDelete, func() { c.deleteObject(moveSource.Key) }))
	_, err := mover.Transfer(t.Context(), moveSource, moveDestination, moveOptions)
	c.Require(err)
	c.requireUsage(1000)
	if !c.retainAgain(c.openStore(c.Client()), moveSource, moveDestination) {
		t.Fatal("the source has no retained version")
	}
	c.requireUndelete(moveSource.Key, content)
}

func TestUndeleteEndsNoVersionOfOtherKey(t *testing.T) {
	c, content := startCluster(t), makeContent()
	store := c.openStore(c.Client())
	c.putObject(moveSource.Key, content)
	original, err := store.Stat(t.Context(), moveSource)
	c.Require(err)
	c.setQuotaOfOneObject()
	c.RequireCommand(cliutil.ExitSuccess, "mv", bucket+"/"+moveSource.Key, bucket+"/"+moveDestination.Key)
	c.deleteObject(moveDestination.Key)
	_, _, err = c.forbidConsumption(c.Client()).Undelete(t.Context(), moveSource, names.UndeleteOptions{VersionID: &original.VersionId})
	c.Require(err)
	if !c.retainAgain(store, moveDestination, moveSource) {
		t.Fatal("the destination has no retained version")
	}
	c.requireUndelete(moveDestination.Key, content)
	c.requireUsage(1000)
}
