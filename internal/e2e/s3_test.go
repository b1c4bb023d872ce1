//go:build unix

package e2e

import (
	"bytes"
	"crypto/md5"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/aws/retry"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go"
	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
	"github.com/selwyn-commons/holdfast/internal/protocol/identity"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

var s3Bucket = new("archive")

// s3Cluster has one SDK client for each gateway, and the bucket s3Bucket.
type s3Cluster struct {
	*testCluster
	access  localcluster.S3Access
	clients []*s3.Client
}

func startS3Cluster(t *testing.T, configure func(*localcluster.Options)) *s3Cluster {
	c := &s3Cluster{testCluster: startCluster(t, func(options *localcluster.Options) {
		options.GatewayCount, options.Peers = 2, localcluster.GeneratePeers(6)
		if configure != nil {
			configure(options)
		}
	})}
	c.access = c.Manifest().S3
	for index := range c.access.Endpoints {
		c.clients = append(c.clients, clustertest.NewS3Client(c.access, index))
	}
	mustSucceed(c.clients[0].CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: s3Bucket}, retryUnavailable))(t)
	return c
}

func disableRetention(options *localcluster.Options) { options.Settings.SetRetention(0) }

func mustSucceed[Value any](value Value, err error) func(*testing.T) Value {
	return func(t *testing.T) Value {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return value
	}
}

func getS3ErrorCode(_ any, err error) string {
	if response, ok := errors.AsType[smithy.APIError](err); ok {
		return response.ErrorCode()
	}
	return fmt.Sprint(err)
}

func expectS3Value[Value comparable](t *testing.T, label string, actual, expected Value) {
	t.Helper()
	if actual != expected {
		t.Errorf("%s is %.300s; expected %.300s", label, fmt.Sprint(actual), fmt.Sprint(expected))
	}
}

func (c *s3Cluster) putObject(key, contentType string, content []byte) {
	c.T.Helper()
	mustSucceed(c.clients[0].PutObject(c.T.Context(), &s3.PutObjectInput{Bucket: s3Bucket, Key: &key, ContentType: &contentType, Body: bytes.NewReader(content)}, retryUnavailable))(c.T)
}

// retryUnavailable is for the requests that only set a test up.
func retryUnavailable(options *s3.Options) {
	options.Retryer = retry.NewStandard(func(standard *retry.StandardOptions) { standard.MaxAttempts, standard.MaxBackoff = 20, time.Second })
}

func (c *s3Cluster) expectObject(key string, content []byte) *s3.GetObjectOutput {
	c.T.Helper()
	output := mustSucceed(c.clients[1].GetObject(c.T.Context(), &s3.GetObjectInput{Bucket: s3Bucket, Key: &key, ChecksumMode: types.ChecksumModeEnabled}))(c.T)
	if body := mustSucceed(io.ReadAll(output.Body))(c.T); !bytes.Equal(body, content) {
		c.T.Fatalf("key %q has %d wrong bytes; expected %d", key, len(body), len(content))
	}
	return output
}

func (c *s3Cluster) waitForFileCount(count int64) {
	c.T.Helper()
	c.WaitUntil(func() error {
		if actual := c.GetStatus().FileCount; actual != count {
			return fmt.Errorf("the cluster has %d files; expected %d", actual, count)
		}
		return nil
	})
}

