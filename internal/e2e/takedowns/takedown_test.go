//go:build unix

package takedowns

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"golang.org/x/sync/errgroup"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
	"github.com/selwyn-commons/holdfast/internal/protocol/identity"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestMain(m *testing.M) { clustertest.Main(m, TestTakedownWinsAgainstConcurrentWrites) }

const shardCount = 3

// testCluster has the buckets "family" and "public", and gateways with caches. Its methods take names as BUCKET/KEY.
type testCluster struct{ *clustertest.Cluster }

func startCluster(t *testing.T, gatewayCount int) testCluster {
	c := testCluster{clustertest.Start(t, func(options *localcluster.Options) {
		options.Peers, options.Settings.Target, options.Settings.ShardCount = localcluster.GeneratePeers(4), 4, shardCount
		options.GatewayCount, options.GatewayCacheBytes = gatewayCount, 16<<20
	})}
	c.RequireStatus(http.StatusCreated, http.MethodPut, "/v1/buckets/family", nil)
	c.RequireStatus(http.StatusCreated, http.MethodPut, "/v1/buckets/public", nil)
	return c
}

func computeHash(content []byte) string { return fmt.Sprintf("%x", sha256.Sum256(content)) }

func makeObjectPath(name string) string {
	return "/v1/buckets/" + strings.Replace(name, "/", "/objects/", 1)
}

func (c testCluster) putObject(name string, content []byte) {
	c.T.Helper()
	c.RequireStatus(http.StatusOK, http.MethodPut, makeObjectPath(name), content)
}

// requireRead checks the status of a GET at every gateway.
func (c testCluster) requireRead(expected int, path string) {
	c.T.Helper()
	for index := range c.Manifest().Gateways {
		if response := c.WaitForAnswer(index, http.MethodGet, path, nil); response.StatusCode != expected {
			c.T.Fatalf("GET %s at gateway %d has status %d; expected %d", path, index, response.StatusCode, expected)
		}
	}
}

func (c testCluster) runTakedown(expected cliutil.ExitCode, arguments ...string) (receipt client.Receipt) {
	c.T.Helper()
	c.Require(json.Unmarshal(c.RequireCommand(expected, append([]string{"takedown", "--json"}, arguments...)...), &receipt))
	return receipt
}

func (c testCluster) listNames(hash string) (names []string) {
	c.T.Helper()
	for name, err := range c.API.ListFileNames(c.T.Context(), hash) {
		c.Require(err)
		names = append(names, name.String())
	}
	return names
}

// requireNoDanglingNames allows files at risk, because some holders may not have their copies yet.
func (c testCluster) requireNoDanglingNames() {
	c.T.Helper()
	result := c.RunCommand("fsck", "--names", "--json", "--cluster-file", c.Manifest().ClusterFile)
	if !bytes.Contains(result.Output, []byte(`"dangling_names":0,"unreferenced_names":0`)) {
		c.T.Fatalf("fsck printed %s%s", result.Output, result.Log)
	}
}

// uploadParts starts a multipart upload, and returns the request that completes it.
func (c testCluster) uploadParts(key string, parts ...[]byte) *s3.CompleteMultipartUploadInput {
	c.T.Helper()
	service, bucket := c.NewS3Client(0), aws.String("family")
	created, err := service.CreateMultipartUpload(c.T.Context(), &s3.CreateMultipartUploadInput{Bucket: bucket, Key: &key})
	c.Require(err)
	completed := &types.CompletedMultipartUpload{}
	for index, part := range parts {
		number := aws.Int32(int32(index + 1))
		c.WaitUntil(func() error {
			output, err := service.UploadPart(c.T.Context(), &s3.UploadPartInput{Bucket: bucket, Key: &key, UploadId: created.UploadId, PartNumber: number, Body: bytes.NewReader(part)})
			if err == nil {
				completed.Parts = append(completed.Parts, types.CompletedPart{ETag: output.ETag, PartNumber: number})
			}
			return err
		})
	}
	return &s3.CompleteMultipartUploadInput{Bucket: bucket, Key: &key, UploadId: created.UploadId, MultipartUpload: completed}
}

