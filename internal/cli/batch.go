package cli

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/base/glob"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/transfer"
	"github.com/selwyn-commons/holdfast/internal/gateway/names"
)

const maxParallelism = 1024

// batchRun is one run of a command that may work on many files.
type batchRun struct {
	command   *cobra.Command
	arguments []string
	archive   *client.Client
	options   transfer.Options
	batch     *transfer.Batch
}

// batchFlag adds a flag that only some batch commands have.
type batchFlag func(*pflag.FlagSet, *transfer.Options)

func addOverwriteFlag(flags *pflag.FlagSet, options *transfer.Options) {
	flags.BoolVar(&options.Overwrite, "overwrite", false, "replace a destination that has different content")
}

func addResendFlag(flags *pflag.FlagSet, options *transfer.Options) {
	flags.BoolVar(&options.Resend, "resend", false, "also send unchanged files, and check their copies against them")
}

func addDryRunFlag(flags *pflag.FlagSet, options *transfer.Options) {
	flags.BoolVar(&options.IsDryRun, "dry-run", false, "show what would change, and change nothing")
}

func addExcludeFlag(flags *pflag.FlagSet, options *transfer.Options) {
	flags.Func("exclude", "leave out the files and directories that match `PATTERN`, as in holdfast find; may be repeated", func(text string) error {
		pattern, err := glob.Compile(text)
		options.Exclude = append(options.Exclude, pattern)
		return err
	})
}

// addIgnoredRecursiveFlag accepts the flag that cp, mv and rm need for a prefix.
func addIgnoredRecursiveFlag(flags *pflag.FlagSet, _ *transfer.Options) {
	flags.BoolP("recursive", "r", false, "has no effect; subdirectories are always included")
}

// newBatchCommand is newClientCommand with --parallel, --quiet and extraFlags.
func newBatchCommand(command *cobra.Command, extraFlags []batchFlag, action func(context.Context, *batchRun) error, completers ...completer) *cobra.Command {
	var options transfer.Options
	flags := command.Flags()
	flags.IntVar(&options.Parallelism, "parallel", transfer.DefaultParallelism, "small files in flight; a large file counts as up to 8")
	flags.BoolVarP(&options.IsQuiet, "quiet", "q", false, "show no progress")
	for _, addFlag := range extraFlags {
		addFlag(flags, &options)
	}
	return newClientCommand(command, func(ctx context.Context, command *cobra.Command, archive *client.Client, arguments []string) error {
		if options.Parallelism < 1 || options.Parallelism > maxParallelism {
			return cliutil.UsageErrorf("--parallel is %d; expected 1 to %d", options.Parallelism, maxParallelism)
		}
		options.Log = command.ErrOrStderr()
		batch := transfer.NewBatch(archive, options)
		defer batch.Close()
		return action(batch.WithOverloadRetry(ctx), &batchRun{command, arguments, archive, options, batch})
	}, completers...)
}

// runPlan prints a summary, also when some tasks fail. verb is a past participle, such as "stored".
func (r *batchRun) runPlan(ctx context.Context, plan transfer.Plan, verb, location string) error {
	return r.runAndPrint(func() (transfer.Summary, error) { return r.batch.Run(ctx, plan) }, verb, location)
}

// runTaskSequence is runPlan for tasks that are listed while others run.
func (r *batchRun) runTaskSequence(ctx context.Context, tasks iter.Seq2[transfer.Task, error], verb, location string) error {
	return r.runAndPrint(func() (transfer.Summary, error) { return r.batch.RunSequence(ctx, tasks) }, verb, location)
}

