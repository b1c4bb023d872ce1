//go:build unix

package namechanges

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go"
	"golang.org/x/sync/errgroup"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
	"github.com/selwyn-commons/holdfast/internal/gateway/names"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// createCredential returns the Authorization header and an S3 client of a new credential, once the first gateway knows it.
func (c testCluster) createCredential(name string, flags ...string) (authorization string, api *s3.Client) {
	var created struct {
		Token     string `json:"token"`
		AccessKey string `json:"access_key"`
		SecretKey string `json:"secret_key"`
	}
	c.RequireOperatorCommand(cliutil.ExitSuccess, &created, append([]string{"credentials", "create", name}, flags...)...)
	authorization = "Bearer " + created.Token
	c.WaitUntil(func() error {
		if status := c.WaitForAnswer(0, http.MethodGet, "/v1/limits", nil, "Authorization", authorization).StatusCode; status != http.StatusOK {
			return fmt.Errorf("the new credential gets status %d", status)
		}
		return nil
	})
	return authorization, s3.New(c.NewS3Client(0).Options(), func(options *s3.Options) {
		options.Credentials = aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
			return aws.Credentials{AccessKeyID: created.AccessKey, SecretAccessKey: created.SecretKey}, nil
		})
	})
}

// removeReference takes an object's reference off its file, as a restore can.
func (c testCluster) removeReference(key string) {
	object, err := c.openStore(c.Client()).Stat(c.T.Context(), names.Name{Bucket: bucket, Key: key})
	c.Require(err)
	shard := wire.GetFileShard(crypt.FileID(object.FileId), c.Options.Settings.ShardCount)
	_, err = wire.DeleteFile.Call(c.T.Context(), c.Client().GetLeader(wire.GetShardGroup(shard)),
		&wire.DeleteFileRequest{Shard: shard, FileId: object.FileId, Reference: object.Reference})
	c.Require(err)
}

func TestEverySuccessCommitsTheReferenceOfItsName(t *testing.T) {
	c := startClusterWithoutRetention(t)
	appendOnly, appendOnlyAPI := c.createCredential("scanner", "--append-only")
	for key, write := range map[string]func(c testCluster, key string, content []byte, first *multipartUpload){
		"confirmation": func(c testCluster, key string, _ []byte, _ *multipartUpload) {
			if isConfirmed, err := c.API.ConfirmObject(c.T.Context(), c.statObject(key)); !isConfirmed {
				c.T.Fatalf("the object is not confirmed: %v", err)
			}
		},
		"equal-put": func(c testCluster, key string, content []byte, _ *multipartUpload) {
			c.RequireStatus(http.StatusOK, http.MethodPut, makeObjectPath(key)+"?overwrite=false", content)
		},
		"equal-copy": func(c testCluster, key string, _ []byte, _ *multipartUpload) {
			c.RequireStatus(http.StatusOK, http.MethodPut, makeObjectPath(key)+"?overwrite=false&copy_from=family/other-"+key, nil)
		},
		"move-onto-itself": func(c testCluster, key string, _ []byte, _ *multipartUpload) {
			c.RequireStatus(http.StatusOK, http.MethodPut, makeObjectPath(key)+"?move_from=family/"+key, nil)
		},
		"repeated-completion": func(c testCluster, _ string, _ []byte, first *multipartUpload) { c.Require(first.sendCompletion()) },
		"append-only-multipart": func(c testCluster, key string, content []byte, _ *multipartUpload) {
			c.Require(c.prepareUpload(appendOnlyAPI, key, content).sendCompletion())
		},
		"append-only-put": func(c testCluster, key string, content []byte, _ *multipartUpload) {
			c.RequireStatus(http.StatusOK, http.MethodPut, makeObjectPath(key), content, "Authorization", appendOnly)
		},
	} {
		c.runSubtest(key, func(c testCluster) {
			content := makeContent()
			var first *multipartUpload
			if strings.HasSuffix(key, "-put") {
				c.putObject(key, content)
			} else {
				first = c.prepareUpload(c.NewS3Client(0), key, content)
				c.Require(first.sendCompletion())
			}
			c.putObject("other-"+key, content)
			c.removeReference(key)
			before := c.statObject(key)
			writeStart := time.Now().Truncate(time.Millisecond)
			write(c, key, content, first)
			writeEnd := time.Now()
			// A second S3 upload is a new version of the same object.
			if after := c.statObject(key); key == "append-only-multipart" {
				if after.VersionID == before.VersionID {
					c.T.Errorf("both uploads have the version ID %s", after.VersionID)
				}
				if after.WrittenAt.Before(writeStart) || after.WrittenAt.After(writeEnd) {
					c.T.Errorf("WrittenAt is %v; expected a time during the second upload, from %v to %v", after.WrittenAt, writeStart, writeEnd)
				}
				before.VersionID, before.WrittenAt = after.VersionID, after.WrittenAt
			}
			// The sweep removes the released references, which could otherwise keep the file.
			c.Require(c.openStore(c.Client()).Sweep(c.T.Context(), time.Now().Add(-time.Hour), time.Now().Add(-time.Hour)))
			c.deleteObject("other-" + key)
			if c.requireContent(makeObjectPath(key), content); c.statObject(key) != before {
				c.T.Errorf("the object is %+v; expected the unchanged %+v", c.statObject(key), before)
			}
			c.deleteObject(key)
			c.waitForDeletion(content)
		})
	}
}