func (c testCluster) requireS3Error(expected string, err error) {
	c.T.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		c.T.Fatalf("the S3 request returned %v; expected %q", err, expected)
	}
}

func TestTakedownRemovesEveryNameAndBlocksEveryRouteUntilLifted(t *testing.T) {
	c, ctx := startCluster(t, 2), t.Context()
	const partBytes = 5 << 20
	content, other := clustertest.MakeContent(partBytes+1000), clustertest.MakeContent(1000)
	file, service := c.Upload(content), c.NewS3Client(1)
	c.putObject("family/photo", content)
	for _, name := range []string{"family/deleted", "family/overwritten", "public/photo"} {
		c.RequireStatus(http.StatusOK, http.MethodPut, makeObjectPath(name)+"?copy_from=family/photo", nil)
	}
	c.RequireStatus(http.StatusNoContent, http.MethodDelete, makeObjectPath("family/deleted"), nil)
	c.putObject("family/overwritten", other)
	wholePart, halves := c.uploadParts("whole", content), c.uploadParts("halves", content[:partBytes], content[partBytes:])
	c.requireRead(http.StatusOK, makeObjectPath("public/photo"))
	c.requireRead(http.StatusOK, "/v1/files/"+file.Hash)
	if log := c.RunCommand("rm", file.Hash).Log; !strings.Contains(log, `"family/photo", "family/whole (part 1 of upload `) || !strings.Contains(log, `"public/photo"`) {
		t.Errorf("rm printed %q; expected the file's objects and its part", log)
	}
	names := c.listNames(file.Hash)
	if planned := string(c.RequireCommand(cliutil.ExitSuccess, "takedown", file.Hash, "--dry-run")); len(names) != 5 || strings.Count(planned, "would be removed") != 5 {
		t.Fatalf("the file has the names %q, and the dry run printed %q; expected 5", names, planned)
	}

	const reason = "Request of the family,\nno. 17"
	receipt := c.runTakedown(cliutil.ExitSuccess, strings.ToUpper(file.Hash), "--reason", reason)
	var removed []string
	for _, name := range receipt.RemovedNames {
		removed = append(removed, name.String())
	}
	for partNumber := 1; partNumber <= 2; partNumber++ {
		names = append(names, fmt.Sprintf("family/halves (part %d of upload %s)", partNumber, *halves.UploadId))
	}
	slices.Sort(names)
	if slices.Sort(removed); !slices.Equal(removed, names) || receipt.RemovedNameCount != 7 || receipt.State != client.TakedownComplete || receipt.Reason != reason {
		t.Fatalf("the receipt is %+v; expected a complete one with the names %q", receipt, names)
	}
	for _, path := range []string{"/v1/files/" + file.Hash, makeObjectPath("family/photo"), makeObjectPath("public/photo")} {
		c.requireRead(http.StatusNotFound, path)
	}
	c.requireRead(http.StatusOK, makeObjectPath("family/overwritten"))

	c.RequireStatus(http.StatusUnavailableForLegalReasons, http.MethodPut, "/v1/files", content)
	c.RequireStatus(http.StatusUnavailableForLegalReasons, http.MethodPut, makeObjectPath("family/overwritten"), content)
	c.RequireStatus(http.StatusNotFound, http.MethodPut, makeObjectPath("family/attached")+"?attach="+file.Hash, nil)
	c.RequireStatus(http.StatusNotFound, http.MethodPut, "/v1/buckets/family/undelete/deleted", nil)
	_, err := service.PutObject(ctx, &s3.PutObjectInput{Bucket: aws.String("family"), Key: aws.String("again"), Body: bytes.NewReader(content)})
	c.requireS3Error("AccessDenied: the content was taken down", err)
	_, err = service.CompleteMultipartUpload(ctx, wholePart)
	c.requireS3Error("InvalidPart", err)
	_, err = service.CompleteMultipartUpload(ctx, halves)
	c.requireS3Error("NoSuchUpload", err)
	_, err = service.CompleteMultipartUpload(ctx, c.uploadParts("later halves", content[:partBytes], content[partBytes:]))
	c.requireS3Error("AccessDenied: the content was taken down", err)
	c.WaitUntil(func() error {
		if _, err := c.API.Stat(ctx, computeHash(content[:partBytes])); !errors.Is(err, client.ErrNotFound) {
			return fmt.Errorf("a part of the refused upload has the result %w", err)
		}
		return nil
	})
	c.requireNoDanglingNames()

	if repeated := c.runTakedown(cliutil.ExitSuccess, file.Hash, "--reason", "another"); repeated.Reason != reason || repeated.RemovedNameCount != 7 {
		t.Errorf("a repeated takedown has the receipt %+v; expected the first", repeated)
	}
	if list := string(c.RequireCommand(cliutil.ExitSuccess, "takedown", "--list")); strings.Count(list, "\n") != 1 || !strings.HasPrefix(list, file.Hash) {
		t.Errorf("the list is %q; expected one line", list)
	}
	if lifted := c.runTakedown(cliutil.ExitSuccess, file.Hash, "--lift"); lifted.State != client.TakedownLifted || lifted.Lifted.AccessKey != c.Manifest().S3.AccessKey {
		t.Fatalf("the lift has the receipt %+v", lifted)
	}
	c.requireRead(http.StatusNotFound, "/v1/files/"+file.Hash)
	c.putObject("family/photo", content)
	c.requireRead(http.StatusOK, makeObjectPath("family/photo"))
	if second := c.runTakedown(cliutil.ExitSuccess, file.Hash, "--reason", "another"); second.Reason != "another" || len(second.RemovedNames) != 8 {
		t.Errorf("the second takedown has the receipt %+v; expected the names of both", second)
	}

	var logs []byte
	for _, name := range c.ListNodes(localcluster.RoleGateway) {
		log, err := os.ReadFile(c.GetNode(name).LogFile)
		c.Require(err)
		logs = append(logs, log...)
	}
	for _, expected := range []string{fmt.Sprintf("msg=audit action=takedown sha256=%s reason=%q confirmed=true", file.Hash, reason), "msg=audit action=lift_takedown sha256=" + file.Hash} {
		if count := bytes.Count(logs, []byte(expected)); count != 1 {
			t.Errorf("the logs have %d lines with %q; expected 1", count, expected)
		}
	}
}

