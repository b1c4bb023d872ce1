package load

import (
	"context"
	"errors"
	"io/fs"
)

// Phases selects what RunPhases does before and after the run.
type Phases struct {
	// PopulationPath, unless empty, is the file that keeps the acknowledged files. If it exists, nothing is preloaded.
	PopulationPath string
	RunsAudit      bool
}

// Result has the report of each phase. The run's fields are at the top level of its JSON.
type Result struct {
	Preload PreloadReport `json:"preload"`
	Audit   *AuditReport  `json:"audit,omitempty"`
	*Report
}

// RunPhases calls Preload, Run and Audit. If ctx ends during Run, it skips the audit and reports the requests sent so far.
func (g *Generator) RunPhases(ctx context.Context, phases Phases) (result *Result, err error) {
	result = &Result{}
	if result.Preload, err = g.prepareFiles(ctx, phases.PopulationPath); err != nil {
		return nil, err
	}
	if result.Report, err = g.Run(ctx); err != nil {
		return nil, err
	}
	if phases.PopulationPath != "" {
		if err := g.SavePopulation(phases.PopulationPath); err != nil {
			return nil, err
		}
	}
	if phases.RunsAudit && ctx.Err() == nil {
		audit, err := g.Audit(ctx)
		if err != nil {
			return nil, err
		}
		result.Audit, result.Violations = &audit, g.GetViolations()
	}
	return result, nil
}

// prepareFiles loads the population file if there is one, and preloads otherwise.
func (g *Generator) prepareFiles(ctx context.Context, populationPath string) (PreloadReport, error) {
	if populationPath == "" {
		return g.Preload(ctx)
	}
	if err := g.LoadPopulation(populationPath); !errors.Is(err, fs.ErrNotExist) {
		return PreloadReport{}, err
	}
	report, err := g.Preload(ctx)
	if err != nil {
		return report, err
	}
	return report, g.SavePopulation(populationPath)
}
