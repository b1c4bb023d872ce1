package namesim

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/selwyn-commons/holdfast/internal/gateway/names"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// effect is a change that a request may make. It may make each with a slot only once.
type effect struct {
	request *request
	slot    string
}

// change is a difference between two consecutive states that needs a request.
type change struct {
	step        int
	description string
	// candidates are the effects that can explain the change.
	candidates []effect
	// ended has the records that the change has removed for good.
	ended []record
}

// observeState takes the state after a commit.
func (m *model) observeState(next *state) {
	previous := m.getState()
	subtractRecords := func(from, other *state) []record {
		return slices.DeleteFunc(slices.Clone(from.records), func(r record) bool { return slices.Contains(other.records, r) })
	}
	added, removed := subtractRecords(next, previous), subtractRecords(previous, next)
	if len(added)+len(removed) == 0 && next.isStored == previous.isStored && next.blockingShards == previous.blockingShards {
		return
	}
	m.states = append(m.states, next)
	m.tracef("    %s", describeDifference(previous, next, added, removed))
	var changedNames []names.Name
	for _, r := range slices.Concat(added, removed) {
		if !slices.Contains(changedNames, r.name) {
			changedNames = append(changedNames, r.name)
		}
	}
	for _, name := range changedNames {
		isOfOtherName := func(r record) bool { return r.name != name }
		m.checkNameChange(previous, slices.DeleteFunc(slices.Clone(added), isOfOtherName), slices.DeleteFunc(slices.Clone(removed), isOfOtherName))
	}
	for c := range content(contentCount) {
		m.checkFileChange(previous, c)
		if m.contents[c].isTakenDown && (next.isStored[c] || next.hasContent(c)) {
			m.report(ruleTakedown, nil, "%v has returned after its complete takedown", c)
		}
	}
	for _, r := range next.records {
		if !next.isStored[r.content] && !next.isBlocked(r.content) && !m.contents[r.content].mayLackFile {
			m.report(ruleNameHasFile, nil, "%v has no file", r)
			m.contents[r.content].mayLackFile = true
		}
	}
	if least := countLeastBytes(next); least > countLeastBytes(previous) && least > quotaBytes+(gatewayCount-1)*int64(len(contentBytes[contentCount-1])) {
		m.report(ruleQuota, nil, "the bucket has at least %d bytes; its quota is %d", least, quotaBytes)
	}
}

func describeDifference(previous, next *state, added, removed []record) string {
	var fields []string
	for _, r := range removed {
		fields = append(fields, "- "+r.String())
	}
	for _, r := range added {
		fields = append(fields, "+ "+r.String())
	}
	signs := map[bool]string{false: "-", true: "+"}
	for c := range content(contentCount) {
		if next.isStored[c] != previous.isStored[c] {
			fields = append(fields, fmt.Sprint(signs[next.isStored[c]], " file ", c))
		}
		if next.blockingShards[c] != previous.blockingShards[c] {
			fields = append(fields, fmt.Sprint(signs[next.blockingShards[c] > previous.blockingShards[c]], " block of ", c))
		}
	}
	return strings.Join(fields, ", ")
}

// countLeastBytes counts each upload in quotaBucket once, because the names that moves and undeletes give it may share its bytes.
func countLeastBytes(s *state) (byteCount int64) {
	isCounted := map[string]bool{}
	for _, r := range s.records {
		if r.name.Bucket == quotaBucket && !isCounted[r.tag] {
			isCounted[r.tag], byteCount = true, byteCount+r.content.getSize()
		}
	}
	return byteCount
}

// addChange requires a request for a change. findSlot returns whether a request can explain it, and the effect's slot.
func (m *model) addChange(description string, ended []record, findSlot func(*request) (slot string, isCandidate bool)) {
	added := &change{step: m.getStep(), description: description, ended: ended}
	for _, r := range m.requests {
		if slot, isCandidate := findSlot(r); isCandidate && r.isOpen() {
			added.candidates = append(added.candidates, effect{r, slot})
		}
	}
	if len(added.candidates) == 1 && added.candidates[0].request.firstEffectStep == 0 {
		added.candidates[0].request.firstEffectStep = added.step
	}
	if m.changes = append(m.changes, added); m.removeUnexplainedChange() != nil {
		m.report(ruleRequestedChange, nil, "no request explains %s", description)
	}
}

// removeUnexplainedChange matches changes with effects, and removes the first change that gets none. It returns that, or nil.
func (m *model) removeUnexplainedChange() *change {
	assignments := map[effect]*change{}
	var assignEffect func(c *change, isVisited map[effect]bool) bool
	assignEffect = func(c *change, isVisited map[effect]bool) bool {
		return slices.ContainsFunc(c.candidates, func(candidate effect) bool {
			if candidate.slot == "" || isVisited[candidate] {
				return candidate.slot == ""
			}
			if isVisited[candidate] = true; assignments[candidate] != nil && !assignEffect(assignments[candidate], isVisited) {
				return false
			}
			assignments[candidate] = c
			return true
		})
	}
	for index, c := range m.changes {
		if !assignEffect(c, map[effect]bool{}) {
			m.changes = slices.Delete(m.changes, index, index+1)
			return c
		}
	}
	return nil
}

