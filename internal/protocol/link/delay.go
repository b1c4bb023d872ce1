package link

import (
	"io"
	"net"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/bufferpool"
)

// maxDelayedWrites bounds the writes that a delayedWriter holds. One more blocks.
const maxDelayedWrites = 256

// delayedWriter passes each write on after a fixed delay, as a long network path does.
type delayedWriter struct {
	delay  time.Duration
	writes chan delayedWrite
	done   <-chan struct{}
}

type delayedWrite struct {
	data    []byte
	dueTime time.Time
}

// startSendDelay applies Options.SendDelay until the connection closes.
func (c *Conn) startSendDelay() {
	output := c.transport.writer
	delayed := &delayedWriter{delay: c.options.SendDelay, writes: make(chan delayedWrite, maxDelayedWrites), done: c.done}
	c.transport.writer = delayed
	c.tasks.Go(func() { c.fail(delayed.forwardWrites(output)) })
}

func (w *delayedWriter) Write(p []byte) (int, error) {
	select {
	case w.writes <- delayedWrite{append(bufferpool.Get(len(p))[:0], p...), time.Now().Add(w.delay)}:
		return len(p), nil
	case <-w.done:
		return 0, net.ErrClosed
	}
}

func (w *delayedWriter) tryWrite(p []byte) (int, error) {
	if len(w.writes) == cap(w.writes) {
		return 0, nil
	}
	return w.Write(p)
}

// forwardWrites always returns an error.
func (w *delayedWriter) forwardWrites(output io.Writer) error {
	for {
		select {
		case write := <-w.writes:
			time.Sleep(time.Until(write.dueTime))
			if _, err := output.Write(write.data); err != nil {
				return err
			}
			bufferpool.Put(write.data)
		case <-w.done:
			return net.ErrClosed
		}
	}
}
