//go:build unix

package namechanges

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws/retry"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/gateway"
	"github.com/selwyn-commons/holdfast/internal/gateway/names"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// delayingTransport fails its first request, and keeps it as a buffering proxy would.
type delayingTransport struct{ delayed *http.Request }

func (d *delayingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if d.delayed != nil || request.Method == http.MethodHead {
		return http.DefaultTransport.RoundTrip(request)
	}
	d.delayed = request.Clone(context.Background())
	if request.Body != nil {
		body, err := io.ReadAll(request.Body)
		if err != nil {
			return nil, err
		}
		d.delayed.Body = io.NopCloser(bytes.NewReader(body))
	}
	return nil, errors.New("connection reset")
}

// runWithLateAttempt calls change with a client whose first attempt reaches its gateway only after next has returned.
func (c testCluster) runWithLateAttempt(change func(*client.Client, *s3.Client) error, next func()) {
	c.T.Helper()
	transport := &delayingTransport{}
	httpClient := &http.Client{Transport: transport}
	archive, err := client.New(client.Options{Gateways: c.Manifest().Gateways, Token: c.Manifest().Token, HTTPClient: httpClient})
	c.Require(err)
	defer archive.Close()
	c.Require(change(archive, s3.New(c.NewS3Client(0).Options(), func(options *s3.Options) {
		options.HTTPClient = httpClient
		options.Retryer = retry.AddWithMaxBackoffDelay(retry.NewStandard(), time.Millisecond)
	})))
	next()
	transport.delayed.Header.Del(client.ReplacesHeader) // The idempotency key must suffice.
	response, err := http.DefaultTransport.RoundTrip(transport.delayed)
	c.Require(err)
	defer response.Body.Close()
	if body, err := io.ReadAll(response.Body); err != nil || response.StatusCode >= http.StatusInternalServerError {
		c.T.Fatalf("the late attempt has status %d: %s: %v", response.StatusCode, body, err)
	}
}

