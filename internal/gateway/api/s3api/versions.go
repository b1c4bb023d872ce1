package s3api

import (
	"cmp"
	"encoding/xml"
	"errors"
	"fmt"
	"net/http"

	"github.com/selwyn-commons/holdfast/internal/gateway"
	"github.com/selwyn-commons/holdfast/internal/gateway/names"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	versionIDHeader     = "X-Amz-Version-Id"
	sourceVersionHeader = "X-Amz-Copy-Source-Version-Id"
	deleteMarkerHeader  = "X-Amz-Delete-Marker"
	versioningEnabled   = "Enabled"
)

// nullVersionID names the version that S3 writes without versioning. No response has it.
const nullVersionID = "null"

// resolveVersionID takes a version ID that a request has sent for a key of bucket. It returns nil for the current object, which
// nullVersionID selects only while the bucket has no versioning. In any other bucket that ID fails with names.ErrNoVersion.
func (h *Handler) resolveVersionID(e *exchange, bucket, text string) (*uint64, error) {
	if text != nullVersionID {
		return parseVersionID(text)
	}
	described, err := h.Names.StatBucket(e.ctx, bucket)
	if err == nil && described.Retention > 0 {
		err = fmt.Errorf("%w has the ID null, because bucket %q has versioning; omit the version ID to address the current object", names.ErrNoVersion, bucket)
	}
	return nil, err
}

func parseVersionID(text string) (*uint64, error) {
	id, err := wire.ParseVersionID(text)
	if err != nil {
		return nil, newError(codeInvalidArgument, "%v", err)
	}
	return &id, nil
}

// setVersionHeader names an object's version, unless the request is anonymous or the response has started.
func (e *exchange) setVersionHeader(name string, object *names.Object) {
	if e.signature != nil && e.status == 0 {
		e.writer.Header()[name] = []string{wire.FormatVersionID(object.VersionId)}
	}
}

// confirmVersionHeader is setVersionHeader after a committed change. It fails if runWithKeepalive has sent another ID. object is
// nil for a source that only an earlier attempt has found.
func (e *exchange) confirmVersionHeader(name string, object *names.Object) error {
	if object == nil {
		return nil
	}
	if sentID := e.writer.Header().Get(name); e.status != 0 && sentID != "" && sentID != wire.FormatVersionID(object.VersionId) {
		return fmt.Errorf("%w: the object is stored, but %s is not %s, because another request or attempt changed a key; repeat the request", gateway.ErrUnavailable, name, sentID)
	}
	e.setVersionHeader(name, object)
	return nil
}

func (e *exchange) setDeleteMarkerHeaders(markerID uint64) {
	e.writer.Header().Set(deleteMarkerHeader, "true")
	e.writer.Header().Set(versionIDHeader, wire.FormatVersionID(markerID))
}

// reportDeleteMarker adds the headers of the delete marker that caused the error of a read, if there is one, and returns err.
func (h *Handler) reportDeleteMarker(e *exchange, err error) error {
	if errors.Is(err, names.ErrDeleteMarker) {
		e.setDeleteMarkerHeaders(*e.versionID)
		e.writer.Header().Set("Allow", http.MethodDelete)
	} else if e.signature != nil && errors.Is(err, names.ErrNoObject) {
		// The key's absence is established, so a failure of this read omits only the headers.
		if marker, _ := h.Names.FindDeleteMarker(e.ctx, e.name); marker != nil {
			e.setDeleteMarkerHeaders(marker.VersionId)
		}
	}
	return err
}

// statVersion returns the object or version that the request addresses, and names it in the response.
func (h *Handler) statVersion(e *exchange) (*names.Object, error) {
	object, err := h.Names.StatVersion(e.ctx, e.name, e.versionID)
	if err != nil {
		return nil, h.reportDeleteMarker(e, err)
	}
	e.setVersionHeader(versionIDHeader, object)
	return object, nil
}

type versioningConfiguration struct {
	Status    string `xml:",omitempty"`
	MfaDelete string `xml:",omitempty"`
}

func (h *Handler) getBucketVersioning(e *exchange) error {
	bucket, err := h.Names.StatBucket(e.ctx, e.name.Bucket)
	if err != nil {
		return err
	}
	var result versioningConfiguration
	if bucket.Retention > 0 {
		result.Status = versioningEnabled
	}
	return e.writeXML("VersioningConfiguration", result)
}

