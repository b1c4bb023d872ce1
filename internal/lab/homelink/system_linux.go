package homelink

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"syscall"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

const (
	tunPath             = "/dev/net/tun"
	threadNamespacePath = "/proc/thread-self/ns/net"
	forwardingPath      = "/proc/sys/net/ipv4/ip_forward"
	// deviceQueuePackets is large so that only the emulated queue drops packets.
	deviceQueuePackets = 8192
	// idealMTU is that of the host's device. The segment size that the home advertises limits the downlink's packets.
	idealMTU = 65000
)

// Isolate runs this program again in a new network namespace, in which it needs no root to create homes, and exits with
// its status. In that second process it returns nil. Call it before any other work, such as at the start of TestMain.
// After an error the program continues where it was.
func Isolate() error {
	if IsIsolated() {
		_, err := startLoopback()
		return err
	}
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	command := exec.Command(executable, os.Args[1:]...)
	command.Stdin, command.Stdout, command.Stderr = os.Stdin, os.Stdout, os.Stderr
	command.Env = append(os.Environ(), isolatedVariable+"=1")
	command.SysProcAttr = &syscall.SysProcAttr{Cloneflags: unix.CLONE_NEWNET, Pdeathsig: unix.SIGKILL}
	if os.Geteuid() != 0 {
		command.SysProcAttr.Cloneflags |= unix.CLONE_NEWUSER
		command.SysProcAttr.UidMappings = []syscall.SysProcIDMap{{HostID: os.Geteuid(), Size: 1}}
		command.SysProcAttr.GidMappings = []syscall.SysProcIDMap{{HostID: os.Getegid(), Size: 1}}
	}
	// Pdeathsig follows the thread that started the process.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if err := command.Start(); err != nil {
		return fmt.Errorf("create a network namespace, which needs root or unprivileged user namespaces: %w", err)
	}
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, unix.SIGINT, unix.SIGTERM)
	go func() { _ = command.Process.Signal(<-signals) }() // The process may have exited.
	_ = command.Wait()                                    // The exit code has the result.
	os.Exit(command.ProcessState.ExitCode())
	return nil
}

func startLoopback() (netlink.Link, error) {
	loopback, err := netlink.LinkByName("lo")
	if err != nil {
		return nil, err
	}
	return loopback, netlink.LinkSetUp(loopback)
}

func prepareHost() error {
	if err := unix.Access(tunPath, unix.R_OK|unix.W_OK); err != nil {
		return fmt.Errorf("access %s: %w", tunPath, err)
	}
	loopback, err := startLoopback()
	if err != nil {
		return fmt.Errorf("configure the loopback device: %w", err)
	}
	return netlink.AddrReplace(loopback, &netlink.Addr{IPNet: netlink.NewIPNet(net.ParseIP(HostAddress))})
}

// runInNamespace calls function on a thread whose network namespace enter has changed.
func runInNamespace(enter, function func() error) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	original, err := os.Open(threadNamespacePath)
	if err != nil {
		return err
	}
	defer original.Close()
	if err := enter(); err != nil {
		return fmt.Errorf("enter a network namespace: %w", err)
	}
	defer func() {
		if err := unix.Setns(int(original.Fd()), unix.CLONE_NEWNET); err != nil {
			panic(fmt.Errorf("return to the host's network namespace: %w", err))
		}
	}()
	return function()
}

// Run calls function inside the home. Sockets that it opens and processes that it starts stay there.
// Other goroutines are outside, so it must dial IP addresses and not names.
func (h *Home) Run(function func() error) error { return runInside(h.namespace, function) }

func runInside(namespace *os.File, function func() error) error {
	return runInNamespace(func() error { return unix.Setns(int(namespace.Fd()), unix.CLONE_NEWNET) }, function)
}

func (h *Home) createDevices(name string, hasRouter bool) (err error) {
	var hostIndex int
	if h.hostDevice, hostIndex, err = createDevice(name, idealMTU, nil); err != nil {
		return err
	}
	if err := netlink.RouteAdd(&netlink.Route{LinkIndex: hostIndex, Dst: netlink.NewIPNet(h.address), Src: net.ParseIP(HostAddress)}); err != nil {
		return err
	}
	address := h.address
	if hasRouter {
		address = nil
	}
	err = h.createNamespace(func() (err error) {
		h.homeDevice, h.deviceIndex, err = createDevice(name, mtu, address)
		return err
	})
	if err != nil || !hasRouter {
		return err
	}
	return h.insertRouter()
}

// createNamespace sets the home's namespace, and calls configure inside it.
func (h *Home) createNamespace(configure func() error) error {
	return runInNamespace(func() error { return unix.Unshare(unix.CLONE_NEWNET) }, func() (err error) {
		if h.namespace, err = os.Open(threadNamespacePath); err != nil {
			return err
		}
		if _, err := startLoopback(); err != nil {
			return err
		}
		return configure()
	})
}

func newDefaultRoute(deviceIndex int) *netlink.Route {
	return &netlink.Route{LinkIndex: deviceIndex, Dst: &net.IPNet{IP: net.IPv4zero, Mask: net.CIDRMask(0, 32)}}
}

