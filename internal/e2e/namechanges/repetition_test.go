//go:build unix

package namechanges

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/gateway"
	"github.com/selwyn-commons/holdfast/internal/gateway/auth"
	"github.com/selwyn-commons/holdfast/internal/protocol/identity"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// newKeyedContext returns the context of a request with the cluster's first credential and idempotencyKey.
func (c testCluster) newKeyedContext(idempotencyKey string) context.Context {
	file, err := identity.LoadClusterFile(c.Manifest().ClusterFile)
	c.Require(err)
	credential := auth.DeriveCredential(identity.NewAuthority(file.Key), c.waitForClientCredential())
	request := httptest.NewRequestWithContext(c.T.Context(), http.MethodPut, "/", nil)
	request.Header.Set("Idempotency-Key", idempotencyKey)
	return auth.NewActorContext(c.T.Context(), request, credential, "")
}

func (c testCluster) newKeyedS3Client(idempotencyKey string) *s3.Client {
	return s3.New(c.NewS3Client(0).Options(), s3.WithAPIOptions(smithyhttp.SetHeaderValue("Idempotency-Key", idempotencyKey)))
}

func (c testCluster) requireNoSuchBucket(_ any, err error) {
	c.T.Helper()
	if refusal, isRefused := errors.AsType[smithy.APIError](err); !isRefused || refusal.ErrorCode() != "NoSuchBucket" {
		c.T.Errorf("the request returned %v; expected NoSuchBucket", err)
	}
}

func TestRepeatedS3DeletesGetFirstResultWithoutBucket(t *testing.T) {
	c := startCluster(t)
	c.putObject("key", makeContent())
	input := &s3.DeleteObjectsInput{Bucket: new(bucket), Delete: &types.Delete{Objects: []types.ObjectIdentifier{{Key: new("key")}, {Key: new("absent")}}}}
	first, err := c.newKeyedS3Client("objects").DeleteObjects(t.Context(), input)
	c.Require(err)
	c.Require(c.API.DeleteBucket(t.Context(), bucket))
	second, err := c.newKeyedS3Client("objects").DeleteObjects(t.Context(), input)
	if err != nil || len(second.Deleted) != 2 || aws.ToString(second.Deleted[0].DeleteMarkerVersionId) != *first.Deleted[0].DeleteMarkerVersionId {
		t.Errorf("the repetition returned %+v and %v; expected %+v", second, err, first)
	}
	c.requireNoSuchBucket(c.newKeyedS3Client("other").DeleteObjects(t.Context(), input))

	api, bucketInput := c.newKeyedS3Client("bucket"), &s3.DeleteBucketInput{Bucket: new(bucket)}
	c.requireNoSuchBucket(api.DeleteBucket(t.Context(), bucketInput))
	c.requireNoSuchBucket(api.DeleteBucket(t.Context(), bucketInput))
	c.Require(c.API.CreateBucket(t.Context(), bucket))
	c.requireNoSuchBucket(api.DeleteBucket(t.Context(), bucketInput))
	c.RequireStatus(http.StatusOK, http.MethodGet, "/v1/buckets/"+bucket, nil)
}

// lookupHookCluster calls afterLookup when a wire.FindRequest has its response.
type lookupHookCluster struct {
	gateway.Cluster
	afterLookup func()
}

func (h lookupHookCluster) GetLeader(groupID uint32) link.Caller {
	return link.CallerFunc(func(ctx context.Context, request link.Request) (link.Response, error) {
		response, err := h.Cluster.GetLeader(groupID).Call(ctx, request)
		if err == nil && request.Method == wire.FindRequest.ID {
			h.afterLookup()
		}
		return response, err
	})
}

func TestOverlappingAttemptOfBucketDeleteIsNotRefused(t *testing.T) {
	c, content := startCluster(t), makeContent()
	store := c.openStore(lookupHookCluster{c.Client(), sync.OnceFunc(func() {
		c.Require(c.openStore(c.Client()).DeleteBucket(c.newKeyedContext("delete"), bucket))
		c.Require(c.API.CreateBucket(t.Context(), bucket))
		c.putObject("later", content)
	})})
	c.Require(store.DeleteBucket(c.newKeyedContext("delete"), bucket))
	c.requireContent(makeObjectPath("later"), content)
}

func TestSlowRepeatedCompletionHasVersionIDOrFails(t *testing.T) {
	const versionHeader = "X-Amz-Version-Id"
	c := startCluster(t)
	upload := c.prepareUpload(c.NewS3Client(0), "video", makeContent())
	// sendCompletion calls afterHeader before it reads the body.
	sendCompletion := func(afterHeader func()) (versionID string, isCompleted bool) {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, fmt.Sprintf("%s/%s/video?uploadId=%s", c.Manifest().S3.Endpoints[0], bucket, *upload.id),
			strings.NewReader("<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>"+*upload.partTag+"</ETag></Part></CompleteMultipartUpload>"))
		c.Require(err)
		request.Header.Set("User-Agent", "aws-sdk-ruby3") // Its responses start after the shortest time.
		c.SignS3Request(request)
		response, err := http.DefaultClient.Do(request)
		afterHeader()
		c.Require(err)
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		c.Require(err)
		if versionID = response.Header.Get(versionHeader); response.StatusCode == http.StatusOK && versionID == "" {
			t.Fatalf("the response lacks %s: %s", versionHeader, body)
		}
		return versionID, strings.Contains(string(body), "CompleteMultipartUploadResult")
	}
	waitForCompletion := func() (versionID string) {
		c.WaitUntil(func() (err error) {
			var isCompleted bool
			if versionID, isCompleted = sendCompletion(func() {}); !isCompleted {
				err = errors.New("the completion has failed")
			}
			return err
		})
		return versionID
	}
	expectedID, coordinators := waitForCompletion(), c.ListNodes(localcluster.RoleCoordinator)
	c.ApplyToNodes(c.PauseNode, coordinators...)
	if versionID, isCompleted := sendCompletion(func() { c.ApplyToNodes(c.ResumeNode, coordinators...) }); isCompleted && versionID != expectedID {
		t.Errorf("the slow repetition has the version ID %q; expected %q", versionID, expectedID)
	}
	if versionID := waitForCompletion(); versionID != expectedID {
		t.Errorf("the next repetition has the version ID %q; expected %q", versionID, expectedID)
	}
}
