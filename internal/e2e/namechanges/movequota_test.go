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

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
	"github.com/selwyn-commons/holdfast/internal/gateway"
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
	var symptom error
	if err == nil {
		symptom = errors.New("800 bytes were admitted beside 900, with a quota of 1,000")
	} else if !errors.Is(err, names.ErrQuotaExceeded) {
		t.Fatalf("CheckQuota returned %v; expected names.ErrQuotaExceeded", err)
	}
	// A reading that is repeated after a timeout sees the move.
	testutil.ExpectIntermittentFailure(t, "a reading of the usage can miss an object that another gateway moves", symptom)
}