// checkNameChange takes what one commit has done to one name.
func (m *model) checkNameChange(previous *state, added, removed []record) {
	current := m.getState()
	takeRecord := func(records *[]record, isSelected func(record) bool) *record {
		index := slices.IndexFunc(*records, isSelected)
		if index < 0 {
			return nil
		}
		taken := (*records)[index]
		*records = slices.Delete(*records, index, index+1)
		return &taken
	}
	isObject := func(r record) bool { return r.kind == kindObject }
	description := describeDifference(current, current, added, removed)
	d := difference{written: takeRecord(&added, isObject), replaced: takeRecord(&removed, isObject)}
	if d.written != nil {
		d.isUncovered = takeRecord(&removed, func(r record) bool { return r.kind == kindVersion && r.id == d.written.id }) != nil
	}
	if d.replaced != nil {
		d.isRetained = takeRecord(&added, func(r record) bool { return r.kind == kindVersion && r.id == d.replaced.id && r.tag == d.replaced.tag }) != nil
		if d.written == nil && !d.isRetained && current.isBlocked(d.replaced.content) {
			d.replaced = nil
		}
	}
	for _, r := range added {
		if r.kind != kindPart {
			m.report(ruleRequestedChange, nil, "%v was never the object", r)
			continue
		}
		takeRecord(&removed, func(old record) bool { return old.uploadID == r.uploadID && old.id == r.id })
		m.addChange("+ "+r.String(), nil, func(q *request) (string, bool) { return "write", q.tag == r.tag && q.content == r.content })
	}
	d.ended = slices.DeleteFunc(removed, func(r record) bool { return m.endsByItself(previous, r) })
	if d.written == nil && d.replaced == nil && len(d.ended) == 0 {
		return
	}
	ended := d.ended
	if d.replaced != nil && !d.isRetained {
		ended = append(slices.Clone(ended), *d.replaced)
		isPurged := m.hasRequestSince(m.getStep(), func(r *request) bool {
			return r.name == d.replaced.name && (r.operation == opPurge || r.operation == opRemoveVersion)
		})
		if retentions[d.replaced.name.Bucket] > 0 && !isPurged {
			m.report(ruleRetention, nil, "%v has no retained version", d.replaced)
		}
	}
	m.addChange(description, ended, func(r *request) (string, bool) { return m.findEffect(r, &d) })
}

// endsByItself reports whether a version or a part may end without an open request.
func (m *model) endsByItself(previous *state, r record) bool {
	if r.kind == kindPart {
		// A takedown aborts each upload that has the content as a part, or as its joined parts.
		isBlocked := previous.hasRecord(func(part record) bool { return part.uploadID == r.uploadID && previous.isBlocked(part.content) })
		// So does a completion that is refused for it, even if the part has been replaced since.
		isBlocked = isBlocked || m.hasRequestSince(m.getStep(), func(q *request) bool {
			return q.operation == opComplete && q.uploadID == r.uploadID &&
				m.hadRecordSince(q.startStep, func(part record) bool { return part.uploadID == r.uploadID && previous.isBlocked(part.content) })
		})
		index := slices.IndexFunc(m.requests, func(q *request) bool { return q.tag == r.tag })
		return isBlocked || previous.isBlocked(contentCount-1) || time.Since(m.requests[index].startTime) >= wire.UploadTimeout
	}
	// A move retains its source only until it has seen the destination, unless that has a shorter retention.
	isMoved := slices.ContainsFunc(m.requests, func(move *request) bool {
		return move.operation == opMove && move.source == r.name && retentions[move.name.Bucket] >= retentions[r.name.Bucket] && m.hasCopied(move, r.tag) &&
			slices.ContainsFunc(m.states[move.startStep:cmp.Or(move.endStep, m.getStep())+1], func(s *state) bool {
				object := s.findObject(r.name)
				return object != nil && object.id == r.id
			})
	})
	return isMoved || previous.isBlocked(r.content) || time.Since(r.endedAt) >= retentions[r.name.Bucket]
}

// hasCopied reports whether the destination of a copy or a move has had the upload with tag since the request's start.
func (m *model) hasCopied(r *request, tag string) bool {
	return m.hadRecordSince(r.startStep, func(copied record) bool {
		return copied.kind == kindObject && copied.name == r.name && copied.tag == tag
	})
}

// difference is the change of one name, without the records that end by themselves.
type difference struct {
	// written and replaced are objects or nil. isUncovered means that written was a retained version, and isRetained that replaced is one.
	written, replaced       *record
	isUncovered, isRetained bool
	// ended has the versions and parts that are gone.
	ended []record
}

