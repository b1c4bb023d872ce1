package main

import (
	"fmt"
	"strings"
)

const (
	shardCount = 2
	// maxToken bounds the tokens of one epoch.
	maxToken = 4
	// epochStep is added to the tokens after the loss, so that they compare as (epoch, number).
	epochStep = 8
)

type recordKind uint8

const (
	kindNone recordKind = iota
	// kindObject also stands for a part, which differs only in never becoming a version.
	kindObject
	kindVersion
)

type record struct {
	kind     recordKind
	isLocked bool
	token    uint8
	// reference is one bit of file.references.
	reference uint8
}

type stage uint8

const (
	stageNone stage = iota
	stageBlocking
	stageLifted
)

type nameShard struct {
	record record
	// fence is the highest token that the shard refuses.
	fence    uint8
	takedown stage
	// usesReferences is set until the shard's switch. abortedReferences are refused.
	usesReferences    bool
	abortedReferences uint8
}

type fileState uint8

const (
	fileAbsent fileState = iota
	fileLive
	// fileDeleting follows the decision of a delete by hash.
	fileDeleting
)

type file struct {
	state          fileState
	isStoredByHash bool
	lastToken      uint8
	shards         [shardCount]bool
	precedesLoss   bool
	takedown       stage
	usesReferences bool
	references     uint8
	// hasOwnSet is false for a file whose set is that of its references.
	hasOwnSet bool
}

type writerKind uint8

const (
	writerUpload writerKind = iota
	writerUploadByHash
	// writerCopy also stands for a move, an undelete, an attach and the copy of a part.
	writerCopy
	writerUncover
	writerLock
	// These two are gateways of the fifth release.
	writerOldUpload
	writerOldCopy
)

var writerNames = []string{"upload", "upload by hash", "copy", "uncover", "lock", "old upload", "old copy"}

type writer struct {
	kind             writerKind
	shard            uint8
	hasToken, isDone bool
	token            uint8
}

type mode uint8

const (
	modeCollect mode = iota
	modeDelete
)

var modeNames = []string{"collection", "delete by hash"}

type report uint8

const (
	reportMissing report = iota
	reportNothing
	reportVersion
	// reportObstacle is an object, a part or a locked version.
	reportObstacle
)

// attempt is one leader's run of a removal. The attempts of a delete by hash share their request key.
type attempt struct {
	mode              mode
	isStarted, isDone bool
	fence, epoch      uint8
	reports           [shardCount]report
	// isDecided lets the attempt's purges and its finish arrive at any later time.
	isDecided bool
	isPurged  [shardCount]bool
}

type decision uint8

const (
	decisionNone decision = iota
	decisionRefused
	decisionDeleted
)

type state struct {
	file file
	// counter is the last token of the file's shard, and epoch is 0 or epochStep.
	counter, epoch uint8
	shards         [shardCount]nameShard
	writers        [2]writer
	attempts       [2]attempt
	sharesKey      bool
	// releasedReferences may be removed from the file by an old gateway at any later time.
	releasedReferences uint8
	// recordedDecision is stored under the shared request key.
	recordedDecision decision

	// The protocol reads none of the following.
	mayLackFile, isKeptByHash, isLiftAnswered bool
	actualDecision                            decision
}

// describe takes an initial state.
func (s state) describe() string {
	fields := []string{"an object in shard 0"}
	if s.shards[1].record.kind != kindNone {
		fields[0] = "an object in each shard"
	}
	for index, w := range s.writers {
		if !w.isDone {
			fields = append(fields, fmt.Sprintf("writer %d: %s in shard %d", index, writerNames[w.kind], w.shard))
		}
	}
	for index, a := range s.attempts {
		if !a.isDone {
			fields = append(fields, fmt.Sprintf("attempt %d: %s", index, modeNames[a.mode]))
		}
	}
	return strings.Join(fields, "; ")
}

func (s state) hasRecord() bool {
	return s.shards[0].record.kind != kindNone || s.shards[1].record.kind != kindNone
}
