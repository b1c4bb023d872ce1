//go:build linux

package check

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// scriptedFileCount files are in every shard, except with a probability of 2^-31.
const scriptedFileCount = 32

// scriptedRun drives an otherwise idle cluster step by step. Each step waits for the state that the next one needs. The
// scripts assert nothing about the product's answers: the checker's rules judge the recorded history.
type scriptedRun struct {
	*testbed
	t      *testing.T
	ctx    context.Context
	random *rand.Rand
}

func (r *scriptedRun) checkError(err error) {
	if err != nil {
		r.t.Error("the script failed:", err)
	}
}

func (r *scriptedRun) requireState(description string, isReached func() bool) {
	if !waitUntil(r.ctx, time.Minute, isReached) {
		r.t.Error("the script did not reach its state:", description)
	}
}

func (r *scriptedRun) waitForRecovery() { syncutil.Sleep(r.ctx, r.getRecoveryDelay()) }

func (r *scriptedRun) runDuring(kind string, nodes []string, step func(), others ...string) {
	r.checkError(r.runDuringFault(r.ctx, Fault{Kind: kind, Nodes: nodes, Others: others}, func() error { step(); return nil }))
}

// sendRequests sends one request for each file at once, and reports whether all succeeded.
func (r *scriptedRun) sendRequests(method Method, gatewayIndex int, files ...*file) bool {
	statuses := make([]int, len(files))
	var group sync.WaitGroup
	for index, target := range files {
		group.Go(func() {
			statuses[index] = r.workload.sendFileRequest(request{method: method, file: target, gatewayIndex: gatewayIndex, offset: 1, length: 8})
		})
	}
	group.Wait()
	return !slices.ContainsFunc(statuses, func(status int) bool { return !isSuccess(status) })
}

func (r *scriptedRun) listHolders(target *file) []string {
	return slices.DeleteFunc(slices.Clone(r.peers), func(peer string) bool {
		defer r.lockDisk(peer)()
		return !r.samplers[peer].copies[target.key]
	})
}

func (r *scriptedRun) listOtherPeers(peers ...string) []string {
	return excludeNodes(r.peers, peers)
}

func (r *scriptedRun) requireCopies(target *file, count int) []string {
	r.requireState("enough copies on disks", func() bool { return len(r.listHolders(target)) >= count })
	return r.listHolders(target)
}

// waitForExtraCopy gives a bug the time to write more than count copies.
func (r *scriptedRun) waitForExtraCopy(target *file, count int, timeout time.Duration) {
	waitUntil(r.ctx, timeout, func() bool { return len(r.listHolders(target)) > count })
	syncutil.Sleep(r.ctx, 4*sampleInterval)
}

// storeFiles uploads new files at gateway 0, and waits for all their copies.
func (r *scriptedRun) storeFiles(count int) (files []*file) {
	for range count {
		files = append(files, r.workload.createFile())
		r.requireState("an acknowledged upload", func() bool { return r.sendRequests(MethodPut, 0, files[len(files)-1]) })
	}
	for _, stored := range files {
		r.requireCopies(stored, r.Target)
	}
	return files
}

// sendNameRequests sends one request for each key at once.
func (r *scriptedRun) sendNameRequests(method Method, gatewayIndex int) {
	if r.workload.keyCount.Load() == 0 {
		r.workload.createBucket(r.ctx)
		r.workload.keyCount.Store(scriptedFileCount)
	}
	var group sync.WaitGroup
	for keyIndex := range int64(scriptedFileCount) {
		operation := NameOperation{Method: method}
		if method == MethodPut {
			operation.Value = r.workload.drawUniqueValue(r.random)
		}
		group.Go(func() { r.workload.sendNameOperation(operation, keyIndex, gatewayIndex) })
	}
	group.Wait()
}

func uploadToTwoGroups(r *scriptedRun) {
	isThirdGroup := func(peer string) bool {
		return r.labels[peer] != r.labels[r.peers[0]] && r.labels[peer] != r.labels[r.peers[1]]
	}
	r.runDuring(faultKill, r.listOtherPeers(slices.DeleteFunc(slices.Clone(r.peers), isThirdGroup)...), func() {
		r.waitForRecovery()
		r.sendRequests(MethodPut, 0, r.workload.createFile())
		syncutil.Sleep(r.ctx, 4*sampleInterval)
	})
}

