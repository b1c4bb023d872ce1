//go:build unix

package e2e

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"golang.org/x/sync/errgroup"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
	"github.com/selwyn-commons/holdfast/internal/gateway/names"
)

// configureThreeHolders makes every peer a holder of every file, so that no write follows an acknowledgement.
func configureThreeHolders(options *localcluster.Options) {
	options.Peers, options.Settings.Target = localcluster.GeneratePeers(3), 3
}

// erasePacks deletes the pack files of running peers.
func (c *testCluster) erasePacks(peers ...string) {
	c.T.Helper()
	for _, name := range peers {
		paths := mustSucceed(filepath.Glob(filepath.Join(c.GetNode(name).DataDirectory, "*", "*.pack")))(c.T)
		if len(paths) == 0 {
			c.T.Fatalf("%s has no pack to erase", name)
		}
		c.ApplyToNodes(os.Remove, paths...)
	}
}

func (c *testCluster) describeContent(content []byte) clustertest.File {
	hash := mustSucceed(client.ComputeHash(c.T.Context(), bytes.NewReader(content), int64(len(content))))(c.T)
	return clustertest.File{Content: content, Hash: hash, FileID: mustSucceed(c.API.ListCopies(c.T.Context(), hash))(c.T).FileID}
}

func TestS3CompletionNeedsThreeGroups(t *testing.T) {
	c := startS3Cluster(t, configureThreeHolders)
	content, peers := clustertest.MakeContent(100_000), c.ListNodes(localcluster.RolePeer)
	completed := c.uploadParts("completed", content)
	for _, label := range []string{"completion", "repetition"} {
		c.erasePacks(peers[1:]...)
		mustSucceed(c.clients[0].CompleteMultipartUpload(t.Context(), completed))(t)
		expectS3Value(t, "the copy count after the "+label, len(c.ListDiskCopies(c.describeContent(content))), 3)
	}

	incomplete := c.uploadParts("incomplete", clustertest.MakeContent(100))
	c.Require(c.KillNode(peers[0]))
	for _, input := range []*s3.CompleteMultipartUploadInput{completed, incomplete} {
		expectS3Value(t, "the result for "+*input.Key, getS3ErrorCode(c.clients[0].CompleteMultipartUpload(t.Context(), input)), "ServiceUnavailable")
	}
	_, err := c.API.StatObject(t.Context(), client.Name{Bucket: *s3Bucket, Key: "incomplete"})
	c.expectError(err, client.ErrNotFound)
	// A copy is no upload.
	mustSucceed(c.clients[0].CopyObject(t.Context(), &s3.CopyObjectInput{Bucket: s3Bucket, Key: new("copy"), CopySource: new("archive/completed")}))(t)
}

func TestS3DuplicateCompletionReplacesLostCopies(t *testing.T) {
	c := startS3Cluster(t, configureThreeHolders)
	content, peers := clustertest.MakeContent(100_000), c.ListNodes(localcluster.RolePeer)
	input, setKey := c.uploadParts("completed", content), s3.WithAPIOptions(smithyhttp.SetHeaderValue("Idempotency-Key", "completion"))
	for _, label := range []string{"completion", "duplicate"} {
		c.erasePacks(peers[1:]...)
		mustSucceed(c.clients[0].CompleteMultipartUpload(t.Context(), input, setKey))(t)
		expectS3Value(t, "the copy count after the "+label, len(c.ListDiskCopies(c.describeContent(content))), 3)
	}
}

func TestS3RepeatedCompletionMustEqualTheFirst(t *testing.T) {
	c := startS3Cluster(t, configureThreeHolders)
	input := c.uploadParts("key", []byte("content"))
	first := mustSucceed(c.clients[0].CompleteMultipartUpload(t.Context(), input))(t)
	part := input.MultipartUpload.Parts[0]
	for label, parts := range map[string][]types.CompletedPart{
		"another ETag":     {{PartNumber: part.PartNumber, ETag: new(strings.Repeat("0", 32))}},
		"another number":   {{PartNumber: new(int32(2)), ETag: part.ETag}},
		"another checksum": {{PartNumber: part.PartNumber, ETag: part.ETag, ChecksumCRC32: new("AAAAAA==")}},
		"one more part":    {part, {PartNumber: new(int32(2)), ETag: part.ETag}},
	} {
		changed := *input
		changed.MultipartUpload = &types.CompletedMultipartUpload{Parts: parts}
		expectS3Value(t, "the result with "+label, getS3ErrorCode(c.clients[1].CompleteMultipartUpload(t.Context(), &changed)), "NoSuchUpload")
	}
	expectS3Value(t, "the repetition's ETag", *mustSucceed(c.clients[1].CompleteMultipartUpload(t.Context(), input))(t).ETag, *first.ETag)
}

func TestS3BucketDeletionAbortsEveryUpload(t *testing.T) {
	c := startS3Cluster(t, configureThreeHolders)
	var creations errgroup.Group
	creations.SetLimit(32)
	for index := range names.MaxListEntries + 10 {
		creations.Go(func() error {
			_, err := c.clients[0].CreateMultipartUpload(t.Context(), &s3.CreateMultipartUploadInput{Bucket: s3Bucket, Key: new(fmt.Sprint(index % 100))})
			return err
		})
	}
	c.Require(creations.Wait())
	mustSucceed(c.clients[0].DeleteBucket(t.Context(), &s3.DeleteBucketInput{Bucket: s3Bucket}))(t)
	c.Require(c.API.CreateBucket(t.Context(), *s3Bucket))
	listing := mustSucceed(c.clients[0].ListMultipartUploads(t.Context(), &s3.ListMultipartUploadsInput{Bucket: s3Bucket}))(t)
	expectS3Value(t, "the upload count of the new bucket", len(listing.Uploads), 0)
}

