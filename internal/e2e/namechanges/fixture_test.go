//go:build unix

package namechanges

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
	"github.com/selwyn-commons/holdfast/internal/gateway"
	"github.com/selwyn-commons/holdfast/internal/gateway/names"
	"github.com/selwyn-commons/holdfast/internal/protocol/identity"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const bucket = "family"

func TestMain(m *testing.M) {
	clustertest.Main(m, TestConcurrentOverwritesOfOneKeyAllSucceed, TestAuditLogHasEachConcurrentMultipartOverwrite)
}

// testCluster has two gateways and the bucket.
type testCluster struct{ *clustertest.Cluster }

func startCluster(t *testing.T) testCluster {
	return startClusterWithRetention(t, wire.DefaultRetention)
}

// startClusterWithoutRetention is for tests that expect the delete of a file's last name to delete the file.
func startClusterWithoutRetention(t *testing.T) testCluster { return startClusterWithRetention(t, 0) }

func startClusterWithRetention(t *testing.T, retention time.Duration) testCluster {
	c := testCluster{clustertest.Start(t, func(options *localcluster.Options) {
		options.GatewayCount, options.Peers = 2, localcluster.GeneratePeers(6)
		options.Settings.SetRetention(retention)
	})}
	c.RequireStatus(http.StatusCreated, http.MethodPut, "/v1/buckets/"+bucket, nil)
	return c
}

// runSubtest passes run the same cluster, whose failures then end only the subtest.
func (c testCluster) runSubtest(name string, run func(testCluster)) {
	c.T.Run(name, func(t *testing.T) {
		inner := *c.Cluster
		inner.T = t
		run(testCluster{&inner})
	})
}

func makeContent() []byte { return clustertest.MakeContent(1000) }

func makeObjectPath(key string) string { return "/v1/buckets/" + bucket + "/objects/" + key }

func makeFilePath(content []byte) string { return fmt.Sprintf("/v1/files/%x", sha256.Sum256(content)) }

func (c testCluster) putObject(key string, content []byte, headers ...string) client.Object {
	c.T.Helper()
	c.RequireStatus(http.StatusOK, http.MethodPut, makeObjectPath(key), content, headers...)
	return c.statObject(key)
}

func (c testCluster) statObject(key string) client.Object {
	c.T.Helper()
	object, err := c.API.StatObject(c.T.Context(), client.Name{Bucket: bucket, Key: key})
	c.Require(err)
	return object
}

func (c testCluster) deleteObject(key string) {
	c.T.Helper()
	c.RequireStatus(http.StatusNoContent, http.MethodDelete, makeObjectPath(key), nil)
}

// requireContent does not repeat a 503, which is the answer for a name without a file.
func (c testCluster) requireContent(path string, expected []byte) {
	c.T.Helper()
	response, err := c.SendRequest(0, http.MethodGet, path, nil)
	if c.Require(err); !bytes.Equal(response.Body, expected) {
		c.T.Fatalf("GET %s has status %d and the body %.100q; expected the acknowledged content", path, response.StatusCode, response.Body)
	}
}

func (c testCluster) waitForDeletion(content []byte) {
	c.T.Helper()
	c.WaitUntil(func() error {
		if status := c.WaitForAnswer(0, http.MethodHead, makeFilePath(content), nil).StatusCode; status != http.StatusNotFound {
			return fmt.Errorf("a file without a name has status %d", status)
		}
		return nil
	})
}

// openStore returns a store in the test's process, which can do everything but upload and read content.
func (c testCluster) openStore(cluster gateway.Cluster) *names.Store {
	file, err := identity.LoadClusterFile(c.Manifest().ClusterFile)
	c.Require(err)
	store := names.New(names.Config{Key: file.Key, Cluster: cluster})
	c.T.Cleanup(store.Close)
	return store
}

// waitForClientCredential returns the credential of the test's requests. After an accepted loss it is not the directory's first.
func (c testCluster) waitForClientCredential() (credential *wire.Credential) {
	c.T.Helper()
	accessKey := c.Manifest().S3.AccessKey
	c.WaitUntil(func() error {
		for _, credential = range c.Client().GetDirectory().GetCredentials() {
			if credential.AccessKey == accessKey {
				return nil
			}
		}
		return fmt.Errorf("the directory has no credential with access key %s", accessKey)
	})
	return credential
}

// multipartUpload has one part.
type multipartUpload struct {
	testCluster
	api     *s3.Client
	key, id *string
	partTag *string
}

func (c testCluster) createUpload(api *s3.Client, key string) *multipartUpload {
	c.T.Helper()
	created, err := api.CreateMultipartUpload(c.T.Context(), &s3.CreateMultipartUploadInput{Bucket: new(bucket), Key: &key})
	c.Require(err)
	return &multipartUpload{testCluster: c, api: api, key: &key, id: created.UploadId}
}

func (u *multipartUpload) sendPart(content []byte) error {
	part, err := u.api.UploadPart(u.T.Context(), &s3.UploadPartInput{
		Bucket: new(bucket), Key: u.key, UploadId: u.id, PartNumber: new(int32(1)), Body: bytes.NewReader(content),
	})
	if err == nil {
		u.partTag = part.ETag
	}
	return err
}

// prepareUpload returns an upload in the bucket that is ready for its completion.
func (c testCluster) prepareUpload(api *s3.Client, key string, content []byte) *multipartUpload {
	c.T.Helper()
	upload := c.createUpload(api, key)
	c.Require(upload.sendPart(content))
	return upload
}

func (u *multipartUpload) sendCompletion() error {
	_, err := u.api.CompleteMultipartUpload(u.T.Context(), &s3.CompleteMultipartUploadInput{
		Bucket: new(bucket), Key: u.key, UploadId: u.id,
		MultipartUpload: &types.CompletedMultipartUpload{Parts: []types.CompletedPart{{PartNumber: new(int32(1)), ETag: u.partTag}}},
	})
	return err
}
