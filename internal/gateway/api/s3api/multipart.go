package s3api

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/selwyn-commons/holdfast/internal/gateway/api/httpheader"
	"github.com/selwyn-commons/holdfast/internal/gateway/names"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// uploadName identifies a multipart upload in a response.
type uploadName struct {
	Bucket   string
	Key      *exactText
	UploadID string `xml:"UploadId,omitempty"`
}

func (e *exchange) makeUploadName(uploadID string) uploadName {
	return uploadName{e.name.Bucket, newExactText(e.name.Key), uploadID}
}

func (e *exchange) getUploadID() string { return strings.ToValidUTF8(e.query.Get("uploadId"), "?") }

func (e *exchange) parsePartNumber() (int, error) {
	partNumber, err := e.parseCount("partNumber", 0)
	if err == nil && (partNumber < 1 || partNumber > names.MaxPartNumber) {
		err = newError(codeInvalidArgument, "partNumber is %d; expected 1 to %d", partNumber, names.MaxPartNumber)
	}
	return partNumber, err
}

func parseUploadChecksum(header http.Header) (*wire.ObjectChecksum, error) {
	algorithm, err := parseAlgorithm(header.Get("X-Amz-Checksum-Algorithm"))
	if algorithm == "" {
		return nil, err
	}
	checksum := &wire.ObjectChecksum{Algorithm: algorithm, IsComposite: algorithm != "CRC64NVME"}
	switch checksumType := strings.ToUpper(header.Get("X-Amz-Checksum-Type")); checksumType {
	case "":
	case "COMPOSITE", "FULL_OBJECT":
		checksum.IsComposite = checksumType == "COMPOSITE"
	default:
		return nil, newError(codeInvalidRequest, "x-amz-checksum-type is %.40q; expected COMPOSITE or FULL_OBJECT", checksumType)
	}
	if checksum.IsComposite && algorithm == "CRC64NVME" || !checksum.IsComposite && !strings.HasPrefix(algorithm, "CRC") {
		return nil, newError(codeInvalidRequest, "the checksum type %s cannot be used with the algorithm %s", getChecksumType(checksum), algorithm)
	}
	return checksum, nil
}

func (h *Handler) createUpload(e *exchange) error {
	headers, headersErr := parseStoredHeaders(e.request.Header)
	checksum, checksumErr := parseUploadChecksum(e.request.Header)
	tags, tagsErr := parseTaggingHeader(e.request.Header.Get(taggingHeader))
	if err := cmp.Or(headersErr, checksumErr, tagsErr); err != nil {
		return err
	}
	uploadID, err := h.Names.CreateUpload(e.ctx, e.name, &names.Upload{Headers: headers, Checksum: checksum, ExpectedSha256: e.expectedHash, Tags: tags})
	if err != nil {
		return err
	}
	if checksum != nil {
		e.writer.Header().Set("X-Amz-Checksum-Algorithm", checksum.Algorithm)
		e.writer.Header().Set("X-Amz-Checksum-Type", getChecksumType(checksum))
	}
	return e.writeXML("InitiateMultipartUploadResult", e.makeUploadName(uploadID))
}

// preparePart returns the part's number and its upload.
func (h *Handler) preparePart(e *exchange) (partNumber int, upload *names.Upload, err error) {
	if partNumber, err = e.parsePartNumber(); err != nil {
		return 0, nil, err
	}
	upload, err = h.Names.StatUpload(e.ctx, e.name, e.getUploadID())
	return partNumber, upload, err
}

func (h *Handler) uploadPart(e *exchange) error {
	partNumber, upload, err := h.preparePart(e)
	if err != nil {
		return err
	}
	body, attributes, err := h.receiveBody(e, partNumber, upload.Checksum.GetAlgorithm())
	if err != nil {
		return err
	}
	defer body.Close()
	stop := e.startInterimResponses()
	part, err := h.Names.PutPart(e.ctx, e.name, e.getUploadID(), partNumber, body, attributes)
	if stop(); err != nil {
		return err
	}
	e.setStoredHeaders(part)
	return e.writeEmpty(http.StatusOK)
}

