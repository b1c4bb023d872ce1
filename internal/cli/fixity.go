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
	"github.com/selwyn-commons/holdfast/internal/base/fsutil"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/operator"
)

var fixityColumns = []string{"name", "sha256", "size", "checked_at", "outcome", "verified_copies", "bad_copies", "absent_copies", "problems"}

// writeFixityReport verifies objects, and replaces the file at path only with a complete report.
func writeFixityReport(ctx context.Context, check checkFunction, options client.CheckOptions, path string) (report *operator.CheckReport, err error) {
	if err := checkReportPath(path); err != nil {
		return nil, err
	}
	err = fsutil.WriteStreamAtomic(path, 0o600, func(file io.Writer) (err error) {
		writer := csv.NewWriter(file)
		options.Verify = true
		options.OnObject = func(object operator.ObjectResult) error {
			return writer.Write([]string{
				object.Name, object.SHA256, strconv.FormatInt(object.Size, 10), time.Now().UTC().Format(time.RFC3339), classifyFixity(object),
				strconv.Itoa(object.GoodCopies), strconv.Itoa(object.BadCopies), strconv.Itoa(object.AbsentCopies), strings.Join(object.Problems, " "),
			})
		}
		if err = writer.Write(fixityColumns); err == nil {
			report, err = check(ctx, options)
		}
		writer.Flush()
		return errors.Join(err, writer.Error())
	})
	return report, err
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
