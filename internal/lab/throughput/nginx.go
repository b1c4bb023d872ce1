package throughput

import (
	"bytes"
	"context"
	_ "embed"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"text/template"
)

//go:embed nginx.conf
var nginxTemplate string

// nginxConfig is the data of nginxTemplate. Without OriginAddress, it describes the origin.
type nginxConfig struct{ Address, OriginAddress, CertificatePath, CacheDirectives string }

// startNginx runs one nginx process as a proxy with cacheDirectives, and another as its origin, over plain HTTP.
func (s *system) startNginx(ctx context.Context, cacheDirectives string) error {
	ports, err := s.reservePorts(2)
	if err != nil {
		return err
	}
	originAddress, address := fmt.Sprintf("%s:%d", loopbackHost, ports[0]), fmt.Sprintf("%s:%d", loopbackHost, ports[1])
	for role, config := range map[string]nginxConfig{
		"origin":    {Address: originAddress},
		roleGateway: {address, originAddress, s.certificatePath, cacheDirectives},
	} {
		var text bytes.Buffer
		if err := template.Must(template.New("").Parse(nginxTemplate)).Execute(&text, config); err != nil {
			return err
		}
		path := filepath.Join(s.directory, role+".conf")
		if err := os.WriteFile(path, text.Bytes(), 0o600); err != nil {
			return err
		}
		if err := s.startExternalProcess(role, role, nil, "nginx", "-p", ".", "-c", path, "-e", "stderr"); err != nil {
			return err
		}
	}
	proxy := webDAVEndpoint{requestBuilder{baseURLs: s.applyScheme("http://" + address)}}
	s.endpoints[apiNative] = proxy
	return s.retryUntilReady(ctx, func(c *client) error { _, err := proxy.uploadFile(c, 0, []byte("ready")); return err })
}

// webDAVEndpoint stores a file at the path of its PUT.
type webDAVEndpoint struct{ requestBuilder }

func (e webDAVEndpoint) uploadFile(c *client, fileNumber int, content []byte) (string, error) {
	path := fmt.Sprint("/file-", fileNumber)
	_, err := e.fetchReply(c, fileNumber, http.MethodPut, path, content)
	return path, err
}
