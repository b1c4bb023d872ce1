package namesim

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/testutil/deterministic"
	"github.com/selwyn-commons/holdfast/internal/gateway/auth"
	"github.com/selwyn-commons/holdfast/internal/gateway/names"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	clientTimeout = time.Minute
	// targetedFaultRate gives about half of the deletes by hash a fault.
	targetedFaultRate = 0.03
	// maxRetryAge is below the hour for which an idempotency key is valid.
	maxRetryAge = 30 * time.Minute
	// quiescenceTime exceeds the hour that the sweep grants a writer, and the one for which a move can retain its source.
	quiescenceTime = 150 * time.Minute
)

// workload is the clients and the operator of one run. Each run uses only some of its scenario's operations, names and faults, because
// a bug that needs a few of them shows more often without the others.
type workload struct {
	*simulation
	random     *rand.Rand
	operations []operation
	names      []names.Name
	contents   []content
	// uploads has the parameters of the created multipart uploads.
	uploads []parameters
	// concurrency is the probability that a request starts beside the earlier ones.
	concurrency float64
	// hasLostChanges means that only holdfast recover could end the recovery.
	hasLostChanges bool

	running sync.WaitGroup
	// runningCount attempts are in progress, and startedCount have begun.
	runningCount, startedCount int
}

// drawSubset returns each element with a probability of 3/4, and at least one.
func drawSubset[Element any](random *rand.Rand, elements []Element) []Element {
	subset := slices.DeleteFunc(slices.Clone(elements), func(Element) bool { return random.IntN(4) == 0 })
	if len(subset) == 0 {
		return elements
	}
	return subset
}

func newWorkload(s *simulation) *workload {
	random := s.workloadRandom
	w := &workload{simulation: s, random: random, operations: append(drawSubset(random, s.scenario.operations), opPut)}
	w.concurrency = max(random.Float64()*0.8, s.scenario.minConcurrency)
	w.contents = []content{0, 1, 2}[:1+random.IntN(contentCount)]
	buckets := []string{drawElement(random, s.scenario.buckets), drawElement(random, s.scenario.buckets)}
	for index := range 2 + random.IntN(3) {
		// The key determines the name's shard.
		w.names = append(w.names, names.Name{Bucket: buckets[index/2], Key: fmt.Sprintf("%c%d", 'k'+index, random.IntN(10))})
	}
	s.faults.kinds, s.faults.rate = drawSubset(random, s.scenario.faults), 0.005*math.Pow(20, random.Float64())
	if s.scenario.target != "" {
		s.faults.rate = targetedFaultRate
	}
	return w
}

func (w *workload) run() {
	for _, bucket := range slices.Compact([]string{w.names[0].Bucket, w.names[len(w.names)-1].Bucket}) {
		w.require(w.gateways[0].store.CreateBucket(w.ctx, bucket))
	}
	// A new leader first waits out the leases of its predecessors.
	w.skipTime(recoveryTime)
	w.sleep(time.Second)
	stepCount := 10 + w.random.IntN(30)
	firstLossStep := 3 + w.random.IntN(stepCount/2)
	for step := range stepCount {
		if w.faults.isEnabled = true; len(w.scenario.losses) > 0 {
			w.prepareLoss(step == firstLossStep || step > firstLossStep && w.random.IntN(12) == 0)
		}
		w.takeStep()
	}
	w.awaitQuiescence()
	for _, name := range w.names {
		w.sendRequest(parameters{operation: opRead, name: name})
		w.running.Wait()
	}
	for _, c := range w.contents {
		w.sendRequest(parameters{operation: opReadByHash, content: c})
		w.running.Wait()
	}
	w.skipTime(wire.UploadTimeout)
	w.awaitQuiescence()
	w.model.checkExpiry()
}

func (w *workload) prepareLoss(isDue bool) {
	if !isDue {
		if w.random.IntN(4) == 0 {
			w.takeBackup()
		}
		return
	}
	isEmpty := w.acceptLoss(drawElement(w.random, w.scenario.losses))
	w.hasLostChanges = w.hasLostChanges || !isEmpty
	if w.awaitRecovery(); !w.hasLostChanges && w.random.IntN(2) == 0 {
		w.finishRecovery()
		w.model.isRecovering = false
	}
	w.faults.isEnabled = true
}

