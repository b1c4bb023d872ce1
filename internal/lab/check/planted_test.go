//go:build linux

package check

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

const moduleDirectory = "../../.."

var (
	basePort        = flag.Int("base-port", 0, "first port of the planted bugs' clusters (default: free ports)")
	runsPlantedBugs = flag.Bool("planted-bugs", false, "build holdfast with one bug per rule and require the checker to report it")
)

// TestShortRun must pass on a loaded machine, so it has a long recovery time. Peers expire in its configuration.
func TestShortRun(t *testing.T) {
	if testing.Short() {
		t.Skip("runs a cluster for about a minute")
	}
	options := NewDefaultOptions()
	options.FirstSeed, options.Duration, options.ReadRate, options.WriteRate = 5, 10*time.Second, 300, 40
	options.ConfigurationIndex, options.RecoveryTime, options.ConvergenceTimeout = 0, 30*time.Second, 3*time.Minute
	// The seed's faults depend on the list that they are drawn from. These scenarios take too long for it.
	var names []string
	for _, listed := range listScenarios(&options) {
		if listed.kind != faultFullPeer && listed.target != targetAllServers {
			names = append(names, listed.String())
		}
	}
	options.Scenarios = names
	report := runExecutable(t, options, buildExecutable(t))
	for _, rule := range []string{RuleAcknowledgement, RuleRepairProgress, RuleExactRead, RuleNotFound, RuleCopyLimit, RuleConvergence, RulePhantomCopy, RuleNameOrder, RuleListing, RuleMultipart, RuleConditional} {
		if report.Checks[rule] == 0 {
			t.Errorf("rule %s never applied", rule)
		}
	}
	t.Log("faults:", report.Scenarios, "checks:", report.Checks)
	if report.ViolationCount > 0 || len(report.Scenarios) == 0 {
		t.Errorf("expected faults and no violation; got\n%s", formatReport(t, report))
	}
}

func buildExecutable(t *testing.T, edits ...SourceEdit) string {
	t.Helper()
	executable, err := BuildExecutable(moduleDirectory, t.TempDir(), edits...)
	if err != nil {
		t.Fatal(err)
	}
	return executable
}

func runExecutable(t *testing.T, options Options, executable string) *Report {
	t.Helper()
	options.Directory, options.Executable = t.TempDir(), executable
	report, err := RunCampaign(t.Context(), options)
	if err != nil {
		t.Fatal(err)
	}
	return report
}

func formatReport(t *testing.T, report *Report) string {
	var text strings.Builder
	if err := report.WriteSummary(&text); err != nil {
		t.Fatal(err)
	}
	return text.String()
}

var (
	defaultCluster = configurations[1]
	smallCluster   = configuration{Settings{Target: 3, Spare: 1, Floor: 3, DepartureTimeout: 72 * time.Hour}, 6, 2, 3, shortHeartbeatInterval, nil}
	// In lowFloorCluster, the spare slots alone can hold floor copies.
	lowFloorCluster = configuration{Settings{Target: 8, Spare: 4, Floor: 3, DepartureTimeout: 72 * time.Hour}, 18, 3, 3, shortHeartbeatInterval, nil}
	// In spareSlotsCluster, a repair with two reachable copies does not need the last spare slot.
	spareSlotsCluster = configuration{Settings{Target: 3, Spare: 3, Floor: 3, DepartureTimeout: 72 * time.Hour}, 6, 2, 3, shortHeartbeatInterval, nil}
	// In noSpareCluster, every file is at its limit, and has one copy more than the floor.
	noSpareCluster = configuration{Settings{Target: 4, Spare: 0, Floor: 3, DepartureTimeout: 72 * time.Hour}, 6, 2, 3, shortHeartbeatInterval, nil}
	// The heartbeats of slowHeartbeatCluster do not end a stalled connection before a read's time limit.
	slowHeartbeatCluster = configuration{smallCluster.Settings, 6, 2, 3, 10 * time.Second, nil}
	expiringCluster      = configuration{Settings{Target: 3, Spare: 0, Floor: 3, DepartureTimeout: 6 * time.Second}, 6, 2, 3, shortHeartbeatInterval, nil}
)

