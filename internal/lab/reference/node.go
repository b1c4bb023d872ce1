package reference

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync/atomic"

	"github.com/selwyn-commons/holdfast/internal/childprocess"
	"github.com/selwyn-commons/holdfast/internal/lab/homelink"
)

// node is a server or a peer on this host. One goroutine at a time may control it.
type node struct {
	role                   role
	index                  int
	dataDirectory, logPath string
	command, environment   []string
	onCrash                func(error)
	process                atomic.Pointer[childprocess.Process]
	// home and link are set for a peer.
	home *homelink.Home
	link homelink.Link
}

func (h *host) addNodes(r role, totalCount int) (nodes []*node) {
	for _, index := range h.options.listLocalIndexes(r, totalCount) {
		name := fmt.Sprintf("%s-%d", r, index)
		nodes = append(nodes, &node{
			role: r, index: index, dataDirectory: filepath.Join(h.directory, name), onCrash: h.fail,
			logPath: filepath.Join(cmp.Or(h.options.LogDirectory, h.directory), name+".log"),
		})
	}
	h.nodes = append(h.nodes, nodes...)
	return nodes
}

// getProcess returns nil unless the node is running or paused.
func (n *node) getProcess() *childprocess.Process {
	if process := n.process.Load(); process != nil && !process.HasExited() {
		return process
	}
	return nil
}

// startProcess does nothing if the node is running.
func (n *node) startProcess() error {
	if n.getProcess() != nil {
		return nil
	}
	command, run := exec.Command(n.command[0], n.command[1:]...), func(start func() error) error { return start() }
	if command.Env = append(os.Environ(), n.environment...); n.home != nil {
		run = n.home.Run
	}
	process, err := childprocess.StartWithin(run, command, n.logPath, func(state *os.ProcessState) {
		n.onCrash(fmt.Errorf("%s %d ended with %v; its log ends with:\n%s", n.role, n.index, state, childprocess.ReadLogTail(n.logPath)))
	})
	n.process.Store(process)
	return err
}

// signalProcess calls a method of childprocess.Process, unless the node has none.
func (n *node) signalProcess(signal func(*childprocess.Process) error) error {
	if process := n.getProcess(); process != nil {
		return signal(process)
	}
	return nil
}

func (n *node) killProcess() error   { return n.signalProcess((*childprocess.Process).Kill) }
func (n *node) pauseProcess() error  { return n.signalProcess((*childprocess.Process).Pause) }
func (n *node) resumeProcess() error { return n.signalProcess((*childprocess.Process).Resume) }

func killProcesses(nodes []*node) (err error) {
	for _, n := range nodes {
		err = errors.Join(err, n.killProcess())
	}
	return err
}

// peerSet implements replay.NodeController.
type peerSet map[string]*node

func (p peerSet) StartNode(name string) error { return p[name].startProcess() }

func (p peerSet) KillNode(name string) error {
	return errors.Join(p[name].home.SetLink(p[name].link), p[name].killProcess())
}

// PauseNode also cuts the link, because a sleeping computer's kernel acknowledges nothing.
func (p peerSet) PauseNode(name string) error {
	return errors.Join(p[name].home.SetLink(homelink.Link{LossRate: 1}), p[name].pauseProcess())
}

func (p peerSet) WipeNode(name string) error {
	return errors.Join(p.KillNode(name), os.RemoveAll(p[name].dataDirectory))
}
