//go:build unix

package clustertest

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
)

// S3Region is the region for which S3 requests are signed.
const S3Region = "us-east-1"

// Response is a complete HTTP response.
type Response struct {
	StatusCode int
	Header     http.Header
	Body       []byte
}

// SendRequest sends a request with the cluster's token to a gateway's HTTP API. headers are pairs of name and value,
// and may replace Authorization.
func (c *Cluster) SendRequest(gatewayIndex int, method, path string, body []byte, headers ...string) (Response, error) {
	ctx, cancel := context.WithTimeout(c.T.Context(), WaitTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, method, c.Manifest().Gateways[gatewayIndex]+path, bytes.NewReader(body))
	if err != nil {
		return Response{}, err
	}
	// A reused connection could belong to a gateway that the test has killed since.
	request.Close = true
	request.Header.Set("Authorization", "Bearer "+c.Manifest().Token)
	for pair := range slices.Chunk(headers, 2) {
		request.Header.Set(pair[0], pair[1])
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return Response{}, err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	return Response{response.StatusCode, response.Header, content}, err
}

// WaitForAnswer repeats SendRequest while it fails or gets 503, and returns the first other response.
func (c *Cluster) WaitForAnswer(gatewayIndex int, method, path string, body []byte, headers ...string) (response Response) {
	c.T.Helper()
	c.WaitUntil(func() (err error) {
		if response, err = c.SendRequest(gatewayIndex, method, path, body, headers...); err == nil && response.StatusCode == http.StatusServiceUnavailable {
			return fmt.Errorf("%s %s has status 503: %s", method, path, response.Body)
		}
		return err
	})
	return response
}

// RequireStatus ends the test unless the first gateway's answer, as WaitForAnswer returns it, has the expected status.
func (c *Cluster) RequireStatus(expected int, method, path string, body []byte, headers ...string) Response {
	c.T.Helper()
	response := c.WaitForAnswer(0, method, path, body, headers...)
	if response.StatusCode != expected {
		c.T.Fatalf("%s %s has status %d, expected %d: %.300s", method, path, response.StatusCode, expected, response.Body)
	}
	return response
}

// NewS3Client returns a client of a gateway's S3 API that does not retry.
func (c *Cluster) NewS3Client(gatewayIndex int) *s3.Client {
	return NewS3Client(c.Manifest().S3, gatewayIndex)
}

// NewS3Client is Cluster.NewS3Client with the endpoints and keys of access.
func NewS3Client(access localcluster.S3Access, gatewayIndex int) *s3.Client {
	return s3.New(s3.Options{
		BaseEndpoint: &access.Endpoints[gatewayIndex], UsePathStyle: true, Region: S3Region, Retryer: aws.NopRetryer{},
		Credentials: aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
			return aws.Credentials{AccessKeyID: access.AccessKey, SecretAccessKey: access.SecretKey}, nil
		}),
	})
}

// SignS3Request signs a request, but not its body, with the cluster's keys.
func (c *Cluster) SignS3Request(request *http.Request) {
	c.T.Helper()
	const payloadHash = "UNSIGNED-PAYLOAD"
	access := c.Manifest().S3
	request.Header.Set("X-Amz-Content-Sha256", payloadHash)
	keys := aws.Credentials{AccessKeyID: access.AccessKey, SecretAccessKey: access.SecretKey}
	c.Require(v4.NewSigner().SignHTTP(c.T.Context(), keys, request, payloadHash, "s3", S3Region, time.Now()))
}
