//go:build unix

package s3sites

import (
	"fmt"
	"net/http"
	"slices"
	"sync"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
)

func (s site) deleteVersion(key string, versionID *string) *s3.DeleteObjectOutput {
	s.T.Helper()
	return requireResult(s.s3.DeleteObject(s.T.Context(), &s3.DeleteObjectInput{Bucket: s.bucket, Key: &key, VersionId: versionID}))(s)
}

// describeHead returns the status and the version headers of a signed HEAD.
func (s site) describeHead(path string, headers ...string) string {
	s.T.Helper()
	request := requireResult(http.NewRequestWithContext(s.T.Context(), http.MethodHead, s.getURL(path), nil))(s)
	s.SignS3Request(request)
	for name := range request.Header {
		headers = append(headers, name+": "+request.Header.Get(name))
	}
	response := s.sendRequest(http.MethodHead, s.getURL(path), "", headers...)
	return fmt.Sprint(response.StatusCode, " ", response.Header.Get("X-Amz-Version-Id"), " ", response.Header.Get("X-Amz-Delete-Marker"))
}

func testVersions(s site) {
	ctx, key := s.T.Context(), "photo"
	s.expectEqual("the status", requireResult(s.s3.GetBucketVersioning(ctx, &s3.GetBucketVersioningInput{Bucket: s.bucket}))(s).Status, "Enabled")
	for status, code := range map[types.BucketVersioningStatus]string{"Enabled": "", "Suspended": "NotImplemented", "On": "MalformedXML"} {
		input := &s3.PutBucketVersioningInput{Bucket: s.bucket, VersioningConfiguration: &types.VersioningConfiguration{Status: status}}
		s.expectEqual(string(status), getErrorCode(s.s3.PutBucketVersioning(ctx, input)), code)
	}
	first, second := s.putObject(key, "first"), s.putObject(key, "second")
	s.expectEqual("the reads", []string{s.readObject(key, first), s.readObject(key, second), s.readObject(key, new("null")), s.readObject(key, new("x"))},
		"[first second NoSuchVersion InvalidArgument]")
	secondDate := requireResult(s.s3.HeadObject(ctx, &s3.HeadObjectInput{Bucket: s.bucket, Key: &key}))(s).LastModified
	marker := s.deleteVersion(key, nil).VersionId
	s.expectEqual("HEAD of the deleted key", s.describeHead("/photo"), "404 "+*marker+" true")
	s.expectEqual("HEAD of the marker", s.describeHead("/photo?versionId="+*marker), "405 "+*marker+" true")
	s.expectEqual("HEAD of a version", s.describeHead("/photo?versionId="+*first), "200 "+*first+" ")
	copyVersion := func(versionID *string) (*s3.CopyObjectOutput, error) {
		return s.s3.CopyObject(ctx, &s3.CopyObjectInput{Bucket: s.bucket, Key: &key, CopySource: new(*s.bucket + "/photo?versionId=" + *versionID)})
	}
	s.expectEqual("the copy of a marker", getErrorCode(copyVersion(marker)), "InvalidRequest")
	copied := requireResult(copyVersion(first))(s)
	s.expectEqual("the copy's source and content", *copied.CopySourceVersionId+s.readObject(key, nil), *first+"first")

	s.deleteVersion(key, copied.VersionId)
	s.expectEqual("the key under its marker", s.readObject(key, nil), "NoSuchKey")
	s.expectEqual("the removal of a marker", aws.ToBool(s.deleteVersion(key, marker).DeleteMarker), true)
	s.expectEqual("the key without its marker", s.readObject(key, nil)+" "+s.describeHead("/photo"), "second 200 "+*second+" ")

	upload := requireResult(s.s3.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: s.bucket, Key: &key}))(s)
	part := requireResult(s.s3.UploadPartCopy(ctx, &s3.UploadPartCopyInput{
		Bucket: s.bucket, Key: &key, UploadId: upload.UploadId, PartNumber: new(int32(1)), CopySource: new(*s.bucket + "/photo?versionId=" + *first),
	}))(s)
	completed := requireResult(s.s3.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{
		Bucket: s.bucket, Key: &key, UploadId: upload.UploadId,
		MultipartUpload: &types.CompletedMultipartUpload{Parts: []types.CompletedPart{{PartNumber: new(int32(1)), ETag: part.CopyPartResult.ETag}}},
	}))(s)
	s.expectEqual("the part's copy", s.readObject(key, completed.VersionId), "first")
	s.deleteVersion(key, completed.VersionId)

	s.deleteVersion(key, second)
	s.expectEqual("the reads after a purge", s.readObject(key, nil)+" "+s.readObject(key, second), "first NoSuchVersion")
	s.expectEqual("the revalidation of the purged version", s.describeHead("/photo", "If-Modified-Since: "+secondDate.Format(http.TimeFormat)), "200 "+*first+" ")
	s.deleteVersion(key, second)
	s.expectEqual("the key after a repeated purge", s.readObject(key, nil), "first")

	s.RequireOperatorCommand(cliutil.ExitSuccess, nil, "settings", "retention", "--bucket", *s.bucket, "0s")
	s.WaitUntil(func() error {
		output, err := s.s3.GetBucketVersioning(ctx, &s3.GetBucketVersioningInput{Bucket: s.bucket})
		if err == nil && output.Status != "" {
			err = fmt.Errorf("the status without retention is %s; expected none", output.Status)
		}
		return err
	})
	enabling := &s3.PutBucketVersioningInput{Bucket: s.bucket, VersioningConfiguration: &types.VersioningConfiguration{Status: "Enabled"}}
	s.expectEqual("versioning without retention", getErrorCode(s.s3.PutBucketVersioning(ctx, enabling)), "NotImplemented")
	s.expectEqual("a delete without retention", s.deleteVersion(key, nil).DeleteMarker, nil)
}

