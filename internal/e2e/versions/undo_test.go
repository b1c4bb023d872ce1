//go:build unix

package versions

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/transfer"
)

func (c testCluster) setQuota(bucket string, quotaBytes int) {
	c.T.Helper()
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "settings", "quota", "--bucket", bucket, fmt.Sprint(quotaBytes, "B"))
}

func (c testCluster) readUsedBytes(bucket string) int64 {
	c.T.Helper()
	var usage struct {
		TotalBytes int64 `json:"total_bytes"`
	}
	c.Require(json.Unmarshal(c.RequireStatus(http.StatusOK, http.MethodGet, "/v1/buckets/"+bucket+"/usage", nil).Body, &usage))
	return usage.TotalBytes
}

func (c testCluster) requireUsage(bucket string, expectedBytes int64) {
	c.T.Helper()
	if usedBytes := c.readUsedBytes(bucket); usedBytes != expectedBytes {
		c.T.Fatalf("bucket %s has %d bytes; expected %d", bucket, usedBytes, expectedBytes)
	}
}

func TestDeletesAndMovesAreUndoneInFullBucket(t *testing.T) {
	c, contents := startCluster(t, nil), map[string][]byte{}
	for _, name := range []string{"family/1998/a", "family/1998/b", "family/1999/a", "family/1999/b"} {
		contents[name] = c.putNewContent(name)
	}
	c.setQuota("family", 4000)
	asOf := markTime()
	requireContents := func() {
		t.Helper()
		for name, content := range contents {
			c.requireContent(name, content)
		}
		c.requireUsage("family", 4000)
	}
	c.requireSummary(4, 0, "rm", "-r", "family")
	c.requireSummary(4, 0, "undelete", "-r", "family")
	requireContents()

	c.requireSummary(2, 0, "mv", "-r", "--overwrite", "family/1999", "family/1998")
	c.requireSummary(4, 0, "undelete", "-r", "--as-of", asOf, "family")
	requireContents()

	// The steps after a stolen token: delete what it added, and then return to the time before.
	c.requireSummary(2, 0, "mv", "-r", "family/1999", "family/first")
	c.requireSummary(2, 0, "mv", "-r", "family/first", "family/second")
	c.requireSummary(2, 0, "rm", "-r", "family/second")
	c.requireSummary(2, 2, "undelete", "-r", "--as-of", asOf, "family")
	requireContents()
}

// undoMoveOfDeletedKey restores family/inbox after it was moved onto family/album, which was then deleted. The bucket is
// full throughout. It returns the moved content.
func (c testCluster) undoMoveOfDeletedKey() []byte {
	c.T.Helper()
	c.putNewContent("family/album")
	content := c.putNewContent("family/inbox")
	c.setQuota("family", 2000)
	asOf := markTime()
	c.RequireCommand(cliutil.ExitSuccess, "mv", "--overwrite", "family/inbox", "family/album")
	c.deleteObject("family/album")
	c.RequireCommand(cliutil.ExitSuccess, "undelete", "--as-of", asOf, "family/inbox")
	return content
}

func TestPurgeOfUndoneMoveKeepsVersionOfItsDestination(t *testing.T) {
	c := startCluster(t, nil)
	content := c.undoMoveOfDeletedKey()
	c.RequireCommand(cliutil.ExitSuccess, "rm", "--purge", "family/inbox")
	c.requireUsage("family", 2000)
	c.requireSummary(1, 0, "undelete", "-r", "family")
	c.requireContent("family/album", content)
}

func TestDestinationOfUndoneMoveIsRestoredInFullBucket(t *testing.T) {
	c := startCluster(t, nil)
	content := c.undoMoveOfDeletedKey()
	c.requireSummary(1, 0, "undelete", "-r", "family")
	c.requireContent("family/album", content)
	c.requireSummary(0, 0, "undelete", "-r", "family")
	c.requireUsage("family", 2000)
}

func TestPurgeUnlistsDestinationOfUndoneMove(t *testing.T) {
	c := startCluster(t, nil)
	c.undoMoveOfDeletedKey()
	c.RequireCommand(cliutil.ExitSuccess, "rm", "--purge", "family/album")
	c.requireSummary(0, 0, "undelete", "-r", "family")
}

func TestUndeleteAsOfNamesPurgedKeyOfDeletedBucket(t *testing.T) {
	c := startCluster(t, nil)
	kept := c.putNewContent("family/kept")
	c.putNewContent("family/purged")
	asOf := markTime()
	c.RequireCommand(cliutil.ExitSuccess, "rm", "--purge", "family/purged")
	c.deleteObject("family/kept")
	c.Require(c.API.DeleteBucket(t.Context(), "family"))
	c.RequireCommand(cliutil.ExitNotFound, "undelete", "-r", "--as-of", asOf, "--dry-run", "family")
	c.RequireCommand(cliutil.ExitNotFound, "undelete", "-r", "--as-of", asOf, "family")
	c.requireContent("family/kept", kept)
}

