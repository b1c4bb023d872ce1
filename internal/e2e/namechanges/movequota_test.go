//go:build unix

package namechanges

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
	"github.com/selwyn-commons/holdfast/internal/gateway"
	"github.com/selwyn-commons/holdfast/internal/gateway/names"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

var movedName = names.Name{Bucket: bucket, Key: "moved"}

// interruptMove commits the copy of a move, and not the delete of its source.
func (c testCluster) interruptMove(source, destination names.Name) {
	c.T.Helper()
	mover := c.interceptChange(wire.ChangeName_KIND_DELETE, func(func() (link.Response, error)) (link.Response, error) {
		return link.Response{}, errPartitioned
	})
	if _, err := mover.Transfer(c.T.Context(), source, destination, moveOptions); !errors.Is(err, gateway.ErrUnavailable) {
		c.T.Fatalf("a move without the delete of its source returned %v; expected gateway.ErrUnavailable", err)
	}
	c.statObject(source.Key)
	c.statObject(destination.Key)
}

func (c testCluster) requireUsage(expectedBytes int64) {
	c.T.Helper()
	if usage, err := c.API.GetUsage(c.T.Context(), bucket); err != nil || usage.TotalBytes != expectedBytes {
		c.T.Fatalf("the bucket has %d bytes, and the error %v; expected %d", usage.TotalBytes, err, expectedBytes)
	}
}

func TestInterruptedMoveStaysWithinQuota(t *testing.T) {
	c := startCluster(t)
	source := names.Name(c.putObject("source", makeContent()).Name)
	c.setQuotaOfOneObject()
	keys := []string{"first", "second", "third"}
	for _, key := range keys {
		c.interruptMove(source, names.Name{Bucket: bucket, Key: key})
		c.requireUsage(1000)
	}
	store := c.openStore(c.Client())
	_, err := store.Transfer(t.Context(), source, names.Name{Bucket: bucket, Key: "first"}, moveOptions)
	c.Require(err)
	c.RequireStatus(http.StatusNotFound, http.MethodHead, makeObjectPath(source.Key), nil)
	// The bytes count for as long as any name has them.
	for _, key := range keys {
		c.requireUsage(1000)
		c.RequireStatus(http.StatusForbidden, http.MethodPut, makeObjectPath("other"), []byte{1})
		c.Require(store.Purge(t.Context(), names.Name{Bucket: bucket, Key: key}))
	}
	c.requireUsage(0)
	c.putObject("other", makeContent())
}

func TestPurgeFreesSpaceAfterMoveThatCommittedNoName(t *testing.T) {
	c, content := startCluster(t), makeContent()
	c.Upload(content) // The file outlasts the purge, so only its share stops the move.
	source := names.Name(c.putObject("source", content).Name)
	c.setQuotaOfOneObject()
	isPurged := false
	// The move stalls with its share, like one whose gateway was killed.
	mover := c.openStore(delayCommand(c.Client(), func(command *wire.NameCommand) bool { return command.GetAddReference() != nil }, func() {
		c.Require(c.openStore(c.Client()).Purge(t.Context(), source))
		c.requireUsage(0)
		c.putObject("other", makeContent())
		isPurged = true
	}))
	if _, err := mover.Transfer(t.Context(), source, movedName, moveOptions); !errors.Is(err, names.ErrNoObject) || !isPurged {
		t.Fatalf("the move returned %v, and its source was purged: %v; expected names.ErrNoObject after the purge", err, isPurged)
	}
	c.requireUsage(1000)
}

func TestCreditsStayExactAfterInterruptedMove(t *testing.T) {
	c := startCluster(t)
	source := names.Name(c.putObject("source", clustertest.MakeContent(499)).Name)
	c.setQuotaOfOneObject()
	small := names.Name(c.putObject("small", clustertest.MakeContent(1)).Name)
	writer := c.openStore(c.Client())
	copyObject := func(original names.Name, key string) error {
		_, err := writer.Copy(t.Context(), original, names.Name{Bucket: bucket, Key: key}, names.CopyOptions{})
		return err
	}
	c.Require(copyObject(small, "first"))
	c.interruptMove(source, movedName)
	c.Require(copyObject(movedName, "second"))
	if err := copyObject(small, "third"); !errors.Is(err, names.ErrQuotaExceeded) {
		t.Fatalf("a write to the full bucket returned %v; expected names.ErrQuotaExceeded", err)
	}
	c.requireUsage(1000)
}

