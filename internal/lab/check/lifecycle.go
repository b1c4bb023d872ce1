package check

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
)

// namedUpload is content with a key of its own. No other request releases its file, so each acknowledgement of its bytes is
// recorded as a put by hash, and every rule for files applies.
type namedUpload struct {
	workload    *Workload
	file        *file
	bucket, key *string
	completion  *s3.CompleteMultipartUploadInput
	start       Time
}

func (w *Workload) newNamedUpload() *namedUpload {
	created := w.createFile()
	w.valuesByEntityTag.Store(computeEntityTag(created.content), created.sha256)
	w.valuesByEntityTag.Store(computeMultipartEntityTag([][]byte{created.content}), created.sha256)
	// The key sorts after those that listings cover.
	return &namedUpload{workload: w, file: created, bucket: new(w.getBucketName()), key: new("upload-" + created.sha256), start: getTime()}
}

// s3EndpointPrefix precedes the index of the gateway in the name of an S3 endpoint.
const s3EndpointPrefix = "S3 endpoint "

// recordPut reports whether the request that send makes was acknowledged.
func (u *namedUpload) recordPut(gatewayIndex int, send func(*s3.Client) error) bool {
	w := u.workload
	operation := Operation{File: u.file.key, Gateway: fmt.Sprint(s3EndpointPrefix, gatewayIndex), Method: MethodPut, Start: getTime()}
	err := send(w.s3Clients[gatewayIndex])
	if operation.End, operation.Status = getTime(), getS3Status(err); err != nil {
		operation.Message = err.Error()
	}
	probe := Probe{Rule: RuleMultipart, Start: u.start}
	if isUploadDenied(err) {
		operation.Status, probe.Mismatch = statusNoAnswer, fmt.Sprintf("upload of key %s: %v", *u.key, err)
	}
	w.recorder.recordProbe(probe)
	w.recorder.record(func(h *History) { h.Operations = append(h.Operations, operation) })
	return err == nil
}

func (u *namedUpload) putObject(gatewayIndex int) bool {
	return u.recordPut(gatewayIndex, func(client *s3.Client) error {
		_, err := client.PutObject(context.Background(), &s3.PutObjectInput{Bucket: u.bucket, Key: u.key, Body: bytes.NewReader(u.file.content)})
		return err
	})
}

func (u *namedUpload) uploadPart(gatewayIndex int) bool {
	created, err := u.workload.s3Clients[gatewayIndex].CreateMultipartUpload(context.Background(), &s3.CreateMultipartUploadInput{Bucket: u.bucket, Key: u.key})
	return err == nil && u.recordPut(gatewayIndex, func(client *s3.Client) error {
		number := new(int32(1))
		part, err := client.UploadPart(context.Background(), &s3.UploadPartInput{
			Bucket: u.bucket, Key: u.key, UploadId: created.UploadId, PartNumber: number, Body: bytes.NewReader(u.file.content),
		})
		if err == nil {
			u.completion = &s3.CompleteMultipartUploadInput{
				Bucket: u.bucket, Key: u.key, UploadId: created.UploadId,
				MultipartUpload: &types.CompletedMultipartUpload{Parts: []types.CompletedPart{{PartNumber: number, ETag: part.ETag}}},
			}
		}
		return err
	})
}

func (u *namedUpload) completeUpload(gatewayIndex int) bool {
	return u.recordPut(gatewayIndex, func(client *s3.Client) error {
		_, err := client.CompleteMultipartUpload(context.Background(), u.completion)
		return err
	})
}

// runUploadLifecycle stores new content under a name, uploads it by hash, and deletes the name, which must not delete the
// file. The steps are seconds apart, so that faults begin between them.
func (w *Workload) runUploadLifecycle(ctx context.Context, random *rand.Rand) {
	upload := w.newNamedUpload()
	drawGateway := func() int { return random.IntN(min(len(w.s3Clients), len(w.gatewayNames))) }
	waitForNextStep := func() bool { return syncutil.Sleep(ctx, drawDuration(random, 0, maxFaultDuration)) }
	var isNamed bool
	if random.IntN(4) == 0 {
		isNamed = upload.putObject(drawGateway())
	} else {
		isNamed = upload.uploadPart(drawGateway()) && waitForNextStep() && upload.completeUpload(drawGateway())
	}
	if isNamed && waitForNextStep() && isSuccess(w.sendFileRequest(request{method: MethodPut, file: upload.file, gatewayIndex: drawGateway()})) &&
		syncutil.Sleep(ctx, drawDuration(random, 0, 3*maxFaultDuration)) {
		_, _ = w.s3Clients[drawGateway()].DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: upload.bucket, Key: upload.key}) // The file must exist after either outcome.
	}
}
