//go:build unix

package e2e

import (
	"bytes"
	"context"
	"crypto/md5"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"golang.org/x/sync/errgroup"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
	"github.com/selwyn-commons/holdfast/internal/gateway"
	"github.com/selwyn-commons/holdfast/internal/gateway/names"
	"github.com/selwyn-commons/holdfast/internal/protocol/identity"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

var (
	listKeyCount   = flag.Int("list-key-count", 2500, "keys in TestNamesListingPagesThroughManyKeys")
	nameFaultCount = flag.Int("name-fault-count", 3, "faults in TestNamesAreLinearizableUnderFaults")
)

type nameInput struct {
	kind, key string
	// value is written; a conditional put requires the content expected.
	value, expected string
}

// nameOutput has the content that a get returned ("" for none), "ok" or "refused", or is unknown.
type nameOutput struct {
	value     string
	isUnknown bool
}

var nameModel = porcupine.Model{
	Partition: func(history []porcupine.Operation) (partitions [][]porcupine.Operation) {
		byKey := map[string][]porcupine.Operation{}
		for _, operation := range history {
			key := operation.Input.(nameInput).key
			byKey[key] = append(byKey[key], operation)
		}
		for _, partition := range byKey {
			partitions = append(partitions, partition)
		}
		return partitions
	},
	Init: func() any { return "" },
	Step: func(state, input, output any) (bool, any) {
		request, response := input.(nameInput), output.(nameOutput)
		switch {
		case request.kind == "get":
			return response.value == state, state
		case request.kind == "touch":
			return response.isUnknown || (response.value == "ok") == (state != ""), state
		case request.kind == "swap" && request.expected != state:
			return response.isUnknown || response.value == "refused", state
		}
		return response.isUnknown || response.value == "ok", request.value
	},
}

func runNameOperation(ctx context.Context, client *s3.Client, input nameInput) nameOutput {
	ctx, cancel := context.WithTimeout(ctx, 20*time.Second)
	defer cancel()
	var err error
	switch input.kind {
	case "get":
		var output *s3.GetObjectOutput
		if output, err = client.GetObject(ctx, &s3.GetObjectInput{Bucket: s3Bucket, Key: &input.key}); err != nil {
			return nameOutput{isUnknown: !strings.HasPrefix(getS3ErrorCode(nil, err), "NoSuch")}
		}
		body, err := io.ReadAll(output.Body)
		return nameOutput{string(body), err != nil}
	case "delete":
		_, err = client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: s3Bucket, Key: &input.key})
	case "touch":
		_, err = client.CopyObject(ctx, &s3.CopyObjectInput{Bucket: s3Bucket, Key: &input.key, CopySource: new("archive/" + input.key), MetadataDirective: "REPLACE"})
	default:
		request := &s3.PutObjectInput{Bucket: s3Bucket, Key: &input.key, Body: strings.NewReader(input.value)}
		if input.kind == "swap" && input.expected == "" {
			request.IfNoneMatch = new("*")
		} else if input.kind == "swap" {
			request.IfMatch = new(fmt.Sprintf(`"%x"`, md5.Sum([]byte(input.expected))))
		}
		_, err = client.PutObject(ctx, request)
	}
	if code := getS3ErrorCode(nil, err); code == "PreconditionFailed" || strings.HasPrefix(code, "NoSuch") {
		return nameOutput{value: "refused"}
	}
	return nameOutput{"ok", err != nil}
}

