//go:build !race

package namesim

import (
	"flag"
	"os"
	"strings"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/base/testutil/deterministic"
)

var runsPlantedBugs = flag.Bool("planted-bugs", false, "build the simulation with one bug for each rule, and require the model to report it")

// plantedBugs are in scenarios that pass without them. The known issues show ruleDeletedByHash and ruleWholeDelete.
var plantedBugs = []struct {
	name, scenario string
	expected       rule
	// path is relative to internal.
	path, old, new string
}{
	{
		"file ends with any of its names", "concurrency", ruleNameHasFile, "coordinator/catalog/filereferences.go",
		"if file.HasHashReference || file.NameReferenceCount > 0 {", "if file.HasHashReference {",
	},
	{
		"file ends despite its upload by hash", "concurrency", ruleKeptByHash, "coordinator/catalog/filereferences.go",
		"if file.HasHashReference || file.NameReferenceCount > 0 {", "if file.NameReferenceCount > 0 {",
	},
	{
		"idempotency keys are ignored", "faults", ruleRequestedChange, "coordinator/catalog/changelog.go",
		"if l == nil || len(requestKey) == 0 {", "if true {",
	},
	{
		"overwrite retains nothing", "concurrency", ruleRetention, "coordinator/catalog/retainedversions.go",
		"isRetained = *change.RetentionMs > 0", "isRetained = *change.RetentionMs > 0 && next == nil",
	},
	{
		"blocked content is accepted", "concurrency", ruleTakedown, "coordinator/catalog/takedown.go",
		"if t.readTakedown(fileID).GetTakedown().IsBlocking() {", "if false {",
	},
	{"quota is ignored", "quota", ruleQuota, "gateway/names/quota.go", "if write.change.Object.Size == 0 ||", "if true ||"},
	{"cached names are not revoked", "concurrency", ruleSuccess, "coordinator/shardleader/names.go", "if needsRevocation {", "if needsRevocation && false {"},
	{
		"absent key fails its condition", "concurrency", ruleRefusal, "coordinator/catalog/names.go",
		"condition.GetIsAbsent() && current != nil:", "condition.GetIsAbsent():",
	},
	{
		"refused delete purges versions", "concurrency", ruleRefusalHasNoTrace, "gateway/names/filedelete.go",
		"if !isBegun {", "if !isBegun {\n_ = d.purgeVersions(ctx)",
	},
	{
		"purge does not await its file", "concurrency", ruleLastName, "gateway/names/objects.go",
		"_ = s.removeReferences(ctx, result.GetReferences())", "",
	},
	{
		"gateways get no deletes", "concurrency", ruleDeletedIsNotRead, "coordinator/shardleader/deletefeed.go",
		"= files, !isComplete", "= files[:0], !isComplete",
	},
	{
		"undelete never commits", "concurrency", ruleAvailability, "coordinator/catalog/names.go",
		"if !t.hasRestoredVersion(change) ||", "if change.Restored != nil ||",
	},
	{"versions never expire", "concurrency", ruleExpiry, "coordinator/shardleader/nameexpiry.go", "state.HasExpiries() && (", "false && ("},
	{"crashed uploads are not swept", "faults", ruleNoLeak, "gateway/names/sweep.go", "s.removeLeakedReferences(ctx, shard, referenceCutoff)", "nil"},
	{
		"repeated completion ignores its key", "completions", ruleRefusalHasNoTrace, "gateway/names/multipart.go",
		"since it was read.\n\t\treturn s.resolveWrite(ctx, name, completionKey,", "\nreturn s.resolveWrite(ctx, name, nil,",
	},
	{
		"aborted write is accepted", "delays", ruleNameHasFile, "coordinator/catalog/namereferences.go",
		"t.write(outcomeKey, &wire.NameResult{Status: wire.NameResult_STATUS_REFERENCE_ABORTED})", "",
	},
}

func TestPlantedBugs(t *testing.T) {
	if !*runsPlantedBugs {
		t.Skip("needs -planted-bugs, because each bug takes a build")
	}
	for _, bug := range plantedBugs {
		t.Run(bug.name, func(t *testing.T) {
			executable, err := deterministic.BuildTest(t.TempDir(), deterministic.Patch{Path: "../../" + bug.path, Old: bug.old, New: bug.new})
			if err != nil {
				t.Fatal(err)
			}
			result, found := findViolation(t, executable, bug.scenario, seedRange{1, maxSearchedSeeds}, func(v violation) bool { return v.Rule == bug.expected })
			if result == nil {
				t.Fatalf("%d seeds of scenario %s show no violation of %q", maxSearchedSeeds, bug.scenario, bug.expected)
			}
			t.Logf("seed %d: %s", result.Seed, found.Message)
		})
	}
}

func TestPlantedBugsMatchTheSource(t *testing.T) {
	for _, bug := range plantedBugs {
		content, err := os.ReadFile("../../" + bug.path)
		if count := strings.Count(string(content), bug.old); count != 1 {
			t.Errorf("%s: %s contains %q %d times (%v); expected once", bug.name, bug.path, bug.old, count, err)
		}
	}
}