func TestTakedownRefusesBadRequestsAndIgnoresLateAttempts(t *testing.T) {
	c := startCluster(t, 1)
	file := c.Upload(clustertest.MakeContent(1000))
	path, body := "/v1/files/"+file.Hash+"/takedown", []byte(`{"reason": "test"}`)
	for _, invalid := range []string{"", "test", "{}", `{"reason": " "}`, `{"reason": "a", "lift": true}`, `{"reason": "a"} {}`, `{"reason": "` + strings.Repeat("a", 1<<15) + `"}`} {
		c.RequireStatus(http.StatusBadRequest, http.MethodPut, path, []byte(invalid))
	}
	c.RequireStatus(http.StatusBadRequest, http.MethodPut, "/v1/files/"+computeHash(nil)+"/takedown", body)
	for _, arguments := range [][]string{{}, {file.Hash}, {"family/photo", "--reason", "a"}, {file.Hash, "--list"}, {file.Hash, "--lift", "--reason", "a"}} {
		c.RequireCommand(cliutil.ExitUsage, append([]string{"takedown"}, arguments...)...)
	}
	c.RequireCommand(cliutil.ExitNotFound, "takedown", file.Hash, "--receipt")
	c.RequireCommand(cliutil.ExitNotFound, "takedown", file.Hash, "--lift")
	for _, flags := range [][]string{nil, {"--allow-purge", "--bucket", "family"}} {
		var created struct {
			Token string `json:"token"`
		}
		c.RequireOperatorCommand(cliutil.ExitSuccess, &created, append([]string{"credentials", "create", "test"}, flags...)...)
		c.RequireCommand(cliutil.ExitDenied, "takedown", file.Hash, "--reason", "a", "--token", created.Token)
	}
	c.Require(c.CheckRead(file))

	c.RequireStatus(http.StatusOK, http.MethodPut, path, body, "Idempotency-Key", "start")
	c.RequireStatus(http.StatusOK, http.MethodDelete, path, nil, "Idempotency-Key", "lift")
	c.Upload(file.Content)
	c.RequireStatus(http.StatusOK, http.MethodPut, path, body, "Idempotency-Key", "start")
	c.RequireStatus(http.StatusPreconditionRequired, http.MethodPut, path, body, client.ReplacesHeader, "none")
	c.Require(c.CheckRead(file))
	c.RequireStatus(http.StatusOK, http.MethodPut, path, body)
	c.RequireStatus(http.StatusOK, http.MethodDelete, path, nil, "Idempotency-Key", "lift")
	c.RequireStatus(http.StatusUnavailableForLegalReasons, http.MethodPut, "/v1/files", file.Content)
}