func TestLateAttemptOfRetriedRequestChangesNothing(t *testing.T) {
	c, ctx := startClusterWithoutRetention(t), t.Context()
	overwrite := client.CopyOptions{Overwrite: true}
	source := c.putObject("source", makeContent())
	for key, change := range map[string]func(*client.Client, *s3.Client, client.Object) error{
		"delete": func(archive *client.Client, _ *s3.Client, object client.Object) error {
			return archive.DeleteObject(ctx, object.Name)
		},
		"overwrite": func(archive *client.Client, _ *s3.Client, object client.Object) error {
			_, err := archive.PutObject(ctx, object.Name, bytes.NewReader([]byte("old")), 3, client.PutOptions{Overwrite: true})
			return err
		},
		"copy": func(archive *client.Client, _ *s3.Client, object client.Object) error {
			_, err := archive.CopyObject(ctx, source, object.Name, overwrite)
			return err
		},
		"move": func(archive *client.Client, _ *s3.Client, object client.Object) error {
			_, err := archive.MoveObject(ctx, object, client.Name{Bucket: bucket, Key: "moved"}, overwrite)
			return err
		},
		"metadata": func(archive *client.Client, _ *s3.Client, object client.Object) error {
			object.ContentType = "text/old"
			_, err := archive.UpdateObject(ctx, object)
			return err
		},
		"s3-delete": func(_ *client.Client, api *s3.Client, object client.Object) error {
			_, err := api.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &object.Bucket, Key: &object.Key})
			return err
		},
		"s3-put": func(_ *client.Client, api *s3.Client, object client.Object) error {
			_, err := api.PutObject(ctx, &s3.PutObjectInput{Bucket: &object.Bucket, Key: &object.Key, Body: bytes.NewReader([]byte("old"))})
			return err
		},
	} {
		c.runSubtest(key, func(c testCluster) {
			// The later upload has equal bytes, so no hash tells it from the version that the change was meant for.
			content := makeContent()
			object := c.putObject(key, content)
			c.runWithLateAttempt(func(archive *client.Client, api *s3.Client) error { return change(archive, api, object) },
				func() { object = c.putObject(key, content) })
			if c.requireContent(makeObjectPath(key), content); c.statObject(key) != object {
				c.T.Errorf("the object is %+v; expected %+v", c.statObject(key), object)
			}
		})
	}
	c.runSubtest("s3-copy-of-changing-source", func(c testCluster) {
		first := makeContent()
		c.putObject("current", first)
		c.runWithLateAttempt(func(_ *client.Client, api *s3.Client) error {
			_, err := api.CopyObject(ctx, &s3.CopyObjectInput{Bucket: new(bucket), Key: new("previous"), CopySource: new(bucket + "/current")})
			return err
		}, func() { c.putObject("current", makeContent()) })
		c.requireContent(makeObjectPath("previous"), first)
	})
	c.runSubtest("delete-by-hash", func(c testCluster) {
		content := makeContent()
		file := c.Upload(content)
		c.runWithLateAttempt(func(archive *client.Client, _ *s3.Client) error { return archive.Delete(ctx, file.Hash) }, func() { c.Upload(content) })
		c.requireContent(makeFilePath(content), content)
	})
	c.runSubtest("put-by-hash", func(c testCluster) {
		content := makeContent()
		c.runWithLateAttempt(func(archive *client.Client, _ *s3.Client) error {
			_, err := archive.PutBytes(ctx, content)
			return err
		}, func() {
			c.WaitForAnswer(0, http.MethodDelete, makeFilePath(content), nil)
			c.waitForDeletion(content)
		})
		c.RequireStatus(http.StatusNotFound, http.MethodHead, makeFilePath(content), nil)
	})
	c.runSubtest("put-by-hash-writes-no-copy", func(c testCluster) {
		content := makeContent()
		file := c.Upload(content)
		c.runWithLateAttempt(func(archive *client.Client, _ *s3.Client) error {
			_, err := archive.PutBytes(ctx, content)
			return err
		}, func() {
			c.WaitForAnswer(0, http.MethodDelete, makeFilePath(content), nil)
			c.WaitForDiskCopies(file, 0)
		})
		if holders := c.ListDiskCopies(file); len(holders) > 0 {
			c.T.Errorf("%v have the deleted file again", holders)
		}
	})
	c.runSubtest("put-by-hash-of-named-content", func(c testCluster) {
		content := makeContent()
		c.runWithLateAttempt(func(archive *client.Client, _ *s3.Client) error {
			_, err := archive.PutBytes(ctx, content)
			return err
		}, func() {
			c.WaitForAnswer(0, http.MethodDelete, makeFilePath(content), nil)
			c.putObject("named", content)
		})
		c.deleteObject("named")
		c.RequireStatus(http.StatusNotFound, http.MethodHead, makeFilePath(content), nil)
	})
	c.runSubtest("delete-bucket", func(c testCluster) {
		// The first delete finds no bucket, and the second finds one.
		for range 2 {
			c.runWithLateAttempt(func(archive *client.Client, _ *s3.Client) error { return archive.DeleteBucket(ctx, "scratch") },
				func() { c.Require(c.API.CreateBucket(ctx, "scratch")) })
			c.RequireStatus(http.StatusOK, http.MethodGet, "/v1/buckets/scratch", nil)
		}
	})
	c.runSubtest("create-bucket", func(c testCluster) {
		c.runWithLateAttempt(func(archive *client.Client, _ *s3.Client) error { return archive.CreateBucket(ctx, "unused") },
			func() { c.Require(c.API.DeleteBucket(ctx, "unused")) })
		c.RequireStatus(http.StatusNotFound, http.MethodGet, "/v1/buckets/unused", nil)
	})
	c.runSubtest("set-bucket", func(c testCluster) {
		setPublic := func(archive *client.Client, isPublic bool) error {
			_, err := archive.SetBucketSettings(ctx, bucket, client.BucketSettings{PublicRead: isPublic})
			return err
		}
		c.runWithLateAttempt(func(archive *client.Client, _ *s3.Client) error { return setPublic(archive, true) }, func() { c.Require(setPublic(c.API, false)) })
		c.RequireStatus(http.StatusUnauthorized, http.MethodGet, makeObjectPath("source"), nil, "Authorization", "")
	})
}

// interceptingCluster passes the first command that matches to intercept, with a function that delivers it. It drops
// every later command, as a partition would.
type interceptingCluster struct {
	gateway.Cluster
	matches        func(*wire.NameCommand) bool
	intercept      func(deliver func() (link.Response, error)) (link.Response, error)
	isPartitioned  bool
	hasIntercepted atomic.Bool
}

func (i *interceptingCluster) GetLeader(groupID uint32) link.Caller {
	leader := i.Cluster.GetLeader(groupID)
	return link.CallerFunc(func(ctx context.Context, request link.Request) (link.Response, error) {
		decoded := &wire.ApplyNameRequest{}
		switch {
		case request.Method != wire.ApplyName.ID || proto.Unmarshal(request.Header, decoded) != nil:
		case i.hasIntercepted.Load() && i.isPartitioned:
			return link.Response{}, errPartitioned
		case i.matches(decoded.Command) && !i.hasIntercepted.Swap(true):
			request.Header = slices.Clone(request.Header)
			return i.intercept(func() (link.Response, error) { return leader.Call(context.Background(), request) })
		}
		return leader.Call(ctx, request)
	})
}

var errPartitioned = link.Errorf(link.CodeUnavailable, "the gateway is partitioned")

func isNameChange(command *wire.NameCommand) bool { return command.GetChangeName() != nil }

// storeChange changes the object at name, whose key also has the upload.
type storeChange func(ctx context.Context, store *names.Store, name names.Name, uploadID string) error

