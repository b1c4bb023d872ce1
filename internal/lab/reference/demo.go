package reference

import (
	"fmt"
	"math/rand/v2"
	"net"
	"time"

	"github.com/selwyn-commons/holdfast/internal/lab/homelink"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const loopbackHost = "127.0.0.1"

// NewDemoOptions returns a run that fits in two minutes, two cores and 2 GB of disk.
func NewDemoOptions() Options {
	options, phase := NewDefaultOptions(), NewDefaultPhase()
	options.MemberCount, options.FileCount, options.GatewayCount, options.PreloadDelay = 60, 100, 2, 10*time.Second
	// A laptop has no cores to reserve, and one upload time keeps the preload short.
	options.CoordinatorCount, options.GatewayCoreCount, options.Placement, phase.HasKills = 1, 0, placementNoon, false
	options.Settings.MaxVolumeBytes, options.Settings.ReplicaCount = 2<<20, wire.ChooseReplicaCount(options.CoordinatorCount)
	phase.Name, phase.Kind, phase.Warmup, phase.Duration, phase.Drain = kindEvening, kindEvening, 20*time.Second, time.Minute, 10*time.Second
	// Reads of 100 files are less concentrated than those of 10,000, so a similar hit rate needs a larger share.
	phase.CacheShare, phase.ReadFactor = 0.2, 0.5
	options.Phases = []Phase{phase}
	return options
}

// CheckEmulation returns the reason why this process, which has called homelink.Isolate, cannot emulate links, or nil.
func CheckEmulation() error {
	network, err := homelink.NewNetwork(0)
	if err != nil {
		return err
	}
	defer network.Close()
	if _, err := network.AddHome(homelink.Link{}); err != nil {
		return err
	}
	f, err := openFirewall()
	if err != nil {
		return fmt.Errorf("add nftables rules: %w", err)
	}
	return f.close()
}

// selectPortOffset finds free ports for the servers, below the ephemeral range.
func (o *Options) selectPortOffset() (err error) {
	const maxPortOffset, attemptCount = 17_000, 100
	for range attemptCount {
		o.portOffset = rand.IntN(maxPortOffset)
		if err = o.checkPorts(); err == nil {
			return nil
		}
	}
	return fmt.Errorf("find free ports: %w", err)
}

func (o *Options) checkPorts() error {
	for index := range max(o.CoordinatorCount, o.GatewayCount) {
		for _, basePort := range []int{coordinatorPort, linkPort, httpPort, s3Port, metricsPort} {
			listener, err := net.Listen("tcp", o.getAddress(0, basePort+index))
			if err != nil {
				return err
			}
			listener.Close()
		}
	}
	return nil
}

// buildLinkFlags makes a peer apply the rate and the round trip of link to what it sends.
func buildLinkFlags(link homelink.Link) []string {
	return []string{fmt.Sprintf("--uplink=%dB/s", link.UplinkBytesPerSecond), fmt.Sprint("--send-delay=", link.RoundTrip)}
}
