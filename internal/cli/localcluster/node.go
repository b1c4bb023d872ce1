package localcluster

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"sync"

	"github.com/selwyn-commons/holdfast/internal/base/childprocess"
)

var errNodeExited = errors.New("a node exited during start-up")

// node is a node's description and its latest process.
type node struct {
	Node
	isDeferred bool

	mutex   sync.Mutex
	process *childprocess.Process
}

func (n *node) getRunningProcess() *childprocess.Process {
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

func (c *Cluster) findRunningProcess(name string) (*childprocess.Process, error) {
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
	node.process, err = childprocess.Start(node.buildCommand(), node.LogFile, func(state *os.ProcessState) {
		c.options.Logger.Warn("node exited", "node", name, "state", state.String(), "log", node.LogFile)
		c.failStartup(fmt.Errorf("%w: %s: %v; %s ends with:\n%s", errNodeExited, name, state, node.LogFile, childprocess.ReadLogTail(node.LogFile)))
	})
	if err != nil {
		return fmt.Errorf("start node %s: %w", name, err)
	}
	return nil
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