var raisedLimitEdits = []SourceEdit{
	{"internal/protocol/wire/settings.go", "int(s.GetTarget()) + int(s.GetSpare())", "int(s.GetTarget()) + int(s.GetSpare()) + 3"},
	{"internal/coordinator/peertable/peertable.go", "Spare: int(settings.Spare),", "Spare: int(settings.Spare) + 3,"},
}

var ignoredIdempotencyKeyEdits = []SourceEdit{{"internal/gateway/changeguard/changeguard.go", "actor.AccessKey, actor.IdempotencyKey}", "actor.AccessKey, time.Now()}"}}

var trustedGatewayDiskEdits = []SourceEdit{{"internal/gateway/gatewayd/registration.go", "trustsDisk: config.TrustDisk", "trustsDisk: true"}}

const recoveryDirectory = "internal/coordinator/consensus/recovery/"

var readErrorAsDamageEdit = SourceEdit{"internal/peer/pack/extent.go", "errors.Is(err, errChecksumMismatch) || errors.Is(err, io.EOF)", "err != nil || errors.Is(err, io.EOF)"}

var plantedBugs = []struct {
	name, rule string
	cluster    configuration
	script     func(*scriptedRun)
	edits      []SourceEdit
}{
	{"TwoGroupsSuffice", RuleAcknowledgement, defaultCluster, uploadToTwoGroups, []SourceEdit{
		{"internal/protocol/wire/ids.go", "AcknowledgementGroups = 3", "AcknowledgementGroups = 2"},
		{"internal/policy/policy.go", "RequiredGroupCount = 3", "RequiredGroupCount = 2"},
		{"internal/policy/absence.go", "[RequiredGroupCount]time.Duration{math.MaxInt64, ", "[RequiredGroupCount]time.Duration{"},
	}},
	{"CompletionSkipsConfirmation", RuleAcknowledgement, smallCluster, completeUploadWithOneHolder, []SourceEdit{
		{"internal/gateway/names/known.go", "s.config.Files.Confirm(ctx, [32]byte(object.Sha256))", "error(nil)"},
	}},
	{"PeerDoesNotSync", RuleAcknowledgement, smallCluster, cutPowerAfterUpload, []SourceEdit{
		{"internal/peer/pack/commit.go", "err := p.syncFile(file); err != nil", "err := error(nil); err != nil"},
	}},
	{"RangeStartsEarly", RuleExactRead, smallCluster, readCachedRange, []SourceEdit{
		{"internal/gateway/cache/cache.go", "SliceBytes(offset, length int64) []byte {", "SliceBytes(offset, length int64) []byte {\noffset &^= 1"},
	}},
	{"DiskCacheIsTrusted", RuleExactRead, smallCluster, readDamagedDiskCache, []SourceEdit{
		{"internal/gateway/cache/pin.go", "[:0], sealed, chunks.First)", "[:0], sealed, chunks.First)\nif err != nil {\nplain, err = make([]byte, chunks.GetPlainLength(fileSize)), nil\n}"},
	}},
	{"PlayerLengthIgnoresOwner", RuleExactRead, smallCluster, playPhotos, []SourceEdit{
		{"internal/gateway/read/player.go", "c.Length = min(c.Length, forwarded.Offset+int64(len(buffer.Data))-c.Offset)", ""},
	}},
	{"NotFoundWithoutCatalog", RuleNotFound, smallCluster, readWithoutCoordinators, []SourceEdit{
		{"internal/gateway/locate/lookup.go", "r.config.Metrics.UnconfirmedLookups.Inc()", "if err != nil {\nreturn resolution{}, ErrNotFound\n}"},
	}},
	{"DuplicateDeleteRemovesLaterUpload", RuleNotFound, smallCluster, duplicateDelete, []SourceEdit{
		{"internal/gateway/names/filedelete.go", "d.beginDelete(ctx)", "false, error(nil)"},
		{"internal/gateway/delete.go", "answer, err := wire.DeleteFile.Call(", "request.Deadline, request.RequestKey = nil, nil\nanswer, err := wire.DeleteFile.Call("},
		{"internal/gateway/delete.go", "current, err := wire.Lookup.Call(ctx, shard.GetLeader(), lookup)", "current := &wire.LookupResponse{}"},
		{"internal/gateway/delete.go", "wire.GetNames.Call(ctx, shard.GetLeader(), &wire.GetNamesRequest{Shard: shard.Index})", "&wire.GetNamesResponse{LeaderTime: &wire.LeaderTime{}}, error(nil)"},
		{"internal/coordinator/catalog/filereferences.go", "expected != nil {", "expected != nil && false {"},
	}},
	{"DuplicateNameChangeAppliesAgain", RuleNameOrder, smallCluster, duplicateNameDelete, []SourceEdit{
		{"internal/gateway/names/fence.go", "used, err := s.prepareAttempt(ctx, shard, guard)", "used, err := &fence{}, error(nil)"},
		{"internal/coordinator/catalog/names.go", "if t.read(outcomeKey, result) && (", "if false && ("},
		{"internal/gateway/names/commit.go", "attempt, &sequence, deadline, 0", "attempt, nil, nil, 0"},
		{"internal/gateway/names/access.go", "change.RequestKey = computeChangeKey", "_ = computeChangeKey"},
	}},
	{"RetriedNameChangeAppliesTwice", RuleNameOrder, smallCluster, retryAtPausedGateway, ignoredIdempotencyKeyEdits},
	{"RetriedDeleteAppliesTwice", RuleNotFound, smallCluster, retryFileChanges, ignoredIdempotencyKeyEdits},
	{"FailedNameChangeSucceeds", RuleNameOrder, smallCluster, deleteNamesWithoutCoordinators, []SourceEdit{
		{"internal/gateway/names/commit.go", "s.sendUntilFinal(ctx, shard, change, options)", "s.sendUntilFinal(ctx, shard, change, options)\nif err != nil {\nreturn &wire.NameResult{}, nil\n}"},
	}},
	{"ListingOmitsUnreachableShard", RuleNameOrder, smallCluster, listWithPausedLeaders, []SourceEdit{
		{"internal/gateway/names/list.go", "group, ctx := errgroup", "ctx, cancel := context.WithTimeout(ctx, 3e8)\ndefer cancel()\ngroup, ctx := errgroup"},
		{"internal/gateway/names/list.go", "if err := group.Wait(); err != nil {\n\t\treturn nil, false, err", "if err := group.Wait(); err != nil {\nreturn nil, false, nil"},
	}},
	{"NameCacheOutlivesLease", RuleNameOrder, smallCluster, readNamesAtCutOffGateway, []SourceEdit{
		{"internal/gateway/names/cache.go", "!entry.shard.lease.IsValid() ||", ""},
	}},
	{"PageRepeatsKey", RuleListing, smallCluster, listPages, []SourceEdit{
		{"internal/gateway/names/list.go", `options.After+"\x00", attachObject`, "options.After, attachObject"},
	}},
	{"CreateReplacesObject", RuleConditional, smallCluster, sendConditionalRequests, []SourceEdit{
		{"internal/coordinator/catalog/names.go", "condition.GetIsAbsent() && current != nil:", "false:"},
	}},
	{"ChangeIgnoresEntityTag", RuleConditional, smallCluster, sendConditionalRequests, []SourceEdit{
		{"internal/coordinator/catalog/names.go", "entityTag != current.EntityTag,", "false,"},
	}},
	{"ConditionPrecedesCommit", RuleConditional, smallCluster, sendConditionalRequests, []SourceEdit{
		{"internal/gateway/api/s3api/write.go", "object, err := h.Names.Put(", `if current, err := h.Names.Stat(e.ctx, e.name); err == nil && current.EntityTag == condition.GetEntityTag() {
				condition = nil
			}
			object, err := h.Names.Put(`},
	}},
	{"ReplacedObjectIsNotModified", RuleConditional, smallCluster, sendConditionalRequests, []SourceEdit{
		{"internal/gateway/api/httpheader/conditions.go", "if v.matchesEntityTag(values, true) {", "if true {"},
	}},
	{"EachShardListsCommonPrefix", RuleDelimiter, smallCluster, listWithDelimiters, []SourceEdit{
		{"internal/gateway/names/list.go", "return bytes.Equal(a.key, b.key)", "return false"},
	}},
	{"PageRepeatsCommonPrefix", RuleDelimiter, smallCluster, listWithDelimiters, []SourceEdit{
		{"internal/gateway/names/list.go", `ok && options.Delimiter != "" {`, "ok && false {"},
	}},
	{"PrivateBucketIsPublic", RulePublicRead, smallCluster, openAndCloseBucket, []SourceEdit{
		{"internal/gateway/names/public.go", "; record.Settings.GetPublicRead() {", "; true {"},
		{"internal/gateway/names/public.go", "record.Settings.MaxAgeS", "record.Settings.GetMaxAgeS()"},
	}},
	{"CloseDoesNotAwaitGateways", RulePublicRead, smallCluster, openAndCloseBucket, []SourceEdit{
		{"internal/gateway/names/public.go", "return waitForSnapshotExpiry(ctx)", "if !settings.PublicRead {\nreturn nil\n}\nreturn waitForSnapshotExpiry(ctx)"},
	}},
	{"PublicBucketAllowsListing", RulePublicRead, smallCluster, openAndCloseBucket, []SourceEdit{
		{"internal/gateway/api/s3api/authorize.go", `found.level == levelObject && found.subresource == "" && isRead`, "isRead"},
	}},
	{"AbortKeepsUpload", RuleMultipart, smallCluster, completeAbortedUpload, []SourceEdit{
		{"internal/coordinator/catalog/names.go", "if hasUpload {", "if hasUpload && isObjectChange {"},
	}},
	{"CacheIgnoresDeletes", RuleDeleteVisible, smallCluster, readAfterDelete, []SourceEdit{
		{"internal/gateway/delete.go", "FileId: id[:], Tombstones: deleted}", "FileId: id[:]}"},
		{"internal/gateway/locate/lease.go", "range answer.Files {", "range answer.Files[:0] {"},
	}},
	{"UnconfirmedDeleteIsFinal", RuleDeleteVisible, smallCluster, readAfterDeleteAtCutOffGateway, []SourceEdit{
		{"internal/gateway/delete.go", "return describeUnconfirmed(failures, gatewayCount)", "_ = gatewayCount\nreturn nil"},
	}},
	{"UnconfirmedGatewayAcceptsTokens", RuleCredential, smallCluster, restoreGatewayDisk, trustedGatewayDiskEdits},
	{"UnconfirmedGatewayServesFiles", RuleDeleteVisible, smallCluster, readDeletedFileAtOldGateway, trustedGatewayDiskEdits},
	{"UnconfirmedGatewayProxiesNothing", RuleReadability, smallCluster, readAtGatewayRestartedWithoutCatalog, []SourceEdit{
		{"internal/gateway/readproxy/proxy.go", "isProxied(request)", "false"},
	}},
	// After the next two bugs, the group stops instead of serving an older history.
	{"ApplyPrecedesStores", RuleConvergence, smallCluster, deleteNamesWithoutStores, []SourceEdit{
		{recoveryDirectory + "gate.go", "len(values) > 0 {", "false {"},
	}},
	{"ColdStartIgnoresStores", RuleConvergence, smallCluster, deleteNamesBeforeOldDisks, []SourceEdit{
		{recoveryDirectory + "coldstart.go", "; logstore.IsFilled(state) {", "; false {"},
	}},
	{"OneStoreIsReadQuorum", RuleNameOrder, smallCluster, readNamesBesideLaggingStore, []SourceEdit{
		{recoveryDirectory + "coldstart.go", "len(filled) >= logstore.GetReadQuorum(len(stores))", "len(filled) >= 1"},
	}},
	{"ApplyNeedsEveryStore", RuleAvailability, defaultCluster, deleteNamesWithoutOneStore, []SourceEdit{
		{recoveryDirectory + "gate.go", "logstore.GetWriteQuorum(len(values))]", "max(len(values), logstore.GetWriteQuorum(0))]"},
	}},
	{"ColdStartNeedsEveryVoter", RuleAvailability, defaultCluster, readNamesAfterPowerCut, []SourceEdit{
		{recoveryDirectory + "coldstart.go", "len(silent) > 0 && len(counted) <= len(voters)/2", "len(silent) > 0"},
	}},
	{"TakedownBlocksNoUpload", RuleTakedown, smallCluster, takeContentDown, []SourceEdit{
		{"internal/coordinator/catalog/files.go", "t.checkNotBlocked(command.FileId)", "error(nil)"},
	}},
	{"TakedownKeepsVersions", RuleTakedown, smallCluster, takeContentDown, []SourceEdit{
		{"internal/coordinator/catalog/takedown.go", "names = append(names, version.MakeFileName())", ""},
		{"internal/coordinator/catalog/takedown.go", " || hasEntry(wire.NameTable_NAME_TABLE_FILE_VERSIONS)", ""},
	}},
	{"ReceiptOmitsHolders", RuleTakedown, smallCluster, takeContentDownWithoutHolder, []SourceEdit{
		{"internal/coordinator/shardleader/takedown.go", "response.PendingCopies = s.listPendingCopies(record)", ""},
	}},
	{"RepeatedBulkChangeAppliesAgain", RuleBulk, smallCluster, changeAlbums, []SourceEdit{
		{"internal/gateway/api/httpapi/bulk.go", "[]string{actor.IdempotencyKey, ", "[]string{current.requestID, "},
	}},
	{"BulkCopyAlwaysOverwrites", RuleBulk, smallCluster, changeAlbums, []SourceEdit{
		{"internal/gateway/api/httpapi/bulk.go", "client.ActionMove, MayOverwrite: change.Overwrite", "client.ActionMove, MayOverwrite: true"},
	}},
	{"BulkPurgeRetainsVersions", RuleBulk, smallCluster, changeAlbums, []SourceEdit{
		{"internal/gateway/api/httpapi/bulk.go", "store.Purge(ctx, name)", "store.Delete(ctx, name, nil)"},
	}},
	{"RepeatedPurgeAppliesAgain", RuleBulk, smallCluster, changeAlbums, []SourceEdit{
		{"internal/gateway/names/access.go", `origin = "purge"`, "origin = change.Key + fmt.Sprintf(`%p`, change)"},
	}},
	{"QuotaOmitsConcurrentWrites", RuleQuota, smallCluster, fillQuotas, []SourceEdit{
		{"internal/gateway/names/quota.go", "slices.Clone(t.buckets[bucket])", "[]*reservation(nil)"},
	}},
	{"QuotaOmitsVersions", RuleQuota, smallCluster, fillQuotas, []SourceEdit{
		{"internal/gateway/names/credit.go", "reading.usedBytes+usage.SumBytes()", "reading.usedBytes+usage.ObjectBytes"},
	}},
	{"QuotaRefusesLastObject", RuleQuota, smallCluster, fillQuotas, []SourceEdit{
		{"internal/gateway/names/credit.go", "roundSeenAt: time.Now()}", "roundSeenAt: time.Now(), usedBytes: 1}"},
	}},
	{"FeedOmitsDeletes", RuleFeed, smallCluster, changeAlbums, []SourceEdit{
		{"internal/coordinator/catalog/feed.go", "|| current == next ||", "|| next == nil ||"},
	}},
	{"FeedSkipsChangesBeyondPage", RuleFeed, smallCluster, changeAlbums, []SourceEdit{
		{"internal/gateway/names/feed.go", "positions[index] = response.Changes[0].Sequence", "positions[index] = response.Changes[0].Sequence + 1"},
	}},
	{"NothingIsRetained", RuleVersions, smallCluster, changeVersions, []SourceEdit{
		{"internal/gateway/names/commit.go", "s.getDirectory().GetRetention(change.Bucket).Milliseconds()", "int64(0)"},
	}},
	{"UndeleteIgnoresVersionID", RuleVersions, smallCluster, changeVersions, []SourceEdit{
		{"internal/gateway/names/undelete.go", "version.VersionId == *o.VersionID", "version.Retention != nil"},
	}},
	{"RemovedVersionRevealsNone", RuleVersions, smallCluster, changeStacks, []SourceEdit{
		{"internal/coordinator/catalog/deletemarkers.go", "case version == nil:", "case true:"},
	}},
	{"MarkerEndsWithItsVersion", RuleVersions, smallCluster, changeStacks, []SourceEdit{
		{"internal/coordinator/catalog/deletemarkers.go", "if len(markers) == 0 {", "if true {"},
	}},
	{"TagsAreNotReplaced", RuleVersions, smallCluster, changeStacks, []SourceEdit{
		{"internal/coordinator/catalog/names.go", "= next.Reference, next.Tags", "= next.Reference, current.Tags"},
	}},
	{"PurgeKeepsFile", RuleConvergence, smallCluster, changeVersions, []SourceEdit{
		{"internal/gateway/names/purge.go", "cmp.Or(err, p.store.removeReferences(ctx, result.GetReferences()))", "cmp.Or(err, p.store.removeReferences(ctx, result.GetReferences()[:0]))"},
		{"internal/gateway/names/release.go", "releaseReferences(ctx context.Context, nameShard *shard) error {", "releaseReferences(ctx context.Context, nameShard *shard) error {\nreturn nil"},
	}},
	{"OnlyFirstHolderIsAsked", RuleReadability, smallCluster, readFromEachHolder, []SourceEdit{
		{"internal/gateway/fetch/transfer.go", "t.setFile(target.File)", "t.setFile(target.File)\nt.holders = t.holders[:min(1, len(t.holders))]"},
	}},
	{"CallsStayOnStalledRoute", RuleReadability, slowHeartbeatCluster, readOverStalledLinks, []SourceEdit{
		{"internal/cluster/presence/stall.go", "checkRoute() {", "checkRoute() {\nreturn"},
	}},
	{"ReadErrorIsDamage", RuleNoDeletion, noSpareCluster, stopHolderAfterReadErrors, []SourceEdit{
		readErrorAsDamageEdit,
		// The script does not wait for the time after which a repair evicts a marked copy.
		{"internal/coordinator/shardleader/obstruction.go", "minObstructionTime = 10 * time.Minute", "minObstructionTime = 0"},
	}},
	{"MarkedHolderIsDropped", RuleNoDeletion, spareSlotsCluster, failReadsOfFullHolder, []SourceEdit{
		readErrorAsDamageEdit,
		{"internal/coordinator/shardleader/cleanup.go", "volume.Live && holder.Corrupt.IsEmpty() &&", "volume.Live &&"},
	}},
	{"RemovalIncludesLiveFiles", RuleNoDeletion, smallCluster, deleteHalfOfFiles, []SourceEdit{
		{"internal/coordinator/shardleader/remover.go", "holder.Unremoved.Subtract(volume.ListFiles())", "holder.Unremoved.Union(volume.Live)"},
	}},
	{"LimitIsTooHigh", RuleCopyLimit, smallCluster, stopTwoHolders, raisedLimitEdits},
	{"RepairWritesAtLimit", RuleWriteLimit, smallCluster, stopTwoHoldersInTurn, raisedLimitEdits},
	{"ExcessIsNeverTrimmed", RuleRejoinLimit, expiringCluster, returnExpiredHolder, []SourceEdit{
		{"internal/coordinator/shardleader/cleanup.go", "c.startTrim(ctx, state, plan.excess)", ""},
		{"internal/coordinator/shardleader/cleanup.go", "step.run = c.trimmer.dropOrRejoinHolder", ""},
	}},
	{"RepairAboveFloor", RuleFloor, defaultCluster, stopHoldersAboveFloor, []SourceEdit{
		{"internal/policy/policy.go", "return min(s.Floor, RequiredGroupCount)", "return s.Floor"},
		{"internal/coordinator/shardleader/maintenance.go", "expected.listBelow(int(m.Settings.Floor))", "expected.listBelow(int(m.Settings.Target))"},
		{"internal/coordinator/peertable/peertable.go", "Floor: int(settings.Floor),", "Floor: int(settings.Target),"},
	}},
	{"GatewayLossIsDeparture", RuleRepairStorm, spareSlotsCluster, stopGateway, []SourceEdit{
		{"internal/cluster/presence/view.go", "GetPeer(peerID uint64) (State, *wire.PeerPresence) {", `GetPeer(peerID uint64) (State, *wire.PeerPresence) {
			for _, home := range selectHomeGateways(peerID, *v.gateways.Load()) {
				if links := v.getLinks(peerID); home != nil && home.getObservation() == observationLost && len(links) > 0 && links[0].presence.GetSpec().GetNetwork() == "isp-0" {
					return Offline, nil
				}
			}`},
	}},
	{"PartitionIsDeparture", RuleRepairStorm, configurations[4], cutOffLeaderWithOneHolder, []SourceEdit{
		{"internal/cluster/presence/partition.go", "minPartitionPeerCount = 8", "minPartitionPeerCount = 800"},
	}},
	{"CopyReportsAreDropped", RuleFloor, defaultCluster, emptyHolderDiskBeforeReport, []SourceEdit{
		{"internal/gateway/shardclient/report.go", "q.requeueStoredReports(batch)", "len(batch)"},
		{"internal/coordinator/shardleader/inventory.go", "losses = append(cancelUndeliveredCopies(volumes, peerID, listed), losses...)", ""},
	}},
	{"CatalogIgnoresLosses", RulePhantomCopy, defaultCluster, emptyHolderDisk, []SourceEdit{
		{"internal/coordinator/catalog/holders.go", ".Union(seqset.Set(update.Lost).Intersect(volume.Live))", ""},
	}},
	{"InventoryIgnoresLosses", RulePhantomCopy, defaultCluster, emptyDiskOfManyFiles, []SourceEdit{
		{"internal/coordinator/shardleader/inventory.go", "volume.ListCopies(holder).Subtract(listed), listed", `"", listed`},
	}},
	{"EmptySlotsBlockRepair", RuleRepairProgress, lowFloorCluster, stopHolderBesideFullPeers, []SourceEdit{
		{"internal/coordinator/shardleader/unusedslots.go", "return unused.Intersect(empty)", `return unused.Intersect("")`},
		// An upload gives no slot to a peer that it knows to lack the space.
		{"internal/coordinator/peertable/peertable.go", "ComputeFreeBytes(report.GetSpec()); isKnown {", "ComputeFreeBytes(report.GetSpec()); isKnown && false {"},
	}},
	{"RepairStopsBelowFloor", RuleRepairProgress, smallCluster, emptyHolderDisk, []SourceEdit{
		{"internal/policy/repair.go", "reachableCount >= settings.Floor {", "reachableCount >= settings.Floor-1 {"},
	}},
	{"DeletedCopiesStay", RuleConvergence, smallCluster, deleteHalfOfFiles, []SourceEdit{
		{"internal/coordinator/shardleader/remover.go", "_, err := wire.Remove.Call(callContext, r.Network.Route(holder.PeerID), request)",
			"var err error\nif request.Surplus {\n_, err = wire.Remove.Call(callContext, r.Network.Route(holder.PeerID), request)\n}"},
	}},
	{"PeerPanicsAtRemoval", RuleCrash, smallCluster, deleteHalfOfFiles, []SourceEdit{
		{"internal/peer/handlers.go", "*wire.RemoveRequest) (*wire.Empty, error) {\n\t\treturn", "*wire.RemoveRequest) (*wire.Empty, error) {\ntime.AfterFunc(time.Second, func() { panic(0) })\nreturn"},
	}},
	{"BackupAlwaysFails", RuleOperator, smallCluster, takeBackup, []SourceEdit{
		{"internal/cli/operator/backup.go", "fsutil.WriteStreamAtomic(path,", "fsutil.WriteStreamAtomic(path+\"/missing/file\","},
	}},
}

