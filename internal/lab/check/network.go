package check

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
)

const (
	proxyBufferBytes = 32 << 10
	// After a partition, TCP may wait for a retransmission timeout while new connections already work.
	maxRetransmissionDelay = 4 * time.Second
	// The bytes that follow such a wait arrive in small segments, so a request is served before its cancellation arrives.
	slowStartSegmentCount, slowStartSegmentBytes = 200, 128
)

// partition holds back the bytes between the sides of a fault: those that its nodes send, receive, or both.
type partition struct {
	fault                          Fault
	blocksOutgoing, blocksIncoming bool
	// With passesNewConnections, only connections from before start remain blocked.
	start                Time
	passesNewConnections bool
}

func (p *partition) blocks(sender, receiver string) bool {
	return sender != "" && receiver != "" && p.fault.separates(sender, receiver) &&
		(p.blocksOutgoing && p.fault.affects(sender) || p.blocksIncoming && p.fault.affects(receiver))
}

// network runs a TCP proxy on each server's advertised address. As on a real network, bytes that a partition held back
// arrive late, even if their sender has closed the connection and repeated the request on another.
type network struct {
	ctx    context.Context
	cancel context.CancelFunc
	group  sync.WaitGroup
	// listProcesses returns the name of each running node by process ID.
	listProcesses func() map[int]string
	recordFault   func(Fault)

	partitionCount atomic.Int32
	mutex          sync.Mutex
	partitions     []*partition
	// changed is closed and replaced when partitions changes.
	changed chan struct{}

	ownersMutex sync.Mutex
	ownersTime  Time
	owners      map[string]string
}

func newNetwork(listProcesses func() map[int]string, recordFault func(Fault)) *network {
	ctx, cancel := context.WithCancel(context.Background())
	return &network{ctx: ctx, cancel: cancel, listProcesses: listProcesses, recordFault: recordFault, changed: make(chan struct{})}
}

func (n *network) close() {
	n.cancel()
	n.group.Wait()
}

// addPartition returns the function that heals it: at once for newer connections, and after retransmissionDelay for
// those that existed at its start.
func (n *network) addPartition(added *partition, retransmissionDelay time.Duration) func() {
	n.editPartitions(func() { added.start, n.partitions = getTime(), append(n.partitions, added) })
	return func() {
		n.editPartitions(func() { added.passesNewConnections = true })
		syncutil.Sleep(n.ctx, retransmissionDelay)
		n.editPartitions(func() { n.partitions = slices.DeleteFunc(n.partitions, func(p *partition) bool { return p == added }) })
	}
}

func (n *network) editPartitions(edit func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	edit()
	n.partitionCount.Store(int32(len(n.partitions)))
	close(n.changed)
	n.changed = make(chan struct{})
}

// waitForRoute reports whether it waited for a retransmission.
func (n *network) waitForRoute(sender, receiver func() string, connectTime Time) (isRetransmitted bool) {
	for n.partitionCount.Load() > 0 && n.ctx.Err() == nil {
		from, to := sender(), receiver()
		n.mutex.Lock()
		index := slices.IndexFunc(n.partitions, func(p *partition) bool {
			return p.blocks(from, to) && (!p.passesNewConnections || connectTime < p.start)
		})
		isRetransmitted = isRetransmitted || index >= 0 && n.partitions[index].passesNewConnections
		changed := n.changed
		n.mutex.Unlock()
		if index < 0 {
			break
		}
		select {
		case <-changed:
		case <-n.ctx.Done():
		}
	}
	return isRetransmitted
}

func (n *network) startProxy(server, advertisedAddress, listenAddress string) error {
	listener, err := listenWithRetry(advertisedAddress)
	if err != nil {
		return err
	}
	context.AfterFunc(n.ctx, func() { listener.Close() })
	n.group.Go(func() {
		for {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			n.group.Go(func() { n.relayConnection(client, server, listenAddress) })
		}
	})
	return nil
}

func (n *network) relayConnection(client net.Conn, server, listenAddress string) {
	defer client.Close()
	connectTime := getTime()
	getClient := sync.OnceValue(func() string { return n.findOwner(client) })
	getServer := func() string { return server }
	upstream, err := net.Dial("tcp", listenAddress)
	if err != nil {
		return
	}
	closeBoth := func() { client.Close(); upstream.Close() }
	defer context.AfterFunc(n.ctx, closeBoth)()
	// A response that the client refuses does not end the connection, because its last requests are still to be delivered.
	copyBytes := func(source, destination net.Conn, sender, receiver func() string) {
		defer closeBoth()
		buffer := make([]byte, proxyBufferBytes)
		for slowSegmentCount := 0; ; {
			limit := len(buffer)
			if slowSegmentCount > 0 {
				slowSegmentCount, limit = slowSegmentCount-1, slowStartSegmentBytes
				time.Sleep(time.Millisecond)
			}
			count, readErr := source.Read(buffer[:limit])
			if n.waitForRoute(sender, receiver, connectTime) {
				slowSegmentCount = slowStartSegmentCount
			}
			if _, err := destination.Write(buffer[:count]); readErr != nil || err != nil && source == client {
				return
			}
		}
	}
	n.group.Go(func() { copyBytes(upstream, client, getServer, getClient) })
	copyBytes(client, upstream, getClient, getServer)
}

// findOwner returns the node that dialed a connection, or "" for another process. All nodes share one IP address, so the
// answer comes from the kernel. A slow answer delays the connection, and is therefore reported as a stall.
func (n *network) findOwner(client net.Conn) string {
	start := getTime()
	defer func() {
		if end := getTime(); end-start > stallThreshold {
			n.recordFault(Fault{Kind: faultMachineStall, Start: start, End: end})
		}
	}()
	inode := findSocketInode(client.RemoteAddr().(*net.TCPAddr), client.LocalAddr().(*net.TCPAddr))
	if inode == 0 {
		return ""
	}
	link := fmt.Sprintf("socket:[%d]", inode)
	n.ownersMutex.Lock()
	defer n.ownersMutex.Unlock()
	if n.owners[link] == "" && n.ownersTime < start {
		n.ownersTime, n.owners = getTime(), readDescriptorOwners(n.listProcesses())
	}
	return n.owners[link]
}

// readDescriptorOwners maps the target of each open descriptor to the name of its process.
func readDescriptorOwners(processes map[int]string) map[string]string {
	owners := map[string]string{}
	for pid, name := range processes {
		paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", pid)) // The process may have exited.
		for _, path := range paths {
			if link, err := os.Readlink(path); err == nil {
				owners[link] = name
			}
		}
	}
	return owners
}

// listenWithRetry waits up to readinessTimeout for address. The launcher has just closed its own listener there, but a child
// process that another cluster is starting keeps a copy of that descriptor until its exec.
func listenWithRetry(address string) (net.Listener, error) {
	for deadline := getTime() + readinessTimeout; ; time.Sleep(retryDelay) {
		listener, err := net.Listen("tcp", address)
		if !errors.Is(err, syscall.EADDRINUSE) || getTime() > deadline {
			return listener, err
		}
	}
}
