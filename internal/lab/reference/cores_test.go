package reference

import (
	"reflect"
	"testing"
	"time"
)

func TestGatewaysGetSeparateCores(t *testing.T) {
	cores := []int{1, 3, 4, 5, 6, 9}
	assignment, err := assignCores(cores, nil, 2, 2)
	if expected := (coreAssignment{cores, []int{1, 3}, [][]int{{4, 5}, {6, 9}}}); err != nil || !reflect.DeepEqual(assignment, expected) {
		t.Errorf("assignment is %v, %v; expected %v", assignment, err, expected)
	}
	if assignment, err := assignCores(cores, nil, 5, 1); err == nil {
		t.Errorf("assignment is %v; expected an error, because one core remains", assignment)
	}
}

func TestGatewaysShareListedCores(t *testing.T) {
	cores := []int{1, 3, 4, 5}
	assignment, err := assignCores(cores, []int{1, 3}, 3, 1)
	if expected := (coreAssignment{cores, []int{4, 5}, [][]int{{1}, {3}, {1}}}); err != nil || !reflect.DeepEqual(assignment, expected) {
		t.Errorf("assignment is %v, %v; expected %v", assignment, err, expected)
	}
	if assignment, err := assignCores(cores, []int{2}, 1, 1); err == nil {
		t.Errorf("assignment is %v; expected an error, because core 2 is not allowed", assignment)
	}
}

func TestCoreUsageCoversOnlyItsInterval(t *testing.T) {
	samples := map[int][]coreTime{0: {{0, 0, 0}, {0, 0, 1}, {1, 0.5, 2}, {1, 0.5, 3}, {1, 0.5, 4}}}
	if actual := summarizeCores(samples, coreSampleInterval, coreSampleInterval+time.Millisecond)[0]; actual != (CoreUsage{1, 0.5}) {
		t.Errorf("usage of the second interval is %+v; expected fully busy and half stolen", actual)
	}
	if actual := summarizeCores(samples, 0, time.Hour)[0]; actual.BusyShare != 0.25 {
		t.Errorf("usage of all intervals is %+v; expected a busy share of 0.25", actual)
	}
}
