package s3api

import (
	"cmp"
	"encoding/base64"
	"encoding/xml"
	"errors"
	"math"
	"net/http"
	"strings"

	"github.com/selwyn-commons/holdfast/internal/gateway/auth"
	"github.com/selwyn-commons/holdfast/internal/gateway/names"
)

// owner stands for the archive, which owns every bucket.
type owner struct{ ID, DisplayName string }

var archiveOwner = &owner{"holdfast", "holdfast"}

// createBucket succeeds for an existing bucket, as S3 does in its default region.
func (h *Handler) createBucket(e *exchange) error {
	// The body can name a region, and the archive serves every region. Any other body would be a file that is not stored.
	var configuration struct {
		XMLName xml.Name `xml:"CreateBucketConfiguration"`
	}
	body, err := e.readSmallBody(true)
	if err == nil && len(body) > 0 {
		err = decodeXML(body, &configuration)
	}
	if err != nil {
		return err
	}
	if err := h.Names.CreateBucket(e.ctx, e.name.Bucket); err != nil && !errors.Is(err, names.ErrBucketExists) {
		return err
	}
	e.writer.Header().Set("Location", "/"+e.name.Bucket)
	return e.writeEmpty(http.StatusOK)
}

const regionHeader = "X-Amz-Bucket-Region"

// announceRegion precedes the checks of a request. The SDKs for PHP and Go find a bucket's region in the refusal of a HeadBucket
// without a signature. The value is that of GetBucketLocation, whether or not the bucket exists.
func (e *exchange) announceRegion() {
	if e.request.Method == http.MethodHead && e.name.Bucket != "" && e.name.Key == "" {
		e.writer.Header().Set(regionHeader, "us-east-1")
	}
}

func (h *Handler) headBucket(e *exchange) error {
	if _, err := h.Names.StatBucket(e.ctx, e.name.Bucket); err != nil {
		return err
	}
	// Every region is right, and SDKs that ask for a bucket's region compare it with their own.
	e.writer.Header().Set(regionHeader, strings.Split(e.signature.scope, "/")[1])
	return e.writeEmpty(http.StatusOK)
}

func (h *Handler) deleteBucket(e *exchange) error {
	if err := h.Names.DeleteBucket(e.ctx, e.name.Bucket); err != nil {
		return err
	}
	return e.writeEmpty(http.StatusNoContent)
}

func (h *Handler) listBuckets(e *exchange) error {
	limit, limitErr := e.parseCount("max-buckets", math.MaxInt32)
	buckets, err := h.Names.ListBuckets(e.ctx)
	if err := cmp.Or(limitErr, err); err != nil {
		return err
	}
	type bucketEntry struct{ Name, CreationDate string }
	result := struct {
		Owner             *owner
		Buckets           struct{ Bucket []bucketEntry }
		ContinuationToken string `xml:",omitempty"`
	}{Owner: archiveOwner}
	for _, bucket := range buckets {
		if !e.signature.credential.Allows(auth.ActionDiscover, auth.SomeKey(bucket.Name)) || !strings.HasPrefix(bucket.Name, e.query.Get("prefix")) || bucket.Name < e.query.Get("continuation-token") {
			continue
		}
		if len(result.Buckets.Bucket) == max(limit, 1) {
			result.ContinuationToken = bucket.Name
			break
		}
		result.Buckets.Bucket = append(result.Buckets.Bucket, bucketEntry{bucket.Name, formatTimestamp(bucket.CreatedAt.UnixMilli())})
	}
	return e.writeXML("ListAllMyBucketsResult", result)
}

// listing holds what the responses to the listings of a bucket have in common.
type listing struct {
	Prefix         *exactText
	Delimiter      *exactText
	EncodingType   string `xml:",omitempty"`
	IsTruncated    bool
	CommonPrefixes []struct{ Prefix *exactText }

	options names.ListOptions
}

func (e *exchange) parseListing(limitParameter, marker string) (l listing, err error) {
	l.options = names.ListOptions{Prefix: e.query.Get("prefix"), Delimiter: e.query.Get("delimiter"), After: marker}
	if l.EncodingType = e.query.Get("encoding-type"); l.EncodingType != "" && !strings.EqualFold(l.EncodingType, "url") {
		return l, newError(codeInvalidArgument, "encoding-type is %.40q; expected url", l.EncodingType)
	}
	l.Prefix, l.Delimiter = l.encodeKey(l.options.Prefix), l.encodeOptionalKey(l.options.Delimiter)
	l.options.Limit, err = e.parseCount(limitParameter, names.MaxListEntries)
	return l, err
}

func (l *listing) encodeKey(key string) *exactText {
	if l.EncodingType != "" {
		return &exactText{escapeURI(key, true)}
	}
	return newExactText(key)
}

