package check

import (
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"
)

func requireNoError(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func TestPartitionBlocksOneDirection(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	defer listener.Close()
	proxies := newNetwork(func() map[int]string { return map[int]string{os.Getpid(): "client"} }, func(Fault) {})
	defer proxies.close()
	_, port, _ := net.SplitHostPort(listener.Addr().String())
	requireNoError(t, proxies.startProxy("server", "127.0.0.2:"+port, listener.Addr().String()))
	client, err := net.Dial("tcp", "127.0.0.2:"+port)
	requireNoError(t, err)
	defer client.Close()
	server, err := listener.Accept()
	requireNoError(t, err)
	defer server.Close()
	sendByte := func(conn net.Conn) {
		_, err := conn.Write([]byte{1})
		requireNoError(t, err)
	}
	receiveByte := func(conn net.Conn, timeout time.Duration) error {
		requireNoError(t, conn.SetReadDeadline(time.Now().Add(timeout)))
		_, err := io.ReadFull(conn, []byte{0})
		return err
	}

	removePartition := proxies.addPartition(&partition{fault: Fault{Nodes: []string{"client"}}, blocksOutgoing: true}, 0)
	sendByte(client)
	sendByte(server)
	requireNoError(t, receiveByte(client, time.Minute))
	if err := receiveByte(server, 300*time.Millisecond); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("a read through the partition returned %v; expected a timeout", err)
	}
	removePartition()
	requireNoError(t, receiveByte(server, time.Minute))
}

func TestLoopDiskDropsUnsyncedWrites(t *testing.T) {
	if !*runsPlantedBugs || os.Geteuid() != 0 {
		t.Skip("mounts a file system; run 'make check-planted-bugs' as root")
	}
	disk := loopDisk{mountPoint: filepath.Join(t.TempDir(), "disk")}
	requireNoError(t, disk.create())
	defer func() { requireNoError(t, disk.unmount()) }()
	path := filepath.Join(disk.mountPoint, "file")
	file, err := os.Create(path)
	requireNoError(t, err)
	_, syncedErr := file.WriteString("synced")
	requireNoError(t, syncedErr, file.Sync())
	_, unsyncedErr := file.WriteAt([]byte("unsynced"), 0)
	requireNoError(t, unsyncedErr, file.Close(), disk.cutPower(), disk.unmount(), disk.mount())
	if content, err := os.ReadFile(path); string(content) != "synced" {
		t.Errorf("the file contains %q (%v); expected only the synced write", content, err)
	}
}
