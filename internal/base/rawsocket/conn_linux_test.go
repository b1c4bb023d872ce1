package rawsocket

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
)

func connectSockets(t *testing.T) (local net.Conn, remote *net.TCPConn) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	testutil.RequireNoError(t, err)
	defer listener.Close()
	local, err = net.Dial("tcp", listener.Addr().String())
	testutil.RequireNoError(t, err)
	remote, err = listener.AcceptTCP()
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { _, _ = local.Close(), remote.Close() })
	deadline := time.Now().Add(time.Minute)
	testutil.RequireNoError(t, errors.Join(local.SetDeadline(deadline), remote.SetDeadline(deadline), local.(*net.TCPConn).SetWriteBuffer(64<<10)))
	return Wrap(local), remote
}

// The small send buffer ends most calls within one of their buffers.
func TestPartialWritesKeepEveryByte(t *testing.T) {
	source := rand.NewChaCha8([32]byte{1})
	expected, random := make([]byte, 16<<20), rand.New(source)
	_, _ = source.Read(expected)
	local, remote := connectSockets(t)
	result := make(chan error, 1)
	go func() {
		var err error
		for rest := expected; len(rest) > 0 && err == nil; {
			var buffers net.Buffers
			for range random.IntN(5) {
				size := min(random.IntN(1<<random.IntN(20)), len(rest))
				buffers, rest = append(buffers, rest[:size]), rest[size:]
			}
			if len(buffers) == 1 {
				_, err = local.Write(buffers[0])
			} else {
				err = WriteBuffers(local, &buffers)
			}
		}
		result <- errors.Join(err, local.(*conn).CloseWrite())
	}()
	received, err := io.ReadAll(Wrap(remote))
	if err = errors.Join(err, <-result); err != nil || !bytes.Equal(received, expected) {
		t.Fatalf("received %d of %d bytes, or other ones; error: %v", len(received), len(expected), err)
	}
}

// net/http inspects the type and the operation of these errors.
func TestErrorsAreThoseOfTCPConn(t *testing.T) {
	requireError := func(operation string, err, expected error) {
		t.Helper()
		if actual, ok := errors.AsType[*net.OpError](err); !ok || actual.Op != operation || !errors.Is(err, expected) {
			t.Errorf("%s returned %#v; expected a *net.OpError with %v", operation, err, expected)
		}
	}
	local, remote := connectSockets(t)
	buffer := make([]byte, 32<<20)
	testutil.RequireNoError(t, local.SetDeadline(time.Now().Add(10*time.Millisecond)))
	count, err := local.Write(buffer)
	if requireError("write", err, os.ErrDeadlineExceeded); count == len(buffer) {
		t.Errorf("a write that timed out reported all %d bytes", count)
	}
	_, err = local.Read(buffer)
	requireError("read", err, os.ErrDeadlineExceeded)

	testutil.RequireNoError(t, errors.Join(local.SetDeadline(time.Now().Add(time.Minute)), remote.SetLinger(0), remote.Close()))
	if count, err = local.Read(buffer); count != 0 {
		t.Errorf("a read of a reset connection returned %d bytes", count)
	}
	requireError("read", err, syscall.ECONNRESET)
	_, err = local.Write(buffer)
	requireError("write", err, syscall.EPIPE)

	testutil.RequireNoError(t, local.Close())
	_, err = local.Read(buffer)
	requireError("read", err, net.ErrClosed)
}

func TestBusyDirectionMakesOrdinaryCalls(t *testing.T) {
	future := time.Now().Add(time.Hour) // No pause follows a call at this time.
	busy := direction{busySince: time.Now().Add(-maxRawTime), calledAt: future}
	if busy.mayCallRaw() {
		t.Errorf("a direction may make raw calls after %v of them", maxRawTime)
	}
	if busy.calledAt, busy.err = future, syscall.EAGAIN; busy.finishAttempt() || !busy.mayCallRaw() {
		t.Error("a direction does not wait after EAGAIN, or may make no raw call afterwards")
	}
}