func TestS3ObjectsAndListings(t *testing.T) {
	c, ctx := startS3Cluster(t, disableRetention), t.Context()
	keys := []string{"a", "a/", "a//b", "a/../b", "../up", "/lead", "a+b c%20", "é/日本語/😀", "<&>\"'?#;=", "tab\tcr\r", "z/1", "z/2/3", "z0", strings.Repeat("k", 1024)}
	for _, key := range keys {
		c.putObject(key, "text/plain", []byte(key))
		expectS3Value(t, "ETag", *c.expectObject(key, []byte(key)).ETag, fmt.Sprintf(`"%x"`, md5.Sum([]byte(key))))
	}
	for _, query := range [][2]string{{"", ""}, {"", "/"}, {"a/", "/"}, {"z", "/"}, {"", "b"}, {"a", "//"}, {"none", ""}} {
		prefix, delimiter := query[0], query[1]
		var expected []string
		for _, key := range keys {
			if rest, ok := strings.CutPrefix(key, prefix); ok {
				if before, _, found := strings.Cut(rest, delimiter); found && delimiter != "" {
					key = prefix + before + delimiter
				}
				expected = append(expected, key)
			}
		}
		expected = slices.Compact(slices.Sorted(slices.Values(expected)))
		for _, pageSize := range []int32{1, 3, 1000} {
			var listed, listedV1 []string
			appendPage := func(listed []string, objects []types.Object, prefixes []types.CommonPrefix) []string {
				start := len(listed)
				for _, object := range objects {
					listed = append(listed, *object.Key)
				}
				for _, entry := range prefixes {
					listed = append(listed, *entry.Prefix)
				}
				slices.Sort(listed[start:])
				return listed
			}
			for pages := s3.NewListObjectsV2Paginator(c.clients[1], &s3.ListObjectsV2Input{
				Bucket: s3Bucket, Prefix: &prefix, Delimiter: &delimiter, MaxKeys: &pageSize, EncodingType: types.EncodingTypeUrl,
			}); pages.HasMorePages(); {
				page := mustSucceed(pages.NextPage(ctx))(t)
				listed = appendPage(listed, page.Contents, page.CommonPrefixes)
			}
			for index := range listed {
				listed[index] = mustSucceed(url.QueryUnescape(listed[index]))(t)
			}
			for page := (&s3.ListObjectsOutput{IsTruncated: new(true)}); *page.IsTruncated; {
				page = mustSucceed(c.clients[0].ListObjects(ctx, &s3.ListObjectsInput{
					Bucket: s3Bucket, Prefix: &prefix, Delimiter: &delimiter, MaxKeys: &pageSize, Marker: page.NextMarker,
				}))(t)
				listedV1 = appendPage(listedV1, page.Contents, page.CommonPrefixes)
			}
			if slices.Sort(listed); !slices.Equal(listed, expected) || !slices.Equal(listedV1, expected) {
				t.Errorf("query %q in pages of %d lists %.30q and %.30q; expected %.30q", query, pageSize, listed, listedV1, expected)
			}
		}
	}
	for _, algorithm := range types.ChecksumAlgorithmCrc32.Values() {
		// The SDK computes only some algorithms itself, and verifies those in the response.
		input := &s3.PutObjectInput{Bucket: s3Bucket, Key: new("a"), Body: strings.NewReader("a"), ChecksumAlgorithm: algorithm}
		if _, err := c.clients[0].PutObject(ctx, input); err == nil {
			expectS3Value(t, "checksum type", c.expectObject("a", []byte("a")).ChecksumType, types.ChecksumTypeFullObject)
		} else if _, isResponse := errors.AsType[smithy.APIError](err); isResponse {
			t.Errorf("algorithm %s: %v", algorithm, err)
		}
	}

	mustSucceed(c.clients[0].CopyObject(ctx, &s3.CopyObjectInput{
		Bucket: s3Bucket, Key: new("copy"), CopySource: new("archive/" + url.QueryEscape("a+b c%20")),
		MetadataDirective: types.MetadataDirectiveReplace, Metadata: map[string]string{"mtime": "1  2"},
	}))(t)
	mustSucceed(c.clients[0].DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: s3Bucket, Key: new("a+b c%20")}))(t)
	expectS3Value(t, "metadata", c.expectObject("copy", []byte("a+b c%20")).Metadata["mtime"], "1  2")
	expectS3Value(t, "error", getS3ErrorCode(c.clients[1].DeleteBucket(ctx, &s3.DeleteBucketInput{Bucket: s3Bucket})), "BucketNotEmpty")
	c.putObject("a", "text/plain", []byte("overwritten"))
	deletion := &types.Delete{}
	for _, key := range append(keys, "copy") {
		deletion.Objects = append(deletion.Objects, types.ObjectIdentifier{Key: &key})
	}
	deleted := mustSucceed(c.clients[1].DeleteObjects(ctx, &s3.DeleteObjectsInput{Bucket: s3Bucket, Delete: deletion}))(t)
	expectS3Value(t, "deleted count", len(deleted.Deleted), len(keys)+1)
	c.waitForFileCount(0)
	expectS3Value(t, "bucket count", len(mustSucceed(c.clients[1].ListBuckets(ctx, nil))(t).Buckets), 1)
	mustSucceed(c.clients[1].DeleteBucket(ctx, &s3.DeleteBucketInput{Bucket: s3Bucket}))(t)
	expectS3Value(t, "bucket count", len(mustSucceed(c.clients[1].ListBuckets(ctx, nil))(t).Buckets), 0)
	expectS3Value(t, "error", getS3ErrorCode(c.clients[0].PutObject(ctx, &s3.PutObjectInput{Bucket: s3Bucket, Key: new("late")})), "NoSuchBucket")
}

