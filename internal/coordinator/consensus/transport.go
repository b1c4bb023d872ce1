package consensus

import (
	"context"
	"fmt"
	"sync"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/coordinator/consensus/consensuspb"
	"github.com/selwyn-commons/holdfast/internal/protocol/flowcontrol"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
)

// Method IDs 200 to 219 and 300 to 319 belong to this package; 203 is no longer used. An incompatible change takes a new ID.
var (
	deliverMethod    = link.Method[consensuspb.DeliverRequest, consensuspb.Empty]{ID: 200, Name: "RaftDeliver"}
	stateQueryMethod = link.Method[consensuspb.StateQueryRequest, consensuspb.StateQueryResponse]{ID: 201, Name: "RaftStateQuery"}
	snapshotMethod   = link.Method[consensuspb.SnapshotChunk, consensuspb.Empty]{ID: 202, Name: "RaftSnapshot"}
	haltMethod       = link.Method[consensuspb.HaltRequest, consensuspb.Empty]{ID: 300, Name: "RaftHalt"}
)

const (
	// maxControlMessages bounds a route's queue of the messages other than appends. Raft repeats those that are dropped.
	maxControlMessages = 1 << 14
	maxDeliveryBytes   = 2 << 20
	deliveryTimeout    = 10 * time.Second
	// backlogCallCount calls carry the appends of backlogged groups, so that the link stays busy while one is answered.
	backlogCallCount = 2
	// heartbeatDelay lets the heartbeats of a host's groups, and then their responses, share one call. No read waits for those.
	heartbeatDelay = 5 * time.Millisecond
)

// transport sends the messages of all of a host's groups. Sending never blocks.
type transport struct {
	host *Host
	// windows also limits the snapshots for members.
	windows *flowcontrol.Table
	mutex   sync.Mutex
	routes  map[string]*route
}

// route is the traffic to one address. Heartbeats, votes and acknowledgements have calls of their own, so they never queue behind entries.
// Each call carries the messages that were queued during the previous one.
type route struct {
	host    *Host
	address string
	window  *flowcontrol.Window
	appends *appendQueues
	delays  delayMeter

	mutex           sync.Mutex
	controlMessages []outboundMessage
	controlWakeup   chan struct{}
	// delayTimer notifies controlWakeup.
	delayTimer *time.Timer
}

type outboundMessage struct {
	envelope *consensuspb.Envelope
	message  *raftpb.Message
}

func newTransport(host *Host) *transport {
	return &transport{host: host, routes: map[string]*route{}, windows: flowcontrol.NewTable(host.pingMember)}
}

func (h *Host) pingMember(ctx context.Context, address string) error {
	_, err := deliverMethod.Call(ctx, h.config.Pool.Get(address), &consensuspb.DeliverRequest{Sender: h.config.Address})
	return err
}

func (t *transport) getRoute(address string) *route {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if existing := t.routes[address]; existing != nil {
		return existing
	}
	r := &route{host: t.host, address: address, window: t.windows.GetWindow(address), appends: newAppendQueues(), controlWakeup: make(chan struct{}, 1)}
	r.delayTimer = time.AfterFunc(heartbeatDelay, func() { syncutil.Notify(r.controlWakeup) })
	t.routes[address] = r
	r.startSender(r.controlWakeup, r.deliverControlMessages)
	r.startSender(r.appends.current.wakeup, r.deliverCurrentAppends)
	for range backlogCallCount {
		r.startSender(r.appends.backlogged.wakeup, r.deliverBackloggedAppends)
	}
	return r
}

func (r *route) startSender(wakeup <-chan struct{}, deliver func()) {
	r.host.startGoroutine(func() {
		for {
			select {
			case <-r.host.ctx.Done():
				return
			case <-wakeup:
				deliver()
			}
		}
	})
}

// send takes ownership of envelope and message.
func (t *transport) send(address string, envelope *consensuspb.Envelope, message *raftpb.Message) {
	r, outbound := t.getRoute(address), outboundMessage{envelope, message}
	if message.GetType() == raftpb.MsgApp {
		r.appends.addAppend(outbound)
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.controlMessages) == maxControlMessages {
		return
	}
	r.controlMessages = append(r.controlMessages, outbound)
	if isHeartbeat := message.GetType() == raftpb.MsgHeartbeat || message.GetType() == raftpb.MsgHeartbeatResp; !isHeartbeat || len(message.Context) > 0 {
		syncutil.Notify(r.controlWakeup)
	} else if len(r.controlMessages) == 1 {
		r.delayTimer.Reset(heartbeatDelay)
	}
}

