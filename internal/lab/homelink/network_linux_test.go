package homelink

import (
	"errors"
	"io"
	"net"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/lab/content"
)

var errIsolation error

func TestMain(m *testing.M) {
	errIsolation = Isolate()
	os.Exit(m.Run())
}

func createHome(t *testing.T, link Link) *Home {
	if errIsolation != nil {
		testutil.ReportMissingPrerequisite(t, errIsolation)
	}
	network, err := NewNetwork(1)
	if err != nil {
		testutil.ReportMissingPrerequisite(t, err)
	}
	t.Cleanup(network.Close)
	home, err := network.AddHome(link)
	if err != nil {
		t.Fatal(err)
	}
	return home
}

func TestUploadUsesCubicAndCannotExceedTheLink(t *testing.T) {
	const size = 500_000
	link := NewLink(1_000_000, 40*time.Millisecond, 0)
	home := createHome(t, link)
	start := time.Now()
	sender, receiver := connectToHost(t, home)
	raw, _ := sender.(*net.TCPConn).SyscallConn()
	_ = raw.Control(func(descriptor uintptr) {
		if name, err := unix.GetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION); name != "cubic" {
			t.Errorf("congestion control is %q, %v; expected cubic", name, err)
		}
	})
	go func() {
		_, _ = sender.Write(make([]byte, size))
		sender.Close()
	}()
	if count, err := io.Copy(io.Discard, receiver); count != size {
		t.Fatalf("received %d bytes, %v; expected %d", count, err, size)
	}
	if elapsed, minimum := time.Since(start), 500*time.Millisecond+link.RoundTrip; elapsed < minimum {
		t.Errorf("the upload took %v; expected at least %v", elapsed, minimum)
	}
	uplink := home.TakeStatistics().Uplink
	if uplink.DeliveredBytes < size*102/100 {
		t.Errorf("delivered bytes is %d; expected %d and the headers of 1500-byte packets", uplink.DeliveredBytes, size)
	}
}

func TestCommandRunsInsideTheHome(t *testing.T) {
	home := createHome(t, Link{})
	var output []byte
	err := home.Run(func() (err error) { output, err = exec.Command("cat", "/proc/net/fib_trie").Output(); return err })
	if err != nil || !strings.Contains(string(output), home.GetAddress()) || strings.Contains(string(output), HostAddress) {
		t.Errorf("the command's routes are %q, %v; expected only the home's address", output, err)
	}
}

func TestLossInsideBurstsKeepsTheStreamIntact(t *testing.T) {
	const size, lossRate = 8 << 20, 0.01
	home, generator := createHome(t, Link{LossRate: lossRate, HasIdealDownlink: true}), content.NewGenerator([16]byte{})
	sender, receiver := connectToHost(t, home)
	go func() {
		_ = content.Copy(sender, generator.OpenRange(0, 0, size))
		sender.Close()
	}()
	expected := generator.OpenRange(0, 0, size)
	if err := errors.Join(content.Copy(expected, receiver), expected.CheckEnd()); err != nil {
		t.Fatal(err)
	}
	// The kernel would discard a part with wrong headers, and TCP would send it again.
	uplink := home.TakeStatistics().Uplink
	if uplink.LostCount < 25 || uplink.LostCount > 110 || uplink.DeliveredBytes > size*110/100 {
		t.Errorf("lost %d segments and delivered %d bytes; expected about 58, and %d with headers", uplink.LostCount, uplink.DeliveredBytes, size)
	}
}

func connectToHost(t *testing.T, home *Home) (sender, receiver net.Conn) {
	listener, err := net.Listen("tcp", HostAddress+":0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	if err := home.Run(func() (err error) { sender, err = net.Dial("tcp", listener.Addr().String()); return err }); err != nil {
		t.Fatal(err)
	}
	if receiver, err = listener.Accept(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { receiver.Close() })
	return sender, receiver
}
