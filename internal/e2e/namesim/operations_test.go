package namesim

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/selwyn-commons/holdfast/internal/gateway"
	"github.com/selwyn-commons/holdfast/internal/gateway/auth"
	"github.com/selwyn-commons/holdfast/internal/gateway/names"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

type operation string

const (
	opPut           operation = "put"
	opPutIfAbsent   operation = "put if absent"
	opPutByHash     operation = "put by hash"
	opAttach        operation = "attach"
	opCopy          operation = "copy"
	opCopyVersion   operation = "copy version"
	opMove          operation = "move"
	opDelete        operation = "delete"
	opUndelete      operation = "undelete"
	opPurge         operation = "purge"
	opPurgeVersion  operation = "purge version"
	opRemoveVersion operation = "remove version"
	opDeleteByHash  operation = "delete by hash"
	opTakeDown      operation = "take down"
	opLift          operation = "lift"
	opCreateUpload  operation = "create upload"
	opPutPart       operation = "put part"
	opComplete      operation = "complete"
	opAbort         operation = "abort"
	opRead          operation = "read"
	opReadByHash    operation = "read by hash"
)

// parameters are those of a client's request. Each operation uses only some.
type parameters struct {
	operation operation
	// tag is the idempotency key, and the entity tag of what the request uploads.
	tag string
	// source is that of a copy or a move.
	name, source names.Name
	content      content
	// version is an object or a retained version.
	version    record
	uploadID   string
	partNumber int
}

func (p *parameters) String() string {
	name, version := formatName(p.name), fmt.Sprintf("%s=%v(%s)", formatName(p.version.name), p.version.content, p.version.tag)
	switch p.operation {
	case opPut, opPutIfAbsent, opAttach:
		name += "=" + p.content.String()
	case opPutPart:
		name += fmt.Sprintf(" %d=%v", p.partNumber, p.content)
	case opPutByHash, opDeleteByHash, opTakeDown, opLift, opReadByHash:
		name = p.content.String()
	case opCopy, opMove:
		name = formatName(p.source) + " to " + name
	case opCopyVersion:
		name = version + " to " + name
	case opUndelete, opPurgeVersion, opRemoveVersion:
		name = version
	}
	return fmt.Sprintf("%s: %s %s", p.tag, p.operation, name)
}

type outcome string

const (
	outcomeOK outcome = "ok"
	// outcomePending is 202 for a delete by hash, and a takedown's pending receipt.
	outcomePending outcome = "pending"
	// outcomeUnavailable is 503 or a lost connection. The attempt may take effect.
	outcomeUnavailable  outcome = "503"
	outcomeNoObject     outcome = "404 no object"
	outcomeNoVersion    outcome = "404 no version"
	outcomeNoFile       outcome = "404 no file"
	outcomeNoUpload     outcome = "404 no upload"
	outcomeInvalidPart  outcome = "400 invalid part"
	outcomeNamed        outcome = "409 has names"
	outcomeConflict     outcome = "412 condition failed"
	outcomeOverQuota    outcome = "403 over quota"
	outcomeTakenDown    outcome = "451 taken down"
	outcomeNoTakedown   outcome = "404 no takedown"
	outcomeUnauthorized outcome = "401 credential suspended"
	outcomeOther        outcome = "500"
)

var outcomesByError = []struct {
	err     error
	outcome outcome
}{
	{nil, outcomeOK}, {gateway.ErrDeletePending, outcomePending}, {auth.ErrInvalidCredential, outcomeUnauthorized},
	{gateway.ErrUnavailable, outcomeUnavailable}, {gateway.ErrRefused, outcomeUnavailable}, {gateway.ErrOutcomeUnknown, outcomeUnavailable},
	{gateway.ErrOverloaded, outcomeUnavailable},
	{names.ErrNoObject, outcomeNoObject}, {names.ErrNoVersion, outcomeNoVersion}, {gateway.ErrNotFound, outcomeNoFile},
	{names.ErrNoUpload, outcomeNoUpload}, {names.ErrInvalidPart, outcomeInvalidPart}, {gateway.ErrReferenced, outcomeNamed},
	{names.ErrConditionFailed, outcomeConflict}, {names.ErrOtherContent, outcomeConflict}, {names.ErrOtherMetadata, outcomeConflict},
	{names.ErrQuotaExceeded, outcomeOverQuota}, {gateway.ErrTakenDown, outcomeTakenDown}, {names.ErrNoTakedown, outcomeNoTakedown},
}

// answer is what a client gets for one attempt.
type answer struct {
	outcome outcome
	err     error
	// tag is that of the object which was read or written.
	tag      string
	uploadID string
	// hasWrongBytes is set if a read returned other bytes than those of its hash.
	hasWrongBytes bool
}

func (a answer) String() string {
	if a.outcome == outcomeUnavailable || a.outcome == outcomeOther {
		return fmt.Sprintf("%s (%.160s)", a.outcome, a.err)
	}
	return strings.TrimSpace(fmt.Sprint(a.outcome, " ", a.tag))
}

