package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"iter"
	"os"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/transfer"
)

type removeFlags struct {
	isRecursive, isConfirmed, isPurge bool
	versionID                         string
}

func newRemoveCommand() *cobra.Command {
	f := &removeFlags{}
	command := newBatchCommand(&cobra.Command{
		Use:   "rm {SHA256 | BUCKET/KEY}",
		Short: "Delete a file or a name; an unknown one is not an error",
		Long: `Delete a name or a file. holdfast undelete brings a name back until its bucket's retention has passed.

There is no undo for --purge, or for the delete of a SHA-256, which also purges the content's retained versions.`,
		SuggestFor: []string{"delete", "remove"},
		Args:       cobra.ExactArgs(1),
	}, []batchFlag{addDryRunFlag}, func(ctx context.Context, run *batchRun) error {
		if run.command.Flags().Changed("version") {
			return f.purgeVersion(ctx, run)
		}
		if isHash(run.arguments[0]) {
			return removeFile(ctx, run, strings.ToLower(run.arguments[0]))
		}
		return f.removeNames(ctx, run)
	}, completeName)
	command.Flags().BoolVarP(&f.isRecursive, "recursive", "r", false, "include every key under a prefix; asks first if standard input is a terminal")
	command.Flags().BoolVarP(&f.isConfirmed, "yes", "y", false, "do not ask")
	command.Flags().BoolVar(&f.isPurge, "purge", false, "delete for good, with all retained versions; needs a credential with --allow-purge")
	command.Flags().StringVar(&f.versionID, "version", "", "with --purge, delete only the retained version with this `ID`")
	return command
}

func removeFile(ctx context.Context, run *batchRun, hash string) (err error) {
	if run.options.IsDryRun {
		err = planFileRemoval(ctx, run, hash)
	} else {
		// A delete succeeds for an unknown file too. It is sent in any case, because an earlier one may be pending.
		_, lookupErr := run.archive.ListCopies(ctx, hash)
		if err = run.archive.Delete(ctx, hash); err == nil && errors.Is(lookupErr, client.ErrNotFound) {
			err = lookupErr
		}
	}
	isAbsent := errors.Is(err, client.ErrNotFound)
	if errors.Is(err, client.ErrDeletePending) {
		return cliutil.WithExitCode(cliutil.ExitUnavailable,
			fmt.Errorf("%w; repeat the command once that gateway is back, or after holdfast gateways remove", err))
	} else if err != nil && !isAbsent {
		return err
	}
	if isAbsent {
		reportNoMatch(run, "the archive has no file "+hash)
	}
	return run.printChange(hash, "deleted", isAbsent, map[string]string{"sha256": hash}, "")
}

// reportNoMatch keeps a mistyped name from passing for a delete. It is no error, so that a delete can be repeated.
func reportNoMatch(run *batchRun, reason string) {
	run.command.PrintErrln("nothing matched:", cliutil.EscapeText(reason))
}

func planFileRemoval(ctx context.Context, run *batchRun, hash string) error {
	if _, err := run.archive.ListCopies(ctx, hash); err != nil {
		return err
	}
	nameCount, versionCount := 0, 0
	for name, err := range run.archive.ListFileNames(ctx, hash) {
		switch {
		case err != nil:
			return err
		case name.Kind == client.KindVersion:
			versionCount++
		default:
			nameCount++
			run.command.PrintErrln("has the content:", cliutil.EscapeText(name.String()))
		}
	}
	if nameCount > 0 {
		return fmt.Errorf("%w: %d names refer to %s; delete them first", client.ErrReferenced, nameCount, hash)
	}
	if versionCount > 0 {
		run.command.PrintErr(formatPlannedChange(english.Plural(versionCount, "retained version", ""), "purged"))
	}
	return nil
}

