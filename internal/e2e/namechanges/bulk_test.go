//go:build unix

package namechanges

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
)

// lossyTransport delivers the request after passCount others, but loses its response.
type lossyTransport struct{ passCount int }

func (l *lossyTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := http.DefaultTransport.RoundTrip(request)
	if request.Method == http.MethodPost && err == nil {
		if l.passCount--; l.passCount == -1 {
			return nil, errors.Join(errors.New("connection reset"), response.Body.Close())
		}
	}
	return response, err
}

func TestBulkChangesHaveOwnOutcomesAfterLostResponse(t *testing.T) {
	c := startCluster(t)
	for passCount := range 2 {
		prefix, contents := fmt.Sprint(passCount, "/"), map[string][]byte{}
		for _, key := range []string{"deleted", "source", "kept", "other"} {
			contents[key] = makeContent()
			c.putObject(prefix+key, contents[key])
		}
		archive, err := client.New(client.Options{
			Gateways: c.Manifest().Gateways, Token: c.Manifest().Token, HTTPClient: &http.Client{Transport: &lossyTransport{passCount}},
		})
		c.Require(err)
		t.Cleanup(archive.Close)
		newMove := func(source, key string) client.BulkChange {
			return client.BulkChange{Action: client.ActionMove, Key: prefix + key, Source: bucket + "/" + prefix + source, SourceSHA256: c.statObject(prefix + source).SHA256}
		}
		outcomes := archive.ApplyChanges(t.Context(), bucket, []client.BulkChange{
			{Action: client.ActionDelete, Key: prefix + "deleted"}, newMove("source", "moved"), newMove("kept", "other"),
			{Action: client.ActionUndelete, Key: prefix + "absent"}, {Action: client.ActionDelete, Key: "\xff"}, {Action: client.ActionDelete},
		})
		for index, expected := range []error{nil, nil, client.ErrConflict, client.ErrNotFound, client.ErrInvalidName, client.ErrInvalidName} {
			if !errors.Is(outcomes[index].Err, expected) {
				t.Errorf("with %d requests passed, change %d returned %v; expected %v", passCount, index, outcomes[index].Err, expected)
			}
		}
		for key, content := range map[string][]byte{"moved": contents["source"], "kept": contents["kept"], "other": contents["other"]} {
			c.requireContent(makeObjectPath(prefix+key), content)
		}
		c.RequireStatus(http.StatusNotFound, http.MethodGet, makeObjectPath(prefix+"deleted"), nil)
		c.RequireStatus(http.StatusNotFound, http.MethodGet, makeObjectPath(prefix+"source"), nil)
	}
}

func TestRecursiveCommandsSpanPages(t *testing.T) {
	const keyCount = 1100
	c := startCluster(t)
	c.putObject("source", makeContent())
	changes := make([]client.BulkChange, keyCount)
	for index := range changes {
		changes[index] = client.BulkChange{Action: client.ActionCopy, Key: fmt.Sprintf("old/%d/%d", index%2, index), Source: bucket + "/source"}
	}
	for _, group := range [][]client.BulkChange{changes[:client.MaxBulkChanges], changes[client.MaxBulkChanges:]} {
		for _, outcome := range c.API.ApplyChanges(t.Context(), bucket, group) {
			c.Require(outcome.Err)
		}
	}
	for _, step := range []struct {
		command, expected string
		listedCount       int
	}{
		{"mv -r B/old B/new", "1100 moved", keyCount}, {"rm -r B/new", "1100 deleted", 0}, {"undelete -r B/new", "1100 restored", keyCount},
		// The purge merges pages of objects and of versions.
		{"rm -r B/new/0", "550 deleted", keyCount / 2}, {"rm -r --purge B/new", "1100 purged", 0},
	} {
		output := c.RequireCommand(cliutil.ExitSuccess, strings.Fields(strings.ReplaceAll(step.command, "B", bucket))...)
		listedCount := strings.Count(string(c.RequireCommand(cliutil.ExitSuccess, "ls", "-r", bucket)), "\n") - 1
		if !strings.Contains(string(output), step.expected) || listedCount != step.listedCount {
			t.Fatalf("%s printed %q and left %d keys; expected %q and %d", step.command, output, listedCount, step.expected, step.listedCount)
		}
	}
	if output := c.RequireCommand(cliutil.ExitSuccess, "versions", bucket); len(output) > 0 {
		t.Errorf("the purge left versions: %.500s", output)
	}
}
