package siteloss

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"

	"github.com/selwyn-commons/holdfast/internal/lab/homelink"
)

const (
	faultCutOff     = "cut-off"
	faultPartition  = "partition"
	faultPowerLoss  = "power-loss"
	faultEmptyDisks = "empty-disks"
)

type fault struct{ begin, end func(*cluster, *site) error }

var faultsByName = map[string]fault{
	// No packet enters or leaves the site.
	faultCutOff: {(*cluster).disconnectSite, (*cluster).connectSite},
	// Only the other sites lose it. The clients and the peers still reach its gateways.
	faultPartition: {
		func(c *cluster, s *site) error { return c.editPartitionRules("add", s) },
		func(c *cluster, s *site) error { return c.editPartitionRules("delete", s) },
	},
	// The servers end without closing a connection, and their unsynced writes are dropped.
	faultPowerLoss: {
		func(c *cluster, s *site) error {
			return errors.Join(c.disconnectSite(s), s.applyToServers(func(n *server) error {
				return errors.Join(n.process.Pause(), n.disk.CutPower(), n.process.Kill(), n.disk.Unmount(), n.disk.Mount())
			}))
		},
		(*cluster).restartSite,
	},
	faultEmptyDisks: {
		func(c *cluster, s *site) error {
			return errors.Join(c.disconnectSite(s), s.applyToServers(func(n *server) error {
				return errors.Join(n.process.Kill(), os.RemoveAll(n.dataDirectory))
			}))
		},
		(*cluster).restartSite,
	},
}

// getLink returns a site's link to the router. A packet between two sites crosses two of those.
func (c *cluster) getLink() homelink.Link {
	return homelink.Link{RoundTrip: c.options.RoundTrip / 2, HasLargeMTU: true}
}

func (c *cluster) connectSite(s *site) error { return s.home.SetLink(c.getLink()) }

func (c *cluster) disconnectSite(s *site) error {
	link := c.getLink()
	link.LossRate = 1
	return s.home.SetLink(link)
}

func (c *cluster) restartSite(s *site) error {
	return errors.Join(c.connectSite(s), s.applyToServers(func(n *server) error { return c.startServer(s, n) }))
}

// editPartitionRules adds or deletes the router's rules that drop the packets between s and the other sites.
func (c *cluster) editPartitionRules(verb string, s *site) error {
	err := runIP("rule %s iif %s blackhole", verb, s.deviceName)
	for _, other := range c.sites {
		if other != s {
			for _, destination := range []string{s.prefix, s.home.GetAddress()} {
				err = errors.Join(err, runIP("rule %s iif %s to %s blackhole", verb, other.deviceName, destination))
			}
		}
	}
	return err
}

// runIP runs iproute2's ip with the formatted words as its arguments.
func runIP(format string, values ...any) error {
	arguments := strings.Fields(fmt.Sprintf(format, values...))
	if output, err := exec.Command("ip", arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("ip %v: %w: %s", arguments, err, output)
	}
	return nil
}
