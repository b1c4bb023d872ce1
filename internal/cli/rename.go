package cli

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/base/mediatype"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/transfer"
	"github.com/selwyn-commons/holdfast/internal/gateway/names"
)

// renaming is the difference between cp and mv.
type renaming struct {
	action, verb string
	copyObject   func(*client.Client, context.Context, client.Object, client.Name, client.CopyOptions) (client.Object, error)
}

func newCopyCommand() *cobra.Command {
	return newRenameCommand("cp", "Copy names without moving bytes, or give a SHA-256 a name", renaming{client.ActionCopy, "copied", (*client.Client).CopyObject})
}

func newMoveCommand() *cobra.Command {
	return newRenameCommand("mv", "Rename without moving bytes", renaming{client.ActionMove, "moved", (*client.Client).MoveObject})
}

func newRenameCommand(commandName, summary string, r renaming) *cobra.Command {
	var isRecursive bool
	command := newBatchCommand(&cobra.Command{Use: commandName + " SOURCE BUCKET/KEY", Short: summary, Args: cobra.ExactArgs(2)},
		[]batchFlag{addOverwriteFlag, addDryRunFlag}, func(ctx context.Context, run *batchRun) error {
			return r.copyNames(ctx, run, isRecursive)
		}, completeName, completeName)
	command.Flags().BoolVarP(&isRecursive, "recursive", "r", false, "include every key under a prefix")
	return command
}

func (r renaming) copyNames(ctx context.Context, run *batchRun, isRecursive bool) error {
	destination, err := parseDestination(run.arguments[1])
	if err != nil {
		return err
	}
	if isHash(run.arguments[0]) && run.command.Name() == "cp" {
		return attachName(ctx, run, run.arguments[0], destination)
	}
	source, err := parseName(run.arguments[0])
	if err != nil {
		return err
	}
	selected, err := selectObjects(ctx, run.archive, source, isRecursive)
	// A key that would be its own destination can be the result of an interrupted run for the prefix of that name.
	if err == nil && isRecursive && !isPrefix(source) && isPrefix(destination) &&
		source == (client.Name{Bucket: destination.Bucket, Key: destination.Key + path.Base(source.Key)}) {
		source = makePrefix(source)
		if !selected.isPrefix {
			if remaining, listErr := selectObjects(ctx, run.archive, source, true); !errors.Is(listErr, client.ErrNotFound) {
				selected, err = remaining, listErr
			}
		}
	} else if err == nil && isRecursive && !selected.isPrefix && run.command.Name() == "mv" {
		err = checkNoPrefix(ctx, run.archive, source)
	}
	if err != nil {
		return err
	}
	if err := prepareDestination(ctx, run, source, destination); err != nil {
		return err
	}
	if selected.isPrefix {
		return r.copyPrefix(ctx, run, source, selected, makePrefix(destination))
	}
	if isPrefix(destination) {
		destination.Key += path.Base(source.Key)
	}
	if destination, err = run.batch.RespellName(ctx, destination, source); err != nil {
		return err
	}
	var object client.Object
	if run.options.IsDryRun {
		err = checkPlannedCopy(ctx, run, selected.first.File, destination, r.addsBytes(source, destination))
	} else {
		object, err = r.copyObject(run.archive, ctx, *selected.first, destination, client.CopyOptions{Overwrite: run.options.Overwrite})
		err = transfer.ExplainConflict(err)
	}
	if err != nil {
		return err
	}
	return run.printChange(formatCopy(source.String(), destination), r.verb, false, object, "")
}

// copyPrefix works page by page. source is the prefix as the user wrote it.
func (r renaming) copyPrefix(ctx context.Context, run *batchRun, source client.Name, selected selection, destination client.Name) (err error) {
	if destination, err = run.batch.RespellName(ctx, destination, selected.prefix); err != nil {
		return err
	}
	if err := checkNoOverlap(ctx, run.archive, source, selected, destination); err != nil {
		return err
	}
	chooseKey := run.batch.NewKeyChooser(ctx, selected.prefix, destination, r.action == client.ActionMove)
	changes := func(yield func(transfer.Change, error) bool) {
		for object, err := range selected.listObjects(ctx, run.archive) {
			target := client.Name{Bucket: destination.Bucket}
			if err == nil {
				target.Key, err = chooseKey(object.Key)
			}
			keyErr := checkTarget(source, object.Name, target)
			if errors.Is(err, transfer.ErrLookAlikeExceedsQuota) {
				keyErr, err = err, nil
			}
			if err == nil && target.Key == "" && object.Size == 0 {
				run.batch.RecordIgnored(object.String(), "marker", "a directory's marker has no counterpart at the top of a bucket, so it stays")
				continue
			}
			change := client.BulkChange{Action: r.action, Key: target.Key, Source: object.String(), SourceSHA256: object.SHA256, Overwrite: run.options.Overwrite}
			if !yield(transfer.Change{Path: change.Source, Size: object.Size, BulkChange: change, Err: keyErr}, err) {
				return
			}
		}
	}
	if !run.options.IsDryRun {
		return run.runTaskSequence(ctx, run.batch.PlanChanges(destination.Bucket, changes), r.verb, destination.String())
	}
	return run.runTaskSequence(ctx, mapSequence(changes, func(change transfer.Change) transfer.Task {
		target := client.Name{Bucket: destination.Bucket, Key: change.Key}
		return transfer.Task{Path: formatCopy(change.Path, target), Run: func(ctx context.Context, _ func(int64)) (bool, error) {
			if change.Err != nil {
				return false, change.Err
			}
			return false, checkPlannedCopy(ctx, run, client.File{SHA256: change.SourceSHA256, Size: change.Size}, target, r.addsBytes(source, destination))
		}}
	}), r.verb, destination.String())
}

