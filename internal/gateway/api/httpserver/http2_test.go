package httpserver

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"pgregory.net/rapid"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
)

func (s testServer) dialHTTP2() *tls.Conn {
	socket, err := testutil.DialListener(s.t.Context(), s.listener)
	testutil.RequireNoError(s.t, err)
	testutil.RequireNoError(s.t, socket.SetDeadline(time.Now().Add(testTimeout)))
	return tls.Client(socket, &tls.Config{RootCAs: s.clientTLS.RootCAs, ServerName: "example.com", NextProtos: []string{"h2"}})
}

// The client refuses frames above the default size, and opens a window only once the server has used all of it.
func TestHTTP2RespectsFrameSizeAndWindows(t *testing.T) {
	const defaultWindowBytes = 65535
	server := startServer(t, Config{Handler: http.HandlerFunc(serveContent)}, true)
	rapid.Check(t, func(r *rapid.T) {
		requireNoError := func(err error) {
			if err != nil {
				r.Fatal(err)
			}
		}
		windowBytes := rapid.SampledFrom([]uint32{1000, maxFrameBytes, defaultWindowBytes, 1 << 17, 6 << 20}).Draw(r, "window")
		sizes := rapid.SliceOfN(rapid.OneOf(rapid.IntRange(0, 600_000), rapid.Just(3*maxFrameBytes)), 1, 3).Draw(r, "sizes")
		settings := []http2.Setting{{ID: http2.SettingInitialWindowSize, Val: windowBytes}}
		if rapid.Bool().Draw(r, "statesFrameSize") {
			settings = slices.Insert(settings, 0, http2.Setting{ID: http2.SettingMaxFrameSize, Val: maxFrameBytes})
		}
		conn := server.dialHTTP2()
		defer conn.Close()
		framer := http2.NewFramer(conn, conn)
		framer.SetMaxReadFrameSize(maxFrameBytes)
		framer.ReadMetaHeaders = hpack.NewDecoder(4096, nil)
		_, err := io.WriteString(conn, http2.ClientPreface)
		requireNoError(err)
		requireNoError(framer.WriteSettings(settings...))
		requireNoError(framer.WriteWindowUpdate(0, 15<<20))
		bodies := map[uint32][]byte{}
		for index, size := range sizes {
			var block bytes.Buffer
			encoder := hpack.NewEncoder(&block)
			encoder.SetMaxDynamicTableSizeLimit(0)
			for _, field := range [][2]string{{":method", "GET"}, {":scheme", "https"}, {":authority", "test"}, {":path", fmt.Sprint("/?size=", size)}} {
				requireNoError(encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]}))
			}
			requireNoError(framer.WriteHeaders(http2.HeadersFrameParam{StreamID: uint32(2*index + 1), BlockFragment: block.Bytes(), EndStream: true, EndHeaders: true}))
		}
		for endedCount := 0; endedCount < len(sizes); {
			frame, err := framer.ReadFrame()
			requireNoError(err)
			id := frame.Header().StreamID
			switch frame := frame.(type) {
			case *http2.MetaHeadersFrame:
				if !slices.Contains(frame.Fields, hpack.HeaderField{Name: "x-secure", Value: "true"}) {
					r.Fatalf("the request lacked its TLS state: %v", frame.Fields)
				}
			case *http2.DataFrame:
				usedBytes := len(bodies[id])%int(windowBytes) + len(frame.Data())
				if bodies[id] = append(bodies[id], frame.Data()...); usedBytes > int(windowBytes) {
					r.Fatalf("stream %d has used %d bytes of a window of %d", id, usedBytes, windowBytes)
				} else if usedBytes == int(windowBytes) {
					requireNoError(framer.WriteWindowUpdate(id, windowBytes))
				}
			}
			if id > 0 && frame.Header().Flags.Has(http2.FlagDataEndStream) {
				if endedCount++; !bytes.Equal(bodies[id], makeContent(sizes[id/2])) {
					r.Fatalf("stream %d ended with %d bytes, which are not the content of %d", id, len(bodies[id]), sizes[id/2])
				}
			}
		}
	})
}

