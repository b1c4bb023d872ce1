package check

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"sort"
	"strings"
	"time"
)

// The rules, which README.md defines.
const (
	RuleAcknowledgement = "acknowledgement"
	RuleExactRead       = "exact-read"
	RuleNotFound        = "not-found"
	RuleDeleteVisible   = "delete-visible"
	RuleReadability     = "readability"
	RuleNoDeletion      = "no-deletion"
	RuleCopyLimit       = "copy-limit"
	RuleWriteLimit      = "write-limit"
	RuleRejoinLimit     = "rejoin-limit"
	RuleFloor           = "floor"
	RuleRepairStorm     = "repair-storm"
	RuleRepairProgress  = "repair-progress"
	RulePhantomCopy     = "phantom-copy"
	RuleConvergence     = "convergence"
	RuleAvailability    = "availability"
	RuleVersions        = "versions"
	RuleBulk            = "bulk"
	RuleQuota           = "quota"
	RuleFeed            = "feed"
	RuleTakedown        = "takedown"
	RuleNameOrder       = "name-order"
	RuleNameDecided     = "name-decided"
	RuleListing         = "listing"
	RuleConditional     = "conditional"
	RuleDelimiter       = "delimiter"
	RulePublicRead      = "public-read"
	RuleMultipart       = "multipart"
	RuleCredential      = "credential"
	RuleOperator        = "operator"
	RuleCrash           = "crash"
)

// DefaultRecoveryTime covers failure detection, an election and reconnection with one-second heartbeats.
const DefaultRecoveryTime = 5 * time.Second

// VerifyOptions holds what a history does not record.
type VerifyOptions struct {
	// Settings applies to a history that records none.
	Settings Settings
	// RecoveryTime is how long after a fault its nodes are still presumed unreachable.
	RecoveryTime time.Duration
	// ClockError bounds the difference between the clocks of the recording machines.
	ClockError time.Duration
	// ExplainedFile is a prefix of a file ID. The report includes that file's operations and copies.
	ExplainedFile string
}

type verifier struct {
	timeline
	*disks
	settings Settings
	// During its absences a peer may be expired. During its expiries it may also be rejoining, which needs the other
	// holders and a leader, and so lasts until the whole cluster has recovered.
	absences, expiries map[string][]interval
	// catalogPeriods has the result of listCatalogPeriods for each gateway.
	catalogPeriods map[string][]interval
	origin         Time
	report         *Report
}

// fileHistory is everything recorded about one file.
type fileHistory struct {
	key        FileKey
	operations []*Operation
	// puts and deletes are the periods in which writes may have taken effect; an unanswered one never ends.
	puts, deletes []interval
	// fencedDeletes is deletes, but one that was answered with 503 ends at that answer, because it cannot follow a later upload.
	fencedDeletes []interval
	// storedPuts and confirmedDeletes were acknowledged.
	storedPuts, confirmedDeletes []interval
	// finalDeletes were answered with 204 rather than 202, so no gateway may serve the file after them.
	finalDeletes []interval
	// putRequests are the periods in which a gateway may have worked on an upload.
	putRequests []interval
	spans       []*span
	listing     *Listing
}

// findCertainWrite returns the latest of the confirmed writes that ended before start and that none of the opposite
// writes can follow, up to end, in any linearization.
func findCertainWrite(confirmed, opposite []interval, start, end Time) (interval, bool) {
	for _, write := range slices.Backward(confirmed) {
		if write.end < start {
			return write, !slices.ContainsFunc(opposite, func(i interval) bool { return i.overlaps(write.start, end) })
		}
	}
	return interval{}, false
}

func (f *fileHistory) mustExist(start, end Time) bool {
	_, ok := findCertainWrite(f.storedPuts, f.deletes, start, end)
	return ok
}

func (f *fileHistory) mustBeAbsent(start, end Time) bool {
	return f.hasLastingDelete(f.confirmedDeletes, start, end)
}

// hasLastingDelete reports whether one of the deletes ended before start, and no upload can have undone it up to end.
func (f *fileHistory) hasLastingDelete(deletes []interval, start, end Time) bool {
	_, ok := findCertainWrite(deletes, f.puts, start, end)
	return ok
}

func (f *fileHistory) mayBeDeleted(start, end Time) bool {
	return slices.ContainsFunc(f.deletes, func(i interval) bool { return i.overlaps(start, end) })
}

func (f *fileHistory) mayBeUploadedAgain(start, end Time) bool {
	return len(f.putRequests) > 1 && slices.ContainsFunc(f.putRequests[1:], func(i interval) bool { return i.overlaps(start, end) })
}

func (f *fileHistory) countPuts(before Time) int {
	return sort.Search(len(f.puts), func(index int) bool { return f.puts[index].start >= before })
}

