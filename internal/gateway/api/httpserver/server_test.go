package httpserver

import (
	"bufio"
	"bytes"
	"context"
	"crypto/sha256"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	"go.uber.org/goleak"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
)

// testTimeout only bounds a failing test.
const testTimeout = time.Minute

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

type testServer struct {
	*Server
	t        testing.TB
	listener net.Listener
	// clientTLS is nil for plain HTTP.
	clientTLS *tls.Config
}

func startServer(t testing.TB, config Config, isSecure bool) testServer {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	return startServerOn(t, listener, config, isSecure)
}

func startServerOn(t testing.TB, listener net.Listener, config Config, isSecure bool) testServer {
	server := testServer{t: t, listener: listener}
	if isSecure {
		source := httptest.NewTLSServer(nil)
		source.Close()
		config.TLS, server.clientTLS = source.TLS, source.Client().Transport.(*http.Transport).TLSClientConfig
	}
	server.Server = New(config)
	served := make(chan error)
	go func() { served <- server.Serve(listener) }()
	t.Cleanup(func() { testutil.RequireNoError(t, errors.Join(server.Shutdown(context.Background()), <-served)) })
	return server
}

func runWithAndWithoutTLS(t *testing.T, test func(t *testing.T, isSecure bool)) {
	t.Run("HTTP", func(t *testing.T) { test(t, false) })
	t.Run("HTTPS", func(t *testing.T) { test(t, true) })
}

type testConn struct {
	net.Conn
	t      testing.TB
	reader *bufio.Reader
}

func (s testServer) dial() testConn {
	conn, err := testutil.DialListener(s.t.Context(), s.listener)
	testutil.RequireNoError(s.t, err)
	if s.clientTLS != nil {
		conn = tls.Client(conn, &tls.Config{RootCAs: s.clientTLS.RootCAs, ServerName: "example.com"})
	}
	s.t.Cleanup(func() { conn.Close() })
	testutil.RequireNoError(s.t, conn.SetDeadline(time.Now().Add(testTimeout)))
	return testConn{conn, s.t, bufio.NewReader(conn)}
}

// dialReadLoop returns a connection that a readLoop owns.
func (s testServer) dialReadLoop() testConn {
	conn := s.dial()
	conn.sendRead("/")
	if response, _ := conn.receive("GET", 200); response.Header.Get("X-Writer") != "*httpserver.response" {
		s.t.Fatalf("X-Writer is %q; expected the read loop's", response.Header.Get("X-Writer"))
	}
	return conn
}

func (c testConn) sendRead(path string) {
	fmt.Fprintf(c, "GET %s HTTP/1.1\r\nHost: test\r\n\r\n", path)
}

func (c testConn) receive(method string, expectedStatus int) (*http.Response, []byte) {
	c.t.Helper()
	response, err := http.ReadResponse(c.reader, &http.Request{Method: method})
	testutil.RequireNoError(c.t, err)
	body, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != expectedStatus {
		c.t.Fatalf("%s returned %d %.100q, %v; expected status %d", method, response.StatusCode, body, err, expectedStatus)
	}
	return response, body
}

func (c testConn) expectEnd() {
	c.t.Helper()
	if rest, err := io.ReadAll(c.reader); len(rest) > 0 || errors.Is(err, os.ErrDeadlineExceeded) {
		c.t.Fatalf("the connection returned %.100q, %v; expected its end", rest, err)
	}
}

func makeContent(size int) []byte {
	content := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size)}).Read(content)
	return content
}

// serveContent describes the request in headers, and answers as its query parameters say.
func serveContent(writer http.ResponseWriter, request *http.Request) {
	query, header := request.URL.Query(), writer.Header()
	getNumber := func(name string) int { number, _ := strconv.Atoi(query.Get(name)); return number }
	body, err := io.ReadAll(request.Body)
	header.Set("Content-Type", "test/content")
	header.Set("X-Writer", fmt.Sprintf("%T", writer))
	header.Set("X-Request", fmt.Sprintf("%s %q %q %q %q %x %v", request.Method, request.Host, request.URL.EscapedPath(), request.Header,
		request.Trailer, sha256.Sum256(body), err != nil))
	header.Set("X-Secure", strconv.FormatBool(request.TLS != nil))
	for _, name := range []string{"Content-Length", "Content-Disposition"} {
		if query.Has(name) {
			header[name] = query[name]
		}
	}
	time.Sleep(time.Duration(getNumber("delay")) * time.Millisecond)
	writer.WriteHeader(max(getNumber("status"), 200))
	content := makeContent(getNumber("size"))
	_, _ = writer.Write(content[:len(content)/3])
	_, _ = writer.Write(content[len(content)/3:])
}