func TestNamesAreLinearizableUnderFaults(t *testing.T) {
	c := startS3Cluster(t, func(options *localcluster.Options) { options.CoordinatorCount, options.GatewayCacheBytes = 3, 0 })
	var history []porcupine.Operation
	var mutex sync.Mutex
	var answerCount atomic.Int64
	var workers sync.WaitGroup
	ctx, stop := context.WithCancel(t.Context())
	defer func() { stop(); workers.Wait() }()
	startTime := time.Now()
	for workerIndex := range 8 {
		workers.Go(func() {
			random, lastSeen := rand.New(rand.NewPCG(1, uint64(workerIndex))), map[string]string{}
			for sequence := 0; ctx.Err() == nil; sequence++ {
				input := nameInput{kind: []string{"get", "get", "get", "put", "swap", "delete", "touch"}[random.IntN(7)], key: fmt.Sprint("key", random.IntN(3))}
				if input.kind == "put" || input.kind == "swap" {
					// Some values repeat, so that names share files that other names release.
					input.value, input.expected = []string{"shared", fmt.Sprint(workerIndex, "-", sequence)}[min(random.IntN(4), 1)], lastSeen[input.key]
				}
				operation := porcupine.Operation{ClientId: workerIndex, Input: input, Call: int64(time.Since(startTime))}
				output := runNameOperation(t.Context(), c.clients[workerIndex%2], input)
				if operation.Output, operation.Return = output, int64(time.Since(startTime)); output.isUnknown {
					operation.Return = math.MaxInt64
					time.Sleep(200 * time.Millisecond)
				} else if answerCount.Add(1); input.kind == "get" {
					lastSeen[input.key] = output.value
				}
				if !output.isUnknown || input.kind != "get" {
					mutex.Lock()
					history = append(history, operation)
					mutex.Unlock()
				}
			}
		})
	}
	waitForAnswers := func() {
		expectedCount := answerCount.Load() + 100
		c.WaitUntil(func() error {
			if count := answerCount.Load(); count < expectedCount {
				return fmt.Errorf("%d operations were answered; expected %d", count, expectedCount)
			}
			return nil
		})
	}
	// The coordinators share the leaderships, so a round of kills includes every leader.
	for index := range *nameFaultCount {
		coordinator, gateway := fmt.Sprint("coordinator-", index%3), fmt.Sprint("gateway-", index%2)
		waitForAnswers()
		c.Require(c.KillNode(coordinator))
		waitForAnswers()
		c.Require(c.PauseNode(gateway))
		c.Require(c.StartNode(coordinator))
		time.Sleep(time.Second)
		c.Require(c.ResumeNode(gateway))
		waitForAnswers()
	}
	stop()
	workers.Wait()
	t.Logf("%d operations, %d of them without an answer", len(history), len(history)-int(answerCount.Load()))
	if result := porcupine.CheckOperationsTimeout(nameModel, history, clustertest.WaitTimeout); result != porcupine.Ok {
		t.Fatalf("the history is %s", result)
	}
	for index := range 3 {
		if key := fmt.Sprint("key", index); runNameOperation(t.Context(), c.clients[0], nameInput{kind: "get", key: key}).isUnknown {
			t.Errorf("%s is unreadable after the faults", key)
		}
	}
}

func TestNamesBucketDeletionExcludesConcurrentPuts(t *testing.T) {
	c, ctx := startS3Cluster(t, func(options *localcluster.Options) { options.Settings.ShardCount = 4 }), t.Context()
	random := rand.New(rand.NewPCG(1, 2))
	for round := range 40 {
		mustSucceed(c.clients[0].CreateBucket(ctx, &s3.CreateBucketInput{Bucket: s3Bucket}))(t)
		key, delay := new(fmt.Sprint(round)), time.Duration(random.IntN(8000))*time.Microsecond
		var deleteErr error
		var deletion sync.WaitGroup
		deletion.Go(func() {
			time.Sleep(delay)
			_, deleteErr = c.clients[1].DeleteBucket(ctx, &s3.DeleteBucketInput{Bucket: s3Bucket})
		})
		_, putErr := c.clients[0].PutObject(ctx, &s3.PutObjectInput{Bucket: s3Bucket, Key: key})
		deletion.Wait()
		if outcome := getS3ErrorCode(nil, putErr) + " " + getS3ErrorCode(nil, deleteErr); outcome == "<nil> BucketNotEmpty" {
			c.expectObject(*key, nil)
			mustSucceed(c.clients[0].DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: s3Bucket, Key: key}))(t)
		} else if outcome != "NoSuchBucket <nil>" {
			t.Fatalf("the put and the deletion ended with %s; expected exactly one to succeed: %v", outcome, errors.Join(putErr, deleteErr))
		}
	}
}

func (c *s3Cluster) applyName(shard uint32, command *wire.NameCommand) (*wire.NameResult, error) {
	return wire.ApplyName.Call(c.T.Context(), c.Client().GetLeader(wire.GetShardGroup(shard)), &wire.ApplyNameRequest{Shard: shard, Command: command})
}

func (c *s3Cluster) computeNameShard(key string) uint32 {
	hash := sha256.Sum256([]byte(*s3Bucket + "/" + key))
	return binary.BigEndian.Uint32(hash[:]) % c.Options.Settings.ShardCount
}

