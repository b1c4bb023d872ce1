package http2conn

import (
	"bytes"
	"errors"
	"io"
	"math"
	"net/http"
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
)

// serveScript answers 204 after the whole body, 400 if that fails, and 202 if it has a trailer, unless the path says otherwise.
func serveScript(writer http.ResponseWriter, request *http.Request) {
	name, argument, _ := strings.Cut(request.URL.Path[1:], "/")
	size, _ := strconv.Atoi(argument)
	switch name {
	case "wait":
		<-request.Context().Done()
	case "early":
	case "panic":
		_, _ = writer.Write(make([]byte, size))
		panic(http.ErrAbortHandler)
	case "short", "sized":
		writer.Header().Set("Content-Length", strconv.Itoa(size+strings.Count(name, "short")))
		fallthrough
	case "unsized":
		_, _ = writer.Write(make([]byte, size))
	default:
		status := http.StatusNoContent
		if _, err := io.Copy(io.Discard, request.Body); err != nil {
			status = http.StatusBadRequest
		} else if request.Trailer.Get("Digest") != "" {
			status = http.StatusAccepted
		}
		writer.WriteHeader(status)
	}
}

func TestAnswersToFrames(t *testing.T) {
	const (
		protocolReset  = "1 reset PROTOCOL_ERROR"
		protocolGoAway = "goaway 0 PROTOCOL_ERROR"
	)
	sendGet := func(path string, fields ...string) func(*rawClient) {
		return func(c *rawClient) { c.sendRequest(1, "GET", path, fields...) }
	}
	sendPut := func(length string, send func(*rawClient)) func(*rawClient) {
		return func(c *rawClient) { c.sendRequest(1, "PUT", "/", "content-length", length); send(c) }
	}
	sendData := func(size int, endsStream bool) func(*rawClient) {
		return func(c *rawClient) { _ = c.WriteData(1, endsStream, make([]byte, size)) }
	}
	afterWaiting := func(send func(*rawClient) error) func(*rawClient) {
		return func(c *rawClient) { c.sendRequest(1, "GET", "/wait"); _ = send(c) }
	}
	for name, test := range map[string]struct {
		send     func(*rawClient)
		expected string
	}{
		"small body":   {sendGet("/sized/5"), "1 status 200, 1 data 5 end"},
		"large body":   {sendGet("/sized/16385"), "1 status 200, 1 data 16384, 1 data 1 end"},
		"unknown size": {sendGet("/unsized/5000"), "1 status 200, 1 data 5000, 1 data 0 end"},
		"short body":   {sendGet("/short/5"), "1 status 200, 1 data 5, 1 reset INTERNAL_ERROR"},
		"panic":        {sendGet("/panic/5000"), "1 status 200, 1 data 5000, 1 reset INTERNAL_ERROR"},
		"HEAD":         {func(c *rawClient) { c.sendRequest(1, "HEAD", "/sized/5000") }, "1 status 200 end"},
		"unread body":  {func(c *rawClient) { c.sendRequest(1, "PUT", "/early", "expect", "100-continue") }, "1 status 200 end, 1 reset NO_ERROR"},
		"continue":     {func(c *rawClient) { c.sendRequest(1, "PUT", "/", "expect", "100-continue") }, "1 status 100"},
		"ping":         {func(c *rawClient) { _ = c.WritePing(false, [8]byte{}) }, "pong"},
		"extension":    {func(c *rawClient) { _ = c.WriteRawFrame(0x7f, 0, 9, []byte{1}) }, ""},

		"whole upload":   {sendPut("5", sendData(5, true)), "1 status 204 end"},
		"padded upload":  {sendPut("1", func(c *rawClient) { _ = c.WriteDataPadded(1, true, []byte{1}, make([]byte, 9)) }), "1 status 204 end"},
		"short upload":   {sendPut("5", sendData(4, true)), protocolReset},
		"long upload":    {sendPut("5", sendData(6, false)), protocolReset},
		"trailer":        {sendPut("0", func(c *rawClient) { c.sendFields(1, true, "digest", "x") }), "1 status 202 end"},
		"early trailer":  {sendPut("1", func(c *rawClient) { c.sendFields(1, true, "digest", "x") }), protocolReset},
		"open trailer":   {sendPut("0", func(c *rawClient) { c.sendFields(1, false, "digest", "x") }), protocolReset},
		"data after end": {afterWaiting(func(c *rawClient) error { return c.WriteData(1, true, nil) }), "1 reset STREAM_CLOSED"},

		"missing body":    {sendGet("/", "content-length", "1"), protocolReset},
		"signed length":   {sendPut("+0", sendData(0, true)), protocolReset},
		"two lengths":     {sendGet("/", "content-length", "0", "content-length", "0"), protocolReset},
		"framing field":   {sendGet("/", "transfer-encoding", "chunked"), protocolReset},
		"line break":      {sendGet("/", "name", "a\r\nb: c"), protocolReset},
		"other host":      {sendGet("/", "host", "other"), protocolReset},
		"absolute path":   {sendGet("https://other/"), protocolReset},
		"empty path":      {sendGet(""), protocolReset},
		"method and more": {func(c *rawClient) { c.sendRequest(1, "GET /x", "/") }, protocolReset},
		"CONNECT":         {func(c *rawClient) { c.sendFields(1, false, ":method", "CONNECT", ":authority", "test") }, protocolReset},
		"large header":    {sendGet("/", "a", strings.Repeat("a", 20_000), "b", strings.Repeat("a", 20_000)), "1 status 431, 1 data 31 end"},
		"endless header":  {sendGet("/", strings.Split(strings.Repeat("a,"+strings.Repeat("~", 9000)+",", 99)+"a,b", ",")...), protocolGoAway},

		"even stream":    {func(c *rawClient) { c.sendRequest(2, "GET", "/") }, protocolGoAway},
		"earlier stream": {func(c *rawClient) { c.sendRequest(3, "GET", "/wait"); c.sendRequest(1, "GET", "/") }, "goaway 3 PROTOCOL_ERROR"},
		"idle data":      {sendData(1, false), protocolGoAway},
		"idle reset":     {func(c *rawClient) { _ = c.WriteRSTStream(1, 0) }, protocolGoAway},
		"large frame":    {sendData(maxFrameBytes+1, false), "goaway 0 FRAME_SIZE_ERROR"},
		"skipped fields": {func(c *rawClient) { _ = c.WriteRawFrame(http2.FrameHeaders, 0xc, 1, []byte{9, 0x82}) }, protocolGoAway},
		"setting":        {func(c *rawClient) { _ = c.WriteSettings(http2.Setting{ID: http2.SettingEnablePush, Val: 2}) }, protocolGoAway},
		"large window":   {func(c *rawClient) { _ = c.WriteWindowUpdate(0, math.MaxInt32) }, "goaway 0 FLOW_CONTROL_ERROR"},
		"stream window":  {afterWaiting(func(c *rawClient) error { return c.WriteWindowUpdate(1, math.MaxInt32) }), "1 reset FLOW_CONTROL_ERROR"},
		"unread bodies": {func(c *rawClient) {
			c.sendRequest(1, "PUT", "/wait")
			for range receiveWindowBytes/maxFrameBytes + 1 {
				sendData(maxFrameBytes, false)(c)
			}
		}, "goaway 1 FLOW_CONTROL_ERROR"},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := dialRaw(t, serveScript).startReading()
				test.send(c)
				c.expectEvents(test.expected)
				expected := "101 status 204 end"
				if strings.HasPrefix(test.expected, "goaway") {
					expected = "closed"
				}
				c.sendRequest(101, "GET", "/")
				time.Sleep(lingerTimeout)
				c.expectEvents(expected)
			})
		})
	}
}

