package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/transfer"
)

type removeFlags struct{ isRecursive, isConfirmed bool }

func newRemoveCommand() *cobra.Command {
	f := &removeFlags{}
	command := newBatchCommand(&cobra.Command{
		Use:        "rm {SHA256 | BUCKET/KEY}",
		Short:      "Delete a file or a name; an unknown one is not an error",
		Long:       "Delete a file or a name. Content is deleted with its last name, unless it was also stored without one. There is no undo.",
		SuggestFor: []string{"delete", "remove"},
		Args:       cobra.ExactArgs(1),
	}, []batchFlag{addDryRunFlag}, func(ctx context.Context, run *batchRun) error {
		if isHash(run.arguments[0]) {
			return removeFile(ctx, run, strings.ToLower(run.arguments[0]))
		}
		return f.removeNames(ctx, run)
	}, completeName)
	command.Flags().BoolVarP(&f.isRecursive, "recursive", "r", false, "include every key under a prefix; asks first if standard input is a terminal")
	command.Flags().BoolVarP(&f.isConfirmed, "yes", "y", false, "do not ask")
	return command
}

func removeFile(ctx context.Context, run *batchRun, hash string) (err error) {
	if run.options.IsDryRun {
		var list client.CopyList
		if list, err = run.archive.ListCopies(ctx, hash); list.NameCount > 0 {
			err = fmt.Errorf("%w: %d names refer to %s; delete them first", client.ErrReferenced, list.NameCount, hash)
		}
	} else {
		err = run.archive.Delete(ctx, hash)
	}
	isAbsent := errors.Is(err, client.ErrNotFound)
	if errors.Is(err, client.ErrDeletePending) {
		return cliutil.WithExitCode(cliutil.ExitUnavailable,
			fmt.Errorf("%w; repeat the command once that gateway is back, or after holdfast gateways remove", err))
	} else if err != nil && !isAbsent {
		return err
	}
	return run.printChange(hash, "deleted", isAbsent, map[string]string{"sha256": hash}, "")
}

func (f *removeFlags) removeNames(ctx context.Context, run *batchRun) error {
	name, err := parseName(run.arguments[0])
	if err != nil {
		return err
	}
	if name.Key == "" && !f.isRecursive {
		return cliutil.UsageErrorf("%s is no SHA-256 or BUCKET/KEY; pass --recursive for every key of a bucket", run.arguments[0])
	}
	selected, err := selectObjects(ctx, run.archive, name, f.isRecursive)
	if err == nil && f.isRecursive && !selected.isPrefix {
		err = checkNoPrefix(ctx, run.archive, name)
	}
	if err != nil && !errors.Is(err, client.ErrNotFound) {
		return err
	}
	deleteObject := run.archive.DeleteObject
	if run.options.IsDryRun {
		deleteObject = func(context.Context, client.Name) error { return nil }
	}
	if !f.isRecursive {
		if len(selected.objects) > 0 {
			if err := deleteObject(ctx, name); err != nil {
				return err
			}
		}
		return run.printChange(name.String(), "deleted", len(selected.objects) == 0, name, "")
	}
	var tasks []transfer.Task
	var totalBytes int64
	for _, object := range selected.objects {
		totalBytes += object.Size
		tasks = append(tasks, transfer.Task{Path: object.String(), Run: func(ctx context.Context, _ func(int64)) (bool, error) {
			return false, deleteObject(ctx, object.Name)
		}})
	}
	if input, isFile := run.command.InOrStdin().(*os.File); isFile && term.IsTerminal(int(input.Fd())) &&
		len(tasks) > 0 && !f.isConfirmed && !run.options.IsDryRun {
		question := fmt.Sprintf("Delete %s (%s) in %v? There is no undo.", english.Plural(len(tasks), "key", ""), cliutil.FormatBytes(totalBytes), name)
		if err := confirmDeletion(ctx, run.command, question); err != nil {
			return err
		}
	}
	return run.runTasks(ctx, tasks, "deleted", name.String())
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
