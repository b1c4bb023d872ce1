//go:build unix

package namechanges

import (
	"bytes"
	"errors"
	"net/http"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"golang.org/x/sync/errgroup"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
)

// selectingTransport passes passCount changes to their gateway, and then behaves as its delayingTransport.
type selectingTransport struct {
	delayingTransport
	passCount int
}

func (s *selectingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if s.passCount > 0 && request.Method != http.MethodHead {
		s.passCount--
		return http.DefaultTransport.RoundTrip(request)
	}
	return s.delayingTransport.RoundTrip(request)
}

func (c testCluster) newClient(transport http.RoundTripper) *client.Client {
	c.T.Helper()
	archive, err := client.New(client.Options{
		Gateways: c.Manifest().Gateways, Token: c.Manifest().Token, HTTPClient: &http.Client{Transport: transport}, MaxAttempts: 1,
	})
	c.Require(err)
	c.T.Cleanup(archive.Close)
	return archive
}

// runWithHeldRequest lets change fail on a held request, calls next, and then delivers that request. It does so for
// the first request of change, and for the second, which names a version.
func (c testCluster) runWithHeldRequest(change func(*client.Client) error, next, check func()) {
	c.T.Helper()
	for passCount := range 2 {
		var transport *selectingTransport
		c.WaitUntil(func() error {
			next()
			transport = &selectingTransport{passCount: passCount}
			err := change(c.newClient(transport))
			if !errors.Is(err, client.ErrUnavailable) {
				c.T.Fatalf("with %d requests passed, the change returned %v; expected client.ErrUnavailable", passCount, err)
			}
			if transport.delayed == nil {
				return err // A gateway has refused the passed request with 503.
			}
			return nil
		})
		next()
		response, err := http.DefaultTransport.RoundTrip(transport.delayed)
		c.Require(err)
		c.Require(response.Body.Close())
		check()
	}
}