func (w *workload) takeStep() {
	var interrupted []*request
	for _, r := range w.model.requests {
		if r.isOpen() && r.wasInterrupted && r.runningCount == 0 && w.mayRepeat(r) {
			interrupted = append(interrupted, r)
		}
	}
	switch choice := w.random.IntN(100); {
	case choice < 10 && len(interrupted) > 0:
		w.startAttempt(drawElement(w.random, interrupted))
	case choice < 45 && len(interrupted) > 0, choice < 2:
		w.awaitRecovery()
		if w.random.IntN(2) == 0 {
			w.skipTime(drawDuration(w.random, 15*time.Second, 5*time.Minute))
			w.awaitRecovery()
		}
		// The next request is certainly undisturbed.
		if len(interrupted) > 0 && w.random.IntN(3) == 0 && w.mayRepeat(interrupted[0]) {
			w.startAttempt(interrupted[0])
		} else {
			w.sendRequest(w.drawParameters())
		}
		w.running.Wait()
	case choice >= 98, choice >= 50 && w.hasNamelessDeletedFile():
		w.awaitQuiescence()
	case choice >= 88 && len(w.model.requests) > 0 && slices.Contains(w.faults.kinds, faultDuplicate):
		if r := drawElement(w.random, w.model.requests[max(len(w.model.requests)-4, 0):]); (r.isOpen() || r.hasSucceeded) && w.mayRepeat(r) {
			w.counts[string(faultDuplicate)]++
			w.startAttempt(r)
		}
	default:
		w.sendRequest(w.drawParameters())
	}
	if w.random.Float64() < w.concurrency && w.runningCount < 4 {
		w.sleep(drawDuration(w.random, 300*time.Microsecond, 40*time.Millisecond))
	} else {
		w.running.Wait()
	}
}

// hasNamelessDeletedFile reports whether a file has just outlasted its delete by hash. A further request would probably hide that.
func (w *workload) hasNamelessDeletedFile() bool {
	return slices.ContainsFunc(w.contents, func(c content) bool {
		deletedBy := w.model.contents[c].deletedBy
		return deletedBy != nil && !w.model.getState().hasContent(c) && w.mayRepeat(deletedBy)
	})
}

func (w *workload) mayRepeat(r *request) bool {
	return time.Since(r.startTime) < maxRetryAge && !r.precedesLoss && r.operation != opRead && r.operation != opReadByHash
}

// drawParameters prefers a request that the present state accepts.
func (w *workload) drawParameters() parameters {
	random, current := w.random, w.model.getState()
	p := parameters{operation: drawElement(random, w.operations), name: drawElement(random, w.names), content: drawElement(random, w.contents)}
	// Most bugs need several requests for one content: that of the last request, or of one that was interrupted.
	for index, r := range slices.Backward(w.model.requests) {
		if (index == len(w.model.requests)-1 || r.isOpen()) && random.IntN(2) == 0 {
			p.content = r.content
		}
		// A second delete would finish the work of an interrupted one, and so hide its state.
		if r.isOpen() && r.wasInterrupted && r.operation == p.operation && random.IntN(4) > 0 {
			p.operation = drawElement(random, w.operations)
		}
	}
	drawRecord := func(isSelected func(record) bool) (selected record, isFound bool) {
		records := slices.DeleteFunc(slices.Clone(current.records), func(r record) bool { return !isSelected(r) })
		if len(records) == 0 {
			return record{}, false
		}
		return drawElement(random, records), true
	}
	// A refused upload of other content leaves its own without a name.
	object, hasObject := drawRecord(func(r record) bool {
		return r.kind == kindObject && (p.operation != opPutIfAbsent || r.content != p.content)
	})
	switch p.operation {
	case opCopy, opMove:
		if p.source = drawElement(random, w.names); hasObject {
			p.source = object.name
		}
		for p.name == p.source {
			p.name = drawElement(random, w.names)
		}
	case opDelete, opPutIfAbsent:
		if hasObject && random.IntN(4) > 0 {
			p.name = object.name
		}
	case opCopyVersion, opUndelete, opPurgeVersion, opRemoveVersion:
		version, isFound := drawRecord(func(r record) bool {
			return r.kind == kindVersion || r.kind == kindObject && p.operation == opRemoveVersion
		})
		if !isFound {
			p.operation = opPut
		} else if p.version = version; p.operation == opCopyVersion {
			p.source = version.name
		} else {
			p.name = version.name
		}
	case opDeleteByHash:
		if version, isFound := drawRecord(func(r record) bool { return !current.hasRecord(matchReferrer(r.content)) }); isFound {
			p.content = version.content
		} else if hasObject && random.IntN(3) > 0 {
			p.operation, p.name = opDelete, object.name
		}
	case opPutPart, opComplete, opAbort:
		if len(w.uploads) == 0 || random.IntN(6) == 0 {
			p.operation = opCreateUpload
			break
		}
		upload := drawElement(random, w.uploads[max(len(w.uploads)-2, 0):])
		if p.name, p.uploadID, p.partNumber = upload.name, upload.uploadID, 1+random.IntN(2); len(w.contents) > 1 && random.IntN(2) == 0 {
			p.content = content(p.partNumber - 1)
		}
	}
	if slices.Contains([]operation{opPutByHash, opDeleteByHash, opTakeDown, opLift, opReadByHash}, p.operation) {
		p.name = names.Name{}
	}
	return p
}

