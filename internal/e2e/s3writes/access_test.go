//go:build unix

package s3writes

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
)

func TestCannedACLIsAcceptedOnlyIfTrue(t *testing.T) {
	c, ctx := startCluster(t), t.Context()
	c.RequireStatus(http.StatusOK, http.MethodPut, bucketPath+"/objects/source", []byte("content"))
	for _, isPublic := range []bool{false, true} {
		if isPublic {
			c.RequireStatus(http.StatusOK, http.MethodPut, bucketPath+"/settings?public_read=true", nil)
		}
		for acl, isTrue := range map[types.ObjectCannedACL]bool{"private": !isPublic, "public-read": isPublic, "bucket-owner-full-control": true, "public-read-write": false} {
			key := fmt.Sprint(acl, "-", isPublic)
			_, putErr := c.s3.PutObject(ctx, &s3.PutObjectInput{Bucket: bucket, Key: &key, ACL: acl, Body: strings.NewReader("content")})
			_, copyErr := c.s3.CopyObject(ctx, &s3.CopyObjectInput{Bucket: bucket, Key: &key, ACL: acl, CopySource: new("family/source")})
			_, uploadErr := c.s3.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: bucket, Key: &key, ACL: acl})
			_, bucketErr := c.s3.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: bucket, ACL: types.BucketCannedACL(acl)})
			exists := c.WaitForAnswer(0, http.MethodHead, bucketPath+"/objects/"+key, nil).StatusCode == http.StatusOK
			actual := [...]bool{putErr == nil, copyErr == nil, uploadErr == nil, exists, bucketErr == nil}
			if actual != [...]bool{isTrue, isTrue, isTrue, isTrue, isTrue && acl != "public-read"} {
				t.Errorf("ACL %s in a bucket that is public: %v; the successes are %v, and the put returned %v", acl, isPublic, actual, putErr)
			}
		}
	}
}

// newHostedClient returns a client that addresses host, but connects to the cluster's first gateway.
func newHostedClient(c *clustertest.Cluster, host string, usesPathStyle bool) *s3.Client {
	transport := &http.Transport{DialContext: func(ctx context.Context, network, _ string) (net.Conn, error) {
		return (&net.Dialer{}).DialContext(ctx, network, strings.TrimPrefix(c.Manifest().S3.Endpoints[0], "http://"))
	}}
	c.T.Cleanup(transport.CloseIdleConnections)
	return s3.New(c.NewS3Client(0).Options(), func(options *s3.Options) {
		options.BaseEndpoint, options.UsePathStyle, options.HTTPClient = new("http://"+host), usesPathStyle, &http.Client{Transport: transport}
	})
}

func TestVirtualHostedRequestIsServedOrRefused(t *testing.T) {
	c, ctx := clustertest.Start(t, func(options *localcluster.Options) {
		options.Peers, options.Settings.Target = localcluster.GeneratePeers(4), 3
		options.EditNode = func(node *localcluster.Node) {
			if node.Role == localcluster.RoleGateway {
				node.Command = append(node.Command, "--s3-domain=S3.known.test")
			}
		}
	}), t.Context()
	c.RequireStatus(http.StatusCreated, http.MethodPut, "/v1/buckets/photos", nil)
	served, key := newHostedClient(c, "s3.known.test:8080", false), new("photos/a b.jpg")
	_, err := served.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: bucket})
	c.Require(err)
	_, err = served.PutObject(ctx, &s3.PutObjectInput{Bucket: bucket, Key: key, Body: strings.NewReader("content")})
	c.Require(err)
	for _, api := range []*s3.Client{served, newHostedClient(c, "s3.known.test", true)} {
		page, err := api.ListObjects(ctx, &s3.ListObjectsInput{Bucket: bucket})
		if c.Require(err); len(page.Contents) != 1 || *page.Contents[0].Key != *key {
			t.Errorf("%s lists %d keys; expected only %q", *api.Options().BaseEndpoint, len(page.Contents), *key)
		}
	}
	refused := newHostedClient(c, "s3.unknown.test", false)
	_, putErr := refused.PutObject(ctx, &s3.PutObjectInput{Bucket: bucket, Key: key, Body: strings.NewReader("content")})
	_, listErr := refused.ListObjects(ctx, &s3.ListObjectsInput{Bucket: bucket})
	_, deleteErr := refused.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: bucket, Key: new("photos")})
	for _, err := range []error{putErr, listErr, deleteErr} {
		if err == nil || !strings.Contains(err.Error(), "--s3-domain s3.unknown.test") {
			t.Errorf("a request under an unknown domain returned %v; expected a refusal that names the flag", err)
		}
	}
	c.RequireStatus(http.StatusOK, http.MethodGet, "/v1/buckets/photos", nil)
	c.RequireStatus(http.StatusNotFound, http.MethodGet, "/v1/buckets/photos/objects/a%20b.jpg", nil)
}

func TestVirtualHostedRequestForAbsentBucketAddressesNoOther(t *testing.T) {
	c, key := startCluster(t), new(*bucket+"/photo")
	c.RequireStatus(http.StatusOK, http.MethodPut, bucketPath+"/objects/photo", []byte("content"))
	for _, domain := range []string{"s3.unknown.test", "files.archive.co.uk", "example.org", "storage", "s3.localhost", "localhost"} {
		// The second bucket exists, and starts the key.
		for _, hostBucket := range []string{"absent", *bucket} {
			api := newHostedClient(c.Cluster, domain, false)
			if _, err := api.GetObject(t.Context(), &s3.GetObjectInput{Bucket: &hostBucket, Key: key}); err == nil {
				t.Errorf("%s.%s serves the absent key %q", hostBucket, domain, *key)
			}
			_, err := api.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: &hostBucket, Key: key})
			if status := c.WaitForAnswer(0, http.MethodGet, bucketPath+"/objects/photo", nil).StatusCode; status != http.StatusOK {
				t.Fatalf("a delete of %q at %s.%s returned %v, and another object has status %d", *key, hostBucket, domain, err, status)
			}
		}
	}
	for host, isServed := range map[string]bool{"holdfast": true, "localhost": true, "s3.local": true, "192.0.2.100": true, "s3.example.org": false, "family.example.org": false} {
		_, err := newHostedClient(c.Cluster, host, true).ListObjects(t.Context(), &s3.ListObjectsInput{Bucket: bucket})
		if isServed != (err == nil) || !isServed && !strings.Contains(err.Error(), "--s3-domain "+host) {
			t.Errorf("a path-style request to %s returned %v; expected to be served: %v", host, err, isServed)
		}
	}
}
