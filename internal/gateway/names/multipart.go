package names

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	mathrand "math/rand/v2"
	"slices"
	"time"

	"github.com/selwyn-commons/holdfast/internal/gateway"
	"github.com/selwyn-commons/holdfast/internal/gateway/auth"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// MaxPartNumber is the largest part number; the smallest is 1.
const MaxPartNumber = 10000

// MinPartBytes is the least size of each part but the last.
const MinPartBytes = 5 << 20

// A stream of parts is read in ranges of streamRangeBytes, streamWindow of them ahead.
const (
	streamRangeBytes = 8 << 20
	streamWindow     = 3
)

// Upload describes a multipart upload in progress.
type Upload = wire.MultipartRecord

// Part is a numbered part of a multipart upload. Each part refers to a stored file, so any gateway can read it.
type Part struct {
	Number int
	*Object
}

var errReplacedPart = fmt.Errorf("%w: a part was replaced during the completion", ErrInvalidPart)

func newNoUploadError(name Name, uploadID string) error {
	return fmt.Errorf("%w: upload ID %.100q of %v; it may have been completed or aborted, or have expired", ErrNoUpload, uploadID, name)
}

// CreateUpload starts a multipart upload. It sets the times of upload, which describes the object.
func (s *Store) CreateUpload(ctx context.Context, name Name, upload *Upload) (uploadID string, err error) {
	shard, err := s.findShard(ctx, name)
	if err != nil {
		return "", err
	}
	nowMs := time.Now().UnixMilli()
	upload.CreatedMs, upload.ModifiedMs = nowMs, nowMs
	if actor := auth.GetActor(ctx); actor != nil {
		upload.CreatorAccessKey = actor.AccessKey
	}
	// IDs have one length, so none is a prefix of another, and they sort by age.
	uploadID = fmt.Sprintf("%012x%.26s", nowMs, rand.Text())
	change := &wire.ChangeName{Kind: wire.ChangeName_KIND_CREATE_UPLOAD, Bucket: name.Bucket, Key: name.Key, Upload: upload}
	// Each attempt has its own upload ID, so the key omits that. The shard returns the ID of the attempt that has succeeded.
	if s.hasCatalogVersion5() {
		change.RequestKey = computeChangeKey(ctx, change, nil)
	}
	change.UploadId = uploadID
	result, err := s.changeName(ctx, shard, change, nil)
	return cmp.Or(result.GetUploadId(), uploadID), err
}

// StatUpload returns a multipart upload's description, or ErrNoUpload. For a change, it checks that the actor may continue the upload.
func (s *Store) StatUpload(ctx context.Context, name Name, uploadID string) (*Upload, error) {
	shard, err := s.findShard(ctx, name)
	if err != nil {
		return nil, err
	}
	upload := &Upload{}
	result := shard.readValue(ctx, wire.MakeNameKey(wire.NameTable_NAME_TABLE_UPLOADS, name.Bucket, name.Key, uploadID))
	found, err := result.decodeInto(upload)
	if err == nil && !found {
		err = s.explainAbsence(ctx, shard, name.Bucket, newNoUploadError(name, uploadID))
	} else if err == nil {
		err = checkUploadAccess(ctx, name, upload, false)
	}
	return upload, err
}

func newPartChange(name Name, uploadID string, partNumber int, part *Object) (*wire.ChangeName, error) {
	if partNumber < 1 || partNumber > MaxPartNumber {
		return nil, fmt.Errorf("%w: part number is %d; expected 1 to %d", ErrInvalidPart, partNumber, MaxPartNumber)
	}
	return &wire.ChangeName{
		Kind: wire.ChangeName_KIND_PUT_PART, Bucket: name.Bucket, Key: name.Key, UploadId: uploadID, PartNumber: uint32(partNumber), Object: part,
	}, nil
}

