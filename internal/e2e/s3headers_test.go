//go:build unix

package e2e

import (
	"bytes"
	"crypto/md5"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
)

func TestS3CachesRevalidateLinksAndPublicReads(t *testing.T) {
	c, ctx := startS3Cluster(t, func(options *localcluster.Options) { options.PublicRead = true }), t.Context()
	c.putObject("photo", "image/jpeg", []byte("photo"))
	mustSucceed(c.clients[0].PutObject(ctx, &s3.PutObjectInput{Bucket: s3Bucket, Key: new("logo"), CacheControl: new("max-age=60")}))(t)
	link := mustSucceed(c.API.CreateLink(ctx, client.Name{Bucket: *s3Bucket, Key: "photo"}, client.LinkOptions{}))(t)
	for target, expected := range map[string]string{
		link.URL: "private, no-cache", c.access.Endpoints[0] + "/archive/photo": "no-cache", c.access.Endpoints[0] + "/archive/logo": "max-age=60",
	} {
		response := mustSucceed(http.DefaultClient.Do(mustSucceed(http.NewRequestWithContext(ctx, http.MethodGet, target, nil))(t)))(t)
		c.Require(response.Body.Close())
		expectS3Value(t, "Cache-Control of "+target, response.Header.Get("Cache-Control"), expected)
	}
	if value := c.expectObject("photo", []byte("photo")).CacheControl; value != nil {
		t.Errorf("an SDK sees the Cache-Control %q; expected only stored metadata", *value)
	}
}

func TestS3CopiedPartOfWholeObjectHasItsMD5(t *testing.T) {
	c, ctx, content := startS3Cluster(t, nil), t.Context(), []byte("content")
	c.putObject("source", "text/plain", content)
	uploadID := mustSucceed(c.clients[0].CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: s3Bucket, Key: new("copy")}))(t).UploadId
	part := mustSucceed(c.clients[0].UploadPartCopy(ctx, &s3.UploadPartCopyInput{
		Bucket: s3Bucket, Key: new("copy"), UploadId: uploadID, PartNumber: new(int32(1)), CopySource: new("archive/source"),
	}))(t)
	expectS3Value(t, "ETag", *part.CopyPartResult.ETag, fmt.Sprintf(`"%x"`, md5.Sum(content)))
}

// The digests are those that the aws CLI computes for the content.
func TestS3AcceptsCorrectChecksums(t *testing.T) {
	c, ctx := startS3Cluster(t, nil), t.Context()
	for _, input := range []s3.PutObjectInput{
		{ChecksumCRC32C: new("G9ywgw==")},
		{ChecksumMD5: new("dk76iD3aHhHbR2ccSju9ng==")},
		{ChecksumSHA512: new("14q7BUJzaGX5RwRSFgnCMNrAOi82nQQ6whLWkzuRQQ4GOZ43+cXMiENqMXNzMMHI7MssL583TWL3FkMqMtUPrA==")},
		{ChecksumXXHASH64: new("1QRj3ZJQPTQ=")},
		{ChecksumXXHASH3: new("s00aOrK+znA=")},
		{ChecksumXXHASH128: new("9NBJfPk5TKqzTRo6sr7OcA==")},
	} {
		input.Bucket, input.Key, input.Body = s3Bucket, new("key"), bytes.NewReader([]byte("hi\n"))
		mustSucceed(c.clients[0].PutObject(ctx, &input))(t)
	}
}

func TestSourceHashWithoutSourceIsRefused(t *testing.T) {
	c := startS3Cluster(t, nil)
	target := c.Manifest().Gateways[0] + "/v1/buckets/archive/objects/key?" + url.Values{"source_sha256": {strings.Repeat("0", 64)}}.Encode()
	request := mustSucceed(http.NewRequestWithContext(t.Context(), http.MethodPut, target, strings.NewReader("body")))(t)
	request.Header.Set("Authorization", "Bearer "+c.Manifest().Token)
	response := mustSucceed(http.DefaultClient.Do(request))(t)
	defer response.Body.Close()
	expectS3Value(t, "status", response.StatusCode, http.StatusBadRequest)
}
