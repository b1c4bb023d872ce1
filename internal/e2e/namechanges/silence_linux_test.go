package namechanges

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/selwyn-commons/holdfast/internal/localcluster"
)

// sendOvertakenDelete leaves a delete in a paused gateway's socket, and uploads the key through the other gateway.
func (c testCluster) sendOvertakenDelete(content []byte) (conn *net.TCPConn, resumeGateway func()) {
	c.T.Helper()
	paused := c.ListNodes(localcluster.RoleGateway)[1]
	c.ApplyToNodes(c.PauseNode, paused)
	dialed, err := (&net.Dialer{KeepAlive: -1}).DialContext(c.T.Context(), "tcp", strings.TrimPrefix(c.Manifest().Gateways[1], "http://"))
	c.Require(err)
	c.T.Cleanup(func() { c.Require(dialed.Close()) })
	_, err = fmt.Fprintf(dialed, "DELETE %s HTTP/1.1\r\nHost: test\r\nAuthorization: Bearer %s\r\n\r\n", makeObjectPath("photo"), c.Manifest().Token)
	c.Require(err)
	// The rule covers writes that begin a quarter of a second after the request, and the kernel's clock is coarse.
	laterThan := time.Now().Add(time.Second)
	c.WaitUntil(func() error {
		startedAt := time.Now()
		if c.WaitForAnswer(0, http.MethodPut, makeObjectPath("photo"), content).StatusCode != http.StatusOK || startedAt.Before(laterThan) {
			return fmt.Errorf("no upload that began after %v has succeeded", laterThan)
		}
		return nil
	})
	return dialed.(*net.TCPConn), func() { c.ApplyToNodes(c.ResumeNode, paused) }
}

func (c testCluster) receiveStatus(conn net.Conn) int {
	c.T.Helper()
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	c.Require(err)
	c.Require(response.Body.Close())
	return response.StatusCode
}

// A filter drops what the client's socket receives, as an outage does that has also dropped its disconnect.
func TestChangeOfSilentClientKeepsLaterUpload(t *testing.T) {
	c, content := startCluster(t), makeContent()
	conn, resumeGateway := c.sendOvertakenDelete(content)
	raw, err := conn.SyscallConn()
	c.Require(err)
	// It passes only segments with data: TCP's header has at most 60 bytes, and a response more.
	program := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_LEN},
		{Code: unix.BPF_JMP | unix.BPF_JGT | unix.BPF_K, K: 60, Jt: 1},
		{Code: unix.BPF_RET | unix.BPF_K},
		{Code: unix.BPF_RET | unix.BPF_K, K: 1 << 16},
	}
	c.Require(raw.Control(func(fd uintptr) {
		err = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]})
	}))
	c.Require(err)
	resumeGateway()
	if status := c.receiveStatus(conn); status != http.StatusServiceUnavailable {
		t.Errorf("the delete has status %d; expected 503", status)
	}
	c.requireContent(makeObjectPath("photo"), content)
}

func TestOvertakenChangeOfProbedClientSucceeds(t *testing.T) {
	c := startCluster(t)
	conn, resumeGateway := c.sendOvertakenDelete(makeContent())
	resumeGateway()
	if status := c.receiveStatus(conn); status != http.StatusNoContent {
		t.Errorf("the delete has status %d; expected 204", status)
	}
}
