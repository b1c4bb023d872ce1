//go:build unix

package namechanges

import (
	"errors"
	"net/http"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/link"
	"github.com/selwyn-commons/holdfast/internal/names"
	"github.com/selwyn-commons/holdfast/internal/wire"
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
		record := &wire.BucketRecord{State: wire.BucketRecord_STATE_DELETING, Version: 2, KeepsUploads: true, Nonce: uint64(shard)}
		command := &wire.NameCommand{Command: &wire.NameCommand_SetBucket{SetBucket: &wire.SetBucket{Bucket: bucket, Record: record}}}
		c.WaitUntil(func() error {
			_, err := wire.ApplyName.Call(t.Context(), c.Client().GetLeader(wire.GetShardGroup(shard)), &wire.ApplyNameRequest{Shard: shard, Command: command})
			return err
		})
	}
	c.Require(c.openStore(c.Client()).DeleteBucket(t.Context(), bucket))
	c.RequireStatus(http.StatusNotFound, http.MethodGet, "/v1/buckets/"+bucket, nil)
}
