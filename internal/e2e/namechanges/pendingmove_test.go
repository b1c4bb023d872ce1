//go:build unix

package namechanges

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"testing"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/gateway"
	"github.com/selwyn-commons/holdfast/internal/gateway/names"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// abandonMove commits the delete of the source, and nothing after it, as a gateway that crashes does.
func (c testCluster) abandonMove(source, destination client.Name) {
	c.T.Helper()
	store := c.openStore(&interceptingCluster{
		Cluster: c.Client(), isPartitioned: true,
		matches: func(command *wire.NameCommand) bool {
			return command.GetChangeName().GetKind() == wire.ChangeName_KIND_DELETE
		},
		intercept: func(deliver func() (link.Response, error)) (link.Response, error) {
			_, err := deliver()
			c.Require(err)
			return link.Response{}, errPartitioned
		},
	})
	if _, err := store.Transfer(c.T.Context(), names.Name(source), names.Name(destination), moveOptions); err == nil {
		c.T.Fatal("the move succeeded without the result of its delete")
	}
	c.RequireStatus(http.StatusNotFound, http.MethodHead, makeObjectPath(source.Key), nil)
}

func TestAbandonedMoveIsFinishedInBackground(t *testing.T) {
	c := startCluster(t)
	source := c.putObject("source", makeContent()).Name
	c.setQuotaOfOneObject()
	c.abandonMove(source, client.Name{Bucket: bucket, Key: "destination"})
	store := c.openStore(c.Client())
	c.WaitUntil(func() error {
		page, err := store.ListVersions(t.Context(), bucket, names.VersionListOptions{Limit: 10})
		if err == nil && len(page.Entries) > 0 {
			err = fmt.Errorf("the bucket retains %d versions; expected none", len(page.Entries))
		}
		return err
	})
	history, err := store.ListVersions(t.Context(), bucket, names.VersionListOptions{Limit: 10, IsHistory: true})
	if err != nil || len(history.Entries) != 1 {
		t.Fatalf("the bucket has %d history records and the error %v; expected 1 record", len(history.Entries), err)
	}
	c.statObject("destination")
}

func TestPurgeAfterAbandonedMoveRemovesContent(t *testing.T) {
	c, destination := startCluster(t), names.Name{Bucket: bucket, Key: "destination"}
	store := c.openStore(c.Client())
	for method, purge := range map[string]func(versionID uint64) error{
		"Purge": func(uint64) error { return store.Purge(t.Context(), destination) },
		"RemoveVersion": func(versionID uint64) error {
			_, err := store.RemoveVersion(t.Context(), destination, versionID)
			return err
		},
		"PurgeVersion": func(versionID uint64) error {
			c.Require(store.Delete(t.Context(), destination, nil))
			return store.PurgeVersion(t.Context(), destination, versionID)
		},
	} {
		content := makeContent()
		c.abandonMove(c.putObject("source", content).Name, client.Name(destination))
		moved, err := store.Stat(t.Context(), destination)
		c.Require(err)
		c.Require(purge(moved.VersionId))
		c.WaitUntil(func() error {
			if status := c.WaitForAnswer(0, http.MethodGet, makeFilePath(content), nil).StatusCode; status != http.StatusNotFound {
				return fmt.Errorf("after %s, the content has the status %d; expected 404", method, status)
			}
			return nil
		})
	}
}

// The leader finishes a pending move within a second, which can hide the bug in one attempt.
func TestPurgeFinishesEarlierMoveOfChain(t *testing.T) {
	c := startCluster(t)
	first, middle, last := names.Name{Bucket: bucket, Key: "first"}, names.Name{Bucket: bucket, Key: "middle"}, names.Name{Bucket: bucket, Key: "last"}
	store := c.openStore(c.Client())
	for _, purged := range [][]names.Name{{last}, {middle, last}, {last}, {middle, last}} {
		c.putObject(first.Key, makeContent())
		// The first move stalls between the delete of its source and its last step.
		mover := c.interceptChange(wire.ChangeName_KIND_DELETE, func(deliver func() (link.Response, error)) (link.Response, error) {
			response, deliveryErr := deliver()
			_, err := store.Transfer(t.Context(), middle, last, moveOptions)
			for _, name := range purged {
				err = errors.Join(err, store.Purge(t.Context(), name))
			}
			if err != nil {
				t.Errorf("the second move and the purges returned %v", err)
			}
			return response, deliveryErr
		})
		_, err := mover.Transfer(t.Context(), first, middle, moveOptions)
		c.Require(err)
		if page, err := store.ListVersions(t.Context(), bucket, names.VersionListOptions{Limit: 10}); err != nil || len(page.Entries) > 0 {
			t.Errorf("after the purge of %v, the bucket retains %v, with the error %v; expected no version", purged, page.Entries, err)
		}
		c.Require(store.Purge(t.Context(), first))
	}
}

// partitionedCluster reaches every group but one.
type partitionedCluster struct {
	gateway.Cluster
	groupID uint32
}

func (p partitionedCluster) GetLeader(groupID uint32) link.Caller {
	if groupID != p.groupID {
		return p.Cluster.GetLeader(groupID)
	}
	return link.CallerFunc(func(context.Context, link.Request) (link.Response, error) { return link.Response{}, errPartitioned })
}

func TestPurgeWaitsForShardThatMayHavePendingMove(t *testing.T) {
	c, name := startCluster(t), names.Name{Bucket: bucket, Key: "destination"}
	c.putObject(name.Key, makeContent())
	shardCount := c.Client().GetDirectory().Settings.ShardCount
	store := c.openStore(partitionedCluster{c.Client(), wire.GetShardGroup((wire.GetNameShard(bucket, name.Key, shardCount) + 1) % shardCount)})
	object, err := store.Stat(t.Context(), name)
	c.Require(err)
	c.deleteObject(name.Key)
	_, removeErr := store.RemoveVersion(t.Context(), name, object.VersionId)
	for method, err := range map[string]error{
		"RemoveVersion": removeErr, "PurgeVersion": store.PurgeVersion(t.Context(), name, object.VersionId), "Purge": store.Purge(t.Context(), name),
	} {
		if !errors.Is(err, gateway.ErrUnavailable) {
			t.Errorf("%s returned %v; expected gateway.ErrUnavailable", method, err)
		}
	}
	_, err = store.StatVersion(t.Context(), name, &object.VersionId)
	c.Require(err)
}