// PutPart stores a received body as a part. The caller closes body.
func (s *Store) PutPart(ctx context.Context, name Name, uploadID string, partNumber int, body *gateway.Upload, attributes Attributes) (*Object, error) {
	change, err := newPartChange(name, uploadID, partNumber, attributes.newObject())
	if err != nil {
		return nil, err
	}
	// A first part that is too small to have a successor is the whole object.
	body.IsPart = partNumber > 1 || body.Size >= MinPartBytes
	part, _, err := s.writeObject(ctx, objectWrite{change: change, upload: body})
	if err == nil {
		body.RetainAsPart()
	}
	return part, err
}

// SliceObject describes size bytes from offset of an object, for PutSlice and Stream.
func SliceObject(object *Object, offset, size int64) *Object {
	return &Object{Sha256: object.Sha256, FileId: object.FileId, FileSize: object.FileSize, Reference: object.Reference, Offset: offset, Size: size}
}

// PutSlice makes the result of SliceObject a part, without moving bytes. It belongs inside Visit of the sliced object.
func (s *Store) PutSlice(ctx context.Context, name Name, uploadID string, partNumber int, slice *Object) (*Object, error) {
	change, err := newPartChange(name, uploadID, partNumber, slice)
	if err != nil {
		return nil, err
	}
	part, _, err := s.writeObject(ctx, objectWrite{change: change})
	return part, err
}

// ListParts returns an upload and its parts in ascending order of number.
func (s *Store) ListParts(ctx context.Context, name Name, uploadID string) (upload *Upload, parts []Part, err error) {
	shard, err := s.findShard(ctx, name)
	if err != nil {
		return nil, nil, err
	}
	// The first read validates the ID; the second shows that the upload did not end during the scan.
	if _, err = s.StatUpload(ctx, name, uploadID); err != nil {
		return nil, nil, err
	}
	err = scanRecords(ctx, shard, wire.MakeNameKey(wire.NameTable_NAME_TABLE_PARTS, uploadID), func(key []byte, object *Object) error {
		parts = append(parts, Part{int(binary.BigEndian.Uint16(key[len(key)-2:])), object})
		return nil
	})
	if err != nil {
		return nil, nil, err
	}
	upload, err = s.StatUpload(ctx, name, uploadID)
	return upload, parts, err
}

// AbortUpload ends a multipart upload and releases its parts.
func (s *Store) AbortUpload(ctx context.Context, name Name, uploadID string) error {
	shard, err := s.findShard(ctx, name)
	if err == nil && checkAccess(ctx, auth.ActionDelete, name) != nil {
		// The shard answers for an upload that has ended, because it knows whether this request ended it.
		var upload *Upload
		if upload, err = s.StatUpload(ctx, name, uploadID); err == nil {
			err = checkUploadAccess(ctx, name, upload, true)
		} else if errors.Is(err, ErrNoUpload) {
			err = nil
		}
	}
	if err == nil {
		_, err = s.changeName(ctx, shard, &wire.ChangeName{Kind: wire.ChangeName_KIND_ABORT_UPLOAD, Bucket: name.Bucket, Key: name.Key, UploadId: uploadID}, nil)
	}
	return err
}

// Completion describes the object that a multipart upload becomes.
type Completion struct {
	// Parts come from ListParts, in the object's order.
	Parts      []*Object
	Attributes Attributes
	Condition  *Condition
	// RequestDigest identifies the request, so that a repetition can be told from another request.
	RequestDigest []byte
	// SuggestedVersionID is zero, or a result of SuggestVersionID.
	SuggestedVersionID uint64
	// Digest, if not nil, receives the whole content. Verify is then called before anything is committed, and may
	// complete Attributes.Checksum.
	Digest io.Writer
	Verify func() error
}

// SuggestVersionID returns an ID that a later completion gives its object, unless the key is changed first or the clocks differ.
// Its low bits are random, and above those of the IDs that a shard issues within a millisecond.
func SuggestVersionID() uint64 {
	return uint64(time.Now().UnixMilli())<<16 | 1<<15 | mathrand.Uint64N(1<<15)
}

