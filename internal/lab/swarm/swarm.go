// Package swarm runs many real peers in each of a few host processes, because a machine runs out of process IDs at about
// 3,000 peer processes.
//
// A peer has its own data directory, identity, sockets and uplink limit. It differs from a process in three ways: it runs
// the peer code of the host's program, a kill closes its files in order, and a resumed peer has new connections.
// All methods are safe for concurrent use.
package swarm

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"net/rpc"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/base/childprocess"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
)

// HostCommandName is the subcommand of this program that must call Serve.
const HostCommandName = "swarm-host"

// Swarm assigns peers to hosts in turn, in the order of their first start, so that all hosts share a burst of starts.
type Swarm struct {
	// LogDirectory, if set before the first start, replaces the directory of the peers' log files.
	LogDirectory string
	// KeepsPriority, if set before then, gives the hosts the servers' CPU priority.
	KeepsPriority bool
	hostCount     int

	mutex       sync.Mutex
	hosts       []*hostClient
	hostsByPeer map[string]*hostClient
	// newDisks has the *DiskRequest of each peer's next start, by name.
	newDisks sync.Map
}

// New returns a swarm that starts each host with its first peer. The caller must call Close.
func New(peerCount, peersPerHost int) (*Swarm, error) {
	if runtime.GOOS != "linux" {
		return nil, errors.New("several peers in one process need Linux")
	}
	return &Swarm{hostCount: (peerCount + peersPerHost - 1) / peersPerHost, hostsByPeer: map[string]*hostClient{}}, nil
}

// StartPeer implements localcluster.Options.StartPeer.
func (s *Swarm) StartPeer(start localcluster.PeerStart) (localcluster.Process, error) {
	host, err := s.assignHost(start.Spec.Name, cmp.Or(s.LogDirectory, filepath.Dir(start.LogFile)))
	if err != nil {
		return nil, err
	}
	spec, err := proto.Marshal(start.Spec)
	if err != nil {
		return nil, err
	}
	started := &peerClient{host: host, name: start.Spec.Name, onUnexpectedExit: start.OnUnexpectedExit}
	host.peers.Store(started.name, started)
	request := StartRequest{Spec: spec, DataDirectory: start.DataDirectory, InvitationFile: start.InvitationFile, SendDelay: start.SendDelay}
	if disk, isNew := s.newDisks.LoadAndDelete(started.name); isNew {
		request.NewDisk = disk.(*DiskRequest)
	}
	if err := host.client.Call("Host.StartPeer", request, nil); err != nil {
		return nil, fmt.Errorf("swarm host with the log %s: %w", host.logFile, err)
	}
	return started, nil
}

// ReplaceDisk gives a peer other computed copies from its next start on.
func (s *Swarm) ReplaceDisk(peerName string, disk DiskRequest) { s.newDisks.Store(peerName, &disk) }

// ListProcessIDs returns those of the hosts that have started.
func (s *Swarm) ListProcessIDs() (processIDs []int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, host := range s.hosts {
		processIDs = append(processIDs, host.process.GetPID())
	}
	return processIDs
}

func (s *Swarm) assignHost(peerName, logDirectory string) (*hostClient, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if host := s.hostsByPeer[peerName]; host != nil {
		return host, nil
	}
	if len(s.hosts) < s.hostCount {
		host, err := startHost(len(s.hosts), logDirectory)
		if err != nil {
			return nil, fmt.Errorf("start swarm host %d: %w", len(s.hosts), err)
		}
		s.hosts = append(s.hosts, host)
		if !s.KeepsPriority {
			if err := host.client.Call("Host.LowerPriority", 0, nil); err != nil {
				return nil, fmt.Errorf("lower the priority of the swarm host with the log %s: %w", host.logFile, err)
			}
		}
	}
	s.hostsByPeer[peerName] = s.hosts[len(s.hostsByPeer)%s.hostCount]
	return s.hostsByPeer[peerName], nil
}

