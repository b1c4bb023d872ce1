package check

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
)

// takedownSequence takes down content that only its client uses.
type takedownSequence struct {
	workload *Workload
	random   *rand.Rand
	file     *file
	// prefix starts each key, which then sorts after those that listKeys covers.
	prefix string
	// removedNames are the names, as KIND:SUFFIX, that the receipt must list. It may also list possibleNames.
	removedNames, possibleNames []string
}

type takedownReceipt struct {
	State        string `json:"state"`
	RemovedNames []struct {
		Kind string `json:"kind"`
		Key  string `json:"key"`
	} `json:"removed_names"`
	PendingHolders []struct {
		Peer string `json:"peer"`
	} `json:"pending_holders"`
}

// runTakedownSequence gives new content two objects and a retained version, and takes it down, in half of the runs against
// concurrent writes. After delays of up to maxDelay, in which faults can begin, it requires that the content is gone and refused.
// Half of the runs then lift the takedown. Puts and the takedown are also recorded as changes by hash, so every rule for files applies.
func (w *Workload) runTakedownSequence(ctx context.Context, random *rand.Rand, maxDelay Time) {
	s := &takedownSequence{workload: w, random: random, file: w.createFile(), prefix: "withdrawn-" + w.drawUniqueValue(random) + "-"}
	w.valuesByEntityTag.Store(computeEntityTag(s.file.content), s.file.sha256)
	if !s.storeNames() || !syncutil.Sleep(ctx, drawDuration(random, 0, maxDelay)) {
		return
	}
	for gatewayIndex := range w.gatewayNames {
		s.sendRequest(gatewayIndex, http.MethodGet, s.getObjectPath("copy"), nil) // It fills the caches.
	}
	var writers sync.WaitGroup
	var uploadStatus, copyStatus int
	if uploadGateway, copyGateway := s.drawGateway(), s.drawGateway(); random.IntN(2) == 0 {
		delay := drawDuration(random, 0, retryDelay)
		writers.Go(func() { uploadStatus = s.putContent(uploadGateway, "concurrent-upload") })
		writers.Go(func() { syncutil.Sleep(ctx, delay); copyStatus = s.copyContent(copyGateway, "concurrent-copy") })
	}
	receipt, isComplete := s.takeDown(ctx)
	writers.Wait()
	s.addConcurrentName("object:concurrent-upload", uploadStatus)
	s.addConcurrentName("object:concurrent-copy", copyStatus)
	if !isComplete || !s.checkReceipt(receipt) {
		return
	}
	isLifted := random.IntN(2) == 0
	if !isLifted {
		listing := Listing{File: s.file.key, End: getTime()}
		for _, holder := range receipt.PendingHolders {
			listing.Peers = append(listing.Peers, holder.Peer)
		}
		w.recorder.record(func(h *History) { h.Receipts = append(h.Receipts, listing) })
	}
	if s.checkAbsence() && syncutil.Sleep(ctx, drawDuration(random, 0, maxDelay)) && s.checkAbsence() && isLifted {
		s.checkLift()
	}
}

func (s *takedownSequence) drawGateway() int { return s.random.IntN(len(s.workload.gatewayNames)) }

func (s *takedownSequence) getObjectPath(suffix string) string {
	return "/v1/buckets/" + s.workload.getBucketName() + "/objects/" + s.prefix + suffix
}

func (s *takedownSequence) getFilePath() string { return "/v1/files/" + s.file.sha256 }

// sendRequest returns statusNoAnswer after any error. The attempts of a takedown, and those of its lift, share an idempotency key.
func (s *takedownSequence) sendRequest(gatewayIndex int, method, path string, body []byte) (status int, answer []byte) {
	ctx, cancel := context.WithTimeout(context.Background(), requestTimeout)
	defer cancel()
	w := s.workload
	header := newHeader(w.options.Token, "")
	if method != http.MethodGet && path == s.getFilePath()+"/takedown" {
		header["idempotency-key"] = []string{s.prefix}
	}
	response, answer, err := w.sendWithHeader(ctx, header, method, w.options.Gateways[gatewayIndex]+path, body) //nolint:bodyclose // sendWithHeader closes it.
	if err != nil {
		return statusNoAnswer, nil
	}
	return response.StatusCode, answer
}