// IsWholeFile reports whether parts, of which there is at least one, are the consecutive slices of one file.
func IsWholeFile(parts []*Object) bool {
	var offset int64
	for _, part := range parts {
		if !bytes.Equal(part.Sha256, parts[0].Sha256) || part.Offset != offset {
			return false
		}
		offset += part.Size
	}
	return offset == parts[0].FileSize
}

// sumSealedPartBytes returns the sealed size of the distinct files that are whole parts. The file of a proper slice
// belongs to another object, and so outlasts the completion.
func sumSealedPartBytes(parts []*Object) (sealedBytes int64) {
	isCounted := map[string]bool{}
	for _, part := range parts {
		if part.Size == part.FileSize && !isCounted[string(part.Sha256)] {
			isCounted[string(part.Sha256)] = true
			sealedBytes += crypt.ComputeSealedSize(part.Size)
		}
	}
	return sealedBytes
}

// CompleteUpload joins parts into one file, names it and ends the upload. It takes as long as reading and
// uploading the object, unless the parts are the consecutive slices of one file that has enough copies.
func (s *Store) CompleteUpload(ctx context.Context, name Name, uploadID string, completion Completion) (*Object, error) {
	if len(completion.Parts) == 0 {
		return nil, fmt.Errorf("%w: the list of parts is empty", ErrInvalidPart)
	}
	object, first := completion.Attributes.newObject(), completion.Parts[0]
	object.UploadId, object.CompletionDigest = uploadID, completion.RequestDigest
	for _, part := range completion.Parts {
		object.Size += part.Size
		object.PartSizes = append(object.PartSizes, part.Size)
	}
	write := objectWrite{change: newPutChange(name, object, completion.Condition)}
	write.change.UploadId, write.change.IsNewVersion, write.change.SuggestedVersionId = uploadID, completion.Attributes.IsNewVersion, completion.SuggestedVersionID
	upload, err := s.StatUpload(ctx, name, uploadID)
	if err != nil {
		return nil, err
	}
	object.ModifiedMs = upload.CreatedMs // As in S3, and for the reason that chooseDate gives.
	if IsWholeFile(completion.Parts) {
		object.Sha256, object.FileId, object.FileSize, object.Reference = first.Sha256, first.FileId, first.FileSize, first.Reference
		write.upload, err = s.receiveWholeFile(ctx, object, completion)
	} else {
		write.upload, err = s.receiveObjects(ctx, completion.Digest, object.Size, completion.Parts...)
	}
	if write.upload != nil {
		defer write.upload.Close()
		write.upload.SealedPartBytes = sumSealedPartBytes(completion.Parts)
	}
	if err == nil && completion.Digest != nil {
		err = completion.Verify()
	}
	if err == nil {
		object, _, err = s.writeObject(ctx, write)
	}
	if errors.Is(err, gateway.ErrTakenDown) && len(write.change.Object.FileId) > 0 {
		s.abortRefusedUpload(ctx, name, uploadID, write.change.Object.FileId)
	}
	if errors.Is(err, gateway.ErrNotFound) {
		if _, err = s.StatUpload(ctx, name, uploadID); err == nil {
			err = errReplacedPart
		}
	}
	return object, err
}