func completeUploadWithOneHolder(r *scriptedRun) {
	r.workload.createBucket(r.ctx)
	upload := r.workload.newNamedUpload()
	r.requireState("an acknowledged part", func() bool { return upload.uploadPart(0) })
	r.runDuring(faultKill, r.listOtherPeers(r.requireCopies(upload.file, r.Target)[:1]...), func() { upload.completeUpload(0) })
}

func cutPowerAfterUpload(r *scriptedRun) {
	r.storeFiles(scriptedFileCount)
	r.sendRequests(MethodPut, 0, r.workload.createFile())
	r.runDuring(faultPowerLoss, r.peers, func() {})
}

func readCachedRange(r *scriptedRun) {
	files := r.storeFiles(1)
	r.sendRequests(MethodGet, 0, files...)
	r.sendRequests(MethodRange, 0, files...)
}

// readDamagedDiskCache restarts gateway 0 with a damaged cache, after half of the files were deleted without it.
func readDamagedDiskCache(r *scriptedRun) {
	files := r.storeFiles(2 * scriptedFileCount)
	r.requireState("cached segments", func() bool {
		return r.sendRequests(MethodGet, 0, files...) && len(r.listCachedSegments(r.gateways[0])) >= scriptedFileCount/2
	})
	r.runDuring(faultKill, r.gateways[:1], func() {
		r.sendRequests(MethodDelete, uncachedGatewayIndex, files[:scriptedFileCount]...)
		for index, segment := range r.listCachedSegments(r.gateways[0]) {
			if index%4 > 0 {
				r.checkError(segment.flipBit(r.random))
			}
		}
	})
	r.waitForRecovery()
	r.sendRequests(MethodRange, 0, files...)
}

// playPhotos has enough files that gateway 1 owns some of those that gateway 0 is asked for.
func playPhotos(r *scriptedRun) {
	for range scriptedFileCount {
		photo := r.workload.createFileOfSize(3 * segmentBytes)
		r.requireState("an acknowledged upload", func() bool { return r.sendRequests(MethodPut, 0, photo) })
		r.workload.playFile(photo, 1, maxPlayerRequests, func() int { return 0 })
	}
}

// readWithoutCoordinators also reads after the gateway's leases have ended, because until then it can answer without the catalog.
func readWithoutCoordinators(r *scriptedRun) {
	files := r.storeFiles(scriptedFileCount)
	r.runDuring(faultKill, r.coordinators, func() {
		r.sendRequests(MethodGet, uncachedGatewayIndex, files[0])
		r.waitForRecovery()
		r.sendRequests(MethodGet, uncachedGatewayIndex, files...)
	})
}

// delayFirstAttempt holds back gateway 0's calls during step, so that they arrive after their retries on new connections.
func (r *scriptedRun) delayFirstAttempt(step func()) {
	r.runDuring(faultLinkStall, r.gateways[:1], step, r.coordinators...)
	r.waitForRecovery()
}

func duplicateDelete(r *scriptedRun) {
	files := r.storeFiles(scriptedFileCount)
	r.delayFirstAttempt(func() {
		r.sendRequests(MethodDelete, 0, files...)
		r.sendRequests(MethodPut, uncachedGatewayIndex, files...)
	})
}

func duplicateNameDelete(r *scriptedRun) {
	r.sendNameRequests(MethodPut, 0)
	r.delayFirstAttempt(func() {
		r.sendNameRequests(MethodDelete, 0)
		r.sendNameRequests(MethodPut, uncachedGatewayIndex)
	})
}

func deleteNamesWithoutCoordinators(r *scriptedRun) {
	r.sendNameRequests(MethodPut, 0)
	r.runDuring(faultKill, r.coordinators, func() { r.sendNameRequests(MethodDelete, 0) })
}

func listPages(r *scriptedRun) {
	r.sendNameRequests(MethodPut, 0)
	r.workload.listKeys(r.random, 0, scriptedFileCount)
}

