package localcluster

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"sync"
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/identity"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	clusterFileName          = "cluster-file.json"
	nodesDirectoryName       = "nodes"
	logsDirectoryName        = "logs"
	invitationsDirectoryName = "invitations"
)

// A node's name is also a file name.
// The pattern is compiled on first use, because it takes 2.5 MB that every peer process would otherwise keep.
var getNodeNamePattern = sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(`^[\pL\pN_][\pL\pN_.@+=-]{0,63}$`) })

func (c *Cluster) getClusterFilePath() string {
	return filepath.Join(c.options.Directory, clusterFileName)
}

func (c *Cluster) getInvitationPath(peerName string) string {
	return filepath.Join(c.options.Directory, invitationsDirectoryName, peerName+".txt")
}

// defineNodes builds the command line of every node. It touches no file.
func (c *Cluster) defineNodes() error {
	for index, peer := range c.options.Peers {
		if name := peer.Spec.GetName(); !getNodeNamePattern().MatchString(name) {
			return fmt.Errorf("peer %d has name %q; expected it to match %s", index, name, getNodeNamePattern())
		}
		added := c.addNode(peer.Spec.Name, RolePeer, "", c.buildPeerFlags(peer.Spec)...)
		added.isDeferred, added.spec = peer.Stopped, peer.Spec
	}
	clusterFileFlag := "--cluster-file=" + c.getClusterFilePath()
	httpAddresses, s3Addresses := c.layout.listHTTPAddresses(), c.layout.listS3Addresses()
	for index, address := range c.layout.listGatewayAddresses() {
		flags := []string{clusterFileFlag, "--link-address=" + address, "--http-address=" + httpAddresses[index], "--s3-address=" + s3Addresses[index]}
		flags = append(flags, "--s3-domain=localhost,s3.localhost")
		if c.options.GatewayCacheBytes != 0 {
			flags = append(flags, fmt.Sprintf("--cache-bytes=%d", max(c.options.GatewayCacheBytes, 0)))
		}
		if c.options.GatewayDiskCacheBytes != 0 {
			flags = append(flags, fmt.Sprintf("--disk-cache-bytes=%d", max(c.options.GatewayDiskCacheBytes, 0)))
		}
		if c.options.PeerDelay > 0 {
			flags = append(flags, "--peer-send-delay="+c.options.PeerDelay.String())
		}
		if c.options.SizeScale != 0 && c.options.SizeScale != 1 {
			flags = append(flags, fmt.Sprintf("--size-scale=%v", c.options.SizeScale))
		}
		if c.options.PublicRead {
			flags = append(flags, "--public-read")
		}
		c.addNode(fmt.Sprintf("%s-%d", RoleGateway, index), RoleGateway, c.layout.getSite(index, c.layout.GatewayCount), flags...)
	}
	metricsAddresses := c.layout.listMetricsAddresses()
	for index, address := range c.layout.listCoordinatorAddresses() {
		c.addNode(fmt.Sprintf("%s-%d", RoleCoordinator, index), RoleCoordinator, c.layout.getSite(index, c.layout.CoordinatorCount),
			clusterFileFlag, "--link-address="+address, "--metrics-address="+metricsAddresses[index])
	}
	for _, node := range c.nodes {
		if c.nodesByName[node.Name] != nil {
			return fmt.Errorf("two nodes have the name %q", node.Name)
		}
		c.nodesByName[node.Name] = node
	}
	return nil
}

func (c *Cluster) addNode(name, role, site string, flags ...string) *node {
	if site != "" {
		flags = append(flags, "--site="+site)
	}
	dataDirectory := filepath.Join(c.options.Directory, nodesDirectoryName, name)
	if role != RolePeer && c.options.ServerMemoryBytes != 0 {
		flags = append(flags, fmt.Sprintf("--memory-bytes=%d", c.options.ServerMemoryBytes))
	}
	added := &node{Node: Node{
		Name:          name,
		Role:          role,
		Site:          site,
		DataDirectory: dataDirectory,
		LogFile:       filepath.Join(c.options.Directory, logsDirectoryName, name+".log"),
		Command:       append([]string{c.options.Executable, role, "--data-directory=" + dataDirectory}, flags...),
	}}
	if c.options.EditNode != nil {
		c.options.EditNode(&added.Node)
	}
	c.nodes = append(c.nodes, added)
	return added
}

// BuildSpecFlags returns the flags with which a peer declares spec.
func BuildSpecFlags(spec *wire.PeerSpec) []string {
	timeZone := ""
	if spec.TimeZoneMinutes != nil {
		sign, minutes := '+', spec.GetTimeZoneMinutes()
		if minutes < 0 {
			sign, minutes = '-', -minutes
		}
		timeZone = fmt.Sprintf("%c%02d:%02d", sign, minutes/60, minutes%60)
	}
	return []string{
		"--name=" + spec.Name,
		"--time-zone=" + timeZone,
		"--isp=" + spec.Network,
		fmt.Sprintf("--quota=%dB", spec.QuotaBytes),
		fmt.Sprintf("--uplink=%dB/s", spec.UplinkBytesPerSecond),
	}
}

func (c *Cluster) buildPeerFlags(spec *wire.PeerSpec) []string {
	flags := append([]string{"--invitation-file=" + c.getInvitationPath(spec.Name)}, BuildSpecFlags(spec)...)
	if settings := c.layout.Settings; settings != nil && settings.IsTrial != nil && !*settings.IsTrial {
		// Otherwise all peers would be one churn group.
		flags = append(flags, "--computer-name="+spec.Name)
	}
	if c.options.IgnoresDiskSize {
		flags = append(flags, "--ignore-disk-size")
	}
	if delay := c.getPeerSendDelay(); delay > 0 {
		flags = append(flags, "--send-delay="+delay.String())
	}
	return flags
}

// getPeerSendDelay returns 0 if the cluster's own gateways apply Options.PeerDelay.
func (c *Cluster) getPeerSendDelay() time.Duration {
	if c.layout.GatewayCount > 0 {
		return 0
	}
	return c.options.PeerDelay
}

// writeInvitations gives each peer a personal invitation, so that it keeps its ID after its disk is wiped. The files
// are not synced: one that a crash left incomplete is replaced by the next run.
func (c *Cluster) writeInvitations(gatewayAddresses []string) error {
	for _, spec := range c.layout.Peers {
		path := c.getInvitationPath(spec.Name)
		if existing, err := os.ReadFile(path); err == nil {
			if _, err := c.authority.VerifyInvitation(string(existing)); err == nil {
				continue
			}
		}
		text, _ := c.authority.NewInvitation(identity.InvitationOptions{GatewayAddresses: gatewayAddresses, PeerName: spec.Name})
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			return err
		}
	}
	return nil
}