// Requests of all kinds share one connection, pipelined and split at random, so it changes owners at every position.
func TestMixedRequestsOnOneConnection(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, isSecure bool) {
		conn, random := startServer(t, Config{Handler: http.HandlerFunc(serveContent)}, isSecure).dial(), rand.New(rand.NewPCG(1, 2))
		type expectation struct {
			method, marker string
			status, size   int
		}
		var stream bytes.Buffer
		var expectations []expectation
		for index := range 400 {
			sizes := []int{0, 100, maxBufferedBytes, 3 * maxBufferedBytes, 16 << 10, 3 * heldBufferBytes / 2}
			expected := expectation{
				method: []string{"GET", "GET", "GET", "HEAD", "PUT"}[random.IntN(5)], marker: fmt.Sprintf(`"/%d//a%%2Fb/.."`, index),
				status: []int{200, 200, 404, 204, 304}[random.IntN(5)], size: max(0, sizes[random.IntN(len(sizes))]-random.IntN(400)),
			}
			fmt.Fprintf(&stream, "%s %s?status=%d&size=%d", expected.method, strings.Trim(expected.marker, `"`), expected.status, expected.size)
			if random.IntN(3) > 0 {
				fmt.Fprintf(&stream, "&Content-Length=%d", expected.size)
			}
			if index%100 < 2 {
				fmt.Fprintf(&stream, "&delay=%d", (wholeWatchDelay + 10*time.Millisecond).Milliseconds())
			}
			fmt.Fprintf(&stream, " HTTP/1.1\r\nHost: test\r\nX-Padding: %s\r\n", strings.Repeat("x", []int{1, 1, 1, 2000, 5000}[random.IntN(5)]))
			// A body that looks like a request must not be served as one.
			const body = "GET /body HTTP/1.1\r\nHost: test\r\n\r\n"
			switch random.IntN(8) {
			case 0:
				fmt.Fprintf(&stream, "Content-Length: %d\r\n\r\n%s", len(body), body)
				expected.marker = fmt.Sprintf("%x", sha256.Sum256([]byte(body)))
			case 1:
				fmt.Fprintf(&stream, "Transfer-Encoding: chunked\r\nTrailer: X-Last\r\n\r\n%x\r\n%s\r\n0\r\nX-Last: %d\r\n\r\n", len(body), body, index)
				expected.marker = fmt.Sprintf(`map["X-Last":["%d"]] %x`, index, sha256.Sum256([]byte(body)))
			default:
				stream.WriteString("\r\n")
			}
			if expected.method == "HEAD" || expected.status == 204 || expected.status == 304 {
				expected.size = 0
			}
			expectations = append(expectations, expected)
		}
		go func() {
			for stream.Len() > 0 {
				_, _ = conn.Write(stream.Next(1 + random.IntN(2000)))
			}
		}()
		for index, expected := range expectations {
			response, body := conn.receive(expected.method, expected.status)
			if header := response.Header; !bytes.Equal(body, makeContent(expected.size)) || !strings.Contains(header.Get("X-Request"), expected.marker) ||
				header.Get("X-Secure") != strconv.FormatBool(isSecure) || header.Get("Date") == "" {
				t.Fatalf("response %d has %d bytes and header %.300q; expected %+v", index, len(body), header, expected)
			}
		}
	})
}