// repeatSequence also stores a file, so that uploads are known to succeed.
func (r *scriptedRun) repeatSequence(count int, runSequence func(*rand.Rand, int) int) {
	r.storeFiles(1)
	r.workload.createBucket(r.ctx)
	for index := range count {
		runSequence(r.random, index%len(r.gateways))
	}
}

func sendConditionalRequests(r *scriptedRun) { r.repeatSequence(64, r.workload.runConditionalSequence) }

func listWithDelimiters(r *scriptedRun) { r.repeatSequence(32, r.workload.runDelimiterSequence) }

func openAndCloseBucket(r *scriptedRun) { r.repeatSequence(2, r.workload.runPublicSequence) }

func listWithPausedLeaders(r *scriptedRun) {
	listPages(r)
	for shard := range uint32(shardCount) {
		r.runDuring(faultPause, []string{r.findLeader(wire.GetShardGroup(shard))}, func() { r.workload.listKeys(r.random, 0, scriptedFileCount) })
		r.waitForRecovery()
	}
}

func readNamesAtCutOffGateway(r *scriptedRun) {
	r.sendNameRequests(MethodPut, 0)
	// The first reads acquire the lease under which later ones are cached.
	for range 20 {
		syncutil.Sleep(r.ctx, 100*time.Millisecond)
		r.sendNameRequests(MethodHead, 0)
	}
	r.runDuring(faultPartition, r.gateways[:1], func() {
		r.sendNameRequests(MethodPut, uncachedGatewayIndex)
		r.sendNameRequests(MethodHead, 0)
	})
}

func completeAbortedUpload(r *scriptedRun) {
	r.workload.createBucket(r.ctx)
	r.workload.uploadInParts(r.random, "aborted", true)
}

func (r *scriptedRun) deleteCachedFile(cutOffGateways []string) {
	files := r.storeFiles(scriptedFileCount)
	r.sendRequests(MethodGet, 0, files...)
	r.sendRequests(MethodGet, 0, files...)
	// Holders on the side of the cut-off gateway keep their copies.
	var cutOffPeers []string
	if len(cutOffGateways) > 0 {
		cutOffPeers = r.peers
	}
	r.runDuring(faultPartition, slices.Concat(cutOffGateways, cutOffPeers), func() {
		r.sendRequests(MethodDelete, uncachedGatewayIndex, files...)
		r.sendRequests(MethodGet, 0, files...)
	})
}

func readAfterDelete(r *scriptedRun) { r.deleteCachedFile(nil) }

func readAfterDeleteAtCutOffGateway(r *scriptedRun) { r.deleteCachedFile(r.gateways[:1]) }

// readFromEachHolder leaves each holder in turn as the only one that answers, so one of them is not the first choice.
func readFromEachHolder(r *scriptedRun) {
	files := r.storeFiles(1)
	for _, holder := range r.listHolders(files[0]) {
		r.runDuring(faultPause, r.listOtherPeers(holder), func() { r.sendRequests(MethodGet, uncachedGatewayIndex, files...) })
		r.waitForRecovery()
	}
}

func readOverStalledLinks(r *scriptedRun) {
	files := r.storeFiles(1)
	r.runDuring(faultLinkStall, r.peers, func() { r.sendRequests(MethodGet, uncachedGatewayIndex, files...) }, r.gateways[uncachedGatewayIndex])
}

func deleteHalfOfFiles(r *scriptedRun) {
	r.sendRequests(MethodDelete, 0, r.storeFiles(scriptedFileCount)[:scriptedFileCount/2]...)
}

func takeBackup(r *scriptedRun) {
	r.storeFiles(1)
	if err := r.runCommand(r.ctx, nil, "backup", r.getPath("catalog.backup")); !errors.Is(err, errProcedureFailed) {
		r.checkError(err)
	}
}

// stopTwoHolders makes the repair to the floor need one copy more than the limit allows.
func stopTwoHolders(r *scriptedRun) {
	stored := r.storeFiles(1)[0]
	r.runDuring(faultKill, r.listHolders(stored)[:2], func() { r.waitForExtraCopy(stored, r.Target+r.Spare, readinessTimeout) })
}