// putBucketVersioning accepts only the status that the bucket's retention gives it.
func (h *Handler) putBucketVersioning(e *exchange) error {
	var request struct {
		XMLName xml.Name `xml:"VersioningConfiguration"`
		versioningConfiguration
	}
	if err := e.readXML(&request, true); err != nil {
		return err
	}
	bucket, err := h.Names.StatBucket(e.ctx, e.name.Bucket)
	switch {
	case err != nil:
		return err
	case request.Status != versioningEnabled && request.Status != "Suspended":
		return newError(codeMalformedXML, "Status is %.40q; expected Enabled or Suspended", request.Status)
	case request.MfaDelete != "" && request.MfaDelete != "Disabled":
		return newError(codeNotImplemented, "MfaDelete is %.40q; only Disabled is supported", request.MfaDelete)
	case (request.Status == versioningEnabled) != (bucket.Retention > 0):
		return newError(codeNotImplemented, "Status is %s, but the retention of bucket %q is %v; only an operator can change it, with holdfast settings retention",
			request.Status, bucket.Name, bucket.Retention)
	}
	return e.writeEmpty(http.StatusOK)
}

// versionEntry is a Version or a DeleteMarker element.
type versionEntry struct {
	XMLName            xml.Name
	Key                *exactText
	VersionID          string `xml:"VersionId"`
	IsLatest           bool
	LastModified       string
	ETag, StorageClass string `xml:",omitempty"`
	Size               *int64
	Owner              *owner
}

type versionListing struct {
	Name                     string
	MaxKeys                  int
	KeyMarker, NextKeyMarker *exactText
	VersionIDMarker          string `xml:"VersionIdMarker"`
	NextVersionIDMarker      string `xml:"NextVersionIdMarker,omitempty"`
	listing
	Entries []versionEntry
}

// listElements returns the delete markers of a version, and then that version. isFirst tells whether no entry of the key precedes them.
func (l *versionListing) listElements(entry names.Entry, isFirst bool) (elements []versionEntry) {
	key, version := l.encodeKey(entry.Key), entry.Object
	for index, marker := range version.Retention.GetDeleteMarkers() {
		elements = append(elements, versionEntry{
			XMLName: xml.Name{Local: "DeleteMarker"}, Key: key, VersionID: wire.FormatVersionID(marker.VersionId), IsLatest: isFirst && index == 0,
			LastModified: formatTimestamp(marker.CreatedMs), Owner: archiveOwner,
		})
	}
	return append(elements, versionEntry{
		XMLName: xml.Name{Local: "Version"}, Key: key, VersionID: wire.FormatVersionID(version.VersionId), IsLatest: version.Retention == nil,
		LastModified: formatTimestamp(version.ModifiedMs), ETag: quoteEntityTag(version.EntityTag), StorageClass: "STANDARD", Size: &version.Size, Owner: archiveOwner,
	})
}

// addVersions adds up to MaxKeys elements. Each entry of page gives at least one. afterID is the request's version-id-marker.
func (l *versionListing) addVersions(page names.Page, afterID *uint64) {
	lastKey, lastID, count := l.options.After, "", 0
	l.IsTruncated = page.IsTruncated
	for _, entry := range page.Entries {
		elements := []versionEntry{{}}
		if !entry.IsPrefix {
			elements = l.listElements(entry, entry.Key != lastKey)
		}
		for _, element := range elements {
			// The previous page can end among the markers of this version.
			if afterID != nil && entry.Key == l.options.After && element.VersionID >= wire.FormatVersionID(*afterID) {
				continue
			}
			if count++; count > l.MaxKeys {
				l.IsTruncated = true
				break
			}
			if lastKey, lastID = entry.Key, element.VersionID; entry.IsPrefix {
				l.addPrefix(entry.Key)
			} else {
				l.Entries = append(l.Entries, element)
			}
		}
	}
	if l.IsTruncated {
		l.NextKeyMarker, l.NextVersionIDMarker = l.encodeKey(lastKey), lastID
	}
}

func (h *Handler) listVersions(e *exchange) (err error) {
	result := versionListing{Name: e.name.Bucket, VersionIDMarker: e.query.Get("version-id-marker")}
	var afterID *uint64
	var markerErr error
	if marker := result.VersionIDMarker; marker != "" && marker != nullVersionID {
		afterID, markerErr = parseVersionID(marker)
	}
	result.listing, err = e.parseListing("max-keys", e.query.Get("key-marker"))
	if err := cmp.Or(markerErr, err); err != nil {
		return err
	}
	options := result.options
	if afterID != nil && options.After == "" {
		return newError(codeInvalidArgument, "version-id-marker needs key-marker")
	}
	if _, err := h.Names.StatBucket(e.ctx, e.name.Bucket); err != nil {
		return err
	}
	result.MaxKeys, result.KeyMarker = min(options.Limit, names.MaxListEntries), result.encodeKey(options.After)
	page, err := h.Names.ListVersions(e.ctx, e.name.Bucket, names.VersionListOptions{
		Prefix: options.Prefix, Delimiter: options.Delimiter, After: options.After, AfterVersionID: afterID, Limit: options.Limit, IncludesObjects: true,
	})
	if err != nil {
		return err
	}
	result.addVersions(page, afterID)
	return e.writeXML("ListVersionsResult", result)
}