func TestPutChangesOnlyRequestedMetadata(t *testing.T) {
	c := startS3Cluster(t, configureThreeHolders)
	name, modTime := client.Name{Bucket: *s3Bucket, Key: "tape.MTS"}, time.Date(1998, 1, 2, 3, 4, 5, 6000, time.UTC)
	path := filepath.Join(c.writeTree(map[string]string{name.Key: "content"}), name.Key)
	c.Require(os.Chtimes(path, modTime, modTime))
	mustSucceed(c.clients[0].PutObject(t.Context(), &s3.PutObjectInput{
		Bucket: s3Bucket, Key: &name.Key, Body: strings.NewReader("content"), ContentType: new("video/x-custom"), CacheControl: new("private, max-age=5"),
		Metadata: map[string]string{"donor": "x"}, ChecksumAlgorithm: types.ChecksumAlgorithmCrc32,
	}))(t)
	getMetadata := func() *s3.HeadObjectOutput {
		return mustSucceed(c.clients[1].HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: s3Bucket, Key: &name.Key, ChecksumMode: types.ChecksumModeEnabled}))(t)
	}
	original := getMetadata()
	c.runClient(cliutil.ExitSuccess, "put", "--resend", path, name.String())
	resent := getMetadata()
	if resent.ResultMetadata = original.ResultMetadata; !reflect.DeepEqual(resent, original) {
		t.Errorf("after --resend the metadata is %s; expected %s", mustSucceed(json.Marshal(resent))(t), mustSucceed(json.Marshal(original))(t))
	}

	modTime = modTime.Add(time.Hour)
	c.Require(os.Chtimes(path, modTime, modTime))
	c.expectSummary(cliutil.ExitSuccess, [4]int{0, 1, 0, 0}, "put", filepath.Dir(path), name.Bucket)
	c.expectSummary(cliutil.ExitSuccess, [4]int{1, 0, 0, 0}, "put", "--overwrite", filepath.Dir(path), name.Bucket)
	c.expectSummary(cliutil.ExitSuccess, [4]int{0, 1, 0, 0}, "put", "--overwrite", filepath.Dir(path), name.Bucket)
	object := mustSucceed(c.API.StatObject(t.Context(), name))(t)
	expectS3Value(t, "the content type", object.ContentType, "video/mp2t")
	expectS3Value(t, "the modification time", object.ModTime.UnixNano(), modTime.UnixNano())
	expectS3Value(t, "the donor", getMetadata().Metadata["donor"], "x")
}

func TestPutAndStatDetectErasedPacks(t *testing.T) {
	c := startCluster(t, configureThreeHolders)
	files := map[string]string{"empty": "", "note": "text", "video": string(clustertest.MakeContent(9 << 20))}
	source, peers := c.writeTree(files), c.ListNodes(localcluster.RolePeer)
	expectStored := func() {
		t.Helper()
		c.expectSummary(cliutil.ExitSuccess, [4]int{len(files), 0, 0, 0}, "put", source, "family")
		for key, content := range files {
			expectS3Value(t, "the copy count of "+key, len(c.ListDiskCopies(c.describeContent([]byte(content)))), 3)
		}
	}
	expectStored()
	c.erasePacks(peers...)
	expectStored()
	c.erasePacks(peers...)
	var description client.CopyList
	c.Require(json.Unmarshal([]byte(c.runClient(cliutil.ExitUnavailable, "stat", "family/video", "--json")), &description))
	expectS3Value(t, "the number of copies that stat lists", len(description.Copies), 0)
	expectStored()
	c.expectSummary(cliutil.ExitSuccess, [4]int{len(files), 0, 0, 0}, "get", "family", t.TempDir())
}

// The proxy modifies the file when its upload starts. The file is too large for the sockets' buffers.
func TestPutOfChangingFileStoresNothing(t *testing.T) {
	c := startCluster(t, configureThreeHolders)
	const size = 48 << 20
	directory := c.writeTree(map[string]string{"tape": ""})
	path, forwarder := filepath.Join(directory, "tape"), httputil.NewSingleHostReverseProxy(mustSucceed(url.Parse(c.Manifest().Gateways[0]))(t))
	forwarder.ErrorHandler = func(writer http.ResponseWriter, _ *http.Request, _ error) { writer.WriteHeader(http.StatusBadGateway) }
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.ContentLength == size {
			if err := os.Truncate(path, size+1); err != nil {
				t.Error(err)
			}
		}
		forwarder.ServeHTTP(writer, request)
	}))
	defer proxy.Close()
	for _, arguments := range [][]string{{path}, {path, "family/"}, {directory, "family"}} {
		c.Require(os.Truncate(path, size))
		output := c.runClient(cliutil.ExitFailure, append([]string{"put", "--json", "--gateway", proxy.URL}, arguments...)...)
		if !strings.Contains(output, "modified while it was read") {
			t.Errorf("put %q printed %q; expected it to name the modification", arguments, output)
		}
	}
	file := mustSucceed(os.Open(path))(t)
	defer file.Close()
	_, err := c.API.Stat(t.Context(), mustSucceed(client.ComputeHash(t.Context(), file, size))(t))
	c.expectError(err, client.ErrNotFound)
	_, err = c.API.StatObject(t.Context(), client.Name{Bucket: "family", Key: "tape"})
	c.expectError(err, client.ErrNotFound)
}
