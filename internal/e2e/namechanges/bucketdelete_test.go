//go:build unix

package namechanges

import (
	"errors"
	"fmt"
	"net/http"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/gateway/names"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// Each delete would otherwise cancel the other's version while that waits for a probe of its client.
func TestOverlappingBucketDeletesShareOneVersion(t *testing.T) {
	c := startCluster(t)
	var firstVersion uint64
	isDeletion := func(command *wire.NameCommand) bool {
		return command.GetSetBucket().GetRecord().GetState() == wire.BucketRecord_STATE_DELETED
	}
	second := c.openStore(&interceptingCluster{Cluster: c.Client(), matches: func(command *wire.NameCommand) bool {
		if version := command.GetSetBucket().GetRecord().GetVersion(); version > firstVersion {
			t.Errorf("the second delete sent version %d; expected at most %d", version, firstVersion)
		}
		return false
	}})
	first := c.openStore(&interceptingCluster{Cluster: c.Client(),
		matches: func(command *wire.NameCommand) bool {
			if isDeletion(command) && firstVersion == 0 {
				firstVersion = command.GetSetBucket().Record.Version
			}
			return isDeletion(command)
		},
		intercept: func(deliver func() (link.Response, error)) (link.Response, error) {
			if err := second.DeleteBucket(t.Context(), bucket); err != nil {
				t.Errorf("the second delete failed: %v", err)
			}
			return deliver()
		},
	})
	if err := first.DeleteBucket(t.Context(), bucket); err != nil && !errors.Is(err, names.ErrNoBucket) || firstVersion == 0 {
		t.Fatalf("the first delete returned %v, and sent version %d", err, firstVersion)
	}
	c.RequireStatus(http.StatusNotFound, http.MethodGet, "/v1/buckets/"+bucket, nil)
}

// A restore closes a public bucket only in shard 0, so the others have another record of the same version.
func TestBucketDeleteReplacesVersionThatShardsDisagreeOn(t *testing.T) {
	c := startCluster(t)
	for shard := range uint32(2) {
		c.setBucketRecord(shard, bucket, &wire.BucketRecord{State: wire.BucketRecord_STATE_DELETING, Version: 2, KeepsUploads: true, Nonce: uint64(shard)})
	}
	c.Require(c.openStore(c.Client()).DeleteBucket(t.Context(), bucket))
	c.RequireStatus(http.StatusNotFound, http.MethodGet, "/v1/buckets/"+bucket, nil)
}

// Shard 0 alone has lost the bucket's delete.
func TestBucketThatRollbackRevivedAcceptsKeysOfOtherShards(t *testing.T) {
	c := startCluster(t)
	c.putObject("source", makeContent())
	shardCount := c.Client().GetDirectory().Settings.ShardCount
	const revived = "revived"
	c.RequireStatus(http.StatusCreated, http.MethodPut, "/v1/buckets/"+revived, nil)
	for shard := uint32(1); shard < shardCount; shard++ {
		c.setBucketRecord(shard, revived, &wire.BucketRecord{State: wire.BucketRecord_STATE_DELETED, Version: 3})
	}
	for index := range 20 {
		path, content := fmt.Sprintf("/v1/buckets/%s/objects/%d", revived, index), makeContent()
		if status := c.WaitForAnswer(0, http.MethodPut, path, content).StatusCode; status != http.StatusCreated && status != http.StatusOK {
			t.Fatalf("the upload of %s has status %d; expected success", path, status)
		}
		c.requireContent(path, content)
	}
	c.RequireStatus(http.StatusConflict, http.MethodDelete, "/v1/buckets/"+revived, nil)
}

func TestRaiseOfBucketVersionKeepsLaterDelete(t *testing.T) {
	c := startCluster(t)
	c.putObject("source", makeContent())
	const revived = "revived"
	c.setBucketRecord(0, revived, &wire.BucketRecord{State: wire.BucketRecord_STATE_ACTIVE, Version: 1})
	for shard := uint32(1); shard < c.Client().GetDirectory().Settings.ShardCount; shard++ {
		c.setBucketRecord(shard, revived, &wire.BucketRecord{State: wire.BucketRecord_STATE_DELETED, Version: 6})
	}
	other := c.openStore(c.Client())
	cluster := &interceptingCluster{Cluster: c.Client(),
		matches: func(command *wire.NameCommand) bool { return command.GetSetBucket().GetRecord().GetVersion() > 1 },
		intercept: func(deliver func() (link.Response, error)) (link.Response, error) {
			if err := other.DeleteBucket(t.Context(), revived); err != nil {
				t.Errorf("the delete failed: %v", err)
			}
			return deliver()
		},
	}
	store := c.openStore(cluster)
	for index := 0; !cluster.hasIntercepted.Load(); index++ {
		name := names.Name{Bucket: revived, Key: fmt.Sprint(index)}
		_, err := store.Copy(t.Context(), names.Name{Bucket: bucket, Key: "source"}, name, names.CopyOptions{})
		if !cluster.hasIntercepted.Load() { // The key is in shard 0.
			c.Require(err)
			c.Require(store.Delete(t.Context(), name, nil))
		} else if !errors.Is(err, names.ErrNoBucket) {
			t.Errorf("the copy returned %v; expected ErrNoBucket", err)
		}
	}
	c.RequireStatus(http.StatusNotFound, http.MethodGet, "/v1/buckets/"+revived, nil)
}

func (c testCluster) setBucketRecord(shard uint32, name string, record *wire.BucketRecord) {
	command := &wire.NameCommand{Command: &wire.NameCommand_SetBucket{SetBucket: &wire.SetBucket{Bucket: name, Record: record}}}
	c.WaitUntil(func() error {
		_, err := wire.ApplyName.Call(c.T.Context(), c.Client().GetLeader(wire.GetShardGroup(shard)), &wire.ApplyNameRequest{Shard: shard, Command: command})
		return err
	})
}
