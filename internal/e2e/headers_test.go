//go:build unix

package e2e

import (
	"crypto/md5"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/base64"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
)

// expectResponse sends a request with the cluster's token if its path is the HTTP API's, and otherwise with a signature.
// Each field is "Name: value".
func (c *s3Cluster) expectResponse(t *testing.T, status int, method, target, body string, fields ...string) http.Header {
	t.Helper()
	request := mustSucceed(http.NewRequestWithContext(t.Context(), method, target, strings.NewReader(body)))(t)
	for _, field := range fields {
		name, value, _ := strings.Cut(field, ": ")
		request.Header.Add(name, value)
	}
	if strings.HasPrefix(request.URL.Path, "/v1/") || request.URL.Path == "/metrics" {
		request.Header.Set("Authorization", "Bearer "+c.Manifest().Token)
	} else {
		request.Header.Set("X-Amz-Content-Sha256", "UNSIGNED-PAYLOAD")
		credential := aws.Credentials{AccessKeyID: c.access.AccessKey, SecretAccessKey: c.access.SecretKey}
		c.Require(v4.NewSigner().SignHTTP(t.Context(), credential, request, "UNSIGNED-PAYLOAD", "s3", clustertest.S3Region, time.Now()))
	}
	response := mustSucceed(http.DefaultClient.Do(request))(t)
	defer response.Body.Close()
	if text := mustSucceed(io.ReadAll(response.Body))(t); response.StatusCode != status {
		t.Errorf("%s %s with %q returned %d %.300s; expected %d", method, target, fields, response.StatusCode, text, status)
	}
	return response.Header
}

func (c *s3Cluster) getObjectURLs(key string) (nativeURL, s3URL string) {
	return c.Manifest().Gateways[0] + "/v1/buckets/archive/objects/" + key, c.access.Endpoints[0] + "/archive/" + key
}

func TestRequestHeaders(t *testing.T) {
	c := startS3Cluster(t, nil)
	for name, check := range map[string]func(*s3Cluster, *testing.T){
		"Digests": (*s3Cluster).checkDigests, "DateConditions": (*s3Cluster).checkDateConditions,
		"UnsupportedHeaders": (*s3Cluster).checkUnsupportedHeaders, "ExpectedBucketOwner": (*s3Cluster).checkExpectedBucketOwner,
		"ResponseHeaders": (*s3Cluster).checkResponseHeaders, "Links": (*s3Cluster).checkLinks,
		"CacheControl": (*s3Cluster).checkCacheControl, "CachingProxy": (*s3Cluster).checkCachingProxy,
	} {
		t.Run(name, func(subtest *testing.T) { c.T = subtest; check(c, subtest) })
		c.T = t
	}
}

func listDigestFields(content string) []string {
	md5Sum, sha256Sum, sha512Sum, encode := md5.Sum([]byte(content)), sha256.Sum256([]byte(content)), sha512.Sum512([]byte(content)), base64.StdEncoding.EncodeToString
	return []string{
		fmt.Sprintf("X-Holdfast-Sha256: %x", sha256Sum), "Content-MD5: " + encode(md5Sum[:]), "Digest: SHA-256=" + encode(sha256Sum[:]),
		"Content-Digest: sha-256=:" + encode(sha256Sum[:]) + ":", "Repr-Digest: sha-512=:" + encode(sha512Sum[:]) + ":",
	}
}

