package main

type model struct {
	configuration
	weakened   rule
	successors []successor
}

func (m *model) hasRule(r rule) bool { return m.weakened != r }

// addStep checks the invariants of next. actor is the index of a writer, an attempt or a shard.
func (m *model) addStep(next state, violation, step string, actor int) {
	switch {
	case violation != "":
	case next.file.state == fileAbsent && next.hasRecord() && !next.mayLackFile:
		violation = "a name has no file"
	case next.file.state == fileAbsent && next.isKeptByHash:
		violation = "content that was stored by hash is gone"
	}
	m.successors = append(m.successors, successor{state: next, step: step, actor: actor, violation: violation})
}

// listSuccessors returns a slice that is valid until its next call.
func (m *model) listSuccessors(s state) []successor {
	m.successors = m.successors[:0]
	for index := range 2 {
		m.addWriterSteps(s, index)
		m.addRecordSteps(s, index)
		m.addAttemptSteps(s, index)
	}
	if m.hasTakedown {
		m.addTakedownSteps(s)
	}
	if m.hasLoss && s.epoch == 0 {
		m.addLossSteps(s)
	}
	if m.hasMigration {
		m.addMigrationSteps(s)
	}
	return m.successors
}

// getWriterReference returns a bit of file.references. The two lower ones are those of the initial records.
func getWriterReference(index int) uint8 { return 4 << index }

// listShards returns the shards that a removal must ask.
func (m *model) listShards(s state) (shards [shardCount]bool) {
	if s.epoch != 0 && m.hasRule(ruleAskAll) {
		return [shardCount]bool{true, true}
	}
	if shards = s.file.shards; s.file.hasOwnSet {
		return shards
	}
	for index := range shardCount {
		shards[index] = shards[index] || s.file.references&(1<<index) != 0
	}
	for index, w := range s.writers {
		shards[w.shard] = shards[w.shard] || s.file.references&getWriterReference(index) != 0
	}
	return shards
}

func (m *model) addWriterSteps(s state, index int) {
	switch w := s.writers[index]; {
	case w.isDone:
	case w.hasToken:
		m.commitName(s, index)
	default:
		m.issueToken(s, index)
	}
}

func (m *model) issueToken(s state, index int) {
	w, f := &s.writers[index], &s.file
	isUpload, isOld := w.kind == writerUpload || w.kind == writerUploadByHash || w.kind == writerOldUpload, w.kind >= writerOldUpload
	refusingRule := ruleNoTokenWhileDeleted
	if w.kind == writerUploadByHash {
		refusingRule = ruleHashUploadWaits
	}
	switch {
	case s.counter >= s.epoch+maxToken, f.takedown == stageBlocking, f.state == fileAbsent && !isUpload:
		return
	case f.state == fileDeleting && m.hasRule(refusingRule), isOld && !f.usesReferences:
		return
	case f.state == fileAbsent:
		if f.state, s.mayLackFile = fileLive, false; !m.hasRule(ruleCounter) {
			s.counter = s.epoch
		}
	}
	if !isOld {
		s.counter++
		w.token, f.lastToken = s.counter, s.counter
	}
	switch w.hasToken = true; {
	case w.kind == writerUploadByHash:
		f.isStoredByHash, s.isKeptByHash, *w = true, true, writer{kind: w.kind, isDone: true}
	case f.usesReferences && (isOld || m.hasRule(ruleTokenAddsReference)):
		f.references |= getWriterReference(index)
	default:
		f.shards[w.shard] = f.shards[w.shard] || m.hasRule(ruleListShard)
	}
	m.addStep(s, "", "writer %d commits in the file's shard", index)
}