// Verify checks a history against every rule. It reorders the history and widens its times by the clock error.
func Verify(history *History, options VerifyOptions) (*Report, error) {
	settings := cmp.Or(history.Settings, &options.Settings)
	switch {
	case settings.Target < 1 || settings.DepartureTimeout <= 0:
		return nil, fmt.Errorf("settings are %+v; expected a positive target and departure timeout", *settings)
	case len(history.Operations) == 0 || len(history.Samples) == 0:
		return nil, fmt.Errorf("the history has %d operations and %d disk samples; expected some of each", len(history.Operations), len(history.Samples))
	}
	for index := range history.Faults {
		history.Faults[index].Start -= options.ClockError
		history.Faults[index].End += options.ClockError
	}
	slices.SortFunc(history.Faults, func(a, b Fault) int { return cmp.Compare(a.Start, b.Start) })
	v := &verifier{
		timeline: timeline{faults: history.Faults, gateways: history.Gateways, peers: history.Peers, quorum: max(1, settings.Quorum), sites: settings.Sites, recoveryTime: options.RecoveryTime},
		disks:    newDisks(history.Samples, options.ClockError),
		settings: *settings, absences: map[string][]interval{}, expiries: map[string][]interval{}, origin: history.Samples[0].Start, report: newReport(),
	}
	v.markRecognizedPartitions()
	for peer := range v.peers {
		v.absences[peer] = v.listExpiries(peer, settings.DepartureTimeout, v.isServer)
		v.expiries[peer] = v.listExpiries(peer, settings.DepartureTimeout, isAnyNode)
	}
	v.catalogPeriods = map[string][]interval{}
	for _, gateway := range v.gateways {
		v.catalogPeriods[gateway] = v.listCatalogPeriods(gateway)
	}
	v.checkFaults()
	v.removeSettledAttempts(history)
	files := groupByFile(history, options.ClockError)
	for _, key := range listSortedKeys(files) {
		f := files[key]
		f.spans = v.spans[key]
		for _, operation := range f.operations {
			v.checkOperation(f, operation)
		}
		v.checkRemovals(f)
		v.checkCopyLimit(f)
		v.checkNewCopies(f)
		v.checkFloor(f)
		v.checkRepairProgress(f)
		v.checkFinalState(f)
		v.checkListing(f)
		if options.ExplainedFile != "" && strings.HasPrefix(key.String(), strings.ToLower(fmt.Sprintf("%.16s", options.ExplainedFile))) {
			v.explainFile(f)
		}
	}
	v.checkFinalUploads(history.Operations)
	v.checkNames(history.NameOperations, options.ClockError)
	v.checkReceipts(history.Receipts)
	v.checkProbes(history.Probes)
	return v.report, nil
}

func groupByFile(history *History, clockError time.Duration) map[FileKey]*fileHistory {
	slices.SortFunc(history.Operations, func(a, b Operation) int { return cmp.Compare(a.Start, b.Start) })
	files := map[FileKey]*fileHistory{}
	for index := range history.Operations {
		operation := &history.Operations[index]
		operation.Start, operation.End = operation.Start-clockError, operation.End+clockError
		f := files[operation.File]
		if f == nil {
			f = &fileHistory{key: operation.File, confirmedDeletes: []interval{{minTime, minTime}}, finalDeletes: []interval{{minTime, minTime}}}
			files[f.key] = f
		}
		f.operations = append(f.operations, operation)
		if operation.Status == statusNotSent || operation.Method > MethodDelete {
			continue
		}
		possible, confirmed := &f.puts, &f.storedPuts
		if operation.Method == MethodDelete {
			possible, confirmed = &f.deletes, &f.confirmedDeletes
		}
		period := interval{operation.Start, maxTime}
		if isSuccess(operation.Status) {
			period.end = operation.End
			*confirmed = append(*confirmed, period)
		} else if operation.Status == http.StatusNotFound {
			period.end = operation.End
		}
		*possible = append(*possible, period)
		if operation.Method == MethodDelete {
			if operation.Status == http.StatusServiceUnavailable {
				period.end = operation.End
			}
			f.fencedDeletes = append(f.fencedDeletes, period)
		}
		if operation.Status != statusNoAnswer {
			period.end = operation.End
		}
		if operation.Method == MethodPut {
			f.putRequests = append(f.putRequests, period)
		} else if operation.Status == http.StatusNoContent {
			f.finalDeletes = append(f.finalDeletes, period)
		}
	}
	for index, listing := range history.Listings {
		if f := files[listing.File]; f != nil && (f.listing == nil || f.listing.Start < listing.Start) {
			f.listing = &history.Listings[index]
		}
	}
	return files
}

