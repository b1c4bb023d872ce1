package cli

import (
	"crypto/sha256"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"strings"
	"time"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/base/fsutil"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/operator"
)

// fixityTotals describes the first rows of a report.
type fixityTotals struct {
	rowCount      int64
	problemCounts map[string]int64
	// startedAt is the time of the first row. lastName and lastTime are those of the last.
	startedAt, lastName string
	lastTime            time.Time
	// byteCount is the offset after the last row.
	byteCount int64
}

// addTo gives report the counts of these rows too, so that its exit code covers them.
func (t fixityTotals) addTo(report *operator.CheckReport) {
	report.FileCount += t.rowCount
	for problem, count := range t.problemCounts {
		if problem == operator.ProblemDanglingName {
			report.DanglingNames += count
		} else {
			report.ProblemCounts[problem] += count
		}
	}
}

// readFixityRows counts rows, up to the first that a crash has cut or damaged. It omits final rows with a line break in their
// name, because CSV does not return that exactly.
func readFixityRows(rows io.ReaderAt) (totals fixityTotals, err error) {
	reader := csv.NewReader(io.NewSectionReader(rows, 0, math.MaxInt64))
	reader.FieldsPerRecord, totals.problemCounts = len(fixityColumns), map[string]int64{}
	// uncounted has the problems of each row since the last whose name is exact.
	for uncounted, lastByte := []string{}, make([]byte, 1); ; {
		row, err := reader.Read()
		if _, isDamaged := errors.AsType[*csv.ParseError](err); isDamaged || errors.Is(err, io.EOF) {
			return totals, nil
		} else if err != nil {
			return totals, err
		}
		if _, err := rows.ReadAt(lastByte, reader.InputOffset()-1); err != nil {
			return totals, err
		}
		checkedAt, err := time.Parse(time.RFC3339, row[timeColumn])
		if err != nil || lastByte[0] != '\n' || !strings.Contains(row[nameColumn], "/") ||
			strings.Contains(strings.Join(row, ""), "\x00") {
			return totals, nil //nolint:nilerr // The damaged row is checked again.
		}
		if uncounted = append(uncounted, row[problemsColumn]); strings.Contains(row[nameColumn], "\n") {
			continue
		}
		for problem := range strings.FieldsSeq(strings.Join(uncounted, " ")) {
			totals.problemCounts[problem]++
		}
		if totals.rowCount == 0 {
			totals.startedAt = row[timeColumn]
		}
		totals.rowCount, totals.lastTime = totals.rowCount+int64(len(uncounted)), checkedAt
		totals.lastName, totals.byteCount, uncounted = row[nameColumn], reader.InputOffset(), uncounted[:0]
	}
}

// maxReportPause is the longest interruption after which a report continues. Older rows no longer describe the archive.
const maxReportPause = 24 * time.Hour

// partialReport is a locked file with the rows of an unfinished report, and without its header.
type partialReport struct {
	file *os.File
	fixityTotals
}

// openPartialReport positions the file after its last intact row, or empties it after maxReportPause. Its name depends on
// archiveID, which identifies the cluster, and on the objects that options select.
func openPartialReport(reportPath, archiveID string, options client.CheckOptions) (*partialReport, error) {
	target, err := fsutil.ResolvePath(reportPath)
	if err != nil {
		return nil, fmt.Errorf("--report: %w", err)
	}
	selection := sha256.Sum256(fmt.Appendf(nil, "%q %q %v", archiveID, options.Prefix, options.SampleFraction))
	file, err := os.OpenFile(fmt.Sprintf("%s.%x.partial", target, selection[:4]), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, fmt.Errorf("--report: %w", err)
	}
	partial := &partialReport{file: file}
	if !fsutil.TryLockFile(file) {
		err = cliutil.WithExitCode(cliutil.ExitConflict, fmt.Errorf("another fsck writes %s", file.Name()))
	} else if partial.fixityTotals, err = readFixityRows(file); err == nil {
		if time.Since(partial.lastTime).Abs() > maxReportPause {
			partial.fixityTotals = fixityTotals{}
		}
		_, err = file.Seek(partial.byteCount, io.SeekStart)
		err = errors.Join(err, file.Truncate(partial.byteCount))
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("--report: %w", err), file.Close())
	}
	return partial, nil
}

// copyTo writes the complete report, and then empties the partial one.
func (p *partialReport) copyTo(path string) error {
	err := fsutil.WriteStreamAtomic(path, 0o600, func(output io.Writer) error {
		_, err := io.Copy(output, io.MultiReader(strings.NewReader(strings.Join(fixityColumns, ",")+"\n"), io.NewSectionReader(p.file, 0, math.MaxInt64)))
		return err
	})
	if err != nil {
		return err
	}
	p.rowCount = 0
	return p.file.Truncate(0)
}

// close removes a file without rows. After a failure, that file stays.
func (p *partialReport) close() {
	if _ = p.file.Close(); p.rowCount == 0 {
		_ = os.Remove(p.file.Name())
	}
}