func TestReceiptListsAbsentGatewayAndHolderUntilTheyReturn(t *testing.T) {
	c := startCluster(t, 3)
	file := c.Upload(clustertest.MakeContent(1000))
	holder, gateway := c.WaitForHolders(file, "online", 4)[0], c.ListNodes(localcluster.RoleGateway)[2]
	c.requireRead(http.StatusOK, "/v1/files/"+file.Hash)
	c.ApplyToNodes(c.KillNode, holder)
	c.ApplyToNodes(c.PauseNode, gateway)
	survivor := c.Connect(c.Manifest().Gateways[0])
	waitForReceipt := func(state string, gatewayCount int, holders ...string) {
		t.Helper()
		c.WaitUntil(func() error {
			receipt, err := survivor.TakeDown(t.Context(), file.Hash, "test")
			hasHolders := slices.EqualFunc(receipt.PendingHolders, holders, func(pending client.Copy, name string) bool { return pending.Peer == name })
			if err == nil && (receipt.State != state || len(receipt.PendingGateways) != gatewayCount || !hasHolders) {
				err = fmt.Errorf("the receipt is %+v; expected %s, %d gateways and the holders %q", receipt, state, gatewayCount, holders)
			}
			return err
		})
	}
	waitForReceipt(client.TakedownPending, 1, holder)
	if text := string(c.RequireCommand(cliutil.ExitUnavailable, "takedown", file.Hash, "--receipt", "--gateway", c.Manifest().Gateways[0])); !strings.Contains(text, holder) {
		t.Errorf("the receipt is %q; expected the holder %s", text, holder)
	}
	c.ApplyToNodes(c.ResumeNode, gateway)
	waitForReceipt(client.TakedownComplete, 0, holder)
	c.requireRead(http.StatusNotFound, "/v1/files/"+file.Hash)
	c.ApplyToNodes(c.StartNode, holder)
	waitForReceipt(client.TakedownComplete, 0)
	if copies := c.RequireCommand(cliutil.ExitSuccess, "peer", "inspect", c.GetNode(holder).DataDirectory, "--json"); bytes.Contains(copies, []byte(file.FileID)) {
		t.Errorf("the confirmed holder still has the file: %s", copies)
	}
}