// TestPlantedBugs runs each script on a build with its bug, where it must break the rule, and on the product, where it must
// break none.
func TestPlantedBugs(t *testing.T) {
	if !*runsPlantedBugs {
		t.Skip("run with 'make check-planted-bugs'")
	}
	product := buildExecutable(t)
	for index, bug := range plantedBugs {
		t.Run(bug.name, func(t *testing.T) {
			t.Parallel()
			options := NewDefaultOptions()
			options.ConvergenceTimeout, options.UsesLoopDisks, options.cluster = 15*time.Second, bug.name == "PeerDoesNotSync", &bug.cluster
			if options.UsesLoopDisks && os.Geteuid() != 0 {
				t.Skip("loop disks need root")
			}
			if *basePort != 0 {
				options.BasePort = *basePort + index*portsPerCluster
			}
			options.script = func(ctx context.Context, cluster *testbed) error {
				bug.script(&scriptedRun{cluster, t, ctx, rand.New(rand.NewPCG(1, 0))})
				return nil
			}
			report := runExecutable(t, options, buildExecutable(t, bug.edits...))
			if t.Log("violations:", report.Violations); report.Violations[bug.rule] == 0 {
				t.Errorf("expected a violation of %s; got\n%s", bug.rule, formatReport(t, report))
			}
			if report = runExecutable(t, options, product); report.ViolationCount > 0 {
				t.Errorf("expected no violation without the bug; got\n%s", formatReport(t, report))
			}
		})
	}
}

