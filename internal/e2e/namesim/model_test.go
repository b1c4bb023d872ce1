package namesim

import (
	"fmt"
	"slices"
	"time"

	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// The model is written from the manual. It sees the clients' requests and answers, and the state after each commit. It knows nothing of
// how names keep their files. changes_test.go has the changes that a request may make, and answers_test.go the answers that it may get.

type rule string

const (
	ruleNameHasFile       rule = "a name has its file"
	ruleRequestedChange   rule = "each change has a request, which takes effect once"
	ruleRetention         rule = "a replaced object is retained"
	ruleKeptByHash        rule = "content that was stored by hash stays"
	ruleTakedown          rule = "content that was taken down stays away"
	ruleQuota             rule = "a bucket stays within its quota"
	ruleSuccess           rule = "a success was true during its request"
	ruleRefusal           rule = "a refusal was true during its request"
	ruleRefusalHasNoTrace rule = "a refused request has changed nothing"
	ruleLastName          rule = "content goes with its last name"
	ruleDeletedIsNotRead  rule = "no read returns content after its confirmed removal"
	ruleAvailability      rule = "a request gets no 503 without a fault"
	ruleExpiry            rule = "versions and parts expire"
	ruleNoLeak            rule = "content without a name is removed"
	ruleWholeDelete       rule = "an interrupted delete by hash ends with all or none of its effects"
	ruleDeletedByHash     rule = "content does not outlast its delete by hash"
)

// violation is a breach of a rule.
type violation struct {
	Rule    rule
	Message string
	// Operation, Outcome and WasInterrupted describe the request that the breach is about, if there is one.
	Operation      operation
	Outcome        outcome
	WasInterrupted bool
	// HasObject means that an object has the request's content.
	HasObject bool
	// LossKinds has the accepted losses so far.
	LossKinds []faultKind
	// FollowsInterruptedDelete means that a delete by hash has got 503.
	FollowsInterruptedDelete bool
	// TraceLength is the number of lines of the trace up to the breach.
	TraceLength int
}

// request is all attempts that share an idempotency key.
type request struct {
	parameters
	startTime time.Time
	// These are steps. endStep is zero while the request may take effect, and firstEffectStep until only it explains a change.
	startStep, endStep, firstEffectStep int
	attemptCount, runningCount          int
	wasInterrupted, hasSucceeded        bool
	lastOutcome                         outcome
	// precedesLoss is set if an accepted loss followed the request's start, which voids the promises of its answers.
	precedesLoss bool
}

func (r *request) isOpen() bool { return r.endStep == 0 }

// isOpenSince reports whether the request may have taken effect at step or later.
func (r *request) isOpenSince(step int) bool { return r.isOpen() || r.endStep >= step }

// contentModel has what clients know of a content beyond the state.
type contentModel struct {
	// keptBy is the acknowledged upload by hash that keeps the content, or nil. mayBeKept also covers unacknowledged ones, and losses.
	keptBy    *request
	mayBeKept bool
	// deletedBy is the delete by hash whose success has left the file, or nil.
	deletedBy *request
	// confirmedBy is the request whose answer says that no gateway serves the content. It is nil once the content is stored again.
	confirmedBy *request
	// isTakenDown is set from a complete receipt until a lift may have taken effect.
	isTakenDown bool
	// mayLackFile is set from a loss until the content is stored. Peers may have copies of the lost time while mayBeUnrecorded is.
	mayLackFile, mayBeUnrecorded bool
	// mayAwaitRecover is set by a loss if the peers may have removed or written the content in the lost time.
	mayAwaitRecover bool
}

type model struct {
	tracef          func(format string, arguments ...any)
	countTraceLines func() int
	// states has an element for each step: a commit that clients can see, or the start or the end of an attempt.
	states   []*state
	requests []*request
	changes  []*change
	contents [contentCount]contentModel
	// lossStep is that of the last accepted loss, or zero. isRecovering is set from it until recover --finish.
	lossStep     int
	isRecovering bool
	lossKinds    []faultKind
	violations   []violation
}

func newModel(tracef func(string, ...any), countTraceLines func() int) *model {
	return &model{tracef: tracef, countTraceLines: countTraceLines, states: []*state{{}}}
}

func (m *model) getStep() int { return len(m.states) - 1 }

func (m *model) getState() *state { return m.states[m.getStep()] }

func (m *model) addStep() int {
	m.states = append(m.states, m.getState())
	return m.getStep()
}

// heldSince reports whether isTrue accepts the state of step or a later one.
func (m *model) heldSince(step int, isTrue func(*state) bool) bool {
	return slices.ContainsFunc(m.states[step:], isTrue)
}

func (m *model) hadRecordSince(step int, isSelected func(record) bool) bool {
	return m.heldSince(step, func(s *state) bool { return s.hasRecord(isSelected) })
}

func (m *model) lackedRecordSince(step int, isSelected func(record) bool) bool {
	return m.heldSince(step, func(s *state) bool { return !s.hasRecord(isSelected) })
}

// hasRequestSince reports whether a request that isSelected accepts may have taken effect at step or later.
func (m *model) hasRequestSince(step int, isSelected func(*request) bool) bool {
	return slices.ContainsFunc(m.requests, func(r *request) bool { return r.isOpenSince(step) && isSelected(r) })
}

func matchOperation(expected operation, c content) func(*request) bool {
	return func(r *request) bool { return r.operation == expected && r.content == c }
}

// mayUpload reports whether r sends the bytes of c, and so may store it again after its removal.
func (m *model) mayUpload(r *request, c content) bool {
	switch r.operation {
	case opPut, opPutIfAbsent, opPutByHash, opPutPart:
		return r.content == c
	case opAttach:
		return r.content == c && m.contents[c].mayBeUnrecorded
	}
	return r.operation == opComplete
}

// mayWrite reports whether r may give c a name.
func (m *model) mayWrite(r *request, c content) bool {
	switch r.operation {
	case opAttach:
		return r.content == c
	case opCopyVersion, opUndelete:
		return r.version.content == c
	case opCopy, opMove:
		return m.hadRecordSince(r.startStep, func(source record) bool {
			return source.kind == kindObject && source.name == r.source && source.content == c
		})
	case opRemoveVersion:
		return m.hadRecordSince(r.startStep, func(covered record) bool { return covered.name == r.name && covered.content == c })
	}
	return m.mayUpload(r, c)
}

// mayKeepFile reports whether a request that was open at step or later may keep c without a name. A loss may have taken a write's name.
func (m *model) mayKeepFile(step int, c content) bool {
	return m.hasRequestSince(step, func(r *request) bool { return matchOperation(opPutByHash, c)(r) || r.precedesLoss && m.mayWrite(r, c) })
}

// report records only a rule's first breach for each operation. r may be nil.
func (m *model) report(broken rule, r *request, format string, arguments ...any) {
	added := violation{Rule: broken, Message: fmt.Sprintf(format, arguments...), LossKinds: slices.Clone(m.lossKinds)}
	added.FollowsInterruptedDelete = slices.ContainsFunc(m.requests, func(other *request) bool { return other.operation == opDeleteByHash && other.wasInterrupted })
	if r != nil {
		added.Message = fmt.Sprintf("%v: %s", r, added.Message)
		added.Operation, added.Outcome, added.WasInterrupted = r.operation, r.lastOutcome, r.wasInterrupted
		added.HasObject = m.getState().hasRecord(func(object record) bool { return object.kind == kindObject && object.content == r.content })
	}
	if !slices.ContainsFunc(m.violations, func(other violation) bool { return other.Rule == broken && other.Operation == added.Operation }) {
		m.tracef("VIOLATION of %q: %s", broken, added.Message)
		added.TraceLength = m.countTraceLines()
		m.violations = append(m.violations, added)
	}
}

// observeLoss adopts the restored state, which may be any mix of earlier ones.
func (m *model) observeLoss(kind faultKind, restored *state) {
	m.states, m.changes, m.isRecovering = append(m.states, restored), nil, true
	m.lossStep, m.lossKinds = m.getStep(), append(m.lossKinds, kind)
	for _, r := range m.requests {
		// The loss may have taken the record of a success, so that an attempt in progress takes effect again.
		if r.precedesLoss = true; r.runningCount > 0 {
			r.endStep = 0
		}
	}
	for c := range content(contentCount) {
		wasUploaded := slices.ContainsFunc(m.requests, func(r *request) bool { return m.mayUpload(r, c) })
		firstStoredStep := slices.IndexFunc(m.states, func(s *state) bool { return s.isStored[c] })
		m.contents[c] = contentModel{
			mayBeKept: restored.isStored[c] || m.mayKeepFile(m.lossStep, c), mayLackFile: !restored.isStored[c],
			mayBeUnrecorded: wasUploaded, mayAwaitRecover: wasUploaded && m.heldSince(max(firstStoredStep, 0), func(s *state) bool { return !s.isStored[c] }),
		}
	}
	m.tracef("    restored: %v, stored %v", restored.records, restored.isStored)
}

// checkQuiescence follows two hours without a request or a fault, in which the cluster has swept.
func (m *model) checkQuiescence() {
	step, current := m.addStep(), m.getState()
	for _, r := range m.requests {
		if r.isOpen() && r.operation == opDeleteByHash && r.firstEffectStep != 0 && !r.precedesLoss && current.hasRecord(m.matchDeletedVersion(r)) {
			m.report(ruleWholeDelete, r, "it has purged only some versions")
		}
		if r.isOpen() {
			r.endStep = step
		}
	}
	for _, r := range current.records {
		if r.kind == kindVersion && time.Since(r.endedAt) > retentions[r.name.Bucket]+quiescenceTime {
			m.report(ruleExpiry, nil, "%v remains %v after its end", r, time.Since(r.endedAt).Round(time.Second))
		}
		if current.isBlocked(r.content) && m.lossStep == 0 {
			m.report(ruleTakedown, nil, "%v remains although its takedown has begun", r)
		}
	}
	for c := range content(contentCount) {
		switch known := &m.contents[c]; {
		case !current.isStored[c] || current.hasContent(c) || known.mayBeKept:
		case known.deletedBy != nil && !m.heldSince(known.deletedBy.endStep, func(s *state) bool { return s.hasContent(c) }):
			m.report(ruleDeletedByHash, known.deletedBy, "the file remains, although no upload of it has succeeded since")
		case !known.mayBeUnrecorded:
			m.report(ruleNoLeak, nil, "%v remains without a name", c)
		}
	}
}

// checkExpiry follows a time that exceeds every retention and wire.UploadTimeout.
func (m *model) checkExpiry() {
	for _, r := range m.getState().records {
		if r.kind != kindObject {
			m.report(ruleExpiry, nil, "%v remains after %v", r, wire.UploadTimeout)
		}
	}
}
