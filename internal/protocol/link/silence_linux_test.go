package link

import (
	"net"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
)

func TestSampleCountsSegmentsThatWereNotRead(t *testing.T) {
	listener := listenOn(t, "127.0.0.1:0")
	sender, err := net.Dial("tcp", listener.Addr().String())
	testutil.RequireNoError(t, err)
	defer sender.Close()
	receiver, err := listener.Accept()
	testutil.RequireNoError(t, err)
	defer receiver.Close()
	first, _ := sampleProgress(receiver)
	_, err = sender.Write([]byte{1})
	testutil.RequireNoError(t, err)
	waitUntil(t, "the receiver's sample has the segment", func() bool {
		sample, ok := sampleProgress(receiver)
		return ok && sample.isBusySince(first) && sample.roundTrip > 0
	})
}
