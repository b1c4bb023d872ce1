package reference

import (
	"encoding/binary"
	"fmt"
	"os/exec"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/selwyn-commons/holdfast/internal/base/childprocess"
)

// Offsets in a TCP header.
const sourcePortOffset, destinationPortOffset = 0, 2

// firewall counts and drops the packets of this host's gateways. It touches only the run's own ports.
type firewall struct {
	table                 *nftables.Table
	input, output, faults *nftables.Chain
}

func openFirewall() (*firewall, error) {
	connection := &nftables.Conn{}
	f := &firewall{table: connection.AddTable(&nftables.Table{Family: nftables.TableFamilyIPv4, Name: "holdfast-gateways"})}
	// A run that was killed leaves its rules.
	connection.FlushTable(f.table)
	addChain := func(name string, hook *nftables.ChainHook, priority *nftables.ChainPriority) *nftables.Chain {
		return connection.AddChain(&nftables.Chain{Name: name, Table: f.table, Type: nftables.ChainTypeFilter, Hooknum: hook, Priority: priority})
	}
	f.faults = addChain("faults", nftables.ChainHookOutput, nftables.ChainPriorityMangle)
	f.output = addChain("output", nftables.ChainHookOutput, nftables.ChainPriorityFilter)
	f.input = addChain("input", nftables.ChainHookInput, nftables.ChainPriorityFilter)
	// Both rules match at the end that dialed a link port. A peer's end is in its home, so only gateways count.
	addPortRule(connection, f.output, destinationPortOffset, linkPort, linkPort+maxServerCount-1, &expr.Counter{})
	addPortRule(connection, f.input, sourcePortOffset, linkPort, linkPort+maxServerCount-1, &expr.Counter{})
	if err := connection.Flush(); err != nil {
		return nil, err
	}
	return f, nil
}

func addPortRule(connection *nftables.Conn, chain *nftables.Chain, portOffset uint32, firstPort, lastPort int, action expr.Any) {
	encodePort := func(port int) []byte { return binary.BigEndian.AppendUint16(nil, uint16(port)) }
	connection.AddRule(&nftables.Rule{Table: chain.Table, Chain: chain, Exprs: []expr.Any{
		&expr.Meta{Key: expr.MetaKeyL4PROTO, Register: 1},
		&expr.Cmp{Op: expr.CmpOpEq, Register: 1, Data: []byte{unix.IPPROTO_TCP}},
		&expr.Payload{DestRegister: 1, Base: expr.PayloadBaseTransportHeader, Offset: portOffset, Len: 2},
		&expr.Range{Op: expr.CmpOpEq, Register: 1, FromData: encodePort(firstPort), ToData: encodePort(lastPort)},
		action,
	}})
}

// readInterGatewayBytes returns the IP bytes, in both directions, of the connections that local gateways made to others.
func (f *firewall) readInterGatewayBytes() (total int64, err error) {
	for _, chain := range []*nftables.Chain{f.input, f.output} {
		rules, err := new(nftables.Conn).GetRules(f.table, chain)
		if err != nil {
			return 0, fmt.Errorf("read nftables counters: %w", err)
		}
		for _, rule := range rules {
			for _, expression := range rule.Exprs {
				if counter, ok := expression.(*expr.Counter); ok {
					total += int64(counter.Bytes)
				}
			}
		}
	}
	return total, nil
}

// limitOutput drops what a gateway sends above bytesPerSecond. Ports identify the connections that it dialed only if it
// has the host to itself.
func (f *firewall) limitOutput(gatewayIndex int, ownsHost bool, bytesPerSecond uint64) error {
	connection, actions := &nftables.Conn{}, []expr.Any{&expr.Verdict{Kind: expr.VerdictDrop}}
	if bytesPerSecond > 0 {
		actions = []expr.Any{&expr.Limit{Type: expr.LimitTypePktBytes, Over: true, Rate: bytesPerSecond, Unit: expr.LimitTimeSecond}, actions[0]}
	}
	chain := connection.AddChain(&nftables.Chain{Name: fmt.Sprint("limit-", gatewayIndex), Table: f.table})
	connection.FlushChain(chain)
	connection.AddRule(&nftables.Rule{Table: f.table, Chain: chain, Exprs: actions})
	jump := &expr.Verdict{Kind: expr.VerdictGoto, Chain: chain.Name}
	for _, basePort := range []int{linkPort, httpPort, s3Port} {
		addPortRule(connection, f.faults, sourcePortOffset, basePort+gatewayIndex, basePort+gatewayIndex, jump)
	}
	if ownsHost {
		addPortRule(connection, f.faults, destinationPortOffset, coordinatorPort, linkPort+maxServerCount-1, jump)
	}
	return connection.Flush()
}

func (f *firewall) removeLimits() error {
	connection := &nftables.Conn{}
	connection.FlushChain(f.faults)
	return connection.Flush()
}

func (f *firewall) close() error {
	connection := &nftables.Conn{}
	connection.DelTable(f.table)
	return connection.Flush()
}

// addPIDNamespace makes the kernel end the descendants of command when it ends.
func addPIDNamespace(command *exec.Cmd) { command.SysProcAttr.Cloneflags |= unix.CLONE_NEWPID }

func setGroupPaused(groupID int, isPaused bool) error {
	if !isPaused {
		return unix.Kill(-groupID, unix.SIGCONT)
	}
	if err := unix.Kill(-groupID, unix.SIGSTOP); err != nil {
		return err
	}
	for _, pid := range listGroupPIDs(groupID) {
		if err := childprocess.WaitUntilPaused(pid); err != nil {
			return err
		}
	}
	return nil
}

func listGroupPIDs(groupID int) (pids []int) {
	processes, _ := procfs.AllProcs() // Without /proc there is nothing to measure.
	for _, process := range processes {
		if id, err := unix.Getpgid(process.PID); err == nil && id == groupID {
			pids = append(pids, process.PID)
		}
	}
	return pids
}
