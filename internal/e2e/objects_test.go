//go:build unix

package e2e

import (
	"bytes"
	"crypto/md5"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
)

// sendRequest returns the response and its body. headers has names and values alternately.
func (c *testCluster) sendRequest(method, url string, headers ...string) (*http.Response, string) {
	c.T.Helper()
	request, err := http.NewRequestWithContext(c.T.Context(), method, url, nil)
	c.Require(err)
	for pair := range slices.Chunk(headers, 2) {
		request.Header.Set(pair[0], pair[1])
	}
	response, err := http.DefaultClient.Do(request)
	c.Require(err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	c.Require(err)
	return response, string(body)
}

func (c *testCluster) expectError(err, expected error) {
	c.T.Helper()
	if !errors.Is(err, expected) {
		c.T.Fatalf("error is %v; expected %v", err, expected)
	}
}

//nolint:bodyclose // sendRequest closes the bodies.
func TestNativeAndS3ShareObjects(t *testing.T) {
	c := startS3Cluster(t, configureSmallCluster)
	ctx, content, modTime := t.Context(), clustertest.MakeContent(3<<20), time.Unix(1700000000, 250e6).UTC()
	entityTag := fmt.Sprintf("%x", md5.Sum(content))
	name := client.Name{Bucket: *s3Bucket, Key: "a/../ü +%?.mp4"}
	options := client.PutOptions{ContentType: "video/mp4", ModTime: modTime}
	stored := mustSucceed(c.API.PutObject(ctx, name, bytes.NewReader(content), int64(len(content)), options))(t)
	fetched := c.expectObject(name.Key, content)
	expectS3Value(t, "S3 attributes", fmt.Sprint(*fetched.ETag, *fetched.ContentType, fetched.Metadata), `"`+entityTag+`"video/mp4map[mtime:1700000000.250000000]`)

	mustSucceed(c.clients[0].PutObject(ctx, &s3.PutObjectInput{
		Bucket: s3Bucket, Key: aws.String("from-s3"), Body: bytes.NewReader(content), ContentType: aws.String("text/html"), Metadata: map[string]string{"mtime": "1700000000.25"},
	}))(t)
	objectURL, authorization := c.Manifest().Gateways[1]+"/v1/buckets/"+*s3Bucket+"/objects/from-s3", "Bearer "+c.Manifest().Token
	response, body := c.sendRequest(http.MethodGet, objectURL, "Authorization", authorization, "Range", "bytes=5-9")
	expectS3Value(t, "range", body, string(content[5:10]))
	for header, expected := range map[string]string{
		"Etag": `"` + entityTag + `"`, "Content-Type": "text/html", "Content-Security-Policy": "sandbox",
		client.ModTimeHeader: "2023-11-14T22:13:20.25Z", client.SHA256Header: stored.SHA256,
	} {
		expectS3Value(t, header, response.Header.Get(header), expected)
	}
	var reader struct{ Token string }
	c.RequireOperatorCommand(cliutil.ExitSuccess, &reader, "credentials", "create", "reader", "--read-only")
	c.WaitUntil(func() error {
		if response, _ := c.sendRequest(http.MethodHead, objectURL, "Authorization", "Bearer "+reader.Token); response.StatusCode != http.StatusOK {
			return errors.New(response.Status)
		}
		return nil
	})
	for _, test := range []struct {
		status        int
		method, query string
		headers       []string
	}{
		{http.StatusUnauthorized, http.MethodGet, "", nil},
		{http.StatusForbidden, http.MethodDelete, "", []string{"Authorization", "Bearer " + reader.Token}},
		{http.StatusForbidden, http.MethodPut, "", []string{"Authorization", "Bearer " + reader.Token}},
		{http.StatusNotModified, http.MethodGet, "", []string{"Authorization", authorization, "If-None-Match", `"` + entityTag + `"`}},
		{http.StatusBadRequest, http.MethodPut, "", []string{"Authorization", authorization, "If-None-Match", "*"}},
		{http.StatusBadRequest, http.MethodPut, "?copyfrom=a/b", []string{"Authorization", authorization}},
		{http.StatusBadRequest, http.MethodPut, "?attach=", []string{"Authorization", authorization}},
		{http.StatusBadRequest, http.MethodPut, "", []string{"Authorization", authorization, client.SHA256Header, stored.SHA256}},
		{http.StatusConflict, http.MethodPut, "?overwrite=false", []string{"Authorization", authorization}},
	} {
		response, _ := c.sendRequest(test.method, objectURL+test.query, test.headers...)
		expectS3Value(t, fmt.Sprint(test), response.StatusCode, test.status)
	}
	c.expectObject("from-s3", content)

	link := strings.TrimSpace(c.runClient(cliutil.ExitSuccess, "link", name.String()))
	_, body = c.sendRequest(http.MethodGet, link, "Range", "bytes=-7")
	expectS3Value(t, "linked range", body, string(content[len(content)-7:]))
	c.runClient(cliutil.ExitNotFound, "link", *s3Bucket+"/absent")

	attached := mustSucceed(c.API.AttachObject(ctx, client.Name{Bucket: *s3Bucket, Key: "attached"}, stored.SHA256, options))(t)
	expectS3Value(t, "attached ETag", attached.ETag, entityTag)
	_, err := c.API.AttachObject(ctx, name, strings.Repeat("0", 64), options)
	c.expectError(err, client.ErrNotFound)
	var keys []string
	for listOptions := (client.ListOptions{Delimiter: "/", Limit: 1}); len(keys) == 0 || listOptions.After != ""; {
		page := mustSucceed(c.API.ListPage(ctx, *s3Bucket, listOptions))(t)
		if keys, listOptions.After = append(keys, page.Prefixes...), page.NextAfter; len(page.Objects) > 0 {
			keys = append(keys, page.Objects[0].Key)
		}
	}
	expectS3Value(t, "keys", strings.Join(keys, " "), "a/ attached from-s3")

	// An attachment is acknowledged under the rule for uploads.
	c.ApplyToNodes(c.KillNode, c.WaitForHolders(clustertest.File{Hash: stored.SHA256}, "online", 3)[:2]...)
	_, err = c.API.AttachObject(ctx, client.Name{Bucket: *s3Bucket, Key: "unsafe"}, stored.SHA256, options)
	c.expectError(err, client.ErrUnavailable)
}

func TestOppositeMovesKeepContent(t *testing.T) {
	c := startCluster(t, configureSmallCluster)
	c.Require(c.API.CreateBucket(t.Context(), "moves"))
	for round := range 30 {
		prefix := client.Name{Bucket: "moves", Key: fmt.Sprint(round, "/")}
		var objects [2]client.Object
		for index := range objects {
			name := client.Name{Bucket: "moves", Key: fmt.Sprint(prefix.Key, index)}
			objects[index] = mustSucceed(c.API.PutObject(t.Context(), name, strings.NewReader("equal"), 5, client.PutOptions{}))(t)
		}
		var moves sync.WaitGroup
		for index, source := range objects {
			moves.Go(func() {
				if _, err := c.API.MoveObject(t.Context(), source, objects[1-index].Name, client.CopyOptions{}); err != nil && !errors.Is(err, client.ErrNotFound) {
					t.Error(err)
				}
			})
		}
		moves.Wait()
		if page := mustSucceed(c.API.ListPage(t.Context(), "moves", client.ListOptions{Prefix: prefix.Key}))(t); len(page.Objects) == 0 {
			t.Fatalf("round %d: two opposite moves deleted both names", round)
		}
	}
}

func TestClientExamples(t *testing.T) {
	c := startCluster(t, configureSmallCluster)
	command := exec.CommandContext(t.Context(), "go", "test", "../../client", "-v", "-vet=off", "-run", "TestExamples", "-examples")
	command.Env = append(c.NewCommand().Env, "CGO_ENABLED=0")
	const expected = "Minutes of the 1962 meeting\nexamples/letters/1962.txt has other content; set Overwrite to replace it\nDear Ada\nletters/1962.txt 9 text/plain\nhttp://"
	if output, err := command.CombinedOutput(); err != nil || !strings.Contains(string(output), expected) {
		t.Errorf("the examples ended with %v and printed\n%s\nexpected\n%s", err, output, expected)
	}
}
