package namesim

import "slices"

// scenario bounds what the runs of its seeds may contain. Every run also has opPut.
type scenario struct {
	name       string
	operations []operation
	buckets    []string
	faults     []faultKind
	// target, if set, limits the faults to the time in which a request with that operation runs.
	target operation
	// losses has the kinds of accepted loss, of which each run then has at least one.
	losses []faultKind
	// minConcurrency is the least value of workload.concurrency.
	minConcurrency float64
	// hasKnownIssues permits the violations of knownIssues. Any other scenario permits none.
	hasKnownIssues bool
}

var (
	nameOperations = []operation{
		opPutIfAbsent, opPutByHash, opAttach, opCopy, opCopyVersion, opMove, opDelete, opDelete, opUndelete,
		opPutPart, opPutPart, opComplete, opAbort, opRead, opReadByHash,
	}
	purgeOperations    = []operation{opPurge, opPurgeVersion, opRemoveVersion}
	takedownOperations = []operation{opTakeDown, opLift}
	// deleteOperations leave content with only retained versions, and delete that by hash.
	deleteOperations = []operation{opDelete, opDeleteByHash, opDeleteByHash}
	allOperations    = slices.Concat(nameOperations, purgeOperations, takedownOperations, deleteOperations)
	// The model lacks the rules of takedowns from before a loss.
	lossOperations = slices.Concat(nameOperations, purgeOperations, deleteOperations)

	allBuckets          = []string{retainingBucket, expiringBucket, plainBucket, quotaBucket}
	bucketsWithoutQuota = []string{retainingBucket, expiringBucket, plainBucket}
	retainingBuckets    = []string{retainingBucket}

	shortDelays = []faultKind{faultShortDelay}
	crashes     = []faultKind{faultCrash}
	restores    = []faultKind{faultRestore}
	allFaults   = []faultKind{
		faultShortDelay, faultLongDelay, faultLostResponse, faultCrash, faultLeaderChange, faultDuplicate, faultPause, faultLongPause,
	}
)

var scenarios = []*scenario{
	{name: "concurrency", operations: allOperations, buckets: bucketsWithoutQuota},
	{name: "delays", operations: allOperations, buckets: bucketsWithoutQuota, faults: shortDelays},
	{name: "quota", operations: lossOperations, buckets: []string{plainBucket, quotaBucket}, faults: shortDelays},
	{
		name: "faults", operations: slices.Concat(nameOperations, takedownOperations),
		buckets: []string{retainingBucket, expiringBucket}, faults: allFaults,
	},
	{
		name: "completions", operations: []operation{opPutPart, opPutPart, opComplete, opComplete, opTakeDown, opLift}, buckets: retainingBuckets,
		faults: []faultKind{faultDuplicate}, minConcurrency: 0.7,
	},
	{name: "restore", operations: slices.Concat(nameOperations, purgeOperations), buckets: allBuckets, faults: shortDelays, losses: restores},

	{name: "everything", operations: allOperations, buckets: allBuckets, faults: allFaults, hasKnownIssues: true},
	{
		name: "everything-and-loss", operations: lossOperations, buckets: allBuckets, faults: allFaults,
		losses: []faultKind{faultRestore, faultTrustedDisk}, hasKnownIssues: true,
	},
	{
		name: "deletes", operations: append([]operation{opUndelete, opAttach}, deleteOperations...), buckets: retainingBuckets,
		faults: crashes, target: opDeleteByHash, hasKnownIssues: true,
	},
	{
		name: "deletes-after-loss", operations: append([]operation{opPutIfAbsent, opPutIfAbsent}, deleteOperations...), buckets: retainingBuckets,
		faults: crashes, target: opDeleteByHash, losses: restores, hasKnownIssues: true,
	},
	{
		name: "races-after-loss", operations: append([]operation{opPutIfAbsent, opPutIfAbsent, opPutIfAbsent}, deleteOperations...),
		buckets: retainingBuckets, losses: restores, minConcurrency: 0.7, hasKnownIssues: true,
	},
	{
		name: "purges", operations: []operation{opDelete, opPurge, opReadByHash, opReadByHash}, buckets: []string{plainBucket},
		faults: []faultKind{faultPause, faultLongDelay, faultDuplicate}, hasKnownIssues: true,
	},
	{
		name: "purges-after-loss", operations: []operation{opPurge, opPurge}, buckets: retainingBuckets,
		losses: []faultKind{faultTrustedDisk}, hasKnownIssues: true,
	},
	{name: "takedowns", operations: []operation{opMove, opMove, opTakeDown}, buckets: []string{quotaBucket}, hasKnownIssues: true},
}

// findScenario returns nil for an unknown name.
func findScenario(name string) *scenario {
	if index := slices.IndexFunc(scenarios, func(s *scenario) bool { return s.name == name }); index >= 0 {
		return scenarios[index]
	}
	return nil
}
