package httpapi

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"reflect"
	"strings"
	"testing"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/gateway"
	"github.com/selwyn-commons/holdfast/internal/gateway/api/httpbody"
	"github.com/selwyn-commons/holdfast/internal/gateway/auth"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestFileLifecycle(t *testing.T) {
	server := startServer(t, Config{Backend: &memoryBackend{}})
	for _, content := range []string{"", "<html>", strings.Repeat("x", 3*httpbody.MaxWriteBytes+1)} {
		hash := fmt.Sprintf("%x", sha256.Sum256([]byte(content)))
		path := filesPath + "/" + hash
		server.send("GET", path, "", 404)
		created := server.send("PUT", filesPath, content, 201)
		if expected := fmt.Sprintf(`{"sha256":%q,"size":%d}`+"\n", hash, len(content)); created.body != expected || created.Close {
			t.Errorf("body is %q and Close is %v; expected %q on an open connection", created.body, created.Close, expected)
		}
		server.expectHeaders(created, "Location: "+path)
		server.send("PUT", filesPath, content, 200)
		for _, method := range []string{"GET", "HEAD"} {
			response := server.send(method, filesPath+"/"+strings.ToUpper(hash), "", 200)
			server.expectHeaders(response, `ETag: "`+hash+`"`, fmt.Sprint("Content-Length: ", len(content)), "Accept-Ranges: bytes",
				"Content-Type: application/octet-stream", "X-Content-Type-Options: nosniff", "Content-Security-Policy: sandbox")
			if method == "GET" && (response.body != content || response.Header.Get("X-Cache") != "hit") {
				t.Errorf("read %d bytes with X-Cache %q; expected %d and hit", len(response.body), response.Header.Get("X-Cache"), len(content))
			}
		}
		expectedCopies := `{"file_id":"f1","copies":[{"peer":"peer-0","peer_id":"000000000000000a","churn_group":"g","state":"online"}]}` + "\n"
		if copies := server.send("GET", path+"/copies", "", 200); copies.body != expectedCopies {
			t.Errorf("copies are %s; expected %s", copies.body, expectedCopies)
		}
		server.send("DELETE", path, "", 412, `If-Match: "other"`)
		server.send("DELETE", path, "", 204)
		server.send("DELETE", path, "", 204)
		server.send("GET", path, "", 404, "If-None-Match: *")
		server.send("GET", path+"/copies", "", 404)
	}
}

func TestRangesAndConditions(t *testing.T) {
	const whole = "0123456789"
	backend := &memoryBackend{}
	path, emptyPath := backend.addFile([]byte(whole)), backend.addFile(nil)
	tag := fmt.Sprintf(`"%x"`, sha256.Sum256([]byte(whole)))
	server := startServer(t, Config{Backend: backend})
	for _, test := range []struct {
		headers            string
		status             int
		body, contentRange string
	}{
		{"Range: bytes=2-4", 206, "234", "bytes 2-4/10"},
		{"Range: BYTES=7-", 206, "789", "bytes 7-9/10"},
		{"Range: bytes=-2", 206, "89", "bytes 8-9/10"},
		{"Range: bytes=-99", 206, whole, "bytes 0-9/10"},
		{"Range: bytes=9-99999999999999999999999", 206, "9", "bytes 9-9/10"},
		{"Range: bytes=20-30, ,1-1", 206, "1", "bytes 1-1/10"},
		{"Range: bytes=10-", 416, "", "bytes */10"},
		{"Range: bytes=-0", 416, "", "bytes */10"},
		{"Range: bytes=10-11,99999999999999999999-", 416, "", "bytes */10"},
		{"Range: bytes=0-1,3-4", 200, whole, ""},
		{"Range: bytes=4-2", 200, whole, ""},
		{"Range: bytes=+1-2", 200, whole, ""},
		{"Range: bytes=1x1-", 200, whole, ""},
		{"Range: bytes=3", 200, whole, ""},
		{"Range: bytes=", 200, whole, ""},
		{"Range: lines=1-2", 200, whole, ""},
		{"Range: bytes=0-0|If-Range: " + tag, 206, "0", "bytes 0-0/10"},
		{"Range: bytes=0-0|If-Range: W/" + tag, 200, whole, ""},
		{"Range: bytes=50-|If-Range: Sun, 06 Nov 1994 08:49:37 GMT", 200, whole, ""},
		{`If-None-Match: "a", W/` + tag, 304, "", ""},
		{"If-None-Match: *|Range: bytes=50-", 304, "", ""},
		{`If-None-Match: "a"`, 200, whole, ""},
		{`If-Match: "a", ` + tag, 200, whole, ""},
		{"If-Match: *", 200, whole, ""},
		{"If-Match: W/" + tag, 412, "", ""},
		{`If-Match: "a"|If-None-Match: ` + tag, 412, "", ""},
	} {
		response := server.send("GET", path, "", test.status, strings.Split(test.headers, "|")...)
		server.expectHeaders(response, "Content-Range: "+test.contentRange)
		if test.status < 400 && (response.body != test.body || response.Header.Get("ETag") != tag) {
			t.Errorf("%s returned %q with ETag %q; expected %q", test.headers, response.body, response.Header.Get("ETag"), test.body)
		}
	}
	server.expectHeaders(server.send("HEAD", path, "", 200, "Range: bytes=1-2"), "Content-Length: 10")
	server.send("HEAD", path, "", 304, "If-None-Match: "+tag)
	server.expectHeaders(server.send("GET", emptyPath, "", 416, "Range: bytes=0-"), "Content-Range: bytes */0")
	server.send("GET", emptyPath, "", 200, "Range: bytes=-1")
}

