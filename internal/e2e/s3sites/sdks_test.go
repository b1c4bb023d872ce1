//go:build unix

package s3sites

import (
	"net/http"
	"os/exec"
	"strings"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
)

// testOmekaRequests sends what Omeka S's module for S3 does when its settings are saved, and for each file, without and with an expiration.
func testOmekaRequests(s site) {
	ctx, api, key := s.T.Context(), s.createClient("--bucket", *s.bucket), new("original/photo.jpg")
	s.expectEqual("the only bucket", *requireResult(api.ListBuckets(ctx, &s3.ListBucketsInput{}))(s).Buckets[0].Name, *s.bucket)
	// The SDK for PHP asks for the region without a signature, and the module refuses to save another.
	for _, url := range []string{s.getURL(""), s.getURL("-absent")} {
		response := s.sendRequest(http.MethodHead, url, "")
		s.expectEqual("the answer for "+url, []any{response.StatusCode, response.Header.Get("X-Amz-Bucket-Region")}, "[403 us-east-1]")
	}
	for _, acl := range []types.ObjectCannedACL{"private", "public-read"} {
		url := requireResult(s3.NewPresignClient(api).PresignGetObject(ctx, &s3.GetObjectInput{Bucket: s.bucket, Key: key}))(s).URL
		if acl == "public-read" {
			s.setBucket("--public-read")
			url = s.getURL("/" + *key)
		}
		requireResult(api.PutObject(ctx, &s3.PutObjectInput{Bucket: s.bucket, Key: key, ACL: acl, Body: strings.NewReader(string(acl))}))(s)
		s.expectEqual("the file", string(s.sendRequest(http.MethodGet, url, "").Body), acl)
		requireResult(api.HeadObject(ctx, &s3.HeadObjectInput{Bucket: s.bucket, Key: key}))(s)
		requireResult(api.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: s.bucket, Key: key}))(s)
	}
}

func testRubySDK(s site) { s.runScript("testdata/mastodon.rb", "ruby", "-e", `require "aws-sdk-s3"`) }

// testJavaScriptSDK finds its packages through NODE_PATH.
func testJavaScriptSDK(s site) {
	s.runScript("testdata/peertube.cjs", "node", "-e", `require("@aws-sdk/lib-storage")`)
}

// runScript gives a script a public bucket whose backups/ is private. It skips the test if the interpreter fails with probeArguments.
func (s site) runScript(path, interpreter string, probeArguments ...string) {
	if output, err := exec.CommandContext(s.T.Context(), interpreter, probeArguments...).CombinedOutput(); err != nil {
		s.T.Skipf("%s or its SDK is not installed: %v: %.200s", interpreter, err, output)
	}
	s.setBucket("--public-read", "--private-prefix", "backups")
	access := s.Manifest().S3
	if output, err := exec.CommandContext(s.T.Context(), interpreter, path, access.Endpoints[0], *s.bucket, access.AccessKey, access.SecretKey).CombinedOutput(); err != nil {
		s.T.Fatalf("%s returned %v: %s", path, err, output)
	}
}
