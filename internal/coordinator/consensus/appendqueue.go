package consensus

import (
	"slices"
	"sync"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/flowcontrol"
)

// appendQueues holds the appends of all of a host's groups to one address. Each group has one call in flight, so its appends
// arrive in order. A group with a backlog shares the address's window with the others, and delays no group without one.
type appendQueues struct {
	mutex   sync.Mutex
	byGroup map[uint32]*appendQueue
	// A queue that has appends and no call in flight is in one of these lists.
	current, backlogged readyList
}

type readyList struct {
	queues []*appendQueue
	// wakeup is notified while queues is not empty.
	wakeup chan struct{}
}

// appendQueue has consecutive appends of one term, so Raft's maxInflightBytes bounds it.
type appendQueue struct {
	messages   []outboundMessage
	entryBytes int
	isInFlight bool
	// list is nil unless the queue is in it.
	list *readyList
}

// appendBatch is the content of one call, and the queues that it is from.
type appendBatch struct {
	messages   []outboundMessage
	queues     []*appendQueue
	entryBytes int
}

func newAppendQueues() *appendQueues {
	return &appendQueues{
		byGroup: map[uint32]*appendQueue{},
		current: readyList{wakeup: make(chan struct{}, 1)}, backlogged: readyList{wakeup: make(chan struct{}, 1)},
	}
}

func countEntryBytes(entries []*raftpb.Entry) (byteCount int) {
	for _, entry := range entries {
		byteCount += int(estimateEntryBytes(entry))
	}
	return byteCount
}

func getAppendEnd(message *raftpb.Message) entryID {
	return entryID{Term: message.GetTerm(), Index: message.GetIndex() + uint64(len(message.Entries))}
}

func (a *appendQueues) addAppend(outbound outboundMessage) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	queue, message := a.byGroup[outbound.envelope.GroupId], outbound.message
	if queue == nil {
		queue = &appendQueue{}
		a.byGroup[outbound.envelope.GroupId] = queue
	}
	count := len(queue.messages)
	// An empty append only asks for an answer, which an earlier one will cause. Raft repeats it after each heartbeat.
	if len(message.Entries) == 0 && (count > 0 || queue.isInFlight) {
		return
	}
	// Raft has gone back to an earlier entry, or leads in another term.
	if count > 0 && getAppendEnd(queue.messages[count-1].message) != (entryID{Term: message.GetTerm(), Index: message.GetIndex()}) {
		queue.messages, queue.entryBytes = nil, 0
	}
	queue.messages, queue.entryBytes = append(queue.messages, outbound), queue.entryBytes+countEntryBytes(message.Entries)
	a.scheduleQueue(queue)
}

// scheduleQueue puts queue in the list that its state requires.
func (a *appendQueues) scheduleQueue(queue *appendQueue) {
	var list *readyList
	switch {
	case queue.isInFlight || len(queue.messages) == 0:
	case queue.entryBytes <= flowcontrol.MaxExemptBytes:
		list = &a.current
	default:
		list = &a.backlogged
	}
	if queue.list == list {
		return
	}
	if queue.list != nil {
		queue.list.queues = slices.DeleteFunc(queue.list.queues, func(other *appendQueue) bool { return other == queue })
	}
	if queue.list = list; list != nil {
		list.queues = append(list.queues, queue)
		syncutil.Notify(list.wakeup)
	}
}

// takeBatch dequeues about maxBytes of entries from the first queues of list. The caller must pass the result to finishBatch.
func (a *appendQueues) takeBatch(list *readyList, maxBytes int) (batch appendBatch) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for len(list.queues) > 0 && batch.entryBytes < maxBytes {
		queue := list.queues[0]
		list.queues, queue.list, queue.isInFlight, batch.queues = list.queues[1:], nil, true, append(batch.queues, queue)
		for len(queue.messages) > 0 && batch.entryBytes < maxBytes {
			outbound, entryBytes := queue.takeAppend(maxBytes - batch.entryBytes)
			batch.messages, batch.entryBytes = append(batch.messages, outbound), batch.entryBytes+entryBytes
		}
	}
	if len(list.queues) > 0 {
		syncutil.Notify(list.wakeup)
	}
	return batch
}

// takeAppend dequeues the first append, or its entries through the one that reaches maxBytes.
func (q *appendQueue) takeAppend(maxBytes int) (outbound outboundMessage, entryBytes int) {
	outbound, entryCount := q.messages[0], 0
	message := outbound.message
	for ; entryCount < len(message.Entries) && entryBytes < maxBytes; entryCount++ {
		entryBytes += int(estimateEntryBytes(message.Entries[entryCount]))
	}
	if q.entryBytes -= entryBytes; entryCount == len(message.Entries) {
		q.messages = slices.Delete(q.messages, 0, 1)
		return outbound, entryBytes
	}
	last := message.Entries[entryCount-1]
	q.messages[0] = outboundMessage{proto.CloneOf(outbound.envelope), &raftpb.Message{
		Type: message.Type, From: message.From, To: message.To, Term: message.Term, Commit: message.Commit,
		Index: last.Index, LogTerm: last.Term, Entries: message.Entries[entryCount:],
	}}
	message.Entries = message.Entries[:entryCount]
	return outbound, entryBytes
}

// finishBatch lets the batch's groups send again. After a failure it drops their later appends, which would be rejected.
func (a *appendQueues) finishBatch(batch appendBatch, isDelivered bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, queue := range batch.queues {
		if queue.isInFlight = false; !isDelivered {
			queue.messages, queue.entryBytes = nil, 0
		}
		a.scheduleQueue(queue)
	}
}
