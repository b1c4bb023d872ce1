//go:build unix

package s3writes

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
)

const bucketPath = "/v1/buckets/family"

var bucket = new("family")

func TestMain(m *testing.M) { clustertest.Main(m) }

type testCluster struct {
	*clustertest.Cluster
	s3 *s3.Client
}

func startCluster(t *testing.T) testCluster {
	c := clustertest.Start(t, func(options *localcluster.Options) {
		options.Peers, options.Settings.Target = localcluster.GeneratePeers(4), 3
	})
	c.RequireStatus(http.StatusCreated, http.MethodPut, bucketPath, nil)
	return testCluster{c, c.NewS3Client(0)}
}

func (c testCluster) requireContent(key string, expected []byte) {
	c.T.Helper()
	if body := c.RequireStatus(http.StatusOK, http.MethodGet, bucketPath+"/objects/"+key, nil).Body; !bytes.Equal(body, expected) {
		c.T.Fatalf("key %s has %d wrong bytes; expected %d", key, len(body), len(expected))
	}
}

func getErrorCode(_ any, err error) string {
	if response, ok := errors.AsType[smithy.APIError](err); ok {
		return response.ErrorCode()
	} else if err != nil {
		return err.Error()
	}
	return ""
}

func addHeader(name, value string) func(*s3.Options) {
	return s3.WithAPIOptions(smithyhttp.AddHeaderValue(name, value))
}

func TestCopyOntoItsSourceNeedsAChange(t *testing.T) {
	c, content := startCluster(t), clustertest.MakeContent(1000)
	c.RequireStatus(http.StatusOK, http.MethodPut, bucketPath+"/objects/photo", content)
	hashHeader := addHeader("X-Holdfast-Sha256", fmt.Sprintf("%x", sha256.Sum256(content)))
	replacement := s3.CopyObjectInput{MetadataDirective: "REPLACE", ContentType: new("image/jpeg")}
	awsCLI := []func(*s3.Options){s3.WithAPIOptions(smithyhttp.SetHeaderValue("User-Agent", "aws-cli/1.45.11"))}
	for _, test := range []struct {
		name, key, expectedCode string
		input                   s3.CopyObjectInput
		options                 []func(*s3.Options)
	}{
		{name: "no directive", key: "photo", expectedCode: "InvalidRequest"},
		{name: "COPY", key: "photo", expectedCode: "InvalidRequest", input: s3.CopyObjectInput{MetadataDirective: "COPY", ContentType: new("image/png")}},
		{name: "a new checksum", key: "photo", input: s3.CopyObjectInput{ChecksumAlgorithm: "SHA1"}},
		{name: "the same checksum", key: "photo", expectedCode: "InvalidRequest", input: s3.CopyObjectInput{ChecksumAlgorithm: "SHA1"}},
		{name: "REPLACE, as s3cmd sends it", key: "photo", input: s3.CopyObjectInput{MetadataDirective: "REPLACE"}, options: []func(*s3.Options){hashHeader}},
		{name: "REPLACE with the stored headers", key: "photo", input: s3.CopyObjectInput{MetadataDirective: "REPLACE"}},
		{name: "a new type from the aws CLI", key: "photo", input: replacement, options: awsCLI},
		{name: "the stored type from the aws CLI", key: "photo", expectedCode: "InvalidRequest", input: replacement, options: awsCLI},
		{name: "another hash", key: "other", expectedCode: "BadDigest", options: []func(*s3.Options){addHeader("X-Holdfast-Sha256", strings.Repeat("0", 64))}},
		{name: "another key, as the aws CLI sends it", key: "other", options: []func(*s3.Options){addHeader("X-Amz-Object-Annotation-Directive", "EXCLUDE")}},
	} {
		test.input.Bucket, test.input.Key, test.input.CopySource = bucket, &test.key, new("family/photo")
		if code := getErrorCode(c.s3.CopyObject(t.Context(), &test.input, test.options...)); code != test.expectedCode {
			t.Errorf("%s: the error is %q; expected %q", test.name, code, test.expectedCode)
		}
	}
	c.requireContent("photo", content)
	c.requireContent("other", content)
}

