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
	// maxLaneBytes bounds one lane's queue. A message beyond it is dropped, and its receiver reported as unreachable.
	maxLaneBytes         = 64 << 20
	maxDeliveryBytes     = 2 << 20
	messageOverheadBytes = 512
	deliveryTimeout      = 10 * time.Second
	laneIdleTimeout      = time.Minute
	// heartbeatDelay lets the heartbeats of a host's groups, and then their responses, share one call. No read waits for those.
	heartbeatDelay = 5 * time.Millisecond
)

// transport sends the messages of all of a host's groups. Sending never blocks.
type transport struct {
	host  *Host
	mutex sync.Mutex
	lanes map[laneKey]*lane
}

// laneKey gives each address two lanes, so that heartbeats, votes and acknowledgements do not queue behind entries.
type laneKey struct {
	address  string
	isAppend bool
}

// lane is an ordered queue with one call in flight, which carries the messages queued during the previous call.
type lane struct {
	queue       []outboundMessage
	queuedBytes uint64
	wakeup      chan struct{}
	// delayTimer notifies wakeup.
	delayTimer *time.Timer
}

type outboundMessage struct {
	envelope *consensuspb.Envelope
	message  *raftpb.Message
	size     uint64
}

// send queues message and reports whether there was room for it.
func (t *transport) send(address string, envelope *consensuspb.Envelope, message *raftpb.Message) bool {
	size := uint64(messageOverheadBytes)
	for _, entry := range message.Entries {
		size += estimateEntryBytes(entry)
	}
	key := laneKey{address, message.GetType() == raftpb.MsgApp}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	l := t.lanes[key]
	if l == nil {
		l = &lane{wakeup: make(chan struct{}, 1)}
		l.delayTimer = time.AfterFunc(heartbeatDelay, func() { syncutil.Notify(l.wakeup) })
		t.lanes[key] = l
		t.host.startGoroutine(func() { t.runLane(key, l) })
	}
	if l.queuedBytes+size > maxLaneBytes {
		return false
	}
	l.queue, l.queuedBytes = append(l.queue, outboundMessage{envelope, message, size}), l.queuedBytes+size
	if isHeartbeat := message.GetType() == raftpb.MsgHeartbeat || message.GetType() == raftpb.MsgHeartbeatResp; !isHeartbeat || len(message.Context) > 0 {
		syncutil.Notify(l.wakeup)
	} else if len(l.queue) == 1 {
		l.delayTimer.Reset(heartbeatDelay)
	}
	return true
}

func (t *transport) runLane(key laneKey, l *lane) {
	idleTimer := time.NewTimer(laneIdleTimeout)
	defer idleTimer.Stop()
	for {
		select {
		case <-t.host.ctx.Done():
			return
		case <-idleTimer.C:
			if t.deleteLaneIfEmpty(key, l) {
				return
			}
		case <-l.wakeup:
		}
		for batch := t.takeBatch(l, maxDeliveryBytes); len(batch) > 0; batch = t.takeBatch(l, maxDeliveryBytes) {
			if err := t.deliverBatch(key.address, batch); err != nil {
				t.reportUnreachable(key.address, append(batch, t.takeBatch(l, maxLaneBytes)...))
			}
		}
		idleTimer.Reset(laneIdleTimeout)
	}
}

func (t *transport) deleteLaneIfEmpty(key laneKey, l *lane) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(l.queue) == 0 {
		delete(t.lanes, key)
	}
	return len(l.queue) == 0
}

// takeBatch dequeues up to maxBytes of messages, or one larger message.
func (t *transport) takeBatch(l *lane, maxBytes uint64) []outboundMessage {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var count int
	var size uint64
	for ; count < len(l.queue) && (count == 0 || size+l.queue[count].size <= maxBytes); count++ {
		size += l.queue[count].size
	}
	batch := l.queue[:count:count]
	l.queue, l.queuedBytes = l.queue[count:], l.queuedBytes-size
	if len(l.queue) == 0 {
		l.queue = nil
	}
	return batch
}

func (t *transport) deliverBatch(address string, batch []outboundMessage) (err error) {
	request := &consensuspb.DeliverRequest{Sender: t.host.config.Address}
	for _, outbound := range batch {
		if outbound.envelope.Message, err = proto.Marshal(outbound.message); err != nil {
			return err
		}
		request.Envelopes = append(request.Envelopes, outbound.envelope)
	}
	ctx, cancel := context.WithTimeout(t.host.ctx, deliveryTimeout)
	defer cancel()
	_, err = deliverMethod.Call(ctx, t.host.config.Pool.Get(address), request)
	return err
}

func (t *transport) reportUnreachable(address string, dropped []outboundMessage) {
	isReported := map[uint32]bool{}
	for _, outbound := range dropped {
		groupID := outbound.envelope.GroupId
		if group := t.host.GetGroup(groupID); group != nil && !isReported[groupID] {
			group.enqueueMessage(inboundMessage{sender: address})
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
