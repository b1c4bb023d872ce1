package link

import (
	"testing"
	"unsafe"

	"github.com/selwyn-commons/holdfast/internal/base/bufferpool"
)

// A read of length 0 returns an empty slice of a pooled buffer, and its header may be empty too.
func TestEmptyPooledResponseIsRecycledOnce(t *testing.T) {
	const capacity = 60 << 10
	// The race detector makes sync.Pool drop some buffers, so one round could miss a duplicate.
	for range 20 {
		var queue sendQueue
		response := &message{kind: frameResponse, payload: outgoingPayload{isPooled: true}}
		response.setBody(nil, bufferpool.Get(capacity)[:0])
		queue.push(response)
		next := new(batch)
		queue.fill(next, minBatchSize, true, func(*message) {})
		next.release()
		if first, second := bufferpool.Get(capacity), bufferpool.Get(capacity); unsafe.SliceData(first) == unsafe.SliceData(second) {
			t.Fatal("two calls of bufferpool.Get returned the same buffer")
		}
	}
}