func TestWindowsFollowSettingsAndUpdates(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := dialRaw(t, serveScript, http2.Setting{ID: http2.SettingInitialWindowSize}).startReading()
		setWindow := func(size uint32) { _ = c.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: size}) }
		c.sendRequest(1, "GET", "/sized/70000")
		c.expectEvents("1 status 200")
		setWindow(10)
		c.expectEvents("1 data 10")
		setWindow(5)
		_ = c.WriteWindowUpdate(1, 7)
		c.expectEvents("1 data 2")
		_ = c.WriteWindowUpdate(1, 70_000)
		c.expectEvents("1 data 16384, 1 data 16384, 1 data 16384, 1 data 16371")
		c.sendRequest(3, "GET", "/")
		c.expectEvents("3 status 204 end")
		_ = c.WriteWindowUpdate(0, 70_000)
		c.expectEvents("1 data 4465 end")
	})
}

func TestResetsStartBoundedNumberOfHandlers(t *testing.T) {
	for isReset, expectedCount := range map[bool]int64{false: maxStreamCount, true: maxHandlerCount} {
		synctest.Test(t, func(t *testing.T) {
			const requestCount = 2 * maxHandlerCount
			var handlerCount atomic.Int64
			resume := make(chan struct{})
			defer close(resume)
			c := dialRaw(t, func(http.ResponseWriter, *http.Request) { handlerCount.Add(1); <-resume }).startReading()
			for index := range uint32(requestCount) {
				if c.sendRequest(2*index+1, "GET", "/"); isReset {
					_ = c.WriteRSTStream(2*index+1, http2.ErrCodeCancel)
				}
			}
			if refusedCount := int64(strings.Count(c.takeEvents(), "REFUSED_STREAM")); handlerCount.Load() != expectedCount || refusedCount != requestCount-expectedCount {
				t.Errorf("%d handlers run, and %d streams were refused; expected %d handlers", handlerCount.Load(), refusedCount, expectedCount)
			}
		})
	}
}

