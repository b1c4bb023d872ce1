package reference

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync/atomic"

	"github.com/selwyn-commons/holdfast/internal/base/childprocess"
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
	// cores is nil if the process inherits this one's.
	cores []int
	// hasChildren is set if the process starts others. They are killed, paused and measured with it.
	hasChildren bool
	// home and link are set for a peer. On loopback it has no home.
	home *homelink.Home
	link homelink.Link
}

func (h *host) addNodes(r role, totalCount int) (nodes []*node) {
	for _, index := range h.options.listLocalIndexes(r, totalCount) {
		name := fmt.Sprintf("%s-%d", r, index)
		directory := h.directory
		if r == rolePeer {
			directory = h.directories[len(nodes)%len(h.directories)]
		}
		nodes = append(nodes, &node{
			role: r, index: index, dataDirectory: filepath.Join(directory, name), onCrash: h.fail, hasChildren: h.options.isRival(),
			logPath: filepath.Join(cmp.Or(h.options.LogDirectory, h.directory), name+".log"),
		})
	}
	h.nodes = append(h.nodes, nodes...)
	return nodes
}

func (n *node) setLink(link homelink.Link) error {
	if n.home == nil {
		return nil
	}
	return n.home.SetLink(link)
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
	} else if n.cores != nil {
		command.Env = append(command.Env, fmt.Sprint("GOMAXPROCS=", len(n.cores)))
		run = func(start func() error) error { return runOnCores(n.cores, start) }
	}
	startWithin := func(start func() error) error {
		if n.hasChildren {
			addPIDNamespace(command)
		}
		return run(start)
	}
	process, err := childprocess.StartWithin(startWithin, command, n.logPath, func(state *os.ProcessState) {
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
func (n *node) pauseProcess() error  { return n.setPaused(true) }
func (n *node) resumeProcess() error { return n.setPaused(false) }

func (n *node) setPaused(isPaused bool) error {
	return n.signalProcess(func(process *childprocess.Process) error {
		if n.hasChildren {
			return setGroupPaused(process.GetPID(), isPaused)
		} else if isPaused {
			return process.Pause()
		}
		return process.Resume()
	})
}

func (n *node) listPIDs() []int {
	process := n.getProcess()
	if process == nil {
		return nil
	} else if n.hasChildren {
		return listGroupPIDs(process.GetPID())
	}
	return []int{process.GetPID()}
}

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
	return errors.Join(p[name].setLink(p[name].link), p[name].killProcess())
}

// PauseNode also cuts the link, because a sleeping computer's kernel acknowledges nothing.
func (p peerSet) PauseNode(name string) error {
	return errors.Join(p[name].setLink(homelink.Link{LossRate: 1}), p[name].pauseProcess())
}

func (p peerSet) WipeNode(name string) error {
	return errors.Join(p.KillNode(name), os.RemoveAll(p[name].dataDirectory))
}
