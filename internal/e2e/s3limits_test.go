//go:build unix

package e2e

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
)

// uploadParts returns the request that completes an upload of the parts.
func (c *s3Cluster) uploadParts(key string, parts ...[]byte) *s3.CompleteMultipartUploadInput {
	c.T.Helper()
	uploadID := mustSucceed(c.clients[0].CreateMultipartUpload(c.T.Context(), &s3.CreateMultipartUploadInput{Bucket: s3Bucket, Key: &key}))(c.T).UploadId
	input := &s3.CompleteMultipartUploadInput{Bucket: s3Bucket, Key: &key, UploadId: uploadID, MultipartUpload: &types.CompletedMultipartUpload{}}
	for index, content := range parts {
		number := new(int32(index + 1))
		part := mustSucceed(c.clients[0].UploadPart(c.T.Context(), &s3.UploadPartInput{
			Bucket: s3Bucket, Key: &key, UploadId: uploadID, PartNumber: number, Body: bytes.NewReader(content),
		}))(c.T)
		input.MultipartUpload.Parts = append(input.MultipartUpload.Parts, types.CompletedPart{PartNumber: number, ETag: part.ETag})
	}
	return input
}

func startSmallS3Cluster(t *testing.T) *s3Cluster {
	return startS3Cluster(t, func(options *localcluster.Options) { options.Settings.Target = 3 })
}

func TestS3PartBelowMinimumSizeIsRefusedUnlessLast(t *testing.T) {
	c, content := startSmallS3Cluster(t), clustertest.MakeContent(5<<20)
	input := c.uploadParts("video", content[1:], content, content[:1])
	expectS3Value(t, "error", getS3ErrorCode(c.clients[1].CompleteMultipartUpload(t.Context(), input)), "EntityTooSmall")
	expectS3Value(t, "error", getS3ErrorCode(c.clients[1].GetObject(t.Context(), &s3.GetObjectInput{Bucket: s3Bucket, Key: input.Key})), "NoSuchKey")
	// The refusal keeps the upload and its parts.
	input.MultipartUpload.Parts = input.MultipartUpload.Parts[1:]
	mustSucceed(c.clients[1].CompleteMultipartUpload(t.Context(), input))(t)
	c.expectObject("video", slices.Concat(content, content[:1]))
}

const slowPeerCount, slowUplinkBytesPerSecond = 3, 100_000

// startSlowS3Cluster returns content that takes the cluster's peers at least seven seconds to send.
func startSlowS3Cluster(t *testing.T) (c *s3Cluster, content []byte) {
	return startS3Cluster(t, func(options *localcluster.Options) {
		options.Peers, options.Settings.Target = localcluster.GeneratePeers(slowPeerCount), slowPeerCount
		for _, peer := range options.Peers {
			peer.Spec.UplinkBytesPerSecond = slowUplinkBytesPerSecond
		}
	}), clustertest.MakeContent(7 * slowPeerCount * slowUplinkBytesPerSecond)
}

func (c *s3Cluster) truncateCache() {
	for _, path := range mustSucceed(filepath.Glob(filepath.Join(c.GetNode("gateway-0").DataDirectory, "cache", "*", "*")))(c.T) {
		c.Require(os.Truncate(path, 0))
	}
}

