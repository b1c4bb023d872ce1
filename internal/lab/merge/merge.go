// Package merge combines the JSON reports of replay, load and usage from the machines of one run.
package merge

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/selwyn-commons/holdfast/internal/lab/load"
	"github.com/selwyn-commons/holdfast/internal/lab/replay"
	"github.com/selwyn-commons/holdfast/internal/lab/usage"
)

// Report is the result of LoadReports. A part is absent when no input had it.
type Report struct {
	Replay *replay.Report `json:"replay,omitempty"`
	Usage  usage.Report   `json:"usage,omitempty"`
	Load   *load.Result   `json:"load,omitempty"`
}

// LoadReports reads and merges the report in each file of paths.
func LoadReports(paths []string) (*Report, error) {
	report := &Report{}
	for _, path := range paths {
		if err := report.addFile(path); err != nil {
			return nil, fmt.Errorf("merge %s: %w", path, err)
		}
	}
	return report, nil
}

func (r *Report) addFile(path string) error {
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

func (r *Report) addReplay(data []byte) error {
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

func (r *Report) addLoad(data []byte) error {
	added := &load.Result{}
	if err := json.Unmarshal(data, added); err != nil {
		return err
	}
	if r.Load == nil {
		r.Load = added
		return nil
	}
	return r.Load.Merge(added)
}

// WriteSummary writes the report as text.
func (r *Report) WriteSummary(writer io.Writer) error {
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
