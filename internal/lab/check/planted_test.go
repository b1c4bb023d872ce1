//go:build linux

package check

import (
	"flag"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

const moduleDirectory = "../../.."

var runsPlantedBugs = flag.Bool("planted-bugs", false, "build holdfast with one bug per rule and require the checker to report it")

// TestShortRun must pass on a loaded machine, so it has a long recovery time. Peers expire in its configuration.
func TestShortRun(t *testing.T) {
	if testing.Short() {
		t.Skip("runs a cluster for about 25 s")
	}
	options := NewDefaultOptions()
	options.FirstSeed, options.Duration, options.ReadRate, options.WriteRate = 5, 10*time.Second, 300, 40
	options.ConfigurationIndex, options.RecoveryTime, options.ConvergenceTimeout = 0, 30*time.Second, 3*time.Minute
	report := runBuild(t, options)
	for _, rule := range []string{RuleAcknowledgement, RuleExactRead, RuleNotFound, RuleCopyLimit, RuleConvergence, RulePhantomCopy, RuleNameOrder, RuleListing, RuleMultipart} {
		if report.Checks[rule] == 0 {
			t.Errorf("rule %s never applied", rule)
		}
	}
	t.Log("faults:", report.Scenarios, "checks:", report.Checks)
	if report.ViolationCount > 0 || len(report.Scenarios) == 0 {
		t.Errorf("expected faults and no violation; got\n%s", formatReport(t, report))
	}
}

func runBuild(t *testing.T, options Options, edits ...SourceEdit) *Report {
	t.Helper()
	var err error
	options.Directory = t.TempDir()
	if options.Executable, err = BuildExecutable(moduleDirectory, t.TempDir(), edits...); err != nil {
		t.Fatal(err)
	}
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

var plantedBugs = []struct {
	name, rule         string
	seed               uint64
	configurationIndex int
	scenario           string
	edits              []SourceEdit
}{
	{"TwoGroupsSuffice", RuleAcknowledgement, 1, 1, "kill:all-but-two-groups", []SourceEdit{
		{"internal/wire/ids.go", "AcknowledgementGroups = 3", "AcknowledgementGroups = 2"},
	}},
	{"PeerDoesNotSync", RuleAcknowledgement, 5, 0, "power-loss:all-peers", []SourceEdit{
		{"internal/pack/commit.go", "err := file.Sync(); err != nil", "err := error(nil); err != nil"},
	}},
	{"RangeStartsEarly", RuleExactRead, 5, 0, "kill:peers", []SourceEdit{
		{"internal/gateway/cache.go", "sliceBytes(offset, length int64) []byte {", "sliceBytes(offset, length int64) []byte {\noffset &^= 1"},
	}},
	{"NotFoundWithoutCatalog", RuleNotFound, 5, 0, "kill:all-coordinators", []SourceEdit{
		{"internal/gateway/lookup.go", "g.metrics.unconfirmedLookups.Inc()", "if err != nil {\nreturn resolution{}, ErrNotFound\n}"},
	}},
	{"DuplicateDeleteRemovesLaterUpload", RuleNotFound, 6, 1, "partition:leader-link", []SourceEdit{
		{"internal/gateway/delete.go", "current, err := wire.Lookup.Call(ctx, s.getLeader(), &wire.LookupRequest{Shard: s.index, FileId: id[:], Linearizable: true})", "current := &wire.LookupResponse{}"},
		{"internal/catalog/files.go", "expected != nil {", "expected != nil && false {"},
	}},
	{"DuplicatePutNamesReleasedFile", RuleConvergence, 6, 1, "partition:leader-link", []SourceEdit{
		{"internal/catalog/names.go", "case t.read(outcomeKey, result) &&", "case false &&"},
	}},
	{"FailedNameChangeSucceeds", RuleNameOrder, 5, 0, "kill:all-coordinators", []SourceEdit{
		{"internal/names/names.go", "s.submitChange(ctx, shard, change)", "s.submitChange(ctx, shard, change)\nif err != nil {\nreturn &wire.NameResult{}, nil\n}"},
	}},
	{"ListingOmitsUnreachableShard", RuleNameOrder, 5, 0, "partition:leader", []SourceEdit{
		{"internal/names/list.go", "group, ctx := errgroup", "ctx, cancel := context.WithTimeout(ctx, 3e8)\ndefer cancel()\ngroup, ctx := errgroup"},
		{"internal/names/list.go", "if err := group.Wait(); err != nil {\n\t\treturn nil, false, err", "if err := group.Wait(); err != nil {\nreturn nil, false, nil"},
	}},
	{"NameCacheOutlivesLease", RuleNameOrder, 6, 1, "partition:gateway", []SourceEdit{
		{"internal/names/cache.go", "!entry.lease.IsValid() ||", ""},
	}},
	{"PageRepeatsKey", RuleListing, 5, 0, "kill:peers", []SourceEdit{
		{"internal/names/list.go", `options.After+"\x00", func`, "options.After, func"},
	}},
	{"AbortKeepsUpload", RuleMultipart, 5, 0, "kill:peers", []SourceEdit{
		{"internal/catalog/names.go", "if hasUpload {", "if hasUpload && isObjectChange {"},
	}},
	{"CacheIgnoresDeletes", RuleDeleteVisible, 5, 0, "kill:peers", []SourceEdit{
		{"internal/gateway/lease.go", "range answer.Files {", "range answer.Files[:0] {"},
	}},
	{"OnlyFirstHolderIsAsked", RuleReadability, 1, 1, "kill:peers", []SourceEdit{
		{"internal/gateway/fetch.go", "holderIndex int) bool {\n\tattemptCount := 0", "holderIndex int) bool {\nif holderIndex > 0 {\nreturn false\n}\nattemptCount := 0"},
	}},
	{"CallsStayOnStalledRoute", RuleReadability, 1, 5, "link-stall:peer-link", []SourceEdit{
		{"internal/presence/stall.go", "checkRoute() {", "checkRoute() {\nreturn"},
	}},
	{"RemovalIncludesLiveFiles", RuleNoDeletion, 1, 1, "kill:peers", []SourceEdit{
		{"internal/shardleader/cleanup.go", "cmp.Or(dead, holder.Unremoved)", "cmp.Or(dead, holder.Unremoved).Union(volume.Live)"},
	}},
	{"LimitIsTooHigh", RuleCopyLimit, 3, 3, "kill:peers", []SourceEdit{
		{"internal/wire/settings.go", "int(s.GetTarget()) + int(s.GetSpare())", "int(s.GetTarget()) + int(s.GetSpare()) + 3"},
		{"internal/roster/roster.go", "Spare: int(settings.Spare),", "Spare: int(settings.Spare) + 3,"},
	}},
	{"OnlySlotsLimitWrites", RuleWriteLimit, 1, 6, "kill:late-rejoin", []SourceEdit{
		{"internal/shardleader/copylimit.go", "if volume.CountSlots() == len(volume.Holders) {", "if true {"},
	}},
	{"NoSlotIsReserved", RuleRejoinLimit, 1, 6, "kill:rejoin", []SourceEdit{
		{"internal/shardleader/copylimit.go", "l.Settings.Spare", "0"},
	}},
	{"RepairAboveFloor", RuleFloor, 1, 1, "kill:peers", []SourceEdit{
		{"internal/shardleader/maintenance.go", "expected.listBelow(int(m.Settings.Floor))", "expected.listBelow(int(m.Settings.Target))"},
		{"internal/roster/roster.go", "Floor: int(settings.Floor),", "Floor: int(settings.Target),"},
	}},
	{"GatewayLossIsDeparture", RuleRepairStorm, 4, 4, "kill:gateway", []SourceEdit{
		{"internal/presence/view.go", "GetPeer(peerID uint64) (State, *wire.PeerPresence) {", `GetPeer(peerID uint64) (State, *wire.PeerPresence) {
			for _, home := range selectHomeGateways(peerID, *v.gateways.Load()) {
				if home != nil && home.getObservation() == observationLost && peerID%3 > 0 {
					return Offline, nil
				}
			}`},
	}},
	{"InventoryIgnoresLosses", RulePhantomCopy, 1, 1, "empty-disk:peer", []SourceEdit{
		{"internal/shardleader/inventory.go", "[]byte(expected.Subtract(listed))", "nil"},
	}},
	{"DeletedCopiesStay", RuleConvergence, 5, 0, "kill:peers", []SourceEdit{
		{"internal/shardleader/cleanup.go", "Files: files,", "Files: files[:0],"},
	}},
}

func TestPlantedBugs(t *testing.T) {
	if !*runsPlantedBugs {
		t.Skip("run with 'make check-planted-bugs'")
	}
	for _, bug := range plantedBugs {
		t.Run(bug.name, func(t *testing.T) {
			t.Parallel()
			options := NewDefaultOptions()
			options.FirstSeed, options.Scenarios, options.UsesLoopDisks = bug.seed, []string{bug.scenario}, strings.HasPrefix(bug.scenario, faultPowerLoss)
			options.ConfigurationIndex = bug.configurationIndex
			options.Duration, options.ConvergenceTimeout, options.ReadRate, options.WriteRate = 25*time.Second, 10*time.Second, 500, 100
			if bug.scenario == faultPartition+":"+targetGateway {
				// A partition must outlast a lease, and cut off a gateway with a cached name.
				options.Duration = 60 * time.Second
			}
			if strings.HasSuffix(bug.scenario, targetLeaderLink) {
				// Only a partition that outlasts the connection, and ends with a retransmission delay, makes a duplicate.
				options.Duration = 90 * time.Second
			}
			if strings.HasSuffix(bug.scenario, targetPeerLink) || strings.HasSuffix(bug.scenario, targetRejoin) {
				// One sequence takes up to 35 s, and not every one reaches its state.
				options.Duration = 150 * time.Second
			}
			if bug.rule == RuleRepairStorm {
				// Only a volume with exactly one unaffected holder is repaired, and a short run has few volumes.
				options.Duration = 150 * time.Second
			}
			if options.UsesLoopDisks && os.Geteuid() != 0 {
				t.Skip("loop disks need root")
			}
			report := runBuild(t, options, bug.edits...)
			if t.Log("violations:", report.Violations); report.Violations[bug.rule] == 0 {
				t.Errorf("expected a violation of %s; got\n%s", bug.rule, formatReport(t, report))
			}
		})
	}
}

func TestPlantedBugsMatchTheSource(t *testing.T) {
	for _, bug := range plantedBugs {
		for _, edit := range bug.edits {
			text, err := os.ReadFile(filepath.Join(moduleDirectory, edit.Path))
			if count := strings.Count(string(text), edit.Old); count != 1 {
				t.Errorf("%s: %s contains %q %d times (%v); expected once", bug.name, edit.Path, edit.Old, count, err)
			}
		}
	}
}
