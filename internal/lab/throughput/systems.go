package throughput

import (
	"context"
	"crypto/rand"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"github.com/selwyn-commons/holdfast/internal/lab/usage"
	"github.com/selwyn-commons/holdfast/internal/localcluster"
	"github.com/selwyn-commons/holdfast/internal/syncutil"
)

const (
	loopbackHost      = "127.0.0.1"
	startTimeout      = 45 * time.Second
	startPollInterval = 250 * time.Millisecond
	volumeServerCount = 3
	// masterWarmupTime is how long a new SeaweedFS master refuses some assignments.
	masterWarmupTime = 17 * time.Second
	rivalAccessKey   = "throughput"
)

// system is a running set of server processes.
type system struct {
	options   *Options
	directory string
	endpoints map[string]endpoint
	processes []usage.Process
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
	"seaweedfs":         startSeaweedFS,
	"minio":             startMinIO,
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

func (s *system) pinCommand(command []string) []string {
	if s.options.ServerCPUs == "" {
		return command
	}
	return append([]string{"taskset", "-c", s.options.ServerCPUs}, command...)
}

// startHoldfast takes a target of zero for the default.
func (s *system) startHoldfast(ctx context.Context, cacheBytes int64, target uint32) error {
	settings := localcluster.NewDefaultSettings(1)
	if target > 0 {
		settings.Target = target
	}
	if cacheBytes == 0 {
		cacheBytes = -1
	}
	debugPorts, err := s.reservePorts(3)
	if err != nil {
		return err
	}
	s.releasePorts()
	cluster, err := localcluster.Start(ctx, localcluster.Options{
		Directory: s.directory, Executable: s.options.Executable, Settings: settings, GatewayCacheBytes: cacheBytes,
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
			node.Command = s.pinCommand(node.Command)
		},
	})
	if err != nil {
		return err
	}
	s.stopFunctions = append(s.stopFunctions, cluster.Stop)
	manifest := cluster.Manifest()
	for _, node := range manifest.Nodes {
		s.processes = append(s.processes, usage.Process{Role: node.Role, PID: node.PID})
	}
	s.endpoints[apiNative] = newHoldfastEndpoint(manifest.Gateways, manifest.Token)
	if !slices.Contains(s.options.APIs, apiS3) {
		return nil
	}
	return s.addS3Endpoint(ctx, newS3Endpoint(manifest.S3.Endpoints, manifest.S3.AccessKey, manifest.S3.SecretKey))
}

func (s *system) addS3Endpoint(ctx context.Context, added s3Endpoint) error {
	s.endpoints[apiS3] = added
	return s.retryUntilReady(ctx, added.createBucket)
}

func (s *system) retryUntilReady(ctx context.Context, attempt func(*client) error) error {
	c := newClient()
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

// startRivalProcess runs command in a new subdirectory called name, which is also its home directory.
func (s *system) startRivalProcess(role, name string, environment []string, command ...string) error {
	s.releasePorts()
	if _, err := exec.LookPath(command[0]); err != nil {
		return err
	}
	directory := filepath.Join(s.directory, name)
	if err := os.MkdirAll(filepath.Join(directory, "data"), 0o700); err != nil {
		return err
	}
	logFile, err := os.Create(directory + ".log")
	if err != nil {
		return err
	}
	defer logFile.Close()
	command = s.pinCommand(command)
	process := exec.Command(command[0], command[1:]...)
	process.Dir, process.Stdout, process.Stderr = directory, logFile, logFile
	process.Env = append([]string{"PATH=" + os.Getenv("PATH"), "HOME=" + directory, "TMPDIR=" + directory}, environment...)
	if err := process.Start(); err != nil {
		return err
	}
	s.processes = append(s.processes, usage.Process{Role: role, PID: process.Process.Pid})
	s.stopFunctions = append(s.stopFunctions, func() { _ = process.Process.Kill(); _ = process.Wait() })
	return nil
}

// startSeaweedFS runs a master, three volume servers that each store every file, a filer and the S3 gateway.
func startSeaweedFS(ctx context.Context, s *system) error {
	ports, err := s.reservePorts(2 * (volumeServerCount + 3))
	if err != nil {
		return err
	}
	// getNextAddress returns the next server's address in SeaweedFS's notation, which includes the gRPC port.
	getNextAddress := func() string { return fmt.Sprintf("%s:%d.%d", loopbackHost, ports[0], ports[1]) }
	startServer := func(role, name string, environment []string, flags ...string) (baseURL string, err error) {
		baseURL = fmt.Sprintf("http://%s:%d", loopbackHost, ports[0])
		command := []string{"weed", role, "-ip.bind=" + loopbackHost, fmt.Sprint("-port=", ports[0]), fmt.Sprint("-port.grpc=", ports[1])}
		if ports = ports[2:]; role != "s3" {
			command = append(command, "-ip="+loopbackHost)
		}
		return baseURL, s.startRivalProcess(role, name, environment, append(command, flags...)...)
	}
	masterFlag := "-master=" + getNextAddress()
	masterURL, err := startServer("master", "master", nil, "-mdir=data", "-peers=none", "-telemetry=false", "-defaultReplication=002", "-volumeSizeLimitMB=4096")
	if err != nil {
		return err
	}
	volumes := volumeEndpoint{master: requestBuilder{baseURLs: []string{masterURL}}}
	for index := range volumeServerCount {
		baseURL, err := startServer("volume", fmt.Sprint("volume-", index), nil, masterFlag, "-dir=data", "-max=64", "-preStopSeconds=0")
		if err != nil {
			return err
		}
		volumes.baseURLs = append(volumes.baseURLs, baseURL)
	}
	s.endpoints[apiNative] = volumes
	filerFlag, secretKey := "-filer="+getNextAddress(), rand.Text()
	if _, err := startServer("filer", "filer", nil, masterFlag, "-defaultStoreDir=data", "-localSocket=filer.sock"); err != nil {
		return err
	}
	s3URL, err := startServer("s3", "s3", []string{"AWS_ACCESS_KEY_ID=" + rivalAccessKey, "AWS_SECRET_ACCESS_KEY=" + secretKey},
		filerFlag, "-port.iceberg=0", "-localSocket=s3.sock", "-localFilerSocket=../filer/filer.sock")
	if err != nil {
		return err
	}
	syncutil.Sleep(ctx, masterWarmupTime)
	err = s.retryUntilReady(ctx, func(c *client) error { _, err := volumes.uploadFile(c, 0, []byte("ready")); return err })
	if err != nil {
		return err
	}
	return s.addS3Endpoint(ctx, newS3Endpoint([]string{s3URL}, rivalAccessKey, secretKey))
}

// startMinIO runs one process with one drive, which is its fastest layout and stores one copy.
func startMinIO(ctx context.Context, s *system) error {
	ports, err := s.reservePorts(1)
	if err != nil {
		return err
	}
	address, secretKey := fmt.Sprintf("%s:%d", loopbackHost, ports[0]), rand.Text()
	environment := []string{
		"MINIO_ROOT_USER=" + rivalAccessKey, "MINIO_ROOT_PASSWORD=" + secretKey,
		"MINIO_UPDATE=off", "MINIO_CALLHOME_ENABLE=off", "MINIO_BROWSER=off", "MINIO_SCANNER_SPEED=slowest",
	}
	if err := s.startRivalProcess("minio", "minio", environment, "minio", "server", "--quiet", "--address", address, "data"); err != nil {
		return err
	}
	return s.addS3Endpoint(ctx, newS3Endpoint([]string{"http://" + address}, rivalAccessKey, secretKey))
}
