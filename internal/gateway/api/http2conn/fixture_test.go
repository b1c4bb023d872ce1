package http2conn

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"go.uber.org/goleak"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/selwyn-commons/holdfast/internal/base/goroutine"
	"github.com/selwyn-commons/holdfast/internal/base/testutil"
)

const (
	testPrefaceTimeout = 15 * time.Second
	testIdleTimeout    = 2 * time.Minute
	testHeaderBytes    = 32 << 10
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// pipeTransport has no buffer, so a write lasts until the client has read it.
type pipeTransport struct{ net.Conn }

func (t pipeTransport) WriteBatch(write func(io.Writer) error) error { return write(t.Conn) }

func (pipeTransport) GetDeadlines() (read, write time.Time) { return }

func (pipeTransport) ConnectionState() tls.ConnectionState { return tls.ConnectionState{} }

// startServer returns the client's end of a connection, and the function that drains it.
func startServer(t testing.TB, handler http.HandlerFunc) (client net.Conn, startDraining func()) {
	return startServerWithBudget(t, handler, NewBudget(1<<30, 1<<30))
}

func startServerWithBudget(t testing.TB, handler http.HandlerFunc, budget *Budget) (client net.Conn, startDraining func()) {
	client, server := net.Pipe()
	draining, startDraining := context.WithCancel(context.Background())
	done := make(chan struct{})
	go func() {
		defer close(done)
		var workers goroutine.Pool
		defer workers.Close()
		Serve(context.Background(), pipeTransport{server}, Config{
			Handler: handler, PrefaceTimeout: testPrefaceTimeout, IdleTimeout: testIdleTimeout, MaxHeaderBytes: testHeaderBytes,
			Workers: &workers, Budget: budget, Draining: draining, Logger: slog.New(slog.DiscardHandler),
		})
	}()
	t.Cleanup(func() { _ = client.Close(); <-done; startDraining() })
	return client, startDraining
}

// rawClient sends single frames, in a synctest bubble.
type rawClient struct {
	*http2.Framer
	t             *testing.T
	conn          net.Conn
	startDraining func()
	encoder       *hpack.Encoder
	block         bytes.Buffer
	// events describes the server's frames, other than its settings and windows, and then the connection's end.
	events chan string
}

// dialRaw exchanges the prefaces. The client then reads nothing until startReading.
func dialRaw(t *testing.T, handler http.HandlerFunc, settings ...http2.Setting) *rawClient {
	return dialRawWithBudget(t, handler, NewBudget(1<<30, 1<<30), settings...)
}

func dialRawWithBudget(t *testing.T, handler http.HandlerFunc, budget *Budget, settings ...http2.Setting) *rawClient {
	c := &rawClient{t: t, events: make(chan string, 10_000)}
	c.conn, c.startDraining = startServerWithBudget(t, handler, budget)
	c.Framer, c.encoder = http2.NewFramer(c.conn, c.conn), hpack.NewEncoder(&c.block)
	c.AllowIllegalWrites, c.ReadMetaHeaders = true, hpack.NewDecoder(headerTableBytes, nil)
	c.SetMaxReadFrameSize(maxFrameBytes)
	_, err := io.WriteString(c.conn, http2.ClientPreface)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, c.WriteSettings(settings...))
	return c
}

func (c *rawClient) startReading() *rawClient {
	go func() {
		for {
			frame, err := c.ReadFrame()
			if err != nil {
				c.events <- "closed"
				return
			}
			id, end := frame.Header().StreamID, map[bool]string{true: " end"}[frame.Header().Flags.Has(http2.FlagDataEndStream)]
			switch frame := frame.(type) {
			case *http2.MetaHeadersFrame:
				c.events <- fmt.Sprintf("%d status %s%s", id, frame.PseudoValue("status"), end)
			case *http2.DataFrame:
				c.events <- fmt.Sprintf("%d data %d%s", id, len(frame.Data()), end)
			case *http2.RSTStreamFrame:
				c.events <- fmt.Sprintf("%d reset %v", id, frame.ErrCode)
			case *http2.GoAwayFrame:
				c.events <- fmt.Sprintf("goaway %d %v", frame.LastStreamID, frame.ErrCode)
			case *http2.PingFrame:
				if frame.IsAck() {
					c.events <- "pong"
				}
			}
		}
	}()
	return c
}

// sendFields takes names and values in turn. The server's events show any failure, as for the framer's writes.
func (c *rawClient) sendFields(id uint32, endsStream bool, fields ...string) {
	c.block.Reset()
	for index := 0; index < len(fields); index += 2 {
		_ = c.encoder.WriteField(hpack.HeaderField{Name: fields[index], Value: fields[index+1]})
	}
	fragment := c.block.Next(maxFrameBytes)
	_ = c.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: fragment, EndStream: endsStream, EndHeaders: c.block.Len() == 0})
	for c.block.Len() > 0 {
		fragment = c.block.Next(maxFrameBytes)
		_ = c.WriteContinuation(id, c.block.Len() == 0, fragment)
	}
}

// sendRequest leaves the body of a PUT open.
func (c *rawClient) sendRequest(id uint32, method, path string, fields ...string) {
	c.sendFields(id, method != http.MethodPut, append([]string{":method", method, ":scheme", "https", ":authority", "test", ":path", path}, fields...)...)
}

// takeEvents waits until the server is idle.
func (c *rawClient) takeEvents() string {
	synctest.Wait()
	var events []string
	for len(c.events) > 0 {
		events = append(events, <-c.events)
	}
	return strings.Join(events, ", ")
}

func (c *rawClient) expectEvents(expected string) {
	c.t.Helper()
	if actual := c.takeEvents(); actual != expected {
		c.t.Errorf("the server sent %.300q; expected %q", actual, expected)
	}
}
