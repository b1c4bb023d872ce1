//go:build unix

package upgrade

import (
	"archive/zip"
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	storedPeerCount = 4
	storedBucket    = "archive"
	// These are beside the cluster's own files.
	backupName          = "catalog.backup"
	credentialName      = "bucket-credential.json"
	earlierDisksName    = "earlier-disks"
	fixturePortCount    = 16
	killedFixtureName   = "v3-killed"
	restoredFixtureName = "v3-restored"
)

var writtenFixture = flag.String("write-stored-cluster", "", "key of fixtures whose file TestWriteStoredCluster creates with -old-executable")

// ending is what happened to a stored cluster after its backup and its later changes.
type ending int

const (
	endingStopped ending = iota
	// endingKilled also keeps the coordinators' disks from before the later changes.
	endingKilled
	// endingRestored is a restore of the backup, and endingRecovered adds recover.
	endingRestored
	endingRecovered
)

// fixture describes testdata/cluster-NAME.zip.
type fixture struct {
	catalogVersion uint32
	ending         ending
	// serverCount is the number of coordinators, and of gateways.
	serverCount int
	// Servers are identified by address, so a stored cluster keeps its ports. No other test's cluster uses these.
	basePort int
	// portMutex is held by the test that uses the ports.
	portMutex sync.Mutex
}

var fixtures = map[string]*fixture{
	"v1":                {catalogVersion: 1, ending: endingStopped, serverCount: 1, basePort: 9631},
	"v1-restored":       {catalogVersion: 1, ending: endingRecovered, serverCount: 1, basePort: 9651},
	"v2-restored":       {catalogVersion: 2, ending: endingRecovered, serverCount: 1, basePort: 9671},
	killedFixtureName:   {catalogVersion: 3, ending: endingKilled, serverCount: 3, basePort: 9691},
	"v3-recovering":     {catalogVersion: 3, ending: endingRestored, serverCount: 1, basePort: 9711},
	restoredFixtureName: {catalogVersion: 3, ending: endingRecovered, serverCount: 3, basePort: 9731},
	"v4-killed":         {catalogVersion: 4, ending: endingKilled, serverCount: 3, basePort: 9751},
	"v4-restored":       {catalogVersion: 4, ending: endingRecovered, serverCount: 1, basePort: 9771},
	"v5-killed":         {catalogVersion: 5, ending: endingKilled, serverCount: 3, basePort: 9791},
	"v5-recovering":     {catalogVersion: 5, ending: endingRestored, serverCount: 1, basePort: 9811},
	"v5-restored":       {catalogVersion: 5, ending: endingRecovered, serverCount: 1, basePort: 9831},
}

// makeStoredFile returns the same content in every release.
func makeStoredFile(label string, size int) clustertest.File {
	content := make([]byte, size)
	_, _ = rand.NewChaCha8(sha256.Sum256([]byte(label))).Read(content)
	return clustertest.File{Content: content, Hash: fmt.Sprintf("%x", sha256.Sum256(content))}
}

var (
	storedFiles = []clustertest.File{makeStoredFile("empty", 0), makeStoredFile("small", 100)}
	// Only the fixture v1 has storedLargeFile.
	storedLargeFile              = makeStoredFile("two chunks", 65537)
	storedDeletedFile            = makeStoredFile("deleted", 200)
	storedPhoto, storedMultipart = makeStoredFile("photo", 2000), makeStoredFile("multipart", 3000)
	// The backup lacks storedLateFile.
	storedLateFile = makeStoredFile("late", 300)
	storedCopyName = client.Name{Bucket: storedBucket, Key: "copy.jpg"}
)

// openFixture extracts a stored cluster, and starts no node.
func openFixture(t *testing.T, name string) testCluster {
	t.Parallel()
	f := fixtures[name]
	f.portMutex.Lock()
	t.Cleanup(f.portMutex.Unlock)
	// The last port excludes other processes. The cluster's own are free whenever its nodes are stopped.
	(&clustertest.Cluster{T: t}).WaitUntil(func() error {
		listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", fmt.Sprint("127.0.0.1:", f.basePort+fixturePortCount-1))
		if err == nil {
			t.Cleanup(func() { _ = listener.Close() })
		}
		return err
	})
	archive, directory := mustSucceed(zip.OpenReader(getFixturePath(name)))(t), t.TempDir()
	defer archive.Close()
	testutil.RequireNoError(t, os.CopyFS(directory, archive))
	return openCluster(t, directory, true)
}

func getFixturePath(name string) string { return "testdata/cluster-" + name + ".zip" }

func (c testCluster) getPath(name string) string { return filepath.Join(c.Options.Directory, name) }

// readBucketToken returns the token of a credential that the earlier release limited to storedBucket.
func (c testCluster) readBucketToken() string {
	var credential struct{ Token string }
	c.Require(json.Unmarshal(mustSucceed(os.ReadFile(c.getPath(credentialName)))(c.T), &credential))
	return credential.Token
}

