package check

import (
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/lab/loopdisk"
)

func TestPartitionBlocksOneDirection(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	defer listener.Close()
	proxies := newNetwork(func() map[int]string { return map[int]string{os.Getpid(): "client"} }, func(Fault) {})
	defer proxies.close()
	_, port, _ := net.SplitHostPort(listener.Addr().String())
	testutil.RequireNoError(t, proxies.startProxy("server", "127.0.0.2:"+port, listener.Addr().String()))
	client, err := net.Dial("tcp", "127.0.0.2:"+port)
	testutil.RequireNoError(t, err)
	defer client.Close()
	server, err := listener.Accept()
	testutil.RequireNoError(t, err)
	defer server.Close()
	sendByte := func(conn net.Conn) {
		_, err := conn.Write([]byte{1})
		testutil.RequireNoError(t, err)
	}
	receiveByte := func(conn net.Conn, timeout time.Duration) error {
		testutil.RequireNoError(t, conn.SetReadDeadline(time.Now().Add(timeout)))
		_, err := io.ReadFull(conn, []byte{0})
		return err
	}

	removePartition := proxies.addPartition(&partition{fault: Fault{Nodes: []string{"client"}}, blocksOutgoing: true}, 0)
	sendByte(client)
	sendByte(server)
	testutil.RequireNoError(t, receiveByte(client, time.Minute))
	if err := receiveByte(server, 300*time.Millisecond); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("a read through the partition returned %v; expected a timeout", err)
	}
	removePartition()
	testutil.RequireNoError(t, receiveByte(server, time.Minute))
}

func TestLoopDiskDropsUnsyncedWrites(t *testing.T) {
	if !*runsPlantedBugs || os.Geteuid() != 0 {
		t.Skip("mounts a file system; run 'make check-planted-bugs' as root")
	}
	disk := loopdisk.Disk{MountPoint: filepath.Join(t.TempDir(), "disk")}
	testutil.RequireNoError(t, disk.Create())
	defer func() { testutil.RequireNoError(t, disk.Unmount()) }()
	path := filepath.Join(disk.MountPoint, "file")
	file, err := os.Create(path)
	testutil.RequireNoError(t, err)
	_, syncedErr := file.WriteString("synced")
	testutil.RequireNoError(t, errors.Join(syncedErr, file.Sync()))
	_, unsyncedErr := file.WriteAt([]byte("unsynced"), 0)
	testutil.RequireNoError(t, errors.Join(unsyncedErr, file.Close(), disk.CutPower(), disk.Unmount(), disk.Mount()))
	if content, err := os.ReadFile(path); string(content) != "synced" {
		t.Errorf("the file contains %q (%v); expected only the synced write", content, err)
	}
}
