//go:build unix

package s3sites

import (
	"bytes"
	"crypto/md5"
	"encoding/xml"
	"fmt"
	"io"
	"maps"
	"mime/multipart"
	"net/http"
	"net/url"
	"strings"
	"time"

	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
)

const formBoundary = "boundary"

// presignForm returns the fields of a form that may upload 2 to 100 bytes under "inbox/", and has extra.
func (s site) presignForm(api *s3.Client, lifetime time.Duration, extra map[string]string) map[string]string {
	s.T.Helper()
	conditions := []any{[]any{"starts-with", "$key", "inbox/"}, []any{"content-length-range", 2, 100}}
	for name, value := range extra {
		conditions = append(conditions, []any{"starts-with", "$" + name, strings.Split(value, "$")[0]})
	}
	fields := requireResult(s3.NewPresignClient(api).PresignPostObject(s.T.Context(), &s3.PutObjectInput{Bucket: s.bucket, Key: new("inbox/${filename}")},
		func(options *s3.PresignPostOptions) { options.Expires, options.Conditions = lifetime, conditions }))(s).Values
	maps.Copy(fields, extra)
	return fields
}

// encodeForm adds one file for each of contents, and then a field that no policy allows.
func (s site) encodeForm(fields map[string]string, contents ...string) string {
	var body bytes.Buffer
	writer := multipart.NewWriter(&body)
	s.Require(writer.SetBoundary(formBoundary))
	for name, value := range fields {
		s.Require(writer.WriteField(name, value))
	}
	for _, content := range contents {
		requireResult(io.WriteString(requireResult(writer.CreateFormFile("file", `C:\photos\é <b>.jpg`))(s), content))(s)
	}
	s.Require(writer.WriteField("submit", "Upload"))
	s.Require(writer.Close())
	return body.String()
}

func (s site) postForm(body string) clustertest.Response {
	s.T.Helper()
	return s.sendRequest(http.MethodPost, s.getURL(""), body, "Content-Type: multipart/form-data; boundary="+formBoundary, "Cache-Control: max-age=0")
}

func testForm(s site) {
	const key = "inbox/é <b>.jpg"
	response := s.postForm(s.encodeForm(s.presignForm(s.s3, time.Hour, map[string]string{
		"Content-Type": "image/jpeg", "x-amz-meta-name": "${filename}", "acl": "private", "tagging": "<Tagging><TagSet><Tag><Key>a</Key><Value>b c</Value></Tag></TagSet></Tagging>",
	}), "content"))
	entityTag, location := fmt.Sprintf(`"%x"`, md5.Sum([]byte("content"))), s.getURL("/inbox/%C3%A9%20%3Cb%3E.jpg")
	s.expectEqual("the answer", fmt.Sprint(response.StatusCode, response.Header["Etag"], response.Header["Location"]), fmt.Sprintf("204 [%s] [%s]", entityTag, location))
	s.expectEqual("the object", s.readObject(key, new(response.Header.Get("X-Amz-Version-Id")))+s.readTags(key, nil), "contenta=b c;")
	stored := requireResult(s.s3.HeadObject(s.T.Context(), &s3.HeadObjectInput{Bucket: s.bucket, Key: new(key)}))(s)
	s.expectEqual("the headers", fmt.Sprint(*stored.ContentType, stored.Metadata, stored.CacheControl), "image/jpegmap[name:é <b>.jpg] <nil>")

	response = s.postForm(s.encodeForm(s.presignForm(s.s3, time.Hour, map[string]string{"success_action_status": "201", "redirect": "javascript://a/%0Aalert(1)"}), "content"))
	var result struct{ Location, Bucket, Key, ETag string }
	s.Require(xml.Unmarshal(response.Body, &result))
	s.expectEqual("the document", []any{response.StatusCode, result}, []any{201, struct{ a, b, c, d string }{location, "form", key, entityTag}})

	response = s.postForm(s.encodeForm(s.presignForm(s.s3, time.Hour, map[string]string{"success_action_redirect": "https://example.org/done?a=b#top"}), "content"))
	s.expectEqual("the redirect", []any{response.StatusCode, response.Header.Get("Location")},
		[]any{303, "https://example.org/done?a=b&" + url.Values{"bucket": {"form"}, "key": {key}, "etag": {entityTag}}.Encode() + "#top"})
}

