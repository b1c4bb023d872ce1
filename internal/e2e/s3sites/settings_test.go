//go:build unix

package s3sites

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
)

func formatTags(tags []types.Tag) (text string) {
	for _, tag := range tags {
		text += *tag.Key + "=" + *tag.Value + ";"
	}
	return text
}

func (s site) readTags(key string, versionID *string) string {
	s.T.Helper()
	return formatTags(requireResult(s.NewS3Client(1).GetObjectTagging(s.T.Context(), &s3.GetObjectTaggingInput{Bucket: s.bucket, Key: &key, VersionId: versionID}))(s).TagSet)
}

func testTags(s site) {
	ctx, key := s.T.Context(), new("photo")
	tagging := &types.Tagging{TagSet: []types.Tag{{Key: new("year"), Value: new("1998")}, {Key: new("place"), Value: new("<Ōtaki> & more")}}}
	const expected = "place=<Ōtaki> & more;year=1998;"
	first := requireResult(s.s3.PutObject(ctx, &s3.PutObjectInput{Bucket: s.bucket, Key: key, Body: strings.NewReader("content"), Tagging: new("b=x+y&a")}))(s).VersionId
	s.expectEqual("the tags of a put", s.readTags(*key, nil), "a=;b=x y;")
	before := requireResult(s.s3.HeadObject(ctx, &s3.HeadObjectInput{Bucket: s.bucket, Key: key}))(s)
	requireResult(s.s3.PutObjectTagging(ctx, &s3.PutObjectTaggingInput{Bucket: s.bucket, Key: key, Tagging: tagging}))(s)
	after := requireResult(s.s3.HeadObject(ctx, &s3.HeadObjectInput{Bucket: s.bucket, Key: key}))(s)
	versions, _ := s.listVersions(s3.ListObjectVersionsInput{})
	s.expectEqual("the tagged object", fmt.Sprint(s.readTags(*key, nil), *after.VersionId, *after.LastModified, aws.ToInt32(after.TagCount), len(versions)),
		fmt.Sprint(expected, *first, *before.LastModified, 2, 1))

	for directive, tags := range map[types.TaggingDirective]string{"": expected, "REPLACE": "c=d;"} {
		requireResult(s.s3.CopyObject(ctx, &s3.CopyObjectInput{Bucket: s.bucket, Key: new("copy"), CopySource: new("tags/photo"), TaggingDirective: directive, Tagging: new("c=d")}))(s)
		s.expectEqual("the tags of a copy with the directive "+string(directive), s.readTags("copy", nil), tags)
	}
	requireResult(s.s3.DeleteObjectTagging(ctx, &s3.DeleteObjectTaggingInput{Bucket: s.bucket, Key: new("copy")}))(s)
	s.expectEqual("the deleted tags", s.readTags("copy", nil), "")
	s.RequireStatus(http.StatusConflict, http.MethodPut, "/v1/buckets/tags/objects/copy?overwrite=false&move_from=tags/photo", nil)

	upload := requireResult(s.s3.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: s.bucket, Key: key, Tagging: new("e=f")}))(s)
	part := requireResult(s.s3.UploadPart(ctx, &s3.UploadPartInput{Bucket: s.bucket, Key: key, UploadId: upload.UploadId, PartNumber: new(int32(1)), Body: strings.NewReader("part")}))(s)
	requireResult(s.s3.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{
		Bucket: s.bucket, Key: key, UploadId: upload.UploadId,
		MultipartUpload: &types.CompletedMultipartUpload{Parts: []types.CompletedPart{{PartNumber: new(int32(1)), ETag: part.ETag}}},
	}))(s)
	s.expectEqual("the tags of an upload and of a version", s.readTags(*key, nil)+s.readTags(*key, first), "e=f;"+expected)
	s.RequireCommand(cliutil.ExitSuccess, "undelete", "tags/photo")
	s.expectEqual("the undeleted tags", s.readTags(*key, nil), expected)

	appender, repeated := s.createClient("--append-only"), &types.Tagging{TagSet: append(tagging.TagSet, tagging.TagSet[0])}
	s.expectEqual("the refusals", []string{
		getErrorCode(s.s3.PutObjectTagging(ctx, &s3.PutObjectTaggingInput{Bucket: s.bucket, Key: key, Tagging: repeated})),
		getErrorCode(s.s3.PutObjectTagging(ctx, &s3.PutObjectTaggingInput{Bucket: s.bucket, Key: new("absent"), Tagging: tagging})),
		getErrorCode(s.s3.DeleteObjectTagging(ctx, &s3.DeleteObjectTaggingInput{Bucket: s.bucket, Key: key, VersionId: first})),
		getErrorCode(appender.DeleteObjectTagging(ctx, &s3.DeleteObjectTaggingInput{Bucket: s.bucket, Key: key})),
		getErrorCode(appender.PutBucketTagging(ctx, &s3.PutBucketTaggingInput{Bucket: s.bucket, Tagging: tagging})),
		getErrorCode(appender.DeleteBucketCors(ctx, &s3.DeleteBucketCorsInput{Bucket: s.bucket})),
	}, "[InvalidTag NoSuchKey NotImplemented AccessDenied AccessDenied AccessDenied]")

	requireResult(s.s3.PutBucketTagging(ctx, &s3.PutBucketTaggingInput{Bucket: s.bucket, Tagging: tagging}))(s)
	s.setBucket("--public-read")
	s.expectEqual("the bucket's tags", formatTags(requireResult(s.s3.GetBucketTagging(ctx, &s3.GetBucketTaggingInput{Bucket: s.bucket}))(s).TagSet), expected)
	requireResult(s.s3.DeleteBucketTagging(ctx, &s3.DeleteBucketTaggingInput{Bucket: s.bucket}))(s)
	s.expectEqual("the bucket's deleted tags", getErrorCode(s.s3.GetBucketTagging(ctx, &s3.GetBucketTaggingInput{Bucket: s.bucket})), "NoSuchTagSet")
	s.expectEqual("an anonymous read", s.sendRequest(http.MethodGet, s.getURL("/photo"), "").StatusCode, 200)
}

