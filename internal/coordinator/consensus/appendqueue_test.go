package consensus

import (
	"math/rand/v2"
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/selwyn-commons/holdfast/internal/coordinator/consensus/consensuspb"
	"github.com/selwyn-commons/holdfast/internal/protocol/flowcontrol"
)

// computeTestTerm changes often, so that an append that was split at the wrong entry has the wrong LogTerm.
func computeTestTerm(index uint64) uint64 { return index / 3 }

func makeTestAppend(groupID uint32, afterIndex uint64, entryCount, entryBytes int) outboundMessage {
	message := &raftpb.Message{Type: raftpb.MsgApp.Enum(), Term: new(uint64(1 << 20)), Index: new(afterIndex), LogTerm: new(computeTestTerm(afterIndex))}
	for index := afterIndex + 1; len(message.Entries) < entryCount; index++ {
		message.Entries = append(message.Entries, &raftpb.Entry{Index: new(index), Term: new(computeTestTerm(index)), Data: make([]byte, entryBytes)})
	}
	return outboundMessage{&consensuspb.Envelope{GroupId: groupID}, message}
}

func TestAppendQueuesDeliverEachEntryOnceAndInOrder(t *testing.T) {
	const groupCount, maxEntryBytes = 5, 3000
	for seed := range uint64(20) {
		random, queues := rand.New(rand.NewPCG(seed, 0)), newAppendQueues()
		var addedIndexes, receivedIndexes [groupCount]uint64
		var inflight []appendBatch
		for step := 0; step < 500 || addedIndexes != receivedIndexes && step < 100_000; step++ {
			if groupID, entryCount := random.Uint32N(groupCount), random.IntN(8); step < 500 {
				queues.addAppend(makeTestAppend(groupID, addedIndexes[groupID], entryCount, random.IntN(maxEntryBytes)))
				addedIndexes[groupID] += uint64(entryCount)
			}
			maxBytes := 1 + random.IntN(4*flowcontrol.MaxExemptBytes)
			batch := queues.takeBatch([]*readyList{&queues.current, &queues.backlogged}[random.IntN(2)], maxBytes)
			if batch.entryBytes > maxBytes+maxEntryBytes+entryOverheadBytes {
				t.Fatalf("seed %d: a batch has %d bytes; expected at most one entry more than %d", seed, batch.entryBytes, maxBytes)
			}
			if inflight = append(inflight, batch); len(inflight) < 3 {
				continue
			}
			offset := random.IntN(len(inflight)) // Calls overtake each other.
			for _, outbound := range inflight[offset].messages {
				message, received := outbound.message, &receivedIndexes[outbound.envelope.GroupId]
				if message.GetIndex() != *received || message.GetLogTerm() != computeTestTerm(*received) || len(message.Entries) > 0 && message.Entries[0].GetIndex() != *received+1 {
					t.Fatalf("seed %d: an append follows entry %d of term %d; expected entry %d", seed, message.GetIndex(), message.GetLogTerm(), *received)
				}
				*received += uint64(len(message.Entries))
			}
			queues.finishBatch(inflight[offset], true)
			inflight = slices.Delete(inflight, offset, offset+1)
		}
		if addedIndexes != receivedIndexes {
			t.Errorf("seed %d: the groups have received %v entries; expected %v", seed, receivedIndexes, addedIndexes)
		}
	}
}

func TestRepeatedAppendsTakeNoMemoryAndDelayNoOtherGroup(t *testing.T) {
	const entryCount = 100
	queues := newAppendQueues()
	for range 10 {
		queues.addAppend(makeTestAppend(1, 0, entryCount, 1000))
		queues.addAppend(makeTestAppend(1, entryCount, 0, 0))
	}
	queues.addAppend(makeTestAppend(2, 0, 1, 1000))
	for groupID, list := range map[uint32]*readyList{1: &queues.backlogged, 2: &queues.current} {
		if messages := queues.takeBatch(list, maxDeliveryBytes).messages; len(messages) != 1 || messages[0].envelope.GroupId != groupID {
			t.Errorf("a batch has %d appends; expected one of group %d", len(messages), groupID)
		}
	}
}