// runAndPrint returns the error of run. It prints each path of a dry run at once.
func (r *batchRun) runAndPrint(run func() (transfer.Summary, error), verb, location string) error {
	planned := cliutil.NewJSONList[string](r.command, "planned")
	defer planned.Close()
	r.batch.OnPlanned = func(path string) {
		_ = planned.PrintItem(path, formatPlannedChange(path, verb)) // The summary fails too.
	}
	summary, err := run()
	result := struct {
		transfer.Summary
		Location string `json:"location"`
		Code     string `json:"code"`
	}{summary, location, cliutil.GetExitCode(err).String()}
	if summary.IsDryRun && cliutil.IsJSON(r.command) {
		return errors.Join(err, planned.Finish(result))
	} else if summary.IsDryRun {
		verb = "would be " + verb
	}
	text := fmt.Sprintf("%s: %d %s", cliutil.EscapeText(location), summary.DoneCount, verb)
	if summary.DoneBytes > 0 {
		text += " (" + cliutil.FormatBytes(summary.DoneBytes) + ")"
	}
	if summary.ExcludedCount > 0 {
		text += fmt.Sprintf(", %d excluded", summary.ExcludedCount)
	}
	if summary.UnknownCount > 0 {
		text += fmt.Sprintf(", %d with an unknown outcome", summary.UnknownCount)
	}
	text += fmt.Sprintf(", %d unchanged, %d ignored, %d failed in %.1f s\n", summary.UnchangedCount, summary.IgnoredCount, summary.FailedCount, summary.Seconds)
	return errors.Join(err, cliutil.PrintResult(r.command, result, text))
}

// formatPlannedChange returns a dry run's line for one file. verb is a past participle.
func formatPlannedChange(subject, verb string) string {
	return "would be " + verb + ": " + cliutil.EscapeText(subject) + "\n"
}

// printChange prints the result of a change of one file. A dry run prints the planned change instead, if there is one.
func (r *batchRun) printChange(subject, verb string, isUnchanged bool, result any, text string) error {
	if r.options.IsDryRun {
		planned := []string{}
		if text = "no change: " + cliutil.EscapeText(subject) + "\n"; !isUnchanged {
			planned, text = []string{subject}, formatPlannedChange(subject, verb)
		}
		result = map[string]any{"dry_run": true, "planned": planned}
	}
	return cliutil.PrintResult(r.command, result, text)
}

// isHash reports whether an argument is a SHA-256. A bucket's name is shorter.
func isHash(argument string) bool {
	decoded, err := hex.DecodeString(argument)
	return err == nil && len(decoded) == 32
}

// parseName parses BUCKET or BUCKET/KEY, which may start with s3://.
func parseName(argument string) (name client.Name, err error) {
	if isHash(argument) {
		return name, cliutil.UsageErrorf("%s is a SHA-256; expected BUCKET/KEY, which 'holdfast cp SHA256 BUCKET/KEY' creates", argument)
	}
	if strings.IndexAny(argument, `./\~`) == 0 || filepath.IsAbs(argument) {
		return name, cliutil.UsageErrorf("%s is a local path; expected BUCKET/KEY (put stores local files, and get writes them)", argument)
	}
	name.Bucket, name.Key, _ = strings.Cut(strings.TrimPrefix(argument, "s3://"), "/")
	if err = names.ValidateBucket(name.Bucket); name.Key != "" {
		err = names.Name(name).Validate()
	}
	return name, cliutil.WithExitCode(cliutil.ExitUsage, err)
}

// parseKey is parseName for an argument that must have a key.
func parseKey(argument string) (client.Name, error) {
	name, err := parseName(argument)
	if err == nil && name.Key == "" {
		err = cliutil.UsageErrorf("%s has no key; expected BUCKET/KEY", argument)
	}
	return name, err
}

// parseDestination is parseName for a new name. It refuses a key that get could not write into a directory.
func parseDestination(argument string) (client.Name, error) {
	name, err := parseName(argument)
	if err == nil && !fs.ValidPath(strings.TrimSuffix(name.String(), "/")) {
		err = cliutil.UsageErrorf("the destination %s has '.', '..' or an empty element; expected BUCKET/KEY or BUCKET/PREFIX/", argument)
	}
	return name, err
}

