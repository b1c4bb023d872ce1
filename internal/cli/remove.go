package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/cliutil"
	"github.com/selwyn-commons/holdfast/internal/transfer"
)

func newRemoveCommand() *cobra.Command {
	var isRecursive bool
	command := newBatchCommand(&cobra.Command{
		Use:        "rm {SHA256 | BUCKET/KEY}",
		Short:      "Delete a file or a name; an unknown one is not an error",
		Long:       "Delete a file or a name. Content is deleted with its last name, unless it was also stored without one. There is no undo.",
		SuggestFor: []string{"delete", "remove"},
		Args:       cobra.ExactArgs(1),
	}, nil, func(ctx context.Context, run *batchRun) error {
		if !isHash(run.arguments[0]) {
			return removeNames(ctx, run, isRecursive)
		}
		if err := run.archive.Delete(ctx, run.arguments[0]); errors.Is(err, client.ErrDeletePending) {
			return cliutil.WithExitCode(cliutil.ExitUnavailable,
				fmt.Errorf("%w; repeat the command once that gateway is back, or after holdfast gateways remove", err))
		} else if err != nil {
			return err
		}
		return cliutil.PrintResult(run.command, map[string]string{"sha256": strings.ToLower(run.arguments[0])}, "")
	}, completeName)
	command.Flags().BoolVarP(&isRecursive, "recursive", "r", false, "include every key under a prefix")
	return command
}

func removeNames(ctx context.Context, run *batchRun, isRecursive bool) error {
	name, err := parseName(run.arguments[0])
	if err != nil {
		return err
	}
	if name.Key == "" && !isRecursive {
		return cliutil.UsageErrorf("%s is no SHA-256 or BUCKET/KEY; pass --recursive for every key of a bucket", run.arguments[0])
	}
	selected, err := selectObjects(ctx, run.archive, name, isRecursive)
	if err != nil && !errors.Is(err, client.ErrNotFound) {
		return err
	}
	if !isRecursive {
		if len(selected.objects) > 0 {
			if err := run.archive.DeleteObject(ctx, name); err != nil {
				return err
			}
		}
		return cliutil.PrintResult(run.command, name, "")
	}
	var tasks []transfer.Task
	for _, object := range selected.objects {
		tasks = append(tasks, transfer.Task{Path: object.String(), Run: func(ctx context.Context, _ func(int64)) (bool, error) {
			return false, run.archive.DeleteObject(ctx, object.Name)
		}})
	}
	return run.runTasks(ctx, tasks, "deleted", name.String())
}
