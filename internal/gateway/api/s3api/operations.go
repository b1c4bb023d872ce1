package s3api

import (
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

func (h *Handler) listOperations() []operation {
	const get, head, put, post, remove = http.MethodGet, http.MethodHead, http.MethodPut, http.MethodPost, http.MethodDelete
	readParameters := []string{"versionId", "partNumber", httpheader.PlayerParameter}
	for parameter := range responseOverrides {
		readParameters = append(readParameters, parameter)
	}
	listParameters := func(others ...string) []string { return append(others, "prefix", "delimiter", "encoding-type") }
	return []operation{
		{"GetObject", levelObject, get, "", readParameters, false, h.getObject},
		{"HeadObject", levelObject, head, "", readParameters, false, h.getObject},
		{"PutObject", levelObject, put, "", nil, false, h.putObject},
		{"CopyObject", levelObject, put, "", nil, true, h.copyObject},
		{"DeleteObject", levelObject, remove, "", []string{"versionId"}, false, h.deleteObject},
		{"GetObjectTagging", levelObject, get, "tagging", []string{"versionId"}, false, h.getObjectTagging},
		{"CreateMultipartUpload", levelObject, post, "uploads", nil, false, h.createUpload},
		{"UploadPart", levelObject, put, "uploadId", []string{"partNumber"}, false, h.uploadPart},
		{"UploadPartCopy", levelObject, put, "uploadId", []string{"partNumber"}, true, h.copyPart},
		{"CompleteMultipartUpload", levelObject, post, "uploadId", nil, false, h.completeUpload},
		{"AbortMultipartUpload", levelObject, remove, "uploadId", nil, false, h.abortUpload},
		{"ListParts", levelObject, get, "uploadId", []string{"max-parts", "part-number-marker"}, false, h.listParts},
		{"OptionsObject", levelObject, http.MethodOptions, "", readParameters, false, servePreflight},
		{"ListObjects", levelBucket, get, "", listParameters("marker", "max-keys"), false, h.listObjects},
		{"ListObjectsV2", levelBucket, get, "list-type", listParameters("continuation-token", "start-after", "fetch-owner", "max-keys"), false, h.listObjects},
		{"ListMultipartUploads", levelBucket, get, "uploads", listParameters("key-marker", "upload-id-marker", "max-uploads"), false, h.listUploads},
		{"DeleteObjects", levelBucket, post, "delete", nil, false, h.deleteObjects},
		{"CreateBucket", levelBucket, put, "", nil, false, h.createBucket},
		{"HeadBucket", levelBucket, head, "", nil, false, h.headBucket},
		{"DeleteBucket", levelBucket, remove, "", nil, false, h.deleteBucket},
		{"GetBucketLocation", levelBucket, get, "location", nil, false, h.serveEmptyBucketSetting("LocationConstraint")},
		{"GetBucketVersioning", levelBucket, get, "versioning", nil, false, h.serveEmptyBucketSetting("VersioningConfiguration")},
		{"ListBuckets", levelService, get, "", []string{"prefix", "max-buckets", "continuation-token"}, false, h.listBuckets},
	}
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
	query := request.URL.Query()
	return !slices.ContainsFunc(h.operations, func(other operation) bool { return other.subresource != "" && query.Has(other.subresource) })
}

func (o *operation) acceptsQuery(query url.Values) bool {
	for parameter := range query {
		if parameter == "" || (parameter != o.subresource && !slices.Contains(o.parameters, parameter)) {
			return false
		}
	}
	return o.subresource == "" || query.Has(o.subresource)
}