// Close kills every host, and waits for it.
func (s *Swarm) Close() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var group sync.WaitGroup
	for _, host := range s.hosts {
		group.Go(func() {
			host.isClosed.Store(true)
			_ = host.process.Kill()
			_ = host.client.Close()
			<-host.watchDone
		})
	}
	group.Wait()
}

// hostClient controls one host process.
type hostClient struct {
	process   *childprocess.Process
	client    *rpc.Client
	logFile   string
	peers     sync.Map // name to the latest *peerClient
	isClosed  atomic.Bool
	watchDone chan struct{}
}

// pipePair joins two pipes into a connection.
type pipePair struct{ reader, writer *os.File }

func (p pipePair) Read(buffer []byte) (int, error) { return p.reader.Read(buffer) }
func (p pipePair) Write(data []byte) (int, error)  { return p.writer.Write(data) }
func (p pipePair) Close() error                    { return errors.Join(p.reader.Close(), p.writer.Close()) }

// newPipePairs returns the two ends of a connection.
func newPipePairs() (parent, child pipePair, err error) {
	if child.reader, parent.writer, err = os.Pipe(); err != nil {
		return parent, child, err
	}
	if parent.reader, child.writer, err = os.Pipe(); err != nil {
		_, _ = parent.Close(), child.Close()
	}
	return parent, child, err
}

// openParentConnection returns the child's end of startHost's connection.
func openParentConnection() io.ReadWriteCloser { return pipePair{os.Stdin, os.NewFile(3, "responses")} }

func startHost(index int, logDirectory string) (*hostClient, error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	parent, child, err := newPipePairs()
	if err != nil {
		return nil, err
	}
	defer child.Close()
	// Each host has its own address, and so its own ephemeral ports.
	address := netip.AddrFrom4([4]byte{127, 1, byte(index / 254), byte(index%254 + 1)})
	command := exec.Command(executable, HostCommandName, address.String())
	command.Stdin, command.ExtraFiles, command.Env = child.reader, []*os.File{child.writer}, append(os.Environ(), "GOMAXPROCS=1")
	host := &hostClient{logFile: filepath.Join(logDirectory, fmt.Sprintf("swarm-%d.log", index)), watchDone: make(chan struct{})}
	// watchExits notices the host's exit.
	if host.process, err = childprocess.Start(command, host.logFile, func(*os.ProcessState) {}); err != nil {
		return nil, errors.Join(err, parent.Close())
	}
	host.client = rpc.NewClient(parent)
	go host.watchExits()
	return host, nil
}

// watchExits reports the peers that end by themselves, and finally those that end with the host.
func (h *hostClient) watchExits() {
	defer close(h.watchDone)
	for {
		var exit Exit
		if err := h.client.Call("Host.WaitForExit", 0, &exit); err != nil {
			for _, p := range h.peers.Range {
				p.(*peerClient).recordExit(fmt.Sprint("its swarm host ended: ", err))
			}
			return
		}
		if p, ok := h.peers.Load(exit.PeerName); ok {
			p.(*peerClient).recordExit(exit.Reason)
		}
	}
}

// peerClient is one run of a peer. It implements localcluster.Process.
type peerClient struct {
	host             *hostClient
	name             string
	onUnexpectedExit func(reason, logFile string)
	hasExited        atomic.Bool
}

func (p *peerClient) recordExit(reason string) {
	if !p.hasExited.Swap(true) && !p.host.isClosed.Load() {
		p.onUnexpectedExit(reason, p.host.logFile)
	}
}

func (p *peerClient) GetPID() int     { return p.host.process.GetPID() }
func (p *peerClient) HasExited() bool { return p.hasExited.Load() }
func (p *peerClient) Pause() error    { return p.host.client.Call("Host.PausePeer", p.name, nil) }
func (p *peerClient) Resume() error   { return p.host.client.Call("Host.ResumePeer", p.name, nil) }

func (p *peerClient) Stop(time.Duration) error { return p.Kill() }

func (p *peerClient) Kill() error {
	if p.HasExited() {
		return nil
	}
	defer p.hasExited.Store(true)
	return p.host.client.Call("Host.KillPeer", p.name, nil)
}
