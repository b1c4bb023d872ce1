package reference

import (
	"cmp"
	"context"
	"crypto/rand"
	_ "embed"
	"errors"
	"fmt"
	"math"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"text/template"
	"time"
	"unicode"

	"github.com/selwyn-commons/holdfast/internal/lab/homelink"
	"github.com/selwyn-commons/holdfast/internal/lab/hostgroup"
)

const (
	// A SeaweedFS server listens for gRPC on the port after its HTTP port.
	volumeBasePort, filerBasePort, portsPerServer = 3000, 13000, 2
	redisPort                                     = coordinatorPort + portsPerServer
	maxVolumeServerCount                          = (hostGroupPort - volumeBasePort) / portsPerServer
)

//go:embed seaweedfs_nginx.conf
var nginxTemplateText string

var nginxTemplate = template.Must(template.New("nginx").Parse(nginxTemplateText))

// seaweedSystem is the rival. Its coordinator is a SeaweedFS master with Redis for the filers' metadata, a gateway is an
// nginx cache with a filer, and a peer is a volume server.
type seaweedSystem struct {
	seaweedStore
	population                                  *population
	replication, redisPassword, certificatePath string
	transport                                   http.Transport
	// gatewayDirectories is written only between phases.
	gatewayDirectories map[int]string

	mutex sync.Mutex
	// volumes also has the offline holders, which the master forgets.
	volumes map[int]*seaweedVolume
}

func newSeaweedSystem(ctx context.Context, h *host) (_ system, err error) {
	for _, program := range []string{"bash", "weed", "nginx", "redis-server"} {
		if _, err := exec.LookPath(program); err != nil {
			return nil, fmt.Errorf("system %s: %w", systemSeaweedFS, err)
		}
	}
	s := &seaweedSystem{
		seaweedStore: seaweedStore{h.options}, population: h.population, certificatePath: h.certificate.path,
		transport:          http.Transport{MaxIdleConnsPerHost: queryConcurrency, TLSClientConfig: h.certificate.clientConfig.Clone()},
		gatewayDirectories: map[int]string{}, volumes: map[int]*seaweedVolume{},
	}
	serverCounts := map[string]int{}
	for index := range h.population.findOnline(noonTime) {
		serverCounts[getDataCenter(h.population.members[index])]++
	}
	if s.replication, err = chooseReplication(serverCounts); err != nil {
		return nil, err
	}
	h.options.Logger.Info("starting SeaweedFS", "replication", s.replication)
	password := rand.Text()
	s.redisPassword, err = hostgroup.Scatter(ctx, h.group, func(int) string { return password })
	return s, err
}

func quoteWords(words ...string) (text string) {
	for _, word := range words {
		text += " '" + strings.ReplaceAll(word, "'", `'\''`) + "'"
	}
	return text
}

// buildShellCommand returns a command that writes files into directory, runs commands there, and exits when one of them
// does. Further arguments go to the last of commands.
func buildShellCommand(directory string, files map[string]string, commands ...[]string) []string {
	script := fmt.Sprintf("set -e; ulimit -n hard; mkdir -p%s; cd%[1]s; ", quoteWords(directory))
	for name, content := range files {
		script += fmt.Sprintf("printf %%s%s >%s; ", quoteWords(content), quoteWords(name))
	}
	var jobs []string
	for _, command := range commands {
		jobs = append(jobs, quoteWords(command...))
	}
	return []string{"bash", "-c", script + strings.Join(jobs, " &") + ` "$@" & wait -n`, "bash"}
}

func buildWeedCommand(subcommand, address string, flags ...string) []string {
	host, portText, _ := net.SplitHostPort(address) // Options builds valid addresses.
	port, _ := strconv.Atoi(portText)
	return append([]string{"weed", "-logtostderr", subcommand, "-ip=" + host, "-port=" + portText, fmt.Sprint("-port.grpc=", port+1)}, flags...)
}

func (s *seaweedSystem) buildMasterFlag() string {
	return fmt.Sprintf("-master=%s.%d", s.options.getCoordinatorAddress(0), coordinatorPort+1)
}

func (s *seaweedSystem) getFilerAddress(index int) string {
	return s.options.getAddress(s.options.CoordinatorCount+index, filerBasePort+portsPerServer*index)
}

func getVolumePort(memberIndex int) int { return volumeBasePort + portsPerServer*memberIndex }

func (s *seaweedSystem) buildCoordinatorCommand(index int, dataDirectory string) []string {
	address := s.options.getCoordinatorAddress(index)
	host, _, _ := net.SplitHostPort(address)
	return buildShellCommand(dataDirectory, nil,
		[]string{"redis-server", "--bind", host, "--port", strconv.Itoa(redisPort), "--requirepass", s.redisPassword, "--appendonly", "yes"},
		buildWeedCommand("master", address, "-mdir=.", "-peers=none", "-telemetry=false", "-volumeSizeLimitMB=1024", "-defaultReplication="+s.replication))
}