// FuzzSameAnswersAsNetHTTP sends input after a read, to this server and to net/http alone.
func FuzzSameAnswersAsNetHTTP(f *testing.F) {
	for _, fields := range []string{
		"Host: a\r\n", "", "Host:\r\n", "Host: a b\r\n", "Host: a\r\nHost: b\r\n", "Host: a\n", "host: a\r\nX: 1\r\n 2\r\nx: 3\r\n", "Host: a\r\nX: \x01\r\n",
		"Host: a\r\nContent-Length : 5\r\n", "Host: a\r\nContent-Length: 0\r\n", "Host: a\r\nContent-Length: 5\r\nContent-Length: 0\r\n",
		"Host: a\r\nTransfer-Encoding: gzip\r\n", "Host: a\r\nExpect: other\r\n", "Host: a\r\nConnection: close\r\n",
		"Host: a\r\nConnection: close x\r\n", "Host: a\r\nConnection: Keep-Alive\r\n",
	} {
		f.Add("GET /a%20b HTTP/1.1\r\n" + fields + "\r\nHEAD / HTTP/1.0\r\n\r\n")
		upload := "PUT /a HTTP/1.1\r\nContent-Length: 5\r\n" + fields + "\r\n123"
		f.Add(upload + "45" + upload + "67" + upload)
	}
	for _, input := range []string{"GET /%zz HTTP/1.1\r\nHost: a\r\n\r\n", "GET / HTTP/2.0\r\nHost: a\r\n\r\n", "GET / HTTP/1.1\r\nHost: a\r\n\r", "\r\nGET", "G"} {
		f.Add(input)
	}
	for _, target := range []string{"/b?c", "", "/b c", "/b\r\nX:", "/%zz", "http://b/", "/b HTTP/1.1\r\nHost: a\r\n\r\nGET /c"} {
		f.Add("GET /a HTTP/1.1\r\nHost: a\r\nX: 1\r\n\r\nGET " + target + " HTTP/1.1\r\nHost: a\r\nX: 1\r\n\r\n")
	}
	handler := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		request.URL.RawQuery = ""
		serveContent(writer, request)
		request.Header.Add("X", "must not reach the next request")
	})
	server, reference := startServer(f, Config{Handler: handler}, false), httptest.NewServer(handler)
	f.Cleanup(reference.Close)
	f.Fuzz(func(t *testing.T, input string) {
		listAnswers := func(listener net.Listener) (answers []string) {
			conn := testServer{t: t, listener: listener}.dial()
			fmt.Fprint(conn, "GET / HTTP/1.1\r\nHost: test\r\n\r\n"+input[:min(len(input), 2000)])
			_ = conn.Conn.(*net.TCPConn).CloseWrite()
			output, _ := io.ReadAll(conn)
			for line := range strings.Lines(string(output)) {
				if strings.HasPrefix(line, "HTTP/") || strings.HasPrefix(line, "X-Request:") {
					answers = append(answers, line)
				}
			}
			return answers
		}
		if actual, expected := listAnswers(server.listener), listAnswers(reference.Listener); fmt.Sprint(actual) != fmt.Sprint(expected) {
			t.Errorf("answers are %q; expected %q", actual, expected)
		}
	})
}

func TestReadLoopSendsInterimResponseAtOnce(t *testing.T) {
	received := make(chan struct{})
	conn := startServer(t, Config{Handler: newHandler(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Cache-Control", "no-store")
		writer.WriteHeader(http.StatusContinue)
		select {
		case <-received:
		case <-request.Context().Done():
		}
		fmt.Fprint(writer, "body")
	})}, false).dialReadLoop()
	conn.sendRead("/special")
	if interim, _ := conn.receive("GET", http.StatusContinue); interim.Header.Get("Cache-Control") != "no-store" {
		t.Errorf("the interim response has the header %v; expected the pending Cache-Control", interim.Header)
	}
	close(received)
	if _, body := conn.receive("GET", http.StatusOK); string(body) != "body" {
		t.Errorf("the body is %q", body)
	}
}

func TestHTTP2IsNegotiated(t *testing.T) {
	server := startServer(t, Config{Handler: http.HandlerFunc(serveContent)}, true)
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: server.clientTLS, ForceAttemptHTTP2: true}}
	defer client.CloseIdleConnections()
	response, err := client.Get("https://" + server.listener.Addr().String() + "/?size=100000")
	testutil.RequireNoError(t, err)
	defer response.Body.Close()
	if body, err := io.ReadAll(response.Body); err != nil || response.ProtoMajor != 2 || !bytes.Equal(body, makeContent(100000)) {
		t.Errorf("the response has protocol %s, %d bytes and error %v; expected HTTP/2.0 and the content", response.Proto, len(body), err)
	}
}

func TestHeaderValueCannotForgeLines(t *testing.T) {
	conn := startServer(t, Config{Handler: http.HandlerFunc(serveContent)}, false).dialReadLoop()
	for _, separator := range []string{"%0A", "%0D", "%0D%0A"} {
		conn.sendRead("/?Content-Disposition=a" + separator + "X-Forged:1")
		response, _ := conn.receive("GET", 200)
		if value := response.Header.Get("Content-Disposition"); !strings.HasSuffix(value, " X-Forged:1") {
			t.Errorf("Content-Disposition is %q for separator %s; expected one line", value, separator)
		}
	}
}

func TestBodyOfWrongLengthEndsConnection(t *testing.T) {
	server := startServer(t, Config{Handler: http.HandlerFunc(serveContent)}, false)
	for _, size := range []string{"9", "11"} {
		conn := server.dialReadLoop()
		conn.sendRead("/?Content-Length=10&size=" + size)
		response, err := http.ReadResponse(conn.reader, nil)
		testutil.RequireNoError(t, err)
		if _, err := io.ReadAll(response.Body); !errors.Is(err, io.ErrUnexpectedEOF) {
			t.Errorf("reading a body of %s bytes returned %v; expected io.ErrUnexpectedEOF", size, err)
		}
	}
}