func TestS3SlowCopyHasItsVersionIDs(t *testing.T) {
	c, content := startSlowS3Cluster(t)
	source := mustSucceed(c.clients[0].CompleteMultipartUpload(t.Context(), c.uploadParts("video", content)))(t)
	c.truncateCache()
	// The second request is the retry after a lost response.
	for _, expectsWhiteSpace := range []bool{true, false} {
		request := httptest.NewRequestWithContext(t.Context(), http.MethodPut, c.Manifest().S3.Endpoints[0]+"/"+*s3Bucket+"/copy", nil)
		request.RequestURI, request.Header = "", http.Header{
			"X-Amz-Copy-Source": {*s3Bucket + "/video"}, "X-Amz-Checksum-Algorithm": {"SHA256"}, "Amz-Sdk-Invocation-Id": {"copy"},
		}
		c.SignS3Request(request)
		response := mustSucceed(http.DefaultClient.Do(request))(t)
		body, checksum := string(mustSucceed(io.ReadAll(response.Body))(t)), sha256.Sum256(content)
		c.Require(response.Body.Close())
		if !strings.Contains(body, base64.StdEncoding.EncodeToString(checksum[:])) || strings.Contains(body, " <CopyObjectResult") != expectsWhiteSpace {
			t.Fatalf("the body is %q; expected the checksum, and white space before it: %t", body, expectsWhiteSpace)
		}
		copied := mustSucceed(c.clients[1].HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: s3Bucket, Key: new("copy")}))(t)
		expectS3Value(t, "the copy's version ID", response.Header.Get("X-Amz-Version-Id"), *copied.VersionId)
		expectS3Value(t, "the source's version ID", response.Header.Get("X-Amz-Copy-Source-Version-Id"), *source.VersionId)
	}
}

// The completion reads its uncached part to verify a checksum, which the peers' uplinks stretch to at least seven seconds.
func TestS3SlowCompletionSendsWhiteSpace(t *testing.T) {
	for name, expectedCode := range map[string]string{"success": fmt.Sprint(nil), "failure": "BadDigest"} {
		t.Run(name, func(t *testing.T) {
			c, content := startSlowS3Cluster(t)
			input, checksum := c.uploadParts("video", content), crc32.ChecksumIEEE(content)
			c.truncateCache()
			if name == "failure" {
				checksum++
			}
			input.ChecksumCRC32 = new(base64.StdEncoding.EncodeToString(binary.BigEndian.AppendUint32(nil, checksum)))
			var status int
			var body []byte
			recordResponse := smithyhttp.ClientDoFunc(func(request *http.Request) (*http.Response, error) {
				response := mustSucceed(http.DefaultClient.Do(request))(t)
				defer response.Body.Close()
				status, body = response.StatusCode, mustSucceed(io.ReadAll(response.Body))(t)
				response.Body = io.NopCloser(bytes.NewReader(body))
				return response, nil
			})
			completed, err := c.clients[0].CompleteMultipartUpload(t.Context(), input, func(options *s3.Options) { options.HTTPClient = recordResponse })
			code := getS3ErrorCode(completed, err)
			if _, rest, _ := strings.Cut(string(body), "?>\n"); status != http.StatusOK || !strings.HasPrefix(rest, " ") || code != expectedCode {
				t.Fatalf("status is %d, the error %s and the body %q; expected 200, %s and white space before the element", status, code, body, expectedCode)
			}
			object, err := c.clients[1].HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: s3Bucket, Key: input.Key})
			if expectS3Value(t, "the object's existence", err == nil, name == "success"); err == nil {
				expectS3Value(t, "the completion's version ID", aws.ToString(completed.VersionId), *object.VersionId)
			}
		})
	}
}

func TestPeersStoreNoNames(t *testing.T) {
	c := startSmallS3Cluster(t)
	const key, contentType = "letters/confidential-key", "text/confidential-type"
	c.putObject(key, contentType, clustertest.MakeContent(1000))
	c.Stop()
	countFiles := func(role, text string) (count int) {
		for _, name := range c.ListNodes(role) {
			c.Require(filepath.WalkDir(c.GetNode(name).DataDirectory, func(path string, entry fs.DirEntry, err error) error {
				if err == nil && entry.Type().IsRegular() && strings.Contains(path+string(mustSucceed(os.ReadFile(path))(t)), text) {
					count++
				}
				return err
			}))
		}
		return count
	}
	if countFiles(localcluster.RoleCoordinator, key) == 0 {
		t.Fatal("the search does not find the key on the coordinator's disk")
	}
	for _, text := range []string{*s3Bucket, key, contentType} {
		expectS3Value(t, "the number of peers' files with "+text, countFiles(localcluster.RolePeer, text), 0)
	}
}
