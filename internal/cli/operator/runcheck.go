package operator

import (
	"cmp"
	"context"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
)

// RunCheck runs the checks that options select. They must be valid. Progress goes to the session's logger.
func (s *Session) RunCheck(ctx context.Context, options client.CheckOptions) (*CheckReport, error) {
	selection := CheckOptions{Limit: cmp.Or(options.Limit, client.DefaultFindingLimit), Verify: options.Verify, SampleFraction: options.SampleFraction}
	if options.IsByName() {
		if !options.ReportsObjects {
			options.OnObject = nil
		}
		return s.CheckObjects(ctx, ObjectCheckOptions{selection, options.Prefix, options.AfterName, options.OnObject})
	}
	if options.After != "" {
		if err := selection.After.Set(options.After); err != nil {
			return nil, link.Errorf(link.CodeInvalid, "%v", err)
		}
	}
	var verification *client.VerificationReport
	if options.IsJob() {
		response, err := s.runVerification(ctx, options)
		if err != nil {
			return nil, err
		}
		selection.Verify, selection.job, verification = false, response.Job, convertVerification(response)
	}
	report, err := newCheckReport(), error(nil)
	if options.Job != client.JobStart {
		report, err = s.CheckFiles(ctx, selection)
	}
	if err != nil {
		return nil, err
	}
	if report.Verification = verification; options.ChecksNames {
		report.NameReport, err = s.CheckNames(ctx, report.Findings)
	}
	return report, err
}
