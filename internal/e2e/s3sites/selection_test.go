//go:build unix

package s3sites

import (
	"net/http"
	"strings"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
)

// testVersionSelection sends the version IDs and entity tags that name nothing, as a script with an unset variable does.
func testVersionSelection(s site) {
	ctx, key := s.T.Context(), "photo"
	s.putObject(key, "current")
	deleteListed := func(entry types.ObjectIdentifier) (code string) {
		entry.Key = &key
		input := &s3.DeleteObjectsInput{Bucket: s.bucket, Delete: &types.Delete{Objects: []types.ObjectIdentifier{entry}}}
		for _, failure := range requireResult(s.s3.DeleteObjects(ctx, input))(s).Errors {
			code += *failure.Code
		}
		return code
	}
	for versionID, expected := range map[string][]string{
		"":     {"InvalidArgument", "InvalidArgument", "InvalidArgument", "InvalidArgument"},
		"null": {"NoSuchVersion", "NoSuchVersion", "", ""},
	} {
		s.expectEqual("the results for the version "+versionID, []string{
			s.readObject(key, &versionID),
			getErrorCode(s.s3.CopyObject(ctx, &s3.CopyObjectInput{Bucket: s.bucket, Key: new("copy"), CopySource: new(*s.bucket + "/photo?versionId=" + versionID)})),
			getErrorCode(s.s3.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: s.bucket, Key: &key, VersionId: &versionID})),
			deleteListed(types.ObjectIdentifier{VersionId: &versionID}),
		}, expected)
	}
	s.expectEqual("the result for an empty ETag", deleteListed(types.ObjectIdentifier{ETag: new("")}), "PreconditionFailed")
	s.expectEqual("the object", s.readObject(key, nil), "current")

	s.RequireOperatorCommand(cliutil.ExitSuccess, nil, "settings", "retention", "--bucket", *s.bucket, "0s")
	s.WaitUntil(func() error {
		_, err := s.s3.HeadObject(ctx, &s3.HeadObjectInput{Bucket: s.bucket, Key: &key, VersionId: new("null")})
		return err
	})
	requireResult(s.s3.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: s.bucket, Key: &key, VersionId: new("null")}))(s)
	s.expectEqual("the object of a bucket without versioning", s.readObject(key, nil), "NoSuchKey")
}

func testURLEncoding(s site) {
	ctx := s.T.Context()
	s.putObject("summer 1998", "space")
	s.putObject("summer+1998", "plus")
	for source, expected := range map[string]string{"summer+1998": "space", "summer%201998": "space", "summer%2B1998": "plus"} {
		requireResult(s.s3.CopyObject(ctx, &s3.CopyObjectInput{Bucket: s.bucket, Key: new("copy"), CopySource: new(*s.bucket + "/" + source)}))(s)
		s.expectEqual("the copy of "+source, s.readObject("copy", nil), expected)
	}
	const disposition = `attachment; filename="harbour.jpg"`
	input := &s3.GetObjectInput{Bucket: s.bucket, Key: new("copy"), ResponseContentDisposition: new(disposition)}
	link := requireResult(s3.NewPresignClient(s.s3).PresignGetObject(ctx, input))(s).URL
	response := s.sendRequest(http.MethodGet, strings.ReplaceAll(link, "%3B", ";"), "")
	s.expectEqual("the response to a literal semicolon", []any{response.StatusCode, response.Header.Get("Content-Disposition")}, []any{http.StatusOK, disposition})
}