func (s *takedownSequence) recordChange(method Method, gatewayIndex int, start Time, status int) {
	operation := Operation{File: s.file.key, Gateway: s.workload.gatewayNames[gatewayIndex], Method: method, Start: start, End: getTime(), Status: status}
	s.workload.recorder.record(func(h *History) { h.Operations = append(h.Operations, operation) })
}

// putContent may overlap the takedown. A refused put can have written copies, so it is recorded as one with an unknown outcome.
func (s *takedownSequence) putContent(gatewayIndex int, suffix string) int {
	start := getTime()
	status, _ := s.sendRequest(gatewayIndex, http.MethodPut, s.getObjectPath(suffix), s.file.content)
	if status == http.StatusUnavailableForLegalReasons {
		s.recordChange(MethodPut, gatewayIndex, start, http.StatusServiceUnavailable)
	} else {
		s.recordChange(MethodPut, gatewayIndex, start, status)
	}
	return status
}

func (s *takedownSequence) copyContent(gatewayIndex int, suffix string) int {
	status, _ := s.sendRequest(gatewayIndex, http.MethodPut, s.getObjectPath(suffix)+"?copy_from="+s.workload.getBucketName()+"/"+s.prefix+"original", nil)
	return status
}

func (s *takedownSequence) storeNames() bool {
	s.removedNames = []string{"object:original", "object:copy", "version:deleted"}
	if !isSuccess(s.putContent(s.drawGateway(), "original")) || !isSuccess(s.copyContent(s.drawGateway(), "copy")) || !isSuccess(s.copyContent(s.drawGateway(), "deleted")) {
		return false
	}
	status, _ := s.sendRequest(s.drawGateway(), http.MethodDelete, s.getObjectPath("deleted"), nil)
	return isSuccess(status)
}

func (s *takedownSequence) addConcurrentName(name string, status int) {
	if isSuccess(status) {
		s.removedNames = append(s.removedNames, name)
	} else if isUndecided(status) {
		s.possibleNames = append(s.possibleNames, name)
	}
}

// takeDown repeats the request until the takedown is complete, or ctx ends.
func (s *takedownSequence) takeDown(ctx context.Context) (receipt takedownReceipt, isComplete bool) {
	gatewayIndex, start := s.drawGateway(), getTime()
	for s.file.mayBeBlocked = true; ; gatewayIndex = s.drawGateway() {
		status, answer := s.sendRequest(gatewayIndex, http.MethodPut, s.getFilePath()+"/takedown", []byte(`{"reason": "check"}`))
		if status == http.StatusOK && json.Unmarshal(answer, &receipt) == nil && receipt.State == "complete" {
			s.recordChange(MethodDelete, gatewayIndex, start, http.StatusNoContent)
			return receipt, true
		}
		if !s.requireStatus("the takedown", status, answer, http.StatusOK) || !syncutil.Sleep(ctx, 10*retryDelay) {
			s.recordChange(MethodDelete, gatewayIndex, start, statusNoAnswer)
			return receipt, false
		}
	}
}

// requireStatus reports whether status is the expected one or undecided.
func (s *takedownSequence) requireStatus(request string, status int, answer []byte, expected int) bool {
	if isUndecided(status) {
		return true
	}
	probe := Probe{Rule: RuleTakedown, Start: getTime()}
	if status != expected {
		probe.Mismatch = fmt.Sprintf("%s for the keys %s* has status %d and the body %.200q; expected %d", request, s.prefix, status, answer, expected)
	}
	s.workload.recorder.recordProbe(probe)
	return status == expected
}