// RepeatCompletion returns the object that a completion with requestDigest has made, once its copies meet the
// acknowledgement rule again. It fails with ErrNoUpload if the name has any other object, unless an attempt of this very request has
// succeeded. condition is that of the request, and only identifies it. reportVersionID receives the object's ID before the steps that
// can take as long as an upload.
func (s *Store) RepeatCompletion(ctx context.Context, name Name, uploadID, entityTag string, requestDigest []byte, condition *Condition,
	reportVersionID func(uint64),
) (*Object, error) {
	completion := newPutChange(name, nil, condition)
	completion.UploadId = uploadID
	completionKey := computeChangeKey(ctx, completion, Name{})
	object, err := s.readObject(ctx, name)
	isReplaced := err == nil && (object.UploadId == "" || object.UploadId != uploadID)
	if isReplaced {
		object, err = s.resolveWrite(ctx, name, completionKey, nil, newNoUploadError(name, uploadID))
	}
	if err == nil {
		// An object of release 1 has no digest, but its entity tag covers those of its parts.
		if object.EntityTag != entityTag || (len(object.CompletionDigest) > 0 && !bytes.Equal(object.CompletionDigest, requestDigest)) {
			return nil, fmt.Errorf("%w: upload ID %.100q of %v was completed with other parts or checksums", ErrNoUpload, uploadID, name)
		}
		if reportVersionID(object.VersionId); isReplaced {
			return object, nil
		}
		var upload *gateway.Upload
		if upload, err = s.receiveUnlessConfirmed(ctx, object); upload != nil {
			defer upload.Close()
		}
		var requestKey []byte
		if err == nil {
			requestKey, err = s.chooseRenewalKey(ctx, object, completionKey)
		}
		if err == nil {
			// An object that was replaced meanwhile was still the result of this request.
			if _, err = s.renewReference(ctx, name, object.Sha256, upload, requestKey); errors.Is(err, ErrConditionFailed) {
				err = nil
			}
		}
	}
	if errors.Is(err, gateway.ErrNotFound) {
		// A purge or a takedown has removed the object's file since it was read.
		return s.resolveWrite(ctx, name, completionKey, nil, newNoUploadError(name, uploadID))
	}
	return object, err
}

// chooseRenewalKey returns completionKey, which CompleteUpload derives for this request. If another attempt has committed
// object, the shard then keeps its reference: a concurrent move would take a new one for a write. It returns nil if the
// file lacks that reference, so that the renewal commits.
func (s *Store) chooseRenewalKey(ctx context.Context, object *Object, completionKey []byte) ([]byte, error) {
	if completionKey == nil {
		return nil, nil
	}
	entry := &wire.FileReference{FileId: object.FileId, Reference: object.Reference}
	shard := s.getFileShard(entry)
	response, err := callShard(ctx, shard, wire.CheckReferences, &wire.CheckReferencesRequest{Shard: shard.index, References: []*wire.FileReference{entry}})
	if err != nil || len(response.Missing) > 0 {
		return nil, err
	}
	return completionKey, nil
}

// receiveWholeFile returns nil unless the file that the parts make up must be stored again.
func (s *Store) receiveWholeFile(ctx context.Context, object *Object, completion Completion) (*gateway.Upload, error) {
	if completion.Digest != nil {
		if err := s.Stream(ctx, completion.Digest, completion.Parts...); err != nil {
			return nil, err
		}
	}
	// Proper slices come only from PutSlice, so they copy a name. A part that is a whole file may have been uploaded.
	if !slices.ContainsFunc(completion.Parts, func(part *Object) bool { return part.Size == part.FileSize }) {
		return nil, nil
	}
	return s.receiveUnlessConfirmed(ctx, object)
}

// Stream writes the content of objects or parts to writer, in order. It can fail after a part of the content, so its
// output is not for clients.
func (s *Store) Stream(ctx context.Context, writer io.Writer, objects ...*Object) (err error) {
	type readResult struct {
		content *gateway.Content
		err     error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var window []chan readResult
	writeOldest := func() {
		result := <-window[0]
		if window = window[1:]; err == nil {
			err = result.err
		}
		if result.err == nil {
			if err == nil {
				_, err = result.content.WriteTo(writer)
			}
			result.content.Close()
		}
		if err != nil {
			cancel()
		}
	}
	for _, object := range objects {
		for offset := int64(0); offset < object.Size && err == nil; offset += streamRangeBytes {
			done := make(chan readResult, 1)
			go func() {
				content, err := s.config.Files.Read(ctx, [32]byte(object.Sha256), object.Offset+offset, min(streamRangeBytes, object.Size-offset))
				done <- readResult{content, err}
			}()
			if window = append(window, done); len(window) > streamWindow {
				writeOldest()
			}
		}
	}
	for len(window) > 0 {
		writeOldest()
	}
	return err
}
