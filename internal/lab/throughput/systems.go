package throughput

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/lab/selfsigned"
	"github.com/selwyn-commons/holdfast/internal/lab/usage"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	loopbackHost = "127.0.0.1"
	// roleGateway is also that of nginx's proxy.
	roleGateway = localcluster.RoleGateway
	// With minimalCacheBytes of memory, a gateway keeps its locations, and about four large files.
	minimalCacheBytes = 8 << 20
	startTimeout      = 45 * time.Second
	startPollInterval = 250 * time.Millisecond
)

// system is a running set of server processes.
type system struct {
	options   *Options
	directory string
	protocol  string
	// certificatePath and clientTLS are unset for plain HTTP.
	certificatePath string
	clientTLS       *tls.Config
	endpoints       map[string]endpoint
	processes       []usage.Process
	// debugAddresses holds the pprof address of one process per role.
	debugAddresses map[string]string
	stopFunctions  []func()
	// reservedPorts keeps each port from being chosen twice, until the next process starts.
	reservedPorts []net.Listener
}

// systemStarters maps the values of Options.Systems to their start functions.
var systemStarters = map[string]func(context.Context, *system) error{
	"holdfast":          func(ctx context.Context, s *system) error { return s.startHoldfast(ctx, s.options.CacheBytes, 0) },
	"holdfast-uncached": func(ctx context.Context, s *system) error { return s.startHoldfast(ctx, 0, 0) },
	"holdfast-target-3": func(ctx context.Context, s *system) error { return s.startHoldfast(ctx, s.options.CacheBytes, 3) },
	"holdfast-disk":     func(ctx context.Context, s *system) error { return s.startHoldfast(ctx, minimalCacheBytes, 0) },
	"nginx":             func(ctx context.Context, s *system) error { return s.startNginx(ctx, "proxy_cache files;") },
	"nginx-storing": func(ctx context.Context, s *system) error {
		return s.startNginx(ctx, "proxy_cache files; proxy_cache_bypass 1;")
	},
	"nginx-uncached": func(ctx context.Context, s *system) error { return s.startNginx(ctx, "") },
	"seaweedfs":      startSeaweedFS,
	"minio":          startMinIO,
}

func (s *system) stopProcesses() {
	s.releasePorts()
	for _, stop := range slices.Backward(s.stopFunctions) {
		stop()
	}
}

// reservePorts returns count distinct free ports.
func (s *system) reservePorts(count int) (ports []int, err error) {
	for range count {
		listener, err := net.Listen("tcp", loopbackHost+":0")
		if err != nil {
			return nil, err
		}
		s.reservedPorts = append(s.reservedPorts, listener)
		ports = append(ports, listener.Addr().(*net.TCPAddr).Port)
	}
	return ports, nil
}

func (s *system) releasePorts() {
	for _, listener := range s.reservedPorts {
		_ = listener.Close()
	}
	s.reservedPorts = nil
}

func (s *system) pinCommand(role string, command []string) []string {
	cpuList := s.options.ServerCPUs
	if role == roleGateway {
		cpuList = cmp.Or(s.options.GatewayCPUs, cpuList)
	}
	if cpuList == "" {
		return command
	}
	return append([]string{"taskset", "-c", cpuList}, command...)
}

// createCertificate does nothing for plain HTTP.
func (s *system) createCertificate() error {
	if s.protocol == protocolHTTP {
		return nil
	}
	encoded, err := selfsigned.GeneratePEM(loopbackHost)
	if err != nil {
		return err
	}
	s.certificatePath = filepath.Join(s.directory, "https.pem")
	s.clientTLS = &tls.Config{RootCAs: x509.NewCertPool(), ServerName: loopbackHost}
	s.clientTLS.RootCAs.AppendCertsFromPEM(encoded)
	return os.WriteFile(s.certificatePath, encoded, 0o600)
}

// applyScheme returns plain URLs with the scheme of the system's protocol.
func (s *system) applyScheme(plainURLs ...string) (urls []string) {
	for _, url := range plainURLs {
		if s.clientTLS != nil {
			url = strings.Replace(url, "http:", "https:", 1)
		}
		urls = append(urls, url)
	}
	return urls
}

// startHoldfast takes a target of zero for the default.
func (s *system) startHoldfast(ctx context.Context, cacheBytes int64, target uint32) error {
	settings := localcluster.NewDefaultSettings(1)
	if target > 0 {
		settings.Target, settings.Floor = target, wire.ChooseFloor(target)
	}
	debugPorts, err := s.reservePorts(3)
	if err != nil {
		return err
	}
	s.releasePorts()
	cluster, err := localcluster.Start(ctx, localcluster.Options{
		Directory: s.directory, Executable: s.options.Executable, Settings: settings, GatewayCacheBytes: cmp.Or(cacheBytes, localcluster.NoGatewayCache),
		GatewayCount: s.options.GatewayCount, Peers: localcluster.GeneratePeers(s.options.PeerCount),
		EditNode: func(node *localcluster.Node) {
			if s.options.ProfileDirectory != "" && s.debugAddresses[node.Role] == "" {
				s.debugAddresses[node.Role] = fmt.Sprintf("%s:%d", loopbackHost, debugPorts[len(s.debugAddresses)])
				node.Command = append(node.Command, "--debug-address="+s.debugAddresses[node.Role])
			}
			if node.Role == localcluster.RoleGateway {
				node.Command = append(node.Command, s.options.GatewayFlags...)
			}
			if node.Role == localcluster.RolePeer {
				node.Command = append(node.Command, s.options.PeerFlags...)
			}
			node.Command = s.pinCommand(node.Role, node.Command)
		},
	})
	if err != nil {
		return err
	}
	s.stopFunctions = append(s.stopFunctions, cluster.Stop)
	manifest := cluster.Manifest()
	for _, node := range manifest.Nodes {
		if node.Role != roleGateway || s.clientTLS == nil {
			s.processes = append(s.processes, usage.Process{Role: node.Role, PID: node.PID})
			continue
		}
		// A local cluster starts only with plain HTTP.
		if err := cluster.KillNode(node.Name); err != nil {
			return err
		}
		command := append(node.Command, "--tls-certificate-file="+s.certificatePath, "--tls-key-file="+s.certificatePath)
		if err := s.startExternalProcess(node.Role, "secure-"+node.Name, nil, command...); err != nil {
			return err
		}
	}
	gateways := newHoldfastEndpoint(s.applyScheme(manifest.Gateways...), manifest.Token)
	s.endpoints[apiNative] = gateways
	for index := range manifest.Gateways {
		if err := s.retryUntilReady(ctx, func(c *client) error { _, err := gateways.uploadFile(c, index, []byte("ready")); return err }); err != nil {
			return err
		}
	}
	if !slices.Contains(s.options.APIs, apiS3) {
		return nil
	}
	return s.addS3Endpoint(ctx, newS3Endpoint(s.applyScheme(manifest.S3.Endpoints...), manifest.S3.AccessKey, manifest.S3.SecretKey))
}

func (s *system) addS3Endpoint(ctx context.Context, added s3Endpoint) error {
	s.endpoints[apiS3] = added
	return s.retryUntilReady(ctx, added.createBucket)
}

func (s *system) retryUntilReady(ctx context.Context, attempt func(*client) error) error {
	c := s.newClient()
	defer c.closeConnections()
	for deadline := time.Now().Add(startTimeout); ; time.Sleep(startPollInterval) {
		err := attempt(c)
		if err == nil || ctx.Err() != nil {
			return ctx.Err()
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("not ready after %v; logs are in %s: %w", startTimeout, s.directory, err)
		}
	}
}
