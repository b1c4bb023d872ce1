package cli

import (
	"context"
	"errors"
	"fmt"
	"path"
	"strings"

	"github.com/spf13/cobra"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/transfer"
	"github.com/selwyn-commons/holdfast/internal/gateway/names"
)

type copyFunction func(*client.Client, context.Context, client.Object, client.Name, client.CopyOptions) (client.Object, error)

func newCopyCommand() *cobra.Command {
	return newRenameCommand("cp", "Copy names without moving bytes, or give a SHA-256 a name", "copied", (*client.Client).CopyObject)
}

func newMoveCommand() *cobra.Command {
	return newRenameCommand("mv", "Rename without moving bytes", "moved", (*client.Client).MoveObject)
}

func newRenameCommand(commandName, summary, verb string, copyObject copyFunction) *cobra.Command {
	var isRecursive bool
	command := newBatchCommand(&cobra.Command{Use: commandName + " SOURCE BUCKET/KEY", Short: summary, Args: cobra.ExactArgs(2)},
		[]batchFlag{addOverwriteFlag, addDryRunFlag}, func(ctx context.Context, run *batchRun) error {
			return copyNames(ctx, run, isRecursive, verb, copyObject)
		}, completeName, completeName)
	command.Flags().BoolVarP(&isRecursive, "recursive", "r", false, "include every key under a prefix")
	return command
}

func copyNames(ctx context.Context, run *batchRun, isRecursive bool, verb string, copyObject copyFunction) error {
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
	copyName := func(ctx context.Context, object client.Object, target client.Name) (result client.Object, err error) {
		if run.options.IsDryRun {
			return result, checkPlannedCopy(ctx, run, object, target)
		}
		result, err = copyObject(run.archive, ctx, object, target, client.CopyOptions{Overwrite: run.options.Overwrite})
		return result, transfer.ExplainConflict(err)
	}
	if !selected.isPrefix {
		if isPrefix(destination) {
			destination.Key += path.Base(source.Key)
		}
		if destination, err = run.batch.RespellName(ctx, destination, source); err != nil {
			return err
		}
		object, err := copyName(ctx, selected.objects[0], destination)
		if err != nil {
			return err
		}
		return run.printChange(formatCopy(source.String(), destination), verb, false, object, "")
	}
	if destination, err = run.batch.RespellName(ctx, makePrefix(destination), makePrefix(source)); err != nil {
		return err
	}
	keys := make([]string, len(selected.objects))
	for index, object := range selected.objects {
		keys[index] = destination.Key + strings.TrimPrefix(object.Key, selected.prefix)
	}
	if err := run.batch.RespellCopies(ctx, keys, destination, makePrefix(source)); err != nil {
		return err
	}
	var tasks []transfer.Task
	for index, object := range selected.objects {
		target := client.Name{Bucket: destination.Bucket, Key: keys[index]}
		// After an interruption, the next run would take such a target for a source.
		if target.Bucket == source.Bucket && strings.HasPrefix(target.Key, selected.prefix) {
			return cliutil.UsageErrorf("the destination %v of %v is under the source; use a prefix that does not overlap", target, object.Name)
		}
		if target == source {
			return cliutil.UsageErrorf("the destination of %v is the source's own name; write the source as %v", object.Name, makePrefix(source))
		}
		if target.Key == "" && object.Size == 0 {
			run.batch.RecordIgnored(object.String(), "marker", "a directory's marker has no counterpart at the top of a bucket, so it stays")
			continue
		}
		task := transfer.Task{Path: object.String(), Run: func(ctx context.Context, _ func(int64)) (bool, error) {
			_, err := copyName(ctx, object, target)
			return false, err
		}}
		if run.options.IsDryRun {
			task.Path = formatCopy(task.Path, target)
		}
		tasks = append(tasks, task)
	}
	return run.runTasks(ctx, tasks, verb, destination.String())
}

func formatCopy(source string, destination client.Name) string {
	return source + " -> " + destination.String()
}

// checkPlannedCopy returns the error that the name or the content of destination would cause.
func checkPlannedCopy(ctx context.Context, run *batchRun, source client.Object, destination client.Name) error {
	if err := names.Name(destination).Validate(); err != nil || run.options.Overwrite {
		return err
	}
	existing, err := findListedObject(ctx, run.archive, destination)
	if errors.Is(err, client.ErrNotFound) {
		return nil
	} else if err == nil && existing.SHA256 != source.SHA256 {
		err = fmt.Errorf("%w: %v exists with different content", client.ErrConflict, destination)
	}
	return transfer.ExplainConflict(err)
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
		object, err = run.archive.AttachObject(ctx, name, hash, client.PutOptions{ContentType: transfer.LookUpContentType(name.Key), Overwrite: run.options.Overwrite})
		err = transfer.ExplainConflict(err)
	} else if _, err = run.archive.ListCopies(ctx, hash); err == nil {
		err = checkPlannedCopy(ctx, run, object, name)
	}
	if err != nil {
		return err
	}
	return run.printChange(formatCopy(hash, name), "copied", false, object, "")
}