func (r *route) deliverControlMessages() {
	r.mutex.Lock()
	messages := r.controlMessages
	r.controlMessages = nil
	r.mutex.Unlock()
	if len(messages) == 0 {
		return
	}
	startTime := time.Now()
	if err := r.window.RunExemptCall(r.host.ctx, deliveryTimeout, r.makeDelivery(messages)); err != nil {
		r.reportUnreachable(messages)
	} else {
		now := time.Now()
		r.delays.recordLatency(now.Sub(startTime), now)
	}
}

func (r *route) deliverCurrentAppends() {
	if batch := r.appends.takeBatch(&r.appends.current, maxDeliveryBytes); len(batch.messages) > 0 {
		r.finishAppends(batch, r.window.RunExemptCall(r.host.ctx, deliveryTimeout, r.makeDelivery(batch.messages)))
	}
}

func (r *route) deliverBackloggedAppends() {
	turn, err := r.window.WaitForTurn(r.host.ctx)
	if err != nil {
		return
	}
	if batch := r.appends.takeBatch(&r.appends.backlogged, turn.MaxBytes); len(batch.messages) > 0 {
		r.finishAppends(batch, turn.RunCall(r.host.ctx, batch.entryBytes, deliveryTimeout, r.makeDelivery(batch.messages)))
	} else {
		turn.Cancel()
	}
}

func (r *route) finishAppends(batch appendBatch, err error) {
	if r.appends.finishBatch(batch, err == nil); err != nil {
		r.reportUnreachable(batch.messages)
	}
}

// makeDelivery returns the call that carries messages.
func (r *route) makeDelivery(messages []outboundMessage) func(context.Context) error {
	return func(ctx context.Context) (err error) {
		request := &consensuspb.DeliverRequest{Sender: r.host.config.Address}
		for _, outbound := range messages {
			if outbound.envelope.Message, err = proto.Marshal(outbound.message); err != nil {
				return err
			}
			request.Envelopes = append(request.Envelopes, outbound.envelope)
		}
		_, err = deliverMethod.Call(ctx, r.host.config.Pool.Get(r.address), request)
		return err
	}
}

func (r *route) reportUnreachable(dropped []outboundMessage) {
	isReported := map[uint32]bool{}
	for _, outbound := range dropped {
		groupID := outbound.envelope.GroupId
		if group := r.host.GetGroup(groupID); group != nil && !isReported[groupID] {
			group.enqueueMessage(inboundMessage{sender: r.address})
		}
		isReported[groupID] = true
	}
}

func (h *Host) handleDeliver(_ context.Context, request *consensuspb.DeliverRequest) (*consensuspb.Empty, error) {
	senderID, ownID := computeMemberID(request.Sender), computeMemberID(h.config.Address)
	for _, envelope := range request.Envelopes {
		message := &raftpb.Message{}
		if err := proto.Unmarshal(envelope.Message, message); err != nil {
			return nil, link.Errorf(link.CodeInvalid, "decoding a message for group %d: %v", envelope.GroupId, err)
		}
		if message.GetFrom() != senderID || message.GetTo() != ownID || message.GetType() == raftpb.MsgSnap {
			return nil, link.Errorf(link.CodeInvalid, "%v for group %d is not a valid message from %s to %s; check the advertised addresses",
				message.GetType(), envelope.GroupId, request.Sender, h.config.Address)
		}
		inbound := inboundMessage{request.Sender, envelope, message}
		if group := h.GetGroup(envelope.GroupId); group != nil {
			group.enqueueMessage(inbound)
		} else {
			h.createEmptyReplica(inbound)
		}
	}
	return &consensuspb.Empty{}, nil
}

// createEmptyReplica starts a replica in the background if the message shows that its group has started and counts
// this host as a member. Replicas are created one at a time; the sender repeats a message that is dropped meanwhile.
func (h *Host) createEmptyReplica(inbound inboundMessage) {
	groupID, messageType := inbound.envelope.GroupId, inbound.message.GetType()
	isFromStartedGroup := messageType == raftpb.MsgApp || messageType == raftpb.MsgHeartbeat || messageType == raftpb.MsgPreVote
	if !isFromStartedGroup || inbound.envelope.MembershipIndex <= h.getTombstone(groupID).GetIndex() || h.isCreating.Swap(true) {
		return
	}
	h.startGoroutine(func() {
		defer h.isCreating.Store(false)
		if group, err := h.createGroup(groupID, nil); err == nil {
			group.enqueueMessage(inbound)
		} else if h.ctx.Err() == nil {
			h.reportFailure(fmt.Errorf("creating a replica of group %d: %w", groupID, err))
		}
	})
}
