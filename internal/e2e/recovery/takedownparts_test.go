//go:build unix

package recovery

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
)

const firstPartBytes = 5 << 20

func computeHash(content []byte) string { return fmt.Sprintf("%x", sha256.Sum256(content)) }

// uploadTwoParts creates the bucket, and returns the request that completes an upload of content.
func (c testCluster) uploadTwoParts(content []byte) *s3.CompleteMultipartUploadInput {
	c.T.Helper()
	c.RequireStatus(http.StatusCreated, http.MethodPut, bucketPath, nil)
	s3Client, bucket, key := c.NewS3Client(0), aws.String(strings.TrimPrefix(bucketPath, "/v1/buckets/")), aws.String("film")
	upload, err := s3Client.CreateMultipartUpload(c.T.Context(), &s3.CreateMultipartUploadInput{Bucket: bucket, Key: key})
	c.Require(err)
	var parts []types.CompletedPart
	for index, body := range [][]byte{content[:firstPartBytes], content[firstPartBytes:]} {
		number := aws.Int32(int32(index + 1))
		part, err := s3Client.UploadPart(c.T.Context(), &s3.UploadPartInput{Bucket: bucket, Key: key, UploadId: upload.UploadId, PartNumber: number, Body: bytes.NewReader(body)})
		c.Require(err)
		parts = append(parts, types.CompletedPart{PartNumber: number, ETag: part.ETag})
	}
	return &s3.CompleteMultipartUploadInput{Bucket: bucket, Key: key, UploadId: upload.UploadId, MultipartUpload: &types.CompletedMultipartUpload{Parts: parts}}
}

func (c testCluster) listParts(upload *s3.CompleteMultipartUploadInput) error {
	_, err := c.NewS3Client(0).ListParts(c.T.Context(), &s3.ListPartsInput{Bucket: upload.Bucket, Key: upload.Key, UploadId: upload.UploadId})
	return err
}

// waitForSettledReceipt returns the receipt of a takedown once that is complete or awaits a request.
func (c testCluster) waitForSettledReceipt(hash string) (receipt client.Receipt) {
	c.T.Helper()
	c.WaitUntil(func() error {
		receipt = client.Receipt{}
		err := json.Unmarshal(c.WaitForAnswer(0, http.MethodGet, "/v1/files/"+hash+"/takedown", nil).Body, &receipt)
		if err == nil && receipt.State != client.TakedownComplete && !receipt.AwaitsRequest {
			err = fmt.Errorf("the receipt is %+v; expected the state complete or awaits_request", receipt)
		}
		return err
	})
	return receipt
}

func TestRestoredUploadWithoutPartFilesDelaysNoTakedown(t *testing.T) {
	c, content := startCluster(t, nil), clustertest.MakeContent(firstPartBytes+1000)
	unrelated := c.makeFile(0)
	c.RequireCommand(cliutil.ExitSuccess, "takedown", unrelated.Hash, "--reason=Disputed")
	// These uploads only yield the parts' file IDs.
	firstPart, lastPart := c.Upload(content[:firstPartBytes]), c.Upload(content[firstPartBytes:])
	c.deleteByHash(firstPart)
	c.deleteByHash(lastPart)
	upload := c.uploadTwoParts(content)
	backupPath := c.TakeBackup()
	_, err := c.NewS3Client(0).CompleteMultipartUpload(t.Context(), upload)
	c.Require(err)
	c.WaitForDiskCopies(firstPart, 0)
	c.WaitForDiskCopies(lastPart, 0)
	c.loseServers(backupPath)
	c.waitForExitCode(cliutil.ExitSuccess, "recover", "--forget-lost", "--finish")
	c.waitForStatus(http.StatusNotFound, getFilePath(lastPart))
	if receipt := c.waitForSettledReceipt(unrelated.Hash); receipt.State != client.TakedownComplete {
		t.Errorf("the receipt is %+v; expected the state complete", receipt)
	}
	c.Require(c.listParts(upload))
}

// The lost time could have lifted the takedown before the upload began.
func TestInheritedTakedownKeepsMatchingUploadUntilLiftOrRepetition(t *testing.T) {
	for _, request := range []string{"--lift", "--reason=Disputed"} {
		t.Run(request, func(t *testing.T) {
			c, content := startCluster(t, nil), clustertest.MakeContent(firstPartBytes+1000)
			hash := computeHash(content)
			c.RequireCommand(cliutil.ExitSuccess, "takedown", hash, "--reason=Disputed")
			upload := c.uploadTwoParts(content)
			c.loseServers(c.TakeBackup())
			if receipt := c.waitForSettledReceipt(hash); !receipt.AwaitsRequest {
				t.Errorf("the receipt is %+v; expected awaits_request", receipt)
			}
			c.Require(c.listParts(upload))
			if _, err := c.NewS3Client(0).CompleteMultipartUpload(t.Context(), upload); !strings.Contains(fmt.Sprint(err), "AccessDenied") {
				t.Fatalf("the completion has error %v; expected AccessDenied", err)
			}
			c.Require(c.listParts(upload))

			if request == "--lift" {
				c.RequireCommand(cliutil.ExitSuccess, "takedown", hash, request)
				_, err := c.NewS3Client(0).CompleteMultipartUpload(t.Context(), upload)
				c.Require(err)
				c.requireFiles(clustertest.File{Hash: hash, Content: content})
				return
			}
			c.WaitForAnswer(0, http.MethodPut, "/v1/files/"+hash+"/takedown", []byte(`{"reason":"Disputed"}`))
			c.waitForCompleteTakedowns(1)
			if err := c.listParts(upload); !strings.Contains(fmt.Sprint(err), "NoSuchUpload") {
				t.Errorf("the listing of parts has error %v after the repetition; expected NoSuchUpload", err)
			}
		})
	}
}