func testFormRefusals(s site) {
	valid := s.presignForm(s.s3, time.Hour, nil)
	editField := func(name, value string) string {
		fields := maps.Clone(valid)
		fields[name] = value
		return s.encodeForm(fields, "content")
	}
	signFields := func(extra map[string]string) string {
		return s.encodeForm(s.presignForm(s.s3, time.Hour, extra), "content")
	}
	whole := s.encodeForm(valid, "content")
	for name, test := range map[string][2]string{
		"another prefix":      {editField("key", "other"), "AccessDenied"},
		"an unlisted field":   {editField("Content-Type", "text/html"), "AccessDenied"},
		"another bucket":      {editField("bucket", "form"), "InvalidArgument"},
		"no policy":           {editField("policy", ""), "AccessDenied"},
		"another policy":      {editField("policy", s.presignForm(s.s3, 2*time.Hour, nil)["policy"]), "SignatureDoesNotMatch"},
		"long fields":         {editField("x-ignore-text", strings.Repeat("a", 70_000)), "MaxPostPreDataLengthExceededError"},
		"an expired policy":   {s.encodeForm(s.presignForm(s.s3, -time.Minute, nil), "content"), "AccessDenied"},
		"a read-only signer":  {s.encodeForm(s.presignForm(s.createClient("--read-only"), time.Hour, nil), "content"), "AccessDenied"},
		"a limited signer":    {s.encodeForm(s.presignForm(s.createClient("--bucket", "other"), time.Hour, nil), "content"), "AccessDenied"},
		"a false ACL":         {signFields(map[string]string{"acl": "public-read"}), "NotImplemented"},
		"a wrong checksum":    {signFields(map[string]string{"x-amz-checksum-crc32": "AAAAAA=="}), "BadDigest"},
		"a header with a CR":  {signFields(map[string]string{"Content-Type": "image/png\r\nSet-Cookie: a=b"}), "InvalidArgument"},
		"a small file":        {s.encodeForm(valid, "a"), "EntityTooSmall"},
		"a large file":        {s.encodeForm(valid, strings.Repeat("a", 101)), "EntityTooLarge"},
		"two files":           {s.encodeForm(valid, "first", "second"), "InvalidArgument"},
		"no file":             {s.encodeForm(valid), "InvalidArgument"},
		"an end in the file":  {whole[:strings.Index(whole, "\ncontent")+5], "IncompleteBody"},
		"no closing boundary": {strings.TrimSuffix(whole, "--"+formBoundary+"--\r\n"), "IncompleteBody"},
	} {
		var result struct{ Code string }
		response := s.postForm(test[0])
		if err := xml.Unmarshal(response.Body, &result); err != nil || result.Code != test[1] {
			s.T.Errorf("a form with %s has status %d and the body %s; expected %s", name, response.StatusCode, response.Body, test[1])
		}
	}
	elsewhere := s
	elsewhere.bucket = new("form")
	s.expectEqual("the form at another bucket", elsewhere.postForm(whole).StatusCode, 403)
	versions, _ := s.listVersions(s3.ListObjectVersionsInput{})
	s.expectEqual("the stored versions", versions, "[]")
	s.expectEqual("the valid form", s.postForm(whole).StatusCode, 204)
}

// The SDK for JavaScript puts the checksum of an empty body into a URL that it presigns without a body.
func testPresignedPut(s site) {
	for checksum, status := range map[string]int{"AAAAAA==": 200, "/sUwqQ==": 200, "AAAAAQ==": 400} {
		query := url.Values{"x-amz-checksum-crc32": {checksum}, "x-amz-sdk-checksum-algorithm": {"CRC32"}, "X-Amz-Expires": {"900"}}
		request := requireResult(http.NewRequestWithContext(s.T.Context(), http.MethodPut, s.getURL("/photo?"+query.Encode()), nil))(s)
		keys := requireResult(s.s3.Options().Credentials.Retrieve(s.T.Context()))(s)
		link, _, err := v4.NewSigner().PresignHTTP(s.T.Context(), keys, request, "UNSIGNED-PAYLOAD", "s3", clustertest.S3Region, time.Now())
		s.Require(err)
		s.expectEqual("a put to "+link, s.sendRequest(http.MethodPut, link, "content").StatusCode, status)
	}
}