func (m *model) commitName(s state, index int) {
	w := &s.writers[index]
	shard := &s.shards[w.shard]
	isFenced := w.token != 0 && w.token <= shard.fence && m.hasRule(ruleFence) ||
		w.token == 0 && !shard.usesReferences && m.hasRule(ruleRefuseOldWrites) || w.token < s.epoch && m.hasRule(ruleTokenEpoch)
	isAborted := shard.abortedReferences&getWriterReference(index) != 0
	if isFenced || isAborted || shard.takedown == stageBlocking {
		// A further attempt would need a reference of its own.
		w.hasToken, w.token, w.isDone = false, 0, m.hasMigration
		m.addStep(s, "", "writer %d is refused", index)
		return
	}
	switch r := &shard.record; {
	case w.kind == writerLock && r.kind != kindNone:
		r.isLocked = true
	case w.kind == writerUncover && r.kind == kindVersion:
		r.kind = kindObject
	case w.kind != writerLock && w.kind != writerUncover && !r.isLocked:
		if *r = (record{kind: kindObject, token: w.token}); m.hasMigration {
			r.reference = getWriterReference(index)
		}
	}
	w.hasToken, w.token, w.isDone = false, 0, true
	m.addStep(s, "", "writer %d commits its name", index)
}

// addRecordSteps has the changes that need no token.
func (m *model) addRecordSteps(s state, index int) {
	current := s.shards[index].record
	change := func(isEnabled bool, step string, edit func(*record)) {
		if next := s; isEnabled {
			edit(&next.shards[index].record)
			m.addStep(next, "", step, index)
		}
	}
	change(current.kind == kindObject, "shard %d retains its object", func(r *record) { r.kind = kindVersion })
	change(current.kind != kindNone && !current.isLocked, "shard %d purges or expires its record", func(r *record) { *r = record{} })
	change(current.isLocked, "the lock in shard %d ends", func(r *record) { r.isLocked = false })
	change(current.kind == kindVersion && !m.hasRule(ruleUncoverToken), "shard %d uncovers its version", func(r *record) { r.kind = kindObject })
	change(current.kind != kindNone && !m.hasRule(ruleLockToken), "shard %d locks its record", func(r *record) { r.isLocked = true })
}

func (m *model) addAttemptSteps(s state, index int) {
	switch a := s.attempts[index]; {
	case a.isDecided:
		m.addDeletionSteps(s, index)
	case a.isDone:
	case !a.isStarted:
		// The fence is the file's last token, the shard's for an absent file, or the token of a record that a purge ends.
		for _, fence := range []uint8{s.file.lastToken, s.counter, s.shards[0].record.token, s.shards[1].record.token} {
			next := s
			next.attempts[index].isStarted, next.attempts[index].fence, next.attempts[index].epoch = true, fence, s.epoch
			m.addStep(next, "", "attempt %d chooses its fence", index)
		}
	default:
		for shard := range shardCount {
			m.reportShard(s, index, shard)
		}
		m.commitDecision(s, index)
	}
}

func (m *model) reportShard(s state, index, shardIndex int) {
	a, shard := &s.attempts[index], &s.shards[shardIndex]
	if a.reports[shardIndex] != reportMissing || shard.usesReferences && m.hasRule(ruleReportAfterSwitch) || a.epoch != s.epoch {
		return
	}
	switch shard.fence = max(shard.fence, a.fence); {
	case shard.record.kind == kindNone:
		a.reports[shardIndex] = reportNothing
	case shard.record.kind == kindVersion && !shard.record.isLocked:
		a.reports[shardIndex] = reportVersion
	default:
		a.reports[shardIndex] = reportObstacle
	}
	m.addStep(s, "", [shardCount]string{"shard 0 fences and reports to attempt %d", "shard 1 fences and reports to attempt %d"}[shardIndex], index)
}

