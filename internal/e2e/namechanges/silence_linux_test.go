package namechanges

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"golang.org/x/sys/unix"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
)

const (
	// minSilence exceeds the quarter of a second after a request from which every rule covers writes. The kernel's clock is coarse.
	minSilence = time.Second
	// maxSilence is the longest after which a gateway probes a client, and longSilenceReason is in its refusal after that.
	maxSilence        = 9 * time.Second
	longSilenceReason = "silent for over 9s"
)

// overtakenRequests would each remove the key photo.
var overtakenRequests = map[string]struct {
	line          string
	successStatus int
}{
	"delete": {"DELETE " + makeObjectPath("photo"), http.StatusNoContent},
	"move":   {"PUT " + makeObjectPath("moved") + "?move_from=" + bucket + "/photo", http.StatusOK},
}

// sendOvertakenRequest leaves a request in a paused gateway's socket. It uploads content as photo through the other gateway
// until one upload has begun after silence. prepareSocket may be nil. It then resumes the gateway, and returns the answer.
func (c testCluster) sendOvertakenRequest(line string, content []byte, silence time.Duration, prepareSocket func(*net.TCPConn), headerLines ...string) (status int, body string) {
	c.T.Helper()
	c.WaitForAnswer(1, http.MethodPut, makeObjectPath("other"), content) // The gateway has started completely.
	paused := c.ListNodes(localcluster.RoleGateway)[1]
	c.ApplyToNodes(c.PauseNode, paused)
	conn, err := (&net.Dialer{KeepAlive: -1}).DialContext(c.T.Context(), "tcp", strings.TrimPrefix(c.Manifest().Gateways[1], "http://"))
	c.Require(err)
	defer conn.Close()
	_, err = fmt.Fprintf(conn, "%s HTTP/1.1\r\nHost: test\r\nAuthorization: Bearer %s\r\nContent-Length: 0\r\n%s\r\n", line, c.Manifest().Token, strings.Join(headerLines, ""))
	c.Require(err)
	laterThan := time.Now().Add(silence)
	c.WaitUntil(func() error {
		startedAt := time.Now()
		if startedAt.Before(laterThan) || c.WaitForAnswer(0, http.MethodPut, makeObjectPath("photo"), content).StatusCode != http.StatusOK {
			return fmt.Errorf("no upload that began after %v has succeeded", laterThan)
		}
		return nil
	})
	if prepareSocket != nil {
		prepareSocket(conn.(*net.TCPConn))
	}
	c.ApplyToNodes(c.ResumeNode, paused)
	c.Require(conn.SetDeadline(time.Now().Add(clustertest.WaitTimeout)))
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	c.Require(err)
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	c.Require(err)
	return response.StatusCode, string(data)
}

// sendProbedRequest is sendOvertakenRequest with minSilence. It starts again if a loaded machine has prolonged the silence
// beyond maxSilence, and the gateway has refused the request for that reason.
func (c testCluster) sendProbedRequest(line string, content []byte, prepareSocket func(*net.TCPConn)) (status int, body string) {
	c.T.Helper()
	c.WaitUntil(func() error {
		startedAt := time.Now()
		status, body = c.sendOvertakenRequest(line, content, minSilence, prepareSocket)
		if duration := time.Since(startedAt); duration > maxSilence && strings.Contains(body, longSilenceReason) {
			return fmt.Errorf("the request took %v; expected at most %v", duration, maxSilence)
		}
		return nil
	})
	return status, body
}

// dropProbes makes conn receive only segments with data: TCP's header has at most 60 bytes, and a response more.
func (c testCluster) dropProbes(conn *net.TCPConn) {
	raw, err := conn.SyscallConn()
	c.Require(err)
	program := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_LEN},
		{Code: unix.BPF_JMP | unix.BPF_JGT | unix.BPF_K, K: 60, Jt: 1},
		{Code: unix.BPF_RET | unix.BPF_K},
		{Code: unix.BPF_RET | unix.BPF_K, K: 1 << 16},
	}
	c.Require(raw.Control(func(fd uintptr) {
		err = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]})
	}))
	c.Require(err)
}

// A filter drops what the client's socket receives, as an outage does that has also dropped its disconnect.
func TestChangeOfSilentClientKeepsLaterUpload(t *testing.T) {
	c := startCluster(t)
	for name, request := range overtakenRequests {
		c.runSubtest(name, func(c testCluster) {
			content := makeContent()
			if status, body := c.sendProbedRequest(request.line, content, c.dropProbes); status != http.StatusServiceUnavailable || !strings.Contains(body, "acknowledges no probe") {
				c.T.Errorf("the request has status %d: %s; expected 503 for the probe", status, body)
			}
			c.requireContent(makeObjectPath("photo"), content)
		})
	}
}

func TestOvertakenChangeOfProbedClientSucceeds(t *testing.T) {
	c := startCluster(t)
	for name, request := range overtakenRequests {
		c.runSubtest(name, func(c testCluster) {
			if status, body := c.sendProbedRequest(request.line, makeContent(), nil); status != request.successStatus {
				c.T.Errorf("the request has status %d: %s; expected %d", status, body, request.successStatus)
			}
		})
	}
}

// The client's host would acknowledge a probe, as one does that has yet to repeat a lost FIN.
func TestChangeOfLongSilentClientKeepsLaterUpload(t *testing.T) {
	c, content := startCluster(t), makeContent()
	status, body := c.sendOvertakenRequest(overtakenRequests["delete"].line, content, maxSilence+minSilence, nil)
	if status != http.StatusServiceUnavailable || !strings.Contains(body, longSilenceReason) {
		t.Errorf("the delete has status %d: %s; expected 503 for the silence", status, body)
	}
	c.requireContent(makeObjectPath("photo"), content)
}

