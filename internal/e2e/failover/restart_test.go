//go:build unix

package failover

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/client/owner"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
)

func configureThreeOfEach(options *localcluster.Options) {
	options.CoordinatorCount, options.GatewayCount, options.GatewayCacheBytes = 3, 3, 0
}

// checkHealth accepts a slow gateway, which any may be on a busy machine. It reports that only if it has no other fault.
func checkHealth(c *clustertest.Cluster, name string) error {
	address := cmp.Or(c.GetNodeFlag(name, "--http-address"), c.GetNodeFlag(name, "--metrics-address"))
	body, err := sendRequest(c.T.Context(), http.DefaultClient, "GET", "http://"+address+"/healthz", "", nil)
	if bytes.Contains(body, []byte(owner.CodeSlow)) {
		return nil
	}
	return err
}

func waitForExit(c *clustertest.Cluster, name string) {
	c.WaitUntil(func() error {
		if c.IsNodeRunning(name) {
			return fmt.Errorf("%s is still running", name)
		}
		return nil
	})
}

func TestRollingRestartBehindHAProxyFailsNoRequest(t *testing.T) {
	c := clustertest.Start(t, configureThreeOfEach)
	b, token := startBalancer(c, c.Manifest().Gateways, c.Manifest().S3.Endpoints), c.Manifest().Token
	c.RequireStatus(http.StatusCreated, "PUT", "/v1/buckets/gallery", nil)
	var contents [][]byte
	for index := range 16 {
		contents = append(contents, clustertest.MakeContent(100_000))
		c.RequireStatus(http.StatusOK, "PUT", fmt.Sprint("/v1/buckets/gallery/objects/", index), contents[index])
	}
	c.RequireCommand(cliutil.ExitSuccess, "bucket", "set", "gallery", "--public-read")
	checkBody := func(url, token string, expected []byte) error {
		body, err := sendRequest(t.Context(), b.client, "GET", url, token, nil)
		if err == nil && !bytes.Equal(body, expected) {
			return fmt.Errorf("%s has %d wrong bytes", url, len(body))
		}
		return err
	}
	checkHash := func(content []byte) error {
		return checkBody(fmt.Sprintf("%s/v1/files/%x", b.apiURL, sha256.Sum256(content)), token, content)
	}
	// Each new file is read once, so no cache has it.
	uploadAndRead := func(path string) error {
		content := clustertest.MakeContent(20_000)
		if _, err := sendRequest(t.Context(), b.client, "PUT", b.apiURL+path, token, content); err != nil {
			return err
		}
		return checkHash(content)
	}
	stopLoad := startLoad(c,
		func(index int) error { return checkHash(contents[index%len(contents)]) },
		func(index int) error {
			return checkBody(fmt.Sprint(b.apiURL, "/v1/buckets/gallery/objects/", index%len(contents)), token, contents[index%len(contents)])
		},
		func(index int) error {
			return checkBody(fmt.Sprint(b.s3URL, "/gallery/", index%len(contents)), "", contents[index%len(contents)])
		},
		func(int) error { return uploadAndRead("/v1/files") },
		func(index int) error { return uploadAndRead(fmt.Sprint("/v1/buckets/gallery/objects/new/", index)) },
	)
	for _, name := range c.ListServers() {
		c.Require(syscall.Kill(c.GetNode(name).PID, syscall.SIGTERM))
		waitForExit(c, name)
		c.Require(c.StartNode(name))
		c.WaitUntil(func() error { return checkHealth(c, name) })
		t.Log("restarted", name)
	}
	t.Logf("%d operations", stopLoad())
}

