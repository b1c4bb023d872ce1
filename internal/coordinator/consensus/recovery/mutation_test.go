package recovery

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
)

var mutationSeedCount = flag.Uint64("mutation-seed-count", 0, "the number of seeds, from the recorded one, in which TestSimulationFindsMutations must find each mutation")

// recordedStepCount is the total number of steps of the mutations' seeds. Another one shows that their schedules have changed.
const recordedStepCount = 203490

// mutations weaken one rule each. journal/catalog-log.md lists three more that only the table tests detect.
var mutations = []struct {
	// seed fails with the mutation.
	seed                              uint64
	name, file, original, replacement string
}{
	{11, "no gate", "gate.go", "min(commitIndex, ComputeQuorumValue(configuration, getSyncedIndex))", "commitIndex"},
	{195, "one store is a write quorum", "gate.go", "logstore.GetWriteQuorum(len(values))]", "min(1, logstore.GetWriteQuorum(len(values)))]"},
	{61961, "an entry of any term opens the gate", "gate.go", "index < termStartIndex", "false"},
	{61, "a change of stores takes one entry", "gate.go", "next.OldStores = c.Current.Stores", ""},
	{1173373, "a retired store is filled with a state that names it", "gate.go", "!slices.Contains(ListStores(getLast(configurations)), store)", "false"},
	{58, "one store is a read quorum", "coldstart.go", "len(filled) >= logstore.GetReadQuorum(len(stores))", "len(filled) >= 1"},
	{10145, "a cold start ignores the old stores", "coldstart.go", "o.checkReadQuorum(r, configuration.OldStores)", "nil"},
	{281, "the longest log wins", "coldstart.go", "winner.last.IsBefore(log.last) &&", "winner.last.Index < log.last.Index &&"},
	{414, "a log without stores is trusted", "coldstart.go", "|| o.IsStoreless ||", "|| len(configuration.Stores) == 0 ||"},
	{1452, "empty stores have no successors", "coldstart.go", "return configuration != nil &&", "return configuration != nil && len(configuration.Stores) == 0 &&"},
	{1178357, "destroyed old stores have no successors", "coldstart.go", "len(configuration.OldStores) > 0 && hasLostLogs", "false && hasLostLogs"},
	{1452, "silent successors are ignored", "coldstart.go", "|| o.IsStoreless ||", "|| len(configuration.Stores) > 0 ||"},
	{87480, "a seeded voter with empty stores is trusted", "coldstart.go", "isNewGroup && configuration.LossBallot != 0", "len(newVoters) > len(voters)/2"},
	{133, "an empty store counts without a confirmation", "coldstart.go", "len(empty) > 0 && !o.IsConfirmedCurrent", "len(empty) < 0"},
	{61, "a log without stores needs no confirmation", "coldstart.go", "!o.MayLackStores && !o.IsConfirmedCurrent", "false"},
	{300700, "an uncommitted change of voters counts without the stores", "coldstart.go", "r.listPreviousVoters(winner))", "nil)"},
	{701701, "uncommitted first stores are a read quorum", "coldstart.go", "previous != nil && dropsStores", "previous == nil && dropsStores"},
	{8, "a voter on a destroyed host is awaited", "coldstart.go", "!logstore.SharesHost(address, o.Destroyed...)", "true"},
	{43587, "a removed voter is an empty member", "coldstart.go", "applied.GetIndex() > winner.configurations[0].Index", "false"},
	{19183, "a losing tail refuses votes", "member.go", "last.Term < m.Ballot && m.logFloor.IsBefore(last)", "false"},
	{100, "fenced reports are not checked", "attempt.go", "o.checkWinner(a.fenced, a.winner)", "error(nil)"},
	{48266, "a refused fence counts", "attempt.go", " && reply.Answer.IsFenced == a.IsColdStarting()", ""},
	{7038115, "a voter may restart between the possible stores' answers and its fence", "attempt.go", "&& a.hasVoterRestarted()", "&& false"},
	{19, "a failed candidate wins again", "attempt.go", "slices.Contains(o.FailedCandidates, winner.address)", "false"},
	{20, "only one failed candidate is dropped", "attempt.go", "for !winner.isStore && winner.address != o.Address", "if !winner.isStore && winner.address != o.Address"},
	{2756, "any incarnation takes a decision", "member.go", "!slices.Contains(decision.Incarnations, m.Incarnation)", "false"},
	{0, "a decision has no floor", "member.go", "true, GetEntryID(decision.Floor),", "true, EntryID{},"},
	{324, "pending configurations are never committed at a start", "member.go", "if !pending[i].IsForced {", "if false {"},
	{427, "one recovered voter is a sufficient state query", "statequery.go", "recoveredCount > len(voters)/2", "recoveredCount > 0"},
	{2824, "half of the voters are a sufficient state query", "statequery.go", "recoveredCount > len(voters)/2", "recoveredCount >= (len(voters)+1)/2"},
}

func TestSimulationOfRecordedSeeds(t *testing.T) {
	t.Parallel()
	counts := map[string]int{}
	for _, mutation := range mutations {
		if err := newWorld(mutation.seed, counts).run(); err != nil {
			t.Fatalf("seed %d, which detects that %s: %v", mutation.seed, mutation.name, err)
		}
	}
	if counts["steps"] != recordedStepCount {
		t.Fatalf("the seeds took %d steps; expected %d. Run TestSimulationFindsMutations with -v -mutation-seed-count 200000, and record its seeds and this count",
			counts["steps"], recordedStepCount)
	}
}

// Without -mutation-seed-count, the test only checks that each mutation still matches the source.
func TestSimulationFindsMutations(t *testing.T) {
	for _, mutation := range mutations {
		t.Run(mutation.name, func(t *testing.T) {
			t.Parallel()
			source, err := os.ReadFile(mutation.file)
			testutil.RequireNoError(t, err)
			if count := strings.Count(string(source), mutation.original); count != 1 {
				t.Fatalf("%s contains %q %d times; expected once", mutation.file, mutation.original, count)
			}
			if *mutationSeedCount == 0 {
				return
			}
			mutantPath, overlayPath := filepath.Join(t.TempDir(), mutation.file), filepath.Join(t.TempDir(), "overlay.json")
			overlay, err := json.Marshal(map[string]any{"Replace": map[string]string{mutation.file: mutantPath}})
			mutant := strings.Replace(string(source), mutation.original, mutation.replacement, 1)
			testutil.RequireNoError(t, errors.Join(err, os.WriteFile(overlayPath, overlay, 0o600), os.WriteFile(mutantPath, []byte(mutant), 0o600)))
			command := exec.CommandContext(t.Context(), "go", "test", "-overlay", overlayPath, "-vet=off", "-timeout=0", "-run", "TestSimulation$", ".",
				"-first-seed", fmt.Sprint(mutation.seed), "-seed-count", fmt.Sprint(*mutationSeedCount))
			output, _ := command.CombinedOutput()
			violation := regexp.MustCompile(`seed \d+: .*`).Find(output)
			if violation == nil {
				t.Fatalf("the simulation found no violation: %s", output)
			}
			t.Logf("%s: %s", mutation.name, violation)
		})
	}
}