// A program that uploads and then purges the previous version must keep its object, even if the content is equal.
func testEqualVersions(s site) {
	s.putObject("photo", "original")
	previous := s.putObject("photo", "equal")
	s.putObject("photo", "equal")
	s.putObject("photo", "equal")
	s.RequireCommand(cliutil.ExitSuccess, "undelete", *s.bucket+"/photo")
	s.expectEqual("the undeleted object", s.readObject("photo", nil), "original")
	s.expectEqual("the first of the equal versions", s.readObject("photo", previous), "equal")

	previous = s.putObject("letter", "equal")
	s.putObject("letter", "equal")
	s.deleteVersion("letter", previous)
	s.expectEqual("the object", s.readObject("letter", nil), "equal")
}

// listVersions returns the entries of all pages in sorted order.
func (s site) listVersions(input s3.ListObjectVersionsInput) (entries []string, identifiers []types.ObjectIdentifier) {
	s.T.Helper()
	addEntry := func(kind string, key, versionID *string, isLatest *bool) {
		entries = append(entries, fmt.Sprint(*key, " ", *versionID, " ", kind, " ", *isLatest))
		identifiers = append(identifiers, types.ObjectIdentifier{Key: key, VersionId: versionID})
	}
	input.Bucket = s.bucket
	for pages := s3.NewListObjectVersionsPaginator(s.s3, &input); pages.HasMorePages(); {
		page := requireResult(pages.NextPage(s.T.Context()))(s)
		if count := len(page.Versions) + len(page.DeleteMarkers) + len(page.CommonPrefixes); count > int(*page.MaxKeys) || *page.IsTruncated && count < int(*page.MaxKeys) {
			s.T.Errorf("a page has %d entries; expected %d", count, *page.MaxKeys)
		}
		for _, version := range page.Versions {
			addEntry("version", version.Key, version.VersionId, version.IsLatest)
		}
		for _, marker := range page.DeleteMarkers {
			addEntry("marker", marker.Key, marker.VersionId, marker.IsLatest)
		}
		for _, prefix := range page.CommonPrefixes {
			entries = append(entries, *prefix.Prefix)
		}
	}
	slices.Sort(entries)
	return entries, identifiers
}

func testVersionListing(s site) {
	var expected []string
	// "p" is a put, "d" a delete, and "x" a put whose version is purged at the end.
	for _, history := range [][2]string{{"a", "pdpp"}, {"a/b", "pd"}, {"a/c", "p"}, {"b", "pdxdxd"}, {"c", "p"}} {
		key, purged := history[0], []*string{}
		for index, step := range history[1] {
			isLatest := index == len(history[1])-1
			switch step {
			case 'p':
				expected = append(expected, fmt.Sprint(key, " ", *s.putObject(key, key), " version ", isLatest))
			case 'd':
				expected = append(expected, fmt.Sprint(key, " ", *s.deleteVersion(key, nil).VersionId, " marker ", isLatest))
			default:
				purged = append(purged, s.putObject(key, key))
			}
		}
		for _, versionID := range purged {
			s.deleteVersion(key, versionID)
		}
	}
	for _, pageSize := range []int32{1, 2, 3, 5, 1000} {
		all, _ := s.listVersions(s3.ListObjectVersionsInput{MaxKeys: &pageSize})
		nested, _ := s.listVersions(s3.ListObjectVersionsInput{MaxKeys: &pageSize, Prefix: new("a/")})
		top, _ := s.listVersions(s3.ListObjectVersionsInput{MaxKeys: &pageSize, Delimiter: new("/")})
		s.expectEqual(fmt.Sprint("the listing in pages of ", pageSize), [][]string{all, nested, top},
			[][]string{expected, expected[4:7], slices.Concat(expected[:4], []string{"a/"}, expected[7:])})
	}
	// Tools empty a versioned bucket like this.
	_, identifiers := s.listVersions(s3.ListObjectVersionsInput{})
	output := requireResult(s.s3.DeleteObjects(s.T.Context(), &s3.DeleteObjectsInput{Bucket: s.bucket, Delete: &types.Delete{Objects: identifiers}}))(s)
	remaining, _ := s.listVersions(s3.ListObjectVersionsInput{})
	s.expectEqual("the counts of deleted and remaining entries", []int{len(output.Deleted), len(remaining)}, []int{len(expected), 0})
	requireResult(s.s3.DeleteBucket(s.T.Context(), &s3.DeleteBucketInput{Bucket: s.bucket}))(s)
}

