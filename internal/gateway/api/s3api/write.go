package s3api

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/selwyn-commons/holdfast/internal/gateway/api/httpheader"
	"github.com/selwyn-commons/holdfast/internal/gateway/auth"
	"github.com/selwyn-commons/holdfast/internal/gateway/names"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// maxMetadataBytes bounds the names and values of an object's content headers and user metadata.
const maxMetadataBytes = 8 << 10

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
		condition.EntityTag = parseEntityTag(matches[0])
	}
	return condition, nil
}

// parseEntityTag returns `""`, which no object has, for an empty tag. An empty field would be no condition.
func parseEntityTag(text string) string {
	return cmp.Or(strings.ToValidUTF8(strings.Trim(text, `"`), "?"), `""`)
}

func (h *Handler) putObject(e *exchange) error {
	object, err := h.storeBody(e)
	if err != nil {
		return err
	}
	e.setStoredHeaders(object)
	return e.writeEmpty(http.StatusOK)
}

// storeBody stores the object of a PutObject or a PostObject, and names its version in the response.
func (h *Handler) storeBody(e *exchange) (*names.Object, error) {
	headers, headersErr := parseStoredHeaders(e.request.Header)
	tags, tagsErr := parseTaggingHeader(e.request.Header.Get(taggingHeader))
	condition, conditionErr := parseCondition(e.request.Header)
	if err := cmp.Or(headersErr, tagsErr, conditionErr, h.Names.CheckName(e.ctx, e.name)); err != nil {
		return nil, err
	}
	upload, attributes, err := h.receiveBody(e, 0, "")
	if err != nil {
		return nil, err
	}
	defer upload.Close()
	attributes.Headers, attributes.Tags, attributes.IsNewVersion = headers, tags, true
	stop := e.startInterimResponses()
	object, err := h.Names.Put(e.ctx, e.name, upload, attributes, condition)
	if stop(); err == nil {
		e.setVersionHeader(versionIDHeader, object)
	}
	return object, err
}

func (e *exchange) setStoredHeaders(object *names.Object) {
	e.writer.Header().Set("ETag", quoteEntityTag(object.EntityTag))
	setChecksumHeaders(e.writer.Header(), object)
}

// parseCopySource returns a nil versionText for the source's current object. As in S3, a plus sign stands for a space.
func parseCopySource(text string) (source names.Name, versionText *string, err error) {
	escaped, suffix, hasVersion := strings.Cut(text, "?versionId=")
	if hasVersion {
		versionText = &suffix
	}
	path, err := url.QueryUnescape(escaped)
	if source.Bucket, source.Key, _ = strings.Cut(strings.TrimPrefix(path, "/"), "/"); err != nil || source.Key == "" {
		return source, nil, newError(codeInvalidArgument, "x-amz-copy-source is %.200q; expected a URL-encoded BUCKET/KEY", text)
	}
	return source, versionText, nil
}

// resolveCopySource returns a nil versionID for the source's current object.
func (h *Handler) resolveCopySource(e *exchange) (source names.Name, versionID *uint64, err error) {
	source, versionText, err := parseCopySource(e.request.Header.Get("X-Amz-Copy-Source"))
	if err == nil {
		err = auth.AuthorizeActor(e.ctx, auth.ActionRead, auth.Key(source.Bucket, source.Key))
	}
	if err == nil && versionText != nil {
		versionID, err = h.resolveVersionID(e, source.Bucket, *versionText)
	}
	return source, versionID, err
}

// convertSourceError gives a copy of a delete marker the error that it has in S3.
func convertSourceError(err error) error {
	if errors.Is(err, names.ErrDeleteMarker) {
		return newError(codeInvalidRequest, "x-amz-copy-source has no content: %v", err)
	}
	return err
}

// parseDirective reports whether a copy replaces what the header called name selects.
func parseDirective(header http.Header, name string) (isReplaced bool, err error) {
	directive := strings.ToUpper(cmp.Or(header.Get(name), "COPY"))
	if directive != "COPY" && directive != "REPLACE" {
		return false, newError(codeInvalidArgument, "%s is %.40q; expected COPY or REPLACE", name, directive)
	}
	return directive == "REPLACE", nil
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
	source, versionID, sourceErr := h.resolveCopySource(e)
	headers, headersErr := parseStoredHeaders(header)
	tags, tagsErr := parseTaggingHeader(header.Get(taggingHeader))
	condition, conditionErr := parseCondition(header)
	algorithm, algorithmErr := parseAlgorithm(header.Get("X-Amz-Checksum-Algorithm"))
	replacesHeaders, metadataErr := parseDirective(header, "x-amz-metadata-directive")
	replacesTags, taggingErr := parseDirective(header, "x-amz-tagging-directive")
	if err := cmp.Or(sourceErr, headersErr, tagsErr, conditionErr, algorithmErr, metadataErr, taggingErr); err != nil {
		return err
	}
	var original *names.Object
	options := names.CopyOptions{VersionID: versionID, Condition: condition, IsNewVersion: true}
	if algorithm != "" {
		options.SuggestedVersionID = names.SuggestVersionID()
		e.expectedVersionID.Store(options.SuggestedVersionID)
	}
	options.Edit = func(object *names.Object) error {
		if err := cmp.Or(checkSourceConditions(header, object), checkExpectedHash(e.expectedHash, object.Sha256)); err != nil {
			return err
		}
		before := &names.Object{Sha256: object.Sha256, Headers: object.Headers, Tags: object.Tags}
		if original = object; replacesTags {
			object.Tags = tags
		}
		hasNewChecksum := algorithm != "" && algorithm != object.Checksum.GetAlgorithm()
		if replacesHeaders {
			object.Headers = headers
		}
		if source == e.name && object.Retention == nil && !hasNewChecksum && (!replacesHeaders || mayMoveOntoSource(e.request.UserAgent()) && before.IsEquivalent(object)) {
			return newSelfCopyError(source)
		}
		if !hasNewChecksum {
			return nil
		}
		return h.addChecksum(e, object, algorithm)
	}
	copied, err := h.Names.Copy(e.ctx, source, e.name, options)
	if err != nil {
		return convertSourceError(err)
	}
	if err := cmp.Or(e.confirmVersionHeader(sourceVersionHeader, original), e.confirmVersionHeader(versionIDHeader, copied)); err != nil {
		return err
	}
	return e.writeXML("CopyObjectResult", newCopyResult(copied))
}

// addChecksum gives the source of a copy a checksum of algorithm. It is the only step of a copy that may start the response,
// with the expected version IDs. A repeated request finds the checksum at the destination, and so waits for the real IDs.
func (h *Handler) addChecksum(e *exchange, source *names.Object, algorithm string) (err error) {
	if source.Checksum, err = h.Names.FindChecksum(e.ctx, e.name, source, algorithm); source.Checksum != nil || err != nil {
		return err
	}
	digest := checksumAlgorithms[algorithm]()
	e.expectedSourceVersion.Store(source)
	err = e.runWithKeepalive(func() error { return h.Names.Stream(e.ctx, digest, source) })
	source.Checksum = &wire.ObjectChecksum{Algorithm: algorithm, Digest: digest.Sum(nil)}
	return err
}
