package check

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
)

// revalidateFile reads a file with its ETag in If-None-Match. A 304 says that the file exists, so it is recorded as a successful HEAD.
func (w *Workload) revalidateFile(random *rand.Rand, gatewayIndex int) int {
	return w.sendFileRequest(request{method: MethodHead, file: w.selectFile(random, &w.contended, false), gatewayIndex: gatewayIndex, isConditional: true})
}

// createKeyTwice creates a new key at two gateways at once, each time only if it is absent, and then lists it with a delimiter.
func (w *Workload) createKeyTwice(random *rand.Rand, gatewayIndex int) int {
	if w.keyCount.Load() == 0 || len(w.s3Clients) == 0 {
		return statusNotSent
	}
	// The key sorts after those that listKeys covers.
	prefix, probe := "conditional-"+w.drawUniqueValue(random), Probe{Rule: RuleConditional, Start: getTime()}
	defer func() { w.recorder.recordProbe(probe) }()
	ctx, cancel := context.WithTimeout(context.Background(), requestTimeout)
	defer cancel()
	var statuses [2]int
	var group sync.WaitGroup
	for index := range statuses {
		value := w.drawUniqueValue(random)
		w.valuesByEntityTag.Store(computeEntityTag([]byte(value)), value)
		group.Go(func() {
			_, err := w.s3Clients[(gatewayIndex+index)%len(w.s3Clients)].PutObject(ctx, &s3.PutObjectInput{
				Bucket: new(w.getBucketName()), Key: new(prefix + "/key"), IfNoneMatch: new("*"), Body: strings.NewReader(value),
			})
			statuses[index] = getS3Status(err)
		})
	}
	group.Wait()
	if isSuccess(statuses[0]) && isSuccess(statuses[1]) || statuses == [2]int{http.StatusPreconditionFailed, http.StatusPreconditionFailed} {
		probe.Mismatch = fmt.Sprintf("two puts of the new key %s/key with If-None-Match have statuses %v", prefix, statuses)
	} else if isSuccess(statuses[0]) || isSuccess(statuses[1]) {
		page, err := w.selectS3Client(random).ListObjectsV2(ctx, &s3.ListObjectsV2Input{Bucket: new(w.getBucketName()), Prefix: &prefix, Delimiter: new("/")})
		if err == nil && (len(page.Contents) > 0 || len(page.CommonPrefixes) != 1 || aws.ToString(page.CommonPrefixes[0].Prefix) != prefix+"/") {
			probe.Mismatch = fmt.Sprintf("the listing of %s has %d keys and %d common prefixes; expected only %[1]s/", prefix, len(page.Contents), len(page.CommonPrefixes))
		}
	}
	return statuses[0]
}
