package simulate

import (
	"testing"

	"github.com/selwyn-commons/holdfast/internal/lab/trace"
)

func TestAgreementCountsPairs(t *testing.T) {
	table := contingencyTable{{"a", "x"}, {"a", "x"}, {"a", "y"}, {"b", "y"}}
	if actual := table.computeAgreement(); actual.Precision != 0.5 || actual.Recall < 0.333 || actual.Recall > 0.334 || actual.Count != 2 || actual.LargestShare != 0.5 {
		t.Errorf("agreement is %+v; expected precision 1/2, recall 1/3 and two equal values", actual)
	}
}

func TestGroupsAreLearnedFromGeneratedTrace(t *testing.T) {
	source := trace.Generate(trace.GenerateOptions{PeerCount: 500, Days: 16, Seed: 1, HasTrueLabels: true})
	options := NewDefaultOptions()
	options.Scenario.StripLabels, options.Scenario.OutageISP, options.Scenario.OutageDays = 1, LargestLabel, []float64{9.4}
	report, err := MeasureGroups(t.Context(), source, options)
	if err != nil {
		t.Fatal(err)
	}
	if report.LearnedNetworks.Precision < 0.95 || report.LearnedNetworks.Recall < 0.3 || report.LearnedZones.Recall < 0.9 {
		t.Errorf("report is %+v; expected network precision 0.95, network recall 0.3 and zone recall 0.9", report)
	}
}
