//go:build unix

package s3sites

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"sync"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
)

func testLinkServesOnlyItsContent(s site) {
	name := client.Name{Bucket: *s.bucket, Key: "photo"}
	s.putObject(name.Key, "shared")
	link := requireResult(s.API.CreateLink(s.T.Context(), name, client.LinkOptions{}))(s)
	hash := fmt.Sprintf("%x", sha256.Sum256([]byte("shared")))
	s.expectEqual("the link's hash", link.SHA256, hash)
	s.expectEqual("the hash in the URL", strings.Contains(link.URL, hash[:16]), false)
	expectAbsence := func(cause string) {
		s.T.Helper()
		for _, suffix := range []string{"", "&player=true", "&download_page=true"} {
			for _, header := range []string{"Accept: text/html", "Range: bytes=0-1", "If-None-Match: *"} {
				response := s.sendRequest(http.MethodGet, link.URL+suffix, "", header)
				s.expectEqual(fmt.Sprintf("the link%s with %s after %s", suffix, header, cause), response.StatusCode, http.StatusNotFound)
			}
		}
	}
	s.putObject(name.Key, "shared")
	s.expectEqual("the link after an equal upload", string(s.sendRequest(http.MethodGet, link.URL, "").Body), "shared")
	s.putObject(name.Key, "replacement")
	expectAbsence("an overwrite")
	s.deleteVersion(name.Key, nil)
	expectAbsence("a delete")
	s.putObject(name.Key, "successor")
	expectAbsence("a later upload")

	edited := requireResult(url.Parse(link.URL))(s)
	query := edited.Query()
	query.Del("content_tag")
	edited.RawQuery = query.Encode()
	s.expectEqual("the link without its tag", s.sendRequest(http.MethodGet, edited.String(), "").StatusCode, http.StatusForbidden)
}

func testPrivatePrefixChanges(s site) {
	keys := []string{"a/photo", "b/photo", "caf\u00e9.jpg", "caf\u00e9.jpg.txt"}
	for _, key := range keys {
		s.putObject(key, key)
	}
	expectStatuses := func(expected ...int) {
		s.T.Helper()
		var statuses []int
		for _, key := range keys {
			statuses = append(statuses, s.sendRequest(http.MethodGet, s.getURL("/"+key), "").StatusCode)
		}
		s.expectEqual(fmt.Sprintf("the anonymous reads of %q", keys), statuses, expected)
	}
	s.setBucket("--public-read", "--private-prefix", "a/")
	// Neither of two concurrent commands may drop the other's prefix.
	var commands sync.WaitGroup
	for _, prefix := range []string{"b", "cafe\u0301.jpg", "a"} {
		commands.Go(func() {
			result := s.RunCommand("bucket", "set", *s.bucket, "--private-prefix", prefix)
			s.expectEqual("the exit code and the warnings for "+prefix, fmt.Sprintf("%d %s", result.ExitCode, result.Log), "0 ")
		})
	}
	commands.Wait()
	expectStatuses(403, 403, 403, 200)

	var tooMany []string
	for index := range 14 {
		tooMany = append(tooMany, fmt.Sprint("--private-prefix=", index))
	}
	for _, flags := range [][]string{
		{"--remove-private-prefix", "a/photo"}, {"--remove-private-prefix", ""}, {"--remove-private-prefix", "a", "--private-prefix", "a/"},
		{"--remove-private-prefix", "a", "--private-prefix", ""}, tooMany,
	} {
		s.RequireCommand(cliutil.ExitUsage, append([]string{"bucket", "set", *s.bucket}, flags...)...)
	}
	expectStatuses(403, 403, 403, 200)

	s.setBucket("--remove-private-prefix", "a", "--remove-private-prefix", "caf\u00e9.jpg")
	expectStatuses(200, 403, 200, 200)
	requireResult(s.API.SetPrivatePrefixes(s.T.Context(), *s.bucket, []string{"a"}))(s)
	expectStatuses(403, 200, 200, 200)
}
