package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/transfer"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// maxClockSkew is how far --as-of may be ahead of this machine's clock. A later time is usually in the wrong time zone.
const maxClockSkew = 15 * time.Minute

type undeleteFlags struct {
	isRecursive     bool
	asOf, versionID string
}

func newUndeleteCommand() *cobra.Command {
	f := &undeleteFlags{}
	command := newBatchCommand(&cobra.Command{
		Use:   "undelete BUCKET[/KEY]",
		Short: "Bring back deleted or overwritten objects",
		Long: `Bring back a key's latest retained version or, with --recursive, every deleted key under a prefix.
With --as-of, each key gets the version that it had at that time, so overwrites and moves are undone too.
A key whose version has expired or was purged is reported as failed.

undelete loses nothing: what it replaces is retained, and keys that were created later stay.
After an interruption, run the recursive command again.`,
		Example: `  holdfast undelete family/1970/beach.jpg
  holdfast undelete -r family/1970/
  holdfast undelete -r --as-of '2024-05-31 09:00:00' --dry-run family/`,
		SuggestFor: []string{"undo", "revert"},
		Args:       cobra.ExactArgs(1),
	}, []batchFlag{addDryRunFlag}, f.undeleteNames, completeName)
	command.Flags().BoolVarP(&f.isRecursive, "recursive", "r", false, "include every key under a prefix")
	command.Flags().StringVar(&f.asOf, "as-of", "", "bring back the state at this `TIME`: RFC 3339, or local time as listings print it")
	command.Flags().StringVar(&f.versionID, "version", "", "bring back the version with this `ID`, from holdfast versions")
	return command
}

// parseAsOf accepts RFC 3339, and the format of formatLocalTime.
func parseAsOf(text string, now time.Time) (time.Time, error) {
	asOf, err := parseTime(text, now.Location())
	switch {
	case errors.Is(err, errAmbiguousTime):
		return asOf, cliutil.UsageErrorf("--as-of is %.60q: %v", text, err)
	case err != nil || asOf.Unix() < 0:
		return asOf, cliutil.UsageErrorf("--as-of is %.60q; expected a time such as 2024-05-31T09:00:00Z, or '2024-05-31 09:00:00' in local time", text)
	case asOf.After(now.Add(maxClockSkew)):
		return asOf, cliutil.UsageErrorf("--as-of is %s, which is in the future; it is now %s", asOf.Format(time.RFC3339), now.Format(time.RFC3339))
	}
	return asOf.UTC(), nil
}

// parseTime accepts RFC 3339, and in location also a time without a zone and otherLayouts.
func parseTime(text string, location *time.Location, otherLayouts ...string) (value time.Time, err error) {
	// RFC 3339 allows lower case, and a space in place of the T.
	normalized := strings.Replace(strings.ToUpper(strings.TrimSpace(text)), " ", "T", 1)
	if value, err = time.Parse(time.RFC3339, normalized); err == nil {
		return value, nil
	}
	for _, layout := range append([]string{"2006-01-02T15:04:05"}, otherLayouts...) {
		if value, err = time.ParseInLocation(layout, normalized, location); err == nil {
			return value, checkUnambiguous(value)
		}
	}
	return value, err
}

var errAmbiguousTime = errors.New("that local time occurs twice, because the clocks are set back")

// checkUnambiguous fails if another instant has the local time of value.
func checkUnambiguous(value time.Time) error {
	_, offset := value.Zone()
	start, end := value.ZoneBounds()
	for _, neighbor := range []time.Time{start.Add(-time.Second), end} {
		_, otherOffset := neighbor.In(value.Location()).Zone()
		other := value.Add(time.Duration(offset-otherOffset) * time.Second)
		if _, actualOffset := other.Zone(); actualOffset == otherOffset && otherOffset != offset {
			return fmt.Errorf("%w; pass %s or %s", errAmbiguousTime, value.Format(time.RFC3339Nano), other.Format(time.RFC3339Nano))
		}
	}
	return nil
}

func (f *undeleteFlags) parseOptions(run *batchRun) (options client.UndeleteOptions, err error) {
	options = client.UndeleteOptions{VersionID: f.versionID, Overwrite: true, IsDryRun: run.options.IsDryRun}
	switch isSet := run.command.Flags().Changed; {
	case isSet("version") && (isSet("as-of") || f.isRecursive):
		err = cliutil.UsageErrorf("--version cannot be combined with --as-of or --recursive")
	case isSet("version"):
		_, err = wire.ParseVersionID(f.versionID)
	case isSet("as-of"):
		options.AsOf, err = parseAsOf(f.asOf, time.Now())
	}
	return options, cliutil.WithExitCode(cliutil.ExitUsage, err)
}

func (f *undeleteFlags) undeleteNames(ctx context.Context, run *batchRun) error {
	name, err := parseName(run.arguments[0])
	if err != nil {
		return err
	}
	switch options, err := f.parseOptions(run); {
	case err != nil:
		return err
	case f.isRecursive && options.AsOf.IsZero():
		return undeletePrefix(ctx, run, name)
	case f.isRecursive:
		return restorePrefix(ctx, run, name, options.AsOf)
	case name.Key == "":
		return cliutil.UsageErrorf("%s has no key; pass --recursive for every key of the bucket", run.arguments[0])
	default:
		return undeleteKey(ctx, run, name, options)
	}
}