func TestS3MultipartAcrossGateways(t *testing.T) {
	c, ctx := startS3Cluster(t, nil), t.Context()
	const partSize = 5 << 20
	content := clustertest.MakeContent(partSize + 1000)
	for _, algorithm := range []types.ChecksumAlgorithm{types.ChecksumAlgorithmCrc64nvme, types.ChecksumAlgorithmSha256} {
		key := new("video")
		uploadID := mustSucceed(c.clients[0].CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{
			Bucket: s3Bucket, Key: key, ChecksumAlgorithm: algorithm, ContentType: new("video/webm"),
		}))(t).UploadId
		parts, digests := &types.CompletedMultipartUpload{}, md5.New()
		for index, data := range slices.Collect(slices.Chunk(content, partSize)) {
			number, digest := new(int32(index+1)), md5.Sum(data)
			part := mustSucceed(c.clients[index].UploadPart(ctx, &s3.UploadPartInput{
				Bucket: s3Bucket, Key: key, UploadId: uploadID, PartNumber: number, Body: bytes.NewReader(data), ChecksumAlgorithm: algorithm,
			}))(t)
			parts.Parts = append(parts.Parts, types.CompletedPart{PartNumber: number, ETag: part.ETag, ChecksumSHA256: part.ChecksumSHA256})
			digests.Write(digest[:])
		}
		listed := mustSucceed(c.clients[1].ListParts(ctx, &s3.ListPartsInput{Bucket: s3Bucket, Key: key, UploadId: uploadID, PartNumberMarker: new("1")}))(t)
		expectS3Value(t, "size of part 2", *listed.Parts[0].Size, 1000)
		input := s3.CompleteMultipartUploadInput{Bucket: s3Bucket, Key: key, UploadId: uploadID, MultipartUpload: parts}
		damaged := input
		if algorithm == types.ChecksumAlgorithmSha256 {
			damaged.ChecksumSHA256 = new(base64.StdEncoding.EncodeToString(make([]byte, 32)))
		} else {
			damaged.ChecksumCRC64NVME = new(base64.StdEncoding.EncodeToString(make([]byte, 8)))
		}
		expectS3Value(t, "error", getS3ErrorCode(c.clients[1].CompleteMultipartUpload(ctx, &damaged)), "BadDigest")
		for _, client := range c.clients {
			expectS3Value(t, "ETag", *mustSucceed(client.CompleteMultipartUpload(ctx, &input))(t).ETag, fmt.Sprintf(`"%x-2"`, digests.Sum(nil)))
		}
		expectS3Value(t, "Content-Type", *c.expectObject(*key, content).ContentType, "video/webm")
	}
	c.Require(c.CheckRead(clustertest.File{Content: content, Hash: fmt.Sprintf("%x", sha256.Sum256(content))}))
	c.waitForFileCount(1)

	// A copy in parts succeeds without any peer, so it moves no bytes.
	c.ApplyToNodes(c.PauseNode, c.ListNodes(localcluster.RolePeer)...)
	key, parts := new("renamed"), &types.CompletedMultipartUpload{}
	uploadID := mustSucceed(c.clients[0].CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: s3Bucket, Key: key}))(t).UploadId
	for index, byteRange := range []string{fmt.Sprintf("bytes=0-%d", partSize-1), fmt.Sprintf("bytes=%d-%d", partSize, len(content)-1)} {
		number := new(int32(index + 1))
		part := mustSucceed(c.clients[index].UploadPartCopy(ctx, &s3.UploadPartCopyInput{
			Bucket: s3Bucket, Key: key, UploadId: uploadID, PartNumber: number, CopySource: new("archive/video"), CopySourceRange: &byteRange,
		}))(t)
		parts.Parts = append(parts.Parts, types.CompletedPart{PartNumber: number, ETag: part.CopyPartResult.ETag})
	}
	mustSucceed(c.clients[0].DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: s3Bucket, Key: new("video")}))(t)
	expectS3Value(t, "upload ID", *mustSucceed(c.clients[1].ListMultipartUploads(ctx, &s3.ListMultipartUploadsInput{Bucket: s3Bucket}))(t).Uploads[0].UploadId, *uploadID)
	mustSucceed(c.clients[1].CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{Bucket: s3Bucket, Key: key, UploadId: uploadID, MultipartUpload: parts}))(t)
	c.ApplyToNodes(c.ResumeNode, c.ListNodes(localcluster.RolePeer)...)
	c.expectObject(*key, content)
	expectS3Value(t, "error", getS3ErrorCode(c.clients[0].AbortMultipartUpload(ctx, &s3.AbortMultipartUploadInput{Bucket: s3Bucket, Key: key, UploadId: uploadID})), "NoSuchUpload")
}