func (s *takedownSequence) checkReceipt(receipt takedownReceipt) bool {
	var listed []string
	for _, name := range receipt.RemovedNames {
		if described := name.Kind + ":" + strings.TrimPrefix(name.Key, s.prefix); !slices.Contains(s.possibleNames, described) {
			listed = append(listed, described)
		}
	}
	slices.Sort(listed)
	probe := Probe{Rule: RuleTakedown, Start: getTime()}
	if slices.Sort(s.removedNames); !slices.Equal(listed, s.removedNames) {
		probe.Mismatch = fmt.Sprintf("the receipt for the keys %s* lists %q; expected %q, and perhaps %q", s.prefix, listed, s.removedNames, s.possibleNames)
	}
	s.workload.recorder.recordProbe(probe)
	return probe.Mismatch == ""
}

// checkAbsence follows a complete takedown.
func (s *takedownSequence) checkAbsence() (isCorrect bool) {
	isCorrect = true
	require := func(method, path string, body []byte, expected int) {
		status, answer := s.sendRequest(s.drawGateway(), method, path, body)
		isCorrect = s.requireStatus(method+" "+path+" after the takedown", status, answer, expected) && isCorrect
	}
	require(http.MethodGet, s.getFilePath(), nil, http.StatusNotFound)
	for _, suffix := range []string{"original", "copy", "concurrent-upload", "concurrent-copy"} {
		require(http.MethodHead, s.getObjectPath(suffix), nil, http.StatusNotFound)
	}
	require(http.MethodPut, "/v1/buckets/"+s.workload.getBucketName()+"/undelete/"+s.prefix+"deleted?dry_run=true", nil, http.StatusNotFound)
	// An upload without a refusal may take effect after the lift.
	for _, path := range []string{"/v1/files", s.getObjectPath("blocked")} {
		gatewayIndex, start := s.drawGateway(), getTime()
		status, answer := s.sendRequest(gatewayIndex, http.MethodPut, path, s.file.content)
		if status != http.StatusUnavailableForLegalReasons {
			s.recordChange(MethodPut, gatewayIndex, start, status)
		}
		isCorrect = s.requireStatus("PUT "+path+" after the takedown", status, answer, http.StatusUnavailableForLegalReasons) && isCorrect
	}
	return isCorrect
}

func (s *takedownSequence) checkLift() {
	status, answer := s.sendRequest(s.drawGateway(), http.MethodDelete, s.getFilePath()+"/takedown", nil)
	if s.requireStatus("the lift", status, answer, http.StatusOK); !isSuccess(status) {
		return
	}
	status = s.putContent(s.drawGateway(), "lifted")
	if s.requireStatus("a put after the lift", status, nil, http.StatusOK); isSuccess(status) {
		status, answer = s.sendRequest(s.drawGateway(), http.MethodGet, s.getObjectPath("lifted"), nil)
		s.requireStatus("a read after the lift", status, answer, http.StatusOK)
	}
}

// liftAnyTakedown reports whether a file may be uploaded again.
func (w *Workload) liftAnyTakedown(target *file, gatewayIndex int) bool {
	if !target.mayBeBlocked {
		return true
	}
	s := &takedownSequence{workload: w, file: target, prefix: "audit-" + target.sha256}
	status, answer := s.sendRequest(gatewayIndex, http.MethodDelete, s.getFilePath()+"/takedown", nil)
	return status == http.StatusNotFound || s.requireStatus("the audit's lift", status, answer, http.StatusOK) && isSuccess(status)
}

// checkReceipts requires that a receipt lists each peer that certainly has a copy afterwards. A disk fault can bring a removed copy back.
func (v *verifier) checkReceipts(receipts []Listing) {
	for _, receipt := range receipts {
		for _, s := range v.spans[receipt.File] {
			if s.isCertain(receipt.End, receipt.End) && !v.hasFault(s.peer, altersDisk, s.notBefore, receipt.End) {
				v.require(RuleTakedown, slices.Contains(receipt.Peers, s.peer), receipt.File, receipt.End, func() string {
					return fmt.Sprintf("%s has a copy, but the receipt lists only the holders %v", s.peer, receipt.Peers)
				})
			}
		}
	}
}