func TestClientThatReadsNoAnswersIsClosed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := dialRaw(t, serveScript)
		for range maxControlBytes {
			if c.WritePing(false, [8]byte{}) != nil {
				return
			}
		}
		t.Error("the server kept every answer")
	})
}

func TestTimeoutsCloseConnectionWithoutRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		silent, _ := startServer(t, serveScript)
		startedAt := time.Now()
		if _, err := io.Copy(io.Discard, silent); err != nil || time.Since(startedAt) != testPrefaceTimeout+lingerTimeout {
			t.Errorf("a silent connection ended after %v with %v", time.Since(startedAt), err)
		}
		c := dialRaw(t, serveScript).startReading()
		c.sendRequest(1, "PUT", "/")
		time.Sleep(time.Hour)
		_ = c.WriteData(1, true, nil)
		time.Sleep(testIdleTimeout - time.Second)
		_ = c.WritePing(false, [8]byte{})
		c.expectEvents("1 status 204 end, pong")
		time.Sleep(time.Second + lingerTimeout)
		c.expectEvents("goaway 1 NO_ERROR, closed")
	})
}

func TestDrainFinishesRunningRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := dialRaw(t, serveScript).startReading()
		c.sendRequest(1, "PUT", "/")
		synctest.Wait()
		c.startDraining()
		time.Sleep(time.Hour)
		c.sendRequest(3, "GET", "/")
		c.expectEvents("goaway 1 NO_ERROR, 3 reset REFUSED_STREAM")
		_ = c.WriteData(1, true, nil)
		time.Sleep(lingerTimeout + time.Millisecond)
		c.expectEvents("1 status 204 end, closed")
	})
}

func TestLaterGoAwayKeepsLastStreamID(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := dialRaw(t, serveScript).startReading()
		c.sendRequest(1, "GET", "/wait")
		synctest.Wait()
		c.startDraining()
		c.expectEvents("goaway 1 NO_ERROR")
		c.sendRequest(3, "GET", "/")
		_ = c.WriteRSTStream(5, 0)
		c.expectEvents("3 reset REFUSED_STREAM, goaway 1 PROTOCOL_ERROR")
	})
}