// The timeout is short because the search's memory grows with its duration.
var (
	shortSearchTimeoutEdit = SourceEdit{"internal/lab/check/verify_names.go", "linearizationTimeout = time.Minute", "linearizationTimeout = 5 * time.Second"}
	unreducedSearchEdit    = SourceEdit{"internal/lab/check/linearize.go", "dropImpliedAccesses(collapseValues(history))", "history"}
)

// newStaleReadScript adds 64 concurrent puts of a key, and then a read that none explains. An unreduced search visits each subset of them.
func newStaleReadScript() *script {
	s := newScript()
	for index := range 64 {
		s.NameOperations = append(s.NameOperations, NameOperation{Key: "key", Method: MethodPut, Value: fmt.Sprint("v", index), Status: 200, Start: 20 * time.Second, End: 21 * time.Second})
	}
	s.NameOperations = append(s.NameOperations, NameOperation{Key: "key", Method: MethodGet, Status: 404, Start: 22 * time.Second, End: 23 * time.Second})
	s.takeSamples()
	return s
}

// TestPlantedBugsInChecker plants the bug of name-decided in holdfast-lab, because that rule reports a failure of the checker.
func TestPlantedBugsInChecker(t *testing.T) {
	if !*runsPlantedBugs {
		t.Skip("run with 'make check-planted-bugs'")
	}
	directory := t.TempDir()
	recorder, err := NewRecorder(directory)
	if err != nil {
		t.Fatal(err)
	}
	recorder.record(func(h *History) { *h = newStaleReadScript().History })
	if err := recorder.Close(); err != nil {
		t.Fatal(err)
	}
	for rule, edits := range map[string][]SourceEdit{RuleNameDecided: {shortSearchTimeoutEdit, unreducedSearchEdit}, RuleNameOrder: {shortSearchTimeoutEdit}} {
		executable, err := buildProgram("holdfast-lab", moduleDirectory, t.TempDir(), edits)
		if err != nil {
			t.Fatal(err)
		}
		var report Report
		output, err := exec.CommandContext(t.Context(), executable, "check", "verify", directory, "--json").Output()
		if err == nil || json.Unmarshal(output, &report) != nil || report.ViolationCount != 1 || report.Violations[rule] != 1 {
			t.Errorf("expected a failure with one violation of %s; got %v and\n%s", rule, err, output)
		}
	}
}

func TestPlantedBugsMatchTheSource(t *testing.T) {
	editsByName := map[string][]SourceEdit{"SearchIsUnreduced": {shortSearchTimeoutEdit, unreducedSearchEdit}}
	for _, bug := range plantedBugs {
		editsByName[bug.name] = bug.edits
	}
	for name, edits := range editsByName {
		for _, edit := range edits {
			text, err := os.ReadFile(filepath.Join(moduleDirectory, edit.Path))
			if count := strings.Count(string(text), edit.Old); count != 1 {
				t.Errorf("%s: %s contains %q %d times (%v); expected once", name, edit.Path, edit.Old, count, err)
			}
		}
	}
}
