package httpserver

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
)

// No goroutine reads the table's sockets, as in a process that has been paused.
func TestConnectionWithBytesOnTheirWayIsNotReplaced(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	defer listener.Close()
	table := newConnectionTable(3)
	defer table.closeSockets()
	addConnection := func(request string) *connectionEntry {
		_, err := io.WriteString(testServer{t: t, listener: listener}.dial(), request)
		testutil.RequireNoError(t, err)
		socket, err := listener.Accept()
		testutil.RequireNoError(t, err)
		for deadline := time.Now().Add(testTimeout); countUnreadBytes(socket) < len(request); time.Sleep(time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatal("the request has not arrived")
			}
		}
		return table.acceptConnection(socket, t.Context())
	}
	unread, unacknowledged := addConnection("GET / HTTP/1.1\r\n\r\n"), addConnection("")
	// The client reads nothing, so the writes end when both sockets are full.
	for data := make([]byte, 1<<20); ; {
		testutil.RequireNoError(t, unacknowledged.socket.SetWriteDeadline(time.Now().Add(100*time.Millisecond)))
		if count, _ := unacknowledged.socket.Write(data); count == 0 && countUnacknowledgedBytes(unacknowledged.socket) > 0 {
			break
		}
	}
	addConnection("")
	for name, expected := range map[string]*connectionEntry{"new": addConnection(""), "unread": unread, "unacknowledged": unacknowledged} {
		if !table.hasEntry(func(entry *connectionEntry) bool { return entry == expected }) {
			t.Errorf("the table lacks the %s connection; expected it to close the silent one", name)
		}
	}
}
