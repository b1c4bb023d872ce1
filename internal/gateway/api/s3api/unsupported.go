package s3api

import (
	"net/http"
	"slices"
	"strings"

	"github.com/selwyn-commons/holdfast/internal/gateway/api/httpheader"
)

const encryptionHeader = "X-Amz-Server-Side-Encryption"

var (
	// trailerOperations may declare a checksum of their body in a trailer.
	trailerOperations = []string{
		"PutObject", "UploadPart", "DeleteObjects", "CreateBucket", "PutObjectTagging", "PutObjectAcl",
		"PutBucketAcl", "PutBucketCors", "PutBucketEncryption", "PutBucketTagging", "PutBucketVersioning",
	}
	bodyOperations        = append([]string{"PostObject", "CompleteMultipartUpload"}, trailerOperations...)
	conditionalOperations = []string{"GetObject", "HeadObject", "PutObject", "PostObject", "CopyObject", "DeleteObject", "CompleteMultipartUpload"}
	readOperations        = []string{"GetObject", "HeadObject"}
	noOperations          = []string{}
)

// headerRules lists the headers that can change the meaning of a request. The first matching prefix applies.
var headerRules = []struct {
	prefix string
	// operations honour the header; nil means all. values are the supported ones; nil means any.
	operations, values []string
	// isIgnoredInReads is set if a read that ignores the header still gives a right answer.
	isIgnoredInReads bool
}{
	{prefix: "X-Amz-Date"},
	{prefix: "X-Amz-Content-Sha256"},
	{prefix: "X-Amz-Algorithm"},
	{prefix: "X-Amz-Credential"},
	{prefix: "X-Amz-Expires"},
	{prefix: "X-Amz-Signature"},
	{prefix: "X-Amz-Signedheaders"},
	{prefix: "X-Amz-Meta-"},
	{prefix: "X-Amz-Metadata-Directive"},
	{prefix: "X-Amz-Tagging-Directive"},
	{prefix: taggingHeader, operations: []string{"PutObject", "PostObject", "CopyObject", "CreateMultipartUpload"}, isIgnoredInReads: true},
	{prefix: "X-Amz-Object-Annotation-Directive"},
	{prefix: "X-Amz-Decoded-Content-Length"},
	{prefix: "X-Amz-Sdk-"},
	{prefix: "X-Amz-Checksum-Algorithm"},
	{prefix: "X-Amz-Checksum-Mode"},
	{prefix: "X-Amz-Checksum-Type", values: []string{"COMPOSITE", "FULL_OBJECT"}},
	{prefix: checksumPrefix, operations: bodyOperations, isIgnoredInReads: true},
	{prefix: "X-Amz-Trailer", operations: trailerOperations},
	{prefix: "X-Amz-Mp-Object-Size", operations: []string{"CompleteMultipartUpload"}},
	{prefix: "X-Amz-Copy-Source-Range", operations: []string{"UploadPartCopy"}},
	{prefix: "X-Amz-Copy-Source-If-", operations: []string{"CopyObject", "UploadPartCopy"}},
	{prefix: "X-Amz-Copy-Source-", operations: noOperations},
	{prefix: "X-Amz-Copy-Source"},
	{prefix: "X-Holdfast-Sha256", operations: []string{"PutObject", "PostObject", "UploadPart", "CopyObject", "CreateMultipartUpload"}, isIgnoredInReads: true},
	{prefix: "X-Holdfast-", operations: noOperations, isIgnoredInReads: true},
	{prefix: "If-Match", operations: conditionalOperations},
	{prefix: "If-None-Match", operations: conditionalOperations, isIgnoredInReads: true},
	{prefix: "If-", operations: readOperations, isIgnoredInReads: true},
	{prefix: "Range", operations: readOperations, isIgnoredInReads: true},
	{prefix: "Content-Range", operations: noOperations},

	// These values ask for what the archive does anyway. checkACL compares an ACL with its bucket.
	{prefix: aclHeader, values: []string{aclPrivate, aclPublicRead, "bucket-owner-full-control", "bucket-owner-read"}},
	{prefix: encryptionHeader + "-", operations: noOperations},
	{prefix: encryptionHeader, values: aes256Value},
	{prefix: "X-Amz-Storage-Class", values: []string{"STANDARD"}},
	{prefix: "X-Amz-Bucket-Object-Lock-Enabled", values: []string{"false"}},

	// These have no effect with one owner, no billing and no locks, or only describe the client.
	{prefix: "X-Amz-Object-Ownership", values: []string{"BucketOwnerEnforced", "BucketOwnerPreferred", "ObjectWriter"}},
	{prefix: "X-Amz-Request-Payer"},
	{prefix: "X-Amz-Bypass-Governance-Retention"},
	{prefix: "X-Amz-Security-Token"},
	{prefix: "X-Amz-User-Agent"},
	{prefix: "X-Amz-Api-Version"},
	{prefix: "X-Amz-Cf-Id"},

	{prefix: "X-Amz-", operations: noOperations, isIgnoredInReads: true},
}

// checkHeaders refuses each header that the operation would otherwise ignore although it changes the request's meaning.
func checkHeaders(header http.Header, operationName string, isRead bool) error {
	for name, values := range header {
		for _, value := range values {
			switch {
			case value != values[0] && hasAmazonPrefix(name) && !strings.HasPrefix(name, "X-Amz-Meta-"):
				return newError(codeInvalidArgument, "the header %.100s has %d values; expected one", name, len(values))
			case name == "X-Amz-Expected-Bucket-Owner" || name == "X-Amz-Source-Expected-Bucket-Owner":
				if value != archiveOwner.ID {
					return newError(codeAccessDenied, "%s is %.100q, but the bucket's owner is %q", name, value, archiveOwner.ID)
				}
			case value != "" && !supportsHeader(name, value, operationName, isRead):
				return newError(codeNotImplemented, "%s does not support the header %.100s with this value", operationName, name)
			}
		}
	}
	// A part has no stored headers, so its coding would be lost.
	if operationName == "UploadPart" && slices.ContainsFunc(httpheader.ListContentCodings(header), func(coding string) bool { return coding != "aws-chunked" }) {
		return newError(codeNotImplemented, "UploadPart does not support Content-Encoding; set it in CreateMultipartUpload")
	}
	return nil
}

func supportsHeader(name, value, operationName string, isRead bool) bool {
	for index := range headerRules {
		if rule := &headerRules[index]; name[0] == rule.prefix[0] && strings.HasPrefix(name, rule.prefix) {
			return (isRead && rule.isIgnoredInReads) || ((rule.operations == nil || slices.Contains(rule.operations, operationName)) &&
				(rule.values == nil || slices.ContainsFunc(rule.values, func(supported string) bool { return strings.EqualFold(supported, value) })))
		}
	}
	return true
}

// checkUnusedBody requires that a change that takes no body has none, and declares no digest of one.
func (e *exchange) checkUnusedBody(operationName string) error {
	body, err := e.readSmallBody(false)
	if err == nil && len(body) > 0 {
		err = newError(codeInvalidRequest, "the body has %d bytes; %s expects none", len(body), operationName)
	}
	return err
}