func testVersionPermissions(s site) {
	ctx, key, writer := s.T.Context(), new("photo"), s.createClient()
	first, marker, second := s.putObject(*key, "first"), s.deleteVersion(*key, nil).VersionId, s.putObject(*key, "second")
	before, identifiers := s.listVersions(s3.ListObjectVersionsInput{})
	identifiers = slices.DeleteFunc(identifiers, func(identifier types.ObjectIdentifier) bool { return *identifier.VersionId == *second })
	for _, versionID := range []*string{first, marker} {
		s.expectEqual("a purge without the permission", getErrorCode(writer.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: s.bucket, Key: key, VersionId: versionID})), "AccessDenied")
	}
	output := requireResult(writer.DeleteObjects(ctx, &s3.DeleteObjectsInput{Bucket: s.bucket, Delete: &types.Delete{Objects: identifiers}}))(s)
	after, _ := s.listVersions(s3.ListObjectVersionsInput{})
	s.expectEqual("the refusals and the listing", fmt.Sprint(len(output.Errors), after), fmt.Sprint(2, before))

	stranger := s.createClient("--bucket", "other")
	requireResult(stranger.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: new("other")}))(s)
	copyInput := &s3.CopyObjectInput{Bucket: new("other"), Key: key, CopySource: new(*s.bucket + "/photo?versionId=" + *first)}
	s.expectEqual("a copy from another bucket", getErrorCode(stranger.CopyObject(ctx, copyInput)), "AccessDenied")

	s.setBucket("--public-read")
	for path, status := range map[string]int{"/photo": 200, "/photo?versionId=" + *first: 403, "/photo?versionId=" + *second: 403, "?versions": 403} {
		response := s.sendRequest(http.MethodGet, s.getURL(path), "")
		s.expectEqual("anonymous "+path, fmt.Sprint(response.StatusCode, response.Header["X-Amz-Version-Id"]), fmt.Sprint(status, []string{}))
	}
}

func testDeleteOfCurrentVersion(s site) {
	ctx, key, writer := s.T.Context(), new("photo"), s.createClient()
	first, second := s.putObject(*key, "first"), s.putObject(*key, "second")
	input := &s3.DeleteObjectInput{Bucket: s.bucket, Key: key, VersionId: second}
	for _, flag := range []string{"--read-only", "--append-only", "--write-only"} {
		s.expectEqual("a delete with "+flag, getErrorCode(s.createClient(flag).DeleteObject(ctx, input)), "AccessDenied")
	}
	deleted := requireResult(writer.DeleteObject(ctx, input))(s)
	s.expectEqual("the delete marker", deleted.DeleteMarker != nil && *deleted.VersionId != *second, true)
	s.expectEqual("a purge of the retained version", getErrorCode(writer.DeleteObject(ctx, input)), "AccessDenied")
	s.expectEqual("the object and its versions", []string{s.readObject(*key, nil), s.readObject(*key, first), s.readObject(*key, second)},
		[]string{"NoSuchKey", "first", "second"})

	third := s.putObject(*key, "third")
	identifiers := []types.ObjectIdentifier{{Key: key, VersionId: second}, {Key: key, VersionId: third}, {Key: key, VersionId: first}}
	output := requireResult(writer.DeleteObjects(ctx, &s3.DeleteObjectsInput{Bucket: s.bucket, Delete: &types.Delete{Objects: identifiers}}))(s)
	s.expectEqual("the deleted and refused counts", []int{len(output.Deleted), len(output.Errors)}, []int{1, 2})
	s.expectEqual("the object and its version", []string{s.readObject(*key, nil), s.readObject(*key, third)}, []string{"NoSuchKey", "third"})

	// A delete of the earlier version never takes the object that replaces it.
	for round := range 20 {
		input.VersionId = s.putObject(*key, fmt.Sprint("earlier ", round))
		var deleting sync.WaitGroup
		deleting.Go(func() { _, _ = writer.DeleteObject(ctx, input) })
		s.putObject(*key, fmt.Sprint("later ", round))
		deleting.Wait()
		s.expectEqual("the object after a concurrent delete", s.readObject(*key, nil), fmt.Sprint("later ", round))
	}
}