func (c *s3Cluster) checkDigests(t *testing.T) {
	nativeURL, s3URL := c.getObjectURLs("digest")
	uploadID := mustSucceed(c.clients[0].CreateMultipartUpload(t.Context(), &s3.CreateMultipartUploadInput{Bucket: s3Bucket, Key: new("digest")}))(t).UploadId
	filesURL, partURL := c.Manifest().Gateways[0]+"/v1/files", s3URL+"?partNumber=1&uploadId="+*uploadID
	for _, target := range []string{filesURL, nativeURL, s3URL, partURL} {
		c.expectResponse(t, 400, "PUT", target, "damaged", listDigestFields("damaged")[1], listDigestFields("intact")[1])
		for _, field := range listDigestFields("intact") {
			c.expectResponse(t, 400, "PUT", target, "damaged", field)
		}
	}
	c.expectResponse(t, 415, "PUT", filesURL, "damaged", "Content-Encoding: gzip")
	c.expectResponse(t, 415, "PUT", nativeURL, "damaged", "Content-Encoding: identity", "Content-Encoding: gzip")
	c.expectResponse(t, 501, "PUT", partURL, "damaged", "Content-Encoding: gzip")
	c.expectResponse(t, 400, "PUT", s3URL, "damaged", "X-Amz-Checksum-Crc32: ")
	c.expectResponse(t, 400, "PUT", filesURL, "damaged", "X-Amz-Checksum-Crc32: AAAAAA==")
	c.expectResponse(t, 404, "GET", fmt.Sprintf("%s/%x", filesURL, sha256.Sum256([]byte("damaged"))), "")
	for _, target := range []string{nativeURL, s3URL, partURL, filesURL} {
		c.expectResponse(t, 200, "PUT", target, "intact", listDigestFields("intact")...)
	}
	for _, field := range listDigestFields("other") {
		c.expectResponse(t, 400, "PUT", fmt.Sprintf("%s2?attach=%x", nativeURL, sha256.Sum256([]byte("intact"))), "", field)
		c.expectResponse(t, 400, "PUT", nativeURL+"2?copy_from=archive/digest", "", field)
	}
}

func (c *s3Cluster) checkDateConditions(t *testing.T) {
	// Overwrites are repeated until one of each kind falls into the second of the first version.
	for index, kindCount := 0, 0; kindCount < 2 && !t.Failed(); index++ {
		key := fmt.Sprint("date", index)
		nativeURL, s3URL := c.getObjectURLs(key)
		c.expectResponse(t, 200, "PUT", s3URL, "first")
		date := c.expectResponse(t, 200, "HEAD", s3URL, "").Get("Last-Modified")
		for _, target := range []string{nativeURL, s3URL} {
			c.expectResponse(t, 206, "GET", target, "", "Range: bytes=2-", "If-Unmodified-Since: "+date)
			c.expectResponse(t, 304, "GET", target, "", "If-Modified-Since: "+date)
		}
		if kindCount == 1 {
			c.expectResponse(t, 204, "DELETE", s3URL, "")
		}
		c.expectResponse(t, 200, "PUT", s3URL, "second")
		for _, target := range []string{nativeURL, s3URL} {
			c.expectResponse(t, 412, "GET", target, "", "Range: bytes=2-", "If-Unmodified-Since: "+date)
			c.expectResponse(t, 200, "GET", target, "", "Range: bytes=2-", "If-Range: "+date)
			c.expectResponse(t, 200, "GET", target, "", "If-Modified-Since: "+date)
		}
		c.expectResponse(t, 412, "PUT", s3URL+"-copy", "", "X-Amz-Copy-Source: archive/"+key, "X-Amz-Copy-Source-If-Unmodified-Since: "+date)
		if c.expectResponse(t, 200, "HEAD", s3URL, "").Get("Last-Modified") == date {
			kindCount++
		} else if index == 100 {
			t.Fatal("no two versions had one modification date")
		}
	}
}

