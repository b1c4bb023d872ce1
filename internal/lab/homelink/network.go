package homelink

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"sync"
)

const (
	// HostAddress is the host's address as seen from every home. It is in the range reserved for benchmarks (RFC 2544).
	HostAddress = "198.18.0.1"

	isolatedVariable = "HOLDFAST_LAB_ISOLATED"
	prefixBits       = 16
	maxHomeCount     = 1<<(32-prefixBits) - 3
)

// IsIsolated reports whether this is the second process of Isolate.
func IsIsolated() bool { return os.Getenv(isolatedVariable) != "" }

// Network is a set of homes. A network namespace can have one at a time. Its methods are safe for concurrent use.
type Network struct {
	seed uint64

	mutex     sync.Mutex
	homes     []*Home
	removeNAT func()
}

// Home is a network namespace behind a link.
type Home struct {
	namespace, homeDevice, hostDevice *os.File
	address                           net.IP
	deviceIndex                       int
	uplink, downlink                  forwarder
	forwardedPorts                    []int
	router                            *router // nil without kernel queues
}

// router is a namespace between a home and its TUN device, with a tbf queue on each side. On the home's own device such
// a queue would stay short, because TCP limits the bytes that it keeps in its host's queues.
type router struct {
	namespace                  *os.File
	uplinkIndex, downlinkIndex int
}

// NewNetwork adds HostAddress to this host. It needs root or an earlier call of Isolate. The seed determines the losses.
func NewNetwork(seed uint64) (*Network, error) {
	if err := prepareHost(); err != nil {
		return nil, fmt.Errorf("emulate home links: %w", err)
	}
	return &Network{seed: seed, removeNAT: func() {}}, nil
}

// AddHome creates a home whose TCP connections use CUBIC.
func (n *Network) AddHome(link Link) (*Home, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	index := len(n.homes)
	if index == maxHomeCount {
		return nil, fmt.Errorf("the network already has its maximum of %d homes", maxHomeCount)
	}
	home := &Home{address: binary.BigEndian.AppendUint32(nil, binary.BigEndian.Uint32(net.ParseIP(HostAddress).To4())+1+uint32(index))}
	home.uplink.queue.random = rand.New(rand.NewPCG(n.seed, uint64(2*index)))
	home.downlink.queue.random = rand.New(rand.NewPCG(n.seed, uint64(2*index+1)))
	err := home.createDevices(fmt.Sprint("home", index), link.KernelBurstBytes > 0)
	if err == nil {
		err = home.SetLink(link)
	}
	if err != nil {
		home.closeFiles()
		return nil, fmt.Errorf("create home %d: %w", index, err)
	}
	home.TakeStatistics()
	go home.uplink.forwardPackets(home.homeDevice, home.hostDevice)
	go home.downlink.forwardPackets(home.hostDevice, home.homeDevice)
	n.homes = append(n.homes, home)
	return home, nil
}

// Close disconnects every home.
func (n *Network) Close() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	// The kernel takes tens of milliseconds to remove a device.
	var group sync.WaitGroup
	for _, home := range n.homes {
		group.Go(home.closeFiles)
	}
	group.Wait()
	n.removeNAT()
}

func (h *Home) closeFiles() {
	for _, file := range []*os.File{h.homeDevice, h.hostDevice, h.namespace} {
		file.Close()
	}
	if h.router != nil {
		h.router.namespace.Close()
	}
}

// GetAddress returns the home's IP address, which the host can reach.
func (h *Home) GetAddress() string { return h.address.String() }

// ForwardPorts makes TCP ports of the host lead to the same ports of the home, from a later call of EnableNAT on.
func (h *Home) ForwardPorts(ports ...int) { h.forwardedPorts = ports }

// SetLink applies link to the packets that are sent from now on.
func (h *Home) SetLink(link Link) error {
	if err := link.validate(); err != nil {
		return err
	}
	if hasRouter := h.router != nil; hasRouter != (link.KernelBurstBytes > 0) {
		return fmt.Errorf("KernelBurstBytes is %d; a home cannot change between kernel and emulated queues", link.KernelBurstBytes)
	}
	emulated := link
	if h.router != nil {
		emulated.UplinkBytesPerSecond, emulated.DownlinkBytesPerSecond = 0, 0
	}
	h.uplink.setConditions(emulated.UplinkBytesPerSecond, emulated)
	if link.HasIdealDownlink {
		emulated.DownlinkBytesPerSecond, emulated.LossRate = 0, 0
	}
	h.downlink.setConditions(emulated.DownlinkBytesPerSecond, emulated)
	return h.configureDevice(link)
}

// TakeStatistics describes the link since the last call, or since its creation.
func (h *Home) TakeStatistics() *Statistics {
	return &Statistics{h.uplink.takeTraffic(), h.downlink.takeTraffic()}
}