// encodeOptionalKey omits the element of an empty key.
func (l *listing) encodeOptionalKey(key string) *exactText {
	if key == "" {
		return nil
	}
	return l.encodeKey(key)
}

func (l *listing) addPrefix(prefix string) {
	l.CommonPrefixes = append(l.CommonPrefixes, struct{ Prefix *exactText }{l.encodeKey(prefix)})
}

// addPage adds the page's common prefixes. It returns the other entries, and the last entry of a truncated page.
func (l *listing) addPage(page names.Page) (others []names.Entry, last names.Entry) {
	for _, entry := range page.Entries {
		if entry.IsPrefix {
			l.addPrefix(entry.Key)
		} else {
			others = append(others, entry)
		}
	}
	if l.IsTruncated = page.IsTruncated; l.IsTruncated {
		last = page.Entries[len(page.Entries)-1]
	}
	return others, last
}

type objectEntry struct {
	Key                              *exactText
	LastModified, ETag, StorageClass string
	Size                             int64
	Owner                            *owner
}

type objectListing struct {
	Name    string
	MaxKeys int
	// Version 1 has markers, and version 2 the other fields.
	Marker, NextMarker, StartAfter           *exactText
	ContinuationToken, NextContinuationToken string `xml:",omitempty"`
	KeyCount                                 *int
	listing
	Contents []objectEntry
}

// listObjects answers both versions of ListObjects.
func (h *Handler) listObjects(e *exchange) (err error) {
	result := objectListing{Name: e.name.Bucket, ContinuationToken: e.query.Get("continuation-token")}
	isVersion2, marker := e.query.Has("list-type"), e.query.Get("marker")+e.query.Get("start-after")
	if listType := e.query.Get("list-type"); isVersion2 && listType != "2" {
		return newError(codeInvalidArgument, "list-type is %.40q; expected 2", listType)
	}
	if result.ContinuationToken != "" {
		decoded, err := base64.RawURLEncoding.DecodeString(result.ContinuationToken)
		if marker = string(decoded); err != nil {
			return newError(codeInvalidArgument, "continuation-token is not from an earlier response")
		}
	}
	if result.listing, err = e.parseListing("max-keys", marker); err != nil {
		return err
	}
	page, err := h.Names.ListObjects(e.ctx, e.name.Bucket, result.options)
	if err != nil {
		return err
	}
	objects, last := result.addPage(page)
	result.MaxKeys = result.options.Limit
	if isVersion2 {
		result.KeyCount, result.StartAfter = new(len(page.Entries)), result.encodeOptionalKey(e.query.Get("start-after"))
		result.NextContinuationToken = base64.RawURLEncoding.EncodeToString([]byte(last.Key))
	} else {
		result.Marker, result.NextMarker = result.encodeKey(marker), result.encodeOptionalKey(last.Key)
	}
	var objectOwner *owner
	if !isVersion2 || strings.EqualFold(e.query.Get("fetch-owner"), "true") {
		objectOwner = archiveOwner
	}
	for _, entry := range objects {
		result.Contents = append(result.Contents, objectEntry{
			result.encodeKey(entry.Key), formatTimestamp(entry.Object.ModifiedMs), quoteEntityTag(entry.Object.EntityTag),
			"STANDARD", entry.Object.Size, objectOwner,
		})
	}
	return e.writeXML("ListBucketResult", result)
}

func (h *Handler) listUploads(e *exchange) (err error) {
	type uploadEntry struct {
		Key                     *exactText
		UploadID                string `xml:"UploadId"`
		Initiated, StorageClass string
		Initiator, Owner        *owner
	}
	var result struct {
		Bucket                   string
		MaxUploads               int
		KeyMarker, NextKeyMarker *exactText
		UploadIDMarker           string `xml:"UploadIdMarker"`
		NextUploadIDMarker       string `xml:"NextUploadIdMarker,omitempty"`
		listing
		Upload []uploadEntry
	}
	if result.listing, err = e.parseListing("max-uploads", e.query.Get("key-marker")); err != nil {
		return err
	}
	result.Bucket, result.MaxUploads, result.UploadIDMarker = e.name.Bucket, result.options.Limit, e.query.Get("upload-id-marker")
	page, err := h.Names.ListUploads(e.ctx, e.name.Bucket, result.options, result.UploadIDMarker)
	if err != nil {
		return err
	}
	uploads, last := result.addPage(page)
	result.KeyMarker, result.NextKeyMarker, result.NextUploadIDMarker = result.encodeKey(result.options.After), result.encodeOptionalKey(last.Key), last.UploadID
	for _, entry := range uploads {
		result.Upload = append(result.Upload, uploadEntry{
			result.encodeKey(entry.Key), entry.UploadID, formatTimestamp(entry.Upload.CreatedMs), "STANDARD", archiveOwner, archiveOwner,
		})
	}
	return e.writeXML("ListMultipartUploadsResult", result)
}