// copyInParts copies ranges of sourceKey to input.Key, and returns the completion's error code.
func (c testCluster) copyInParts(input s3.CreateMultipartUploadInput, sourceKey string, ranges []string, options ...func(*s3.Options)) string {
	c.T.Helper()
	input.Bucket = bucket
	upload, err := c.s3.CreateMultipartUpload(c.T.Context(), &input, options...)
	c.Require(err)
	var parts []types.CompletedPart
	for index, byteRange := range ranges {
		partNumber := new(int32(index + 1))
		part, err := c.s3.UploadPartCopy(c.T.Context(), &s3.UploadPartCopyInput{
			Bucket: bucket, Key: input.Key, UploadId: upload.UploadId, PartNumber: partNumber, CopySource: new("family/" + sourceKey), CopySourceRange: &byteRange,
		})
		c.Require(err)
		parts = append(parts, types.CompletedPart{PartNumber: partNumber, ETag: part.CopyPartResult.ETag})
	}
	return getErrorCode(c.s3.CompleteMultipartUpload(c.T.Context(), &s3.CompleteMultipartUploadInput{
		Bucket: bucket, Key: input.Key, UploadId: upload.UploadId, MultipartUpload: &types.CompletedMultipartUpload{Parts: parts},
	}))
}

func TestMultipartCopyOntoItsSourceNeedsAChange(t *testing.T) {
	c, content := startCluster(t), clustertest.MakeContent(5<<20+1)
	for _, key := range []string{"video", "equal"} {
		c.RequireStatus(http.StatusOK, http.MethodPut, bucketPath+"/objects/"+key, content)
	}
	whole, key := []string{"bytes=0-5242879", "bytes=5242880-5242880"}, new("video")
	metadata := map[string]string{"caption": "harbour"}
	for _, test := range []struct {
		name, sourceKey, expectedCode string
		input                         s3.CreateMultipartUploadInput
		ranges                        []string
	}{
		{"no headers", "video", "InvalidRequest", s3.CreateMultipartUploadInput{Key: key}, whole},
		{"the default type", "video", "InvalidRequest", s3.CreateMultipartUploadInput{Key: key, ContentType: new("binary/octet-stream")}, whole},
		{"a new type", "video", "", s3.CreateMultipartUploadInput{Key: key, ContentType: new("video/mp4")}, whole},
		{"an interrupted move from another key", "equal", "", s3.CreateMultipartUploadInput{Key: key}, whole},
		{"new metadata", "video", "", s3.CreateMultipartUploadInput{Key: key, Metadata: metadata}, whole},
		{"the same metadata", "video", "InvalidRequest", s3.CreateMultipartUploadInput{Key: key, Metadata: metadata}, whole},
		{"omitted metadata", "video", "InvalidRequest", s3.CreateMultipartUploadInput{Key: key}, []string{"bytes=0-5242880"}},
		{"an accented name", "video", "", s3.CreateMultipartUploadInput{Key: key, ContentDisposition: new("inline; filename=Café")}, whole},
		{"that name as Latin-1", "video", "InvalidRequest", s3.CreateMultipartUploadInput{Key: key, ContentDisposition: new("inline; filename=CafÃ©")}, whole},
		{"a date", "video", "", s3.CreateMultipartUploadInput{Key: key, Expires: new(time.Unix(1, 0))}, whole},
		{"another date", "video", "InvalidRequest", s3.CreateMultipartUploadInput{Key: key, Expires: new(time.Unix(0, 0))}, whole},
		{"a truncation", "video", "", s3.CreateMultipartUploadInput{Key: key}, []string{"bytes=0-9"}},
	} {
		if code := c.copyInParts(test.input, test.sourceKey, test.ranges); code != test.expectedCode {
			t.Errorf("%s: the error is %q; expected %q", test.name, code, test.expectedCode)
		}
	}
	c.requireContent("video", content[:10])

	c.s3 = s3.New(c.s3.Options(), func(options *s3.Options) { options.HTTPClient = userAgentClient("aws-cli/1.45.11") })
	if code := c.copyInParts(s3.CreateMultipartUploadInput{Key: new("equal"), ContentType: new("video/mp4")}, "equal", whole); code != "InvalidRequest" {
		t.Errorf("a guessed type: the error is %q; expected InvalidRequest", code)
	}
}

// userAgentClient replaces the User-Agent, which no signature covers.
type userAgentClient string

func (c userAgentClient) Do(request *http.Request) (*http.Response, error) {
	request.Header.Set("User-Agent", string(c))
	return http.DefaultClient.Do(request)
}

func TestMultipartUploadChecksItsDeclaredHash(t *testing.T) {
	c, content := startCluster(t), clustertest.MakeContent(1000)
	c.RequireStatus(http.StatusOK, http.MethodPut, bucketPath+"/objects/source", content)
	for _, copiedBytes := range []int{1000, 10} {
		for hashedBytes, expectedCode := range map[int]string{copiedBytes: "", 1: "BadDigest"} {
			hashHeader := addHeader("X-Holdfast-Sha256", fmt.Sprintf("%x", sha256.Sum256(content[:hashedBytes])))
			ranges := []string{fmt.Sprint("bytes=0-", copiedBytes-1)}
			if code := c.copyInParts(s3.CreateMultipartUploadInput{Key: new("copy")}, "source", ranges, hashHeader); code != expectedCode {
				t.Errorf("%d bytes with the hash of %d: the error is %q; expected %q", copiedBytes, hashedBytes, code, expectedCode)
			}
		}
	}
}

