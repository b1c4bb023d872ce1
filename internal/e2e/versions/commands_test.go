//go:build unix

package versions

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/operator"
)

func TestUndeleteBringsBackRemovedAlbumAndItsBucket(t *testing.T) {
	c, contents := startCluster(t, nil), map[string][]byte{}
	for _, name := range []string{"family/1970/a.jpg", "family/1970/summer/b%2F+.jpg", "family/1970-old/c.jpg"} {
		contents[name] = makeContent()
		c.RequireStatus(http.StatusOK, http.MethodPut, makePath("objects", name), contents[name], "Content-Type", "image/jpeg", client.ModTimeHeader, "1970-06-01T00:00:00Z")
	}
	original, err := c.API.StatObject(t.Context(), parseName("family/1970/a.jpg"))
	c.Require(err)
	c.requireSummary(3, 0, "rm", "-r", "family")
	c.RequireStatus(http.StatusNoContent, http.MethodDelete, "/v1/buckets/family", nil)
	c.sweepAllReferences()
	c.waitForCounts(3, 3)
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "fsck", "--names")

	c.requireNames([]string{"family/"}, "ls", "--deleted")
	c.requireNames([]string{"family/1970/a.jpg", "family/1970/summer/"}, "ls", "--deleted", "family/1970")
	c.requireNames([]string{"family/1970/a.jpg"}, "ls", "--deleted", "family/1970/a.jpg")
	c.requireNames([]string{"family/1970/a.jpg", "family/1970/summer/b%2F+.jpg"}, "versions", "family/1970")
	c.RequireCommand(cliutil.ExitUsage, "undelete", "family/1970")
	c.requireSummary(2, 0, "undelete", "-r", "--dry-run", "family/1970")
	c.RequireStatus(http.StatusNotFound, http.MethodGet, "/v1/buckets/family", nil)

	undeleteStart := time.Now().Truncate(time.Millisecond)
	c.requireSummary(2, 0, "undelete", "-r", "family/1970")
	undeleteEnd := time.Now()
	c.requireSummary(0, 0, "undelete", "-r", "family/1970")
	c.requireNames([]string{"family/1970-old/c.jpg"}, "ls", "--deleted", "-r")
	c.RequireCommand(cliutil.ExitSuccess, "undelete", "family/1970-old/c.jpg")
	for name, content := range contents {
		c.requireContent(name, content)
	}
	restored, err := c.API.StatObject(t.Context(), original.Name)
	retained := c.requireVersions("family/1970/a.jpg", contents["family/1970/a.jpg"])[0]
	if c.Require(err); retained.Object != original || restored.VersionID <= original.VersionID {
		t.Errorf("%+v was retained as %+v, and restored as %+v", original, retained, restored)
	}
	for field, actual := range map[string]time.Time{"StoredAt": restored.StoredAt, "WrittenAt": restored.WrittenAt} {
		if actual.Before(undeleteStart) || actual.After(undeleteEnd) {
			t.Errorf("the restored object's %s is %v; expected a time during the undelete, from %v to %v", field, actual, undeleteStart, undeleteEnd)
		}
	}
	if restored.WrittenAt, restored.StoredAt, restored.VersionID = original.WrittenAt, original.StoredAt, original.VersionID; restored != original {
		t.Errorf("the restored object is %+v; expected %+v", restored, original)
	}
	for _, arguments := range [][]string{{"undelete"}, {"undelete", "-r"}, {"versions"}, {"ls", "--deleted"}} {
		c.RequireCommand(cliutil.ExitNotFound, append(arguments, "family/1907")...)
	}
}

func TestUndeleteAsOfUndoesBadSync(t *testing.T) {
	c := startCluster(t, nil)
	c.putNewContent("family/overwritten")
	overwritten, deleted, untouched := c.putNewContent("family/overwritten"), c.putNewContent("family/deleted"), c.putNewContent("family/untouched")
	c.putNewContent("family/deleted-earlier")
	c.deleteObject("family/deleted-earlier")
	beforeSync := markTime()
	// An equal write does not make the version younger.
	c.RequireStatus(http.StatusOK, http.MethodPut, makePath("objects", "family/overwritten"), overwritten)
	c.putNewContent("family/overwritten")
	damaged, created := c.putNewContent("family/overwritten"), c.putNewContent("family/created")
	c.deleteObject("family/deleted")

	c.requireSummary(2, 0, "undelete", "-r", "--as-of", beforeSync, "--dry-run", "family")
	c.requireContent("family/overwritten", damaged)
	c.requireSummary(2, 0, "undelete", "-r", "--as-of", beforeSync, "family")
	c.requireSummary(0, 2, "undelete", "-r", "--as-of", beforeSync, "family")
	for name, content := range map[string][]byte{"overwritten": overwritten, "deleted": deleted, "untouched": untouched, "created": created} {
		c.requireContent("family/"+name, content)
	}
	c.requireNames([]string{"family/deleted-earlier"}, "ls", "--deleted", "family")
	c.RequireCommand(cliutil.ExitSuccess, "undelete", "--as-of", beforeSync, "family/untouched")
	c.RequireCommand(cliutil.ExitNotFound, "undelete", "--as-of", beforeSync, "family/created")
	c.RequireCommand(cliutil.ExitNotFound, "undelete", "--as-of", beforeSync, "family/deleted-earlier")

	c.RequireCommand(cliutil.ExitSuccess, "undelete", "family/overwritten")
	c.requireContent("family/overwritten", damaged)
}