func (h *Handler) copyPart(e *exchange) error {
	source, versionID, sourceErr := h.resolveCopySource(e)
	partNumber, upload, err := h.preparePart(e)
	if err := cmp.Or(sourceErr, err); err != nil {
		return err
	}
	var original, part *names.Object
	if err := e.runWithKeepalive(func() error {
		return h.Names.VisitVersion(e.ctx, source, versionID, func(object *names.Object) error {
			e.expectedSourceVersion.Store(object)
			slice, err := h.sliceSource(e, object, upload.Checksum.GetAlgorithm())
			if original = object; err == nil {
				slice.IsSelfCopy = source == e.name && object.Retention == nil && !hasNewHeader(upload.Headers, object, e.request.UserAgent())
				part, err = h.Names.PutSlice(e.ctx, e.name, e.getUploadID(), partNumber, slice)
			}
			return err
		})
	}); err != nil {
		if part, err = h.Names.ResolveSlice(e.ctx, e.name, e.getUploadID(), partNumber, err); err != nil {
			return convertSourceError(err)
		}
		original = nil // The earlier attempt may have copied another version.
	}
	if err := e.confirmVersionHeader(sourceVersionHeader, original); err != nil {
		return err
	}
	return e.writeXML("CopyPartResult", newCopyResult(part))
}

// sliceSource reads the copied range only if the upload needs its checksum, so that renaming a large object moves no
// bytes. If the range's MD5 is unknown, the part's ETag is derived from the source's hash and the range.
func (h *Handler) sliceSource(e *exchange, source *names.Object, algorithm string) (*names.Object, error) {
	if err := checkSourceConditions(e.request.Header, source); err != nil {
		return nil, err
	}
	rangeText := e.request.Header.Get("X-Amz-Copy-Source-Range")
	selected, _ := httpheader.SelectRange(rangeText, source.Size)
	offset, size := selected.Offset, selected.Length
	if rangeText != "" && rangeText != fmt.Sprintf("bytes=%d-%d", offset, offset+size-1) {
		return nil, newError(codeInvalidArgument, "x-amz-copy-source-range is %.100q; expected bytes=FIRST-LAST within %d bytes", rangeText, source.Size)
	}
	slice, digests := names.SliceObject(source, offset, size), newDigester(algorithm)
	var err error
	switch {
	case algorithm != "":
		err = h.Names.Stream(e.ctx, digests, slice)
	case size == source.Size && len(source.PartSizes) == 0:
		slice.EntityTag = source.EntityTag
		return slice, nil
	default:
		_, err = fmt.Fprintf(digests, "%x %d %d", source.Sha256, offset, size)
	}
	attributes := digests.getAttributes()
	slice.EntityTag, slice.Checksum = attributes.EntityTag, attributes.Checksum
	return slice, err
}

func (h *Handler) abortUpload(e *exchange) error {
	if err := h.Names.AbortUpload(e.ctx, e.name, e.getUploadID()); err != nil {
		return err
	}
	return e.writeEmpty(http.StatusNoContent)
}

func (h *Handler) listParts(e *exchange) error {
	limit, limitErr := e.parseCount("max-parts", names.MaxListEntries)
	marker, markerErr := e.parseCount("part-number-marker", 0)
	upload, parts, err := h.Names.ListParts(e.ctx, e.name, e.getUploadID())
	if err := cmp.Or(limitErr, markerErr, err); err != nil {
		return err
	}
	type partEntry struct {
		PartNumber int
		Size       int64
		copyResult
	}
	result := struct {
		uploadName
		PartNumberMarker, NextPartNumberMarker, MaxParts int
		IsTruncated                                      bool
		StorageClass                                     string
		ChecksumAlgorithm, ChecksumType                  string `xml:",omitempty"`
		Initiator, Owner                                 *owner
		Part                                             []partEntry
	}{
		uploadName: e.makeUploadName(e.getUploadID()), PartNumberMarker: marker, MaxParts: min(limit, names.MaxListEntries), StorageClass: "STANDARD",
		ChecksumAlgorithm: upload.Checksum.GetAlgorithm(), ChecksumType: getChecksumType(upload.Checksum), Initiator: archiveOwner, Owner: archiveOwner,
	}
	parts = slices.DeleteFunc(parts, func(part names.Part) bool { return part.Number <= marker })
	result.IsTruncated = limit > 0 && len(parts) > result.MaxParts
	for _, part := range parts[:min(len(parts), result.MaxParts)] {
		result.Part, result.NextPartNumberMarker = append(result.Part, partEntry{part.Number, part.Size, newCopyResult(part.Object)}), part.Number
	}
	return e.writeXML("ListPartsResult", result)
}

