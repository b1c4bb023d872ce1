//go:build unix

package collections

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
)

func TestChangesCommandResumesAndReportsARestore(t *testing.T) {
	c := startCluster(t)
	cursorPath := filepath.Join(t.TempDir(), "cursor")
	command := []string{"changes", "family/album", "--cursor-file", cursorPath, "--from-now"}
	requireChanges := func(expected ...string) {
		t.Helper()
		var actual []string
		for line := range strings.Lines(string(c.RequireCommand(cliutil.ExitSuccess, command...))) {
			actual = append(actual, strings.Join(strings.Fields(line)[2:], " "))
		}
		hashes := strings.NewReplacer("FIRST", computeHash("first"), "SECOND", computeHash("second"))
		if text := hashes.Replace(strings.Join(expected, "\n")); strings.Join(actual, "\n") != text {
			t.Fatalf("the changes are\n%s\nexpected\n%s", strings.Join(actual, "\n"), text)
		}
	}
	const path = "/v1/buckets/family/objects/album/a"
	c.RequireStatus(http.StatusOK, http.MethodPut, path, []byte("first"))
	requireChanges()
	c.RequireStatus(http.StatusOK, http.MethodPut, path, []byte("first"))
	c.RequireStatus(http.StatusOK, http.MethodPut, "/v1/buckets/family/objects/albums", []byte("first"))
	c.RequireStatus(http.StatusOK, http.MethodPut, path, []byte("second"))
	c.RequireStatus(http.StatusOK, http.MethodPut, path, []byte("second"), "Content-Type", "image/png")
	requireChanges("replaced FIRST SECOND family/album/a", "updated SECOND SECOND family/album/a")
	backupPath := c.TakeBackup()
	c.RequireCommand(cliutil.ExitSuccess, "rm", "family/album/a")
	c.RequireCommand(cliutil.ExitSuccess, "undelete", "family/album/a")
	c.RequireCommand(cliutil.ExitSuccess, "takedown", computeHash("second"), "--reason", "test")
	requireChanges("deleted SECOND - family/album/a", "created - SECOND family/album/a", "deleted SECOND - family/album/a")
	requireChanges()
	c.requireText(cliutil.ExitSuccess, []string{"changes", "--json"}, `"key":"albums","kind":"created"`, `"change_count":7`)
	c.requireText(cliutil.ExitFailure, []string{"changes", "family", "--cursor-file", cursorPath}, "another bucket, prefix or cluster")
	c.requireText(cliutil.ExitNotFound, []string{"changes", "absent"}, "absent")
	c.RequireStatus(http.StatusBadRequest, http.MethodGet, "/v1/changes?cursor=AAAA", nil)
	c.RequireStatus(http.StatusBadRequest, http.MethodGet, "/v1/buckets//changes", nil)

	c.DestroyNodes(c.ListServers()...)
	c.AcceptLoss(backupPath)
	// The restored shard reuses the sequence numbers up to the cursor.
	for index := range 4 {
		c.RequireStatus(http.StatusOK, http.MethodPut, path, fmt.Append(nil, index))
	}
	c.requireText(cliutil.ExitFailure, command, "the catalog was restored", "--from-now")
	c.Require(os.Remove(cursorPath))
	requireChanges()
}

func TestFeedFollowsConcurrentWritesThroughARestart(t *testing.T) {
	c, ctx := startCluster(t), t.Context()
	sources := make([]client.Object, 3)
	c.RequireStatus(http.StatusCreated, http.MethodPut, "/v1/buckets/sources", nil)
	for index := range sources {
		c.Require(json.Unmarshal(c.RequireStatus(http.StatusOK, http.MethodPut, fmt.Sprint("/v1/buckets/sources/objects/", index), fmt.Append(nil, index)).Body, &sources[index]))
	}
	outputPath := filepath.Join(t.TempDir(), "output")
	output, err := os.Create(outputPath)
	c.Require(err)
	defer output.Close()
	follower := c.NewCommand("changes", "family", "--follow", "--json")
	follower.Stdout = output
	c.StartCommand(follower)

	// Writes may fail during the restart.
	writeConcurrently := func(seed uint64) *sync.WaitGroup {
		writers := &sync.WaitGroup{}
		for writerIndex := range uint64(4) {
			writers.Go(func() {
				random := rand.New(rand.NewPCG(seed, writerIndex))
				for range 20 {
					name := client.Name{Bucket: "family", Key: fmt.Sprint(random.IntN(10))}
					if random.IntN(4) == 0 {
						_ = c.API.DeleteObject(ctx, name)
					} else {
						_, _ = c.API.CopyObject(ctx, sources[random.IntN(len(sources))], name, client.CopyOptions{Overwrite: true})
					}
				}
			})
		}
		return writers
	}
	writeConcurrently(1).Wait()
	writers := writeConcurrently(2)
	c.ApplyToNodes(c.KillNode, c.ListNodes(localcluster.RoleCoordinator)...)
	c.ApplyToNodes(c.StartNode, c.ListNodes(localcluster.RoleCoordinator)...)
	writers.Wait()
	c.RequireStatus(http.StatusOK, http.MethodPut, "/v1/buckets/family/objects/last", []byte("last"))

	// compareReplay applies changes in order, and compares the result with a listing.
	compareReplay := func(changes []client.Change) error {
		replayed, listed := map[string]client.ChangedVersion{}, map[string]client.ChangedVersion{}
		for _, change := range changes {
			if old, exists := replayed[change.Key]; exists != (change.Old != nil) || exists && old != *change.Old {
				t.Fatalf("the change %+v from %v follows %v", change, change.Old, old)
			}
			if delete(replayed, change.Key); change.New != nil {
				replayed[change.Key] = *change.New
			}
		}
		for object, err := range c.API.ListObjects(ctx, client.Name{Bucket: "family"}) {
			if err != nil {
				return err
			}
			listed[object.Key] = client.ChangedVersion{File: object.File, VersionID: object.VersionID}
		}
		if !maps.Equal(replayed, listed) || len(changes) < 20 {
			return fmt.Errorf("%d changes give %v; expected %v", len(changes), replayed, listed)
		}
		return nil
	}
	c.WaitUntil(func() error {
		text, err := os.ReadFile(outputPath)
		var changes []client.Change
		for line := range strings.Lines(string(text)) {
			changes = append(changes, client.Change{})
			if err := json.Unmarshal([]byte(line), &changes[len(changes)-1]); err != nil {
				return err
			}
		}
		return errors.Join(err, compareReplay(changes))
	})
	c.WaitUntil(func() error {
		var changes []client.Change
		for page, pageCount := (client.ChangePage{HasMore: true}), 0; page.HasMore; pageCount++ {
			body := c.WaitForAnswer(pageCount%2, http.MethodGet, "/v1/buckets/family/changes?limit=3&cursor="+page.Cursor, nil).Body
			page = client.ChangePage{}
			c.Require(json.Unmarshal(body, &page))
			changes = append(changes, page.Changes[:min(len(page.Changes), 3)]...)
		}
		return compareReplay(changes)
	})
}
