package reference

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/base/httpfetch"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/lab/hostgroup"
	"github.com/selwyn-commons/holdfast/internal/lab/reference/workload"
	"github.com/selwyn-commons/holdfast/internal/lab/remote"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/identity"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// holdfastSystem runs any release of holdfast through its role commands.
type holdfastSystem struct {
	*holdfastStore
	population                                  *population
	authority                                   *identity.Authority
	clusterFile                                 identity.ClusterFile
	clusterFilePath                             string
	memberIndexes                               map[string]int
	transport                                   http.Transport
	certificatePath                             string
	checksDiskSize, detectsComputers, hasBucket bool
	// servers is set by initialize.
	servers *remote.Servers
}

func newHoldfastSystem(ctx context.Context, h *host) (_ system, err error) {
	if h.options.Executable == "" {
		if h.options.Executable, err = localcluster.FindExecutable(); err != nil {
			return nil, err
		}
	}
	generatedKey := crypt.NewKey()
	key, err := hostgroup.Scatter(ctx, h.group, func(int) crypt.Key { return generatedKey })
	if err != nil {
		return nil, err
	}
	s := &holdfastSystem{
		population: h.population, authority: identity.NewAuthority(key), memberIndexes: map[string]int{},
		transport: http.Transport{MaxIdleConnsPerHost: queryConcurrency, TLSClientConfig: h.certificate.clientConfig.Clone()}, certificatePath: h.certificate.path,
		clusterFile: identity.ClusterFile{Key: key}, clusterFilePath: filepath.Join(h.directory, "cluster-file.json"),
	}
	s.checksDiskSize = acceptsFlag(h.options.Executable, rolePeer, "--ignore-disk-size")
	s.detectsComputers = acceptsFlag(h.options.Executable, rolePeer, "--computer-name=name")
	s.holdfastStore = &holdfastStore{options: h.options, idleClients: map[bool][]*client.Client{}}
	for index := range h.options.CoordinatorCount {
		s.clusterFile.CoordinatorAddresses = append(s.clusterFile.CoordinatorAddresses, h.options.getCoordinatorAddress(index))
	}
	for index, member := range h.population.members {
		s.memberIndexes[member.Spec.Name] = index
	}
	return s, s.clusterFile.Save(s.clusterFilePath)
}

// acceptsFlag reports whether a release has a flag, which may be hidden.
func acceptsFlag(executable string, r role, flag string) bool {
	return exec.Command(executable, string(r), flag, "--help").Run() == nil
}

func (s *holdfastSystem) buildCoordinatorCommand(index int, dataDirectory string) []string {
	return []string{
		s.options.Executable, "coordinator", "--data-directory=" + dataDirectory, "--cluster-file=" + s.clusterFilePath,
		"--link-address=" + s.options.getCoordinatorAddress(index), "--metrics-address=" + s.options.getAddress(index, metricsPort+index),
	}
}

func (s *holdfastSystem) buildGatewayCommand(index int, dataDirectory string, phase *Phase, cacheBytes int64) []string {
	executable := cmp.Or(phase.GatewayExecutable, s.options.Executable)
	command := []string{
		executable, "gateway", "--data-directory=" + dataDirectory, "--cluster-file=" + s.clusterFilePath,
		"--link-address=" + s.options.getGatewayAddress(index, linkPort), "--http-address=" + s.options.getGatewayAddress(index, httpPort),
		"--s3-address=" + s.options.getGatewayAddress(index, s3Port),
	}
	if phase.Protocol == protocolHTTP2 {
		command = append(command, "--tls-certificate-file="+s.certificatePath, "--tls-key-file="+s.certificatePath)
	}
	if !s.options.IsSingleHost() && acceptsFlag(executable, roleGateway, "--s3-domain=host") {
		command = append(command, "--s3-domain="+s.options.getGatewayURL(index, s3Port).Hostname())
	}
	if phase.HasRedirects {
		command = append(command, "--public-url="+s.options.getGatewayURL(index, httpPort).String())
	}
	if acceptsFlag(executable, roleGateway, "--disk-cache-bytes=0") {
		diskBytes := cacheBytes * 9 / 10
		command, cacheBytes = append(command, fmt.Sprint("--disk-cache-bytes=", diskBytes)), cacheBytes-diskBytes
	}
	return append(command, fmt.Sprint("--cache-bytes=", cacheBytes))
}

func (s *holdfastSystem) buildPeerCommand(index int, dataDirectory string) []string {
	spec := s.population.members[index].Spec
	invitationOptions := identity.InvitationOptions{PeerName: spec.Name}
	for gatewayIndex := range s.options.GatewayCount {
		invitationOptions.GatewayAddresses = append(invitationOptions.GatewayAddresses, s.options.getGatewayAddress(gatewayIndex, linkPort))
	}
	invitation, _ := s.authority.NewInvitation(invitationOptions)
	command := []string{s.options.Executable, "peer", "--data-directory=" + dataDirectory, "--invitation=" + invitation}
	if s.checksDiskSize {
		command = append(command, "--ignore-disk-size")
	}
	// On several hosts, the homes of each share its address, and would count as one computer.
	if s.detectsComputers {
		command = append(command, "--computer-name="+spec.Name)
	}
	if monthlyBytes := s.population.members[index].monthlyTrafficBytes; monthlyBytes > 0 {
		command = append(command, fmt.Sprintf("--monthly-traffic=%dB", monthlyBytes))
	}
	return append(command, localcluster.BuildSpecFlags(spec)...)
}

func (s *holdfastSystem) listMeasurementFiles(dataDirectory string) []string {
	return []string{filepath.Join(dataDirectory, "holdfast-uplink.json")}
}

