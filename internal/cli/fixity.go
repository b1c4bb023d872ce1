package cli

import (
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/operator"
)

var fixityColumns = []string{"name", "sha256", "size", "checked_at", "outcome", "verified_copies", "bad_copies", "absent_copies", "problems"}

// The indexes in fixityColumns that a continued report reads.
const nameColumn, timeColumn, problemsColumn = 0, 3, 8

// writeFixityReport verifies objects, and replaces the file at path only with a complete report. Until then the rows are in a
// partial file, after whose last one the next run with the same options and archiveID continues.
func writeFixityReport(ctx context.Context, check checkFunction, options client.CheckOptions, path, archiveID string, log io.Writer) (*operator.CheckReport, error) {
	if err := checkReportPath(path); err != nil {
		return nil, err
	}
	partial, err := openPartialReport(path, archiveID, options)
	if err != nil {
		return nil, err
	}
	defer partial.close()
	if partial.rowCount > 0 {
		fmt.Fprintf(log, "continuing after the %d objects that were checked since %s; to start again, delete %s\n", partial.rowCount, partial.startedAt, partial.file.Name())
	}
	earlier, writer := partial.fixityTotals, csv.NewWriter(partial.file)
	options.Verify, options.AfterName = true, partial.lastName
	options.OnObject = func(object operator.ObjectResult) error {
		partial.rowCount++
		return writer.Write([]string{
			object.Name, object.SHA256, strconv.FormatInt(object.Size, 10), time.Now().UTC().Format(time.RFC3339), classifyFixity(object),
			strconv.Itoa(object.GoodCopies), strconv.Itoa(object.BadCopies), strconv.Itoa(object.AbsentCopies), strings.Join(object.Problems, " "),
		})
	}
	report, err := check(ctx, options)
	writer.Flush()
	if err = errors.Join(err, writer.Error()); err == nil {
		err = partial.copyTo(path)
	}
	if err != nil && partial.rowCount > 0 {
		return nil, fmt.Errorf("%w; run the command again to continue after %d objects", err, partial.rowCount)
	} else if err != nil {
		return nil, err
	}
	earlier.addTo(report)
	return report, nil
}

// checkReportPath refuses to replace anything but an earlier report, such as the cluster file.
func checkReportPath(path string) error {
	file, err := os.Open(path)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return fmt.Errorf("--report: %w", err)
	}
	defer file.Close()
	header := strings.Join(fixityColumns, ",")
	if start, err := io.ReadAll(io.LimitReader(file, int64(len(header)))); err != nil || string(start) != header {
		return cliutil.WithExitCode(cliutil.ExitConflict, fmt.Errorf("--report is %q, which exists and is not a fixity report", path))
	}
	return nil
}

func classifyFixity(object operator.ObjectResult) string {
	switch {
	case object.GoodCopies > 0 || len(object.Problems) == 0 && object.AbsentCopies == 0: // An empty object may have no file.
		return "pass"
	case object.BadCopies == 0 && object.AbsentCopies > 0:
		return "unverified"
	}
	return "fail"
}