func (m *model) commitDecision(s state, index int) {
	a, f, worst := s.attempts[index], &s.file, reportNothing
	for shard, isListed := range m.listShards(s) {
		if isListed && a.reports[shard] == reportMissing {
			return
		}
		worst = max(worst, a.reports[shard])
	}
	if f.usesReferences || f.state == fileDeleting || a.epoch != s.epoch && m.hasRule(ruleReportEpoch) {
		return
	}
	s.attempts[index] = attempt{isDone: true}
	isCurrent, violation := a.fence >= f.lastToken, ""
	isDecisive, isBlocked := isCurrent || !m.hasRule(ruleLastToken), f.takedown == stageBlocking
	decide := func(made decision, recordingRule rule) {
		if !s.sharesKey {
			return
		}
		if s.actualDecision != decisionNone && (made == decisionDeleted || s.actualDecision == decisionDeleted) {
			violation = "a request has two effects, or an effect and a refusal"
		}
		if s.actualDecision = made; m.hasRule(recordingRule) {
			s.recordedDecision = made
		}
	}
	switch {
	case a.mode == modeDelete && s.recordedDecision != decisionNone:
	case a.mode == modeDelete && worst == reportObstacle:
		decide(decisionRefused, ruleRecordRefusal)
	case a.mode == modeDelete && isDecisive:
		decide(decisionDeleted, ruleRecordSuccess)
		for _, shard := range s.shards {
			if shard.record.kind == kindObject || shard.record.isLocked {
				violation = "a delete by hash is decided beside an object or a lock"
			}
		}
		// A delete is named by a token of its own.
		s.counter++
		f.state, f.lastToken, f.isStoredByHash, s.isKeptByHash = fileDeleting, s.counter, false, false
		s.attempts[index] = attempt{isDecided: true, fence: s.counter, epoch: s.epoch}
	case a.mode == modeCollect && isDecisive && worst == reportNothing && f.state == fileLive &&
		(!f.isStoredByHash || !m.hasRule(ruleHashKeepsFile)) && (!f.precedesLoss || isBlocked || !m.hasRule(ruleKeepOldFiles)):
		if f.precedesLoss && !isBlocked {
			violation = "a collection removes a file whose names the loss may have taken"
		}
		*f = file{takedown: f.takedown, hasOwnSet: true}
	case a.mode == modeCollect && (isCurrent || !m.hasRule(ruleShrinkCheck)):
		f.shards, f.hasOwnSet, f.references = m.listShards(s), true, 0
		for shard, reported := range a.reports {
			f.shards[shard] = f.shards[shard] && reported != reportNothing
		}
	}
	m.addStep(s, violation, "attempt %d commits its decision", index)
}

// addDeletionSteps has the messages of a decided delete, which any leader may repeat at any later time.
func (m *model) addDeletionSteps(s state, index int) {
	a := s.attempts[index]
	isCurrent := s.file.state == fileDeleting && s.file.lastToken == a.fence
	for shard := range shardCount {
		next, violation := s, ""
		if a.epoch != s.epoch && m.hasRule(rulePurgeEpoch) {
			continue
		}
		if r := &next.shards[shard].record; r.kind == kindVersion && !r.isLocked && (r.token <= a.fence || !m.hasRule(ruleSpareLater)) {
			if *r = (record{}); !isCurrent {
				violation = "a late purge removes a version"
			}
		}
		next.attempts[index].isPurged[shard] = true
		m.addStep(next, violation, [shardCount]string{"shard 0 purges for attempt %d", "shard 1 purges for attempt %d"}[shard], index)
	}
	for shard, isListed := range m.listShards(s) {
		if isListed && !a.isPurged[shard] {
			return
		}
	}
	if isCurrent || s.file.state == fileDeleting && !m.hasRule(ruleNamedFinish) {
		violation := ""
		if s.hasRecord() {
			violation = "a delete by hash leaves a name"
		}
		s.file = file{takedown: s.file.takedown, hasOwnSet: true}
		m.addStep(s, violation, "attempt %d finishes its delete", index)
	}
}