func TestS3MinioClientSendsSignedChunksAndTrailers(t *testing.T) {
	c, ctx := startS3Cluster(t, nil), t.Context()
	client := mustSucceed(minio.New(strings.TrimPrefix(c.access.Endpoints[0], "http://"), &minio.Options{
		Creds: credentials.NewStaticV4(c.access.AccessKey, c.access.SecretKey, ""), Region: clustertest.S3Region, TrailingHeaders: true, MaxRetries: 1,
	}))(t)
	for index, upload := range []struct {
		size    int
		options minio.PutObjectOptions
	}{
		{0, minio.PutObjectOptions{}},
		{200_000, minio.PutObjectOptions{SendContentMd5: true}},
		{200_000, minio.PutObjectOptions{Checksum: minio.ChecksumCRC32C}},
		{200_000, minio.PutObjectOptions{Checksum: minio.ChecksumSHA1, DisableContentSha256: true}},
		{6 << 20, minio.PutObjectOptions{PartSize: 5 << 20}},
	} {
		key, content := fmt.Sprint("ü +/", index), clustertest.MakeContent(upload.size)
		mustSucceed(client.PutObject(ctx, *s3Bucket, key, bytes.NewReader(content), int64(len(content)), upload.options))(t)
		expectS3Value(t, "Content-Encoding", aws.ToString(c.expectObject(key, content).ContentEncoding), "")
	}
	var keys []string
	for object := range client.ListObjects(ctx, *s3Bucket, minio.ListObjectsOptions{Prefix: "ü +/"}) {
		c.Require(object.Err)
		keys = append(keys, object.Key)
	}
	expectS3Value(t, "keys", strings.Join(keys, ","), "ü +/0,ü +/1,ü +/2,ü +/3,ü +/4")
	expectS3Value(t, "location", mustSucceed(client.GetBucketLocation(ctx, *s3Bucket))(t), clustertest.S3Region)
}