var storeChanges = map[string]storeChange{
	"delete": func(ctx context.Context, store *names.Store, name names.Name, _ string) error {
		return store.Delete(ctx, name, nil)
	},
	"copy": func(ctx context.Context, store *names.Store, name names.Name, _ string) error {
		_, err := store.Copy(ctx, names.Name{Bucket: bucket, Key: "source"}, name, names.CopyOptions{})
		return err
	},
	"part": func(ctx context.Context, store *names.Store, name names.Name, uploadID string) error {
		return store.Visit(ctx, names.Name{Bucket: bucket, Key: "source"}, func(source *names.Object) error {
			_, err := store.PutSlice(ctx, name, uploadID, 1, names.SliceObject(source, 0, source.Size))
			return err
		})
	},
	"abort": func(ctx context.Context, store *names.Store, name names.Name, uploadID string) error {
		return store.AbortUpload(ctx, name, uploadID)
	},
}

// The gateway pauses between its last check and the commit. Its client leaves, and writes the key through another gateway.
func TestChangeOfDepartedClientDoesNotUndoLaterWrite(t *testing.T) {
	c := startCluster(t)
	c.putObject("source", makeContent())
	for key, change := range storeChanges {
		c.runSubtest(key, func(c testCluster) {
			content, part := makeContent(), makeContent()
			c.putObject(key, content)
			upload := c.createUpload(c.NewS3Client(0), key)
			ctx, leave := context.WithCancel(c.T.Context())
			defer leave()
			store := c.openStore(&interceptingCluster{Cluster: c.Client(), matches: isNameChange,
				intercept: func(deliver func() (link.Response, error)) (link.Response, error) {
					leave()
					c.putObject(key, content)
					c.Require(upload.sendPart(part))
					return deliver()
				},
			})
			if err := change(ctx, store, names.Name{Bucket: bucket, Key: key}, *upload.id); !errors.Is(err, gateway.ErrUnavailable) {
				c.T.Errorf("the change returned %v; expected gateway.ErrUnavailable", err)
			}
			c.requireContent(makeObjectPath(key), content)
			c.Require(upload.sendCompletion())
			c.requireContent(makeObjectPath(key), part)
		})
	}
}

func TestOvertakenChangeOfWaitingClientSucceeds(t *testing.T) {
	c := startCluster(t)
	store := c.openStore(&interceptingCluster{Cluster: c.Client(), matches: isNameChange,
		intercept: func(deliver func() (link.Response, error)) (link.Response, error) {
			c.putObject("photo", makeContent())
			return deliver()
		},
	})
	c.Require(store.Delete(t.Context(), names.Name{Bucket: bucket, Key: "photo"}, nil))
	c.RequireStatus(http.StatusNotFound, http.MethodGet, makeObjectPath("photo"), nil)
}

// No write follows the failure here, so only the command's deadline can refuse it.
func TestFailedChangeDoesNotApplyAfterItsAnswer(t *testing.T) {
	c := startCluster(t)
	c.putObject("source", makeContent())
	failAndDeliver := func(c testCluster, matches func(*wire.NameCommand) bool, change func(*names.Store) error) {
		c.T.Parallel()
		var deliverLate func() (link.Response, error)
		err := change(c.openStore(&interceptingCluster{Cluster: c.Client(), matches: matches, isPartitioned: true,
			intercept: func(deliver func() (link.Response, error)) (link.Response, error) {
				deliverLate = deliver
				return link.Response{}, errPartitioned
			},
		}))
		if !errors.Is(err, gateway.ErrUnavailable) {
			c.T.Fatalf("the change returned %v; expected gateway.ErrUnavailable", err)
		}
		if _, err := deliverLate(); link.GetCode(err) != link.CodeAborted {
			c.T.Errorf("the late command returned %v; expected link.CodeAborted", err)
		}
	}
	for key, change := range storeChanges {
		c.runSubtest(key, func(c testCluster) {
			content := makeContent()
			c.putObject(key, content)
			upload := c.prepareUpload(c.NewS3Client(0), key, makeContent())
			failAndDeliver(c, isNameChange, func(store *names.Store) error {
				return change(c.T.Context(), store, names.Name{Bucket: bucket, Key: key}, *upload.id)
			})
			c.requireContent(makeObjectPath(key), content)
			c.Require(upload.sendCompletion())
		})
	}
	c.runSubtest("delete-bucket", func(c testCluster) {
		c.Require(c.API.CreateBucket(c.T.Context(), "scratch"))
		failAndDeliver(c, func(command *wire.NameCommand) bool {
			return command.GetSetBucket().GetRecord().GetState() == wire.BucketRecord_STATE_DELETED
		}, func(store *names.Store) error { return store.DeleteBucket(c.T.Context(), "scratch") })
		c.RequireStatus(http.StatusOK, http.MethodGet, "/v1/buckets/scratch", nil)
	})
}