func (c *s3Cluster) commitName(key string, object *wire.ObjectRecord) (*wire.NameResult, error) {
	return c.applyName(c.computeNameShard(key), &wire.NameCommand{Command: &wire.NameCommand_ChangeName{ChangeName: &wire.ChangeName{
		RetentionMs: new(wire.DefaultRetention.Milliseconds()),
		Kind:        wire.ChangeName_KIND_PUT, OperationId: object.Reference, Bucket: *s3Bucket, Key: key, Object: object,
	}}})
}

func TestNamesSweepFencesStalledGatewayAndExpiresUploads(t *testing.T) {
	c, ctx := startS3Cluster(t, disableRetention), t.Context()
	key := mustSucceed(identity.LoadClusterFile(c.Manifest().ClusterFile))(t).Key
	store := c.openNameStore()
	c.putObject("kept", "text/plain", []byte("kept"))
	c.putObject("source", "text/plain", []byte("leaked"))
	uploadID := mustSucceed(c.clients[0].CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: s3Bucket, Key: new("idle")}))(t).UploadId
	mustSucceed(c.clients[0].UploadPart(ctx, &s3.UploadPartInput{
		Bucket: s3Bucket, Key: new("idle"), UploadId: uploadID, PartNumber: new(int32(1)), Body: bytes.NewReader([]byte("part")),
	}))(t)

	// A gateway copies the source, and stalls between the reference and the name.
	fileID := key.ComputeFileID(sha256.Sum256([]byte("leaked")))
	object := &wire.ObjectRecord{FileId: fileID[:], Reference: wire.NewReference(c.computeNameShard("copy"), time.Now().Add(-time.Second))}
	mustSucceed(c.applyName(wire.GetFileShard(fileID, c.Options.Settings.ShardCount), &wire.NameCommand{
		Command: &wire.NameCommand_AddReference{AddReference: &wire.FileReference{FileId: fileID[:], Reference: object.Reference}},
	}))(t)
	// Another gateway deletes the source, and is killed before it aborts that reference.
	sourceShard := c.computeNameShard("source")
	deleted := mustSucceed(c.applyName(sourceShard, &wire.NameCommand{Command: &wire.NameCommand_ChangeName{ChangeName: &wire.ChangeName{
		Kind: wire.ChangeName_KIND_DELETE, OperationId: wire.NewReference(sourceShard, time.Now()), Bucket: *s3Bucket, Key: "source", RetentionMs: new(int64),
	}}}))(t)
	expectS3Value(t, "references that the delete released", len(deleted.References), 1)
	c.Require(store.Sweep(ctx, time.Now().Add(-time.Hour), time.Now().Add(-time.Hour)))
	c.waitForFileCount(3)
	c.Require(store.Sweep(ctx, time.Now(), time.Now()))
	c.waitForFileCount(1)
	expectS3Value(t, "status of the late commit", mustSucceed(c.commitName("copy", object))(t).Status, wire.NameResult_STATUS_EXPIRED)
	c.expectObject("kept", []byte("kept"))
	if _, err := store.StatUpload(ctx, names.Name{Bucket: *s3Bucket, Key: "idle"}, *uploadID); !errors.Is(err, names.ErrNoUpload) {
		t.Errorf("the idle upload gives %v; expected it to have expired", err)
	}
}

