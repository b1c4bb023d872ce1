package namesim

import (
	"cmp"
	"slices"
	"time"

	"github.com/selwyn-commons/holdfast/internal/gateway/names"
)

// attempt is one transmission of a request.
type attempt struct {
	*request
	step int
	// isUndisturbed means that no fault and no other attempt was near it. The workload sets it before observeAnswer.
	isUndisturbed bool
}

func (m *model) addRequest(p parameters) *request {
	r := &request{parameters: p, startTime: time.Now(), startStep: m.addStep()}
	m.requests = append(m.requests, r)
	return r
}

func (m *model) beginAttempt(r *request) *attempt {
	r.attemptCount, r.runningCount = r.attemptCount+1, r.runningCount+1
	switch known := &m.contents[r.content]; {
	case r.hasSucceeded:
	case r.operation == opPutByHash:
		known.mayBeKept = true
	case r.operation == opLift:
		known.isTakenDown = false
	}
	return &attempt{request: r, step: m.addStep()}
}

func (m *model) observeAnswer(a *attempt, result answer) {
	r, step := a.request, m.addStep()
	isSuccess := result.outcome == outcomeOK || result.outcome == outcomePending
	r.runningCount, r.lastOutcome = r.runningCount-1, result.outcome
	switch {
	case r.precedesLoss:
	case result.outcome == outcomeUnavailable:
		if a.isUndisturbed && !m.mayBeUnavailable(r) {
			m.report(ruleAvailability, r, "%v", result.err)
		}
	case isSuccess && !m.isSuccessTrue(a, result), result.hasWrongBytes:
		m.report(ruleSuccess, r, "no state permits %v", result)
	case isSuccess:
		m.recordSuccess(a, result)
	case !m.isRefusalTrue(a, result.outcome):
		m.report(ruleRefusal, r, "no state permits %v", result)
	default:
		m.checkNoEffect(a)
	}
	r.wasInterrupted, r.hasSucceeded = r.wasInterrupted || result.outcome == outcomeUnavailable || r.precedesLoss, r.hasSucceeded || isSuccess
	if r.isOpen() && (isSuccess && !r.precedesLoss || !r.wasInterrupted && r.runningCount == 0) {
		r.endStep = step
	}
}

// mayBeUnavailable reports whether r may need content that the catalog cannot call absent, or of a name that lost its file.
func (m *model) mayBeUnavailable(r *request) bool {
	for c := range content(contentCount) {
		isUnknown := m.isRecovering && m.heldSince(r.startStep, func(s *state) bool { return !s.isStored[c] })
		switch r.operation {
		case opReadByHash, opDeleteByHash, opAttach:
			if isUnknown && r.content == c {
				return true
			}
		case opRead, opCopy, opCopyVersion, opMove, opUndelete, opComplete:
			if m.contents[c].mayLackFile && m.getState().hasContent(c) {
				return true
			}
		}
		// The simulation does not run holdfast recover.
		if m.mayUpload(r, c) && m.contents[c].mayAwaitRecover {
			return true
		}
	}
	return false
}

func matchObject(name names.Name) func(record) bool {
	return func(r record) bool { return r.kind == kindObject && r.name == name }
}

func matchVersion(version record) func(record) bool {
	return func(r record) bool { return r.kind != kindPart && r.name == version.name && r.id == version.id }
}

// matchReferrer selects what makes a delete by hash fail.
func matchReferrer(c content) func(record) bool {
	return func(r record) bool { return r.kind != kindVersion && r.content == c }
}