func TestRoutingErrors(t *testing.T) {
	backend := &memoryBackend{}
	path, server := backend.addFile([]byte("a")), startServer(t, Config{Backend: backend})
	for _, unknownPath := range []string{"/", "/v2/status", path + "/", path + "/other", path + "/copies/x"} {
		server.expectHeaders(server.send("GET", unknownPath, "", 404), "X-Error-Code: unknown_route")
	}
	for _, invalidPath := range []string{filesPath + "/", path[:len(path)-1], path + "00", path[:len(path)-1] + "g"} {
		server.send("GET", invalidPath, "", 400)
	}
	server.expectHeaders(server.send("POST", path, "x", 405), "Allow: GET, HEAD, DELETE")
	server.expectHeaders(server.send("GET", filesPath, "", 405), "Allow: PUT")
	server.send("PUT", filesPath, "x", 400, "Content-Range: bytes 0-0/2")
	server.send("PUT", filesPath, "x", 400, "Content-Type: Multipart/Form-Data; boundary=x")
	server.send("PUT", filesPath, "x", 201, "Content-Type: application/x-www-form-urlencoded")
}

func TestAuthorization(t *testing.T) {
	for _, publicRead := range []bool{false, true} {
		backend := &memoryBackend{}
		path, server := backend.addFile([]byte("a")), startServer(t, Config{Backend: backend, PublicRead: publicRead})
		for _, header := range []string{"Authorization: ", "Authorization: Bearer WRITER.wrong", "Authorization: Basic " + writerToken} {
			server.send("GET", path, "", map[bool]int{false: 401, true: 200}[publicRead], header)
			server.send("GET", "/healthz", "", 200, header)
			for _, privatePath := range []string{path + "/copies", "/v1/status", "/metrics"} {
				server.expectHeaders(server.send("GET", privatePath, "", 401, header), `WWW-Authenticate: Bearer realm="holdfast"`)
			}
			server.send("PUT", filesPath, "b", 401, header)
			server.send("DELETE", path, "", 401, header)
		}
		readOnly := "Authorization: bearer  " + readerToken
		server.send("PUT", filesPath, "b", 403, readOnly)
		server.send("DELETE", path, "", 403, readOnly)
		server.send("GET", path, "", 200, readOnly)
	}
}

func TestUnavailableBeforeFirstDirectory(t *testing.T) {
	server := startServer(t, Config{Backend: &memoryBackend{}, Keyring: auth.NewKeyring(testAuthority), CheckHealth: func() error { return auth.ErrNotReady }})
	server.send("GET", "/v1/status", "", 503)
	server.send("GET", "/healthz", "", 503)
}

