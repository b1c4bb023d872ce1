//go:build unix

package recovery

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/cli/operator"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
	"github.com/selwyn-commons/holdfast/internal/protocol/identity"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// findKey returns a key that belongs to a shard of two.
func findKey(shard uint32) client.Name {
	for index := 0; ; index++ {
		if key := fmt.Sprintf("photo-%d.jpg", index); wire.GetNameShard("archive", key, 2) == shard {
			return client.Name{Bucket: "archive", Key: key}
		}
	}
}

// The destination's view is fixed before a move, and the source's as late as the destination's shard permits.
func TestViewsOfBackupHaveOneNameOfMovedObject(t *testing.T) {
	c := startCluster(t, func(options *localcluster.Options) { options.Settings.ShardCount = 2 })
	source, destination, content := findKey(0), findKey(1), clustertest.MakeContent(100)
	c.RequireStatus(http.StatusCreated, http.MethodPut, bucketPath, nil)
	c.RequireStatus(http.StatusOK, http.MethodPut, bucketPath+"/objects/"+source.Key, content)
	object, err := c.API.StatObject(t.Context(), source)
	c.Require(err)
	beginExport := func(shard uint32) *wire.ReadExportRequest {
		groupID := wire.GetShardGroup(shard)
		export, err := wire.BeginExport.Call(t.Context(), c.Client().GetLeader(groupID), &wire.BeginExportRequest{GroupId: groupID, WithholdsAnswers: true})
		c.Require(err)
		return &wire.ReadExportRequest{GroupId: groupID, ExportId: export.ExportId}
	}
	export := beginExport(1)
	c.WaitUntil(func() error {
		_, err := c.API.MoveObject(t.Context(), object, destination, client.CopyOptions{})
		return err
	})
	// The move can have finished only because the shard gave up, so a backup must not use this view.
	if _, err := wire.ReleaseExport.Call(t.Context(), c.Client().GetLeader(export.GroupId), export); link.GetCode(err) != link.CodeAborted {
		t.Fatalf("the release after a move returned %v; expected an abort", err)
	}
}

func TestBackupsDuringMovesHaveOneNameOfEachObject(t *testing.T) {
	const objectCount, backupCount = 16, 10
	c := startCluster(t, func(options *localcluster.Options) { options.Settings.ShardCount = 4 })
	c.RequireStatus(http.StatusCreated, http.MethodPut, bucketPath, nil)
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	var moves errgroup.Group
	for index := range objectCount {
		name := client.Name{Bucket: "archive", Key: fmt.Sprintf("photo-%02d-", index)}
		c.RequireStatus(http.StatusOK, http.MethodPut, bucketPath+"/objects/"+name.Key, clustertest.MakeContent(100))
		moves.Go(func() error {
			object, err := c.API.StatObject(t.Context(), name)
			for step := 0; err == nil && ctx.Err() == nil; step++ {
				destination := client.Name{Bucket: name.Bucket, Key: fmt.Sprint(name.Key, step)}
				if moved, err := c.API.MoveObject(ctx, object, destination, client.CopyOptions{}); err == nil {
					object = moved
				}
			}
			return err
		})
	}
	clusterFile, err := identity.LoadClusterFile(c.Manifest().ClusterFile)
	c.Require(err)
	for range backupCount {
		file, err := operator.OpenBackup(c.TakeBackup(), clusterFile.Key)
		c.Require(err)
		var backup []byte
		c.Require(file.ReadChunks(func(chunk *wire.StateChunk) error { backup = append(backup, chunk.Records...); return nil }))
		c.Require(file.Close())
		for index := range objectCount {
			if key := wire.MakeNameKey(wire.NameTable_NAME_TABLE_OBJECTS, "archive", fmt.Sprintf("photo-%02d-", index)); !bytes.Contains(backup, key) {
				t.Fatalf("the backup has no key that starts with %q", key)
			}
		}
	}
	stop()
	c.Require(moves.Wait())
}

// cancellingWriter cancels a backup at its first write, which fails.
type cancellingWriter struct{ cancel context.CancelFunc }

var errOutputFailed = errors.New("the output has failed")

func (w cancellingWriter) Write([]byte) (int, error) {
	w.cancel()
	return 0, errOutputFailed
}

func TestFailedBackupsCloseTheirExports(t *testing.T) {
	const backupCount = 40 // A group has at most 16 open exports.
	c := startCluster(t, func(options *localcluster.Options) { options.Settings.ShardCount = 2 })
	clusterFile, err := identity.LoadClusterFile(c.Manifest().ClusterFile)
	c.Require(err)
	session := operator.NewSession(clusterFile, clustertest.WaitTimeout, slog.New(slog.DiscardHandler))
	defer session.Close()
	for index := range backupCount {
		ctx, cancel := context.WithCancel(t.Context())
		_, err := session.WriteBackup(ctx, cancellingWriter{cancel})
		if cancel(); !errors.Is(err, errOutputFailed) {
			t.Fatalf("backup %d returned %v; expected %v", index, err, errOutputFailed)
		}
	}
}