func (m *model) isSuccessTrue(a *attempt, result answer) bool {
	r, c, start := a.request, a.content, a.startStep
	switch r.operation {
	case opPut, opPutIfAbsent, opAttach, opComplete:
		return result.tag == r.tag && m.hasCopied(r, r.tag)
	case opCopyVersion, opUndelete:
		return result.tag == r.version.tag && m.hasCopied(r, result.tag)
	case opCopy, opMove:
		isSource := func(source record) bool { return matchObject(r.source)(source) && source.tag == result.tag }
		// A source that is written meanwhile stays.
		isRewritten := m.hasRequestSince(start, func(other *request) bool { return other != r && other.name == r.source && other.operation != opRead })
		return m.hadRecordSince(start, isSource) && m.hasCopied(r, result.tag) && (r.operation == opCopy || isRewritten || m.lackedRecordSince(start, isSource))
	case opPutPart:
		return m.hadRecordSince(start, func(part record) bool { return part.tag == r.tag })
	case opPutByHash:
		return m.heldSince(start, func(s *state) bool { return s.isStored[c] })
	case opDelete:
		return m.lackedRecordSince(start, matchObject(r.name))
	case opPurge:
		return m.lackedRecordSince(start, func(left record) bool { return left.name == r.name && left.kind != kindPart })
	case opPurgeVersion, opRemoveVersion:
		return !m.getState().hasRecord(matchVersion(r.version))
	case opAbort:
		return !m.getState().hasRecord(func(part record) bool { return part.uploadID == r.uploadID })
	case opDeleteByHash:
		if m.heldSince(start, func(s *state) bool { return s.isBlocked(c) && !s.isStored[c] }) {
			return true // The takedown removes the names.
		}
		hasEarlierRecord := m.getState().hasRecord(func(left record) bool {
			return left.content == c && left.kind != kindPart && m.states[start].hasRecord(matchVersion(left))
		})
		isUploaded := m.hasRequestSince(start, func(other *request) bool { return m.mayUpload(other, c) })
		return !hasEarlierRecord && m.lackedRecordSince(start, matchReferrer(c)) && (isUploaded || m.heldSince(start, func(s *state) bool { return !s.isStored[c] }))
	case opTakeDown:
		return m.heldSince(start, func(s *state) bool {
			return s.isBlocked(c) && (result.outcome == outcomePending || !s.isStored[c] && !s.hasContent(c))
		}) ||
			m.hasRequestSince(start, matchOperation(opLift, c))
	case opLift:
		return m.heldSince(start, func(s *state) bool { return !s.isBlocked(c) }) || m.hasRequestSince(start, matchOperation(opTakeDown, c))
	case opRead:
		return m.hadRecordSince(a.step, func(object record) bool { return matchObject(r.name)(object) && object.tag == result.tag })
	case opReadByHash:
		return m.contents[c].mayBeUnrecorded || m.heldSince(0, func(s *state) bool { return s.isStored[c] })
	}
	return true
}

// recordSuccess notes what a true success promises for the future.
func (m *model) recordSuccess(a *attempt, result answer) {
	r, c, current, known := a.request, a.content, m.getState(), &m.contents[a.content]
	isRemoval := func(other *request) bool {
		return matchOperation(opTakeDown, c)(other) || matchOperation(opDeleteByHash, c)(other) && (other.firstEffectStep == 0 || other.firstEffectStep > r.startStep)
	}
	switch {
	case r.operation == opReadByHash:
		if known.confirmedBy != nil && known.confirmedBy.endStep < a.step {
			m.report(ruleDeletedIsNotRead, known.confirmedBy, "%v was served to %s", c, r.tag)
		}
	case r.hasSucceeded:
	case r.operation == opPutByHash && !m.hasRequestSince(r.startStep, isRemoval):
		if known.keptBy = r; !current.isStored[c] {
			m.report(ruleKeptByHash, r, "the file is gone")
		}
	case r.operation == opDeleteByHash:
		if known.keptBy != nil && (r.firstEffectStep == 0 || known.keptBy.startStep < r.firstEffectStep) {
			known.keptBy = nil
		}
		known.mayBeKept = known.keptBy != nil || m.mayKeepFile(r.startStep, c)
		if known.mayBeUnrecorded = known.mayBeUnrecorded && result.outcome != outcomeOK; current.isStored[c] {
			known.deletedBy = r
		} else if result.outcome == outcomeOK && !m.hasRequestSince(r.startStep, func(other *request) bool { return m.mayUpload(other, c) }) {
			known.confirmedBy = r
		}
	case r.operation == opTakeDown && result.outcome == outcomeOK && !m.hasRequestSince(r.startStep, matchOperation(opLift, c)):
		known.confirmedBy, known.isTakenDown = r, true
	case r.operation == opDelete, r.operation == opPurge, r.operation == opPurgeVersion, r.operation == opRemoveVersion:
		m.checkLastNames(r)
	}
}

// checkLastNames requires that the files are gone whose last names r has removed.
func (m *model) checkLastNames(r *request) {
	for _, made := range m.changes {
		if len(made.candidates) != 1 || made.candidates[0].request != r {
			continue
		}
		for _, ended := range made.ended {
			c, known := ended.content, &m.contents[ended.content]
			// Each of these may have had the content after the change, or may be the one that removes it.
			isConcurrent := m.hasRequestSince(made.step, func(other *request) bool { return other != r && m.mayWrite(other, c) })
			switch {
			case known.mayBeKept || known.mayBeUnrecorded || isConcurrent || m.heldSince(made.step, func(s *state) bool { return s.hasContent(c) }):
			case m.getState().isStored[c] && !m.heldSince(made.step, func(s *state) bool { return !s.isStored[c] }):
				m.report(ruleLastName, r, "%v is still stored", c)
			case !m.getState().isStored[c]:
				known.confirmedBy = r
			}
		}
	}
}

