// Command grpclink compares the framed TLS link with a gRPC stream and unary gRPC, on log-normal response sizes.
// Both ends run in this process, and every response is compared with its source.
package main

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/mem"

	"github.com/selwyn-commons/holdfast/internal/bufferpool"
	"github.com/selwyn-commons/holdfast/internal/crypt"
	"github.com/selwyn-commons/holdfast/internal/identity"
	"github.com/selwyn-commons/holdfast/internal/link"
)

const (
	maxSize     = 256 << 10
	windowBytes = 16 << 20
	bufferBytes = 128 << 10
	runDuration = time.Second
)

var (
	source    = bytes.Repeat([]byte("0123456789abcdef"), maxSize/16)
	authority = identity.NewAuthority(crypt.Key{1})
)

func requireNoError(err error) {
	if err != nil {
		panic(err)
	}
}

func requireValue[T any](value T, err error) T {
	requireNoError(err)
	return value
}

// fetchFunction returns size bytes in a pooled buffer.
type fetchFunction func(size int) []byte

func listenOnLoopback() net.Listener { return requireValue(net.Listen("tcp", "127.0.0.1:0")) }

func startLink() (connect func() fetchFunction) {
	listener := listenOnLoopback()
	handler := link.CallerFunc(func(_ context.Context, request link.Request) (link.Response, error) {
		return link.Response{Payload: source[:binary.BigEndian.Uint32(request.Header)]}, nil
	})
	go link.Serve(context.Background(), listener, authority.NewServerTLS(), func(tls.ConnectionState) (link.Options, error) {
		return link.Options{Handler: handler}, nil
	})
	return func() fetchFunction {
		conn := requireValue(link.Dial(context.Background(), listener.Addr().String(), authority.NewClientTLS(), link.Options{}))
		return func(size int) []byte {
			return requireValue(conn.Call(context.Background(), link.Request{Header: binary.BigEndian.AppendUint32(nil, uint32(size))})).Payload
		}
	}
}

// message is sent without a copy, and received into one pooled buffer, as on the link.
type message struct {
	callID, size uint32
	payload      []byte
}

type rawCodec struct{}

func (rawCodec) Name() string { return "raw" }

func (rawCodec) Marshal(value any) (mem.BufferSlice, error) {
	m := value.(*message)
	return mem.BufferSlice{mem.SliceBuffer(m.payload), mem.SliceBuffer(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, m.callID), m.size))}, nil
}

func (rawCodec) Unmarshal(data mem.BufferSlice, value any) error {
	buffer := bufferpool.Get(data.Len())
	data.CopyTo(buffer)
	end := len(buffer) - 8
	*value.(*message) = message{binary.BigEndian.Uint32(buffer[end:]), binary.BigEndian.Uint32(buffer[end+4:]), buffer[:end]}
	return nil
}

func serveStream(_ any, stream grpc.ServerStream) error {
	var sendMutex sync.Mutex
	for {
		var request message
		if err := stream.RecvMsg(&request); err != nil {
			return err
		}
		go func() {
			sendMutex.Lock()
			defer sendMutex.Unlock()
			requireNoError(stream.SendMsg(&message{callID: request.callID, payload: source[:request.size]}))
		}()
	}
}

func serveUnary(_ any, _ context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
	var request message
	err := decode(&request)
	return &message{payload: source[:request.size]}, err
}

func startGRPC(wrap func(*grpc.ClientConn) fetchFunction) (connect func() fetchFunction) {
	serverTLS, clientTLS := authority.NewServerTLS(), authority.NewClientTLS()
	serverTLS.NextProtos, clientTLS.NextProtos = nil, nil
	server := grpc.NewServer(grpc.Creds(credentials.NewTLS(serverTLS)), grpc.ForceServerCodecV2(rawCodec{}),
		grpc.StaticStreamWindowSize(windowBytes), grpc.StaticConnWindowSize(windowBytes), grpc.WriteBufferSize(bufferBytes))
	server.RegisterService(&grpc.ServiceDesc{
		ServiceName: "peer", Methods: []grpc.MethodDesc{{MethodName: "unary", Handler: serveUnary}},
		Streams: []grpc.StreamDesc{{StreamName: "stream", Handler: serveStream, ServerStreams: true, ClientStreams: true}},
	}, nil)
	listener := listenOnLoopback()
	go server.Serve(listener)
	return func() fetchFunction {
		return wrap(requireValue(grpc.NewClient("passthrough:///"+listener.Addr().String(), grpc.WithNoProxy(),
			grpc.WithTransportCredentials(credentials.NewTLS(clientTLS)), grpc.WithDefaultCallOptions(grpc.ForceCodecV2(rawCodec{})),
			grpc.WithStaticStreamWindowSize(windowBytes), grpc.WithStaticConnWindowSize(windowBytes), grpc.WithWriteBufferSize(bufferBytes))))
	}
}

