//go:build unix

package versions

import (
	"bytes"
	"net/http"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
)

func TestCredentialWithoutPurgePermissionEndsNoVersion(t *testing.T) {
	c := startCluster(t, nil)
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "settings", "retention", "--bucket=scratch", "0s")
	writer, path := c.createCredential(), makePath("objects", "family/key")
	first, second := c.putNewContent("family/key"), c.putNewContent("family/key")
	versionID := c.requireVersions("family/key", first)[0].VersionID
	for _, request := range []struct {
		status       int
		method, path string
	}{
		{http.StatusForbidden, http.MethodDelete, path + "?purge=true"},
		{http.StatusForbidden, http.MethodDelete, path + "?purge=true&version=" + versionID},
		{http.StatusForbidden, http.MethodDelete, makeFilePath(first)},
		{http.StatusCreated, http.MethodPut, "/v1/buckets/scratch"},
		{http.StatusOK, http.MethodPut, makePath("objects", "scratch/key") + "?move_from=family/key"},
		{http.StatusNoContent, http.MethodDelete, makePath("objects", "scratch/key")},
		{http.StatusNoContent, http.MethodDelete, "/v1/buckets/family"},
		{http.StatusCreated, http.MethodPut, "/v1/buckets/family"},
		{http.StatusForbidden, http.MethodDelete, makeFilePath(second)},
	} {
		c.RequireStatus(request.status, request.method, request.path, nil, writer...)
	}
	c.sweepAllReferences()
	c.requireVersions("scratch/key")
	c.requireVersions("family/key", second, first)
	c.waitForCounts(2, 2)

	c.RequireStatus(http.StatusForbidden, http.MethodDelete, path+"?purge=true", nil, c.createCredential("--allow-purge", "--bucket=scratch")...)
	c.RequireStatus(http.StatusNoContent, http.MethodDelete, makeFilePath(first), nil, c.createCredential("--allow-purge")...)
	c.requireVersions("family/key", second)
	c.RequireStatus(http.StatusNoContent, http.MethodDelete, "/v1/buckets/family", nil)
	c.RequireStatus(http.StatusNoContent, http.MethodDelete, path+"?purge=true", nil, c.createCredential("--allow-purge", "--bucket=family")...)
	c.waitForCounts(0, 0)
}

func TestVersionsStayWithinCredentialLimits(t *testing.T) {
	c := startCluster(t, func(options *localcluster.Options) { options.PublicRead = true })
	c.RequireStatus(http.StatusOK, http.MethodPut, "/v1/buckets/family/settings?public_read=true", nil)
	c.putNewContent("family/overwritten")
	current, deleted := c.putNewContent("family/overwritten"), c.putNewContent("family/deleted")
	c.deleteObject("family/deleted")
	anonymous, stranger := []string{"Authorization", ""}, c.createCredential("--bucket=other")
	for _, test := range []struct {
		headers                    []string
		listStatus, undeleteStatus int
		overwritingUndeleteStatus  int
	}{
		{anonymous, http.StatusUnauthorized, http.StatusUnauthorized, http.StatusUnauthorized},
		{stranger, http.StatusForbidden, http.StatusForbidden, http.StatusForbidden},
		{c.createCredential("--read-only", "--bucket=family"), http.StatusOK, http.StatusForbidden, http.StatusForbidden},
		{c.createCredential("--append-only"), http.StatusOK, http.StatusOK, http.StatusForbidden},
	} {
		c.RequireStatus(http.StatusNotFound, http.MethodGet, makePath("objects", "family/deleted"), nil, anonymous...)
		c.RequireStatus(test.listStatus, http.MethodGet, "/v1/buckets/family/versions", nil, test.headers...)
		c.RequireStatus(test.listStatus, http.MethodGet, "/v1/buckets/family/deleted", nil, test.headers...)
		if body := c.WaitForAnswer(0, http.MethodGet, "/v1/deleted", nil, test.headers...).Body; bytes.Contains(body, []byte("family")) != (test.listStatus == http.StatusOK) {
			t.Errorf("a client whose listing gets %d gets the buckets %s", test.listStatus, body)
		}
		c.RequireStatus(test.overwritingUndeleteStatus, http.MethodPut, makePath("undelete", "family/overwritten"), nil, test.headers...)
		c.RequireStatus(test.undeleteStatus, http.MethodPut, makePath("undelete", "family/deleted")+"?dry_run=true", nil, test.headers...)
		c.RequireStatus(test.undeleteStatus, http.MethodPut, makePath("undelete", "family/deleted"), nil, test.headers...)
	}
	c.RequireStatus(http.StatusUnauthorized, http.MethodGet, makeFilePath(deleted)+"/versions", nil, anonymous...)
	c.RequireStatus(http.StatusForbidden, http.MethodGet, makeFilePath(deleted)+"/versions", nil, stranger...)
	c.requireContent("family/overwritten", current)
	c.requireContent("family/deleted", deleted)
}
