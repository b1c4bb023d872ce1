package siteloss

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/base/childprocess"
	"github.com/selwyn-commons/holdfast/internal/base/httpfetch"
	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/lab/homelink"
	"github.com/selwyn-commons/holdfast/internal/lab/loopdisk"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/identity"
)

const (
	maxServerCount = 100
	pollInterval   = 250 * time.Millisecond
	// cacheBytes is far below the preloaded files' size, so that most reads need a peer.
	cacheBytes = 1 << 20
)

type server struct {
	name, dataDirectory string
	arguments           []string
	// disk is mounted only in a run with power losses.
	disk      loopdisk.Disk
	isMounted bool
	process   *childprocess.Process
}

type site struct {
	name, deviceName, prefix string
	home                     *homelink.Home
	servers                  []*server
}

// applyToServers calls operation for all servers at once.
func (s *site) applyToServers(operation func(*server) error) error {
	var group errgroup.Group
	for _, n := range s.servers {
		group.Go(func() error { return operation(n) })
	}
	return group.Wait()
}

type cluster struct {
	options          Options
	network          *homelink.Network
	sites            []*site
	peers            []*childprocess.Process
	clusterFile      *identity.ClusterFile
	gatewayAddresses []string
	gatewayURLs      []string
	token            string
}

func (c *cluster) getPath(name string) string { return filepath.Join(c.options.Directory, name) }

// startCluster returns a cluster that must be stopped, even with an error.
func startCluster(ctx context.Context, options Options) (c *cluster, err error) {
	c = &cluster{options: options, clusterFile: &identity.ClusterFile{Key: crypt.NewKey()}}
	if err := os.Mkdir(options.Directory, 0o700); err != nil {
		return c, err
	}
	if c.network, err = homelink.NewNetwork(options.Load.Seed); err != nil {
		return c, err
	}
	if err := os.WriteFile("/proc/sys/net/ipv4/ip_forward", []byte("1"), 0); err != nil {
		return c, err
	}
	for index := range siteCount {
		if err := c.addSite(index); err != nil {
			return c, err
		}
	}
	if err := c.clusterFile.Save(c.getPath("cluster-file.json")); err != nil {
		return c, err
	}
	for _, s := range c.sites {
		if err := c.restartSite(s); err != nil {
			return c, err
		}
	}
	command := exec.CommandContext(ctx, options.Executable, "init", "--trial", "--cluster-file="+c.getPath("cluster-file.json"), "--timeout=1m",
		fmt.Sprint("--shards=", options.ShardCount), fmt.Sprint("--replicas=", options.ReplicaCount), "--max-volume-bytes=1MiB")
	token, err := command.Output()
	if err != nil {
		return c, fmt.Errorf("run holdfast init: %w", err)
	}
	c.token = strings.TrimSpace(string(token))
	if err := c.startPeers(); err != nil {
		return c, err
	}
	return c, c.waitUntil(ctx, func(ctx context.Context) error { return errors.Join(c.checkPeers(ctx), c.checkRepaired(ctx)) })
}

func (c *cluster) addSite(index int) (err error) {
	s := &site{name: fmt.Sprint("site-", index), deviceName: fmt.Sprint("home", index), prefix: fmt.Sprintf("198.19.%d.0/24", index)}
	if s.home, err = c.network.AddHome(c.getLink()); err != nil {
		return err
	}
	c.sites = append(c.sites, s)
	err = errors.Join(runIP("route add %s dev %s src %s", s.prefix, s.deviceName, homelink.HostAddress),
		s.home.Run(func() error { return runIP("route add local %s dev lo", s.prefix) }))
	if err != nil {
		return err
	}
	for serverIndex := range 2 * c.options.ServerCount {
		host, role := fmt.Sprintf("198.19.%d.%d", index, serverIndex+1), localcluster.RoleCoordinator
		flags := []string{"--link-address=" + host + ":7500", "--cluster-file=" + c.getPath("cluster-file.json")}
		if serverIndex < c.options.ServerCount {
			c.clusterFile.CoordinatorAddresses = append(c.clusterFile.CoordinatorAddresses, host+":7500")
		} else {
			role, flags = localcluster.RoleGateway, append(flags, "--http-address="+host+":7400", fmt.Sprint("--cache-bytes=", cacheBytes), "--disk-cache-bytes=0")
			c.gatewayAddresses, c.gatewayURLs = append(c.gatewayAddresses, host+":7500"), append(c.gatewayURLs, "http://"+host+":7400")
		}
		if !c.options.OmitsSites {
			flags = append(flags, "--site="+s.name)
		}
		n := &server{name: role + "-" + host}
		n.disk.MountPoint, n.dataDirectory = c.getPath(n.name), filepath.Join(c.getPath(n.name), "data")
		n.arguments, s.servers = append([]string{role, "--data-directory=" + n.dataDirectory}, flags...), append(s.servers, n)
		if slices.Contains(c.options.Faults, faultPowerLoss) {
			if err := n.disk.Create(); err != nil {
				return err
			}
			n.isMounted = true
		}
	}
	return nil
}

