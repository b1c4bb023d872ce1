package link

import (
	"net"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
)

func TestSocketReturnsFewerBytesThanThresholdAfterExpiry(t *testing.T) {
	listener := listenOn(t, "127.0.0.1:0")
	sender, err := net.Dial("tcp", listener.Addr().String())
	testutil.RequireNoError(t, err)
	defer sender.Close()
	socket, err := listener.Accept()
	testutil.RequireNoError(t, err)
	defer socket.Close()
	defer time.AfterFunc(testTimeout, func() { _ = socket.Close() }).Stop()
	reader, _ := configureSocket(socket)

	// The record is sent while the reader waits, or earlier. The second round shows that the threshold has ended.
	record := []byte{23, 3, 3, 0, 1, 42}
	for _, threshold := range []wakeThreshold{{byteCount: 1 << 16, expiresAt: time.Now().Add(20 * time.Millisecond)}, {}} {
		time.AfterFunc(5*time.Millisecond, func() { _, _ = sender.Write(record) })
		reader.setWakeThreshold(threshold)
		if count, err := reader.Read(make([]byte, 100)); count != len(record) || err != nil {
			t.Fatalf("Read with %+v returned %d, %v; expected %d bytes", threshold, count, err, len(record))
		}
	}
}

func TestWatermarkCoversIncompleteRecord(t *testing.T) {
	const receivedSize, missingSize = 1005, 7192
	reader := &socketReader{socket: new(net.TCPConn)}
	reader.records.advance(append([]byte{23, 3, 3, 0x20, 0}, make([]byte, 1000)...))
	expiresAt := time.Now().Add(time.Hour)
	for threshold, expected := range map[wakeThreshold]int{{}: 0, {0, expiresAt}: missingSize, {20_000, expiresAt}: 20_000 - receivedSize} {
		if reader.setWakeThreshold(threshold); reader.lowWatermark != expected {
			t.Errorf("the low watermark for %+v is %d; expected %d", threshold, reader.lowWatermark, expected)
		}
	}
}