func TestDeadlinesAndResetsEndBlockedCalls(t *testing.T) {
	for name, test := range map[string]struct {
		method           string
		isRead, isReset  bool
		expectedLastSent string
	}{
		"read":           {method: "PUT", isRead: true, expectedLastSent: "1 reset NO_ERROR"},
		"window":         {method: "GET", isRead: true, expectedLastSent: "1 reset INTERNAL_ERROR"},
		"socket":         {method: "GET", expectedLastSent: "closed"},
		"reset of read":  {method: "PUT", isRead: true, isReset: true},
		"reset of write": {method: "GET", isRead: true, isReset: true, expectedLastSent: "1 data 16383"},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				results, startedAt := make(chan error, 1), time.Now()
				c := dialRaw(t, func(writer http.ResponseWriter, request *http.Request) {
					var err error
					controller := http.NewResponseController(writer)
					if request.Method == "PUT" {
						_, _ = controller.SetReadDeadline(startedAt.Add(time.Second)), controller.SetReadDeadline(startedAt.Add(time.Minute))
						_, err = io.ReadAll(request.Body)
					} else {
						_, _ = controller.SetWriteDeadline(startedAt.Add(time.Second)), controller.SetWriteDeadline(startedAt.Add(time.Minute))
						_, err = writer.Write(make([]byte, 1<<20))
					}
					results <- err
				})
				if test.isRead {
					c.startReading()
				}
				for frame := http2.Frame(nil); !test.isRead && (frame == nil || !frame.Header().Flags.Has(http2.FlagSettingsAck)); {
					frame, _ = c.ReadFrame()
				}
				c.sendRequest(1, test.method, "/")
				expectedTime := time.Minute
				if synctest.Wait(); test.isReset {
					expectedTime, _ = 0, c.WriteRSTStream(1, http2.ErrCodeCancel)
				}
				if err := <-results; err == nil || time.Since(startedAt) != expectedTime || errors.Is(err, os.ErrDeadlineExceeded) != (test.isRead && !test.isReset) {
					t.Errorf("the call returned %v after %v", err, time.Since(startedAt))
				}
				if !test.isRead {
					c.startReading()
				}
				if events := c.takeEvents(); !strings.HasSuffix(events, test.expectedLastSent) {
					t.Errorf("the server sent %q; expected %q last", events, test.expectedLastSent)
				}
			})
		})
	}
}

func TestBodyOutlastsReadDeadlineThatNoReadMet(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := dialRaw(t, func(writer http.ResponseWriter, request *http.Request) {
			_ = http.NewResponseController(writer).SetReadDeadline(time.Now())
			time.Sleep(time.Second)
			_ = http.NewResponseController(writer).SetReadDeadline(time.Time{})
			serveScript(writer, request)
		}).startReading()
		c.sendRequest(1, "PUT", "/", "content-length", "2")
		_ = c.WriteData(1, false, []byte{1})
		time.Sleep(time.Minute)
		_ = c.WriteData(1, true, []byte{2})
		c.expectEvents("1 status 204 end")
	})
}

// A body that ends without an error must have its declared length, whatever the client sends.
func FuzzServe(f *testing.F) {
	for _, length := range []string{"3", "4"} {
		var frames, block bytes.Buffer
		encoder, framer := hpack.NewEncoder(&block), http2.NewFramer(&frames, nil)
		for _, field := range [][2]string{{":method", "PUT"}, {":scheme", "https"}, {":path", "/"}, {"content-length", length}} {
			testutil.RequireNoError(f, encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]}))
		}
		testutil.RequireNoError(f, errors.Join(framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 9}),
			framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: block.Bytes(), EndHeaders: true}),
			framer.WriteData(1, true, []byte("abc")), framer.WriteWindowUpdate(1, 9), framer.WriteRSTStream(1, 0)))
		f.Add(frames.Bytes())
	}
	f.Fuzz(func(t *testing.T, frames []byte) {
		synctest.Test(t, func(t *testing.T) {
			conn, _ := startServer(t, func(writer http.ResponseWriter, request *http.Request) {
				if length, err := io.Copy(io.Discard, request.Body); err == nil && request.ContentLength >= 0 && length != request.ContentLength {
					t.Errorf("a body of %d bytes ended after %d", request.ContentLength, length)
				}
				_, _ = writer.Write(make([]byte, 5000))
			})
			go func() { _, _ = io.Copy(io.Discard, conn) }()
			// The handlers run between the bytes.
			for _, value := range append([]byte(http2.ClientPreface), frames...) {
				_, _ = conn.Write([]byte{value})
				synctest.Wait()
			}
		})
	})
}