type completedPart struct {
	PartNumber int
	ETag       string
	Checksums  []checksumElement `xml:",any"`
}

func (p completedPart) getEntityTag() string { return strings.Trim(p.ETag, `"`) }

func computeMultipartEntityTag(listed []completedPart) string {
	digests := newDigester("")
	for _, entry := range listed {
		digest, err := hex.DecodeString(entry.getEntityTag())
		if err != nil {
			return "" // No part has this entity tag, and no object the empty one.
		}
		digests.md5.Write(digest)
	}
	return digests.getAttributes().EntityTag + "-" + strconv.Itoa(len(listed))
}

// digestCompletion hashes everything that a CompleteMultipartUpload request declares about the object's content.
func digestCompletion(header http.Header, listed []completedPart) []byte {
	digest := sha256.New()
	algorithm, checksum, err := findChecksum(header)
	fmt.Fprintf(digest, "%q %q %t %q", algorithm, checksum, err == nil, header.Get("X-Amz-Mp-Object-Size"))
	for _, entry := range listed {
		fmt.Fprintf(digest, "\n%d %q", entry.PartNumber, entry.getEntityTag())
		for _, declared := range entry.Checksums {
			fmt.Fprintf(digest, " %q %q", declared.XMLName.Local, declared.Value)
		}
	}
	return digest.Sum(nil)
}

func (h *Handler) completeUpload(e *exchange) error {
	var request struct{ Part []completedPart }
	if err := e.readXML(&request, false); err != nil {
		return err
	}
	if len(request.Part) == 0 {
		return newError(codeMalformedXML, "the body lists no parts")
	}
	var object *names.Object
	requestDigest, suggestedID := digestCompletion(e.request.Header, request.Part), names.SuggestVersionID()
	// The response always starts with an ID, so confirmVersionHeader fails unless the client has the right one.
	e.expectedVersionID.Store(suggestedID)
	err := e.runWithKeepalive(func() error {
		completion, err := h.planCompletion(e, request.Part)
		if completion.RequestDigest, completion.SuggestedVersionID = requestDigest, suggestedID; err == nil {
			object, err = h.Names.CompleteUpload(e.ctx, e.name, e.getUploadID(), completion)
		}
		if errors.Is(err, names.ErrNoUpload) {
			// A client repeats the request when the response was lost.
			condition, _ := parseCondition(e.request.Header) // No attempt with an invalid condition has committed.
			object, err = h.Names.RepeatCompletion(e.ctx, e.name, e.getUploadID(), computeMultipartEntityTag(request.Part), requestDigest, condition,
				e.expectedVersionID.Store)
		}
		return err
	})
	if err != nil {
		return err
	}
	// A repeated request finds the upload completed, and has the right header.
	if err := e.confirmVersionHeader(versionIDHeader, object); err != nil {
		return err
	}
	return e.writeXML("CompleteMultipartUploadResult", struct {
		Location string
		uploadName
		ETag         string
		Checksum     *checksumElement
		ChecksumType string `xml:",omitempty"`
	}{e.getObjectURL(), e.makeUploadName(""), quoteEntityTag(object.EntityTag), newChecksumElement(object), getChecksumType(object.Checksum)})
}

func (h *Handler) planCompletion(e *exchange, listed []completedPart) (completion names.Completion, err error) {
	upload, stored, err := h.Names.ListParts(e.ctx, e.name, e.getUploadID())
	if err != nil {
		return completion, err
	}
	if completion.Parts, err = selectParts(listed, stored); err != nil {
		return completion, err
	}
	if isSelfCopy(completion.Parts) {
		return completion, newSelfCopyError(e.name)
	}
	var size int64
	for _, part := range completion.Parts {
		size += part.Size
	}
	if declared := e.request.Header.Get("X-Amz-Mp-Object-Size"); declared != "" && declared != strconv.FormatInt(size, 10) {
		return completion, newError(codeInvalidRequest, "x-amz-mp-object-size is %.40q, but the parts have %d bytes", declared, size)
	}
	if size > h.MaxFileBytes {
		return completion, newError(codeEntityTooLarge, "the parts have %d bytes; the limit is %d", size, h.MaxFileBytes)
	}
	completion.Attributes = names.Attributes{EntityTag: computeMultipartEntityTag(listed), Headers: upload.Headers, Checksum: upload.Checksum, Tags: upload.Tags, IsNewVersion: true}
	if completion.Condition, err = parseCondition(e.request.Header); err == nil {
		err = planChecksum(e.request.Header, &completion)
	}
	if err == nil {
		err = planHashCheck(upload.ExpectedSha256, &completion)
	}
	return completion, err
}

