package catalog

// A proxy can deliver one signed request twice. The signature is no idempotency key, because equal requests that a client
// signs in one second share it. But all of those began within that second, so each is concurrent with any later change
// of the key, and may be ordered just before it, where it has no effect.

import (
	"time"

	"github.com/selwyn-commons/holdfast/internal/wire"
)

// signaturePeriod is the resolution of a signature's date, with a margin for the rates of clocks.
const signaturePeriod = 1100 * time.Millisecond

// findOvertakenSignature returns the result of the first change with the signature of change, if the key was changed
// over signaturePeriod after that, and otherwise nil. Only the deadlines of one term are comparable.
func (l *changeLog) findOvertakenSignature(change *wire.ChangeName) *wire.NameResult {
	first := l.findRequest(change.SignatureKey)
	if first.GetDeadline() == nil {
		return nil
	}
	latest := l.readRecentChange(makeObjectKey(change)).Deadline
	if latest.GetTermId() != first.Deadline.TermId || latest.GetElapsedMs()-first.Deadline.ElapsedMs <= signaturePeriod.Milliseconds() {
		return nil
	}
	return first
}

// recordSignature stores result, unless an earlier change had the signature of change.
func (l *changeLog) recordSignature(change *wire.ChangeName, result *wire.NameResult) {
	if l.findRequest(change.SignatureKey) == nil {
		result.Deadline = change.Deadline
		l.recordRequest(change.SignatureKey, result)
	}
}