func TestS3RequestsAndRefusals(t *testing.T) {
	c := startS3Cluster(t, func(options *localcluster.Options) { options.PublicRead = true })
	const content = "0123456789"
	c.putObject("key", "text/html", []byte(content))
	entityTag, readOnlyKey := fmt.Sprintf(`"%x"`, md5.Sum([]byte(content))), identity.NewAccessKey()
	mustSucceed(wire.UpdateDirectory.Call(t.Context(), c.Client().GetLeader(wire.RootGroup),
		&wire.UpdateDirectoryRequest{AddCredential: &wire.Credential{AccessKey: readOnlyKey, Name: "reader", ReadOnly: true}}))(t)
	authority := identity.NewAuthority(mustSucceed(identity.LoadClusterFile(c.Manifest().ClusterFile))(t).Key)
	writer := aws.Credentials{AccessKeyID: c.access.AccessKey, SecretAccessKey: c.access.SecretKey}
	reader := aws.Credentials{AccessKeyID: readOnlyKey, SecretAccessKey: authority.DeriveSecretKey(readOnlyKey)}
	anonymous, wrongSecret := aws.Credentials{}, aws.Credentials{AccessKeyID: c.access.AccessKey, SecretAccessKey: "wrong"}
	send := func(credential aws.Credentials, line, header, body string) string {
		method, target, _ := strings.Cut(line, " ")
		request := mustSucceed(http.NewRequestWithContext(t.Context(), method, c.access.Endpoints[1]+target, strings.NewReader(body)))(t)
		request.Header.Set("X-Amz-Content-Sha256", "UNSIGNED-PAYLOAD")
		if name, value, found := strings.Cut(header, ": "); found {
			request.Header.Set(name, value)
		}
		if credential.HasKeys() {
			c.Require(v4.NewSigner().SignHTTP(t.Context(), credential, request, request.Header.Get("X-Amz-Content-Sha256"), "s3", clustertest.S3Region, time.Now()))
		}
		response := mustSucceed(http.DefaultClient.Do(request))(t)
		defer response.Body.Close()
		text := string(mustSucceed(io.ReadAll(response.Body))(t))
		if _, rest, found := strings.Cut(text, "<Error><Code>"); found {
			text, _, _ = strings.Cut(rest, "<")
		}
		return fmt.Sprint(response.StatusCode, " ", text)
	}
	c.WaitUntil(func() error {
		if answer := send(reader, "GET /archive/key", "", ""); answer != "200 "+content {
			return errors.New(answer)
		}
		return nil
	})
	type exchange struct {
		credential                   aws.Credentials
		line, header, body, expected string
	}
	exchanges := []exchange{
		{anonymous, "GET /archive/key", "Range: bytes=-3", "", "206 789"},
		{anonymous, "GET /archive", "", "", "403 AccessDenied"},
		{anonymous, "GET /archive/?list-type=2", "", "", "403 AccessDenied"},
		{anonymous, "GET /", "", "", "403 AccessDenied"},
		{anonymous, "PUT /archive/key", "", "x", "403 AccessDenied"},
		{anonymous, "GET /archive/key?response-content-type=a", "", "", "400 InvalidRequest"},
		{wrongSecret, "GET /archive/key", "", "", "403 SignatureDoesNotMatch"},
		{reader, "PUT /archive/key", "", "x", "403 AccessDenied"},
		{reader, "POST /archive?delete", "", "x", "403 AccessDenied"},
		{reader, "GET /archive/key", "Range: bytes=10-", "", "416 InvalidRange"},
		{reader, "GET /archive/key", "If-None-Match: " + entityTag, "", "304 "},
		{reader, "GET /archive/key", `If-Match: "other"`, "", "412 PreconditionFailed"},
		{reader, "GET /archive/key", "If-Unmodified-Since: Mon, 02 Jan 2006 15:04:05 GMT", "", "412 PreconditionFailed"},
		{reader, "GET /archive/absent", "", "", "404 NoSuchKey"},
		{reader, "GET /absent/key", "", "", "404 NoSuchBucket"},
		{writer, "PUT /Archive", "", "", "400 InvalidBucketName"},
		{writer, "PUT /archive/key", "If-None-Match: *", "x", "412 PreconditionFailed"},
		{writer, "PUT /archive/key", `If-Match: "other"`, "x", "412 PreconditionFailed"},
		{writer, "PUT /archive/key", "If-Match: " + entityTag, content, "200 "},
		{writer, "PUT /archive/key", "Content-MD5: " + base64.StdEncoding.EncodeToString(make([]byte, 16)), "x", "400 BadDigest"},
		{writer, "PUT /archive/key", "X-Amz-Content-Sha256: " + strings.Repeat("0", 64), "x", "400 XAmzContentSHA256Mismatch"},
		{writer, "PUT /archive/key", "X-Amz-Content-Sha256: STREAMING-UNSIGNED-PAYLOAD-TRAILER", "1\r\nx\r\n", "400 IncompleteBody"},
		{writer, "PUT /archive/key", "X-Amz-Trailer: x-amz-checksum-crc32", "x", "400 MalformedTrailerError"},
		{writer, "PUT /archive/key", "X-Amz-Meta-Large: " + strings.Repeat("x", 9000), "x", "400 MetadataTooLarge"},
		{writer, "PUT /archive/key", "X-Amz-Write-Offset-Bytes: 10", "x", "501 NotImplemented"},
		{writer, "PUT /archive/key?retention", "", "x", "501 NotImplemented"},
		{writer, "PUT /archive/key?partNumber=1", "", "x", "501 NotImplemented"},
		{writer, "PUT /archive/key?partNumber=1&uploadId=", "", "x", "404 NoSuchUpload"},
		{writer, "DELETE /archive/key?acl", "", "", "501 NotImplemented"},
		{writer, "DELETE /archive/key?uploadId=", "", "", "404 NoSuchUpload"},
		{writer, "DELETE /archive/key?versionId=3", "", "", "400 InvalidArgument"},
		{writer, "DELETE /archive?policy", "", "", "501 NotImplemented"},
		{writer, "POST /archive?delete", "", "<Delete><Object>", "400 MalformedXML"},
		{writer, "PUT /archive/" + strings.Repeat("k", 1025), "", "x", "400 KeyTooLongError"},
	}
	for algorithm, size := range map[string]int{
		"crc32": 4, "crc32c": 4, "crc64nvme": 8, "md5": 16, "sha1": 20, "sha256": 32, "sha512": 64, "xxhash64": 8, "xxhash3": 8, "xxhash128": 16,
	} {
		header := "x-amz-checksum-" + algorithm + ": " + base64.StdEncoding.EncodeToString(make([]byte, size))
		exchanges = append(exchanges, exchange{writer, "PUT /archive/key", header, "x", "400 BadDigest"})
	}
	for _, current := range exchanges {
		expectS3Value(t, fmt.Sprintf("the answer to %.60s with %.60q", current.line, current.header),
			send(current.credential, current.line, current.header, current.body), current.expected)
	}
	c.expectObject("key", []byte(content))
	c.waitForFileCount(1)
}
