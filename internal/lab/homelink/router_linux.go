package homelink

import (
	"errors"
	"net"
	"os"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// routerAddress is the address of every router on its own home's network.
const routerAddress = "198.19.0.1"

// insertRouter makes the home's namespace that of a router, and gives the home a new one behind it.
func (h *Home) insertRouter() error {
	const downlinkName, homeName = "lan", "ethernet"
	r := &router{namespace: h.namespace, uplinkIndex: h.deviceIndex}
	h.router, h.namespace = r, nil
	err := h.createNamespace(func() error {
		pair := &netlink.Veth{LinkAttrs: netlink.NewLinkAttrs(), PeerName: downlinkName, PeerNamespace: netlink.NsFd(r.namespace.Fd())}
		pair.Name = homeName
		if err := netlink.LinkAdd(pair); err != nil {
			return err
		}
		h.deviceIndex = pair.Index
		return errors.Join(netlink.AddrAdd(pair, &netlink.Addr{IPNet: netlink.NewIPNet(h.address)}), netlink.LinkSetUp(pair))
	})
	if err != nil {
		return err
	}
	return runInside(r.namespace, func() error {
		downlink, err := netlink.LinkByName(downlinkName)
		if err != nil {
			return err
		}
		r.downlinkIndex = downlink.Attrs().Index
		return errors.Join(
			netlink.AddrAdd(downlink, &netlink.Addr{IPNet: netlink.NewIPNet(net.ParseIP(routerAddress))}),
			netlink.LinkSetUp(downlink),
			netlink.RouteAdd(&netlink.Route{LinkIndex: r.downlinkIndex, Dst: netlink.NewIPNet(h.address), Scope: unix.RT_SCOPE_LINK}),
			netlink.RouteAdd(newDefaultRoute(r.uplinkIndex)),
			os.WriteFile(forwardingPath, []byte("1"), 0),
		)
	})
}

// setQueues applies the rates of link.
func (r *router) setQueues(link Link) error {
	setQueue := func(deviceIndex int, bytesPerSecond int64) error {
		rate, burstBytes := uint64(bytesPerSecond), uint32(link.KernelBurstBytes)
		return netlink.QdiscReplace(&netlink.Tbf{
			QdiscAttrs: netlink.QdiscAttrs{LinkIndex: deviceIndex, Handle: netlink.MakeHandle(1, 0), Parent: netlink.HANDLE_ROOT},
			Rate:       rate, Buffer: netlink.Xmittime(rate, burstBytes), Limit: uint32(ModemQueue.Seconds()*float64(rate)) + burstBytes,
		})
	}
	return runInside(r.namespace, func() error {
		return errors.Join(setQueue(r.uplinkIndex, link.UplinkBytesPerSecond), setQueue(r.downlinkIndex, link.DownlinkBytesPerSecond))
	})
}