// The names are written directly to the shards and have no files.
func TestNamesListingPagesThroughManyKeys(t *testing.T) {
	c := startS3Cluster(t, func(options *localcluster.Options) { options.Settings.ShardCount = 4 })
	formatKey := func(index int) string { return fmt.Sprintf("box-%05d/photo-%03d.jpg", index/1000, index%1000) }
	var group errgroup.Group
	group.SetLimit(1024)
	for index := range *listKeyCount {
		group.Go(func() error {
			key, hash := formatKey(index), clustertest.MakeContent(32)
			_, err := c.commitName(key, &wire.ObjectRecord{
				Sha256: hash, FileId: clustertest.MakeContent(32), EntityTag: fmt.Sprintf("%x", hash[:16]), Reference: wire.NewReference(c.computeNameShard(key), time.Now()),
			})
			return err
		})
	}
	c.Require(group.Wait())
	for _, delimiter := range []string{"", "/"} {
		keyCount, prefixCount := 0, 0
		var durations []time.Duration
		for pages := s3.NewListObjectsV2Paginator(c.clients[0], &s3.ListObjectsV2Input{Bucket: s3Bucket, Delimiter: &delimiter}); pages.HasMorePages(); {
			startTime := time.Now()
			page := mustSucceed(pages.NextPage(t.Context()))(t)
			durations, prefixCount = append(durations, time.Since(startTime)), prefixCount+len(page.CommonPrefixes)
			for _, object := range page.Contents {
				if *object.Key != formatKey(keyCount) {
					t.Fatalf("key %d is %q; expected %q", keyCount, *object.Key, formatKey(keyCount))
				}
				keyCount++
			}
		}
		if delimiter == "" {
			expectS3Value(t, "key count", keyCount, *listKeyCount)
		} else {
			expectS3Value(t, "prefix count", prefixCount, (*listKeyCount+999)/1000)
		}
		first, last := durations[0], durations[len(durations)-1]
		slices.Sort(durations)
		t.Logf("delimiter %q: %d pages; first %v, last %v, median %v, slowest %v", delimiter, len(durations), first, last, durations[len(durations)/2], slices.Max(durations))
	}
}

func TestNamesReadRacingWithOverwriteRetries(t *testing.T) {
	c := startS3Cluster(t, disableRetention)
	store := c.openNameStore()
	c.putObject("key", "text/plain", []byte("first"))
	var visitedHashes []string
	c.Require(store.Visit(t.Context(), names.Name{Bucket: *s3Bucket, Key: "key"}, func(object *names.Object) error {
		if visitedHashes = append(visitedHashes, fmt.Sprintf("%x", object.Sha256)); len(visitedHashes) > 1 {
			return c.CheckRead(clustertest.File{Content: []byte("second"), Hash: visitedHashes[1]})
		}
		c.putObject("key", "text/plain", []byte("second"))
		c.WaitUntil(func() error {
			if err := c.CheckRead(clustertest.File{Content: []byte("first"), Hash: visitedHashes[0]}); !errors.Is(err, client.ErrNotFound) {
				return fmt.Errorf("reading the overwritten file gives %v; expected it to be deleted", err)
			}
			return nil
		})
		return gateway.ErrNotFound
	}))
	expectS3Value(t, "visit count", len(visitedHashes), 2)
}

func (c *s3Cluster) openNameStore() *names.Store {
	store := names.New(names.Config{Key: mustSucceed(identity.LoadClusterFile(c.Manifest().ClusterFile))(c.T).Key, Cluster: c.Client()})
	c.T.Cleanup(store.Close)
	return store
}

func TestNamesSweepWithClockAheadKeepsUploads(t *testing.T) {
	c, ctx := startS3Cluster(t, nil), t.Context()
	store, name := c.openNameStore(), names.Name{Bucket: *s3Bucket, Key: "video"}
	uploadID := mustSucceed(store.CreateUpload(ctx, name, &names.Upload{}))(t)
	now := time.Now().AddDate(0, 1, 0)
	if err := store.Sweep(ctx, now.Add(-time.Hour), now.Add(-wire.UploadTimeout)); err == nil {
		t.Error("the sweep succeeded; expected an error about the clock")
	}
	mustSucceed(store.StatUpload(ctx, name, uploadID))(t)
}

func TestNamesConditionalCopyOntoSourceKeepsConcurrentOverwrite(t *testing.T) {
	c := startS3Cluster(t, nil)
	store, name := c.openNameStore(), names.Name{Bucket: *s3Bucket, Key: "key"}
	// The hash reference keeps the first version's file after the overwrite.
	c.UploadOnce([]byte("first"))
	c.putObject("key", "text/plain", []byte("first"))
	editCount := 0
	mustSucceed(store.Copy(t.Context(), name, name, names.CopyOptions{Condition: &names.Condition{EntityTag: "*"}, Edit: func(*names.Object) error {
		if editCount++; editCount == 1 {
			c.putObject("key", "text/plain", []byte("second"))
		}
		return nil
	}}))(t)
	c.expectObject("key", []byte("second"))
	input := &s3.CopyObjectInput{Bucket: s3Bucket, Key: new("key"), CopySource: new("archive/key"), MetadataDirective: "REPLACE", IfMatch: new(`"other"`)}
	expectS3Value(t, "error", getS3ErrorCode(c.clients[0].CopyObject(t.Context(), input)), "PreconditionFailed")
}
