package main

// rule names a rule of the protocol that the model can leave out.
type rule string

const (
	ruleFence               rule = "fence"
	ruleListShard           rule = "listing-the-shard"
	ruleLastToken           rule = "last-token-check"
	ruleCounter             rule = "counter-across-removals"
	ruleNoTokenWhileDeleted rule = "refusing-tokens-while-deleting"
	ruleHashUploadWaits     rule = "refusing-uploads-by-hash-while-deleting"
	ruleHashKeepsFile       rule = "keeping-files-stored-by-hash"
	ruleUncoverToken        rule = "token-for-uncovering"
	ruleLockToken           rule = "token-for-locks"
	ruleShrinkCheck         rule = "last-token-check-before-shrinking"
	ruleSpareLater          rule = "sparing-later-tokens"
	ruleNamedFinish         rule = "naming-the-delete-in-its-finish"
	ruleRecordSuccess       rule = "recording-the-decision"
	ruleRecordRefusal       rule = "recording-the-refusal"
	ruleSpareLocked         rule = "sparing-locked-records"
	ruleTakedownOrder       rule = "ordering-purges-by-the-takedown-record"
	ruleTokenEpoch          rule = "epoch-of-tokens"
	ruleReportEpoch         rule = "epoch-of-reports"
	rulePurgeEpoch          rule = "epoch-of-purges"
	ruleAskAll              rule = "asking-all-shards-after-a-loss"
	ruleKeepOldFiles        rule = "keeping-files-from-before-a-loss"
	ruleTokenAddsReference  rule = "reference-with-each-token"
	ruleReportAfterSwitch   rule = "reporting-only-after-the-switch"
	ruleRefuseOldWrites     rule = "refusing-writes-without-tokens"
	ruleRefuseOldDeletes    rule = "refusing-old-deletes"
	ruleRefuseOldAborts     rule = "refusing-old-aborts"
	ruleKeepAborted         rule = "keeping-aborted-references"
)

type configuration struct {
	name                               string
	writerKinds                        []writerKind
	hasTakedown, hasLoss, hasMigration bool
	// Each of neededRules must be necessary in this configuration.
	neededRules []rule
}

var configurations = []configuration{
	{
		name: "removals", writerKinds: []writerKind{writerUpload, writerUploadByHash, writerCopy, writerUncover, writerLock},
		neededRules: []rule{
			ruleFence, ruleListShard, ruleLastToken, ruleCounter, ruleNoTokenWhileDeleted, ruleHashUploadWaits, ruleHashKeepsFile,
			ruleUncoverToken, ruleLockToken, ruleShrinkCheck, ruleSpareLater, ruleNamedFinish, ruleRecordSuccess, ruleRecordRefusal,
		},
	},
	{
		name: "takedowns", writerKinds: []writerKind{writerUpload, writerCopy, writerLock}, hasTakedown: true,
		neededRules: []rule{ruleSpareLocked, ruleTakedownOrder},
	},
	{
		name: "loss", writerKinds: []writerKind{writerUpload, writerCopy}, hasLoss: true,
		neededRules: []rule{ruleTokenEpoch, ruleReportEpoch, rulePurgeEpoch, ruleAskAll, ruleKeepOldFiles},
	},
	{
		name: "migration", writerKinds: []writerKind{writerUpload, writerCopy, writerOldUpload, writerOldCopy}, hasMigration: true,
		neededRules: []rule{ruleTokenAddsReference, ruleReportAfterSwitch, ruleRefuseOldWrites, ruleRefuseOldDeletes, ruleRefuseOldAborts, ruleKeepAborted},
	},
}

// listActors returns states with only their writers and attempts, apart from those that differ only in their order.
func (c configuration) listActors() (states []state) {
	var writers []writer
	for _, kind := range c.writerKinds {
		writers = append(writers, writer{kind: kind}, writer{kind: kind, shard: 1})
	}
	collection, deletion, none := attempt{mode: modeCollect}, attempt{mode: modeDelete}, attempt{isDone: true}
	singles := []state{{attempts: [2]attempt{collection, none}}, {attempts: [2]attempt{deletion, none}}}
	pairs := []state{
		{attempts: [2]attempt{collection, collection}}, {attempts: [2]attempt{deletion, collection}},
		{attempts: [2]attempt{deletion, deletion}}, {attempts: [2]attempt{deletion, deletion}, sharesKey: true},
	}
	addStates := func(removals []state, first, second writer) {
		for _, s := range removals {
			s.writers = [2]writer{first, second}
			states = append(states, s)
		}
	}
	for index, first := range writers {
		if c.hasTakedown || c.hasLoss || c.hasMigration {
			// Two writers beside two attempts would have too many states.
			addStates(pairs, first, writer{isDone: true})
			for _, second := range writers[index:] {
				addStates(singles, first, second)
			}
			continue
		}
		for _, second := range writers[index:] {
			addStates(pairs, first, second)
		}
	}
	return states
}

// listInitialStates gives one shard or both an object, which can become a version or nothing by steps of its own.
func (c configuration) listInitialStates() (states []state) {
	for namedCount := 1; namedCount <= shardCount; namedCount++ {
		for _, s := range c.listActors() {
			s.file = file{state: fileLive, usesReferences: c.hasMigration, hasOwnSet: !c.hasMigration}
			s.shards[0].usesReferences, s.shards[1].usesReferences = c.hasMigration, c.hasMigration
			for index := range namedCount {
				if c.hasMigration {
					s.shards[index].record = record{kind: kindObject, reference: 1 << index}
					s.file.references |= 1 << index
				} else {
					s.shards[index].record = record{kind: kindObject, token: 1}
					s.counter, s.file.lastToken, s.file.shards[index] = 1, 1, true
				}
			}
			states = append(states, s)
		}
	}
	return states
}
