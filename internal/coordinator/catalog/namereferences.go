package catalog

import (
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// This file has the references that a shard's names use, release or abort. filereferences.go has those of its files.

const prefixNamed = 'N' // reference -> empty, while an object, retained version or part of this shard uses it

func makeReleasedKey(reference []byte) []byte {
	return makeIDKey(byte(wire.NameTable_NAME_TABLE_RELEASED), reference)
}

// isAborted reports whether a cancellation, a delete or a sweep may have removed a reference or a share that has had no name.
func (t *shardTransaction) isAborted(reference []byte) bool {
	return wire.GetReferenceTime(reference) < t.readAbortTime() || t.read(makeIDKey(prefixOutcome, reference), &wire.NameResult{})
}

func (t *shardTransaction) releaseReference(object *wire.ObjectRecord, result *wire.NameResult) {
	if object != nil {
		t.remove(makeIDKey(prefixNamed, object.Reference))
		t.write(makeReleasedKey(object.Reference), &wire.FileReference{FileId: object.FileId, Reference: object.Reference})
		result.HasReleased = true
	}
}

// markExpired follows the release of a reference, and sets wire.FileReference.IsExpired.
func (t *shardTransaction) markExpired(fileID, reference []byte) {
	if t.hasCatalogVersion5() {
		t.write(makeReleasedKey(reference), &wire.FileReference{FileId: fileID, Reference: reference, IsExpired: true})
	}
}

// cancelChange gives a change its final result, and releases its reference unless a name has taken that.
func (t *shardTransaction) cancelChange(entry *wire.FileReference) *wire.NameResult {
	result, outcomeKey := &wire.NameResult{}, makeIDKey(prefixOutcome, entry.Reference)
	if t.read(outcomeKey, result) && isFinal(result) {
		return result
	}
	result = &wire.NameResult{Status: wire.NameResult_STATUS_EXPIRED}
	if len(entry.FileId) > 0 && !t.read(makeIDKey(prefixNamed, entry.Reference), &wire.Empty{}) {
		t.releaseReference(&wire.ObjectRecord{FileId: entry.FileId, Reference: entry.Reference}, result)
	}
	if wire.GetReferenceTime(entry.Reference) >= t.readAbortTime() {
		t.write(outcomeKey, result)
	}
	return result
}

func (t *shardTransaction) abortReferences(command *wire.AbortReferences) (aborted []*wire.FileReference) {
	abortTime := t.readAbortTime()
	if command.BeforeMs > abortTime {
		t.fail(t.batch.DeleteRange(makeKey(prefixOutcome, uint64(abortTime)), makeKey(prefixOutcome, uint64(command.BeforeMs)), nil))
		if t.hasCatalogVersion5() {
			t.fail(t.batch.DeleteRange(makeKey(prefixRemoved, uint64(abortTime)), makeKey(prefixRemoved, uint64(command.BeforeMs)), nil))
		}
		abortTime = command.BeforeMs
		t.write(makeKey(prefixAbortTime), wrapperspb.Int64(abortTime))
		if !t.hasCatalogVersion5() {
			t.openChangeLog(false).advancePeriod(abortTime)
			t.trimFeed(abortTime - wire.FeedRetention.Milliseconds())
		}
	}
	for _, entry := range command.References {
		if len(entry.Reference) != wire.ReferenceSize || t.read(makeIDKey(prefixNamed, entry.Reference), &wire.Empty{}) {
			continue
		}
		outcome, outcomeKey := &wire.NameResult{}, makeIDKey(prefixOutcome, entry.Reference)
		switch {
		case wire.GetReferenceTime(entry.Reference) < abortTime:
			if aborted = append(aborted, entry); t.hasCatalogVersion5() {
				// The reference stays refused if recordClock lowers the abort time.
				t.write(outcomeKey, &wire.NameResult{Status: wire.NameResult_STATUS_EXPIRED})
			}
		case command.IncludesRecent && t.hasCatalogVersion5():
			// A change that has had its name keeps its result, or a duplicate of it would make its gateway write again.
			if aborted = append(aborted, entry); !t.read(outcomeKey, outcome) || !isFinal(outcome) {
				t.write(outcomeKey, &wire.NameResult{Status: wire.NameResult_STATUS_REFERENCE_ABORTED})
				t.write(makeReleasedKey(entry.Reference), entry)
			}
		}
	}
	return aborted
}
