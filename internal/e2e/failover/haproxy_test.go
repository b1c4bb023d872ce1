//go:build unix

package failover

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
)

func TestMain(m *testing.M) { clustertest.Main(m, TestReadsWithoutCoordinatorsAskOnlyHolders) }

// balancer is a running HAProxy with the shipped configuration.
type balancer struct {
	apiURL, s3URL, plainS3Address string
	// client trusts the balancer's certificate, and offers HTTP/2.
	client *http.Client
}

func findProgram(t *testing.T, name string) string {
	for _, candidate := range []string{name, "/usr/sbin/" + name} {
		if path, err := exec.LookPath(candidate); err == nil {
			return path
		}
	}
	testutil.ReportMissingPrerequisite(t, name+" is not installed")
	return ""
}

func readExample(c *clustertest.Cluster, path string) string {
	content, err := os.ReadFile(filepath.Join("../../../deploy", path))
	c.Require(err)
	return string(content)
}

// startProxy writes config to a file, whose path it appends to arguments, and waits until the program listens at address.
func startProxy(c *clustertest.Cluster, config, address, name string, arguments ...string) {
	path := filepath.Join(c.T.TempDir(), "config")
	c.Require(os.WriteFile(path, []byte(config), 0o600))
	command := exec.CommandContext(c.T.Context(), findProgram(c.T, name), append(arguments, path)...)
	command.Stderr = c.T.Output()
	c.StartCommand(command)
	c.WaitUntil(func() error {
		conn, err := new(net.Dialer).DialContext(c.T.Context(), "tcp", address)
		if err != nil {
			return err
		}
		return conn.Close()
	})
}

// startBalancer replaces the example's addresses and certificates. It turns TLS off for gateways whose URLs have none.
func startBalancer(c *clustertest.Cluster, apiURLs, s3URLs []string) balancer {
	source := httptest.NewUnstartedServer(nil)
	source.EnableHTTP2 = true
	source.StartTLS()
	source.Close()
	key, err := x509.MarshalPKCS8PrivateKey(source.TLS.Certificates[0].PrivateKey)
	c.Require(err)
	sitePath := filepath.Join(c.T.TempDir(), "site.pem")
	c.Require(os.WriteFile(sitePath, append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: source.Certificate().Raw}),
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...), 0o600))

	apiAddress, s3Address, plainS3Address := c.SelectAddress(), c.SelectAddress(), c.SelectAddress()
	replacements := []string{
		"bind :443", "bind " + apiAddress, "bind :7401", "bind " + s3Address, "127.0.0.1:7480", plainS3Address,
		"/etc/haproxy/site.pem", sitePath, "abns@", "abns@" + apiAddress,
	}
	if strings.HasPrefix(apiURLs[0], "https:") {
		// These servers are mocks in the test's process, whose handshakes take over 500 ms on a busy machine.
		replacements = append(replacements, "@system-ca", sitePath, "inter 500ms", "inter 4s", "timeout connect 1s", "timeout connect 4s")
	} else {
		replacements = append(replacements, " ssl ca-file @system-ca", "")
	}
	for port, urls := range map[int][]string{443: apiURLs, 7401: s3URLs} {
		for index, url := range urls {
			_, address, _ := strings.Cut(url, "//")
			replacements = append(replacements, fmt.Sprintf("g%d.example.org:%d", index+1, port), address)
		}
	}
	config := strings.NewReplacer(replacements...).Replace(readExample(c, "haproxy/haproxy.cfg"))
	startProxy(c, regexp.MustCompile(`verifyhost \S+`).ReplaceAllString(config, "verifyhost example.com"), apiAddress, "haproxy", "-db", "-f")
	c.T.Cleanup(source.Client().CloseIdleConnections)
	return balancer{"https://" + apiAddress, "https://" + s3Address, plainS3Address, source.Client()}
}

const nginxConfigFormat = `daemon off; master_process off; pid nginx.pid; error_log stderr; events {}
http { access_log off; client_body_temp_path body; proxy_temp_path proxy; fastcgi_temp_path fastcgi; uwsgi_temp_path uwsgi; scgi_temp_path scgi; %s }`

