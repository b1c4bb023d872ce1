package cli

import (
	"testing"

	"github.com/selwyn-commons/holdfast/internal/cli/operator"
)

func TestFixityPassesOnlyVerifiedOrEmptyObjects(t *testing.T) {
	for _, test := range []struct {
		object   operator.ObjectResult
		expected string
	}{
		{operator.ObjectResult{}, "pass"},
		{operator.ObjectResult{Size: 1, GoodCopies: 1, BadCopies: 2, Problems: []string{"bad_copy"}}, "pass"},
		// A coordinator of an earlier release reports no problem if the holders returned during the check.
		{operator.ObjectResult{Size: 1, AbsentCopies: 3}, "unverified"},
		{operator.ObjectResult{Size: 1, BadCopies: 3, Problems: []string{"bad_copy", "lost"}}, "fail"},
		{operator.ObjectResult{Size: 1, Problems: []string{operator.ProblemDanglingName}}, "fail"},
	} {
		if outcome := classifyFixity(test.object); outcome != test.expected {
			t.Errorf("the outcome of %+v is %s; expected %s", test.object, outcome, test.expected)
		}
	}
}