// A new reference would make a concurrent move keep its source.
func TestDryRunKeepsReferenceOfStoredFile(t *testing.T) {
	c, path := startCluster(t), filepath.Join(t.TempDir(), "photo")
	c.Require(os.WriteFile(path, makeContent(), 0o600))
	store := c.openStore(c.Client())
	var references [][]byte
	for _, flag := range []string{"--dry-run=false", "--dry-run"} {
		c.RequireCommand(cliutil.ExitSuccess, "put", flag, path, bucket+"/photo")
		object, err := store.Stat(t.Context(), names.Name{Bucket: bucket, Key: "photo"})
		c.Require(err)
		references = append(references, object.Reference)
	}
	if !bytes.Equal(references[0], references[1]) {
		t.Errorf("the dry run changed the reference from %x to %x", references[0], references[1])
	}
}

func TestDryRunRefusesDeleteOfNamedFile(t *testing.T) {
	c := startCluster(t)
	file := c.Upload(makeContent())
	c.RequireCommand(cliutil.ExitSuccess, "rm", "--dry-run", file.Hash)
	c.putObject("photo", file.Content)
	c.RequireCommand(cliutil.ExitConflict, "rm", "--dry-run", file.Hash)
	c.RequireCommand(cliutil.ExitConflict, "rm", file.Hash)
}

func TestWriteToDeletedBucketKeepsNoFile(t *testing.T) {
	c, uploaded, copied := startClusterWithoutRetention(t), makeContent(), makeContent()
	c.putObject("source", copied)
	for bucket, body := range map[string][]byte{"uploads": uploaded, "copies": nil} {
		// The first gateway remembers the bucket from a write, and the second deletes it.
		path := "/v1/buckets/" + bucket
		c.RequireStatus(http.StatusCreated, http.MethodPut, path, nil)
		c.RequireStatus(http.StatusOK, http.MethodPut, path+"/objects/key", makeContent())
		c.RequireStatus(http.StatusNoContent, http.MethodDelete, path+"/objects/key", nil)
		c.Require(c.Connect(c.Manifest().Gateways[1]).DeleteBucket(t.Context(), bucket))
		if path += "/objects/key"; body == nil {
			path += "?copy_from=family/source"
		}
		c.RequireStatus(http.StatusNotFound, http.MethodPut, path, body)
	}
	c.deleteObject("source")
	c.waitForDeletion(uploaded)
	c.waitForDeletion(copied)
}

func TestCopyOntoEqualContentKeepsItsMetadata(t *testing.T) {
	c, content := startCluster(t), makeContent()
	expected := c.putObject("catalogued", content, "Content-Type", "image/jpeg", client.ModTimeHeader, "1998-05-31T12:00:00Z")
	c.putObject("inbox", content)
	for _, parameter := range []string{"copy_from", "move_from"} {
		c.RequireStatus(http.StatusOK, http.MethodPut, makeObjectPath("catalogued")+"?overwrite=false&"+parameter+"=family/inbox", nil)
		if actual := c.statObject("catalogued"); actual != expected {
			t.Errorf("after %s the object is %+v; expected %+v", parameter, actual, expected)
		}
	}
	c.RequireStatus(http.StatusNotFound, http.MethodGet, makeObjectPath("inbox"), nil)
	c.requireContent(makeObjectPath("catalogued"), content)
}

