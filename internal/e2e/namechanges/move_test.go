//go:build unix

package namechanges

import (
	"errors"
	"net/http"
	"regexp"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/gateway"
	"github.com/selwyn-commons/holdfast/internal/gateway/auth"
	"github.com/selwyn-commons/holdfast/internal/gateway/changeguard"
	"github.com/selwyn-commons/holdfast/internal/gateway/names"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
)

func TestMoveKeepsSourceOfRemovedDestination(t *testing.T) {
	c := startCluster(t)
	for key, removeDestination := range map[string]func(c testCluster, key string){
		"deleted":  testCluster.deleteObject,
		"replaced": func(c testCluster, key string) { c.putObject(key, makeContent()) },
	} {
		c.runSubtest(key, func(c testCluster) {
			content, source := makeContent(), names.Name{Bucket: bucket, Key: "source-" + key}
			c.putObject(source.Key, content)
			store := c.openStore(&interceptingCluster{Cluster: c.Client(), matches: isNameChange,
				intercept: func(deliver func() (link.Response, error)) (link.Response, error) {
					defer removeDestination(c, key)
					return deliver()
				},
			})
			options := names.TransferOptions{IsMove: true, CheckSource: func(*names.Object) error { return nil }}
			// This activates the bucket in the destination's shard, so that the move's first change succeeds.
			c.putObject(key, content)
			if _, err := store.Transfer(c.T.Context(), source, names.Name{Bucket: bucket, Key: key}, options); !errors.Is(err, names.ErrConditionFailed) {
				c.T.Errorf("the move returned %v; expected names.ErrConditionFailed", err)
			}
			c.requireContent(makeObjectPath(source.Key), content)
		})
	}
}

// expireVersions dates each version in the value of a client.ReplacesHeader back to 1970.
func expireVersions(header string) string {
	return regexp.MustCompile(`\.\d+`).ReplaceAllString(header, ".1")
}

func TestHeldMoveExpires(t *testing.T) {
	c, content := startCluster(t), makeContent()
	source, destination := c.putObject("source", content), client.Name{Bucket: bucket, Key: "moved"}
	var transport *selectingTransport
	c.WaitUntil(func() error {
		transport = &selectingTransport{passCount: 1}
		if _, err := c.newClient(transport).MoveObject(t.Context(), source, destination, client.CopyOptions{}); transport.delayed == nil {
			return err // A gateway has refused the passed request with 503.
		}
		return nil
	})
	held := transport.delayed
	c.RequireStatus(http.StatusPreconditionRequired, held.Method, held.URL.RequestURI(), nil,
		client.ReplacesHeader, expireVersions(held.Header.Get(client.ReplacesHeader)))
	c.requireContent(makeObjectPath(source.Key), content)
}

func TestMoveThatExpiresAfterItsCopyKeepsSource(t *testing.T) {
	c, content := startCluster(t), makeContent()
	source, destination := names.Name{Bucket: bucket, Key: "source"}, names.Name{Bucket: bucket, Key: "moved"}
	c.putObject(source.Key, content)
	c.putObject(destination.Key, content)
	ctx := c.newKeyedContext("move")
	actor, isCopied := auth.GetActor(ctx), false
	store := c.openStore(&interceptingCluster{Cluster: c.Client(), matches: isNameChange,
		intercept: func(deliver func() (link.Response, error)) (link.Response, error) {
			actor.ReplacedVersion, isCopied = expireVersions(actor.ReplacedVersion), true
			return deliver()
		},
	})
	// moveWithRenewals returns the first result that is no changeguard.VersionError.
	moveWithRenewals := func() error {
		for range 16 {
			wasCopied := isCopied
			_, err := store.Transfer(ctx, source, destination, names.TransferOptions{IsMove: true, CheckSource: func(*names.Object) error { return nil }})
			refusal, isRefused := errors.AsType[*changeguard.VersionError](err)
			if !isRefused {
				return err
			} else if isCopied != wasCopied {
				t.Fatalf("the attempt that changed the destination returned %v", err)
			}
			actor.ReplacedVersion = refusal.Version
		}
		return errors.New("each attempt returned a changeguard.VersionError")
	}
	actor.ReplacedVersion = "none"
	if err := moveWithRenewals(); !isCopied || !errors.Is(err, gateway.ErrUnavailable) {
		t.Fatalf("the move returned %v; expected gateway.ErrUnavailable after its copy", err)
	}
	c.requireContent(makeObjectPath(source.Key), content)
	c.Require(moveWithRenewals())
	c.RequireStatus(http.StatusNotFound, http.MethodHead, makeObjectPath(source.Key), nil)
	// A repetition of the finished move can renew its version too.
	actor.ReplacedVersion = expireVersions(actor.ReplacedVersion)
	c.Require(moveWithRenewals())
	c.requireContent(makeObjectPath(destination.Key), content)
}