func testACLs(s site) {
	ctx, key := s.T.Context(), new("photo")
	retained := s.putObject(*key, "first")
	s.putObject(*key, "second")
	readPolicy := func(versionID *string) (grants []string, policy *types.AccessControlPolicy) {
		output := requireResult(s.s3.GetObjectAcl(ctx, &s3.GetObjectAclInput{Bucket: s.bucket, Key: key, VersionId: versionID}))(s)
		for _, grant := range output.Grants {
			grants = append(grants, fmt.Sprint(grant.Grantee.Type, " ", grant.Permission))
		}
		return grants, &types.AccessControlPolicy{Owner: output.Owner, Grants: output.Grants}
	}
	putACL := func(input s3.PutObjectAclInput) string {
		input.Bucket, input.Key = s.bucket, key
		return getErrorCode(s.s3.PutObjectAcl(ctx, &input))
	}
	grants, private := readPolicy(nil)
	s.expectEqual("the private grants", grants, "[CanonicalUser FULL_CONTROL]")
	s.setBucket("--public-read")
	grants, public := readPolicy(nil)
	s.expectEqual("the public grants", grants, "[CanonicalUser FULL_CONTROL Group READ]")
	grants, _ = readPolicy(retained)
	s.expectEqual("a version's grants", grants, "[CanonicalUser FULL_CONTROL]")
	s.expectEqual("the count of the bucket's grants", len(requireResult(s.s3.GetBucketAcl(ctx, &s3.GetBucketAclInput{Bucket: s.bucket}))(s).Grants), 1)
	for _, isPublic := range []bool{true, false} {
		s.setBucket(fmt.Sprint("--public-read=", isPublic))
		var expected []string
		for _, isAccepted := range []bool{!isPublic, !isPublic, !isPublic, !isPublic, isPublic, isPublic, true, false, false, false} {
			expected = append(expected, map[bool]string{false: "NotImplemented"}[isAccepted])
		}
		s.expectEqual(fmt.Sprint("the changes in a bucket that is public: ", isPublic), strings.Join([]string{
			putACL(s3.PutObjectAclInput{ACL: "private"}), putACL(s3.PutObjectAclInput{AccessControlPolicy: private}),
			getErrorCode(s.s3.PutBucketAcl(ctx, &s3.PutBucketAclInput{Bucket: s.bucket, ACL: "private"})),
			getErrorCode(s.s3.DeleteBucketPolicy(ctx, &s3.DeleteBucketPolicyInput{Bucket: s.bucket})),
			putACL(s3.PutObjectAclInput{ACL: "public-read"}), putACL(s3.PutObjectAclInput{AccessControlPolicy: public}),
			putACL(s3.PutObjectAclInput{ACL: "private", VersionId: retained}), putACL(s3.PutObjectAclInput{ACL: "public-read", VersionId: retained}),
			putACL(s3.PutObjectAclInput{GrantRead: new("id=other")}),
			getErrorCode(s.s3.PutBucketAcl(ctx, &s3.PutBucketAclInput{Bucket: s.bucket, ACL: "public-read"})),
		}, ","), strings.Join(expected, ","))
		s.expectEqual("IsPublic", *requireResult(s.s3.GetBucketPolicyStatus(ctx, &s3.GetBucketPolicyStatusInput{Bucket: s.bucket}))(s).PolicyStatus.IsPublic, isPublic)
	}
	key = new("absent")
	s.expectEqual("the ACL of an absent key", putACL(s3.PutObjectAclInput{ACL: "private"}), "NoSuchKey")
}