func TestOnlySuccessfulBucketDeletionAbortsUploads(t *testing.T) {
	c, content, abandoned := startCluster(t), makeContent(), makeContent()
	upload := c.prepareUpload(c.NewS3Client(0), "video", content)
	// An object arrives after the deletion has found none.
	store := c.openStore(&interceptingCluster{Cluster: c.Client(),
		matches: func(command *wire.NameCommand) bool { return command.GetSetBucket() != nil },
		intercept: func(deliver func() (link.Response, error)) (link.Response, error) {
			c.putObject("photo", makeContent())
			return deliver()
		},
	})
	if err := store.DeleteBucket(t.Context(), bucket); !errors.Is(err, names.ErrBucketNotEmpty) {
		t.Fatalf("the deletion returned %v; expected names.ErrBucketNotEmpty", err)
	}
	c.Require(upload.sendCompletion())
	c.requireContent(makeObjectPath("video"), content)

	upload = c.prepareUpload(c.NewS3Client(0), "video", abandoned)
	c.deleteObject("photo")
	c.deleteObject("video")
	c.Require(c.API.DeleteBucket(t.Context(), bucket))
	c.Require(c.API.CreateBucket(t.Context(), bucket))
	if err := upload.sendCompletion(); getErrorCode(err) != "NoSuchUpload" {
		t.Errorf("the completion in the new bucket returned %v; expected NoSuchUpload", err)
	}
	c.waitForDeletion(abandoned)
}

func getErrorCode(err error) string {
	if response, ok := errors.AsType[smithy.APIError](err); ok {
		return response.ErrorCode()
	}
	return ""
}

func TestAppendOnlyCredentialReplacesNoPart(t *testing.T) {
	c, content := startCluster(t), makeContent()
	_, api := c.createCredential("scanner", "--append-only")
	upload := c.prepareUpload(api, "video", content)
	if err := upload.sendPart(makeContent()); getErrorCode(err) != "AccessDenied" {
		t.Errorf("another part returned %v; expected AccessDenied", err)
	}
	c.Require(upload.sendPart(content))
	c.Require(upload.sendCompletion())
	c.requireContent(makeObjectPath("video"), content)
}

// sendPut fails unless a gateway answers the first request with 200.
func (c testCluster) sendPut(gatewayIndex int, path string, body []byte) error {
	response, err := c.SendRequest(gatewayIndex, http.MethodPut, path, body)
	if err == nil && response.StatusCode != http.StatusOK {
		return fmt.Errorf("PUT %s has status %d: %s", path, response.StatusCode, response.Body)
	}
	return err
}

func TestConcurrentPutsOfOneKeyAllSucceed(t *testing.T) {
	c := startCluster(t)
	for _, key := range []string{"equal?overwrite=false", "replaced"} {
		content := makeContent()
		c.RequireStatus(http.StatusOK, http.MethodPut, makeObjectPath(key), content)
		var writers errgroup.Group
		writers.SetLimit(16)
		for index := range 96 {
			writers.Go(func() error { return c.sendPut(index%2, makeObjectPath(key), content) })
		}
		c.Require(writers.Wait())
	}
}

func TestCopyFollowsOverwriteOfItsSource(t *testing.T) {
	c, contents := startCluster(t), [][]byte{makeContent(), makeContent()}
	for index, content := range contents {
		c.putObject(fmt.Sprint("version-", index), content)
	}
	c.putObject("source", contents[0])
	var requests errgroup.Group
	for worker := range 4 {
		requests.Go(func() (err error) {
			for index := 0; index < 100 && err == nil; index++ {
				path := fmt.Sprint(makeObjectPath("copy-"), worker, "?copy_from=family/source")
				if worker == 0 {
					path = fmt.Sprint(makeObjectPath("source"), "?copy_from=family/version-", index%2)
				}
				err = c.sendPut(worker%2, path, nil)
			}
			return err
		})
	}
	c.Require(requests.Wait())
}