func (w *workload) sendRequest(p parameters) {
	p.tag = fmt.Sprint("r", len(w.model.requests)+1)
	w.startAttempt(w.model.addRequest(p))
}

// chooseGateway waits for one that is running.
func (w *workload) chooseGateway() *gatewayProcess {
	for index := w.random.IntN(gatewayCount); ; index = (index + 1) % gatewayCount {
		if g := w.gateways[index]; g.ctx.Err() == nil {
			return g
		}
		w.sleep(time.Millisecond)
	}
}

func (w *workload) startAttempt(r *request) {
	g := w.chooseGateway()
	a, faultCount := w.model.beginAttempt(r), w.faults.count
	isUndisturbed := w.runningCount == 0 && !time.Now().Before(w.faults.recoveredAt)
	w.runningCount, w.startedCount = w.runningCount+1, w.startedCount+1
	startedCount := w.startedCount
	w.tracef("%v, at %s%s", r, g.name, strings.Repeat(", again", min(r.attemptCount-1, 1)))
	actor := &auth.Actor{Credential: w.credential, IdempotencyKey: r.tag, MayBeRetry: true, ArrivedAt: time.Now()}
	w.running.Go(func() {
		ctx, cancel := context.WithTimeout(auth.WithActor(g.ctx, actor), clientTimeout)
		defer cancel()
		result := g.serveRequest(ctx, &r.parameters)
		if result.outcome == outcomeOK && r.operation == opCreateUpload {
			w.uploads = append(w.uploads, parameters{name: r.name, uploadID: result.uploadID})
		}
		w.tracef("%s gets %v", r.tag, result)
		w.counts[fmt.Sprint(r.operation, ": ", result.outcome)]++
		a.isUndisturbed = isUndisturbed && w.faults.count == faultCount && w.startedCount == startedCount
		w.runningCount--
		w.model.observeAnswer(a, result)
	})
}

// awaitRecovery disables the faults, and returns once the attempts have ended and the cluster has recovered.
func (w *workload) awaitRecovery() {
	w.faults.isEnabled = false
	w.running.Wait()
	for time.Now().Before(w.faults.recoveredAt) {
		w.sleep(time.Until(w.faults.recoveredAt))
	}
}

// skipTime costs no CPU time, unlike an idle cluster's ticks and leases. The cluster sees a pause.
func (w *workload) skipTime(duration time.Duration) {
	deterministic.AdvanceClock(duration)
	w.faults.count, w.faults.recoveredAt = w.faults.count+1, time.Now().Add(2*time.Second)
}

func (w *workload) awaitQuiescence() {
	w.tracef("the clients wait for %v", quiescenceTime)
	// Each round lets every shard sweep once.
	for range 3 {
		w.awaitRecovery()
		w.skipTime(quiescenceTime / 2)
	}
	w.awaitRecovery()
	w.model.checkQuiescence()
}