func TestHAProxySendsRetriesOfUploadToOneGatewayAndSpreadsOthers(t *testing.T) {
	t.Parallel()
	c := &clustertest.Cluster{T: t}
	var urls []string
	for index := range 3 {
		server := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprint(writer, index) }))
		t.Cleanup(server.Close)
		urls = append(urls, server.URL)
	}
	b := startBalancer(c, urls, urls)
	// A late check takes a server out of the pool for a moment.
	waitForServerCount := func(expected int, method string, getBodyBytes func(index int) int) {
		c.WaitUntil(func() error {
			servers := map[string]bool{}
			for index := range 50 {
				body, err := sendRequest(t.Context(), b.client, method, b.apiURL+"/v1/files", "", make([]byte, getBodyBytes(index)))
				if servers[string(body)] = true; err != nil {
					return err
				}
			}
			if len(servers) != expected {
				return fmt.Errorf("%s requests reached %d servers; expected %d", method, len(servers), expected)
			}
			return nil
		})
	}
	waitForServerCount(3, "GET", func(int) int { return 0 })
	waitForServerCount(3, "PUT", func(index int) int { return 1 + index })
	waitForServerCount(1, "PUT", func(int) int { return 1000 })
}

func TestHAProxyMovesRefusedUploadAndPassesManyHeaderFields(t *testing.T) {
	t.Parallel()
	const fieldCount = 256
	c := &clustertest.Cluster{T: t}
	var urls []string
	var refusalCounts [3]atomic.Int64
	for index := range refusalCounts {
		server := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.Method == http.MethodPut {
				refusalCounts[index].Add(1)
				writer.WriteHeader(http.StatusServiceUnavailable)
			} else if request.URL.Path == "/object" {
				for field := range fieldCount {
					writer.Header().Set(fmt.Sprint("X-Amz-Meta-", field), "value")
				}
			}
		}))
		t.Cleanup(server.Close)
		urls = append(urls, server.URL)
	}
	b := startBalancer(c, urls, urls)
	for _, url := range []string{b.apiURL, b.s3URL} {
		for index := range refusalCounts {
			refusalCounts[index].Store(0)
		}
		c.WaitUntil(func() error {
			_, err := sendRequest(t.Context(), b.client, http.MethodPut, url+"/object", "", []byte("photo"))
			for index := range refusalCounts {
				if refusalCounts[index].Load() == 0 {
					return fmt.Errorf("no attempt has reached server %d; the last returned %w", index, err)
				}
			}
			return nil
		})
		c.WaitUntil(func() error {
			_, err := sendRequest(t.Context(), b.client, http.MethodGet, url+"/object", "", nil)
			return err
		})
	}
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, b.s3URL, nil)
	c.Require(err)
	response, err := b.client.Do(request)
	c.Require(err)
	defer response.Body.Close()
	if response.ProtoMajor != 1 {
		t.Errorf("the S3 port uses %s; expected HTTP/1.1", response.Proto)
	}
}

func TestHAProxyNamesEveryClient(t *testing.T) {
	t.Parallel()
	c := &clustertest.Cluster{T: t}
	server := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		fmt.Fprint(writer, request.Header["X-Forwarded-For"])
	}))
	t.Cleanup(server.Close)
	urls := slices.Repeat([]string{server.URL}, 3)
	b := startBalancer(c, urls, urls)
	nginxAddress := c.SelectAddress()
	// The visitor's address differs from nginx's, which HAProxy must not append.
	site := strings.NewReplacer("listen 80", "listen "+nginxAddress, "127.0.0.1:7480", b.plainS3Address, "$remote_addr", "192.0.2.1").Replace(readExample(c, "nginx/gallery.conf"))
	startProxy(c, fmt.Sprintf(nginxConfigFormat, site), nginxAddress, "nginx", "-p", t.TempDir(), "-c")
	for url, expected := range map[string]string{b.apiURL: "[127.0.0.1]", b.s3URL: "[127.0.0.1]", "http://" + nginxAddress: "[192.0.2.1]"} {
		var body []byte
		c.WaitUntil(func() (err error) {
			body, err = sendRequest(t.Context(), b.client, http.MethodGet, url, "", nil)
			return err
		})
		if string(body) != expected {
			t.Errorf("X-Forwarded-For is %s through %s; expected %s", body, url, expected)
		}
	}
}