// The test commits only the first step, as a gateway does that then crashes, and no client asks again.
func TestClusterFinishesInterruptedTakedownAfterRestart(t *testing.T) {
	const nameCount = 1100
	c, ctx := startCluster(t, 1), t.Context()
	content := clustertest.MakeContent(1000)
	c.putObject("family/photo", content)
	var copies errgroup.Group
	copies.SetLimit(32)
	for index := range nameCount - 1 {
		copies.Go(func() error {
			return clustertest.Poll(clustertest.WaitTimeout, func() error {
				response, err := c.SendRequest(0, http.MethodPut, makeObjectPath(fmt.Sprint("public/", index))+"?copy_from=family/photo", nil, "Idempotency-Key", "copy")
				if err == nil && response.StatusCode != http.StatusOK {
					err = fmt.Errorf("the copy has status %d", response.StatusCode)
				}
				return err
			})
		})
	}
	c.Require(copies.Wait())
	if count := len(c.listNames(computeHash(content))); count != nameCount {
		t.Fatalf("the file has %d names; expected %d", count, nameCount)
	}
	clusterFile, err := identity.LoadClusterFile(c.Manifest().ClusterFile)
	c.Require(err)
	digest := sha256.Sum256(content)
	fileID := clusterFile.Key.ComputeFileID(digest)
	shard := wire.GetFileShard(fileID, shardCount)
	takedown := &wire.Takedown{FileId: fileID[:], Sha256: digest[:], FileShard: shard, Number: 1, Stage: wire.Takedown_STAGE_STARTED}
	_, err = wire.SyncTakedown.Call(ctx, c.Client().GetLeader(wire.GetShardGroup(shard)),
		&wire.SyncTakedownRequest{Shard: shard, BlockedFileId: fileID[:], Command: &wire.SetTakedown{Takedown: takedown}})
	c.Require(err)
	for index := range 10 {
		if status := c.WaitForAnswer(0, http.MethodGet, makeObjectPath(fmt.Sprint("public/", index)), nil).StatusCode; status != http.StatusUnavailableForLegalReasons && status != http.StatusNotFound {
			t.Errorf("a name of the blocked file has status %d", status)
		}
	}
	servers := append(c.ListNodes(localcluster.RoleCoordinator), c.ListNodes(localcluster.RoleGateway)...)
	c.ApplyToNodes(c.KillNode, servers...)
	c.ApplyToNodes(c.StartNode, servers...)
	c.WaitUntil(func() error {
		for listed, err := range c.API.ListTakedowns(ctx) {
			if err != nil || listed.State == client.TakedownComplete {
				return err
			}
		}
		return errors.New("no takedown is complete")
	})
	if page, err := c.API.ListPage(ctx, "public", client.ListOptions{}); err != nil || len(page.Objects) > 0 {
		t.Errorf("the listing has %d objects and the error %v", len(page.Objects), err)
	}
	if receipt := c.runTakedown(cliutil.ExitSuccess, computeHash(content), "--receipt"); receipt.RemovedNameCount != nameCount || len(receipt.RemovedNames) != nameCount {
		t.Errorf("the receipt counts %d names and lists %d; expected %d", receipt.RemovedNameCount, len(receipt.RemovedNames), nameCount)
	}
}

func TestTakedownWinsAgainstConcurrentWrites(t *testing.T) {
	const roundCount, writerCount = 6, 8
	c, ctx := startCluster(t, 2), t.Context()
	for round := range roundCount {
		content := clustertest.MakeContent(1000)
		hash, source := computeHash(content), fmt.Sprint("family/source", round)
		c.putObject(source, content)
		var isStopped atomic.Bool
		var successCount atomic.Int64
		var writers sync.WaitGroup
		stopWriters := func() { isStopped.Store(true); writers.Wait() }
		t.Cleanup(stopWriters)
		for writer := range writerCount {
			writers.Go(func() {
				for index := 0; !isStopped.Load(); index++ {
					path, body := makeObjectPath(fmt.Sprintf("family/%d-%d-%d", round, writer, index)), content
					switch writer % 4 {
					case 0:
						path = "/v1/files"
					case 1:
						path, body = path+"?copy_from="+source, nil
					}
					if response, _ := c.SendRequest(writer/4, http.MethodPut, path, body); response.StatusCode/100 == 2 {
						successCount.Add(1)
					}
				}
			})
		}
		waitForWrites := func() {
			start := successCount.Load()
			c.WaitUntil(func() error {
				if count := successCount.Load() - start; count < 2*writerCount {
					return fmt.Errorf("%d writes have succeeded", count)
				}
				return nil
			})
		}
		waitForWrites()
		c.WaitUntil(func() error {
			receipt, err := c.API.TakeDown(ctx, hash, "test")
			if err == nil && receipt.State != client.TakedownComplete {
				err = fmt.Errorf("the receipt is %+v", receipt)
			}
			return err
		})
		// A write that spans both the takedown and its lift must not leave a name without a file.
		if round%2 == 1 {
			c.WaitUntil(func() error { _, err := c.API.LiftTakedown(ctx, hash); return err })
			waitForWrites()
			stopWriters()
			continue
		}
		stopWriters()
		if names := c.listNames(hash); len(names) > 0 {
			t.Fatalf("the names %q have outlasted the takedown", names)
		}
		c.requireRead(http.StatusNotFound, "/v1/files/"+hash)
	}
	c.requireNoDanglingNames()
}
