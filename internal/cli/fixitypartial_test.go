package cli

import (
	"bytes"
	"context"
	"encoding/csv"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

var fixityNames = []string{"b/a,\"", "b/b\r\nc", "b/c", "b/d"}

// makeFixityCheck returns a check of fixityNames, whose first object is lost. It ends with finalErr.
func makeFixityCheck(checkedCount *int, finalErr error) checkFunction {
	return func(_ context.Context, options client.CheckOptions) (*client.CheckReport, error) {
		report := &client.CheckReport{ProblemCounts: map[string]int64{}}
		for index, name := range fixityNames {
			if name <= options.AfterName {
				continue
			}
			object := client.CheckedObject{Name: name}
			if report.FileCount, *checkedCount = report.FileCount+1, *checkedCount+1; index == 0 {
				object.Problems, report.ProblemCounts[wire.ProblemLost] = []string{wire.ProblemLost}, 1
			}
			if err := options.OnObject(object); err != nil {
				return nil, err
			}
		}
		return report, finalErr
	}
}

func TestFixityReportContinuesAfterACutAtAnyByte(t *testing.T) {
	path, checkedCount := filepath.Join(t.TempDir(), "report.csv"), 0
	if _, err := writeFixityReport(t.Context(), makeFixityCheck(&checkedCount, client.ErrUnavailable), client.CheckOptions{}, path, "first", io.Discard); err == nil {
		t.Fatal("the interrupted report has succeeded")
	}
	partialPaths, _ := filepath.Glob(path + "*")
	rows, err := os.ReadFile(partialPaths[0])
	testutil.RequireNoError(t, err)
	var checkedCounts []int
	for size := range len(rows) + 1 {
		testutil.RequireNoError(t, os.WriteFile(partialPaths[0], rows[:size], 0o600))
		partial, err := openPartialReport(path, "first", client.CheckOptions{})
		testutil.RequireNoError(t, err)
		partial.close()
		// The other sizes are truncated to these.
		if partial.byteCount != int64(size) {
			continue
		}
		checkedCount = 0
		report, err := writeFixityReport(t.Context(), makeFixityCheck(&checkedCount, nil), client.CheckOptions{}, path, "first", io.Discard)
		testutil.RequireNoError(t, err)
		text, _ := os.ReadFile(path)
		written, err := csv.NewReader(bytes.NewReader(text)).ReadAll()
		paths, _ := filepath.Glob(path + "*")
		if err != nil || len(written) != len(fixityNames)+1 || report.FileCount != int64(len(fixityNames)) || len(paths) != 1 ||
			cliutil.GetExitCode(getCheckError(report)) != cliutil.ExitUnreadable {
			t.Fatalf("after %d bytes, the files are %q, the report is %+v, and its rows are %q, %v", size, paths, report, written, err)
		}
		checkedCounts = append(checkedCounts, checkedCount)
	}
	if expected := []int{4, 3, 1, 0}; !slices.Equal(checkedCounts, expected) {
		t.Errorf("the continued runs have checked %v objects; expected %v", checkedCounts, expected)
	}
}

func FuzzReadFixityRows(f *testing.F) {
	f.Add("b/a,00,1,2020-01-01T00:00:00Z,fail,0,3,0,lost\n\"b/\n\",00,1,2020-01-01T00:00:00Z,pass,3,0,0,\nb/c,0")
	f.Fuzz(func(t *testing.T, rows string) {
		totals, err := readFixityRows(strings.NewReader(rows))
		testutil.RequireNoError(t, err)
		if again, _ := readFixityRows(strings.NewReader(rows[:totals.byteCount])); again.rowCount != totals.rowCount || again.lastName != totals.lastName {
			t.Errorf("the rows have the totals %+v, and their intact part %+v", totals, again)
		}
	})
}

func TestFixityReportContinuesOnlyRecentRowsOfItsCluster(t *testing.T) {
	for _, test := range []struct {
		archiveID     string
		pause         time.Duration
		expectedCount int
	}{{"first", maxReportPause - time.Minute, 0}, {"first", maxReportPause + time.Minute, len(fixityNames)}, {"second", 0, len(fixityNames)}} {
		synctest.Test(t, func(t *testing.T) {
			path, checkedCount := filepath.Join(t.TempDir(), "report.csv"), 0
			_, _ = writeFixityReport(t.Context(), makeFixityCheck(&checkedCount, client.ErrUnavailable), client.CheckOptions{}, path, "first", io.Discard)
			time.Sleep(test.pause)
			checkedCount = 0
			report, err := writeFixityReport(t.Context(), makeFixityCheck(&checkedCount, nil), client.CheckOptions{}, path, test.archiveID, io.Discard)
			if testutil.RequireNoError(t, err); checkedCount != test.expectedCount || report.FileCount != int64(len(fixityNames)) {
				t.Errorf("%+v: the run checked %d objects, and reports %d", test, checkedCount, report.FileCount)
			}
		})
	}
}