func TestWriteStoredCluster(t *testing.T) {
	f := fixtures[*writtenFixture]
	if f == nil {
		t.Skip("needs -write-stored-cluster")
	}
	c := startOldCluster(t, fmt.Sprint("--base-port=", f.basePort), fmt.Sprint("--coordinators=", f.serverCount), fmt.Sprint("--gateways=", f.serverCount),
		fmt.Sprint("--peers=", storedPeerCount), "--shards=2", "--target=3", "--spare=1")
	c.writeStoredContent()
	if f.catalogVersion >= wire.CatalogVersion2 {
		mustSucceed(c.API.SetBucketSettings(t.Context(), storedBucket, client.BucketSettings{PublicRead: true}))(t)
		c.Require(os.WriteFile(c.getPath(credentialName), mustSucceed(c.runOldCommand("credentials", "create", "limited", "--bucket", storedBucket))(t), 0o600))
	}
	if f.catalogVersion >= wire.CatalogVersion5 {
		c.writeStoredNames()
	}
	c.WaitUntil(c.checkUptimeHistory)
	mustSucceed(c.runOldCommand("backup", c.getPath(backupName)))(t)
	// A restart moves the records so far from the write-ahead log to tables, so the archive has both.
	c.ApplyToNodes(c.KillNode, c.listCoordinators()...)
	if f.ending == endingKilled {
		for _, name := range c.listCoordinators() {
			c.Require(os.CopyFS(filepath.Join(c.getPath(earlierDisksName), name), os.DirFS(c.GetNode(name).DataDirectory)))
		}
	}
	c.ApplyToNodes(c.StartNode, c.listCoordinators()...)
	c.waitForService()
	c.requireContent("/v1/files/"+storedDeletedFile.Hash, nil)
	c.Upload(storedLateFile.Content)
	switch f.ending {
	case endingStopped:
	case endingKilled:
		c.ApplyToNodes(c.KillNode, c.listAllNodes()...)
	case endingRestored, endingRecovered:
		c.restoreWithOldRelease(f)
	}
	c.Stop()
	c.writeArchive(getFixturePath(*writtenFixture))
}

func (c testCluster) writeStoredContent() {
	t, ctx := c.T, c.T.Context()
	for _, file := range storedFiles {
		c.Upload(file.Content)
	}
	deleted := c.Upload(storedDeletedFile.Content)
	c.Require(c.API.Delete(ctx, deleted.Hash))
	c.WaitForDiskCopies(deleted, 0)
	c.Require(c.API.CreateBucket(ctx, storedBucket))
	for _, key := range []string{"1998/café.jpg", storedCopyName.Key, "removed.jpg"} {
		c.putObject(client.Name{Bucket: storedBucket, Key: key}, storedPhoto.Content)
	}
	c.Require(c.API.DeleteObject(ctx, client.Name{Bucket: storedBucket, Key: "removed.jpg"}))
	endpoint, bucket, key := c.NewS3Client(0), new(storedBucket), new("multipart.bin")
	uploadID := mustSucceed(endpoint.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{
		Bucket: bucket, Key: key, Metadata: map[string]string{"donor": "library"},
	}))(t).UploadId
	part := mustSucceed(endpoint.UploadPart(ctx, &s3.UploadPartInput{
		Bucket: bucket, Key: key, UploadId: uploadID, PartNumber: new(int32(1)), Body: bytes.NewReader(storedMultipart.Content),
	}))(t)
	mustSucceed(endpoint.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{
		Bucket: bucket, Key: key, UploadId: uploadID,
		MultipartUpload: &types.CompletedMultipartUpload{Parts: []types.CompletedPart{{ETag: part.ETag, PartNumber: new(int32(1))}}},
	}))(t)
}

// restoreWithOldRelease undoes the closing of the bucket, unless that release's restore closes it again.
func (c testCluster) restoreWithOldRelease(f *fixture) {
	if f.catalogVersion >= wire.CatalogVersion2 {
		mustSucceed(c.API.SetBucketSettings(c.T.Context(), storedBucket, client.BucketSettings{}))(c.T)
	}
	c.DestroyNodes(c.listCoordinators()...)
	restore, recovery := []string{"restore", c.getPath(backupName)}, []string{"recover"}
	hasLogStores := f.catalogVersion >= wire.CatalogVersion4
	if hasLogStores {
		c.DestroyNodes(c.listGateways()...)
		restore, recovery = append(restore, "--accept-loss"), append(recovery, "--finish")
	}
	mustSucceed(c.runOldCommand(restore...))(c.T)
	if hasLogStores {
		mustSucceed(c.runOldCommand("credentials", "resume", "--all"))(c.T)
	}
	c.waitForService()
	if f.ending == endingRecovered {
		mustSucceed(c.runOldCommand(recovery...))(c.T)
		c.requireFiles(storedLateFile)
		c.requireContent("/v1/files/"+storedDeletedFile.Hash, nil)
	}
}

func (c testCluster) writeArchive(path string) {
	// The logs and the manifest have this machine's paths, and the reserve files are filler.
	reservePaths := mustSucceed(filepath.Glob(c.getPath("nodes/*/packs/reserve")))(c.T)
	c.ApplyToNodes(os.RemoveAll, append(reservePaths, c.getPath("logs"), c.GetManifestPath())...)
	output := mustSucceed(os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644))(c.T)
	archive := zip.NewWriter(output)
	c.Require(errors.Join(archive.AddFS(os.DirFS(c.Options.Directory)), archive.Close(), output.Close()))
}

// checkUptimeHistory fails until the root group has recorded that a peer was online.
func (c testCluster) checkUptimeHistory() error {
	page, err := wire.ReadHistoryPage.Call(c.T.Context(), c.Client().GetLeader(wire.RootGroup), &wire.HistoryPageRequest{})
	for _, encoded := range page.GetObservations() {
		if observation := (&wire.Observation{}); proto.Unmarshal(encoded, observation) == nil && len(observation.OnlinePeerIds) > 0 {
			return nil
		}
	}
	return errors.Join(err, errors.New("the history has no online peer"))
}