func TestOverwriteWithoutRetentionFreesOnlyLastNameOfMovedObject(t *testing.T) {
	c := startCluster(t)
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "settings", "retention", "0s")
	source := names.Name(c.putObject("source", makeContent()).Name)
	c.setQuotaOfOneObject()
	c.interruptMove(source, movedName)
	c.RequireStatus(http.StatusForbidden, http.MethodPut, makeObjectPath(movedName.Key), makeContent())
	c.deleteObject(source.Key)
	c.RequireStatus(http.StatusOK, http.MethodPut, makeObjectPath(movedName.Key), makeContent())
	c.requireUsage(1000)
}

// The overwrite fits only because it ends the charge of a moved object. Both orders of the two changes leave 1000 bytes in the bucket.
func TestMoveBesideOverwriteOfItsSourceStaysWithinQuota(t *testing.T) {
	isRelease := func(command *wire.NameCommand) bool { return len(command.GetSettleReferences().GetRemoved()) > 0 }
	for name, step := range map[string]func(*wire.NameCommand) bool{"before commit": isNameChange, "before release": isRelease} {
		t.Run(name, func(t *testing.T) {
			c, original, replacement := startClusterWithoutRetention(t), makeContent(), makeContent()
			c.RequireStatus(http.StatusCreated, http.MethodPut, "/v1/buckets/other", nil)
			c.RequireStatus(http.StatusOK, http.MethodPut, "/v1/buckets/other/objects/replacement", replacement)
			source, destination := names.Name(c.putObject("source", original).Name), movedName
			c.setQuotaOfOneObject()
			// The release is a command of its own only if the charge is in another shard.
			for shardCount := c.Client().GetDirectory().Settings.ShardCount; wire.GetNameShard(bucket, destination.Key, shardCount) == wire.GetNameShard(bucket, source.Key, shardCount); {
				destination.Key += "+"
			}
			_, err := c.openStore(c.Client()).Transfer(t.Context(), source, destination, moveOptions)
			c.Require(err)
			// The move reads its source, the overwrite runs up to step, and it resumes once the move has committed its copy.
			overwritePaused, pauseOverwrite := context.WithCancel(t.Context())
			overwriteResumed, resumeOverwrite := context.WithCancel(t.Context())
			writer := c.openStore(delayCommand(c.Client(), step, func() {
				pauseOverwrite()
				<-overwriteResumed.Done()
			}))
			var overwrite errgroup.Group
			isDelete := func(command *wire.NameCommand) bool {
				return command.GetChangeName().GetKind() == wire.ChangeName_KIND_DELETE
			}
			cluster := delayCommand(c.Client(), isDelete, func() {
				resumeOverwrite()
				_ = overwrite.Wait() // The next call returns the error again.
			})
			mover := c.openStore(delayCommand(cluster, func(command *wire.NameCommand) bool { return command.GetAddShare() != nil }, func() {
				overwrite.Go(func() error {
					defer pauseOverwrite()
					_, err := writer.Copy(t.Context(), names.Name{Bucket: "other", Key: "replacement"}, destination, names.CopyOptions{})
					return err
				})
				<-overwritePaused.Done()
			}))
			_, moveErr := mover.Transfer(t.Context(), destination, names.Name{Bucket: bucket, Key: "final"}, moveOptions)
			resumeOverwrite()
			expected := replacement
			if err = overwrite.Wait(); errors.Is(err, names.ErrQuotaExceeded) {
				expected, err = original, nil
			}
			c.Require(errors.Join(moveErr, err))
			c.requireUsage(1000)
			c.requireContent(makeObjectPath("final"), expected)
		})
	}
}

