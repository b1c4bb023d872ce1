package labcli

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/selwyn-commons/holdfast/internal/lab/load"
	"github.com/selwyn-commons/holdfast/internal/lab/replay"
	"github.com/selwyn-commons/holdfast/internal/lab/usage"
)

// mergedResult is the output of the merge command. A part is absent when no input had it.
type mergedResult struct {
	Replay *replay.Report `json:"replay,omitempty"`
	Usage  usage.Report   `json:"usage,omitempty"`
	Load   *loadResult    `json:"load,omitempty"`
}

func newMergeCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "merge REPORT...",
		Short: "Merge the JSON reports of replay, load and usage from the machines of one run",
		Long:  "Merges the reports that the machines of one run printed with --json. Exits with status 1 if one has a violation.",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			var result mergedResult
			for _, path := range paths {
				if err := result.addFile(path); err != nil {
					return fmt.Errorf("merge %s: %w", path, err)
				}
			}
			if err := printReport(command, &result); err != nil || result.Load == nil {
				return err
			}
			return result.Load.Err()
		},
	}
}

func (r *mergedResult) addFile(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	// The decoder stops at the report's end. An error object follows a report with violations.
	var data json.RawMessage
	if err := json.NewDecoder(file).Decode(&data); err != nil {
		return err
	}
	var fields struct {
		Histogram *string      `json:"read_histogram"`
		Arrivals  *int         `json:"arrivals"`
		Usage     usage.Report `json:"usage"`
	}
	if err := json.Unmarshal(data, &fields); err != nil {
		return err
	}
	r.Usage = usage.Merge(r.Usage, fields.Usage)
	switch {
	case fields.Histogram != nil:
		return r.addLoad(data)
	case fields.Arrivals != nil:
		return r.addReplay(data)
	case fields.Usage == nil:
		return errors.New("the file is not a report of replay, load or usage")
	}
	return nil
}

func (r *mergedResult) addReplay(data []byte) error {
	added := &replay.Report{}
	if err := json.Unmarshal(data, added); err != nil {
		return err
	}
	added.Usage = nil // It is in r.Usage.
	if r.Replay == nil {
		r.Replay = added
		return nil
	}
	return r.Replay.Merge(added)
}

func (r *mergedResult) addLoad(data []byte) error {
	added := &loadResult{}
	if err := json.Unmarshal(data, added); err != nil {
		return err
	}
	if r.Load == nil {
		r.Load = added
		return nil
	}
	r.Load.Preload.Merge(added.Preload)
	if added.Audit != nil {
		if r.Load.Audit == nil {
			r.Load.Audit = &load.AuditReport{}
		}
		r.Load.Audit.Merge(*added.Audit)
	}
	return r.Load.Merge(added.Report)
}

// WriteSummary prints the report for a person.
func (r *mergedResult) WriteSummary(writer io.Writer) error {
	var err error
	if r.Replay != nil {
		err = r.Replay.WriteSummary(writer)
	}
	err = errors.Join(err, r.Usage.WriteSummary(writer))
	if r.Load != nil {
		err = errors.Join(err, r.Load.WriteSummary(writer))
	}
	return err
}
