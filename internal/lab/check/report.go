package check

import (
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
)

const maxExamplesPerRule = 4

// Violation is one broken rule.
type Violation struct {
	Seed uint64 `json:"seed,omitempty"`
	Rule string `json:"rule"`
	File string `json:"file"`
	// Seconds count from the first disk sample.
	Seconds float64 `json:"seconds"`
	Message string  `json:"message"`
}

// Report is the result of checking one or more histories.
type Report struct {
	Operations     int64 `json:"operations"`
	ViolationCount int64 `json:"violations"`
	// Checks counts how often each rule applied, and Violations how often it failed.
	Checks     map[string]int64 `json:"checks"`
	Violations map[string]int64 `json:"violations_by_rule"`
	Examples   []Violation      `json:"examples"`
	// Excesses lists every file that stayed over the copy limit because only one of its copies was reachable.
	Excesses []Violation      `json:"excesses,omitempty"`
	Answers  map[string]int64 `json:"answers"`
	Faults   map[string]int64 `json:"faults"`
	// Scenarios counts the faults of local runs by kind and target.
	Scenarios map[string]int64 `json:"scenarios"`
	// Paths counts rare situations and uses of the rules' exemptions.
	Paths       map[string]int64 `json:"paths"`
	Explanation []string         `json:"explanation,omitempty"`
	SeedCount   int              `json:"seeds,omitempty"`
	// KeptDirectories hold the history, logs and disks of the seeds that failed.
	KeptDirectories []string `json:"kept_directories,omitempty"`
}

func newReport() *Report {
	return &Report{Checks: map[string]int64{}, Violations: map[string]int64{}, Answers: map[string]int64{}, Faults: map[string]int64{}, Paths: map[string]int64{}, Scenarios: map[string]int64{}}
}

func (r *Report) addViolation(violation Violation) {
	r.ViolationCount++
	if r.Violations[violation.Rule]++; r.Violations[violation.Rule] <= maxExamplesPerRule {
		r.Examples = append(r.Examples, violation)
	}
}

func (r *Report) merge(other *Report) {
	r.Operations += other.Operations
	r.ViolationCount += other.ViolationCount
	r.SeedCount += other.SeedCount
	r.Examples = append(r.Examples, other.Examples...)
	r.Excesses = append(r.Excesses, other.Excesses...)
	r.KeptDirectories = append(r.KeptDirectories, other.KeptDirectories...)
	for _, pair := range [][2]map[string]int64{
		{r.Checks, other.Checks}, {r.Violations, other.Violations}, {r.Answers, other.Answers}, {r.Faults, other.Faults}, {r.Paths, other.Paths},
		{r.Scenarios, other.Scenarios},
	} {
		for name, count := range pair[1] {
			pair[0][name] += count
		}
	}
}

// hasConverged reports whether the rules that read the last audit hold.
func (r *Report) hasConverged() bool {
	return r.Violations[RuleConvergence]+r.Violations[RulePhantomCopy]+r.Violations[RuleRepairProgress] == 0
}

// Err returns an error if a rule was broken.
func (r *Report) Err() error {
	if r.ViolationCount == 0 {
		return nil
	}
	return fmt.Errorf("%d violations: %v", r.ViolationCount, r.Violations)
}

// WriteSummary writes the report as text.
func (r *Report) WriteSummary(writer io.Writer) error {
	var text strings.Builder
	for _, table := range []struct {
		title  string
		counts map[string]int64
	}{{"Answers", r.Answers}, {"Faults", r.Faults}, {"Scenarios", r.Scenarios}, {"Paths", r.Paths}, {"Checks", r.Checks}, {"Violations", r.Violations}} {
		if len(table.counts) > 0 {
			fmt.Fprintln(&text, table.title)
		}
		for _, name := range listSortedKeys(table.counts) {
			fmt.Fprintf(&text, "%10d  %s\n", table.counts[name], name)
		}
	}
	for _, example := range r.Examples {
		if example.Seed != 0 {
			fmt.Fprintf(&text, "seed %d: ", example.Seed)
		}
		fmt.Fprintf(&text, "%s: file %s at %.3f s: %s\n", example.Rule, example.File, example.Seconds, example.Message)
	}
	for _, line := range r.Explanation {
		fmt.Fprintln(&text, line)
	}
	for _, directory := range r.KeptDirectories {
		fmt.Fprintln(&text, "Kept", directory)
	}
	fmt.Fprintf(&text, "%d operations, %d violations\n", r.Operations, r.ViolationCount)
	_, err := io.WriteString(writer, text.String())
	return err
}

func describeStatus(status int) string {
	if status == statusNoAnswer {
		return "unanswered"
	}
	return strconv.Itoa(status)
}

// describeFault returns a fault's kind and the roles that it hit.
func (t *timeline) describeFault(fault Fault) string {
	var roles []string
	for _, node := range fault.Nodes {
		switch {
		case t.isPeer(node):
			roles = append(roles, "peer")
		case t.isCoordinator(node):
			roles = append(roles, "coordinator")
		default:
			roles = append(roles, "gateway")
		}
	}
	slices.Sort(roles)
	return strings.TrimSpace(fault.Kind + " " + strings.Join(slices.Compact(roles), "+"))
}

// explainFile lists the faults, the file's copies, its writes, and each read whose answer differs from the last one.
func (v *verifier) explainFile(f *fileHistory) {
	addLine := func(format string, arguments ...any) {
		v.report.Explanation = append(v.report.Explanation, fmt.Sprintf(format, arguments...))
	}
	addLine("file %v; settings %+v; time 0 is Unix time %.3f", f.key, v.settings, v.origin.Seconds())
	for _, fault := range v.faults {
		addLine("fault %s from %.3f to %.3f s: %v %v", fault.Kind, v.getSeconds(fault.Start), v.getSeconds(fault.End), fault.Nodes, fault.Others)
	}
	for _, s := range f.spans {
		end := "kept"
		if s.notAfter != maxTime {
			end = fmt.Sprintf("gone between %.3f and %.3f s", v.getSeconds(s.until), v.getSeconds(s.notAfter))
		}
		addLine("copy on %s %v: appeared between %.3f and %.3f s, %s", s.peer, v.peers[s.peer], max(0, v.getSeconds(s.notBefore)), v.getSeconds(s.from), end)
	}
	lastAnswers := map[string]int{}
	for _, o := range f.operations {
		if answer := o.Status / 100; o.Method <= MethodDelete {
			addLine("%s", v.describeOperation(o))
		} else if o.Status != statusNotSent && lastAnswers[o.Gateway] != answer {
			lastAnswers[o.Gateway] = answer
			addLine("  %s", v.describeOperation(o))
		}
	}
	if f.listing != nil {
		addLine("the catalog lists %v at %.3f s", f.listing.Peers, v.getSeconds(f.listing.Start))
	}
}