// checkWriteDuringMove returns the result of a write that fits, and runs between the copy and the delete of a move.
func checkWriteDuringMove(t *testing.T, isSameGateway bool) error {
	c := startCluster(t)
	source := names.Name(c.putObject("source", clustertest.MakeContent(600)).Name)
	small := names.Name(c.putObject("small", clustertest.MakeContent(100)).Name)
	c.setQuotaOfOneObject()
	var writer *names.Store
	var writeErr error
	mover := c.interceptChange(wire.ChangeName_KIND_PUT, func(deliver func() (link.Response, error)) (link.Response, error) {
		response, err := deliver()
		_, writeErr = writer.Copy(t.Context(), small, names.Name{Bucket: bucket, Key: "copy"}, names.CopyOptions{})
		return response, err
	})
	if writer = mover; !isSameGateway {
		writer = c.openStore(c.Client())
	}
	_, err := mover.Transfer(t.Context(), source, movedName, moveOptions)
	c.Require(err)
	c.RequireStatus(http.StatusNotFound, http.MethodHead, makeObjectPath(source.Key), nil)
	return writeErr
}

func TestWriteFitsDuringMove(t *testing.T) {
	testutil.RequireNoError(t, checkWriteDuringMove(t, true))
}

func TestWriteFitsDuringMoveAtOtherGateway(t *testing.T) {
	testutil.RequireNoError(t, checkWriteDuringMove(t, false))
}

// delayedUsageCluster calls between once, after the first reading of the bucket's usage in firstShard and before that in secondShard.
type delayedUsageCluster struct {
	gateway.Cluster
	firstShard, secondShard uint32
	firstShardRead          context.Context
	finishFirstRead         func()
	between                 func()
}

func (d *delayedUsageCluster) GetLeader(groupID uint32) link.Caller {
	leader, usageKey := d.Cluster.GetLeader(groupID), wire.MakeNameKey(wire.NameTable_NAME_TABLE_USAGE, bucket)
	return link.CallerFunc(func(ctx context.Context, request link.Request) (link.Response, error) {
		decoded := &wire.GetNamesRequest{}
		isUsage := request.Method == wire.GetNames.ID && proto.Unmarshal(request.Header, decoded) == nil &&
			slices.ContainsFunc(decoded.Keys, func(key []byte) bool { return bytes.Equal(key, usageKey) })
		if isUsage && decoded.Shard == d.secondShard {
			<-d.firstShardRead.Done()
			d.between()
		}
		response, err := leader.Call(ctx, request)
		if isUsage && decoded.Shard == d.firstShard {
			d.finishFirstRead()
		}
		return response, err
	})
}

func TestMoveAtOtherGatewayHidesNoBytesFromQuota(t *testing.T) {
	c := startCluster(t)
	source := names.Name(c.putObject("source", clustertest.MakeContent(900)).Name)
	c.setQuotaOfOneObject()
	getShard := func(name names.Name) uint32 {
		return wire.GetNameShard(name.Bucket, name.Key, c.Client().GetDirectory().Settings.ShardCount)
	}
	destination := movedName
	for getShard(destination) == getShard(source) {
		destination.Key += "+"
	}
	mover := c.openStore(c.Client())
	firstShardRead, finishFirstRead := context.WithTimeout(t.Context(), time.Minute)
	defer finishFirstRead()
	move := sync.OnceValue(func() error {
		_, err := mover.Transfer(t.Context(), source, destination, moveOptions)
		return err
	})
	writer := c.openStore(&delayedUsageCluster{c.Client(), getShard(destination), getShard(source), firstShardRead, finishFirstRead, func() { _ = move() }})
	err := writer.CheckQuota(t.Context(), names.Name{Bucket: bucket, Key: "large"}, "", 0, 800)
	c.Require(move())
	if !errors.Is(err, names.ErrQuotaExceeded) {
		t.Fatalf("CheckQuota of 800 bytes beside 900 returned %v; expected names.ErrQuotaExceeded", err)
	}
}