func TestUndeleteAsOfNamesKeysThatItCannotRestore(t *testing.T) {
	c := startCluster(t, nil)
	moved := c.putNewContent("family/moved")
	c.putNewContent("family/purged")
	lost := c.putNewContent("family/moved-and-purged")
	c.putNewContent("family/purged-after-move")
	asOf := markTime()
	for _, key := range []string{"moved", "moved-and-purged", "purged-after-move"} {
		c.RequireCommand(cliutil.ExitSuccess, "mv", "family/"+key, "family/new/"+key)
	}
	for _, key := range []string{"purged", "new/moved-and-purged", "purged-after-move"} {
		c.RequireCommand(cliutil.ExitSuccess, "rm", "--purge", "family/"+key)
	}
	c.RequireStatus(http.StatusNotFound, http.MethodGet, makeFilePath(lost), nil)
	c.requireSummary(0, 0, "undelete", "-r", "family")

	var summary transfer.Summary
	c.Require(json.Unmarshal(c.RequireCommand(cliutil.ExitNotFound, "undelete", "-r", "--as-of", asOf, "--json", "family"), &summary))
	var failed []string
	for _, problem := range summary.Failed {
		failed = append(failed, problem.Path)
	}
	if expected := []string{"family/moved-and-purged", "family/purged", "family/purged-after-move"}; !slices.Equal(failed, expected) {
		t.Errorf("the keys %q have failed; expected %q", failed, expected)
	}
	c.requireContent("family/moved", moved)

	log, err := os.ReadFile(c.GetNode("gateway-0").LogFile)
	const record = "msg=audit action=move bucket=family key=moved destination_bucket=family destination_key=new/moved confirmed=true"
	if c.Require(err); !strings.Contains(string(log), record) {
		t.Errorf("the audit log lacks %q", record)
	}
}

func TestUndeletesUnderShortenedRetentionStayWithinQuota(t *testing.T) {
	c := startCluster(t, nil)
	first, second := c.putNewContent("family/photo"), c.putNewContent("family/photo")
	c.setQuota("family", 2000)
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "settings", "retention", "0s")
	for range 4 {
		c.RequireCommand(cliutil.ExitSuccess, "undelete", "family/photo")
		c.requireUsage("family", 2000)
	}
	// The undeletes have consumed nothing, so this delete ends no content before its time.
	c.deleteObject("family/photo")
	c.requireVersions("family/photo", first, second, first, second, first)
}

func TestConcurrentMovesOfOneSourceStayWithinQuota(t *testing.T) {
	c := startCluster(t, nil)
	c.putNewContent("family/source")
	c.setQuota("family", 1000)
	var moves errgroup.Group
	for index := range 8 {
		moves.Go(func() error {
			_, err := c.SendRequest(0, http.MethodPut, makePath("objects", fmt.Sprint("family/", index))+"?move_from=family/source", nil)
			return err
		})
	}
	c.Require(moves.Wait())
	c.requireUsage("family", 1000)
}

func TestRerunOfInterruptedMoveKeepsLookAlikesApart(t *testing.T) {
	c, contents := startCluster(t, nil), map[string][]byte{}
	keys := []string{"e\u0301te\u0301/photo", "\u00e9t\u00e9/photo"}
	for _, key := range keys {
		contents[key] = c.putNewContent("family/in/" + key)
	}
	// The first run ends after its first move.
	batch := transfer.NewBatch(c.API, transfer.Options{Log: &strings.Builder{}})
	defer batch.Close()
	key, err := batch.NewKeyChooser(t.Context(), parseName("family/in/"), parseName("family/out/"), true)("in/" + keys[0])
	c.Require(err)
	source, err := c.API.StatObject(t.Context(), parseName("family/in/"+keys[0]))
	c.Require(err)
	_, err = c.API.MoveObject(t.Context(), source, parseName("family/"+key), client.CopyOptions{})
	c.Require(err)

	c.requireSummary(1, 0, "mv", "-r", "--overwrite", "family/in", "family/out")
	for key, content := range contents {
		c.requireContent("family/out/"+key, content)
	}
}

func TestLookAlikeDirectoriesMoveInFullBucket(t *testing.T) {
	c, contents := startCluster(t, nil), map[string][]byte{}
	for _, key := range []string{"a", "cafe\u0301/b", "caf\u00e9/c"} {
		contents[key] = c.putNewContent("family/in/" + key)
	}
	c.setQuota("family", 3500)
	c.RequireCommand(cliutil.ExitSuccess, "mv", "-r", "--dry-run", "family/in/", "family/out/")
	c.requireSummary(3, 0, "mv", "-r", "family/in/", "family/out/")
	for key, content := range contents {
		c.requireContent("family/out/"+key, content)
	}
	c.RequireCommand(cliutil.ExitNotFound, "ls", "family/in/")
}