func (f *removeFlags) removeNames(ctx context.Context, run *batchRun) error {
	name, err := parseName(run.arguments[0])
	if err != nil {
		return err
	}
	if name.Key == "" && !f.isRecursive {
		return cliutil.UsageErrorf("%s is no SHA-256 or BUCKET/KEY; pass --recursive for every key of a bucket", run.arguments[0])
	}
	if f.isPurge {
		return f.purgeNames(ctx, run, name)
	}
	selected, err := selectObjects(ctx, run.archive, name, f.isRecursive)
	if err == nil && f.isRecursive && !selected.isPrefix {
		err = checkNoPrefix(ctx, run.archive, name)
	}
	if err != nil && !errors.Is(err, client.ErrNotFound) {
		return err
	}
	if selected.first == nil {
		reportNoMatch(run, fmt.Sprintf("%v has no object%s", name, describeLookAlike(ctx, run.archive, name)))
	}
	if !f.isRecursive {
		if selected.first != nil && !run.options.IsDryRun {
			if err := run.archive.DeleteObject(ctx, name); err != nil {
				return err
			}
		}
		return run.printChange(name.String(), "deleted", selected.first == nil, name, "")
	}
	var totalBytes int64
	keys := mapSequence(selected.listObjects(ctx, run.archive), func(object client.Object) string {
		totalBytes += object.Size
		return object.Key
	})
	return f.removeKeys(ctx, run, name, keys, func(keyCount string) (string, error) {
		undo, err := describeUndo(ctx, run.archive, name.Bucket)
		return fmt.Sprintf("Delete %s (%s) in %v? %s", keyCount, cliutil.FormatBytes(totalBytes), name, undo), err
	})
}

// removeKeys deletes or purges keys of name's bucket. If it asks first, it lists them all, and then removes no others.
func (f *removeFlags) removeKeys(ctx context.Context, run *batchRun, name client.Name, keys iter.Seq2[string, error], formatQuestion func(keyCount string) (string, error)) error {
	if f.needsConfirmation(run) {
		spool, err := spoolKeys(keys)
		if err != nil {
			return err
		}
		defer spool.close()
		if keys = spool.listKeys; spool.keyCount > 0 {
			question, err := formatQuestion(english.Plural(spool.keyCount, "key", ""))
			if err == nil {
				err = confirmDeletion(ctx, run.command, question)
			}
			if err != nil {
				return err
			}
		}
	}
	action, verb := client.ActionDelete, "deleted"
	if f.isPurge {
		action, verb = client.ActionPurge, "purged"
	}
	changes := mapSequence(keys, func(key string) transfer.Change {
		return transfer.Change{Path: name.Bucket + "/" + key, BulkChange: client.BulkChange{Action: action, Key: key}}
	})
	if run.options.IsDryRun {
		return run.runTaskSequence(ctx, mapSequence(changes, func(change transfer.Change) transfer.Task {
			return transfer.Task{Path: change.Path, Run: func(context.Context, func(int64)) (bool, error) { return false, nil }}
		}), verb, name.String())
	}
	return run.runTaskSequence(ctx, run.batch.PlanChanges(name.Bucket, changes), verb, name.String())
}

func (f *removeFlags) needsConfirmation(run *batchRun) bool {
	input, isFile := run.command.InOrStdin().(*os.File)
	return isFile && term.IsTerminal(int(input.Fd())) && !f.isConfirmed && !run.options.IsDryRun
}

// describeUndo returns a sentence that tells how long a delete in bucket can be undone.
func describeUndo(ctx context.Context, archive *client.Client, bucket string) (string, error) {
	buckets, err := archive.ListBuckets(ctx)
	for _, candidate := range buckets {
		if candidate.Name == bucket && candidate.RetentionSeconds > 0 {
			return fmt.Sprintf("holdfast undelete can undo that for %v.", cliutil.Retention(candidate.RetentionSeconds*float64(time.Second))), nil
		}
	}
	return "There is no undo.", err
}

// confirmDeletion returns an error unless the next line of standard input is "y" or "yes".
func confirmDeletion(ctx context.Context, command *cobra.Command, question string) error {
	command.PrintErr(cliutil.EscapeText(question), " [y/N] ")
	answers := make(chan string, 1)
	// A read of a terminal cannot be cancelled.
	go func() {
		line, _ := bufio.NewReader(command.InOrStdin()).ReadString('\n') // After an error, line has the text so far.
		answers <- strings.ToLower(strings.TrimSpace(line))
	}()
	select {
	case <-ctx.Done():
		return fmt.Errorf("nothing was deleted: %w", ctx.Err())
	case answer := <-answers:
		if answer != "y" && answer != "yes" {
			return fmt.Errorf("nothing was deleted: the answer is %.20q; expected y or yes", answer)
		}
		return nil
	}
}