func (s *seaweedSystem) buildGatewayCommand(index int, dataDirectory string, phase *Phase, cacheBytes int64) []string {
	s.gatewayDirectories[index] = dataDirectory
	// A gateway reaches its own cache on another port than linkPort, whose bytes count as traffic between gateways.
	localAddress := s.options.getGatewayAddress(index, s3Port)
	var cacheAddresses []string
	for other := range s.options.GatewayCount {
		if other == index {
			cacheAddresses = append(cacheAddresses, localAddress)
		} else if cacheBytes > 0 {
			cacheAddresses = append(cacheAddresses, s.options.getGatewayAddress(other, linkPort))
		}
	}
	workerCount := cmp.Or(s.options.GatewayCoreCount, runtime.GOMAXPROCS(0))
	if phase.Kind == kindPreload || !s.options.IsSingleHost() {
		workerCount = runtime.GOMAXPROCS(0)
	}
	var configuration strings.Builder
	// The template is constant, and a Builder cannot fail.
	_ = nginxTemplate.Execute(&configuration, map[string]any{
		"WorkerCount": workerCount, "UsesHTTPS": phase.Protocol == protocolHTTP2, "CertificatePath": s.certificatePath,
		"AttemptCount": 4, "CacheBytes": cacheBytes, "CacheAddresses": cacheAddresses, "LocalAddress": localAddress,
		"ClientAddress": s.options.getGatewayAddress(index, httpPort), "LinkAddress": s.options.getGatewayAddress(index, linkPort), "FilerAddress": s.getFilerAddress(index),
	})
	files := map[string]string{
		"nginx.conf": configuration.String(),
		"filer.toml": fmt.Sprintf("[redis2]\nenabled = true\naddress = %q\npassword = %q\n", s.options.getAddress(0, redisPort), s.redisPassword),
	}
	filer := buildWeedCommand("filer", s.getFilerAddress(index), "-localSocket=filer.sock", s.buildMasterFlag())
	// The filer that initializes the metadata store exits if another has registered and is not listening yet.
	retryOnce := []string{"bash", "-c", `"$@" || "$@"`, "bash"}
	return buildShellCommand(dataDirectory, files, []string{"nginx", "-p", ".", "-c", "nginx.conf"}, append(retryOnce, filer...))
}

// computeSlotCount weights a volume server, because the master places volumes in proportion to free slots and the filer
// reads from a random replica over one connection. The weight is the uplink's rate times that of one TCP connection.
func computeSlotCount(link homelink.Link) int {
	const minSlotCount, slotsPerWeight, maxUplinkMegabits, maxConnectionMegabits, segmentMegabits = 20, 5, 100, 20, 1448 * 8 / 1e6
	uplinkMegabits := min(float64(link.UplinkBytesPerSecond)*8/1e6, maxUplinkMegabits)
	connectionMegabits := segmentMegabits / link.RoundTrip.Seconds() * math.Sqrt(1.5/link.LossRate)
	return minSlotCount + int(slotsPerWeight*uplinkMegabits*min(connectionMegabits, uplinkMegabits, maxConnectionMegabits))
}

func (s *seaweedSystem) buildPeerCommand(index int, dataDirectory string) []string {
	m, firstHost := s.population.members[index], s.options.getFirstPeerHost()
	address := s.options.getAddress(firstHost+index%max(1, len(s.options.Hosts)-firstHost), getVolumePort(index))
	return buildShellCommand(dataDirectory, nil, buildWeedCommand("volume", address, "-ip.bind=0.0.0.0", "-dir=.", s.buildMasterFlag(),
		"-dataCenter="+getDataCenter(m), fmt.Sprint("-max=", computeSlotCount(m.link))))
}

// fetchCounters sums what nginx has received from the filer. A line of the log has one number for each attempt.
func (s *seaweedSystem) fetchCounters(_ context.Context, gatewayIndex int) (map[string]float64, error) {
	log, err := os.ReadFile(filepath.Join(s.gatewayDirectories[gatewayIndex], "fetched.log"))
	counters := map[string]float64{}
	for field := range strings.FieldsFuncSeq(string(log), func(r rune) bool { return !unicode.IsDigit(r) }) {
		byteCount, _ := strconv.ParseFloat(field, 64) // field has only digits.
		counters[fetchedBytesCounter] += byteCount
		counters["filer_requests_total"]++
	}
	return counters, err
}

func (*seaweedSystem) listMeasurementFiles(string) []string { return nil }
func (*seaweedSystem) countLedShards(context.Context, int) (int, error) {
	return 0, errors.ErrUnsupported
}
func (*seaweedSystem) setClock(context.Context, time.Duration, float64) error { return nil }
func (s *seaweedSystem) close()                                               { s.transport.CloseIdleConnections() }

func (s *seaweedSystem) initialize(ctx context.Context, _ *hostgroup.Group) error {
	return waitUntil(ctx, "the master has started", func(ctx context.Context) error {
		_, err := s.fetchTopology(ctx)
		return err
	})
}