func TestLookAlikeKeysStayTogetherUntilTheirCopiesFit(t *testing.T) {
	c, contents := startCluster(t, nil), map[string][]byte{}
	lookAlikes := []string{"cafe\u0301/photo", "caf\u00e9/photo"}
	for _, key := range append([]string{"a", "z"}, lookAlikes...) {
		contents[key] = c.putNewContent("family/in/" + key)
	}
	// One of the two copies fits.
	c.setQuota("family", 5500)
	c.RequireCommand(cliutil.ExitConflict, "mv", "-r", "--dry-run", "family/in/", "family/out/")
	for range 2 {
		c.RequireCommand(cliutil.ExitConflict, "mv", "-r", "--overwrite", "family/in/", "family/out/")
		for _, key := range lookAlikes {
			c.requireContent("family/in/"+key, contents[key])
		}
		c.requireContent("family/out/z", contents["z"])
	}
	c.setQuota("family", 6500)
	c.requireSummary(2, 0, "mv", "-r", "--overwrite", "family/in/", "family/out/")
	for key, content := range contents {
		c.requireContent("family/out/"+key, content)
	}
	c.RequireCommand(cliutil.ExitNotFound, "ls", "family/in/")
}

func TestLookAlikeKeysMoveInFullBucket(t *testing.T) {
	c, contents := startCluster(t, nil), map[string][]byte{}
	for _, key := range []string{"cafe\u0301", "caf\u00e9"} {
		contents[key] = c.putNewContent("family/in/" + key)
	}
	c.setQuota("family", 2500)
	var symptom error
	directory, result := "family/out/", c.RunCommand("mv", "-r", "family/in/", "family/out/")
	if result.ExitCode == cliutil.ExitConflict {
		directory, symptom = "family/in/", errors.New("both keys stay in the source")
	}
	for key, content := range contents {
		c.requireContent(directory+key, content)
	}
	testutil.ExpectFailure(t, "mv -r needs room in the quota for keys that differ only in Unicode normalization", symptom)
}

// mv -r copies each of these keys before it moves it.
func TestUsageIsExactAfterMoveOntoCopy(t *testing.T) {
	c, expectedBytes := startCluster(t, nil), int64(0)
	for index := range 8 {
		for _, key := range []string{"cafe\u0301", "caf\u00e9"} {
			expectedBytes += int64(len(c.putNewContent(fmt.Sprint("family/in/", key, index))))
		}
	}
	c.setQuota("family", 100_000)
	c.RequireCommand(cliutil.ExitSuccess, "mv", "-r", "--overwrite", "family/in/", "family/out/")
	checkUsage := func() error {
		if usedBytes := c.readUsedBytes("family"); usedBytes != expectedBytes {
			return fmt.Errorf("the bucket has %d bytes; expected %d", usedBytes, expectedBytes)
		}
		return nil
	}
	symptom := checkUsage()
	c.WaitUntil(checkUsage)
	testutil.ExpectIntermittentFailure(t, "the usage is too high just after a move onto a copy", symptom)
}

func TestCopyReusesPartlyComposedSpelling(t *testing.T) {
	const stored, composed = "family/\u00e9te\u0301", "family/\u00e9t\u00e9"
	c := startCluster(t, nil)
	c.putNewContent(stored + "/first")
	content := c.putNewContent("family/second")
	c.RequireCommand(cliutil.ExitSuccess, "cp", "family/second", composed+"/second")
	var symptom error
	directory := stored
	if c.WaitForAnswer(0, http.MethodHead, makePath("objects", stored+"/second"), nil).StatusCode == http.StatusNotFound {
		directory, symptom = composed, errors.New("the copy is in a second directory that looks equal")
	}
	c.requireContent(directory+"/second", content)
	testutil.ExpectFailure(t, "a command for a single name misses a stored spelling with composed and decomposed letters", symptom)
}

func TestMoveIsUndoneInFullBucketWhileItsDestinationExists(t *testing.T) {
	c := startCluster(t, nil)
	content := c.putNewContent("family/source")
	c.setQuota("family", 1000)
	asOf := markTime()
	c.RequireStatus(http.StatusOK, http.MethodPut, makePath("objects", "family/moved")+"?move_from=family/source", nil)
	c.RequireCommand(cliutil.ExitSuccess, "undelete", "-r", "--as-of", asOf, "--dry-run", "family")
	c.RequireCommand(cliutil.ExitSuccess, "undelete", "-r", "--as-of", asOf, "family")
	c.requireContent("family/source", content)
	c.requireContent("family/moved", content)
	c.requireUsage("family", 1000)
	c.RequireCommand(cliutil.ExitDenied, "cp", "family/source", "family/copy")
}

func TestSwapFromBeforeQuotaIsUndoneInFullBucket(t *testing.T) {
	c := startCluster(t, nil)
	first, second := c.putNewContent("family/first"), c.putNewContent("family/second")
	asOf := markTime()
	c.RequireCommand(cliutil.ExitSuccess, "mv", "family/first", "family/temporary")
	c.RequireCommand(cliutil.ExitSuccess, "mv", "family/second", "family/first")
	c.RequireCommand(cliutil.ExitSuccess, "mv", "family/temporary", "family/second")
	c.setQuota("family", 2000)
	c.RequireCommand(cliutil.ExitSuccess, "undelete", "-r", "--as-of", asOf, "family")
	c.requireContent("family/first", first)
	c.requireContent("family/second", second)
	c.requireUsage("family", 2000)
}