// stopTwoHoldersInTurn does the same, but the copy that reaches the limit is in the samples before the next is written.
func stopTwoHoldersInTurn(r *scriptedRun) {
	stored := r.storeFiles(1)[0]
	holders := r.listHolders(stored)
	r.runDuring(faultKill, holders[:1], func() {
		r.waitForExtraCopy(stored, r.Target, readinessTimeout)
		syncutil.Sleep(r.ctx, repairLatency)
		r.runDuring(faultKill, holders[1:2], func() { r.waitForExtraCopy(stored, r.Target+r.Spare, readinessTimeout) })
	})
}

// storeSettledFile returns once no new copy of the file can be attributed to its upload.
func (r *scriptedRun) storeSettledFile() *file {
	stored := r.storeFiles(1)[0]
	syncutil.Sleep(r.ctx, r.getRecoveryDelay()+repairLatency)
	return stored
}

func stopHoldersAboveFloor(r *scriptedRun) {
	stored := r.storeSettledFile()
	r.runDuring(faultKill, r.listHolders(stored)[r.Floor:], func() { r.waitForExtraCopy(stored, r.Target, readinessTimeout) })
}

func stopGateway(r *scriptedRun) {
	stored := r.storeSettledFile()
	r.runDuring(faultKill, r.gateways[:1], func() { r.waitForExtraCopy(stored, r.Target, readinessTimeout) })
}

func emptyHolderDisk(r *scriptedRun) {
	r.runDuring(faultEmptyDisk, r.listHolders(r.storeSettledFile())[:1], func() {})
}

// emptyHolderDiskBeforeReport kills the coordinators while a gateway has yet to report copies. Two holders lose their disks before
// the next inventory, which leaves each file the floor.
func emptyHolderDiskBeforeReport(r *scriptedRun) {
	holders := r.listHolders(r.storeSettledFile())
	for range 4 {
		files := make([]*file, scriptedFileCount)
		for index := range files {
			files[index] = r.workload.createFile()
		}
		r.sendRequests(MethodPut, 0, files...)
	}
	var wipe sync.WaitGroup
	isWiped, hasRecovered := make(chan struct{}), make(chan struct{})
	r.runDuring(faultKill, r.coordinators, func() {
		r.waitForRecovery()
		wipe.Go(func() {
			defer close(isWiped)
			r.runDuring(faultEmptyDisk, holders[:r.Target-r.Floor], func() { isWiped <- struct{}{}; <-hasRecovered })
		})
		<-isWiped
	})
	syncutil.Sleep(r.ctx, 2*r.getRecoveryDelay()+repairLatency)
	close(hasRecovered)
	wipe.Wait()
	r.waitForRecovery()
}

func restoreGatewayDisk(r *scriptedRun) {
	r.checkError(r.restoreGatewayDisk(r.ctx, r.random, r.gateways[0], slices.Concat(r.coordinators, r.gateways[1:])))
}

// returnExpiredHolder restarts a replaced holder while another peer is down, so that only rejoin-limit counts its copy.
func returnExpiredHolder(r *scriptedRun) {
	stored := r.storeFiles(1)[0]
	var holders []string
	r.runDuring(faultKill, r.listHolders(stored)[:1], func() { holders = r.requireCopies(stored, r.Target+1) })
	r.runDuring(faultKill, r.listOtherPeers(holders...)[:1], func() { syncutil.Sleep(r.ctx, r.getRecoveryDelay()+reconciliationTime) })
}

// retryAtPausedGateway leaves the first attempt of each change in the socket of gateway 0 until a later write has succeeded.
func retryAtPausedGateway(r *scriptedRun) {
	r.sendNameRequests(MethodPut, 0)
	var clients sync.WaitGroup
	defer clients.Wait()
	r.runDuring(faultPause, r.gateways[:1], func() {
		r.waitForRecovery()
		for keyIndex := range int64(scriptedFileCount) {
			random := rand.New(rand.NewPCG(r.random.Uint64(), 0))
			clients.Go(func() { r.workload.retryNameChange(random, 0, keyIndex) })
		}
		r.waitForRecovery()
	})
}

func retryFileChanges(r *scriptedRun) {
	for range scriptedFileCount {
		r.workload.retryFileChange(r.random, 0)
	}
}