// require counts one application of a rule, and reports a violation unless isSatisfied.
func (v *verifier) require(rule string, isSatisfied bool, key FileKey, at Time, describe func() string) {
	if v.report.Checks[rule]++; !isSatisfied {
		v.report.addViolation(Violation{Rule: rule, File: key.String(), Seconds: v.getSeconds(at), Message: describe()})
	}
}

func (v *verifier) getSeconds(at Time) float64 {
	return (at - v.origin).Round(time.Millisecond).Seconds()
}

func (v *verifier) describeOperation(o *Operation) string {
	return strings.TrimSpace(fmt.Sprintf("%v at %s from %.3f to %.3f s: status %d (cache hit %t) %s%s",
		o.Method, o.Gateway, v.getSeconds(o.Start), v.getSeconds(o.End), o.Status, o.IsCacheHit, o.Mismatch, o.Message))
}

func (v *verifier) checkFaults() {
	for _, fault := range v.faults {
		v.report.Faults[v.describeFault(fault)]++
		isLong := fault.Healing-fault.Injected > v.settings.DepartureTimeout && faultEffects[fault.Kind]&anyOutage != 0
		if isLong && len(fault.Nodes) >= len(v.peers)/3 && len(fault.Nodes) < len(v.peers) && !slices.ContainsFunc(fault.Nodes, v.isServer) {
			v.report.Paths["returns of a third or more of the peers after the departure timeout"]++
		}
		v.require(RuleCrash, fault.Kind != faultCrash, 0, fault.End, func() string { return fmt.Sprint(fault.Nodes, " exited without a fault") })
	}
}

func (v *verifier) checkOperation(f *fileHistory, o *Operation) {
	if o.Status == statusNotSent {
		return
	}
	if o.IsPurged {
		v.report.Paths["files whose last version was purged"]++
		return
	}
	v.report.Operations++
	v.report.Answers[o.Method.String()+" "+describeStatus(o.Status)]++
	describe := func() string { return v.describeOperation(o) }
	isRead := o.Method >= MethodGet
	beginsAtCoordinator := func(f *Fault) bool { return f.Start >= o.Start && slices.ContainsFunc(f.Nodes, v.isCoordinator) }
	if !isRead && v.hasMatchingFault(anyOutage, o.Start, o.End, beginsAtCoordinator) {
		v.report.Paths[o.Method.String()+"s in flight when a coordinator's fault began"]++
	}
	switch {
	case isSuccess(o.Status):
		v.require(RuleExactRead, o.Mismatch == "", f.key, o.Start, describe)
		if isRead {
			v.checkDeleteVisibility(f, o)
		} else if o.Method == MethodPut {
			v.checkAcknowledgement(f, o)
		} else if o.Status != http.StatusNoContent {
			v.require(RuleDeleteVisible, o.Status == http.StatusAccepted && v.wasImpaired(v.isServer, o.Start, o.End), f.key, o.Start, describe)
		}
	case o.Status == http.StatusNotFound && o.Method == MethodDelete:
		otherDeletes := slices.DeleteFunc(slices.Clone(f.fencedDeletes), func(i interval) bool { return i == interval{o.Start, o.End} })
		_, mustExist := findCertainWrite(f.storedPuts, otherDeletes, o.Start, o.End)
		v.require(RuleNotFound, !mustExist, f.key, o.Start, describe)
	case o.Status == http.StatusNotFound && isRead:
		_, mustExist := findCertainWrite(f.storedPuts, f.fencedDeletes, o.Start, o.End)
		v.require(RuleNotFound, !mustExist, f.key, o.Start, describe)
	case o.Status == statusNoAnswer && isRead:
		v.require(RuleExactRead, v.mayStopReads(o.Gateway, o.Start, o.End), f.key, o.Start, describe)
	default:
		isExplicit := o.Status == statusNoAnswer || o.Status == http.StatusServiceUnavailable || v.isRefusedForClockSkew(o)
		v.require(RuleExactRead, isExplicit, f.key, o.Start, describe)
	}
	if isRead && f.mustExist(o.Start, o.End) {
		v.checkReadability(f, o)
	}
}

// isRefusedForClockSkew reports whether S3's limit on the age of a signature refused a request while its gateway's clock was wrong.
func (v *verifier) isRefusedForClockSkew(o *Operation) bool {
	index, isS3 := strings.CutPrefix(o.Gateway, s3EndpointPrefix)
	return isS3 && o.Status == http.StatusForbidden && strings.Contains(o.Message, "RequestTimeTooSkewed") && v.hadClockSkew("gateway-"+index, o.Start, o.End)
}