func testPrivatePrefix(s site) {
	s.putObject("a,\u00fc/first", "A prefix with a comma needs a key.")
	s.setBucket("--public-read", "--private-prefix", "backups", "--private-prefix", "a,\u00fc/")
	s.setBucket("--public-read", "--max-age", "1s")
	for key, isPublic := range map[string]bool{"backups/archive": false, "a,\u00fc/c": false, "a,u\u0308/c": false, "backups": false, "backups-old/archive": true} {
		for _, acl := range []types.ObjectCannedACL{"private", "public-read"} {
			code := getErrorCode(s.s3.PutObject(s.T.Context(), &s3.PutObjectInput{Bucket: s.bucket, Key: &key, ACL: acl, Body: strings.NewReader(key)}))
			s.expectEqual(fmt.Sprint("the acceptance of ", acl, " for ", key), code == "", isPublic == (acl == "public-read"))
		}
		gateway, hash := s.Manifest().Gateways[1], sha256.Sum256([]byte(key))
		for _, address := range []string{
			s.getURL("/" + key), s.getURL("/" + strings.ReplaceAll(key, "/", "%2F")), fmt.Sprintf("%s/v1/files/%x", gateway, hash),
			gateway + "/v1/buckets/private-prefix/objects/" + key, gateway + "/v1/buckets/private-prefix/metadata/" + key,
		} {
			response := s.sendRequest(http.MethodGet, address, "", client.NameHeader+": private-prefix/"+url.PathEscape(key), "Origin: https://other.test")
			s.expectEqual("the anonymous access to "+address, []bool{response.StatusCode == http.StatusOK, response.Header.Get("Access-Control-Allow-Origin") != ""}, []bool{isPublic, isPublic})
		}
		s.expectEqual("a signed read", s.readObject(key, nil), key)
	}
	for _, mistyped := range []string{"", "/backups", "./backups", "backups/*", "private-prefix/backups"} {
		s.RequireCommand(cliutil.ExitUsage, "bucket", "set", *s.bucket, "--private-prefix", "a", "--private-prefix", mistyped)
	}
	var closing sync.WaitGroup
	var isClosed atomic.Bool
	defer closing.Wait()
	closing.Go(func() {
		defer isClosed.Store(true)
		s.setBucket("--public-read=false", "--private-prefix", "")
	})
	for !isClosed.Load() && !s.T.Failed() {
		s.expectEqual("a read while the bucket is being closed", s.sendRequest(http.MethodGet, s.getURL("/backups/archive"), "").StatusCode, http.StatusForbidden)
		time.Sleep(20 * time.Millisecond)
	}
	s.setBucket("--public-read")
	s.expectEqual("a read without the prefix", s.sendRequest(http.MethodGet, s.getURL("/backups/archive"), "").StatusCode, http.StatusOK)
}