func TestBackendErrors(t *testing.T) {
	for err, status := range map[error]int{
		gateway.ErrUnavailable: 503, gateway.ErrRefused: 503, gateway.ErrOverloaded: 503, gateway.ErrReferenced: 409,
		gateway.ErrTooLarge: 413, errors.New("disk failure"): 500,
	} {
		backend := &memoryBackend{Err: fmt.Errorf("detail: %w", err)}
		path, server := backend.addFile([]byte("a")), startServer(t, Config{Backend: backend})
		for _, response := range []testResponse{
			server.send("GET", path, "", status), server.send("PUT", filesPath, "a", status), server.send("DELETE", path, "", status),
		} {
			if (response.Header.Get("Retry-After") != "") != (status == 503) || strings.Contains(response.body, "detail") == (status == 500) {
				t.Errorf("response to %v has header %v and body %s", err, response.Header, response.body)
			}
		}
		if metrics := server.send("GET", "/metrics", "", 200); !strings.Contains(metrics.body, "holdfast_cluster_status_up 0") {
			t.Errorf("metrics do not report the failed status:\n%s", metrics.body)
		}
	}
}

func TestStatusAndMetrics(t *testing.T) {
	shards := []*wire.ShardStatus{
		{FileCount: 1, FileBytes: 200000, CountedCopies: 8, MaxCountedCopies: 8, RepairBytesTotal: 5,
			FilesByReachableCopies: []int64{1}, FilesByCountedCopies: []int64{8: 1}, PeersOnline: 9, PeersKnown: 10, ChurnGroupsOnline: 4, ChurnGroupsAccepting: 2},
		{FileCount: 3, FileBytes: 70, CountedCopies: 12, MaxCountedCopies: 4, RepairBytesTotal: 6,
			FilesByReachableCopies: []int64{0, 1, 2}, FilesByCountedCopies: []int64{4: 3}, PeersOnline: 8, PeersKnown: 9, ChurnGroupsOnline: 3, ChurnGroupsAccepting: 3},
	}
	server := startServer(t, Config{Backend: &memoryBackend{Shards: shards}})
	cluster, err := client.New(client.Options{Gateways: []string{server.url}, Token: readerToken, HTTPClient: server.client})
	if err != nil {
		t.Fatal(err)
	}
	expected := client.Status{PeersOnline: 8, PeersKnown: 10, ChurnGroupsOnline: 3, ChurnGroupsAccepting: 2, FileCount: 4, StoredBytes: 200070, RepairBytesTotal: 11,
		FilesByReachableCopies: []int64{1, 1, 2}, FilesByCountedCopies: []int64{4: 3, 8: 1}, UnreachableFiles: 1, MeanCountedCopies: 5, MaxCountedCopies: 8, AcceptingUploads: false}
	if status, err := cluster.GetStatus(t.Context()); err != nil || !reflect.DeepEqual(status, expected) {
		t.Errorf("status is %+v, %v; expected %+v", status, err, expected)
	}
	server.send("GET", "/unknown", "", 404)
	metrics := server.send("GET", "/metrics", "", 200).body
	for _, line := range []string{
		"holdfast_cluster_peers_online 8", `holdfast_cluster_files_by_reachable_copies{copies="2"} 2`, `holdfast_cluster_files_by_counted_copies{copies="4"} 3`,
		`holdfast_http_requests_total{operation="unrouted",status="404"} 1`,
	} {
		if !strings.Contains(metrics, line+"\n") {
			t.Errorf("metrics lack %q", line)
		}
	}
}

type discardResponse struct{ header http.Header }

func (r discardResponse) Header() http.Header          { return r.header }
func (discardResponse) Write(data []byte) (int, error) { return len(data), nil }
func (discardResponse) WriteHeader(int)                {}

func BenchmarkCachedRead(b *testing.B) {
	backend := &memoryBackend{}
	request := httptest.NewRequest("GET", backend.addFile(make([]byte, 16<<10)), nil)
	request.Header.Set("Authorization", "Bearer "+readerToken)
	handler, response := newTestHandler(Config{Backend: backend}), discardResponse{http.Header{}}
	b.ReportAllocs()
	for b.Loop() {
		handler.ServeHTTP(response, request)
	}
}
