package link

import (
	"errors"
	"os"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
)

const (
	// pollInterval is the longest that received bytes wait for the poller. It is half of the least delay that a
	// peer's congestion controller takes for a queue, and the controller uses the minimum of several samples.
	pollInterval = 4 * time.Millisecond
	// A connection with a shorter round trip than minPolledRoundTrip would notice pollInterval.
	minPolledRoundTrip = 3 * pollInterval
	maxPolledEvents    = 256
)

// poller wakes the readers of distant connections together, once in each pollInterval. The runtime would wake the
// process for each of them, and run each with cold CPU caches. See journal/receive-path.md. The zero value is ready.
type poller struct {
	startOnce sync.Once
	// socketSet is an epoll instance that the runtime does not watch. It is the only member of idleSet, which the
	// runtime does watch, and is enabled there only while the poller is idle. idleSet is nil unless the poller runs.
	socketSet int
	idleSet   *os.File
	loop      sync.WaitGroup

	mu      sync.Mutex
	sockets map[int32]*polledSocket
	// readDeadlines is empty while isIdle is set.
	readDeadlines map[*polledSocket]time.Time
	isIdle        bool
}

// adoptDistant moves the socket of t to the poller if its round trip is long. Nothing else may be using t.
// After any failure the runtime keeps polling the socket.
func (p *poller) adoptDistant(t *transport) {
	reader, ok := t.reader.(*socketReader)
	if !ok {
		return
	}
	var roundTrip time.Duration
	_ = reader.raw.Control(func(fd uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			roundTrip = time.Duration(info.Rtt) * time.Microsecond
		}
	})
	if roundTrip >= minPolledRoundTrip {
		_ = p.adoptSocket(t)
	}
}

// adoptSocket replaces the descriptor by a duplicate, because closing it is the only way to end the runtime's polling.
func (p *poller) adoptSocket(t *transport) (err error) {
	if p.startOnce.Do(func() { err = p.startLoop() }); p.idleSet == nil {
		return errors.Join(errors.New("the poller is not running"), err)
	}
	reader, writer := t.reader.(*socketReader), t.writer.(*socketWriter)
	socket := &polledSocket{Conn: t.Conn, poller: p, readable: make(chan struct{}, 1)}
	if controlErr := reader.raw.Control(func(fd uintptr) { socket.fd, err = duplicateDescriptor(fd) }); controlErr != nil || err != nil {
		return errors.Join(controlErr, err)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLRDHUP | unix.EPOLLET, Fd: int32(socket.fd)}
	if err := unix.EpollCtl(p.socketSet, unix.EPOLL_CTL_ADD, socket.fd, &event); err != nil {
		return errors.Join(err, unix.Close(socket.fd))
	}
	p.sockets[event.Fd] = socket
	t.Conn, reader.socket, reader.raw, writer.raw = socket, socket, rawPolledSocket{socket}, rawPolledSocket{socket}
	return socket.Conn.Close()
}

func duplicateDescriptor(fd uintptr) (int, error) { return unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) }

func (p *poller) startLoop() (err error) {
	if p.socketSet, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
		return err
	}
	idleSet, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return errors.Join(err, unix.Close(p.socketSet))
	}
	err = errors.Join(unix.SetNonblock(idleSet, true), unix.EpollCtl(idleSet, unix.EPOLL_CTL_ADD, p.socketSet, new(unix.EpollEvent)))
	file := os.NewFile(uintptr(idleSet), "epoll")
	// A deadline fails if the runtime cannot watch the file.
	if err = errors.Join(err, file.SetReadDeadline(time.Time{})); err != nil {
		return errors.Join(err, file.Close(), unix.Close(p.socketSet))
	}
	p.idleSet, p.sockets, p.readDeadlines = file, map[int32]*polledSocket{}, map[*polledSocket]time.Time{}
	p.loop.Go(p.runLoop)
	return nil
}

// close requires that every adopted socket is closed.
func (p *poller) close() {
	if p.idleSet != nil {
		_ = p.idleSet.Close()
		p.loop.Wait()
		_ = unix.Close(p.socketSet)
	}
}

func (p *poller) runLoop() {
	events := make([]unix.EpollEvent, maxPolledEvents)
	for {
		count := collectEvents(uintptr(p.socketSet), events)
		if isIdle := p.wakeReaders(events[:count]); isIdle {
			if p.awaitEvent() != nil {
				return
			}
		} else if count < len(events) {
			time.Sleep(pollInterval)
		}
	}
}

// collectEvents does not wait, so it bypasses the scheduler as package rawsocket does.
func collectEvents(set uintptr, events []unix.EpollEvent) int {
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, set, uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), 0, 0, 0)
	if errno != 0 {
		return 0
	}
	return int(count)
}

// wakeReaders reports whether there is neither an event nor a deadline.
func (p *poller) wakeReaders(events []unix.EpollEvent) (isIdle bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.isIdle = len(events) == 0 && len(p.readDeadlines) == 0
	for _, event := range events {
		if socket := p.sockets[event.Fd]; socket != nil {
			syncutil.Notify(socket.readable)
		}
	}
	now := time.Now()
	for socket, deadline := range p.readDeadlines {
		if !now.Before(deadline) {
			delete(p.readDeadlines, socket)
			socket.isReadExpired.Store(true)
			syncutil.Notify(socket.readable)
		}
	}
	return p.isIdle
}

// awaitEvent fails only after close.
func (p *poller) awaitEvent() error {
	raw, err := p.idleSet.SyscallConn()
	if err != nil {
		return err
	}
	return raw.Read(func(idleSet uintptr) bool {
		// If this fails, the loop polls again rather than wait for an event that is disabled.
		err := unix.EpollCtl(int(idleSet), unix.EPOLL_CTL_MOD, p.socketSet, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT})
		return err != nil || collectEvents(idleSet, make([]unix.EpollEvent, 1)) > 0
	})
}

// setReadDeadline ends the wait at once while the poller is idle. The deadline only bounds a wakeThreshold, so it may be early.
func (p *poller) setReadDeadline(socket *polledSocket, deadline time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	socket.isReadExpired.Store(p.isIdle && !deadline.IsZero())
	if p.isIdle || deadline.IsZero() {
		delete(p.readDeadlines, socket)
	} else {
		p.readDeadlines[socket] = deadline.Add(-pollInterval)
	}
}

// removeSocket must precede the closing of the descriptor.
func (p *poller) removeSocket(socket *polledSocket) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	delete(p.sockets, int32(socket.fd))
	return unix.EpollCtl(p.socketSet, unix.EPOLL_CTL_DEL, socket.fd, nil)
}
