package throughput

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	signer "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
)

const (
	bucketName      = "throughput"
	unsignedPayload = "UNSIGNED-PAYLOAD"
)

// endpoint is one API of a running system.
type endpoint interface {
	// uploadFile stores content and returns the path that reads it. fileNumber is unique.
	uploadFile(c *client, fileNumber int, content []byte) (path string, err error)
	// buildReads returns a request for path to each server that can answer it.
	buildReads(path string) ([]request, error)
}

// requestBuilder builds requests for a list of equivalent servers.
type requestBuilder struct {
	baseURLs []string
	// authorize, if set, adds the credentials.
	authorize func(*http.Request) error
}

// buildRequest takes serverIndex modulo the number of servers.
func (b requestBuilder) buildRequest(serverIndex int, method, path string, bodySize int) (request, error) {
	source, err := http.NewRequest(method, b.baseURLs[serverIndex%len(b.baseURLs)]+path, nil)
	if err != nil {
		return request{}, err
	}
	if b.authorize != nil {
		if err := b.authorize(source); err != nil {
			return request{}, err
		}
	}
	return serializeRequest(source, bodySize), nil
}

func (b requestBuilder) buildReads(path string) ([]request, error) {
	requests := make([]request, len(b.baseURLs))
	for index := range requests {
		var err error
		if requests[index], err = b.buildRequest(index, http.MethodGet, path, 0); err != nil {
			return nil, err
		}
	}
	return requests, nil
}

func (b requestBuilder) fetchReply(c *client, serverIndex int, method, path string, body []byte) ([]byte, error) {
	r, err := b.buildRequest(serverIndex, method, path, len(body))
	if err != nil {
		return nil, err
	}
	return c.fetchReply(r, body)
}

// holdfastEndpoint is Holdfast's HTTP API.
type holdfastEndpoint struct{ requestBuilder }

func newHoldfastEndpoint(baseURLs []string, token string) holdfastEndpoint {
	return holdfastEndpoint{requestBuilder{baseURLs, func(source *http.Request) error {
		source.Header.Set("Authorization", "Bearer "+token)
		return nil
	}}}
}

func (e holdfastEndpoint) uploadFile(c *client, fileNumber int, content []byte) (string, error) {
	_, err := e.fetchReply(c, fileNumber, http.MethodPut, "/v1/files", content)
	if err != nil {
		return "", err
	}
	return fmt.Sprintf("/v1/files/%x", sha256.Sum256(content)), nil
}

// sumCounter adds up a counter without labels over the gateways.
func (e holdfastEndpoint) sumCounter(c *client, name string) (total float64, err error) {
	for index := range e.baseURLs {
		metrics, err := e.fetchReply(c, index, http.MethodGet, "/metrics", nil)
		if err != nil {
			return 0, err
		}
		_, rest, _ := strings.Cut(string(metrics), "\n"+name+" ")
		var value float64
		if _, err := fmt.Sscan(rest, &value); err != nil {
			return 0, fmt.Errorf("read metric %s: %w", name, err)
		}
		total += value
	}
	return total, nil
}

// s3Endpoint signs each request with SigV4 and an unsigned payload, as rclone does.
type s3Endpoint struct{ requestBuilder }

func newS3Endpoint(baseURLs []string, accessKey, secretKey string) s3Endpoint {
	requestSigner, credentials := signer.NewSigner(), aws.Credentials{AccessKeyID: accessKey, SecretAccessKey: secretKey}
	return s3Endpoint{requestBuilder{baseURLs, func(source *http.Request) error {
		source.Header.Set("X-Amz-Content-Sha256", unsignedPayload)
		return requestSigner.SignHTTP(context.Background(), credentials, source, unsignedPayload, "s3", "us-east-1", time.Now())
	}}}
}

func (e s3Endpoint) createBucket(c *client) error {
	_, err := e.fetchReply(c, 0, http.MethodPut, "/"+bucketName, nil)
	return err
}

func (e s3Endpoint) uploadFile(c *client, fileNumber int, content []byte) (string, error) {
	path := fmt.Sprintf("/%s/file-%d", bucketName, fileNumber)
	_, err := e.fetchReply(c, fileNumber, http.MethodPut, path, content)
	return path, err
}

// volumeEndpoint is SeaweedFS's volume servers, each of which has every file. An upload asks the master for an ID.
type volumeEndpoint struct {
	requestBuilder
	master requestBuilder
}

func (e volumeEndpoint) uploadFile(c *client, _ int, content []byte) (string, error) {
	reply, err := e.master.fetchReply(c, 0, http.MethodGet, "/dir/assign", nil)
	if err != nil {
		return "", err
	}
	var assignment struct{ Fid, URL string }
	if err := json.Unmarshal(reply, &assignment); err != nil || assignment.Fid == "" {
		return "", fmt.Errorf("the master's assignment is %q; expected a fid", reply)
	}
	for index, baseURL := range e.baseURLs {
		if strings.TrimPrefix(baseURL, "http://") == assignment.URL {
			_, err = e.fetchReply(c, index, http.MethodPut, "/"+assignment.Fid+"?fsync=true", content)
			return "/" + assignment.Fid, err
		}
	}
	return "", fmt.Errorf("the master assigned volume server %q; expected one of %v", assignment.URL, e.baseURLs)
}
