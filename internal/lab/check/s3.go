package check

import (
	"bytes"
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go"
	smithyhttp "github.com/aws/smithy-go/transport/http"
)

const (
	// A listing covers the keys that are being written, in pages of listPageSize.
	listedKeyCount = writtenKeyCount + 2
	listPageSize   = 3
	// One multipart upload in largeUploadPeriod has largePart before its last part, so that the completion joins bytes.
	largeUploadPeriod = 40
	largePartBytes    = 5 << 20
	largeValuePrefix  = "large:"
)

func (w *Workload) newS3Client(endpoint string) *s3.Client {
	credentials := aws.Credentials{AccessKeyID: w.options.S3.AccessKey, SecretAccessKey: w.options.S3.SecretKey}
	return s3.New(s3.Options{
		BaseEndpoint: &endpoint, UsePathStyle: true, Region: "us-east-1", Retryer: aws.NopRetryer{},
		HTTPClient:  &http.Client{Transport: w.transport, Timeout: requestTimeout},
		Credentials: aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) { return credentials, nil }),
	})
}

func (w *Workload) selectS3Client(random *rand.Rand) *s3.Client {
	return w.s3Clients[random.IntN(len(w.s3Clients))]
}

func computeEntityTag(content []byte) string {
	return fmt.Sprintf(`"%x"`, md5.Sum(content))
}

func computeMultipartEntityTag(parts [][]byte) string {
	var digests []byte
	for _, part := range parts {
		digest := md5.Sum(part)
		digests = append(digests, digest[:]...)
	}
	return fmt.Sprintf(`"%x-%d"`, md5.Sum(digests), len(parts))
}

// decodeValue abbreviates content that starts with largePart, and truncates damaged content of that size.
func (w *Workload) decodeValue(content []byte) string {
	if rest, ok := bytes.CutPrefix(content, w.largePart); ok {
		return largeValuePrefix + string(rest)
	}
	return string(content[:min(len(content), maxMessageBytes)])
}

func (w *Workload) sendS3Requests(random *rand.Rand, _ int) int {
	keyCount := w.keyCount.Load()
	switch {
	case keyCount == 0:
		return statusNotSent
	case random.IntN(2) == 0:
		return w.listKeys(random, max(0, keyCount-listedKeyCount), keyCount)
	}
	return w.uploadInParts(random, w.formatKey(keyCount-1-random.Int64N(writtenKeyCount)), random.IntN(5) == 0)
}

// listKeys asks a random gateway for each page. A listing is no snapshot, so it is recorded as one read of each key from
// firstIndex up to endIndex, which takes as long as the whole listing.
func (w *Workload) listKeys(random *rand.Rand, firstIndex, endIndex int64) int {
	operation, values := Probe{Rule: RuleListing, Start: getTime()}, map[string]string{}
	input := &s3.ListObjectsV2Input{Bucket: new(w.getBucketName()), MaxKeys: new(int32(listPageSize))}
	if firstIndex > 0 {
		input.StartAfter = new(w.formatKey(firstIndex - 1))
	}
	previousKey := aws.ToString(input.StartAfter)
	for hasMore := true; hasMore && previousKey < w.formatKey(endIndex-1) && operation.Mismatch == ""; {
		page, err := w.selectS3Client(random).ListObjectsV2(context.Background(), input)
		if status := getS3Status(err); status == http.StatusNotFound {
			operation.Mismatch = err.Error()
			break
		} else if err != nil {
			return status
		}
		for _, object := range page.Contents {
			key, entityTag := aws.ToString(object.Key), aws.ToString(object.ETag)
			value, isKnown := w.valuesByEntityTag.Load(entityTag)
			if key <= previousKey || !isKnown {
				operation.Mismatch = fmt.Sprintf("key %q with ETag %s follows %q; expected a greater key and an uploaded ETag", key, entityTag, previousKey)
				break
			}
			previousKey, values[key] = key, value.(string)
		}
		hasMore, input.ContinuationToken = aws.ToBool(page.IsTruncated), page.NextContinuationToken
	}
	end := getTime()
	w.recorder.recordProbe(operation)
	for index := firstIndex; index < endIndex && operation.Mismatch == ""; index++ {
		key := w.formatKey(index)
		w.recordNameOperation(NameOperation{Key: key, Method: MethodList, Start: operation.Start, End: end, Status: http.StatusOK, Value: values[key]})
	}
	return http.StatusOK
}

