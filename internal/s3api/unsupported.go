package s3api

import (
	"net/http"
	"slices"
	"strings"
)

func checkVersionID(versionID string) error {
	if versionID != "" && versionID != "null" {
		return newError(codeInvalidArgument, "versionId is %.100q, but buckets have no versions", versionID)
	}
	return nil
}

// unsupportedHeaders lists prefixes of headers that ask for a missing feature, with the values that ask for nothing.
var unsupportedHeaders = []struct {
	prefix        string
	defaultValues []string
}{
	{"X-Amz-Acl", []string{"private", "bucket-owner-full-control"}},
	{"X-Amz-Grant-", nil},
	{"X-Amz-Server-Side-Encryption-", nil},
	{"X-Amz-Server-Side-Encryption", []string{"AES256"}},
	{"X-Amz-Copy-Source-Server-Side-Encryption", nil},
	{"X-Amz-Storage-Class", []string{"STANDARD"}},
	{"X-Amz-Object-Lock-", nil},
	{"X-Amz-Bucket-Object-Lock-Enabled", []string{"false"}},
	{"X-Amz-Tagging", []string{"COPY", "REPLACE"}},
	{"X-Amz-Website-Redirect-Location", nil},
	{"X-Amz-Write-Offset-Bytes", nil},
	{"X-Amz-Rename-Source", nil},
	{"X-Amz-If-Match-", nil},
	{"Content-Range", nil},
}

func checkHeaders(header http.Header) error {
	for name, values := range header {
		for _, entry := range unsupportedHeaders {
			if strings.HasPrefix(name, entry.prefix) && values[0] != "" &&
				!slices.ContainsFunc(entry.defaultValues, func(value string) bool { return strings.EqualFold(value, values[0]) }) {
				return newError(codeNotImplemented, "the header %s with this value is not supported", name)
			}
		}
	}
	return nil
}
