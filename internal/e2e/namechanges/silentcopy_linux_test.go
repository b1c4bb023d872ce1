package namechanges

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
)

func TestCopyOfSilentClientKeepsLaterDelete(t *testing.T) {
	c, content := startCluster(t), makeContent()
	c.putObject("source", content)
	c.requireSilenceRefusal(c.sendOvertakenRequest("PUT "+makeObjectPath("photo")+"?copy_from="+bucket+"/source", content, minSilence, func(conn *net.TCPConn) {
		c.dropProbes(conn)
		c.deleteObject("photo")
	}))
	c.RequireStatus(http.StatusNotFound, http.MethodHead, makeObjectPath("photo"), nil)
}

func isSilenceRefusal(body string) bool {
	return strings.Contains(body, "acknowledges no probe") || strings.Contains(body, longSilenceReason)
}

func (c testCluster) requireSilenceRefusal(status int, body string) {
	c.T.Helper()
	if status != http.StatusServiceUnavailable || !isSilenceRefusal(body) {
		c.T.Fatalf("the request has status %d: %s; expected 503 for the client's silence", status, body)
	}
}

// sendSilentRequest leaves request in the socket of the second gateway, which is paused, and drops that gateway's probes.
// It calls commitLaterChange after minSilence, resumes the gateway, and returns the answer.
func (c testCluster) sendSilentRequest(request *http.Request, commitLaterChange func()) (status int, body string) {
	c.T.Helper()
	return c.sendToPausedGateway(request, func(conn *net.TCPConn) {
		c.dropProbes(conn)
		commitLaterChange()
	})
}

// sendToPausedGateway is sendSilentRequest for a client that acknowledges probes.
func (c testCluster) sendToPausedGateway(request *http.Request, commitLaterChange func(*net.TCPConn)) (status int, body string) {
	c.T.Helper()
	c.WaitForAnswer(1, http.MethodPut, makeObjectPath("other"), makeContent()) // The gateway has started completely.
	paused := c.ListNodes(localcluster.RoleGateway)[1]
	c.ApplyToNodes(c.PauseNode, paused)
	conn, err := (&net.Dialer{KeepAlive: -1}).DialContext(c.T.Context(), "tcp", request.URL.Host)
	c.Require(err)
	defer conn.Close()
	c.Require(request.Write(conn))
	laterThan := time.Now().Add(minSilence)
	c.WaitUntil(func() error {
		if time.Now().Before(laterThan) {
			return fmt.Errorf("the silence lasts until %v", laterThan)
		}
		return nil
	})
	commitLaterChange(conn.(*net.TCPConn))
	c.ApplyToNodes(c.ResumeNode, paused)
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	c.Require(err)
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	c.Require(err)
	return response.StatusCode, string(data)
}

func (c testCluster) newSecondGatewayRequest(method, path string, body io.Reader) *http.Request {
	request := httptest.NewRequest(method, c.Manifest().Gateways[1]+path, body)
	request.Header.Set("Authorization", "Bearer "+c.Manifest().Token)
	return request
}

func TestSelfCopyOfSilentClientKeepsLaterMetadata(t *testing.T) {
	c := startCluster(t)
	c.putObject("photo", makeContent())
	var body string
	c.WaitUntil(func() error {
		request := httptest.NewRequest(http.MethodPut, c.Manifest().S3.Endpoints[1]+"/"+bucket+"/photo", nil)
		request.Header = http.Header{"X-Amz-Copy-Source": {bucket + "/photo"}, "X-Amz-Metadata-Directive": {"REPLACE"}, "Content-Type": {"text/plain"}}
		c.SignS3Request(request)
		_, body = c.sendSilentRequest(request, func() {
			c.RequireStatus(http.StatusOK, http.MethodPut, makeObjectPath("photo"), makeContent(), "Content-Type", "image/png")
		})
		// On a loaded machine the copy lasts until the gateway sends spaces, which dropProbes does not drop.
		if strings.Contains(body, " <CopyObjectResult") {
			return errors.New("the client was not silent, because it acknowledged a keepalive space")
		}
		return nil
	})
	if !isSilenceRefusal(body) {
		t.Errorf("the answer is %s; expected a refusal for the client's silence", body)
	}
	if contentType := c.statObject("photo").ContentType; contentType != "image/png" {
		t.Errorf("the content type is %q; expected image/png", contentType)
	}
}

func TestBucketDeleteOfSilentClientKeepsLaterUpload(t *testing.T) {
	const emptyBucket = "empty"
	c := startCluster(t)
	c.RequireStatus(http.StatusCreated, http.MethodPut, "/v1/buckets/"+emptyBucket, nil)
	api, uploadID := c.NewS3Client(0), new("")
	c.requireSilenceRefusal(c.sendSilentRequest(c.newSecondGatewayRequest(http.MethodDelete, "/v1/buckets/"+emptyBucket, nil), func() {
		c.WaitUntil(func() error {
			created, err := api.CreateMultipartUpload(t.Context(), &s3.CreateMultipartUploadInput{Bucket: new(emptyBucket), Key: new("video")})
			if err == nil {
				uploadID = created.UploadId
			}
			return err
		})
	}))
	_, err := api.UploadPart(t.Context(), &s3.UploadPartInput{
		Bucket: new(emptyBucket), Key: new("video"), UploadId: uploadID, PartNumber: new(int32(1)), Body: strings.NewReader("part"),
	})
	c.Require(err)
}

func TestDeleteByHashOfSilentClientKeepsLaterUpload(t *testing.T) {
	c, content := startCluster(t), makeContent()
	c.Upload(content)
	c.requireSilenceRefusal(c.sendSilentRequest(c.newSecondGatewayRequest(http.MethodDelete, makeFilePath(content), nil), func() {
		c.RequireStatus(http.StatusOK, http.MethodPut, "/v1/files", content)
	}))
	c.requireContent(makeFilePath(content), content)
}

func TestUploadByHashOfSilentClientKeepsLaterDelete(t *testing.T) {
	c := startCluster(t)
	for _, isStored := range []bool{true, false} {
		content := makeContent()
		if isStored {
			c.Upload(content)
		}
		c.requireSilenceRefusal(c.sendSilentRequest(c.newSecondGatewayRequest(http.MethodPut, "/v1/files", bytes.NewReader(content)), func() {
			// The paused gateway cannot confirm the delete.
			c.RequireStatus(http.StatusAccepted, http.MethodDelete, makeFilePath(content), nil)
		}))
		c.RequireStatus(http.StatusNotFound, http.MethodHead, makeFilePath(content), nil)
		c.Upload(content)
		c.requireContent(makeFilePath(content), content)
	}
}

func TestUploadByHashOfWaitingClientFollowsDelete(t *testing.T) {
	c, content := startCluster(t), makeContent()
	c.Upload(content)
	c.WaitUntil(func() error {
		status, body := c.sendToPausedGateway(c.newSecondGatewayRequest(http.MethodPut, "/v1/files", bytes.NewReader(content)), func(*net.TCPConn) {
			c.RequireStatus(http.StatusAccepted, http.MethodDelete, makeFilePath(content), nil)
		})
		// On a loaded machine, the silence can be too long for a probe.
		if status != http.StatusCreated {
			return fmt.Errorf("the upload has status %d: %s; expected 201", status, body)
		}
		return nil
	})
	c.requireContent(makeFilePath(content), content)
}