// configureDevice selects CUBIC, which a route may name even if the host does not allow it as a namespace's default.
func (h *Home) configureDevice(link Link) error {
	const headerBytes = 40
	route := newDefaultRoute(h.deviceIndex)
	route.Congctl = "cubic"
	if h.router != nil {
		route.Gw, route.Flags = net.ParseIP(routerAddress), unix.RTNH_F_ONLINK
		if err := h.router.setQueues(link); err != nil {
			return fmt.Errorf("set the tbf queues: %w", err)
		}
	}
	if link.HasIdealDownlink {
		route.AdvMSS = idealMTU - headerBytes
	}
	device, deviceMTU := &netlink.Device{LinkAttrs: netlink.LinkAttrs{Index: h.deviceIndex}}, mtu
	if link.HasLargeMTU {
		deviceMTU = idealMTU / 2
	}
	return h.Run(func() error { return errors.Join(netlink.LinkSetMTU(device, deviceMTU), netlink.RouteReplace(route)) })
}

// createDevice creates a TUN device with an optional address. Closing the file removes it.
func createDevice(name string, deviceMTU int, address net.IP) (file *os.File, deviceIndex int, err error) {
	request, err := unix.NewIfreq(name)
	if err != nil {
		return nil, 0, err
	}
	descriptor, err := unix.Open(tunPath, unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
	if err != nil {
		return nil, 0, fmt.Errorf("open %s: %w", tunPath, err)
	}
	defer func() {
		if err != nil {
			unix.Close(descriptor)
			err = fmt.Errorf("create TUN device %s: %w", name, err)
		}
	}()
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI | unix.IFF_VNET_HDR)
	if err := unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request); err != nil {
		return nil, 0, err
	}
	device, err := netlink.LinkByName(name)
	if err != nil {
		return nil, 0, err
	}
	if address != nil {
		err = netlink.AddrAdd(device, &netlink.Addr{IPNet: netlink.NewIPNet(address)})
	}
	err = errors.Join(err, unix.IoctlSetInt(descriptor, unix.TUNSETOFFLOAD, unix.TUN_F_CSUM|unix.TUN_F_TSO4),
		netlink.LinkSetMTU(device, deviceMTU), netlink.LinkSetTxQLen(device, deviceQueuePackets), netlink.LinkSetUp(device))
	if err != nil {
		return nil, 0, err
	}
	return os.NewFile(uintptr(descriptor), name), device.Attrs().Index, nil
}

// EnableNAT lets the homes reach other hosts from this host's address, until Close.
func (n *Network) EnableNAT() error {
	const sourceAddressOffset = 12
	forwarding, err := os.ReadFile(forwardingPath)
	if err != nil {
		return err
	}
	connection := &nftables.Conn{}
	table := connection.AddTable(&nftables.Table{Family: nftables.TableFamilyIPv4, Name: "holdfast-homes"})
	chain := connection.AddChain(&nftables.Chain{
		Name: "postrouting", Table: table, Type: nftables.ChainTypeNAT, Hooknum: nftables.ChainHookPostrouting, Priority: nftables.ChainPriorityNATSource,
	})
	connection.AddRule(&nftables.Rule{Table: table, Chain: chain, Exprs: []expr.Any{
		&expr.Payload{DestRegister: 1, Base: expr.PayloadBaseNetworkHeader, Offset: sourceAddressOffset, Len: prefixBits / 8},
		&expr.Cmp{Register: 1, Op: expr.CmpOpEq, Data: net.ParseIP(HostAddress).To4()[:prefixBits/8]},
		&expr.Masq{},
	}})
	if err := connection.Flush(); err != nil {
		return fmt.Errorf("add the NAT rule: %w", err)
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.removeNAT = func() {
		connection.DelTable(table)
		// What remains after a failure affects no traffic but the homes'.
		_, _ = connection.Flush(), os.WriteFile(forwardingPath, forwarding, 0)
	}
	for _, home := range n.homes {
		for _, port := range home.forwardedPorts {
			if err := forwardPort(table, port, home.address); err != nil {
				return fmt.Errorf("forward port %d: %w", port, err)
			}
		}
	}
	return os.WriteFile(forwardingPath, []byte("1"), 0)
}

// forwardPort applies to connections to any address of this host, also from the host itself and from its homes.
func forwardPort(table *nftables.Table, port int, address net.IP) error {
	const destinationPortOffset = 2
	connection := &nftables.Conn{}
	for name, hook := range map[string]*nftables.ChainHook{"prerouting": nftables.ChainHookPrerouting, "output": nftables.ChainHookOutput} {
		chain := connection.AddChain(&nftables.Chain{Name: name, Table: table, Type: nftables.ChainTypeNAT, Hooknum: hook, Priority: nftables.ChainPriorityNATDest})
		connection.AddRule(&nftables.Rule{Table: table, Chain: chain, Exprs: []expr.Any{
			&expr.Meta{Key: expr.MetaKeyL4PROTO, Register: 1},
			&expr.Cmp{Register: 1, Op: expr.CmpOpEq, Data: []byte{unix.IPPROTO_TCP}},
			&expr.Payload{DestRegister: 1, Base: expr.PayloadBaseTransportHeader, Offset: destinationPortOffset, Len: 2},
			&expr.Cmp{Register: 1, Op: expr.CmpOpEq, Data: binary.BigEndian.AppendUint16(nil, uint16(port))},
			&expr.Fib{Register: 1, FlagDADDR: true, ResultADDRTYPE: true},
			&expr.Cmp{Register: 1, Op: expr.CmpOpEq, Data: binary.NativeEndian.AppendUint32(nil, unix.RTN_LOCAL)},
			&expr.Immediate{Register: 1, Data: address},
			&expr.NAT{Type: expr.NATTypeDestNAT, Family: unix.NFPROTO_IPV4, RegAddrMin: 1},
		}})
	}
	return connection.Flush()
}
