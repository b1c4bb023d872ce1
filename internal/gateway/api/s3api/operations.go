package s3api

import (
	"maps"
	"net/http"
	"net/url"
	"slices"

	"github.com/selwyn-commons/holdfast/internal/gateway/api/httpheader"
)

type level uint8

const (
	levelService level = iota
	levelBucket
	levelObject
)

type operation struct {
	name   string
	level  level
	method string
	// subresource is a query parameter that the request must have, and parameters are the others that it may have.
	subresource string
	parameters  []string
	// isCopy tells whether the request has x-amz-copy-source.
	isCopy bool
	serve  func(*exchange) error
}

var (
	readParameters = slices.AppendSeq([]string{"versionId", "partNumber", httpheader.PlayerParameter, contentTagParameter}, maps.Keys(responseOverrides))
	// unsupportedSubresources select the other operations that S3 has on an object.
	unsupportedSubresources = []string{"attributes", "restore", "select", "torrent"}
)

func (h *Handler) listOperations() []operation {
	const get, head, put, post, remove = http.MethodGet, http.MethodHead, http.MethodPut, http.MethodPost, http.MethodDelete
	version := []string{"versionId"}
	listParameters := func(others ...string) []string { return append(others, "prefix", "delimiter", "encoding-type") }
	return append([]operation{
		{"GetObject", levelObject, get, "", readParameters, false, h.getObject},
		{"HeadObject", levelObject, head, "", readParameters, false, h.getObject},
		{"PutObject", levelObject, put, "", nil, false, h.putObject},
		{"CopyObject", levelObject, put, "", nil, true, h.copyObject},
		{"DeleteObject", levelObject, remove, "", version, false, h.deleteObject},
		{"GetObjectTagging", levelObject, get, "tagging", version, false, h.getObjectTagging},
		{"PutObjectTagging", levelObject, put, "tagging", version, false, h.setObjectTagging},
		{"DeleteObjectTagging", levelObject, remove, "tagging", version, false, h.setObjectTagging},
		{"GetObjectAcl", levelObject, get, "acl", version, false, h.getACL},
		{"PutObjectAcl", levelObject, put, "acl", version, false, h.putACL},
		{"CreateMultipartUpload", levelObject, post, "uploads", nil, false, h.createUpload},
		{"UploadPart", levelObject, put, "uploadId", []string{"partNumber"}, false, h.uploadPart},
		{"UploadPartCopy", levelObject, put, "uploadId", []string{"partNumber"}, true, h.copyPart},
		{"CompleteMultipartUpload", levelObject, post, "uploadId", nil, false, h.completeUpload},
		{"AbortMultipartUpload", levelObject, remove, "uploadId", nil, false, h.abortUpload},
		{"ListParts", levelObject, get, "uploadId", []string{"max-parts", "part-number-marker"}, false, h.listParts},
		{"PostObject", levelBucket, post, "", nil, false, h.postObject},
		{"ListObjects", levelBucket, get, "", listParameters("marker", "max-keys"), false, h.listObjects},
		{"ListObjectsV2", levelBucket, get, "list-type", listParameters("continuation-token", "start-after", "fetch-owner", "max-keys"), false, h.listObjects},
		{"ListMultipartUploads", levelBucket, get, "uploads", listParameters("key-marker", "upload-id-marker", "max-uploads"), false, h.listUploads},
		{"ListObjectVersions", levelBucket, get, "versions", listParameters("key-marker", "version-id-marker", "max-keys"), false, h.listVersions},
		{"DeleteObjects", levelBucket, post, "delete", nil, false, h.deleteObjects},
		{"CreateBucket", levelBucket, put, "", nil, false, h.createBucket},
		{"HeadBucket", levelBucket, head, "", nil, false, h.headBucket},
		{"DeleteBucket", levelBucket, remove, "", nil, false, h.deleteBucket},
		{"GetBucketVersioning", levelBucket, get, "versioning", nil, false, h.getBucketVersioning},
		{"PutBucketVersioning", levelBucket, put, "versioning", nil, false, h.putBucketVersioning},
		{"GetBucketAcl", levelBucket, get, "acl", nil, false, h.getACL},
		{"PutBucketAcl", levelBucket, put, "acl", nil, false, h.putACL},
		{"GetBucketCors", levelBucket, get, "cors", nil, false, h.getBucketCORS},
		{"PutBucketCors", levelBucket, put, "cors", nil, false, h.putBucketCORS},
		{"DeleteBucketCors", levelBucket, remove, "cors", nil, false, h.deleteBucketCORS},
		{"GetBucketTagging", levelBucket, get, "tagging", nil, false, h.getBucketTagging},
		{"PutBucketTagging", levelBucket, put, "tagging", nil, false, h.setBucketTagging},
		{"DeleteBucketTagging", levelBucket, remove, "tagging", nil, false, h.setBucketTagging},
		{"ListBuckets", levelService, get, "", []string{"prefix", "max-buckets", "continuation-token"}, false, h.listBuckets},
	}, h.listDefaultOperations()...)
}

func (h *Handler) findOperation(e *exchange) *operation {
	requestLevel := levelService
	if e.name.Key != "" {
		requestLevel = levelObject
	} else if e.name.Bucket != "" {
		requestLevel = levelBucket
	}
	isCopy := e.request.Header["X-Amz-Copy-Source"] != nil
	for index := range h.operations {
		if candidate := &h.operations[index]; candidate.level == requestLevel && candidate.method == e.request.Method &&
			candidate.isCopy == isCopy && candidate.acceptsQuery(e.query) {
			return candidate
		}
	}
	return nil
}

// IsFileRead reports whether a GET or HEAD request asks for an object, and for none of its subresources. It needs no credentials or catalog.
func (h *Handler) IsFileRead(request *http.Request) bool {
	name, _ := h.splitAddress(request)
	if name.Key == "" || request.URL.RawQuery == "" {
		return name.Key != ""
	}
	for parameter := range request.URL.Query() {
		if h.isObjectSubresource(parameter) {
			return false
		}
	}
	return true
}

func (h *Handler) isObjectSubresource(parameter string) bool {
	return parameter != "" && (slices.Contains(unsupportedSubresources, parameter) ||
		slices.ContainsFunc(h.operations, func(other operation) bool { return other.level == levelObject && other.subresource == parameter }))
}

func (o *operation) acceptsQuery(query url.Values) bool {
	for parameter := range query {
		if parameter == "" || (parameter != o.subresource && !slices.Contains(o.parameters, parameter)) {
			return false
		}
	}
	return o.subresource == "" || query.Has(o.subresource)
}