func (v *verifier) hadClockSkew(node string, start, end Time) bool {
	return slices.ContainsFunc(v.faults, func(f Fault) bool {
		return f.Kind == faultClockSkew && f.affects(node) && interval{f.Start, f.End + v.recoveryTime}.overlaps(start, end)
	})
}

func (v *verifier) checkDeleteVisibility(f *fileHistory, o *Operation) {
	if o.IsCacheHit {
		v.report.Paths["cache hits"]++
	} else {
		v.report.Paths["cache misses at "+o.Gateway]++
	}
	if o.BodyBytes > blockBytes {
		v.report.Paths["responses above 8 MiB"]++
	}
	isFinal := f.hasLastingDelete(f.finalDeletes, o.Start, o.End)
	isStale := isFinal || f.mustBeAbsent(o.Start, o.End)
	mayDelayConfirmation := func(node string) bool { return node == o.Gateway || v.isCoordinator(node) }
	if isStale && !isFinal && v.wasImpaired(mayDelayConfirmation, o.Start, o.End) {
		v.report.Paths["reads after a 202 at a gateway that may have been cut off"]++
		return
	}
	v.require(RuleDeleteVisible, !isStale, f.key, o.Start, func() string { return v.describeOperation(o) })
}

// checkReadability requires success within twice the recovery time, so a read cannot pass by waiting for a fault to end,
// or within twice the time that the slowest uplink needs for its bytes.
func (v *verifier) checkReadability(f *fileHistory, o *Operation) {
	end := min(o.End, o.Start+2*max(v.recoveryTime, o.TransferTime))
	holder, exemption := v.findReachableHolder(f, o, end), "failed reads without a provably reachable holder"
	if holder != nil && o.Status == http.StatusServiceUnavailable && v.mayAwaitConfirmation(o.Gateway, holder.peer, o.Start, end) {
		holder, exemption = nil, "reads refused by a restarted gateway that may be unconfirmed"
	}
	if holder != nil {
		v.require(RuleReadability, isSuccess(o.Status) && o.End == end, f.key, o.Start, func() string {
			return fmt.Sprintf("%s had an intact copy and a route, but %s", holder.peer, v.describeOperation(o))
		})
	} else if !isSuccess(o.Status) {
		v.report.Paths[exemption]++
	}
}

// findReachableHolder returns a copy that the read's gateway could reach until end, or nil unless some such copy is
// certainly of the acknowledged generation.
func (v *verifier) findReachableHolder(f *fileHistory, o *Operation, end Time) (holder *span) {
	put, _ := findCertainWrite(f.storedPuts, f.deletes, o.Start, o.End)
	var unreadable []string
	for _, s := range f.spans {
		isReadable := s.isCertain(o.Start, end) && !v.hasFault(s.peer, altersDisk, s.notBefore, end) && v.isReachable(o.Gateway, s.peer, o.Start, end)
		switch {
		case isReadable && !v.mayBeDeadGeneration(f, s, put.end):
			return s
		case isReadable && s.notBefore <= put.end:
			holder = s
		case s.isPossible(put.start, put.end):
			unreadable = append(unreadable, s.peer)
		}
	}
	for peer := range v.peers {
		// Such a fault can remove a copy before any sample shows it.
		if v.hasFault(peer, altersDisk, put.start, v.findNextSample(peer, put.end)) {
			unreadable = append(unreadable, peer)
		}
	}
	// Three groups had the generation at the acknowledgement, so it is readable unless the unreadable copies span three.
	if v.countSpread(unreadable).groups >= requiredGroupCount {
		return nil
	}
	return holder
}

// mayBeDeadGeneration reports whether a copy may belong to a generation that was deleted or aborted before the time.
// Disks show file IDs, not generations. A holder that had no fault has received the current one or removed its copy.
func (v *verifier) mayBeDeadGeneration(f *fileHistory, s *span, before Time) bool {
	for _, put := range f.puts {
		// The gateway may abort and retry within one request.
		mayHaveDied := put.end == maxTime || f.mayBeDeleted(put.start, before) || !v.isFaultFree(put.start, put.end)
		if put.start < before && mayHaveDied && (f.countPuts(before) > 1 || v.wasImpaired(v.isServer, put.start, put.end)) &&
			!v.isFaultFree(min(put.start, s.notBefore), before) {
			return true
		}
	}
	return false
}

// checkFinalUploads requires that every gateway accepted the last upload of the audit.
func (v *verifier) checkFinalUploads(operations []Operation) {
	isChecked := map[string]bool{}
	for _, o := range slices.Backward(operations) {
		if o.IsAudit && o.Method == MethodPut && !isChecked[o.Gateway] {
			isChecked[o.Gateway] = true
			v.require(RuleConvergence, isSuccess(o.Status), o.File, o.Start, func() string { return v.describeOperation(&o) })
		}
	}
}
