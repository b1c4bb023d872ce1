//go:build unix

package recovery

import (
	"bytes"
	"net/http"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
)

func TestPartsOfUploadCompletedAfterBackupLeaveRecoveryComplete(t *testing.T) {
	c := startCluster(t, nil)
	c.RequireStatus(http.StatusCreated, http.MethodPut, bucketPath, nil)
	api, bucket, key := c.NewS3Client(0), new("archive"), new("film")
	upload, err := api.CreateMultipartUpload(t.Context(), &s3.CreateMultipartUploadInput{Bucket: bucket, Key: key})
	c.Require(err)
	var parts []types.CompletedPart
	var partFiles []clustertest.File
	for index, size := range []int{5 << 20, 1000} {
		// The upload by hash tells the part's file ID, and lets the test wait for its holders.
		file, _ := c.uploadToAll(clustertest.MakeContent(size))
		number := new(int32(index + 1))
		part, err := api.UploadPart(t.Context(), &s3.UploadPartInput{Bucket: bucket, Key: key, UploadId: upload.UploadId, PartNumber: number, Body: bytes.NewReader(file.Content)})
		c.Require(err)
		parts, partFiles = append(parts, types.CompletedPart{PartNumber: number, ETag: part.ETag}), append(partFiles, file)
	}
	backupPath := c.takeBackup()
	_, err = api.CompleteMultipartUpload(t.Context(), &s3.CompleteMultipartUploadInput{
		Bucket: bucket, Key: key, UploadId: upload.UploadId, MultipartUpload: &types.CompletedMultipartUpload{Parts: parts},
	})
	c.Require(err)
	for _, file := range partFiles {
		c.deleteByHash(file)
		c.WaitForDiskCopies(file, 0)
	}
	c.restoreBackup(backupPath)
	if report := c.runRecover(cliutil.ExitSuccess); report.RecoveredFiles != 1 || report.DeletedFiles != 2 {
		t.Fatalf("recover reported %+v; expected the object's file, and two deleted parts", report)
	}
}
