package httpserver

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
)

// No goroutine reads the table's sockets, as in a process that has been paused.
func TestConnectionWithUnreadRequestIsNotReplaced(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	defer listener.Close()
	table := newConnectionTable(2)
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
	oldest := addConnection("GET / HTTP/1.1\r\n\r\n")
	addConnection("")
	if addConnection("") == nil || !table.hasEntry(func(entry *connectionEntry) bool { return entry == oldest }) {
		t.Error("the table is without the new connection or the one with a request; expected it to close the silent one")
	}
}