func TestHAProxyPassesDisconnectToGateway(t *testing.T) {
	t.Parallel()
	c := &clustertest.Cluster{T: t}
	var receivedCount, endedCount atomic.Int64
	server := httptest.NewTLSServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		if _, err := io.Copy(io.Discard, request.Body); err != nil || request.Method != http.MethodPut {
			return
		}
		receivedCount.Add(1)
		select {
		case <-request.Context().Done():
			endedCount.Add(1)
		case <-t.Context().Done():
		}
	}))
	t.Cleanup(server.Close)
	urls := slices.Repeat([]string{server.URL}, 3)
	b := startBalancer(c, urls, urls)
	waitForCount := func(count *atomic.Int64, event string, expected int64) {
		c.WaitUntil(func() error {
			if actual := count.Load(); actual != expected {
				return fmt.Errorf("%d uploads have %s; expected %d", actual, event, expected)
			}
			return nil
		})
	}
	for index, url := range []string{b.apiURL, b.s3URL, "http://" + b.plainS3Address} {
		c.WaitUntil(func() error {
			_, err := sendRequest(t.Context(), b.client, http.MethodGet, url, "", nil)
			return err
		})
		ctx, cancel := context.WithCancel(t.Context())
		var upload sync.WaitGroup
		upload.Go(func() { _, _ = sendRequest(ctx, b.client, http.MethodPut, url, "", []byte("photo")) })
		waitForCount(&receivedCount, "arrived", int64(index+1))
		cancel()
		upload.Wait()
		waitForCount(&endedCount, "ended", int64(index+1))
	}
}

// TestExamplesWithHungGateway uses three HTTPS servers, of which the first that gets a request stops answering, as does its /healthz.
func TestExamplesWithHungGateway(t *testing.T) {
	for name, test := range map[string]struct {
		method     string
		usesNginx  bool
		isRepeated bool
	}{"Read": {"GET", false, true}, "ReadThroughNginx": {"GET", true, true}, "Delete": {"DELETE", false, false}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := &clustertest.Cluster{T: t}
			var requestCount atomic.Int64
			var urls []string
			for range 3 {
				var isHung atomic.Bool
				server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
					if request.URL.Path != "/healthz" && requestCount.Add(1) == 1 {
						isHung.Store(true)
					}
					if isHung.Load() {
						<-t.Context().Done()
					}
					_, _ = io.WriteString(writer, "photo")
				}))
				server.TLS = &tls.Config{MinVersion: tls.VersionTLS12}
				server.StartTLS()
				t.Cleanup(server.Close)
				urls = append(urls, server.URL)
			}
			b := startBalancer(c, urls, urls)
			url := b.apiURL
			if test.usesNginx {
				address := c.SelectAddress()
				site := strings.NewReplacer("listen 80", "listen "+address, "127.0.0.1:7480", b.plainS3Address).Replace(readExample(c, "nginx/gallery.conf"))
				startProxy(c, fmt.Sprintf(nginxConfigFormat, site), address, "nginx", "-p", t.TempDir(), "-c")
				url = "http://" + address
			}
			body, err := sendRequest(t.Context(), b.client, test.method, url+"/photo", "", nil)
			if test.isRepeated && (err != nil || string(body) != "photo") {
				t.Errorf("the body is %q, with error %v; expected another server's answer", body, err)
			}
			if !test.isRepeated && (err == nil || os.IsTimeout(err) || requestCount.Load() != 1) {
				t.Errorf("the error is %v after %d attempts; expected the balancer's error after 1", err, requestCount.Load())
			}
		})
	}
}