// The socket answers probes, as that of a proxy does whose client has left.
func TestOvertakenChangeFromProxyKeepsLaterUpload(t *testing.T) {
	c := startCluster(t)
	for name, request := range overtakenRequests {
		c.runSubtest(name, func(c testCluster) {
			content := makeContent()
			if status, body := c.sendOvertakenRequest(request.line, content, minSilence, nil, "X-Forwarded-For: 192.0.2.1\r\n"); status != http.StatusServiceUnavailable {
				c.T.Errorf("the request has status %d: %s; expected 503", status, body)
			}
			c.requireContent(makeObjectPath("photo"), content)
		})
	}
}

// The request waits in a paused gateway, so each of its deletes begins in its client's silence.
func TestRequestFromProxyDeletesManyVersionsOfOneKey(t *testing.T) {
	c := startCluster(t)
	api, deletion := c.NewS3Client(0), &types.Delete{}
	for range 5 {
		deletion.Objects = append(deletion.Objects, types.ObjectIdentifier{Key: new("photo"), VersionId: new(c.putObject("photo", makeContent()).VersionID)})
	}
	deletion.Objects = append(deletion.Objects, types.ObjectIdentifier{Key: new("photo")}) // This delete has the fewest steps, and overtakes the others.
	paused := c.ListNodes(localcluster.RoleGateway)[0]
	c.ApplyToNodes(c.PauseNode, paused)
	var resumption sync.WaitGroup
	defer resumption.Wait()
	resumption.Go(func() {
		time.Sleep(minSilence)
		if err := c.ResumeNode(paused); err != nil {
			t.Error(err)
		}
	})
	output, err := api.DeleteObjects(t.Context(), &s3.DeleteObjectsInput{Bucket: new(bucket), Delete: deletion},
		s3.WithAPIOptions(smithyhttp.AddHeaderValue("Via", "1.1 proxy")))
	if c.Require(err); len(output.Errors) > 0 {
		t.Errorf("%d versions were not deleted, such as one with the error %s", len(output.Errors), *output.Errors[0].Message)
	}
}

// The upload begins three ticks of the slowest kernel clock after the delete's request.
func TestChangeOfSilentClientKeepsPromptUpload(t *testing.T) {
	c, content := startCluster(t), makeContent()
	if status, body := c.sendOvertakenRequest(overtakenRequests["delete"].line, content, 30*time.Millisecond, c.dropProbes); status != http.StatusServiceUnavailable {
		t.Errorf("the delete has status %d: %s; expected 503", status, body)
	}
	c.requireContent(makeObjectPath("photo"), content)
}

// The upload usually begins in the same tick of the kernel's clock as the delete's request arrives.
func TestChangeOfSilentClientKeepsImmediateUpload(t *testing.T) {
	c := startCluster(t)
	status, body := c.sendOvertakenRequest(overtakenRequests["delete"].line, makeContent(), 0, c.dropProbes)
	if status != http.StatusNoContent && status != http.StatusServiceUnavailable {
		t.Fatalf("the delete has status %d: %s; expected 204 or 503", status, body)
	}
	var symptom error
	if c.WaitForAnswer(0, http.MethodHead, makeObjectPath("photo"), nil).StatusCode == http.StatusNotFound {
		symptom = fmt.Errorf("the earlier delete has status %d, and removed the upload", status)
	}
	testutil.ExpectIntermittentFailure(t, "a silent client's late change undoes a write that began within 10 ms of its request", symptom)
}

// sendPipelinedUploads leaves uploads of one key in a paused gateway's socket for minSilence, and returns the first refusal, or "".
func (c testCluster) sendPipelinedUploads(uploadCount int) (refusal string) {
	c.T.Helper()
	c.WaitForAnswer(1, http.MethodPut, makeObjectPath("other"), makeContent()) // The gateway has started completely.
	paused := c.ListNodes(localcluster.RoleGateway)[1]
	c.ApplyToNodes(c.PauseNode, paused)
	conn, err := (&net.Dialer{}).DialContext(c.T.Context(), "tcp", strings.TrimPrefix(c.Manifest().Gateways[1], "http://"))
	c.Require(err)
	defer conn.Close()
	for index := range uploadCount {
		_, err = fmt.Fprintf(conn, "PUT %s HTTP/1.1\r\nHost: test\r\nAuthorization: Bearer %s\r\nContent-Length: 4\r\n\r\n%04d", makeObjectPath("photo"), c.Manifest().Token, index)
		c.Require(err)
	}
	time.Sleep(minSilence)
	c.ApplyToNodes(c.ResumeNode, paused)
	c.Require(conn.SetDeadline(time.Now().Add(clustertest.WaitTimeout)))
	for reader := bufio.NewReader(conn); uploadCount > 0; uploadCount-- {
		response, err := http.ReadResponse(reader, nil)
		c.Require(err)
		body, err := io.ReadAll(response.Body)
		if c.Require(errors.Join(err, response.Body.Close())); response.StatusCode != http.StatusOK {
			return fmt.Sprintf("status %d: %s", response.StatusCode, body)
		}
	}
	return ""
}

func TestPipelinedUploadsOfOneKeyAllSucceed(t *testing.T) {
	c := startCluster(t)
	c.WaitUntil(func() error {
		refusal := c.sendPipelinedUploads(12)
		if strings.Contains(refusal, "the key was changed after the request arrived") {
			t.Fatalf("an upload has %s; expected 200", refusal)
		} else if refusal != "" {
			return errors.New(refusal)
		}
		return nil
	})
	c.requireContent(makeObjectPath("photo"), []byte("0011"))
}