func (c *cluster) reportExit(name string) func(*os.ProcessState) {
	return func(state *os.ProcessState) { c.options.Logger.Warn("node exited", "node", name, "state", state) }
}

func (c *cluster) startServer(s *site, n *server) (err error) {
	n.process, err = childprocess.StartWithin(s.home.Run, exec.Command(c.options.Executable, n.arguments...), c.getPath(n.name+".log"), c.reportExit(n.name))
	return err
}

func (c *cluster) startPeers() error {
	authority := identity.NewAuthority(c.clusterFile.Key)
	for _, peer := range localcluster.GeneratePeers(c.options.PeerCount) {
		name := peer.Spec.Name
		invitation, _ := authority.NewInvitation(identity.InvitationOptions{GatewayAddresses: c.gatewayAddresses, PeerName: name})
		arguments := []string{localcluster.RolePeer, "--data-directory=" + c.getPath(name), "--invitation=" + invitation, "--ignore-disk-size"}
		command := exec.Command(c.options.Executable, append(arguments, localcluster.BuildSpecFlags(peer.Spec)...)...)
		command.Env = append(os.Environ(), "GOMAXPROCS=1")
		process, err := childprocess.Start(command, c.getPath(name+".log"), c.reportExit(name))
		if err != nil {
			return err
		}
		c.peers = append(c.peers, process)
	}
	return nil
}

func (c *cluster) stop() (err error) {
	for _, peer := range c.peers {
		err = errors.Join(err, peer.Kill())
	}
	for _, s := range c.sites {
		err = errors.Join(err, s.applyToServers(func(n *server) (err error) {
			if n.process != nil {
				err = n.process.Kill()
			}
			if n.isMounted {
				err = errors.Join(err, n.disk.Unmount())
			}
			return err
		}))
	}
	if c.network != nil {
		c.network.Close()
	}
	return err
}

func (c *cluster) waitUntil(parent context.Context, check func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(parent, repairTimeout)
	defer cancel()
	for {
		err := check(ctx)
		if err == nil {
			return nil
		}
		if !syncutil.Sleep(ctx, pollInterval) {
			return fmt.Errorf("%w: %w; see the logs in %s", ctx.Err(), err, c.options.Directory)
		}
	}
}

func (c *cluster) connect(gatewayURL string) (*client.Client, error) {
	return client.New(client.Options{Gateways: []string{gatewayURL}, Token: c.token, MaxAttempts: 1})
}

// checkPeers fails until all peers are online, and all gateways are healthy.
func (c *cluster) checkPeers(ctx context.Context) error {
	for _, url := range c.gatewayURLs {
		if _, err := httpfetch.FetchBody(ctx, url+"/healthz"); err != nil {
			return err
		}
	}
	gateway, err := c.connect(c.gatewayURLs[0])
	if err != nil {
		return err
	}
	defer gateway.Close()
	status, err := gateway.GetStatus(ctx)
	if err == nil && (status.PeersOnline < int64(len(c.peers)) || !status.AcceptingUploads) {
		return fmt.Errorf("%d of %d peers are online", status.PeersOnline, len(c.peers))
	}
	return err
}

// checkRepaired asks one gateway what holdfast status would show.
func (c *cluster) checkRepaired(ctx context.Context) error {
	gateway, err := c.connect(c.gatewayURLs[0])
	if err != nil {
		return err
	}
	defer gateway.Close()
	log, err := gateway.GetCatalogLog(ctx)
	switch tolerance := log.FaultTolerance; {
	case err != nil:
		return err
	case log.State != client.LogHealthy:
		return fmt.Errorf("the catalog is %s: %v", log.State, log.Problems)
	case tolerance == nil: // An earlier release shows no more.
		return nil
	case len(tolerance.UnreadyServers) > 0 || tolerance.MovingGroupCount > 0 || tolerance.CoordinatorCount == 0 || tolerance.LogStoreCount == 0 ||
		slices.ContainsFunc(tolerance.Sites, func(site client.Site) bool { return !site.MayFail }):
		return fmt.Errorf("the fault tolerance is %+v", *tolerance)
	}
	return nil
}
