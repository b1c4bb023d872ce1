//go:build unix

package e2e

import (
	"archive/zip"
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/cli/operator"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// Servers are identified by address, so a stored cluster keeps its ports. No other test's cluster uses these.
	storedBasePort   = 9631
	storedPortCount  = 5
	storedPeerCount  = 4
	storedBackupName = "catalog.backup"
)

var storedClusterOutput = flag.String("write-stored-cluster", "", "new zip file that TestWriteStoredCluster creates")

// makeStoredFile returns the same content in every release.
func makeStoredFile(label string, size int) clustertest.File {
	content := make([]byte, size)
	_, _ = rand.NewChaCha8(sha256.Sum256([]byte(label))).Read(content)
	return clustertest.File{Content: content, Hash: fmt.Sprintf("%x", sha256.Sum256(content))}
}

var (
	storedFiles = []clustertest.File{makeStoredFile("empty", 0), makeStoredFile("small", 100), makeStoredFile("two chunks", 65537)}
	// The backup lacks storedLateFile.
	storedLateFile, storedDeletedFile = makeStoredFile("late", 300), makeStoredFile("deleted", 200)
	storedPhoto, storedMultipart      = makeStoredFile("photo", 2000), makeStoredFile("multipart", 3000)
)

// reserveStoredPorts excludes concurrent runs of the test, by listening on the next port until the test ends. The
// cluster's own ports are free whenever its nodes are stopped, so they cannot serve as the lock.
func reserveStoredPorts(t *testing.T) {
	(&clustertest.Cluster{T: t}).WaitUntil(func() error {
		listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", fmt.Sprint("127.0.0.1:", storedBasePort+storedPortCount))
		if err == nil {
			t.Cleanup(func() { _ = listener.Close() })
		}
		return err
	})
}

func TestWriteStoredCluster(t *testing.T) {
	if *storedClusterOutput == "" {
		t.Skip("needs -write-stored-cluster")
	}
	c, ctx := startS3Cluster(t, func(options *localcluster.Options) {
		options.BasePort, options.GatewayCount, options.Peers = storedBasePort, 1, localcluster.GeneratePeers(storedPeerCount)
		options.Settings.Target, options.Settings.Spare = 3, 1
	}), t.Context()
	for _, file := range storedFiles {
		c.uploadToAll(file.Content)
	}
	// A restart moves the records so far from the write-ahead log to tables, so the archive has both.
	c.ApplyToNodes(c.KillNode, "coordinator-0")
	c.ApplyToNodes(c.StartNode, "coordinator-0")
	c.WaitForPeersOnline(storedPeerCount)
	c.deleteFromDisks(c.uploadToAll(storedDeletedFile.Content), 0)
	for _, key := range []string{"1998/café.jpg", "copy.jpg", "removed.jpg"} {
		c.putObject(key, "image/jpeg", storedPhoto.Content)
	}
	mustSucceed(c.clients[0].DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: s3Bucket, Key: new("removed.jpg")}))(t)
	key := new("multipart.bin")
	uploadID := mustSucceed(c.clients[0].CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{
		Bucket: s3Bucket, Key: key, Metadata: map[string]string{"donor": "library"},
	}))(t).UploadId
	part := mustSucceed(c.clients[0].UploadPart(ctx, &s3.UploadPartInput{
		Bucket: s3Bucket, Key: key, UploadId: uploadID, PartNumber: new(int32(1)), Body: bytes.NewReader(storedMultipart.Content),
	}))(t)
	mustSucceed(c.clients[0].CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{
		Bucket: s3Bucket, Key: key, UploadId: uploadID,
		MultipartUpload: &types.CompletedMultipartUpload{Parts: []types.CompletedPart{{ETag: part.ETag, PartNumber: new(int32(1))}}},
	}))(t)
	c.WaitUntil(c.checkStoredHistory)
	directory := c.Options.Directory
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "backup", filepath.Join(directory, storedBackupName))
	c.uploadToAll(storedLateFile.Content)
	c.Stop()

	// The logs and the manifest have this machine's paths, and the reserve files are filler.
	reservePaths := mustSucceed(filepath.Glob(filepath.Join(directory, "nodes", "*", "packs", "reserve")))(t)
	c.ApplyToNodes(os.RemoveAll, append(reservePaths, filepath.Join(directory, "logs"), c.GetManifestPath())...)
	output := mustSucceed(os.OpenFile(*storedClusterOutput, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644))(t)
	archive := zip.NewWriter(output)
	c.Require(archive.AddFS(os.DirFS(directory)))
	c.Require(archive.Close())
	c.Require(output.Close())
}

// checkStoredHistory fails until the root group has recorded that a peer was online.
func (c *testCluster) checkStoredHistory() error {
	page, err := wire.ReadHistoryPage.Call(c.T.Context(), c.Client().GetLeader(wire.RootGroup), &wire.HistoryPageRequest{})
	for _, encoded := range page.GetObservations() {
		if observation := (&wire.Observation{}); proto.Unmarshal(encoded, observation) == nil && len(observation.OnlinePeerIds) > 0 {
			return nil
		}
	}
	return errors.Join(err, errors.New("the history has no online peer"))
}

