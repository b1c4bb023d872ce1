//go:build unix

package takedowns

import (
	"fmt"
	"slices"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
)

const firstPartBytes = 5 << 20

// completeTakedown repeats a takedown until its receipt is complete.
func (c testCluster) completeTakedown(hash string) {
	c.T.Helper()
	c.WaitUntil(func() error {
		receipt, err := c.API.TakeDown(c.T.Context(), hash, "test")
		if err == nil && receipt.State != client.TakedownComplete {
			err = fmt.Errorf("the receipt is %+v", receipt)
		}
		return err
	})
}

func (c testCluster) listParts(upload *s3.CompleteMultipartUploadInput) error {
	_, err := c.NewS3Client(0).ListParts(c.T.Context(), &s3.ListPartsInput{Bucket: upload.Bucket, Key: upload.Key, UploadId: upload.UploadId})
	return err
}

func TestTakedownAbortsOnlyUploadsWhosePartsAreItsContent(t *testing.T) {
	c, content := startCluster(t, 1), clustertest.MakeContent(firstPartBytes+1000)
	other := slices.Clone(content)
	other[0]++
	file := c.Upload(content)
	blocked := c.uploadParts("blocked", content[:firstPartBytes], content[firstPartBytes:])
	unrelated := c.uploadParts("unrelated", other[:firstPartBytes], other[firstPartBytes:])
	c.completeTakedown(file.Hash)
	c.requireS3Error("NoSuchUpload", c.listParts(blocked))
	c.Require(c.listParts(unrelated))
	receipt, err := c.API.GetReceipt(t.Context(), file.Hash)
	isOtherName := func(name client.FileName) bool {
		return name.Key != "blocked" || name.Kind != "part" || name.RemovedAt.IsZero()
	}
	if c.Require(err); receipt.RemovedNameCount != 2 || len(receipt.RemovedNames) != 2 || slices.ContainsFunc(receipt.RemovedNames, isOtherName) {
		t.Errorf("the receipt is %+v; expected the two parts of the aborted upload", receipt)
	}
}

func TestTakedownAbortsUploadOfContentThatWasNeverStored(t *testing.T) {
	c, content := startCluster(t, 1), clustertest.MakeContent(firstPartBytes+1000)
	upload := c.uploadParts("blocked", content[:firstPartBytes], content[firstPartBytes:])
	unrelated := c.uploadParts("unrelated", content[:firstPartBytes], content[:1000])
	c.completeTakedown(computeHash(content))
	c.requireS3Error("NoSuchUpload", c.listParts(upload))
	c.Require(c.listParts(unrelated))
}
