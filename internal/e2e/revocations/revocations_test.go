//go:build unix

package revocations

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

type credential struct {
	Token     string `json:"token"`
	AccessKey string `json:"access_key"`
}

func startCluster(t *testing.T, gatewayCount int) *clustertest.Cluster {
	return clustertest.Start(t, func(options *localcluster.Options) {
		options.GatewayCount, options.Peers = gatewayCount, localcluster.GeneratePeers(3)
	})
}

// createCredential returns once the last gateway accepts the credential.
func createCredential(c *clustertest.Cluster) (created credential) {
	c.RequireOperatorCommand(cliutil.ExitSuccess, &created, "credentials", "create", "curator")
	waitForStatus(c, created, http.StatusOK)
	return created
}

func waitForStatus(c *clustertest.Cluster, used credential, expected int) {
	c.T.Helper()
	c.WaitUntil(func() error {
		response, err := c.SendRequest(c.Options.GatewayCount-1, http.MethodGet, "/v1/limits", nil, "Authorization", "Bearer "+used.Token)
		if err == nil && response.StatusCode != expected {
			err = fmt.Errorf("the token gets status %d; expected %d", response.StatusCode, expected)
		}
		return err
	})
}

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
	c := startCluster(t, 1)
	c.RequireStatus(http.StatusCreated, http.MethodPut, "/v1/buckets/family", nil)
	c.RequireStatus(http.StatusOK, http.MethodPut, path, []byte("original"))
	revokeDuringPut(c, "/v1/files")
	revokeDuringPut(c, path)
	if body := c.RequireStatus(http.StatusOK, http.MethodGet, path, nil).Body; string(body) != "original" {
		t.Errorf("the object is %q; expected the original", body)
	}
}

func TestRevocationIsPendingUntilEveryGatewayHasIt(t *testing.T) {
	c := startCluster(t, 2)
	curator, gateway := createCredential(c), c.ListNodes(localcluster.RoleGateway)[1]
	c.ApplyToNodes(c.KillNode, gateway)
	c.RequireOperatorCommand(cliutil.ExitUnavailable, nil, "credentials", "revoke", curator.AccessKey)
	c.ApplyToNodes(c.StartNode, gateway)
	waitForStatus(c, curator, http.StatusUnauthorized)
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "credentials", "revoke", curator.AccessKey)
}

func TestConcurrentExpulsionsKeepLastHolder(t *testing.T) {
	c := startCluster(t, 1)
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

func TestRestartedGatewayServesFileWithoutCoordinators(t *testing.T) {
	c := startCluster(t, 1)
	file := c.Upload(clustertest.MakeContent(1000))
	waitForRecentPeers(c)
	c.ApplyToNodes(c.KillNode, slices.Concat(c.ListNodes(localcluster.RoleCoordinator), c.ListNodes(localcluster.RoleGateway))...)
	c.ApplyToNodes(c.StartNode, c.ListNodes(localcluster.RoleGateway)...)
	c.WaitUntil(func() error { _, err := c.SendRequest(0, http.MethodGet, "/healthz", nil); return err })
	c.WaitUntil(func() error { return c.CheckRead(file) })
	response, err := c.SendRequest(0, http.MethodPut, "/v1/files", []byte("new"))
	if c.Require(err); response.StatusCode != http.StatusServiceUnavailable || !strings.Contains(string(response.Body), "has not confirmed the cluster's credentials") {
		t.Errorf("an upload has status %d: %s; expected 503 for the unconfirmed credentials", response.StatusCode, response.Body)
	}
}

func TestPeersShowRevocationToOldDiskWithoutCoordinators(t *testing.T) {
	c := startCluster(t, 1)
	file, curator, gateways := c.Upload(clustertest.MakeContent(1000)), createCredential(c), c.ListNodes(localcluster.RoleGateway)
	restoreDisks := copyGatewayDisks(c, file)
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "credentials", "revoke", curator.AccessKey)
	newer := createCredential(c)
	c.ApplyToNodes(c.KillNode, c.ListNodes(localcluster.RoleCoordinator)...)
	restoreDisks()
	c.ApplyToNodes(c.StartNode, gateways...)
	c.WaitUntil(func() error { return c.CheckRead(file) })
	for _, token := range []string{curator.Token, newer.Token} {
		response, err := c.SendRequest(0, http.MethodGet, "/v1/limits", nil, "Authorization", "Bearer "+token)
		if c.Require(err); response.StatusCode != http.StatusServiceUnavailable {
			t.Errorf("a revoked or newer token has status %d; expected 503", response.StatusCode)
		}
	}
}

// The only server that can confirm the gateway's old disk was paused during the revocation.
func TestOldDiskAndStaleCoordinatorKeepRevocation(t *testing.T) {
	// pauseDuration outlasts the coordinator's connections, which would otherwise buffer the revocation.
	const pauseDuration = 8 * time.Second
	c := clustertest.Start(t, func(options *localcluster.Options) {
		options.CoordinatorCount, options.Peers = 3, localcluster.GeneratePeers(3)
	})
	curator, gateways, coordinators := createCredential(c), c.ListNodes(localcluster.RoleGateway), c.ListNodes(localcluster.RoleCoordinator)
	c.ApplyToNodes(c.KillNode, gateways...)
	restoreDisks := c.CopyDisks(gateways...)
	c.ApplyToNodes(c.StartNode, gateways...)
	waitForStatus(c, curator, http.StatusOK)
	c.ApplyToNodes(c.PauseNode, coordinators[2])
	time.Sleep(pauseDuration)
	c.WaitUntil(func() error {
		if result := c.RunCommand("credentials", "revoke", curator.AccessKey, "--cluster-file", c.Manifest().ClusterFile); result.ExitCode != cliutil.ExitSuccess {
			return errors.New(result.Log)
		}
		return nil
	})
	restoreDisks()
	c.ApplyToNodes(c.KillNode, coordinators[:2]...)
	c.ApplyToNodes(c.ResumeNode, coordinators[2])
	c.ApplyToNodes(c.StartNode, gateways...)
	if response := c.WaitForAnswer(0, http.MethodGet, "/v1/limits", nil, "Authorization", "Bearer "+curator.Token); response.StatusCode != http.StatusUnauthorized {
		t.Errorf("the revoked token has status %d; expected 401", response.StatusCode)
	}
}
