package s3api

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/selwyn-commons/holdfast/internal/gateway/api/httpheader"
	"github.com/selwyn-commons/holdfast/internal/gateway/names"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// maxMetadataBytes bounds the names and values of an object's content headers and user metadata.
	maxMetadataBytes = 8 << 10
	// DeleteObjects takes at most maxDeleteKeys keys, and deletes deleteConcurrency of them at a time.
	maxDeleteKeys     = 1000
	deleteConcurrency = 256
)

// parseStoredHeaders returns the headers to store with an object. Names of user metadata are in lower case, as in S3.
func parseStoredHeaders(header http.Header) (stored []*wire.ObjectHeader, err error) {
	byteCount := 0
	for name, values := range header {
		if strings.HasPrefix(name, "X-Amz-Meta-") {
			name = strings.ToLower(name)
		} else if !isContentHeader(name) {
			continue
		}
		value := strings.Join(values, ",")
		if name == "Content-Encoding" {
			isFraming := func(coding string) bool { return strings.EqualFold(strings.TrimSpace(coding), "aws-chunked") }
			value = strings.TrimSpace(strings.Join(slices.DeleteFunc(strings.Split(value, ","), isFraming), ","))
		}
		// A presigned URL can carry any bytes as the name of metadata.
		if strings.ContainsFunc(name, func(character rune) bool { return character <= ' ' || character > '~' }) {
			return nil, newError(codeInvalidArgument, "the metadata name %.100q is no header name", name)
		}
		if value != "" || !isContentHeader(name) {
			stored = append(stored, &wire.ObjectHeader{Name: name, Value: []byte(value)})
			byteCount += len(name) + len(value)
		}
	}
	if byteCount > maxMetadataBytes {
		return nil, newError(codeMetadataTooLarge, "the metadata has %d bytes; the limit is %d", byteCount, maxMetadataBytes)
	}
	return stored, nil
}

func isContentHeader(name string) bool {
	for _, contentHeader := range responseOverrides {
		if name == contentHeader {
			return true
		}
	}
	return false
}

// parseCondition returns nil for an unconditional change.
func parseCondition(header http.Header) (*names.Condition, error) {
	matches, nonMatches := header["If-Match"], header["If-None-Match"]
	if len(matches) > 1 || strings.Contains(header.Get("If-Match"), ",") ||
		(nonMatches != nil && !slices.Equal(nonMatches, []string{"*"})) {
		return nil, newError(codeNotImplemented, "a change supports only If-Match with one entity tag, and If-None-Match: *")
	}
	if matches == nil && nonMatches == nil {
		return nil, nil
	}
	condition := &names.Condition{IsAbsent: nonMatches != nil}
	if matches != nil {
		// No object has the tag `""`, while an empty field would be no condition.
		condition.EntityTag = cmp.Or(strings.ToValidUTF8(strings.Trim(matches[0], `"`), "?"), `""`)
	}
	return condition, nil
}

func (h *Handler) putObject(e *exchange) error {
	headers, headersErr := parseStoredHeaders(e.request.Header)
	condition, conditionErr := parseCondition(e.request.Header)
	if err := cmp.Or(headersErr, conditionErr, h.Names.CheckName(e.ctx, e.name)); err != nil {
		return err
	}
	upload, attributes, err := h.receiveBody(e, "")
	if err != nil {
		return err
	}
	defer upload.Close()
	attributes.Headers = headers
	stop := e.startInterimResponses()
	object, err := h.Names.Put(e.ctx, e.name, upload, attributes, condition)
	if stop(); err != nil {
		return err
	}
	return e.writeStored(object)
}

func (e *exchange) writeStored(object *names.Object) error {
	e.writer.Header().Set("ETag", quoteEntityTag(object.EntityTag))
	setChecksumHeaders(e.writer.Header(), object)
	return e.writeEmpty(http.StatusOK)
}

func parseCopySource(header http.Header) (source names.Name, err error) {
	text := header.Get("X-Amz-Copy-Source")
	escaped, versionID, _ := strings.Cut(text, "?versionId=")
	path, err := url.PathUnescape(escaped)
	if source.Bucket, source.Key, _ = strings.Cut(strings.TrimPrefix(path, "/"), "/"); err != nil || source.Key == "" {
		return source, newError(codeInvalidArgument, "x-amz-copy-source is %.200q; expected a URL-encoded BUCKET/KEY", text)
	}
	return source, checkVersionID(versionID)
}

func checkSourceConditions(header http.Header, source *names.Object) error {
	if httpheader.GetValidators(source).EvaluateConditions(header, "X-Amz-Copy-Source-") != 0 {
		return newConditionError(source)
	}
	return nil
}

// takeExpectedHash handles X-Holdfast-Sha256 in a request whose object is not its body. s3cmd sends it back in copies.
func (e *exchange) takeExpectedHash() (err error) {
	text := e.request.Header.Get("X-Holdfast-Sha256")
	e.request.Header.Del("X-Holdfast-Sha256")
	if e.expectedHash, err = hex.DecodeString(text); text != "" && (err != nil || len(e.expectedHash) != sha256.Size) {
		return newError(codeInvalidDigest, "x-holdfast-sha256 is %.100q; expected 64 hexadecimal digits", text)
	}
	return nil
}

