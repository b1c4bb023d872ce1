package localcluster

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"sync"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/childprocess"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

var errNodeExited = errors.New("a node exited during start-up")

// Process is one run of a node. *childprocess.Process implements it.
type Process interface {
	GetPID() int
	HasExited() bool
	Kill() error
	Stop(timeout time.Duration) error
	Pause() error
	Resume() error
}

// PeerStart describes a peer to Options.StartPeer.
type PeerStart struct {
	Spec                                   *wire.PeerSpec
	DataDirectory, InvitationFile, LogFile string
	SendDelay                              time.Duration
	// OnUnexpectedExit must be called if the peer ends before Kill or Stop.
	OnUnexpectedExit func(reason, logFile string)
}

// node is a node's description and its latest process.
type node struct {
	Node
	isDeferred bool
	// spec is nil for a server.
	spec *wire.PeerSpec

	mutex   sync.Mutex
	process Process
}

func (n *node) getRunningProcess() Process {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.process == nil || n.process.HasExited() {
		return nil
	}
	return n.process
}

// stop asks the node to exit, and kills it after stopTimeout.
func (n *node) stop() {
	if process := n.getRunningProcess(); process != nil {
		_ = process.Stop(stopTimeout)
	}
}

func (n *node) buildCommand() *exec.Cmd {
	command := exec.Command(n.Command[0], n.Command[1:]...)
	if n.Role == RolePeer {
		// The peer lowers GOMAXPROCS itself, but only after the runtime has allocated state for every core.
		command.Env = append(os.Environ(), "GOMAXPROCS=1")
	}
	return command
}

func (c *Cluster) listNodes(roles ...string) []*node {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return !slices.Contains(roles, n.Role) })
}

func (c *Cluster) findNode(name string) (*node, error) {
	if found := c.nodesByName[name]; found != nil {
		return found, nil
	}
	return nil, fmt.Errorf("the cluster has no node named %q", name)
}

func (c *Cluster) findRunningProcess(name string) (Process, error) {
	node, err := c.findNode(name)
	if err != nil {
		return nil, err
	}
	if process := node.getRunningProcess(); process != nil {
		return process, nil
	}
	return nil, fmt.Errorf("node %s is not running: %w", name, os.ErrProcessDone)
}

// IsNodeRunning reports whether the node has a process, paused or not.
func (c *Cluster) IsNodeRunning(name string) bool {
	_, err := c.findRunningProcess(name)
	return err == nil
}

// StartNode starts a node that is not running. It does not wait for the node to be ready, or rewrite cluster.json.
func (c *Cluster) StartNode(name string) error {
	node, err := c.findNode(name)
	if err != nil {
		return err
	}
	node.mutex.Lock()
	defer node.mutex.Unlock()
	if c.isStopping.Load() {
		return fmt.Errorf("cannot start node %s: the cluster is stopped", name)
	}
	if node.process != nil && !node.process.HasExited() {
		return fmt.Errorf("node %s is already running with PID %d", name, node.process.GetPID())
	}
	process, err := c.startProcess(node)
	if err != nil {
		return fmt.Errorf("start node %s: %w", name, err)
	}
	node.process = process
	return nil
}

func (c *Cluster) startProcess(n *node) (Process, error) {
	reportExit := func(reason, logFile string) {
		c.options.Logger.Warn("node exited", "node", n.Name, "state", reason, "log", logFile)
		c.failStartup(fmt.Errorf("%w: %s: %s; %s ends with:\n%s", errNodeExited, n.Name, reason, logFile, childprocess.ReadLogTail(logFile)))
	}
	if n.spec != nil && c.options.StartPeer != nil {
		return c.options.StartPeer(PeerStart{
			Spec: n.spec, DataDirectory: n.DataDirectory, InvitationFile: c.getInvitationPath(n.Name), LogFile: n.LogFile,
			SendDelay: c.getPeerSendDelay(), OnUnexpectedExit: reportExit,
		})
	}
	return childprocess.Start(n.buildCommand(), n.LogFile, func(state *os.ProcessState) { reportExit(state.String(), n.LogFile) })
}

// KillNode ends a node at once, as in a crash, and waits for it. It does nothing when the node is not running.
func (c *Cluster) KillNode(name string) error {
	process, err := c.findRunningProcess(name)
	if errors.Is(err, os.ErrProcessDone) {
		return nil
	} else if err != nil {
		return err
	}
	return process.Kill()
}

// PauseNode suspends a running node, whose connections then stay open but silent. On Linux it waits until the node
// has stopped. Windows does not support it.
func (c *Cluster) PauseNode(name string) error {
	process, err := c.findRunningProcess(name)
	if err != nil {
		return err
	}
	return process.Pause()
}

// ResumeNode continues a paused node.
func (c *Cluster) ResumeNode(name string) error {
	process, err := c.findRunningProcess(name)
	if err != nil {
		return err
	}
	return process.Resume()
}

// WipeNode kills a node if it is running, and removes its data directory.
func (c *Cluster) WipeNode(name string) error {
	node, err := c.findNode(name)
	if err != nil {
		return err
	}
	node.mutex.Lock()
	defer node.mutex.Unlock()
	if node.process != nil {
		if err := node.process.Kill(); err != nil {
			return err
		}
	}
	return os.RemoveAll(node.DataDirectory)
}