// runInit returns the access key. The release under test bootstraps its own catalog, whose version may be older.
func (s *holdfastSystem) runInit(ctx context.Context) (string, error) {
	settings := s.options.Settings
	command := exec.CommandContext(ctx, s.options.Executable, "init", "--json", "--cluster-file="+s.clusterFilePath, fmt.Sprint("--timeout=", stepTimeout),
		fmt.Sprint("--shards=", settings.ShardCount), fmt.Sprint("--replicas=", settings.ReplicaCount), fmt.Sprint("--max-volume-bytes=", settings.MaxVolumeBytes),
		fmt.Sprint("--target=", settings.Target), fmt.Sprint("--spare=", settings.Spare), fmt.Sprint("--floor=", settings.Floor),
		fmt.Sprint("--departure-timeout=", settings.GetDepartureTimeout()), fmt.Sprint("--heartbeat-interval=", settings.GetHeartbeatInterval()))
	// Earlier releases would refuse --trial.
	command.Env = append(command.Environ(), "HOLDFAST_TRIAL=1")
	var errorOutput bytes.Buffer
	command.Stderr = &errorOutput
	output, err := command.Output()
	if err != nil {
		return "", fmt.Errorf("run %s init: %w: %s", s.options.Executable, err, &errorOutput)
	}
	var result map[string]string
	err = json.Unmarshal(output, &result)
	return result["access_key"], err
}

func (s *holdfastSystem) initialize(ctx context.Context, group *hostgroup.Group) (err error) {
	if s.options.HostIndex == 0 {
		if s.accessKey, err = s.runInit(ctx); err != nil {
			return err
		}
		if err := s.importHistory(ctx); err != nil {
			return err
		}
	}
	s.accessKey, err = hostgroup.Scatter(ctx, group, func(int) string { return s.accessKey })
	s.token, s.secretKey = s.authority.DeriveToken(s.accessKey), s.authority.DeriveSecretKey(s.accessKey)
	return err
}

func (s *holdfastSystem) importHistory(ctx context.Context) (err error) {
	if s.servers, err = remote.Connect(ctx, s.clusterFilePath, s.options.Logger); err != nil {
		return err
	}
	return s.population.schedule.ImportHistory(ctx, s.servers.Client, s.servers.GetPeerID)
}

func (s *holdfastSystem) close() {
	if s.servers != nil {
		s.servers.Close()
	}
}

func (s *holdfastSystem) setClock(ctx context.Context, traceTime time.Duration, scale float64) error {
	return s.population.schedule.SetClock(ctx, s.servers.Client, traceTime, scale)
}

func (s *holdfastSystem) prepareUploads(ctx context.Context) error {
	if s.hasBucket {
		return nil
	}
	_, err := s.callGateway(ctx, 0, http.MethodPut, "/v1/buckets/"+bucketName)
	s.hasBucket = err == nil
	return err
}

func (s *holdfastSystem) fetchStatus(ctx context.Context, gatewayIndex int) (status client.Status, err error) {
	err = s.fetchJSON(ctx, gatewayIndex, "/v1/status", &status)
	return status, err
}

func (s *holdfastSystem) listHolders(ctx context.Context, file workload.File) (holders []int, err error) {
	var list client.CopyList
	err = s.fetchJSON(ctx, 0, "/v1/files/"+file.SHA256+"/copies", &list)
	for _, holder := range list.Copies {
		holders = append(holders, s.memberIndexes[holder.Peer])
	}
	return holders, err
}

func (s *holdfastSystem) fetchCounters(ctx context.Context, gatewayIndex int) (map[string]float64, error) {
	body, err := s.callGateway(ctx, gatewayIndex, http.MethodGet, "/metrics")
	if err != nil {
		return nil, err
	}
	parser, counters := expfmt.NewTextParser(model.UTF8Validation), map[string]float64{}
	families, err := parser.TextToMetricFamilies(bytes.NewReader(body))
	for familyName, family := range families {
		for _, metric := range family.Metric {
			if name, isOwn := strings.CutPrefix(familyName, "holdfast_gateway_"); isOwn && metric.Counter != nil {
				for _, label := range metric.Label {
					name += " " + label.GetValue()
				}
				counters[name] = metric.Counter.GetValue()
			}
		}
	}
	return counters, err
}

func (s *holdfastSystem) countLedShards(ctx context.Context, coordinatorIndex int) (count int, err error) {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	metrics, err := httpfetch.FetchBody(ctx, "http://"+s.options.getAddress(coordinatorIndex, metricsPort+coordinatorIndex)+"/metrics")
	for shard := range s.options.Settings.ShardCount {
		count += bytes.Count(metrics, fmt.Appendf(nil, "holdfast_raft_is_leader{group=\"%d\"} 1", wire.GetShardGroup(shard)))
	}
	return count, err
}

func (s *holdfastSystem) fetchJSON(ctx context.Context, gatewayIndex int, path string, value any) error {
	body, err := s.callGateway(ctx, gatewayIndex, http.MethodGet, path)
	if err != nil {
		return err
	}
	return json.Unmarshal(body, value)
}

func (s *holdfastSystem) callGateway(ctx context.Context, gatewayIndex int, method, path string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	request, err := s.newRequest(ctx, gatewayIndex, method, path)
	if err != nil {
		return nil, err
	}
	var body bytes.Buffer
	if err := workload.SendRequest(&s.transport, request, &body); err != nil {
		return nil, fmt.Errorf("%s %s: %w", method, request.URL, err)
	}
	return body.Bytes(), nil
}
