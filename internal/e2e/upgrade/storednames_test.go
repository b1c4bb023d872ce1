//go:build unix

package upgrade

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
)

// The stored clusters of catalog version 5 and later have this bucket too, with every kind of record that refers to a file.
const (
	recordsBucket     = "records"
	recordsQuotaBytes = 10_000
	unfinishedKey     = "unfinished.bin"
)

var (
	storedOverwritten = makeStoredFile("overwritten", 101)
	storedCurrent     = makeStoredFile("current", 102)
	storedRetained    = makeStoredFile("retained", 103)
	storedMoved       = makeStoredFile("moved", 104)
	storedUndeleted   = makeStoredFile("undeleted", 105)
	storedPrivate     = makeStoredFile("private", 106)
	storedPart        = makeStoredFile("part", 107)
	storedTakenDown   = makeStoredFile("taken down", 108)
	storedPurged      = makeStoredFile("purged", 109)
	// storedShared is stored by hash, and has two names and a retained version.
	storedShared = makeStoredFile("shared", 110)
)

func makeRecordName(key string) client.Name { return client.Name{Bucket: recordsBucket, Key: key} }

func (c testCluster) writeStoredNames() {
	t, ctx := c.T, c.T.Context()
	c.Require(c.API.CreateBucket(ctx, recordsBucket))
	mustSucceed(c.runOldCommand("settings", "quota", "--bucket", recordsBucket, fmt.Sprint(recordsQuotaBytes)))(t)
	c.Upload(storedShared.Content)
	c.putObject(makeRecordName("overwritten"), storedOverwritten.Content)
	for key, file := range map[string]clustertest.File{
		"overwritten": storedCurrent, "retained": storedRetained, "source": storedMoved, "undeleted": storedUndeleted,
		"drafts/private": storedPrivate, "taken-down": storedTakenDown, "purged": storedPurged,
		"shared-1": storedShared, "shared-2": storedShared, "shared-3": storedShared,
	} {
		c.putObject(makeRecordName(key), file.Content)
	}
	for _, key := range []string{"retained", "undeleted", "shared-3"} {
		c.Require(c.API.DeleteObject(ctx, makeRecordName(key)))
	}
	mustSucceed(c.API.Undelete(ctx, makeRecordName("undeleted"), client.UndeleteOptions{}))(t)
	source := mustSucceed(c.API.StatObject(ctx, makeRecordName("source")))(t)
	mustSucceed(c.API.MoveObject(ctx, source, makeRecordName("moved"), client.CopyOptions{}))(t)
	c.Require(c.API.PurgeObject(ctx, makeRecordName("purged")))
	mustSucceed(c.API.TakeDown(ctx, storedTakenDown.Hash, "a request of the donor"))(t)
	c.WaitForDiskCopies(storedTakenDown, 0)
	mustSucceed(c.API.SetPrivatePrefixes(ctx, recordsBucket, []string{"drafts/"}))(t)

	endpoint, bucket := c.NewS3Client(0), new(recordsBucket)
	mustSucceed(endpoint.PutObjectTagging(ctx, &s3.PutObjectTaggingInput{
		Bucket: bucket, Key: new("moved"), Tagging: &types.Tagging{TagSet: []types.Tag{{Key: new("year"), Value: new("1998")}}},
	}))(t)
	upload := mustSucceed(endpoint.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: bucket, Key: new(unfinishedKey)}))(t)
	mustSucceed(endpoint.UploadPart(ctx, &s3.UploadPartInput{
		Bucket: bucket, Key: upload.Key, UploadId: upload.UploadId, PartNumber: new(int32(1)), Body: bytes.NewReader(storedPart.Content),
	}))(t)
}

// requireStoredNames checks each record of writeStoredNames, and that it still decides on the removal of its file.
func (c testCluster) requireStoredNames(hasLoss bool) {
	c.T.Helper()
	t, ctx := c.T, c.T.Context()
	for key, content := range map[string][]byte{
		"overwritten": storedCurrent.Content, "moved": storedMoved.Content, "undeleted": storedUndeleted.Content,
		"drafts/private": storedPrivate.Content, "shared-1": storedShared.Content, "shared-2": storedShared.Content,
		"retained": nil, "source": nil, "taken-down": nil, "purged": nil, "shared-3": nil,
	} {
		c.requireContent(getObjectPath(makeRecordName(key)), content)
	}
	c.requireFiles(storedOverwritten, storedRetained)
	var versions []string
	for version, err := range c.API.ListVersions(ctx, recordsBucket, client.VersionListOptions{}) {
		c.Require(err)
		versions = append(versions, version.Key+" "+version.SHA256)
	}
	expected := []string{"overwritten " + storedOverwritten.Hash, "retained " + storedRetained.Hash, "shared-3 " + storedShared.Hash}
	if !slices.Equal(versions, expected) {
		t.Fatalf("the retained versions are %q; expected %q", versions, expected)
	}
	tags := mustSucceed(c.NewS3Client(0).GetObjectTagging(ctx, &s3.GetObjectTaggingInput{Bucket: new(recordsBucket), Key: new("moved")}))(t)
	if len(tags.TagSet) != 1 || *tags.TagSet[0].Value != "1998" {
		t.Errorf("the moved object has the tags %+v; expected year=1998", tags.TagSet)
	}
	c.requireStoredLimits()
	c.requireStoredRemovals(hasLoss)
}

// requireStoredLimits checks the quota, the takedown and the private prefix.
func (c testCluster) requireStoredLimits() {
	c.T.Helper()
	t, ctx := c.T, c.T.Context()
	tooLarge := clustertest.MakeContent(recordsQuotaBytes - 500)
	c.RequireStatus(http.StatusForbidden, http.MethodPut, getObjectPath(makeRecordName("too-large")), tooLarge)
	if _, err := c.API.PutBytes(ctx, storedTakenDown.Content); !errors.Is(err, client.ErrTakenDown) {
		t.Errorf("an upload of content that was taken down returned %v; expected %v", err, client.ErrTakenDown)
	}
	mustSucceed(c.API.SetBucketSettings(ctx, recordsBucket, client.BucketSettings{PublicRead: true}))(t)
	c.RequireStatus(http.StatusOK, http.MethodGet, getObjectPath(makeRecordName("moved")), nil, "Authorization", "")
	c.RequireStatus(http.StatusUnauthorized, http.MethodGet, getObjectPath(makeRecordName("drafts/private")), nil, "Authorization", "")
}

// requireStoredRemovals checks that a file lasts exactly as long as something refers to it. An accepted loss pins
// the files that precede it.
func (c testCluster) requireStoredRemovals(hasLoss bool) {
	c.T.Helper()
	ctx := c.T.Context()
	c.requireContent("/v1/files/"+storedPurged.Hash, nil)
	c.RequireStatus(http.StatusConflict, http.MethodDelete, "/v1/files/"+storedMoved.Hash, nil)
	for _, key := range []string{"shared-1", "shared-2", "shared-3", "moved"} {
		c.Require(c.API.PurgeObject(ctx, makeRecordName(key)))
	}
	if hasLoss {
		c.requireFiles(storedMoved)
	} else {
		c.requireContent("/v1/files/"+storedMoved.Hash, nil)
	}
	c.requireFiles(storedShared)
	mustSucceed(c.API.Undelete(ctx, makeRecordName("retained"), client.UndeleteOptions{}))(c.T)
	c.requireContent(getObjectPath(makeRecordName("retained")), storedRetained.Content)
}