// serveRequest makes the calls that the HTTP and S3 handlers make.
func (g *gatewayProcess) serveRequest(ctx context.Context, p *parameters) (result answer) {
	object, err := g.executeOperation(ctx, p, &result)
	result.err, result.outcome, result.tag = err, outcomeOther, object.GetEntityTag()
	for _, entry := range slices.Backward(outcomesByError) {
		if errors.Is(err, entry.err) {
			result.outcome = entry.outcome
		}
	}
	if ctx.Err() != nil {
		return answer{outcome: outcomeUnavailable, err: errors.New("the client got no response")}
	}
	return result
}

func (g *gatewayProcess) executeOperation(ctx context.Context, p *parameters, result *answer) (object *names.Object, err error) {
	store, hash := g.store, p.content.computeHash()
	switch p.operation {
	case opPut, opPutIfAbsent, opPutByHash, opAttach, opPutPart:
		return g.upload(ctx, p)
	case opCopy:
		return store.Copy(ctx, p.source, p.name, names.CopyOptions{})
	case opCopyVersion:
		return store.Copy(ctx, p.source, p.name, names.CopyOptions{VersionID: &p.version.id})
	case opMove:
		return store.Transfer(ctx, p.source, p.name, names.TransferOptions{IsMove: true, MayOverwrite: true, CheckSource: func(*names.Object) error { return nil }})
	case opDelete:
		err = store.Delete(ctx, p.name, nil)
	case opUndelete:
		object, _, err = store.Undelete(ctx, p.name, names.UndeleteOptions{VersionID: &p.version.id, MayOverwrite: true})
	case opPurge:
		err = store.Purge(ctx, p.name)
	case opPurgeVersion:
		err = store.PurgeVersion(ctx, p.name, p.version.id)
	case opRemoveVersion:
		_, err = store.RemoveVersion(ctx, p.name, p.version.id)
	case opDeleteByHash:
		err = store.DeleteFile(ctx, hash)
	case opTakeDown:
		var receipt *names.Receipt
		if receipt, err = store.TakeDown(ctx, hash, "simulation"); err == nil && receipt.Stage == wire.Takedown_STAGE_STARTED {
			err = gateway.ErrDeletePending
		}
	case opLift:
		_, err = store.LiftTakedown(ctx, hash)
	case opCreateUpload:
		result.uploadID, err = store.CreateUpload(ctx, p.name, &names.Upload{})
	case opComplete:
		return g.completeUpload(ctx, p)
	case opAbort:
		err = store.AbortUpload(ctx, p.name, p.uploadID)
	case opRead:
		err = store.Visit(ctx, p.name, func(found *names.Object) error {
			object = found
			return g.readFile(ctx, [32]byte(found.Sha256), result)
		})
	case opReadByHash:
		err = g.readFile(ctx, hash, result)
	}
	return object, err
}

// newAttributes also puts tag into a header, because an overwrite with equal content and headers retains nothing.
func newAttributes(tag string) names.Attributes {
	return names.Attributes{EntityTag: tag, Headers: []*wire.ObjectHeader{{Name: "x-amz-meta-tag", Value: []byte(tag)}}}
}

func (g *gatewayProcess) upload(ctx context.Context, p *parameters) (object *names.Object, err error) {
	var received *names.Received
	if p.operation == opAttach {
		received, err = g.store.ReceiveStored(ctx, p.content.computeHash())
	} else {
		received, err = g.store.Receive(ctx, bytes.NewReader(contentBytes[p.content]), p.content.getSize())
	}
	if err != nil {
		return g.store.ResolvePut(ctx, p.name, p.content.computeHash(), err)
	}
	defer received.Close()
	switch attributes := newAttributes(p.tag); p.operation {
	case opPutByHash:
		_, err = g.files.Store(ctx, received.Upload, nil)
		return nil, err
	case opPutPart:
		return g.store.PutPart(ctx, p.name, p.uploadID, p.partNumber, received.Upload, attributes)
	case opPutIfAbsent:
		return g.store.Put(ctx, p.name, received.Upload, attributes, &names.Condition{IsAbsent: true})
	default:
		return g.store.Put(ctx, p.name, received.Upload, attributes, nil)
	}
}

// completeUpload joins the parts A and B if the upload has exactly those, and otherwise takes its first part.
func (g *gatewayProcess) completeUpload(ctx context.Context, p *parameters) (object *names.Object, err error) {
	_, parts, err := g.store.ListParts(ctx, p.name, p.uploadID)
	if err == nil {
		completion := names.Completion{Attributes: newAttributes(p.tag), RequestDigest: []byte(p.tag)}
		for index, part := range parts {
			if index == 0 || findContent(parts[0].Sha256) == 0 && findContent(part.Sha256) == 1 {
				completion.Parts = append(completion.Parts, part.Object)
			}
		}
		object, err = g.store.CompleteUpload(ctx, p.name, p.uploadID, completion)
	}
	if errors.Is(err, names.ErrNoUpload) {
		return g.store.RepeatCompletion(ctx, p.name, p.uploadID, p.tag, []byte(p.tag), nil, func(uint64) {})
	}
	return object, err
}

func (g *gatewayProcess) readFile(ctx context.Context, hash [32]byte, result *answer) error {
	response, err := g.files.Read(ctx, hash, 0, -1)
	if err != nil {
		return err
	}
	defer response.Close()
	var body bytes.Buffer
	_, err = response.WriteTo(&body)
	result.hasWrongBytes = sha256.Sum256(body.Bytes()) != hash
	return err
}