func isPrefix(name client.Name) bool { return name.Key == "" || strings.HasSuffix(name.Key, "/") }

// makePrefix adds a final slash, so that "photos" does not select "photos-old/".
func makePrefix(name client.Name) client.Name {
	if !isPrefix(name) {
		name.Key += "/"
	}
	return name
}

// selection is what a name on the command line refers to: one object, or those under a prefix.
type selection struct {
	// first is the object, or the first one under the prefix. It is nil for an empty bucket.
	first    *client.Object
	isPrefix bool
	prefix   client.Name
}

// selectObjects prefers the object with exactly that name. It fails with client.ErrNotFound if there is neither that
// nor a key under the prefix, and with a usage error for a prefix unless isRecursive is set.
func selectObjects(ctx context.Context, archive *client.Client, name client.Name, isRecursive bool) (selected selection, err error) {
	if !isPrefix(name) {
		if object, err := archive.StatObject(ctx, name); !errors.Is(err, client.ErrNotFound) {
			return selection{first: &object}, err
		}
	}
	selected = selection{isPrefix: true, prefix: makePrefix(name)}
	switch selected.first, err = findFirstObject(ctx, archive, selected.prefix); {
	case selected.first != nil && !isRecursive:
		err = cliutil.UsageErrorf("%v is a prefix; pass --recursive for every key under it", selected.prefix)
	case selected.first == nil && err == nil && name.Key != "":
		err = newAbsentNameError(ctx, archive, name)
	}
	return selected, err
}

// findFirstObject returns nil if no key starts with prefix.Key.
func findFirstObject(ctx context.Context, archive *client.Client, prefix client.Name) (*client.Object, error) {
	page, err := archive.ListPage(ctx, prefix.Bucket, client.ListOptions{Prefix: prefix.Key, Limit: 1})
	if len(page.Objects) == 0 {
		return nil, err
	}
	return &page.Objects[0], err
}

// listObjects has one page in memory at a time. An error ends the sequence.
func (s selection) listObjects(ctx context.Context, archive *client.Client) iter.Seq2[client.Object, error] {
	if s.isPrefix && s.first != nil {
		return archive.ListObjects(ctx, s.prefix)
	}
	return func(yield func(client.Object, error) bool) {
		if s.first != nil {
			yield(*s.first, nil)
		}
	}
}

// mapSequence converts each value, and passes errors on.
func mapSequence[From, To any](values iter.Seq2[From, error], convert func(From) To) iter.Seq2[To, error] {
	return func(yield func(To, error) bool) {
		for value, err := range values {
			var converted To
			if err == nil {
				converted = convert(value)
			}
			if !yield(converted, err) {
				return
			}
		}
	}
}

// newAbsentNameError returns client.ErrNotFound for a name that is neither a key nor a prefix.
func newAbsentNameError(ctx context.Context, archive *client.Client, name client.Name) error {
	return fmt.Errorf("%w: %v is no key or prefix%s", client.ErrNotFound, name, describeLookAlike(ctx, archive, name))
}

// describeLookAlike returns a clause about a stored spelling of name, or "".
func describeLookAlike(ctx context.Context, archive *client.Client, name client.Name) string {
	for _, candidate := range []client.Name{name, makePrefix(name)} {
		if found, err := transfer.FindSpelling(ctx, archive, candidate); err == nil && found != candidate {
			return fmt.Sprintf("; try %v, which has another Unicode normalization (%+q)", found, found.Key)
		}
	}
	return ""
}

// checkNoPrefix refuses a key that is a prefix too. Once a recursive command has removed the key, its rerun would
// select the prefix.
func checkNoPrefix(ctx context.Context, archive *client.Client, name client.Name) error {
	prefix := makePrefix(name)
	first, err := findFirstObject(ctx, archive, prefix)
	if first != nil {
		err = cliutil.UsageErrorf("%v is both a key and a prefix; pass %v for the prefix, or omit --recursive for the key", name, prefix)
	}
	return err
}