// checkExpectedHash accepts any content if expected is empty.
func checkExpectedHash(expected, actual []byte) error {
	if len(expected) > 0 && !bytes.Equal(expected, actual) {
		return newError(codeBadDigest, "x-holdfast-sha256 is %x, but that of the content is %x", expected, actual)
	}
	return nil
}

type copyResult struct {
	ETag         string
	LastModified string
	Checksum     *checksumElement
}

func newCopyResult(object *names.Object) copyResult {
	return copyResult{quoteEntityTag(object.EntityTag), formatTimestamp(object.ModifiedMs), newChecksumElement(object)}
}

func (h *Handler) copyObject(e *exchange) error {
	header := e.request.Header
	source, sourceErr := parseCopySource(header)
	headers, headersErr := parseStoredHeaders(header)
	condition, conditionErr := parseCondition(header)
	algorithm, algorithmErr := parseAlgorithm(header.Get("X-Amz-Checksum-Algorithm"))
	if err := cmp.Or(sourceErr, headersErr, conditionErr, algorithmErr); err != nil {
		return err
	}
	directive := strings.ToUpper(cmp.Or(header.Get("X-Amz-Metadata-Directive"), "COPY"))
	if directive != "COPY" && directive != "REPLACE" {
		return newError(codeInvalidArgument, "x-amz-metadata-directive is %.40q; expected COPY or REPLACE", directive)
	}
	editCopy := func(object *names.Object) error {
		if err := cmp.Or(checkSourceConditions(header, object), checkExpectedHash(e.expectedHash, object.Sha256)); err != nil {
			return err
		}
		hasNewChecksum := algorithm != "" && algorithm != object.Checksum.GetAlgorithm()
		if directive == "REPLACE" {
			object.Headers = headers
		} else if source == e.name && !hasNewChecksum {
			return newSelfCopyError(source)
		}
		if !hasNewChecksum {
			return nil
		}
		digest := checksumAlgorithms[algorithm]()
		err := h.Names.Stream(e.ctx, digest, object)
		object.Checksum = &wire.ObjectChecksum{Algorithm: algorithm, Digest: digest.Sum(nil)}
		return err
	}
	var copied *names.Object
	if err := e.runWithKeepalive(func() (err error) {
		copied, err = h.Names.Copy(e.ctx, source, e.name, names.CopyOptions{Condition: condition, Edit: editCopy})
		return err
	}); err != nil {
		return err
	}
	return e.writeXML("CopyObjectResult", newCopyResult(copied))
}

func (h *Handler) deleteObject(e *exchange) error {
	condition, err := parseCondition(e.request.Header)
	if err == nil {
		err = h.Names.Delete(e.ctx, e.name, condition)
	}
	if err != nil {
		return err
	}
	return e.writeEmpty(http.StatusNoContent)
}

type deleteEntry struct {
	Key, ETag, LastModifiedTime, Size string
	VersionID                         string `xml:"VersionId"`
}

type deleteOutcome struct {
	Key     *exactText
	Code    string `xml:",omitempty"`
	Message string `xml:",omitempty"`
}

func (h *Handler) deleteObjects(e *exchange) error {
	var request struct {
		Quiet  bool
		Object []deleteEntry
	}
	if err := e.readXML(&request, true); err != nil {
		return err
	}
	if len(request.Object) == 0 || len(request.Object) > maxDeleteKeys {
		return newError(codeMalformedXML, "the body lists %d objects; expected 1 to %d", len(request.Object), maxDeleteKeys)
	}
	if _, err := h.Names.StatBucket(e.ctx, e.name.Bucket); err != nil {
		return err
	}
	failures := make([]error, len(request.Object))
	if err := e.runWithKeepalive(func() error {
		var group errgroup.Group
		group.SetLimit(deleteConcurrency)
		for index, entry := range request.Object {
			group.Go(func() error { failures[index] = h.deleteListedObject(e, entry); return nil })
		}
		return group.Wait()
	}); err != nil {
		return err
	}
	var result struct{ Deleted, Error []deleteOutcome }
	for index, failure := range failures {
		if key := newExactText(request.Object[index].Key); failure != nil {
			response := h.classifyError(e, failure)
			result.Error = append(result.Error, deleteOutcome{key, response.Code, response.Message})
		} else if !request.Quiet {
			result.Deleted = append(result.Deleted, deleteOutcome{Key: key})
		}
	}
	return e.writeXML("DeleteResult", result)
}

func (h *Handler) deleteListedObject(e *exchange, entry deleteEntry) error {
	if entry.LastModifiedTime != "" || entry.Size != "" {
		return newError(codeNotImplemented, "conditions on LastModifiedTime and Size are not supported")
	}
	if err := checkVersionID(entry.VersionID); err != nil {
		return err
	}
	return h.Names.Delete(e.ctx, names.Name{Bucket: e.name.Bucket, Key: entry.Key}, &names.Condition{EntityTag: strings.Trim(entry.ETag, `"`)})
}