// uploadInParts sends each request of a multipart upload to a random gateway, with an abort before the completion if
// isAborted is set. The completion is recorded as a put.
func (w *Workload) uploadInParts(random *rand.Rand, key string, isAborted bool) int {
	ctx, bucket := context.Background(), new(w.getBucketName())
	operation, value := Probe{Rule: RuleMultipart, Start: getTime()}, w.drawUniqueValue(random)
	contents := [][]byte{[]byte(value)}
	if random.IntN(largeUploadPeriod) == 0 {
		contents, value = [][]byte{w.largePart, contents[0]}, largeValuePrefix+value
	}
	w.valuesByEntityTag.Store(computeMultipartEntityTag(contents), value)
	created, err := w.selectS3Client(random).CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: bucket, Key: &key})
	if err != nil {
		return getS3Status(err)
	}
	defer func() { w.recorder.recordProbe(operation) }()
	// checkAnswer reports success, and records a refusal that denies the upload or a part although they were acknowledged.
	checkAnswer := func(err error) bool {
		if isUploadDenied(err) {
			operation.Mismatch = fmt.Sprintf("upload %s of key %s: %v", aws.ToString(created.UploadId), key, err)
		}
		return err == nil
	}
	input := &s3.CompleteMultipartUploadInput{Bucket: bucket, Key: &key, UploadId: created.UploadId, MultipartUpload: &types.CompletedMultipartUpload{}}
	for index, content := range contents {
		number := new(int32(index + 1))
		part, err := w.selectS3Client(random).UploadPart(ctx, &s3.UploadPartInput{
			Bucket: bucket, Key: &key, UploadId: created.UploadId, PartNumber: number, Body: bytes.NewReader(content),
		})
		if !checkAnswer(err) {
			return getS3Status(err)
		}
		input.MultipartUpload.Parts = append(input.MultipartUpload.Parts, types.CompletedPart{PartNumber: number, ETag: part.ETag})
	}
	if isAborted {
		_, err = w.selectS3Client(random).AbortMultipartUpload(ctx, &s3.AbortMultipartUploadInput{Bucket: bucket, Key: &key, UploadId: created.UploadId})
		if checkAnswer(err) {
			if _, err := w.selectS3Client(random).CompleteMultipartUpload(ctx, input); err == nil {
				operation.Mismatch = fmt.Sprintf("upload %s of key %s was completed after its abort", aws.ToString(created.UploadId), key)
			}
		}
		return getS3Status(err)
	}
	put := NameOperation{Key: key, Method: MethodPut, Start: getTime(), Value: value, IsMultipart: true}
	if _, err = w.selectS3Client(random).CompleteMultipartUpload(ctx, input); !checkAnswer(err) {
		// Both attempts together may take effect once. The repeated one is denied if the first did and was overwritten.
		_, err = w.selectS3Client(random).CompleteMultipartUpload(ctx, input)
	}
	if put.End = getTime(); err == nil {
		put.Status = http.StatusOK
	}
	w.recordNameOperation(put)
	return put.Status
}

func isUploadDenied(err error) bool {
	refusal, ok := errors.AsType[smithy.APIError](err)
	return ok && (refusal.ErrorCode() == "NoSuchUpload" || strings.HasPrefix(refusal.ErrorCode(), "InvalidPart"))
}

// getS3Status returns statusNoAnswer for a response that started with success and then failed.
func getS3Status(err error) int {
	if err == nil {
		return http.StatusOK
	}
	// A slow completion starts with 200 and has its error in the body. The SDK reports any such error as 500.
	if refusal, ok := errors.AsType[smithy.APIError](err); ok && (refusal.ErrorCode() == "ServiceUnavailable" || refusal.ErrorCode() == "SlowDown") {
		return http.StatusServiceUnavailable
	}
	if failure, ok := errors.AsType[*smithyhttp.ResponseError](err); ok && !isSuccess(failure.HTTPStatusCode()) {
		return failure.HTTPStatusCode()
	}
	return statusNoAnswer
}