// failReadsAfterUploads lets the errors meet peers that start, and so verify their newest copies.
func failReadsAfterUploads(r *scriptedRun) {
	for range 8 {
		files := r.storeFiles(scriptedFileCount / 4)
		planned := injection{Fault: Fault{Kind: faultReadErrors, Nodes: r.peers}, random: r.random}
		r.checkError(r.applyFault(r.ctx, planned, nil, func() error {
			r.sendRequests(MethodGet, uncachedGatewayIndex, files...)
			return newSleepStep(r.ctx, 2*time.Second)()
		}))
	}
}

// readEveryCopy reaches a failing holder too, which a gateway avoids for a client's read.
func (r *scriptedRun) readEveryCopy() {
	// The exit code reports the failed reads.
	_ = runProgram(r.nodes[r.peers[0]].Command[0], "fsck", "--verify", "--cluster-file="+r.Manifest().ClusterFile)
}

// stopHolderAfterReadErrors fills a holder whose read errors have ended, and stops another. If the first one's copy were
// still marked as damaged, the file would be below the floor, and a repair would need that slot.
func stopHolderAfterReadErrors(r *scriptedRun) {
	// A peer's first scrub, which clears a mark, starts within firstScrubDelay. It repeats a failed read after readRetryDelay.
	const firstScrubDelay, readRetryDelay = time.Minute, 10 * time.Second
	holders := r.listHolders(r.storeFiles(1)[0])
	syncutil.Sleep(r.ctx, firstScrubDelay)
	r.runDuring(faultReadErrors, holders[:1], r.readEveryCopy)
	syncutil.Sleep(r.ctx, readRetryDelay)
	r.waitForRecovery()
	r.runDuring(faultFullPeer, holders[:1], func() {
		r.waitForRecovery()
		r.runDuring(faultKill, holders[1:2], r.waitForRecovery)
	})
}

// failReadsOfFullHolder makes a repair replace a marked copy on another peer, because its own takes no write. It then runs
// failReadsAfterUploads.
func failReadsOfFullHolder(r *scriptedRun) {
	holders := r.listHolders(r.storeFiles(1)[0])
	r.runDuring(faultFullPeer, holders[:1], func() {
		r.waitForRecovery()
		r.runDuring(faultReadErrors, holders[:1], r.readEveryCopy)
		r.waitForRecovery()
	})
	failReadsAfterUploads(r)
}

// emptyDiskOfManyFiles loses more copies than audits can find one by one.
func emptyDiskOfManyFiles(r *scriptedRun) {
	r.runDuring(faultEmptyDisk, r.listHolders(r.storeFiles(8 * scriptedFileCount)[0])[:1], func() {})
}

// stopHolderBesideFullPeers uploads a file that its volume's holders have no space for, and stops some that took it instead.
func stopHolderBesideFullPeers(r *scriptedRun) {
	small, large := r.storeFiles(1)[0], r.workload.createFileOfSize(2*remainingQuotaBytes)
	// The first four bytes of a file ID select its shard.
	for large.key>>32%shardCount != small.key>>32%shardCount {
		large = r.workload.createFileOfSize(2 * remainingQuotaBytes)
	}
	r.runDuring(faultFullPeer, r.listHolders(small), func() {
		r.waitForRecovery()
		r.requireState("an acknowledged upload", func() bool { return r.sendRequests(MethodPut, 0, large) })
		r.waitForRecovery()
		if holders := r.requireCopies(large, r.Floor); len(holders) >= r.Floor {
			r.runDuring(faultKill, holders[r.Floor-1:], func() { syncutil.Sleep(r.ctx, r.getLongAbsence()) })
		}
	})
}

// cutOffLeaderWithOneHolder leaves the only coordinator a gateway, one copy of a file, and peers to repair it on.
func cutOffLeaderWithOneHolder(r *scriptedRun) {
	stored := r.storeSettledFile()
	holders := r.listHolders(stored)
	site := slices.Concat(r.coordinators, r.gateways[:1], holders[:1], r.listOtherPeers(holders...)[:3])
	r.runDuring(faultPartition, site, func() { r.waitForExtraCopy(stored, r.Target, readinessTimeout) })
}