func TestStoppingGatewayFinishesDownload(t *testing.T) {
	c := clustertest.Start(t, func(options *localcluster.Options) { options.Peers = localcluster.GeneratePeers(4) })
	// The socket buffers hold less.
	file := c.Upload(clustertest.MakeContent(24 << 20))
	request, err := http.NewRequestWithContext(t.Context(), "GET", c.Manifest().Gateways[0]+"/v1/files/"+file.Hash, nil)
	c.Require(err)
	request.Header.Set("Authorization", "Bearer "+c.Manifest().Token)
	response, err := http.DefaultClient.Do(request)
	c.Require(err)
	defer response.Body.Close()

	c.Require(syscall.Kill(c.GetNode("gateway-0").PID, syscall.SIGTERM))
	for _, url := range slices.Concat(c.Manifest().Gateways, c.Manifest().S3.Endpoints) {
		c.WaitUntil(func() error {
			if body, err := sendRequest(t.Context(), http.DefaultClient, "GET", url+"/healthz", "", nil); err == nil || !bytes.Contains(body, []byte(`"stopping"`)) {
				return fmt.Errorf("/healthz answers %q; expected the code stopping", body)
			}
			return nil
		})
	}
	if body, err := io.ReadAll(response.Body); err != nil || !bytes.Equal(body, file.Content) {
		t.Errorf("the download has %d bytes, with error %v; expected the file's %d", len(body), err, len(file.Content))
	}
	waitForExit(c, "gateway-0")
}

// The gateway's handler returns long before its client has the file. HAProxy ends that download if the gateway exits meanwhile.
func TestStoppingGatewayFinishesSlowDownloadBehindHAProxy(t *testing.T) {
	runWithEachProtocol(t, func(t *testing.T, protocolMajor int) { testSlowDownloadFromStoppingGateway(t, protocolMajor, false) })
	t.Run("S3", func(t *testing.T) { testSlowDownloadFromStoppingGateway(t, 1, true) })
}

func testSlowDownloadFromStoppingGateway(t *testing.T, protocolMajor int, usesS3 bool) {
	c := clustertest.Start(t, func(options *localcluster.Options) {
		options.Peers, options.GatewayCount = localcluster.GeneratePeers(4), 3
	})
	file, gatewayURL, s3URL := c.Upload(clustertest.MakeContent(12<<20)), c.Manifest().Gateways[0], c.Manifest().S3.Endpoints[0]
	b := startBalancer(c, []string{gatewayURL, gatewayURL, gatewayURL}, []string{s3URL, s3URL, s3URL})
	transport := b.newTransport(protocolMajor)
	defer transport.CloseIdleConnections()
	request, err := http.NewRequestWithContext(t.Context(), "GET", b.apiURL+"/v1/files/"+file.Hash, nil)
	c.Require(err)
	request.Header.Set("Authorization", "Bearer "+c.Manifest().Token)
	if usesS3 {
		c.RequireStatus(http.StatusCreated, "PUT", "/v1/buckets/gallery", nil)
		c.RequireStatus(http.StatusOK, "PUT", "/v1/buckets/gallery/objects/file", file.Content)
		c.RequireCommand(cliutil.ExitSuccess, "bucket", "set", "gallery", "--public-read")
		request, err = http.NewRequestWithContext(t.Context(), "GET", b.s3URL+"/gallery/file", nil)
		c.Require(err)
	}
	var response *http.Response
	c.WaitUntil(func() error {
		if response, err = (&http.Client{Transport: transport, Timeout: 2 * time.Minute}).Do(request); err == nil && response.StatusCode != http.StatusOK {
			return errors.Join(fmt.Errorf("the status is %d", response.StatusCode), response.Body.Close())
		}
		return err
	})
	defer response.Body.Close()
	requireProtocol(t, response, protocolMajor)

	c.Require(syscall.Kill(c.GetNode("gateway-0").PID, syscall.SIGTERM))
	var body bytes.Buffer
	for err == nil {
		_, err = io.CopyN(&body, response.Body, 64<<10)
		time.Sleep(100 * time.Millisecond) // This sets the client's rate.
	}
	if !errors.Is(err, io.EOF) || !bytes.Equal(body.Bytes(), file.Content) {
		t.Errorf("the download has %d bytes, with error %v; expected the file's %d", body.Len(), err, len(file.Content))
	}
	waitForExit(c, "gateway-0")
}
