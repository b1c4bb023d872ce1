//go:build unix

package e2e

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
)

const nginxConfigFormat = `daemon off; master_process off; pid nginx.pid; error_log stderr; events {}
http {
	access_log off;
	client_body_temp_path body; proxy_temp_path proxy; fastcgi_temp_path fastcgi; uwsgi_temp_path uwsgi; scgi_temp_path scgi;
	%s
}`

// cachingProxyFormat also caches responses that declare no lifetime.
const cachingProxyFormat = `
	proxy_cache_path cache keys_zone=objects:1m;
	server {
		listen %s;
		location / { proxy_pass %s; proxy_set_header Host $http_host; proxy_cache objects; proxy_cache_valid 200 1h; }
	}`

func (c *s3Cluster) checkCacheControl(t *testing.T) {
	const stored = "public, max-age=60, s-maxage=600"
	nativeURL, s3URL := c.getObjectURLs("cached")
	entityTag := c.expectResponse(t, 200, "PUT", s3URL, "x", "Cache-Control: "+stored).Get("Etag")
	signed := c.expectResponse(t, 200, "GET", s3URL, "")
	expectS3Value(t, "Vary of a signed read", signed.Get("Vary"), "*")
	expectS3Value(t, "Cache-Control of a signed read", signed.Get("Cache-Control"), stored)
	linked, _ := c.sendRequest("GET", mustSucceed(c.API.CreateLink(t.Context(), client.Name{Bucket: *s3Bucket, Key: "cached"}, client.LinkOptions{}))(t).URL)
	expectS3Value(t, "Cache-Control of a link", linked.Header.Get("Cache-Control"), "private, max-age=60")
	expectS3Value(t, "Cache-Control of a 304", c.expectResponse(t, 304, "GET", nativeURL, "", "If-None-Match: "+entityTag).Get("Cache-Control"), "private, no-cache")
	for _, target := range []string{c.Manifest().Gateways[0] + "/metrics", c.access.Endpoints[0] + "/archive"} {
		expectS3Value(t, "Cache-Control of "+target, c.expectResponse(t, 200, "HEAD", target, "").Get("Cache-Control"), "no-store")
	}
}

// startCachingProxy returns the URL of an nginx in front of the first S3 endpoint.
func (c *s3Cluster) startCachingProxy(t *testing.T) string {
	return c.startNginx(t, findNginx(t), func(address string) string { return fmt.Sprintf(cachingProxyFormat, address, c.access.Endpoints[0]) })
}

func findNginx(t *testing.T) string {
	program, err := exec.LookPath("nginx")
	if err != nil {
		if program, err = exec.LookPath("/usr/sbin/nginx"); err != nil {
			testutil.ReportMissingPrerequisite(t, "nginx is not installed")
		}
	}
	return program
}

// startNginx returns the URL of an nginx whose http block has the result of formatConfig for its listen address.
func (c *s3Cluster) startNginx(t *testing.T, program string, formatConfig func(address string) string) string {
	listener := mustSucceed(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))(t)
	c.Require(listener.Close())
	directory := t.TempDir()
	c.Require(os.WriteFile(filepath.Join(directory, "nginx.conf"), fmt.Appendf(nil, nginxConfigFormat, formatConfig(listener.Addr().String())), 0o600))
	command := exec.CommandContext(t.Context(), program, "-p", directory, "-c", "nginx.conf")
	command.Stderr = t.Output()
	c.Require(command.Start())
	t.Cleanup(func() { _ = command.Wait() })
	c.WaitUntil(func() error {
		conn, err := new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String())
		if err != nil {
			return err
		}
		return conn.Close()
	})
	return "http://" + listener.Addr().String()
}

func (c *s3Cluster) checkCachingProxy(t *testing.T) {
	access := c.access
	access.Endpoints = []string{c.startCachingProxy(t)}
	presigner := s3.NewPresignClient(clustertest.NewS3Client(access, 0))
	const linkLifetime = 4 * time.Second
	var links []string
	for index, field := range []string{"Cache-Control: max-age=600", "Cache-Control: public, s-maxage=600", "Expires: Fri, 01 Jan 2100 00:00:00 GMT", "Content-Type: a/b"} {
		key := fmt.Sprint("private", index)
		target := access.Endpoints[0] + "/archive/" + key
		c.expectResponse(t, 200, "PUT", target, "secret", field)
		c.expectResponse(t, 200, "GET", target, "")
		unsigned, _ := c.sendRequest("GET", target)
		expectS3Value(t, "the status of an unsigned read of an object with "+field, unsigned.StatusCode, 403)
		link := mustSucceed(presigner.PresignGetObject(t.Context(), &s3.GetObjectInput{Bucket: s3Bucket, Key: &key}, s3.WithPresignExpires(linkLifetime)))(t).URL
		_, body := c.sendRequest("GET", link)
		expectS3Value(t, "the body of a valid link", body, "secret")
		links = append(links, link)
	}
	time.Sleep(linkLifetime)
	for _, link := range links {
		if _, body := c.sendRequest("GET", link, "Accept", "text/html"); !strings.Contains(body, "This link has expired") {
			t.Errorf("the expired link %s returned %q", link, body)
		}
	}
}