func TestMultipartObjectIsDatedByItsStart(t *testing.T) {
	c := startCluster(t)
	upload := c.createUpload(c.NewS3Client(0), "video")
	editedAt := time.Now()
	c.Require(upload.sendPart(makeContent()))
	c.Require(upload.sendCompletion())
	if storedAt := c.statObject("video").StoredAt; storedAt.After(editedAt) {
		t.Errorf("the object is dated %v, after an edit at %v that it may lack", storedAt, editedAt)
	}
}

func TestAuditLogHasEachConcurrentMultipartOverwrite(t *testing.T) {
	const keyCount = 10
	c := startCluster(t)
	for index := range keyCount {
		var completions errgroup.Group
		key := fmt.Sprint("video-", index)
		for _, upload := range []*multipartUpload{c.prepareUpload(c.NewS3Client(0), key, makeContent()), c.prepareUpload(c.NewS3Client(1), key, makeContent())} {
			completions.Go(upload.sendCompletion)
		}
		c.Require(completions.Wait())
	}
	var logs []byte
	for _, name := range c.ListNodes(localcluster.RoleGateway) {
		log, err := os.ReadFile(c.GetNode(name).LogFile)
		c.Require(err)
		logs = append(logs, log...)
	}
	for index := range keyCount {
		subject := fmt.Sprint(" action=overwrite bucket=family key=video-", index, " ")
		audit, intent := bytes.Count(logs, []byte("msg=audit"+subject)), bytes.Count(logs, []byte("msg=intent"+subject))
		if audit != 1 || intent == 0 {
			t.Errorf("video-%d has %d audit lines and %d intents; expected 1 and at least 1", index, audit, intent)
		}
	}
}

func TestPendingDeleteNamesNoAddress(t *testing.T) {
	c, content := startCluster(t), makeContent()
	c.Upload(content)
	c.ApplyToNodes(c.KillNode, c.ListNodes(localcluster.RoleGateway)[1])
	response := c.RequireStatus(http.StatusAccepted, http.MethodDelete, makeFilePath(content), nil)
	if bytes.Contains(response.Body, []byte("127.0.0.1")) {
		t.Errorf("the response names an address: %s", response.Body)
	}
}

func TestRefusalDoesNotRevealOtherBucketsContent(t *testing.T) {
	c := testCluster{clustertest.Start(t, func(options *localcluster.Options) { options.Peers = localcluster.GeneratePeers(3) })}
	private := makeContent()
	for _, name := range []string{bucket, "gallery"} {
		c.RequireStatus(http.StatusCreated, http.MethodPut, "/v1/buckets/"+name, nil)
	}
	c.putObject("letter", private)
	curator, _ := c.createCredential("curator", "--bucket=gallery")
	var disk syscall.Statfs_t
	directory := c.GetNode(c.ListNodes(localcluster.RolePeer)[0]).DataDirectory
	c.Require(syscall.Statfs(directory, &disk))
	c.RequireCommand(cliutil.ExitSuccess, "peer", "set", "--data-directory", directory, fmt.Sprint("--free-space-reserve=", disk.Blocks*uint64(disk.Bsize)-1))
	// Each shard learns by itself that the peer accepts nothing.
	c.WaitUntil(func() error {
		for shard := range c.Options.Settings.ShardCount {
			status, err := wire.GetShardStatus.Call(t.Context(), c.Client().GetLeader(wire.GetShardGroup(shard)), &wire.ShardRequest{Shard: shard})
			if err != nil || status.IsAcceptingUploads() {
				return errors.Join(err, fmt.Errorf("shard %d may accept uploads", shard))
			}
		}
		return nil
	})
	for _, content := range [][]byte{private, makeContent()} {
		response, err := c.SendRequest(0, http.MethodPut, "/v1/buckets/gallery/objects/guess", content, "Authorization", curator)
		if c.Require(err); response.StatusCode != http.StatusServiceUnavailable {
			t.Errorf("the upload has status %d; expected 503", response.StatusCode)
		}
	}
}