// findEffect reports whether r may make the change d, and returns the slot of that effect.
func (m *model) findEffect(r *request, d *difference) (slot string, isCandidate bool) {
	endsOnly := func(isSelected func(record) bool) bool {
		return !slices.ContainsFunc(d.ended, func(ended record) bool { return !isSelected(ended) })
	}
	isOwnVersion := func(ended record) bool {
		return ended.name == r.name && ended.kind == kindVersion && ended.id == r.version.id
	}
	isOwnPart := func(ended record) bool { return ended.kind == kindPart && ended.uploadID == r.uploadID }
	writes := d.written != nil && d.written.name == r.name && !d.isUncovered
	deletes := func(name names.Name) bool {
		return d.written == nil && d.replaced != nil && d.replaced.name == name && len(d.ended) == 0
	}
	keepsObject := d.written == nil && d.replaced == nil
	switch r.operation {
	case opPut, opAttach, opPutIfAbsent:
		return "write", writes && d.written.tag == r.tag && d.written.content == r.content && len(d.ended) == 0 && (r.operation != opPutIfAbsent || d.replaced == nil)
	case opComplete:
		return "write", writes && d.written.tag == r.tag && endsOnly(isOwnPart)
	case opCopyVersion:
		return "write", writes && d.written.tag == r.version.tag && len(d.ended) == 0
	case opUndelete:
		return "write", writes && d.written.tag == r.version.tag && endsOnly(func(ended record) bool { return isOwnVersion(ended) && r.name.Bucket == quotaBucket })
	case opCopy, opMove:
		if r.operation == opMove && deletes(r.source) {
			return "delete", m.hasCopied(r, d.replaced.tag)
		}
		return "write", writes && len(d.ended) == 0 && m.hadRecordSince(r.startStep, func(source record) bool {
			return source.kind == kindObject && source.name == r.source && source.tag == d.written.tag
		})
	case opDelete:
		return "delete", deletes(r.name)
	case opPurge:
		return "delete", d.written == nil && !d.isRetained && (d.replaced == nil || d.replaced.name == r.name) &&
			endsOnly(func(ended record) bool { return ended.name == r.name && ended.kind == kindVersion })
	case opPurgeVersion:
		return "", keepsObject && endsOnly(isOwnVersion)
	case opRemoveVersion:
		removesObject := d.replaced != nil && d.replaced.name == r.name && d.replaced.id == r.version.id && !d.isRetained
		return "delete", removesObject && len(d.ended) == 0 && (d.written == nil || d.isUncovered) || keepsObject && endsOnly(isOwnVersion)
	case opDeleteByHash:
		return "", keepsObject && endsOnly(m.matchDeletedVersion(r))
	case opAbort:
		return "delete", keepsObject && endsOnly(isOwnPart)
	}
	return "", false
}

// matchDeletedVersion selects the versions that a delete by hash purges. Once it has taken effect, it must leave those of later uploads.
func (m *model) matchDeletedVersion(r *request) func(record) bool {
	return func(version record) bool {
		return version.kind == kindVersion && version.content == r.content && (r.firstEffectStep == 0 || m.states[r.firstEffectStep-1].hasRecord(matchVersion(version)))
	}
}

func (m *model) checkFileChange(previous *state, c content) {
	current, known := m.getState(), &m.contents[c]
	switch {
	case current.isStored[c] && !previous.isStored[c]:
		known.confirmedBy, known.mayLackFile = nil, false
		// A refused upload or attach may store its file too, so this is no change in the sense of addChange.
		if !m.hasRequestSince(m.getStep(), func(r *request) bool { return m.mayUpload(r, c) || matchOperation(opAttach, c)(r) }) {
			m.report(ruleRequestedChange, nil, "no request explains + file %v", c)
		}
	case !current.isStored[c] && previous.isStored[c]:
		if upload := known.keptBy; upload != nil && !current.isBlocked(c) {
			mayDelete := func(r *request) bool {
				return matchOperation(opDeleteByHash, c)(r) && (r.firstEffectStep == 0 || r.firstEffectStep > upload.startStep)
			}
			if m.hasRequestSince(m.getStep(), mayDelete) {
				m.addChange(fmt.Sprint("- file ", c), nil, func(r *request) (string, bool) { return "delete", mayDelete(r) })
			} else {
				m.report(ruleKeptByHash, upload, "the file is gone")
			}
		}
		known.keptBy, known.deletedBy = nil, nil
		known.mayBeKept = m.mayKeepFile(m.getStep(), c)
	}
	switch wasBlocked, isBlocked := previous.isBlocked(c), current.isBlocked(c); {
	case isBlocked && !wasBlocked && m.lossStep == 0:
		m.addChange(fmt.Sprint("+ block of ", c), nil, func(r *request) (string, bool) { return "write", matchOperation(opTakeDown, c)(r) })
	case wasBlocked && !isBlocked && !slices.ContainsFunc(m.requests, matchOperation(opLift, c)):
		m.report(ruleRequestedChange, nil, "no request explains the lift of %v", c)
	}
}
