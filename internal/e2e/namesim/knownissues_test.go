//go:build !race

package namesim

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
)

// maxSearchedSeeds is about ten times the mean number of seeds for the rarest symptom.
const maxSearchedSeeds = 20000

// knownIssue is a row of docs/known-issues.md, and a symptom by which scenario shows it.
type knownIssue struct {
	name, scenario string
	// seed showed the symptom when it was recorded. It only saves the search, because a change of the product can change any run.
	seed      uint64
	isSymptom func(violation) bool
	// isVariant, if not nil, accepts the issue's symptoms that are too rare for a quick search.
	isVariant func(violation) bool
}

func (v violation) followsLoss() bool { return len(v.LossKinds) > 0 }

func (v violation) isOfDeleteByHash(broken rule) bool {
	return v.Rule == broken && v.Operation == opDeleteByHash
}

var knownIssues = []knownIssue{
	{
		name: "retry-of-delete-is-refused-after-undelete", scenario: "deletes", seed: 278,
		isSymptom: func(v violation) bool { return v.isOfDeleteByHash(ruleAvailability) && v.WasInterrupted && v.HasObject },
	},
	{
		name: "interrupted-delete-stays-partly-done", scenario: "deletes", seed: 17,
		isSymptom: func(v violation) bool { return v.isOfDeleteByHash(ruleWholeDelete) },
		isVariant: func(v violation) bool {
			// The delete has removed only the upload by hash; its retry purges a later version; or its retry succeeds beside an attach.
			return v.FollowsInterruptedDelete && (v.Rule == ruleKeptByHash || v.isOfDeleteByHash(ruleSuccess) && v.WasInterrupted && v.HasObject ||
				v.Rule == ruleRequestedChange && strings.HasPrefix(v.Message, "no request explains - version"))
		},
	},
	{
		name: "attach-is-refused-after-interrupted-delete", scenario: "deletes", seed: 17,
		isSymptom: func(v violation) bool {
			return v.Rule == ruleAvailability && v.Operation == opAttach && v.FollowsInterruptedDelete && v.HasObject
		},
		isVariant: func(v violation) bool {
			return v.Rule == ruleAvailability && v.FollowsInterruptedDelete && strings.Contains(v.Message, "a delete by hash")
		},
	},
	{
		name: "refused-upload-keeps-deleted-file-after-loss", scenario: "races-after-loss", seed: 28,
		isSymptom: func(v violation) bool {
			return v.isOfDeleteByHash(ruleDeletedByHash) && v.followsLoss() && !v.WasInterrupted
		},
	},
	{
		name: "retry-of-delete-leaves-file-after-loss", scenario: "deletes-after-loss", seed: 7,
		isSymptom: func(v violation) bool {
			return v.isOfDeleteByHash(ruleDeletedByHash) && v.followsLoss() && v.WasInterrupted
		},
	},
	{
		name: "retry-of-delete-gets-409-after-loss", scenario: "deletes-after-loss", seed: 233,
		isSymptom: func(v violation) bool {
			return v.isOfDeleteByHash(ruleRefusalHasNoTrace) && v.followsLoss() && v.WasInterrupted
		},
	},
	{
		name: "removal-takes-file-of-restored-name", scenario: "purges-after-loss", seed: 395,
		isSymptom: func(v violation) bool {
			return v.Rule == ruleNameHasFile && slices.Contains(v.LossKinds, faultTrustedDisk)
		},
		// The other shard has lost the charge of an object, whose move then makes no progress.
		isVariant: func(v violation) bool {
			return v.Rule == ruleAvailability && v.Operation == opMove && slices.Contains(v.LossKinds, faultTrustedDisk) &&
				strings.Contains(v.Message, "changed during each")
		},
	},
	{
		name: "delete-leaves-restored-version", scenario: "deletes-after-loss", seed: 828,
		isSymptom: func(v violation) bool { return v.isOfDeleteByHash(ruleSuccess) && v.followsLoss() },
		isVariant: func(v violation) bool {
			return v.Rule == ruleNameHasFile && v.followsLoss() && v.FollowsInterruptedDelete && strings.HasPrefix(v.Message, "version")
		},
	},
	{
		name: "sweep-keeps-later-upload-after-loss", scenario: "races-after-loss", seed: 125,
		isSymptom: func(v violation) bool { return v.Rule == ruleNoLeak && v.followsLoss() },
	},
	{
		name: "purge-answers-before-file-is-removed", scenario: "purges", seed: 125,
		isSymptom: func(v violation) bool { return v.Rule == ruleLastName },
		// The file is deleted, but a gateway without a lease gets no answer from the catalog in time, and uses its cache.
		isVariant: func(v violation) bool {
			return v.Rule == ruleDeletedIsNotRead && v.Operation != opDeleteByHash && v.Operation != opTakeDown
		},
	},
	{
		name: "ended-move-counts-toward-quota", scenario: "takedowns", seed: 138,
		isSymptom: func(v violation) bool { return v.Rule == ruleRefusal && v.Outcome == outcomeOverQuota },
	},
}

func isKnownViolation(v violation) bool {
	return slices.ContainsFunc(knownIssues, func(issue knownIssue) bool { return issue.isSymptom(v) || issue.isVariant != nil && issue.isVariant(v) })
}

// logKnownIssues shows how many seeds each symptom needs.
func logKnownIssues(t *testing.T, failed []runResult) {
	for _, issue := range knownIssues {
		showing := slices.DeleteFunc(slices.Clone(failed), func(result runResult) bool { return !slices.ContainsFunc(result.Violations, issue.isSymptom) })
		if len(showing) > 0 {
			t.Logf("%s shows in %d seeds, first in %d", issue.name, len(showing), showing[0].Seed)
		}
	}
}

func TestKnownIssues(t *testing.T) {
	executable := getExecutable(t)
	for _, issue := range knownIssues {
		t.Run(issue.name, func(t *testing.T) {
			var symptom error
			for _, seeds := range []seedRange{{issue.seed, 1}, {1, maxSearchedSeeds}} {
				if result, found := findViolation(t, executable, issue.scenario, seeds, issue.isSymptom); result != nil {
					symptom = fmt.Errorf("seed %d of scenario %s: %s", result.Seed, issue.scenario, found.Message)
					break
				}
			}
			testutil.ExpectFailure(t, issue.name, symptom)
		})
	}
}
