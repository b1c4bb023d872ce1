//go:build unix

package link

import (
	"context"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
)

func readProcessCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	testutil.RequireNoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func newFetchMux(size int) *Mux {
	mux, payload := NewMux(), generateBytes(1, size)
	testMethod.HandleWithPayload(mux, func(context.Context, *textMessage, []byte) (*textMessage, []byte, error) {
		return wrapperspb.String("ok"), payload, nil
	})
	return mux
}

// BenchmarkFetch reports the CPU time of both ends of one loopback connection.
func BenchmarkFetch(b *testing.B) {
	for _, test := range []struct{ size, callers int }{{64, 64}, {16 << 10, 1}, {16 << 10, 64}, {1 << 20, 8}} {
		b.Run(fmt.Sprintf("size=%d/callers=%d", test.size, test.callers), func(b *testing.B) {
			// A gateway has a large heap. With a nearly empty one, the collector would run every few hundred calls.
			defer runtime.KeepAlive(make([]byte, 64<<20))
			client, _ := connectPair(b, Options{}, Options{Handler: newFetchMux(test.size)})
			request := wrapperspb.String("0123456789abcdef0123456789abcdef0123456789abcdef")
			b.SetBytes(int64(test.size))
			b.ReportAllocs()
			b.ResetTimer()
			startCPUTime := readProcessCPUTime(b)
			var callCount atomic.Int64
			var callers sync.WaitGroup
			for range test.callers {
				callers.Go(func() {
					ctx, cancel := context.WithCancel(b.Context())
					defer cancel()
					for callCount.Add(1) <= int64(b.N) {
						if _, payload, err := testMethod.CallWithPayload(ctx, client, request, nil); len(payload) != test.size {
							b.Errorf("received %d bytes, error %v", len(payload), err)
							return
						}
					}
				})
			}
			callers.Wait()
			b.ReportMetric(float64((readProcessCPUTime(b)-startCPUTime).Microseconds())/float64(b.N), "cpu-µs/op")
		})
	}
}

// BenchmarkHandshake reports the CPU time of both ends, with one certificate verification and one call.
func BenchmarkHandshake(b *testing.B) {
	address := startServer(b, Options{Handler: echoHandler})
	startCPUTime := readProcessCPUTime(b)
	for b.Loop() {
		conn := dialServer(b, address, Options{})
		_, err := conn.Call(b.Context(), Request{})
		testutil.RequireNoError(b, err)
		testutil.RequireNoError(b, conn.Close())
	}
	b.ReportMetric(float64((readProcessCPUTime(b)-startCPUTime).Microseconds())/float64(b.N), "cpu-µs/op")
}

func measureLiveBytes() float64 {
	for range 4 { // Each collection halves oversized stacks, and two empty a sync.Pool.
		runtime.GC()
	}
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc + stats.StackInuse)
}

// BenchmarkIdleConnection reports the heap and stack of one end after both ends have received a message.
func BenchmarkIdleConnection(b *testing.B) {
	const connectionCount = 1000
	for _, size := range []int{64, 1 << 20} {
		b.Run(fmt.Sprintf("size=%d", size), func(b *testing.B) {
			options := Options{Handler: echoHandler, IdleTimeout: time.Hour}
			address, before := startServer(b, options), measureLiveBytes()
			for range connectionCount {
				_, err := dialServer(b, address, options).Call(b.Context(), Request{Payload: make([]byte, size)})
				testutil.RequireNoError(b, err)
			}
			b.ReportMetric((measureLiveBytes()-before)/(2*connectionCount)/1024, "KiB/end")
			b.ReportMetric(0, "ns/op")
		})
	}
}
