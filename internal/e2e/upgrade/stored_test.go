//go:build unix

package upgrade

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/operator"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
	"github.com/selwyn-commons/holdfast/internal/coordinator/consensus/consensuspb"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// The first bytes of a replica's keys, from internal/coordinator/consensus/README.md.
const (
	versionKey = 0x01
	appliedKey = 0x03
	logPrefix  = 0x05
)

// TestStoredClustersOpen starts this build on the disks of every release.
func TestStoredClustersOpen(t *testing.T) {
	t.Parallel()
	for name, f := range fixtures {
		t.Run(name, func(t *testing.T) {
			c := openFixture(t, name)
			c.requireUptimeHistory()
			if f.ending == endingKilled && !c.hasUnappliedEntry() {
				t.Fatal("no shard has an entry that all of its replicas have yet to apply")
			}
			c.upgradeNodes(c.listAllNodes()...)
			// The releases with log stores have resumed the credentials before the cluster was stored.
			if f.ending == endingRestored && f.catalogVersion < wire.CatalogVersion4 {
				c.RequireStatus(http.StatusUnauthorized, http.MethodGet, "/v1/buckets", nil)
				c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "credentials", "resume", "--all")
			}
			c.waitForService()
			c.requireBackedUpContent()
			if name == "v1" {
				c.requireFiles(storedLargeFile)
			}
			if f.ending == endingRestored {
				c.requireRecovery()
			}
			c.requireFiles(storedLateFile)
			c.requireContent("/v1/files/"+storedDeletedFile.Hash, nil)
			if f.catalogVersion >= wire.CatalogVersion2 {
				c.requirePublicRead(f)
				c.requireNoPurgeRight(c.readBucketToken())
			}
			c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "fsck", "--verify", "--names")
			c.requireRetention()
			if f.catalogVersion >= wire.CatalogVersion5 {
				c.requireStoredNames(f.ending >= endingRestored)
			}
			if f.catalogVersion >= wire.CatalogVersion4 {
				c.WaitUntil(c.checkCatalogVersion)
			}
			c.requireFiles(c.Upload(clustertest.MakeContent(100)))
			// The peers find these files in the earlier release's packs.
			c.ApplyToNodes(c.KillNode, c.listCoordinators()...)
			c.requireFiles(storedFiles...)
		})
	}
}

func TestStoredBackupsRestore(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"v1", "v2-restored", "v3-recovering", "v4-restored", "v5-killed"} {
		t.Run(name, func(t *testing.T) {
			c := openFixture(t, name)
			c.ApplyToNodes(c.WipeNode, c.ListServers()...)
			c.upgradeNodes(c.listAllNodes()...)
			c.AcceptLoss(c.getPath(backupName))
			c.waitForService()
			c.requireBackedUpContent()
			c.requireRecovery()
			c.requireContent("/v1/files/"+storedDeletedFile.Hash, nil)
			c.requireFiles(storedLateFile, c.Upload(clustertest.MakeContent(100)))
			c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "fsck", "--verify", "--names")
			if fixtures[name].catalogVersion >= wire.CatalogVersion5 {
				c.requireStoredNames(true)
			}
		})
	}
}

// readReplica passes the database of a stopped coordinator's replica to read.
func (c testCluster) readReplica(name string, groupID uint32, read func(*pebble.DB)) {
	db := mustSucceed(pebble.Open(filepath.Join(c.GetNode(name).DataDirectory, "groups", fmt.Sprint("group-", groupID)), &pebble.Options{ReadOnly: true}))(c.T)
	defer db.Close()
	read(db)
}

// readValue returns nil for an absent key.
func (c testCluster) readValue(db *pebble.DB, key ...byte) []byte {
	value, closer, err := db.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	}
	c.Require(err)
	defer closer.Close()
	return slices.Clone(value)
}

func (c testCluster) hasUnappliedEntry() bool {
	return slices.ContainsFunc([]uint32{0, 1}, func(shard uint32) bool {
		var appliedIndex, lastIndex uint64
		for _, name := range c.listCoordinators() {
			c.readReplica(name, wire.GetShardGroup(shard), func(db *pebble.DB) {
				state := &consensuspb.AppliedState{}
				c.Require(proto.Unmarshal(c.readValue(db, appliedKey), state))
				index := state.Entry.Index
				for appliedIndex = max(appliedIndex, index); c.readValue(db, binary.BigEndian.AppendUint64([]byte{logPrefix}, index+1)...) != nil; {
					index++
				}
				lastIndex = max(lastIndex, index)
			})
		}
		return lastIndex > appliedIndex
	})
}

// requireUptimeHistory reads the database before a coordinator can prune its old observations.
func (c testCluster) requireUptimeHistory() {
	c.readReplica("coordinator-0", wire.RootGroup, func(db *pebble.DB) {
		peerCount, onlineCount := 0, 0
		_, err := catalog.ScanHistory(db, nil, func(observation *wire.Observation) { onlineCount += len(observation.OnlinePeerIds) })
		err = errors.Join(err, catalog.ScanPeers(db, func(_ uint64, spec *wire.PeerSpec) { peerCount += strings.Count(spec.Name, "peer-") }))
		if err != nil || peerCount != storedPeerCount || onlineCount == 0 {
			c.T.Fatalf("the root group has %d peers and %d observations of an online one (%v); expected %d and some", peerCount, onlineCount, err, storedPeerCount)
		}
	})
}