// addTakedownSteps leaves the file to the collections.
func (m *model) addTakedownSteps(s state) {
	switch next := s; {
	case s.file.takedown == stageNone:
		next.file.takedown, next.file.isStoredByHash, next.isKeptByHash = stageBlocking, false, false
		m.addStep(next, "", "takedown %d begins", 0)
	case s.file.takedown == stageBlocking && s.shards[0].takedown == stageBlocking && s.shards[1].takedown == stageBlocking:
		next.file.takedown = stageLifted
		m.addStep(next, "", "takedown %d is lifted in the file's shard", 0)
	case s.shards[0].takedown == stageLifted && s.shards[1].takedown == stageLifted:
		next.isLiftAnswered = true
		m.addStep(next, "", "the lift of takedown %d is answered", 0)
	}
	for index, shard := range s.shards {
		if next := s; shard.takedown < s.file.takedown {
			next.shards[index].takedown = s.file.takedown
			m.addStep(next, "", "shard %d records the takedown's stage", index)
		}
		// Without the rule, a purge only spares later tokens, of which the initial records have none.
		isPurged := shard.takedown == stageBlocking || !m.hasRule(ruleTakedownOrder) && shard.takedown == stageLifted && shard.record.token == 1
		if next := s; isPurged && shard.record.kind != kindNone && (!shard.record.isLocked || !m.hasRule(ruleSpareLocked)) {
			violation := ""
			if next.shards[index].record = (record{}); shard.record.isLocked || s.isLiftAnswered {
				violation = "a takedown removes a locked record, or one after its lift"
			}
			m.addStep(next, violation, "shard %d removes its blocked record", index)
		}
	}
}

// addLossSteps lets each shard return to any state. Writers and messages from before the loss remain.
func (m *model) addLossSteps(s state) {
	s.epoch, s.counter, s.isKeptByHash, s.recordedDecision, s.actualDecision = epochStep, epochStep, false, decisionNone, decisionNone
	for _, restored := range []fileState{fileAbsent, fileLive} {
		for kinds := range 9 {
			next := s
			next.file, next.mayLackFile = file{state: restored, hasOwnSet: true, precedesLoss: restored == fileLive}, restored == fileAbsent
			for index, kind := range []recordKind{recordKind(kinds / 3), recordKind(kinds % 3)} {
				next.shards[index] = nameShard{record: record{kind: kind, token: min(uint8(kind), 1)}}
			}
			m.addStep(next, "", "loss %d is accepted", 0)
		}
	}
}

// addMigrationSteps switches the shards in any order, while gateways of the fifth release still send their commands.
func (m *model) addMigrationSteps(s state) {
	if next := s; s.file.usesReferences {
		next.file.usesReferences = false
		m.addStep(next, "", "the shard of file %d switches", 0)
	}
	for index, shard := range s.shards {
		if next := s; shard.usesReferences {
			if next.shards[index].usesReferences = false; !m.hasRule(ruleKeepAborted) {
				next.shards[index].abortedReferences = 0
			}
			m.addStep(next, "", "shard %d switches", index)
		}
		references := []uint8{1 << index}
		for writerIndex, w := range s.writers {
			if int(w.shard) == index {
				references = append(references, getWriterReference(writerIndex))
			}
		}
		for _, reference := range references {
			m.addOldSteps(s, index, reference)
		}
	}
}

// addOldSteps aborts or releases a reference that has no name, and then removes it from its file.
func (m *model) addOldSteps(s state, index int, reference uint8) {
	shard := s.shards[index]
	// A shard that has switched no longer records which references have names.
	isUnnamed := shard.usesReferences && shard.record.reference != reference || !shard.usesReferences && !m.hasRule(ruleRefuseOldAborts)
	if next := s; isUnnamed && s.file.references&reference != 0 {
		next.shards[index].abortedReferences, next.releasedReferences = shard.abortedReferences|reference, s.releasedReferences|reference
		m.addStep(next, "", "shard %d aborts or releases a reference", index)
	}
	if s.releasedReferences&s.file.references&reference != 0 && (s.file.usesReferences || !m.hasRule(ruleRefuseOldDeletes)) {
		if s.file.references &^= reference; s.file.references == 0 {
			s.file = file{usesReferences: s.file.usesReferences}
		}
		m.addStep(s, "", "the file loses a reference of shard %d", index)
	}
}