// TestStoredClustersOpen starts this build on the disks of every release in testdata.
func TestStoredClustersOpen(t *testing.T) {
	t.Parallel()
	paths := mustSucceed(filepath.Glob("testdata/cluster-*.zip"))(t)
	if len(paths) == 0 {
		t.Fatal("testdata has no stored cluster")
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) { checkStoredCluster(t, path) })
	}
}

func checkStoredCluster(t *testing.T, path string) {
	archive, directory := mustSucceed(zip.OpenReader(path))(t), t.TempDir()
	defer archive.Close()
	c := &testCluster{&clustertest.Cluster{T: t, Options: localcluster.Options{Directory: directory, Executable: clustertest.Executable, GatewayCacheBytes: -1, PublicRead: true}}}
	c.Require(os.CopyFS(directory, archive))
	requireStoredHistory(t, filepath.Join(directory, "nodes", "coordinator-0", "groups", "group-0"))
	reserveStoredPorts(t)
	c.Open()
	defer c.Stop()
	defer c.API.Close()
	c.requireStoredContent(c.listStoredKeys())
	c.requireAbsent(storedDeletedFile)
	c.waitUntilReadable(storedLateFile)
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "fsck", "--verify")

	// The gateway serves public reads from the packs alone.
	c.ApplyToNodes(c.KillNode, "gateway-0")
	c.ApplyToNodes(c.StartNode, "gateway-0")
	c.waitForStatusCode(http.StatusOK, "/healthz")
	c.ApplyToNodes(c.KillNode, "coordinator-0")
	c.waitUntilReadable(storedFiles...)

	c.ApplyToNodes(c.StartNode, "coordinator-0")
	c.DestroyNodes(c.ListServers()...)
	c.AcceptLoss(filepath.Join(directory, storedBackupName))
	c.WaitForPeersOnline(storedPeerCount)
	c.waitUntilReadable(append([]clustertest.File{storedPhoto, storedMultipart}, storedFiles...)...)
	var restoredKeys []string
	for object, err := range c.API.ListObjects(t.Context(), client.Name{Bucket: *s3Bucket}) {
		c.Require(err)
		restoredKeys = append(restoredKeys, object.Key)
	}
	c.requireStoredContent(restoredKeys)
	var report operator.RecoveryReport
	if c.RequireOperatorCommand(cliutil.ExitSuccess, &report, "recover", "--finish"); report.RecoveredFiles != 1 {
		c.T.Errorf("recover reported %+v; expected 1 recovered file", report)
	}
	c.requireStoredContent(c.listStoredKeys())
	c.requireAbsent(storedDeletedFile)
	c.waitUntilReadable(storedLateFile, c.UploadOnce(clustertest.MakeContent(100)))
}

// requireStoredHistory reads the database before a coordinator can prune its old observations.
func requireStoredHistory(t *testing.T, path string) {
	db := mustSucceed(pebble.Open(path, &pebble.Options{ReadOnly: true}))(t)
	defer db.Close()
	peerCount, onlineCount := 0, 0
	_, err := catalog.ScanHistory(db, nil, func(observation *wire.Observation) { onlineCount += len(observation.OnlinePeerIds) })
	err = errors.Join(err, catalog.ScanPeers(db, func(_ uint64, spec *wire.PeerSpec) { peerCount += strings.Count(spec.Name, "peer-") }))
	if err != nil || peerCount != storedPeerCount || onlineCount == 0 {
		t.Fatalf("the root group has %d peers and %d observations of an online one (%v); expected %d and some", peerCount, onlineCount, err, storedPeerCount)
	}
}

// listStoredKeys waits until the witnesses have confirmed the catalog.
func (c *testCluster) listStoredKeys() (keys []string) {
	c.T.Helper()
	var page *s3.ListObjectsV2Output
	c.WaitUntil(func() (err error) {
		page, err = clustertest.NewS3Client(c.Manifest().S3, 0).ListObjectsV2(c.T.Context(), &s3.ListObjectsV2Input{Bucket: s3Bucket})
		return err
	})
	for _, entry := range page.Contents {
		keys = append(keys, *entry.Key)
	}
	return keys
}

func (c *testCluster) requireStoredContent(keys []string) {
	c.T.Helper()
	c.waitUntilReadable(storedFiles...)
	c.waitUntilReadable(storedPhoto, storedMultipart)
	endpoint, ctx := clustertest.NewS3Client(c.Manifest().S3, 0), c.T.Context()
	var listing []string
	for _, key := range keys {
		object := mustSucceed(endpoint.GetObject(ctx, &s3.GetObjectInput{Bucket: s3Bucket, Key: &key}))(c.T)
		digest := sha256.Sum256(mustSucceed(io.ReadAll(object.Body))(c.T))
		listing = append(listing, fmt.Sprintf("%s %x multipart=%t %s", key, digest, strings.HasSuffix(*object.ETag, `-1"`),
			cmp.Or(object.Metadata["donor"], *object.ContentType)))
	}
	expected := []string{
		"1998/café.jpg " + storedPhoto.Hash + " multipart=false image/jpeg",
		"copy.jpg " + storedPhoto.Hash + " multipart=false image/jpeg",
		"multipart.bin " + storedMultipart.Hash + " multipart=true library",
	}
	if !slices.Equal(listing, expected) {
		c.T.Fatalf("the bucket has %q; expected %q", listing, expected)
	}
}