// sendRawPut sends a PUT over HTTP/1.1, in which rest follows the Host header. It returns the first response's status.
func (c testCluster) sendRawPut(location, rest string) int {
	c.T.Helper()
	parsed, err := url.Parse(location)
	c.Require(err)
	conn, err := new(net.Dialer).DialContext(c.T.Context(), "tcp", parsed.Host)
	c.Require(err)
	defer conn.Close()
	c.Require(conn.SetDeadline(time.Now().Add(clustertest.WaitTimeout)))
	_, err = fmt.Fprintf(conn, "PUT %s HTTP/1.1\r\nHost: %s\r\n%s", parsed.RequestURI(), parsed.Host, rest)
	c.Require(err)
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	c.Require(err)
	return response.StatusCode
}

func (c testCluster) presignPut(key string) string {
	c.T.Helper()
	request, err := s3.NewPresignClient(c.s3).PresignPutObject(c.T.Context(), &s3.PutObjectInput{Bucket: bucket, Key: &key})
	c.Require(err)
	return request.URL
}

func TestEmptyUploadGetsContinue(t *testing.T) {
	c := startCluster(t)
	// A refusal must not be the first response either.
	for _, location := range []string{c.presignPut("empty"), c.presignPut("empty") + "0"} {
		if status := c.sendRawPut(location, "Expect: 100-continue\r\nContent-Length: 0\r\n\r\n"); status != http.StatusContinue {
			t.Errorf("the first response has status %d; expected 100", status)
		}
	}
}

func TestUploadWithoutLengthKeepsTheObject(t *testing.T) {
	c, content := startCluster(t), clustertest.MakeContent(1000)
	c.RequireStatus(http.StatusOK, http.MethodPut, bucketPath+"/objects/photo", content)
	for location, header := range map[string]string{
		c.presignPut("photo"): "",
		c.Manifest().Gateways[0] + bucketPath + "/objects/photo": "Authorization: Bearer " + c.Manifest().Token + "\r\n",
	} {
		if status := c.sendRawPut(location, header+"\r\nnew content"); status != http.StatusLengthRequired {
			t.Errorf("PUT %.60s has status %d; expected 411", location, status)
		}
	}
	c.requireContent("photo", content)
}

func TestBucketPathTakesNoFile(t *testing.T) {
	c, content := startCluster(t), clustertest.MakeContent(1000)
	c.RequireStatus(http.StatusBadRequest, http.MethodPut, bucketPath, content)
	c.RequireStatus(http.StatusBadRequest, http.MethodDelete, bucketPath, content)
	for _, method := range []string{http.MethodPut, http.MethodDelete, http.MethodGet} {
		c.RequireStatus(http.StatusNotFound, method, bucketPath+"//objects/photo", nil)
		c.RequireStatus(http.StatusNotFound, method, bucketPath+"//", nil)
	}
	chunkedHeader := "Authorization: Bearer " + c.Manifest().Token + "\r\nTransfer-Encoding: chunked\r\n\r\n"
	for body, expected := range map[string]int{"0\r\n\r\n": http.StatusOK, "1\r\na\r\n0\r\n\r\n": http.StatusBadRequest} {
		if status := c.sendRawPut(c.Manifest().Gateways[0]+bucketPath, chunkedHeader+body); status != expected {
			t.Errorf("the chunked body %q has status %d; expected %d", body, status, expected)
		}
	}

	_, err := c.s3.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: bucket, CreateBucketConfiguration: &types.CreateBucketConfiguration{LocationConstraint: "eu-west-1"}})
	c.Require(err)
	// A client that joins its endpoint and an object's key addresses the bucket of that name.
	for _, body := range [][]byte{content, []byte("<svg/>")} {
		access := c.Manifest().S3
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPut, access.Endpoints[0]+"/photo.svg", bytes.NewReader(body))
		c.Require(err)
		c.SignS3Request(request)
		response, err := http.DefaultClient.Do(request)
		c.Require(err)
		c.Require(response.Body.Close())
		if response.StatusCode != http.StatusBadRequest {
			t.Errorf("CreateBucket with a file of %d bytes has status %d; expected 400", len(body), response.StatusCode)
		}
	}
}
