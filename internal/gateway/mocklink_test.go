package gateway

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// mockLink sends one message at a time, urgent ones by deadline and then the others by target. A message that has started cannot be cancelled.
type mockLink struct {
	mutex     sync.Mutex
	isSending bool
	waiting   []*mockMessage
}

type mockMessage struct {
	length           int64
	deadline, target time.Time
	isDeferred       bool
	started          chan struct{}
}

func (l *mockLink) describeQueue() *wire.ReadResponse {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	response := &wire.ReadResponse{}
	for _, message := range l.waiting {
		if response.QueuedBytes += message.length; message.isDeferred {
			response.DeferredBytes += message.length
		}
	}
	return response
}

// sendMessage reports whether the message was sent. A rate of 0 is unlimited, and small messages overtake.
func (l *mockLink) sendMessage(ctx context.Context, bytesPerSecond, length int64, deadlineMs, targetMs int32) bool {
	if bytesPerSecond == 0 || length <= 256 {
		return true
	}
	timeLeft := time.Duration(deadlineMs) * time.Millisecond
	target := time.Now().Add(time.Duration(min(cmp.Or(targetMs, deadlineMs), deadlineMs)) * time.Millisecond)
	message := &mockMessage{length, time.Now().Add(timeLeft), target, timeLeft >= link.DeferredDeadline, make(chan struct{})}
	l.editQueue(func() { l.waiting = append(l.waiting, message) })
	select {
	case <-message.started:
	case <-ctx.Done():
		isWaiting := false
		if l.editQueue(func() { isWaiting = l.removeMessage(message) }); isWaiting {
			return false
		}
	}
	time.Sleep(time.Duration(length) * time.Second / time.Duration(bytesPerSecond))
	l.editQueue(func() { l.isSending = false })
	return true
}

func (l *mockLink) removeMessage(message *mockMessage) bool {
	index := slices.Index(l.waiting, message)
	if index >= 0 {
		l.waiting = slices.Delete(l.waiting, index, index+1)
	}
	return index >= 0
}

func (l *mockLink) editQueue(edit func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if edit(); !l.isSending && len(l.waiting) > 0 {
		next := slices.MinFunc(l.waiting, func(left, right *mockMessage) int { return left.deadline.Compare(right.deadline) })
		if time.Until(next.deadline) > link.UrgentTime {
			next = slices.MinFunc(l.waiting, func(left, right *mockMessage) int { return left.target.Compare(right.target) })
		}
		l.isSending = l.removeMessage(next)
		close(next.started)
	}
}