// requireBackedUpContent reads every file and object that precedes the backup.
func (c testCluster) requireBackedUpContent() {
	c.T.Helper()
	c.requireFiles(append([]clustertest.File{storedPhoto, storedMultipart}, storedFiles...)...)
	endpoint, ctx := c.NewS3Client(0), c.T.Context()
	var page *s3.ListObjectsV2Output
	c.WaitUntil(func() (err error) {
		page, err = endpoint.ListObjectsV2(ctx, &s3.ListObjectsV2Input{Bucket: new(storedBucket)})
		return err
	})
	var listing []string
	for _, entry := range page.Contents {
		object := mustSucceed(endpoint.GetObject(ctx, &s3.GetObjectInput{Bucket: new(storedBucket), Key: entry.Key}))(c.T)
		digest := sha256.Sum256(mustSucceed(io.ReadAll(object.Body))(c.T))
		listing = append(listing, fmt.Sprintf("%s %x multipart=%t %s", *entry.Key, digest, strings.HasSuffix(*object.ETag, `-1"`),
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

// requireRecovery requires an accepted loss that includes storedLateFile, and ends it.
func (c testCluster) requireRecovery() {
	c.T.Helper()
	unknownPath := "/v1/files/" + makeStoredFile("unknown", 10).Hash
	if response := mustSucceed(c.SendRequest(0, http.MethodGet, unknownPath, nil))(c.T); response.StatusCode != http.StatusServiceUnavailable {
		c.T.Fatalf("an unknown hash has status %d before recover; expected 503", response.StatusCode)
	}
	var report operator.RecoveryReport
	if c.RequireOperatorCommand(cliutil.ExitSuccess, &report, "recover", "--finish"); report.RecoveredFiles != 1 {
		c.T.Errorf("recover reported %+v; expected 1 recovered file", report)
	}
	c.requireContent(unknownPath, nil)
}

// requirePublicRead requires that the bucket is still public unless a rollback is on record.
func (c testCluster) requirePublicRead(f *fixture) {
	c.T.Helper()
	if f.ending >= endingRestored {
		c.RequireStatus(http.StatusUnauthorized, http.MethodGet, getObjectPath(storedCopyName), nil, "Authorization", "")
		if f.catalogVersion == wire.CatalogVersion2 { // Its restore left the bucket public.
			c.waitForLog("buckets=["+storedBucket+"]", c.listCoordinators()...)
		}
		mustSucceed(c.API.SetBucketSettings(c.T.Context(), storedBucket, client.BucketSettings{PublicRead: true}))(c.T)
	}
	// No later leader closes it.
	c.upgradeNodes(c.listCoordinators()...)
	c.waitForService()
	c.putObject(storedCopyName, storedPhoto.Content)
	c.RequireStatus(http.StatusOK, http.MethodGet, getObjectPath(storedCopyName), nil, "Authorization", "")
	if buckets := mustSucceed(c.API.ListBuckets(c.T.Context()))(c.T); !buckets[0].PublicRead {
		c.T.Fatalf("the buckets are %+v after a restart; expected a public one", buckets)
	}
}

func (c testCluster) requireNoPurgeRight(token string) {
	c.T.Helper()
	limited := mustSucceed(client.New(client.Options{Gateways: c.Manifest().Gateways, Token: token}))(c.T)
	defer limited.Close()
	if err := limited.PurgeObject(c.T.Context(), storedCopyName); !errors.Is(err, client.ErrDenied) {
		c.T.Fatalf("a purge with a limited credential of the earlier release returned %v; expected %v", err, client.ErrDenied)
	}
	mustSucceed(limited.StatObject(c.T.Context(), storedCopyName))(c.T)
}

// requireRetention deletes, undeletes and purges an object of the earlier release, with that release's first credential.
func (c testCluster) requireRetention() {
	c.T.Helper()
	ctx, name := c.T.Context(), client.Name{Bucket: storedBucket, Key: "multipart.bin"}
	c.Require(c.API.DeleteObject(ctx, name))
	c.requireContent(getObjectPath(name), nil)
	mustSucceed(c.API.Undelete(ctx, name, client.UndeleteOptions{}))(c.T)
	c.requireContent(getObjectPath(name), storedMultipart.Content)
	c.Require(c.API.PurgeObject(ctx, name))
	if _, err := c.API.Undelete(ctx, name, client.UndeleteOptions{}); !errors.Is(err, client.ErrNotFound) {
		c.T.Fatalf("undelete after a purge returned %v; expected %v", err, client.ErrNotFound)
	}
}

// checkCatalogVersion fails until every group has this program's catalog version.
func (c testCluster) checkCatalogVersion() error {
	directory, err := wire.ReadDirectory.Call(c.T.Context(), c.Client().GetLeader(wire.RootGroup), &wire.Empty{})
	if err == nil && !directory.HasCatalogVersion(wire.CurrentCatalogVersion) {
		return fmt.Errorf("the catalog has version %d; expected %d", directory.GetCatalogVersion(), wire.CurrentCatalogVersion)
	}
	return err
}