func (c *s3Cluster) checkUnsupportedHeaders(t *testing.T) {
	nativeURL, s3URL := c.getObjectURLs("source")
	filesURL, source := c.Manifest().Gateways[0]+"/v1/files", "X-Amz-Copy-Source: archive/source"
	c.expectResponse(t, 200, "PUT", s3URL, "source")
	c.expectResponse(t, 400, "PUT", filesURL, "x", "If-None-Match: *")
	c.expectResponse(t, 400, "PUT", filesURL+"?sha256=0", "x")
	c.expectResponse(t, 400, "PUT", nativeURL, "x", "X-Holdfast-Sha-256: 0")
	c.expectResponse(t, 400, "PUT", nativeURL+"?overwrite=true&overwrite=false", "x")
	c.expectResponse(t, 400, "PUT", nativeURL+"2?copy_from=archive/source", "", "Content-Type: text/plain")
	c.expectResponse(t, 501, "PUT", s3URL+"2", "", source, "X-Amz-Copy-Source-Range: bytes=0-1")
	c.expectResponse(t, 501, "PUT", s3URL+"2", "", source, "X-Amz-Checksum-Crc32: AAAAAA==")
	c.expectResponse(t, 400, "PUT", s3URL+"2", "body", source)
	c.expectResponse(t, 501, "PUT", s3URL+"2", "x", `X-Amz-Copy-Source-If-Match: "a"`)
	c.expectResponse(t, 501, "PUT", s3URL+"2", "x", "X-Amz-Future-Feature: on")
	c.expectResponse(t, 501, "POST", s3URL+"?uploads", "", "If-None-Match: *")
	c.expectResponse(t, 501, "POST", c.access.Endpoints[0]+"/archive?delete", "<Delete><Object><Key>source</Key></Object></Delete>", `If-Match: "a"`)
	c.expectResponse(t, 404, "GET", s3URL+"2", "")
}

func (c *s3Cluster) checkExpectedBucketOwner(t *testing.T) {
	_, s3URL := c.getObjectURLs("owned")
	c.expectResponse(t, 200, "PUT", s3URL, "owned")
	ownerID := *mustSucceed(c.clients[0].ListBuckets(t.Context(), &s3.ListBucketsInput{}))(t).Owner.ID
	for expectedOwner, status := range map[string]int{"111122223333": 403, ownerID: 200} {
		c.expectResponse(t, status, "PUT", s3URL, "x", "X-Amz-Expected-Bucket-Owner: "+expectedOwner)
		c.expectResponse(t, status, "GET", s3URL+"?x-amz-expected-bucket-owner="+expectedOwner, "")
		c.expectResponse(t, status, "GET", c.access.Endpoints[0]+"/archive", "", "X-Amz-Expected-Bucket-Owner: "+expectedOwner)
		c.expectResponse(t, status, "PUT", s3URL+"2", "", "X-Amz-Copy-Source: archive/owned", "X-Amz-Source-Expected-Bucket-Owner: "+expectedOwner)
	}
}

func (c *s3Cluster) checkResponseHeaders(t *testing.T) {
	nativeURL, s3URL := c.getObjectURLs("encrypted")
	requestIDs := map[string]bool{"": true, c.expectResponse(t, 404, "GET", nativeURL, "").Get("X-Request-Id"): true}
	for _, header := range []http.Header{
		c.expectResponse(t, 200, "PUT", s3URL, "x", "X-Amz-Server-Side-Encryption: AES256"), c.expectResponse(t, 200, "HEAD", s3URL, ""),
	} {
		expectS3Value(t, "x-amz-server-side-encryption", header.Get("X-Amz-Server-Side-Encryption"), "AES256")
		requestIDs[header.Get("X-Amz-Request-Id")] = true
	}
	expectS3Value(t, "the number of request IDs", len(requestIDs)-1, 3)
}

func (c *s3Cluster) checkLinks(t *testing.T) {
	c.putObject("linked", "text/plain", []byte("linked"))
	link := mustSucceed(c.API.CreateLink(t.Context(), client.Name{Bucket: *s3Bucket, Key: "linked"}, client.LinkOptions{}))(t).URL
	_, body := c.sendRequest("GET", link+"&utm_source=newsletter&fbclid=a")
	expectS3Value(t, "the body of a link with tracking parameters", body, "linked")
	for accept, expected := range map[string]string{"text/html,*/*;q=0.8": "<h1>This link is not valid", "*/*": "<Code>SignatureDoesNotMatch"} {
		response, body := c.sendRequest("GET", link+"&response-content-type=text/html", "Accept", accept)
		if response.StatusCode != http.StatusForbidden || !strings.Contains(body, expected) || !strings.Contains(body, response.Header.Get("X-Amz-Request-Id")) {
			t.Errorf("an altered link returned %d %s; expected 403 with %s and the request ID", response.StatusCode, body, expected)
		}
	}
}
