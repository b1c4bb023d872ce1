//go:build unix

package collections

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
)

func TestFindByPatternHashAndDate(t *testing.T) {
	c := startCluster(t)
	directory := c.writeFiles("1998/Wedding.JPG", "bride", "1998/cafe\u0301.png", "cup", "2005/wedding.mov", "film", "2005/copy.jpg", "bride")
	for _, path := range []string{"1998/Wedding.JPG", "1998/cafe\u0301.png"} {
		c.Require(os.Chtimes(filepath.Join(directory, path), time.Time{}, time.Date(1998, 6, 1, 12, 0, 0, 0, time.UTC)))
	}
	c.putDirectory(directory, "family")
	c.RequireCommand(cliutil.ExitSuccess, "cp", "family/1998/Wedding.JPG", "public/")
	c.RequireCommand(cliutil.ExitSuccess, "cp", "family/1998/Wedding.JPG", "public/deleted.jpg")
	c.RequireCommand(cliutil.ExitSuccess, "rm", "public/deleted.jpg")
	hash := computeHash("bride")
	for arguments, expected := range map[string]string{
		"--name wedding.*":         "family/1998/Wedding.JPG family/2005/wedding.mov public/Wedding.JPG",
		"family/2005 --name *.jpg": "family/2005/copy.jpg",
		"family/2005/copy.jpg":     "family/2005/copy.jpg",
		"--name CAF\u00c9*":        "family/1998/cafe\u0301.png",
		"--name /*.jpg":            "public/Wedding.JPG",
		"family --modified-since 1998 --modified-before 1999":   "family/1998/Wedding.JPG family/1998/cafe\u0301.png",
		"--modified-before 1998-06-01T12:00:00Z":                "",
		"public --modified-since 1998-06-01T12:00:00Z":          "public/Wedding.JPG",
		"--stored-since 2020-01 --name *.mov":                   "family/2005/wedding.mov",
		"--stored-before 2020-01-31":                            "",
		"--sha256 " + strings.ToUpper(hash):                     "family/1998/Wedding.JPG family/2005/copy.jpg public/Wedding.JPG",
		"family --modified-before 1999 --sha256 " + hash:        "family/1998/Wedding.JPG",
		"family/199 --sha256 " + hash:                           "",
		"family/2005/copy.jpg --name *.mov --stored-since 2020": "",
	} {
		result := c.RunCommand(append([]string{"find", "--json"}, strings.Fields(arguments)...)...)
		lines := slices.Collect(strings.Lines(string(result.Output)))
		var names []string
		for _, line := range lines[:len(lines)-1] {
			var object client.Object
			c.Require(json.Unmarshal([]byte(line), &object))
			names = append(names, object.String())
		}
		if expectedCode := map[bool]cliutil.ExitCode{true: cliutil.ExitNotFound}[expected == ""]; strings.Join(names, " ") != expected || result.ExitCode != expectedCode {
			t.Errorf("find %s has exit code %d and found %+q; expected %+q\n%s", arguments, result.ExitCode, names, expected, result.Log)
		}
	}
	c.requireText(cliutil.ExitNotFound, []string{"find", "--name", "wedding"}, "--name '*wedding*'")
	c.requireText(cliutil.ExitNotFound, []string{"find", "absent"}, "absent")
	c.requireText(cliutil.ExitUsage, []string{"find", "--name", "a["}, "wildcards")
	c.requireText(cliutil.ExitUsage, []string{"find", "--stored-since", "May"}, "1998-05-31")
	for _, query := range []string{"pattern=a[", "pattern=", "stored_since=1998", "prefix=%ff", "limit=0"} {
		c.RequireStatus(http.StatusBadRequest, http.MethodGet, "/v1/buckets/family/search?"+query, nil)
	}

	var expected, actual []string
	for index := range 90 {
		key := fmt.Sprintf("many/%02d.%s", index, []string{"jpg", "jpg", "png"}[index%3])
		if c.RequireStatus(http.StatusOK, http.MethodPut, "/v1/buckets/family/objects/"+key+"?copy_from=public/Wedding.JPG", nil); index%3 != 2 {
			expected = append(expected, key)
		}
	}
	for page, isFirst := (client.SearchPage{}), true; isFirst || page.NextAfter != ""; isFirst = false {
		body := c.RequireStatus(http.StatusOK, http.MethodGet, "/v1/buckets/family/search?prefix=many/&pattern=*.jpg&limit=7&after="+url.QueryEscape(page.NextAfter), nil).Body
		page = client.SearchPage{}
		c.Require(json.Unmarshal(body, &page))
		for _, object := range page.Objects[:min(len(page.Objects), 7)] {
			actual = append(actual, object.Key)
		}
	}
	if !slices.Equal(actual, expected) {
		t.Errorf("the pages have %q; expected %q", actual, expected)
	}
}