func testDefaults(s site) {
	ctx := s.T.Context()
	for _, bucket := range []*string{s.bucket, new("absent")} {
		for index, test := range [][2]string{
			{getErrorCode(s.s3.GetBucketCors(ctx, &s3.GetBucketCorsInput{Bucket: bucket})), "NoSuchCORSConfiguration"},
			{getErrorCode(s.s3.GetBucketLifecycleConfiguration(ctx, &s3.GetBucketLifecycleConfigurationInput{Bucket: bucket})), "NoSuchLifecycleConfiguration"},
			{getErrorCode(s.s3.GetBucketOwnershipControls(ctx, &s3.GetBucketOwnershipControlsInput{Bucket: bucket})), "OwnershipControlsNotFoundError"},
			{getErrorCode(s.s3.GetBucketPolicy(ctx, &s3.GetBucketPolicyInput{Bucket: bucket})), "NoSuchBucketPolicy"},
			{getErrorCode(s.s3.GetBucketReplication(ctx, &s3.GetBucketReplicationInput{Bucket: bucket})), "ReplicationConfigurationNotFoundError"},
			{getErrorCode(s.s3.GetBucketWebsite(ctx, &s3.GetBucketWebsiteInput{Bucket: bucket})), "NoSuchWebsiteConfiguration"},
			{getErrorCode(s.s3.GetObjectLockConfiguration(ctx, &s3.GetObjectLockConfigurationInput{Bucket: bucket})), "ObjectLockConfigurationNotFoundError"},
			{getErrorCode(s.s3.GetPublicAccessBlock(ctx, &s3.GetPublicAccessBlockInput{Bucket: bucket})), "NoSuchPublicAccessBlockConfiguration"},
			{getErrorCode(s.s3.GetBucketMetricsConfiguration(ctx, &s3.GetBucketMetricsConfigurationInput{Bucket: bucket, Id: new("all")})), "NoSuchConfiguration"},
			{getErrorCode(s.s3.GetObjectRetention(ctx, &s3.GetObjectRetentionInput{Bucket: bucket, Key: new("absent")})), "NoSuchKey"},
			{getErrorCode(s.s3.GetBucketLogging(ctx, &s3.GetBucketLoggingInput{Bucket: bucket}))},
			{getErrorCode(s.s3.GetBucketNotificationConfiguration(ctx, &s3.GetBucketNotificationConfigurationInput{Bucket: bucket}))},
			{getErrorCode(s.s3.ListBucketInventoryConfigurations(ctx, &s3.ListBucketInventoryConfigurationsInput{Bucket: bucket}))},
			{getErrorCode(s.s3.DeleteBucketLifecycle(ctx, &s3.DeleteBucketLifecycleInput{Bucket: bucket}))},
		} {
			if bucket != s.bucket {
				test[1] = "NoSuchBucket"
			}
			s.expectEqual(fmt.Sprint("call ", index, " in bucket ", *bucket), test[0], test[1])
		}
	}
	s.expectEqual("the region", aws.ToString(requireResult(s.s3.HeadBucket(ctx, &s3.HeadBucketInput{Bucket: s.bucket}))(s).BucketRegion), "us-east-1")
	encryption := requireResult(s.s3.GetBucketEncryption(ctx, &s3.GetBucketEncryptionInput{Bucket: s.bucket}))(s).ServerSideEncryptionConfiguration
	input := &s3.PutBucketEncryptionInput{Bucket: s.bucket, ServerSideEncryptionConfiguration: encryption}
	s.expectEqual("the present encryption", getErrorCode(s.s3.PutBucketEncryption(ctx, input)), "")
	encryption.Rules[0].ApplyServerSideEncryptionByDefault.SSEAlgorithm = "aws:kms"
	s.expectEqual("another encryption", getErrorCode(s.s3.PutBucketEncryption(ctx, input)), "NotImplemented")
	s.expectEqual("a new policy", getErrorCode(s.s3.PutBucketPolicy(ctx, &s3.PutBucketPolicyInput{Bucket: s.bucket, Policy: new("{}")})), "NotImplemented")
}

func testPublicURL(s site) {
	s.putObject("photo", "content")
	s.setBucket("--public-read")
	for _, url := range []string{s.getURL("/photo?"), s.Manifest().Gateways[1] + "/v1/buckets/public-url/objects/photo?"} {
		for _, query := range []string{"t=1700000000", "1700000000", "=1", "t=1&t=2", "a=%zz;b", "location=home&version=3&policy", "x-amz-expected-bucket-owner=x"} {
			s.expectEqual(url+query, string(s.sendRequest(http.MethodGet, url+query, "").Body), "content")
		}
	}
	for _, query := range []string{"acl", "tagging&t=1", "attributes", "torrent", "retention"} {
		s.expectEqual(query, s.sendRequest(http.MethodGet, s.getURL("/photo?"+query), "").StatusCode, 403)
	}
	s.RequireStatus(http.StatusBadRequest, http.MethodGet, "/v1/buckets/public-url/objects/photo?version=3", nil)
}