func TestConnectionSpeaksOnlyItsNegotiatedProtocol(t *testing.T) {
	handler := http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodGet {
			t.Errorf("a request over %s was served", request.Proto)
		}
	})
	conn := startServer(t, Config{Handler: handler}, true).dialHTTP2()
	defer conn.Close()
	_, err := io.WriteString(conn, "GET /a/path/that/fills/the/preface HTTP/1.1\r\nHost: test\r\n\r\n")
	testutil.RequireNoError(t, err)
	if response, _ := io.ReadAll(conn); bytes.HasPrefix(response, []byte("HTTP/1.1 200")) {
		t.Errorf("the response is %q; expected none", response)
	}
	runWithAndWithoutTLS(t, func(t *testing.T, isSecure bool) {
		conn := startServer(t, Config{Handler: handler}, isSecure).dial()
		_, err := io.WriteString(conn, http2.ClientPreface)
		testutil.RequireNoError(t, err)
		if start, err := conn.reader.Peek(len("HTTP/1.1")); string(start) != "HTTP/1.1" {
			t.Errorf("the answer to an HTTP/2 preface begins with %q, %v; expected HTTP/1.1", start, err)
		}
	})
}

// readFrames returns each frame's type, flags and stream, with consecutive DATA frames joined, and the largest DATA payload.
func readFrames(t *rapid.T, stream []byte) (description string, maxDataBytes int) {
	framer, isContinued := http2.NewFramer(nil, bytes.NewReader(stream)), false
	for {
		frame, err := framer.ReadFrame()
		if errors.Is(err, io.EOF) {
			return description, maxDataBytes
		} else if err != nil {
			t.Fatal(err)
		}
		header := frame.Header()
		if !isContinued {
			description += fmt.Sprint(header.Type, header.StreamID)
		}
		switch frame := frame.(type) {
		case *http2.DataFrame:
			description, maxDataBytes = description+string(frame.Data()), max(maxDataBytes, len(frame.Data()))
			isContinued = !frame.StreamEnded()
		case *http2.PingFrame:
			description += string(frame.Data[:])
		}
	}
}

func TestSplitterKeepsFramesAcrossAnyWriteBoundaries(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		var input, output bytes.Buffer
		framer, splitter := http2.NewFramer(&input, nil), frameSplitter{output: &output}
		sizes := rapid.OneOf(rapid.IntRange(0, largeFrameBytes), rapid.SampledFrom([]int{maxFrameBytes, maxFrameBytes + 1, largeFrameBytes}))
		for index, size := range rapid.SliceOfN(sizes, 1, 5).Draw(r, "sizes") {
			testutil.RequireNoError(t, errors.Join(framer.WriteData(uint32(2*index+1), true, makeContent(size)), framer.WritePing(true, [8]byte{byte(index)})))
		}
		for part := range slices.Chunk(input.Bytes(), rapid.IntRange(1, 2*largeFrameBytes).Draw(r, "writeBytes")) {
			testutil.RequireNoError(t, splitter.writeBytes(part))
		}
		expected, _ := readFrames(r, input.Bytes())
		if actual, maxDataBytes := readFrames(r, output.Bytes()); actual != expected || maxDataBytes > maxFrameBytes || splitter.isWithinFrame() {
			r.Fatalf("the frames differ, or one is unfinished; the largest has %d bytes", maxDataBytes)
		}
	})
}

func FuzzReadPreface(f *testing.F) {
	for _, settings := range [][]http2.Setting{nil, {{ID: http2.SettingMaxFrameSize, Val: 1 << 20}, {ID: http2.SettingEnablePush}}, {{ID: http2.SettingMaxFrameSize}}} {
		var frame bytes.Buffer
		testutil.RequireNoError(f, http2.NewFramer(&frame, nil).WriteSettings(settings...))
		f.Add(frame.Bytes())
	}
	// parseSettings omits the valid frame sizes, and returns the last of them.
	parseSettings := func(data []byte) (others []http2.Setting, frameBytes uint32, err error) {
		frame, err := http2.NewFramer(nil, bytes.NewReader(data)).ReadFrame()
		if err != nil {
			return nil, 0, err
		}
		err = frame.(*http2.SettingsFrame).ForeachSetting(func(setting http2.Setting) error {
			if setting.ID == http2.SettingMaxFrameSize && setting.Valid() == nil {
				frameBytes = setting.Val
			} else {
				others = append(others, setting)
			}
			return nil
		})
		return others, frameBytes, err
	}
	f.Fuzz(func(t *testing.T, frame []byte) {
		edited, err := readPreface(bytes.NewReader(append([]byte(http2.ClientPreface), frame...)))
		if err != nil {
			return
		}
		expected, _, expectedErr := parseSettings(frame)
		actual, frameBytes, err := parseSettings(edited[len(clientPreface):])
		if err == nil && (expectedErr != nil || frameBytes != largeFrameBytes || !slices.Equal(actual, expected)) {
			t.Errorf("the settings are %v with frames of %d bytes; the client's are %v, %v", actual, frameBytes, expected, expectedErr)
		}
	})
}
