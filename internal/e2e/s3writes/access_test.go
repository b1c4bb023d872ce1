//go:build unix

package s3writes

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
)

func TestCannedACLIsAcceptedOnlyIfTrue(t *testing.T) {
	c, ctx := startCluster(t), t.Context()
	c.RequireStatus(http.StatusOK, http.MethodPut, bucketPath+"/objects/source", []byte("content"))
	for _, isPublic := range []bool{false, true} {
		if isPublic {
			c.RequireStatus(http.StatusOK, http.MethodPut, bucketPath+"/settings?public_read=true", nil)
		}
		for acl, isTrue := range map[types.ObjectCannedACL]bool{"private": !isPublic, "public-read": isPublic, "bucket-owner-full-control": true, "public-read-write": false} {
			key := fmt.Sprint(acl, "-", isPublic)
			_, putErr := c.s3.PutObject(ctx, &s3.PutObjectInput{Bucket: bucket, Key: &key, ACL: acl, Body: strings.NewReader("content")})
			_, copyErr := c.s3.CopyObject(ctx, &s3.CopyObjectInput{Bucket: bucket, Key: &key, ACL: acl, CopySource: new("family/source")})
			_, uploadErr := c.s3.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: bucket, Key: &key, ACL: acl})
			_, bucketErr := c.s3.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: bucket, ACL: types.BucketCannedACL(acl)})
			exists := c.WaitForAnswer(0, http.MethodHead, bucketPath+"/objects/"+key, nil).StatusCode == http.StatusOK
			actual := [...]bool{putErr == nil, copyErr == nil, uploadErr == nil, exists, bucketErr == nil}
			if actual != [...]bool{isTrue, isTrue, isTrue, isTrue, isTrue && acl != "public-read"} {
				t.Errorf("ACL %s in a bucket that is public: %v; the successes are %v, and the put returned %v", acl, isPublic, actual, putErr)
			}
		}
	}
}