func wrapUnary(conn *grpc.ClientConn) fetchFunction {
	return func(size int) []byte {
		var response message
		requireNoError(conn.Invoke(context.Background(), "/peer/unary", &message{size: uint32(size)}, &response))
		return response.payload
	}
}

// wrapStream multiplexes calls over one stream, without priorities or cancellation.
func wrapStream(conn *grpc.ClientConn) fetchFunction {
	stream := requireValue(conn.NewStream(context.Background(), &grpc.StreamDesc{ServerStreams: true, ClientStreams: true}, "/peer/stream"))
	var pending sync.Map
	var sendMutex sync.Mutex
	var lastCallID uint32
	go func() {
		for {
			var response message
			requireNoError(stream.RecvMsg(&response))
			result, _ := pending.LoadAndDelete(response.callID)
			result.(chan []byte) <- response.payload
		}
	}()
	return func(size int) []byte {
		result := make(chan []byte, 1)
		sendMutex.Lock()
		lastCallID++
		pending.Store(lastCallID, result)
		requireNoError(stream.SendMsg(&message{callID: lastCallID, size: uint32(size)}))
		sendMutex.Unlock()
		return <-result
	}
}

func readCPUTime() time.Duration {
	var usage syscall.Rusage
	requireNoError(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// measureFetches returns the CPU time per fetch, and the p99 latency of the fetches of at most 1 KiB.
func measureFetches(connections []fetchFunction, callerCount int) (cpuTime, smallLatency time.Duration) {
	const meanSize, sigma = 16 << 10, 1.5
	startCPUTime, end := readCPUTime(), time.Now().Add(runDuration)
	var mutex sync.Mutex
	var latencies []time.Duration
	var callers sync.WaitGroup
	fetchCount := 0
	for range callerCount {
		callers.Go(func() {
			var ownLatencies []time.Duration
			ownCount := 0
			for start := time.Now(); start.Before(end); start, ownCount = time.Now(), ownCount+1 {
				size := int(min(meanSize*math.Exp(sigma*rand.NormFloat64()-sigma*sigma/2), maxSize))
				payload := connections[rand.N(len(connections))](size)
				if !bytes.Equal(payload, source[:size]) {
					panic("the response differs from its source")
				}
				bufferpool.Put(payload)
				if size <= 1<<10 {
					ownLatencies = append(ownLatencies, time.Since(start))
				}
			}
			mutex.Lock()
			defer mutex.Unlock()
			latencies, fetchCount = append(latencies, ownLatencies...), fetchCount+ownCount
		})
	}
	callers.Wait()
	slices.Sort(latencies)
	return (readCPUTime() - startCPUTime) / time.Duration(fetchCount), latencies[len(latencies)*99/100]
}

func measureLiveBytes() int {
	for range 4 {
		runtime.GC()
	}
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc + stats.StackInuse)
}

func main() {
	const connectionCount = 200
	defer runtime.KeepAlive(make([]byte, 64<<20))
	for _, transport := range []struct {
		name    string
		connect func() fetchFunction
	}{{"link", startLink()}, {"grpc-stream", startGRPC(wrapStream)}, {"grpc-unary", startGRPC(wrapUnary)}} {
		bytesBefore, connections := measureLiveBytes(), make([]fetchFunction, connectionCount)
		for index := range connections {
			connections[index] = transport.connect()
			connections[index](maxSize)
		}
		idleBytes := (measureLiveBytes() - bytesBefore) / (2 * connectionCount)
		spreadCPU, _ := measureFetches(connections, 64)
		sharedCPU, smallLatency := measureFetches(connections[:1], 64)
		fmt.Printf("%s: idle %d KiB; 200 connections %d us; 1 connection %d us, small p99 %d us\n", transport.name,
			idleBytes>>10, spreadCPU.Microseconds(), sharedCPU.Microseconds(), smallLatency.Microseconds())
		defer runtime.KeepAlive(connections)
	}
}