// checkTarget refuses a target of name that the next run would take for a source, after an interruption.
func checkTarget(source, name, target client.Name) error {
	if target.Bucket == source.Bucket && strings.HasPrefix(target.Key, makePrefix(source).Key) {
		return cliutil.UsageErrorf("the destination %v of %v is under the source; use a prefix that does not overlap", target, name)
	}
	if target == source {
		return cliutil.UsageErrorf("the destination of %v is the source's own name; write the source as %v", name, makePrefix(source))
	}
	return nil
}

// checkNoOverlap applies checkTarget before the first change, to the few keys that can fail it.
func checkNoOverlap(ctx context.Context, archive *client.Client, source client.Name, selected selection, destination client.Name) error {
	candidates := []*client.Object{selected.first}
	if relative, isAbove := strings.CutPrefix(source.String(), destination.String()); isAbove && relative != "" {
		repeated := client.Name{Bucket: source.Bucket, Key: selected.prefix.Key + relative}
		for _, prefix := range []client.Name{repeated, makePrefix(repeated)} {
			first, err := findFirstObject(ctx, archive, prefix)
			if err != nil {
				return err
			}
			candidates = append(candidates, first)
		}
	}
	for _, object := range slices.DeleteFunc(candidates, func(object *client.Object) bool { return object == nil }) {
		target := client.Name{Bucket: destination.Bucket, Key: destination.Key + strings.TrimPrefix(object.Key, selected.prefix.Key)}
		if err := checkTarget(source, object.Name, target); err != nil {
			return err
		}
	}
	return nil
}

func formatCopy(source string, destination client.Name) string {
	return source + " -> " + destination.String()
}

// addsBytes reports whether the quota of the destination's bucket applies.
func (r renaming) addsBytes(source, destination client.Name) bool {
	return r.action != client.ActionMove || source.Bucket != destination.Bucket
}

// checkPlannedCopy returns the error that the name, the content or the quota of destination would cause.
func checkPlannedCopy(ctx context.Context, run *batchRun, source client.File, destination client.Name, addsBytes bool) error {
	if err := names.Name(destination).Validate(); err != nil {
		return err
	}
	if !run.options.Overwrite {
		if existing, err := findListedObject(ctx, run.archive, destination); err == nil && existing.SHA256 != source.SHA256 {
			return transfer.ExplainConflict(fmt.Errorf("%w: %v exists with different content", client.ErrConflict, destination))
		} else if err != nil && !errors.Is(err, client.ErrNotFound) {
			return err
		}
	}
	if !addsBytes {
		return nil
	}
	return run.batch.CheckAdmission(ctx, destination, source)
}

// prepareDestination creates a missing bucket only if the destination argument has a slash, because "mv family/a.jpg
// b.jpg" does not intend a bucket b.jpg.
func prepareDestination(ctx context.Context, run *batchRun, source, destination client.Name) error {
	if strings.Contains(run.arguments[1], "/") {
		return run.ensureBucket(ctx, destination.Bucket)
	}
	err := run.checkBucket(ctx, destination.Bucket)
	if errors.Is(err, client.ErrNotFound) {
		sibling := path.Join(source.Bucket, path.Dir(strings.TrimSuffix(source.Key, "/")), destination.Bucket)
		return cliutil.UsageErrorf("the destination %[1]s is no bucket; pass a whole name such as %[2]s, or %[1]s/ to create the bucket", destination.Bucket, sibling)
	}
	return err
}

func attachName(ctx context.Context, run *batchRun, hash string, name client.Name) error {
	if isPrefix(name) {
		return cliutil.UsageErrorf("the destination is %v; a SHA-256 needs a whole key", name)
	}
	if err := run.ensureBucket(ctx, name.Bucket); err != nil {
		return err
	}
	name, err := run.batch.RespellName(ctx, name, client.Name{})
	if err != nil {
		return err
	}
	object := client.Object{File: client.File{SHA256: strings.ToLower(hash)}}
	if !run.options.IsDryRun {
		object, err = run.archive.AttachObject(ctx, name, hash, client.PutOptions{ContentType: mediatype.LookUp(name.Key), Overwrite: run.options.Overwrite})
		err = transfer.ExplainConflict(err)
	} else if object.File, err = run.archive.Stat(ctx, object.SHA256); err == nil {
		err = checkPlannedCopy(ctx, run, object.File, name, true)
	}
	if err != nil {
		return err
	}
	return run.printChange(formatCopy(hash, name), "copied", false, object, "")
}