func TestMoveWithEmptySourceHashIsRefused(t *testing.T) {
	c, content := startCluster(t), makeContent()
	c.putObject("source", content)
	c.RequireStatus(http.StatusBadRequest, http.MethodPut, makeObjectPath("moved")+"?move_from=family/source&source_sha256=", nil)
	c.requireContent(makeObjectPath("source"), content)
}

func TestMoveOntoEqualContentDiscardsNoMetadata(t *testing.T) {
	c, content := startCluster(t), makeContent()
	source := c.putObject("source", content, "Content-Type", "image/png")
	destination := c.putObject("destination", content, "Content-Type", "image/jpeg")
	if _, err := c.API.MoveObject(t.Context(), source, destination.Name, client.CopyOptions{}); !errors.Is(err, client.ErrConflict) {
		t.Fatalf("the move returned %v; expected client.ErrConflict", err)
	}
	c.requireContent(makeObjectPath(source.Key), content)
	// Further metadata of the destination is no conflict.
	destination = c.putObject(destination.Key, content, "Content-Type", "image/png", "X-Holdfast-Mtime", "1998-01-01T00:00:00Z")
	moved, err := c.API.MoveObject(t.Context(), source, destination.Name, client.CopyOptions{})
	if c.Require(err); !moved.ModTime.Equal(destination.ModTime) {
		t.Errorf("the modification time is %v; expected %v", moved.ModTime, destination.ModTime)
	}
	c.RequireStatus(http.StatusNotFound, http.MethodHead, makeObjectPath(source.Key), nil)
}

// completeWithIdempotencyKey returns a completed upload whose further completions are attempts of the same request.
func (c testCluster) completeWithIdempotencyKey(key string, content []byte, options ...func(*s3.Options)) *multipartUpload {
	upload := c.prepareUpload(c.NewS3Client(0), key, content)
	upload.api = s3.New(upload.api.Options(), append(options, s3.WithAPIOptions(smithyhttp.SetHeaderValue("Idempotency-Key", key)))...)
	c.Require(upload.sendCompletion())
	return upload
}

func TestMoveKeepsSourceOnlyAfterNewWrite(t *testing.T) {
	c := startClusterWithoutRetention(t)
	for key, test := range map[string]struct {
		options        []func(*s3.Options)
		sendRequest    func(*multipartUpload) error
		expectedStatus int
	}{
		"duplicate-completion": {sendRequest: (*multipartUpload).sendCompletion, expectedStatus: http.StatusNotFound},
		"duplicate-conditional-completion": {
			options:     []func(*s3.Options){s3.WithAPIOptions(smithyhttp.SetHeaderValue("If-Match", "*"))},
			sendRequest: (*multipartUpload).sendCompletion, expectedStatus: http.StatusNotFound,
		},
		"new-completion": {expectedStatus: http.StatusOK, sendRequest: func(upload *multipartUpload) error {
			upload.api = upload.NewS3Client(0)
			return upload.sendCompletion()
		}},
		"confirmation": {expectedStatus: http.StatusOK, sendRequest: func(upload *multipartUpload) error {
			_, err := upload.API.ConfirmObject(upload.T.Context(), upload.statObject(*upload.key))
			return err
		}},
	} {
		c.runSubtest(key, func(c testCluster) {
			content, destination := makeContent(), names.Name{Bucket: bucket, Key: "moved-" + key}
			c.putObject(key, makeContent())
			upload := c.completeWithIdempotencyKey(key, content, test.options...)
			store := c.openStore(&interceptingCluster{Cluster: c.Client(), matches: isNameChange,
				intercept: func(deliver func() (link.Response, error)) (link.Response, error) {
					c.Require(test.sendRequest(upload))
					return deliver()
				},
			})
			options := names.TransferOptions{IsMove: true, CheckSource: func(*names.Object) error { return nil }}
			_, err := store.Transfer(c.T.Context(), names.Name{Bucket: bucket, Key: key}, destination, options)
			c.Require(err)
			c.requireContent(makeObjectPath(destination.Key), content)
			c.RequireStatus(test.expectedStatus, http.MethodHead, makeObjectPath(key), nil)
			c.deleteObject(key)
			c.deleteObject(destination.Key)
			c.waitForDeletion(content)
		})
	}
}

func TestDuplicateCompletionReplacesMissingReference(t *testing.T) {
	c, content := startCluster(t), makeContent()
	upload := c.completeWithIdempotencyKey("video", content)
	c.putObject("other", content)
	c.removeReference("video")
	c.Require(upload.sendCompletion())
	// The sweep removes the released references, which could otherwise keep the file.
	c.Require(c.openStore(c.Client()).Sweep(t.Context(), time.Now().Add(-time.Hour), time.Now().Add(-time.Hour)))
	c.deleteObject("other")
	c.requireContent(makeObjectPath("video"), content)
}