// planHashCheck verifies the object's SHA-256, or arranges that if the parts must be joined first.
func planHashCheck(expectedHash []byte, completion *names.Completion) error {
	if len(expectedHash) == 0 || names.IsWholeFile(completion.Parts) {
		return checkExpectedHash(expectedHash, completion.Parts[0].Sha256)
	}
	digest, checksumDigest, verifyChecksum := sha256.New(), io.Discard, func() error { return nil }
	if completion.Digest != nil {
		checksumDigest, verifyChecksum = completion.Digest, completion.Verify
	}
	completion.Digest = io.MultiWriter(digest, checksumDigest)
	completion.Verify = func() error { return cmp.Or(checkExpectedHash(expectedHash, digest.Sum(nil)), verifyChecksum()) }
	return nil
}

// selectParts returns the stored parts that a client lists.
func selectParts(listed []completedPart, stored []names.Part) (parts []*names.Object, err error) {
	for index, entry := range listed {
		if index > 0 && entry.PartNumber <= listed[index-1].PartNumber {
			return nil, newError(codeInvalidPartOrder, "part %d follows part %d; expected ascending numbers", entry.PartNumber, listed[index-1].PartNumber)
		}
		storedIndex, found := slices.BinarySearchFunc(stored, entry.PartNumber, func(part names.Part, number int) int { return cmp.Compare(part.Number, number) })
		if !found || stored[storedIndex].EntityTag != entry.getEntityTag() {
			return nil, newError(codeInvalidPart, "the upload has no part %d with ETag %.100q", entry.PartNumber, entry.ETag)
		}
		part := stored[storedIndex].Object
		for _, declared := range entry.Checksums {
			if actual := newChecksumElement(part); declared.Value != "" && (actual == nil || actual.XMLName.Local != declared.XMLName.Local || actual.Value != declared.Value) {
				return nil, newError(codeInvalidPart, "part %d does not have the %.40s %.100q", entry.PartNumber, declared.XMLName.Local, declared.Value)
			}
		}
		parts = append(parts, part)
	}
	for index, part := range parts[:len(parts)-1] {
		if part.Size < names.MinPartBytes {
			return nil, newError(codeEntityTooSmall, "part %d has %d bytes; each part but the last needs %d", listed[index].PartNumber, part.Size, names.MinPartBytes)
		}
	}
	return parts, nil
}

// planChecksum computes and verifies a composite checksum, or arranges that for a checksum of the whole content.
func planChecksum(header http.Header, completion *names.Completion) error {
	algorithm, declared, err := findChecksum(header)
	if completion.Attributes.Checksum == nil && algorithm != "" {
		completion.Attributes.Checksum = &wire.ObjectChecksum{Algorithm: algorithm}
	}
	checksum := completion.Attributes.Checksum
	if err != nil || checksum == nil {
		return err
	}
	if algorithm != "" && algorithm != checksum.Algorithm {
		return newError(codeInvalidRequest, "the checksum algorithm is %s; the upload's is %s", algorithm, checksum.Algorithm)
	}
	if declaredType := header.Get("X-Amz-Checksum-Type"); declaredType != "" && !strings.EqualFold(declaredType, getChecksumType(checksum)) {
		return newError(codeBadDigest, "x-amz-checksum-type is %s; the upload's is %s", declaredType, getChecksumType(checksum))
	}
	digest := checksumAlgorithms[checksum.Algorithm]()
	verify := func() error {
		if checksum.Digest = digest.Sum(nil); algorithm == "" {
			return nil
		}
		return verifyDigest("the "+algorithm+" checksum", strings.TrimSuffix(declared, "-"+strconv.Itoa(len(completion.Parts))), checksum.Digest)
	}
	if !checksum.IsComposite {
		completion.Digest, completion.Verify = digest, verify
		return nil
	}
	for _, part := range completion.Parts {
		digest.Write(part.Checksum.GetDigest())
	}
	return verify()
}