func TestOneVersionIsRestoredAndPurgedByID(t *testing.T) {
	c := startCluster(t, nil)
	first, second, third := c.putNewContent("family/key"), c.putNewContent("family/key"), c.putNewContent("family/key")
	versions := c.requireVersions("family/key", second, first)
	c.RequireStatus(http.StatusConflict, http.MethodPut, makePath("undelete", "family/key")+"?overwrite=false", nil)
	c.RequireCommand(cliutil.ExitSuccess, "undelete", "--version", versions[1].VersionID, "family/key")
	c.RequireCommand(cliutil.ExitSuccess, "rm", "--purge", "--version", versions[0].VersionID, "--dry-run", "family/key")
	c.RequireCommand(cliutil.ExitSuccess, "rm", "--purge", "--dry-run", "family/key")
	c.RequireCommand(cliutil.ExitSuccess, "rm", "--dry-run", computeHash(second))
	c.RequireCommand(cliutil.ExitConflict, "rm", "--dry-run", computeHash(first))
	for _, arguments := range [][]string{
		{"rm", "--version", versions[0].VersionID}, {"rm", "--purge", "--version="}, {"undelete", "--version="}, {"undelete", "--as-of="},
	} {
		c.RequireCommand(cliutil.ExitUsage, append(arguments, "family/key")...)
	}
	for _, query := range []string{"purge=", "purge=true&version=", "version=" + versions[0].VersionID} {
		c.RequireStatus(http.StatusBadRequest, http.MethodDelete, makePath("objects", "family/key")+"?"+query, nil)
	}
	c.requireVersions("family/key", third, second, first)

	c.RequireCommand(cliutil.ExitSuccess, "rm", "--purge", "--version", versions[0].VersionID, "family/key")
	c.RequireCommand(cliutil.ExitNotFound, "undelete", "--version", versions[0].VersionID, "family/key")
	c.RequireStatus(http.StatusNotFound, http.MethodGet, makeFilePath(second), nil)
	c.requireVersions("family/key", third, first)
	c.requireContent("family/key", first)
}

// The counts exceed a page of a listing, and the versions that one command purges.
func TestManyVersionsAreListedRestoredAndPurged(t *testing.T) {
	const keyCount, overwriteCount = 1010, 270
	c, ctx := startCluster(t, nil), t.Context()
	archive, err := client.New(client.Options{Gateways: c.Manifest().Gateways, Token: c.Manifest().Token})
	c.Require(err)
	defer archive.Close()
	c.putNewContent("family/source")
	source, err := archive.StatObject(ctx, parseName("family/source"))
	c.Require(err)
	var copies errgroup.Group
	copies.SetLimit(32)
	for index := range keyCount {
		copies.Go(func() error {
			_, err := archive.CopyObject(ctx, source, parseName(fmt.Sprint("family/album/", index)), client.CopyOptions{})
			return err
		})
	}
	c.Require(copies.Wait())
	for index := range overwriteCount {
		source.ContentType = fmt.Sprint("image/", index)
		_, err := archive.UpdateObject(ctx, source)
		c.Require(err)
	}
	count, previousID := 0, "g"
	for version, err := range archive.ListVersions(ctx, "family", client.VersionListOptions{Limit: 7}) {
		if c.Require(err); version.VersionID >= previousID {
			t.Fatalf("version %s follows %s", version.VersionID, previousID)
		}
		count, previousID = count+1, version.VersionID
	}
	if count != overwriteCount {
		t.Fatalf("the listing has %d versions; expected %d", count, overwriteCount)
	}
	c.requireSummary(keyCount, 0, "rm", "-r", "family/album")
	c.requireSummary(keyCount, 0, "undelete", "-r", "family/album")
	c.RequireCommand(cliutil.ExitUsage, "rm", "--purge", "family/album")
	c.requireSummary(keyCount+1, 0, "rm", "-r", "--purge", "family")
	c.waitForCounts(0, 0)
}

func TestFsckNamesVersionOfUnreachableFile(t *testing.T) {
	c := startCluster(t, nil)
	content := c.putNewContent("family/key")
	c.deleteObject("family/key")
	expected := "retained version " + c.requireVersions("family/key", content)[0].VersionID + " of family/key"
	c.ApplyToNodes(c.KillNode, c.ListNodes("peer")...)
	c.WaitForPeersOnline(0)
	var report operator.CheckReport
	c.RequireOperatorCommand(cliutil.ExitUnreadable, &report, "fsck", "--names")
	if len(report.Findings) != 1 || !slices.Equal(report.Findings[0].Names, []string{expected}) {
		t.Errorf("the findings are %+v; expected one for the %s", report.Findings, expected)
	}
}