// No attempt of the change commits while its client waits, so its idempotency key refuses nothing.
func TestHeldRequestOfFailedChangeKeepsLaterUpload(t *testing.T) {
	c, ctx := startCluster(t), t.Context()
	source := c.putObject("source", makeContent())
	for key, change := range map[string]func(*client.Client, client.Name) error{
		"delete": func(archive *client.Client, name client.Name) error { return archive.DeleteObject(ctx, name) },
		"overwrite": func(archive *client.Client, name client.Name) error {
			_, err := archive.PutObject(ctx, name, bytes.NewReader([]byte("old")), 3, client.PutOptions{Overwrite: true})
			return err
		},
		"move": func(archive *client.Client, name client.Name) error {
			_, err := archive.MoveObject(ctx, c.statObject(name.Key), client.Name{Bucket: bucket, Key: "moved"}, client.CopyOptions{})
			return err
		},
		"bulk-delete": func(archive *client.Client, name client.Name) error {
			return archive.ApplyChanges(ctx, bucket, []client.BulkChange{{Action: client.ActionDelete, Key: name.Key}})[0].Err
		},
		"bulk-move": func(archive *client.Client, name client.Name) error {
			return archive.ApplyChanges(ctx, bucket, []client.BulkChange{{Action: client.ActionMove, Key: "bulk-moved", Source: name.String()}})[0].Err
		},
		"copy": func(archive *client.Client, name client.Name) error {
			_, err := archive.CopyObject(ctx, source, name, client.CopyOptions{Overwrite: true})
			return err
		},
	} {
		c.runSubtest(key, func(c testCluster) {
			content := makeContent()
			c.runWithHeldRequest(func(archive *client.Client) error { return change(archive, client.Name{Bucket: bucket, Key: key}) },
				func() { c.putObject(key, content) }, func() { c.requireContent(makeObjectPath(key), content) })
		})
	}
	c.runSubtest("metadata", func(c testCluster) {
		content := makeContent()
		c.runWithHeldRequest(func(archive *client.Client) error {
			object := c.statObject("metadata")
			object.ContentType = "text/abandoned"
			_, err := archive.UpdateObject(ctx, object)
			return err
		}, func() { c.putObject("metadata", content, "Content-Type", "image/png") }, func() {
			if contentType := c.statObject("metadata").ContentType; contentType != "image/png" {
				c.T.Errorf("the content type is %q; expected image/png", contentType)
			}
		})
	})
	c.runSubtest("delete-by-hash", func(c testCluster) {
		content := makeContent()
		hash := c.Upload(content).Hash
		c.runWithHeldRequest(func(archive *client.Client) error { return archive.Delete(ctx, hash) },
			func() { c.Upload(content) }, func() { c.requireContent(makeFilePath(content), content) })
	})
	c.runSubtest("bucket-settings", func(c testCluster) {
		c.runWithHeldRequest(func(archive *client.Client) error {
			_, err := archive.SetBucketSettings(ctx, bucket, client.BucketSettings{PublicRead: true})
			return err
		}, func() {
			c.RequireStatus(http.StatusOK, http.MethodPut, "/v1/buckets/"+bucket+"/settings?public_read=false", nil)
		}, func() {
			c.RequireStatus(http.StatusUnauthorized, http.MethodGet, makeObjectPath("source"), nil, "Authorization", "")
		})
	})
	c.runSubtest("bucket-delete", func(c testCluster) {
		archive := c.newClient(http.DefaultTransport)
		c.runWithHeldRequest(func(archive *client.Client) error { return archive.DeleteBucket(ctx, "later") }, func() {
			c.WaitUntil(func() error { return archive.DeleteBucket(ctx, "later") })
			c.WaitUntil(func() error { return archive.CreateBucket(ctx, "later") })
		}, func() { c.RequireStatus(http.StatusOK, http.MethodGet, "/v1/buckets/later", nil) })
	})
	c.runSubtest("bucket-delete-before-multipart-upload", func(c testCluster) {
		c.RequireStatus(http.StatusCreated, http.MethodPut, "/v1/buckets/scans", nil)
		c.runWithHeldRequest(func(archive *client.Client) error { return archive.DeleteBucket(ctx, "scans") }, func() {
			_, err := c.NewS3Client(0).CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: new("scans"), Key: new("video")})
			c.Require(err)
		}, func() { c.RequireStatus(http.StatusOK, http.MethodGet, "/v1/buckets/scans", nil) })
	})
}

// The sizes cover a body that net/http discards by itself, one that it does not, and one that waits for 100 Continue.
func TestConcurrentOverwritesOfOneKeyAllSucceed(t *testing.T) {
	c := startCluster(t)
	c.putObject("photo", makeContent())
	archive := c.newClient(http.DefaultTransport)
	var writers errgroup.Group
	for _, size := range []int{0, 1, 1000, 2000, 3000, 900 << 10, 1 << 20, 2 << 20} {
		writers.Go(func() (err error) {
			content := bytes.NewReader(clustertest.MakeContent(size))
			for index := 0; index < 3 && err == nil; index++ {
				_, err = archive.PutObject(t.Context(), client.Name{Bucket: bucket, Key: "photo"}, content, content.Size(), client.PutOptions{Overwrite: true})
			}
			return err
		})
	}
	c.Require(writers.Wait())
}

// The gateway gets the same bytes as from a client that still waits.
func TestUndeleteReturnsUploadThatHeldRequestDeleted(t *testing.T) {
	c, transport := startCluster(t), &delayingTransport{}
	api := s3.New(c.NewS3Client(0).Options(), func(options *s3.Options) {
		options.HTTPClient, options.Retryer = &http.Client{Transport: transport}, aws.NopRetryer{}
	})
	if _, err := api.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: new(bucket), Key: new("photo")}); err == nil {
		t.Fatal("the held delete succeeded")
	}
	later := makeContent()
	c.putObject("photo", later)
	response, err := http.DefaultTransport.RoundTrip(transport.delayed)
	c.Require(err)
	c.Require(response.Body.Close())
	c.requireUndelete("photo", later)
}