func undeleteKey(ctx context.Context, run *batchRun, name client.Name, options client.UndeleteOptions) error {
	result, err := run.archive.Undelete(ctx, name, options)
	if errors.Is(err, client.ErrNotFound) && options.VersionID == "" {
		// Without the listing, the first error is still true.
		if page, _ := run.archive.ListVersionPage(ctx, name.Bucket, client.VersionListOptions{Prefix: makePrefix(name).Key, After: name.Key, Limit: 1}); len(page.Versions) > 0 {
			return cliutil.UsageErrorf("%v is a prefix; pass --recursive for every key under it", makePrefix(name))
		}
	}
	if err != nil {
		return err
	}
	outcome := "unchanged"
	if result.IsChanged {
		outcome = "restored"
	}
	return run.printChange(name.String(), "restored", !result.IsChanged, result,
		fmt.Sprintf("%s: %s (%s, SHA-256 %s)\n", outcome, cliutil.EscapeText(name.String()), cliutil.FormatBytes(result.Size), result.SHA256))
}

// undeletePrefix replaces no object. The latest version of an overwritten key changes with each undelete, so a rerun would undo its
// predecessor's work.
func undeletePrefix(ctx context.Context, run *batchRun, name client.Name) error {
	hasVersions, hasOverwrites, err := sampleVersions(listVersions(ctx, run.archive, name))
	if err == nil && !hasVersions {
		err = checkNameExists(ctx, run.archive, name)
	}
	if err != nil {
		return err
	}
	if hasOverwrites {
		run.command.PrintErrln("overwritten keys stay as they are; pass --as-of TIME to undo overwrites too")
	}
	return run.runTaskSequence(ctx, run.batch.PlanChanges(name.Bucket, mapSequence(listDeletedKeys(ctx, run.archive, name), func(version client.Version) transfer.Change {
		return transfer.Change{Path: version.String(), BulkChange: client.BulkChange{Action: client.ActionUndelete, Key: version.Key, IsDryRun: run.options.IsDryRun}}
	})), "restored", name.String())
}

// restorePrefix returns a prefix to its state at asOf. It succeeds only if every key of that time has its content again.
func restorePrefix(ctx context.Context, run *batchRun, name client.Name, asOf time.Time) error {
	versions, history := listVersionRecords(ctx, run.archive, name, false), listVersionRecords(ctx, run.archive, name, true)
	hasRecords, _, err := sampleVersions(concatenateVersions(versions, history))
	if err != nil {
		return err
	}
	// The change feed may still show keys under a name that does not exist.
	var absence error
	if !hasRecords {
		absence = checkNameExists(ctx, run.archive, name)
	}
	tasks := run.batch.PlanUndeletesAsOf(ctx, name, makePrefix(name), asOf, versions, history)
	return run.runAndPrint(func() (transfer.Summary, error) {
		summary, err := run.batch.RunSequence(ctx, tasks)
		if err == nil {
			err = cmp.Or(absence, checkRecordsReach(ctx, run.archive, name.Bucket, asOf))
		}
		return summary, err
	}, "restored", name.String())
}

// checkRecordsReach fails if a key can have ended after asOf without leaving a version or an entry in the change feed.
func checkRecordsReach(ctx context.Context, archive *client.Client, bucketName string, asOf time.Time) error {
	if time.Since(asOf) <= wire.FeedRetention {
		return nil
	}
	buckets, err := archive.ListBuckets(ctx)
	for _, bucket := range buckets {
		if bucket.Name == bucketName && bucket.CreatedAt.Before(asOf) && time.Since(asOf).Seconds() > bucket.RetentionSeconds {
			return fmt.Errorf("--as-of is %s, which is before the retention of bucket %s; keys whose versions have expired are neither restored nor listed",
				asOf.Format(time.RFC3339), bucketName)
		}
	}
	return err
}

// sampleVersions examines the first entries of versions.
func sampleVersions(versions versionSequence) (hasVersions, hasOverwrites bool, err error) {
	const sampleSize = 1000
	count := 0
	for version, err := range versions {
		if count++; err != nil || !version.IsDeleted || count == sampleSize {
			return true, !version.IsDeleted, err
		}
	}
	return count > 0, false, nil
}

// listDeletedKeys iterates over the deleted key with exactly that name, and the deleted keys under it.
func listDeletedKeys(ctx context.Context, archive *client.Client, name client.Name) versionSequence {
	return concatenateVersions(func(yield func(client.Version, error) bool) {
		if page, err := findDeletedKey(ctx, archive, name); err != nil {
			yield(client.Version{}, err)
		} else if len(page.Versions) > 0 {
			yield(page.Versions[0], nil)
		}
	}, archive.ListDeleted(ctx, makePrefix(name)))
}
