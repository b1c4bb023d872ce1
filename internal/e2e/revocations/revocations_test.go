//go:build unix

package revocations

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptrace"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
)

// revokeDuringPut revokes a new credential between the header and the body of its put, and expects 401.
func revokeDuringPut(c *clustertest.Cluster, path string) {
	t, curator := c.T, createCredential(c)
	// The gateway asks for the body once it has authenticated the request.
	reader, writer := io.Pipe()
	isAuthenticated, statuses := make(chan struct{}), make(chan int, 1)
	ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{Got100Continue: func() { close(isAuthenticated) }})
	request, err := http.NewRequestWithContext(ctx, http.MethodPut, c.Manifest().Gateways[0]+path, reader)
	c.Require(err)
	request.Header = http.Header{"Authorization": {"Bearer " + curator.Token}, "Expect": {"100-continue"}}
	go func() {
		defer close(statuses)
		if response, err := (&http.Transport{ExpectContinueTimeout: time.Hour, DisableKeepAlives: true}).RoundTrip(request); err == nil {
			statuses <- response.StatusCode
			_ = response.Body.Close()
		}
	}()
	select {
	case <-isAuthenticated:
	case status := <-statuses:
		t.Fatalf("the put ended with status %d before its body", status)
	}
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "credentials", "revoke", curator.AccessKey)
	_, err = io.WriteString(writer, "replacement")
	c.Require(errors.Join(err, writer.Close()))
	if status := <-statuses; status != http.StatusUnauthorized {
		t.Errorf("the put has status %d; expected 401", status)
	}
}

func TestPutThatBeganBeforeRevocationDoesNotCommit(t *testing.T) {
	const path = "/v1/buckets/family/objects/photo"
	c := startCluster(t, 1, nil)
	c.RequireStatus(http.StatusCreated, http.MethodPut, "/v1/buckets/family", nil)
	c.RequireStatus(http.StatusOK, http.MethodPut, path, []byte("original"))
	revokeDuringPut(c, "/v1/files")
	revokeDuringPut(c, path)
	if body := c.RequireStatus(http.StatusOK, http.MethodGet, path, nil).Body; string(body) != "original" {
		t.Errorf("the object is %q; expected the original", body)
	}
}

func TestConcurrentExpulsionsKeepLastHolder(t *testing.T) {
	c := startCluster(t, 1, nil)
	file := c.Upload(clustertest.MakeContent(1000))
	holders := c.WaitForHolders(file, "online", 3)
	exitCodes := make([]cliutil.ExitCode, len(holders))
	var commands sync.WaitGroup
	for index, holder := range holders {
		commands.Go(func() {
			exitCodes[index] = c.RunCommand("revoke", "peer", holder, "--cluster-file", c.Manifest().ClusterFile).ExitCode
		})
	}
	commands.Wait()
	if slices.Sort(exitCodes); !slices.Equal(exitCodes, []cliutil.ExitCode{cliutil.ExitSuccess, cliutil.ExitSuccess, cliutil.ExitConflict}) {
		t.Errorf("the exit codes are %v; expected two successes and a conflict", exitCodes)
	}
}