func (m *model) isRefusalTrue(a *attempt, refusal outcome) bool {
	r, c, start := a.request, a.content, a.startStep
	switch refusal {
	case outcomeNoObject:
		return m.lackedRecordSince(start, matchObject(cmp.Or(r.source, r.name)))
	case outcomeNoVersion:
		return m.lackedRecordSince(start, matchVersion(r.version))
	case outcomeNoFile:
		return (r.operation == opAttach || r.operation == opReadByHash) && m.heldSince(start, func(s *state) bool { return !s.isStored[c] || s.isBlocked(c) })
	case outcomeNoUpload, outcomeInvalidPart:
		// A state has no upload without parts, so this checks only that the upload has had none.
		isPart := func(part record) bool { return part.uploadID == r.uploadID }
		lacksFile := m.heldSince(start, func(s *state) bool {
			return s.hasRecord(func(part record) bool { return isPart(part) && !s.isStored[part.content] })
		})
		isReplaced := m.hasRequestSince(start, func(other *request) bool { return other != r && other.uploadID == r.uploadID })
		return r.uploadID != "" && (m.lackedRecordSince(start, isPart) || refusal == outcomeInvalidPart && (lacksFile || isReplaced))
	case outcomeNamed:
		// A write in progress may count as its name.
		return m.hadRecordSince(start, matchReferrer(c)) || m.hasRequestSince(start, func(other *request) bool { return m.mayWrite(other, c) })
	case outcomeConflict:
		switch r.operation {
		case opPutIfAbsent:
			return m.hadRecordSince(start, matchObject(r.name))
		case opPurgeVersion:
			return m.hadRecordSince(start, func(object record) bool { return object.kind == kindObject && matchVersion(r.version)(object) })
		case opMove:
			return m.heldSince(start, func(s *state) bool {
				source, destination := s.findObject(r.source), s.findObject(r.name)
				return source != nil && (destination == nil || destination.content != source.content)
			}) && m.hadRecordSince(start, matchObject(r.name))
		}
	case outcomeOverQuota:
		return r.name.Bucket == quotaBucket && m.heldSince(start, func(s *state) bool { return m.countMostBytes(s, start) > quotaBytes })
	case outcomeTakenDown:
		return m.heldSince(start, func(s *state) bool {
			return slices.ContainsFunc([]content{0, 1, 2}, func(blocked content) bool {
				isRead := r.operation == opRead && s.hasRecord(func(object record) bool { return object.name == r.name && object.content == blocked })
				return s.isBlocked(blocked) && (isRead || m.mayWrite(r, blocked))
			})
		})
	case outcomeNoTakedown:
		return !m.states[start].isBlocked(c)
	}
	return false
}

// countMostBytes counts every record of quotaBucket, and the largest content for each request to it that was open at step or later.
func (m *model) countMostBytes(s *state, step int) (byteCount int64) {
	for _, r := range s.records {
		if r.name.Bucket == quotaBucket {
			byteCount += r.content.getSize()
		}
	}
	for _, r := range m.requests {
		var size int64
		for c := range content(contentCount) {
			if r.isOpenSince(step) && r.name.Bucket == quotaBucket && m.mayWrite(r, c) {
				size = c.getSize()
			}
		}
		byteCount += size * int64(r.attemptCount)
	}
	return byteCount
}

// checkNoEffect follows a refusal. A concurrent attempt may take effect after the refusal was decided, and a move keeps its copy.
func (m *model) checkNoEffect(a *attempt) {
	if a.operation == opMove {
		return
	}
	for _, made := range m.changes {
		if made.step <= a.step || a.attemptCount == 1 {
			made.candidates = slices.DeleteFunc(made.candidates, func(candidate effect) bool { return candidate.request == a.request })
		}
	}
	for made := m.removeUnexplainedChange(); made != nil; made = m.removeUnexplainedChange() {
		m.report(ruleRefusalHasNoTrace, a.request, "it got %s after %s", a.lastOutcome, made.description)
	}
}
