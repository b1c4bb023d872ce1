package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/base/fsutil"
	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
)

const (
	feedPollInterval = time.Second
	// expiredCursorPrefix marks a saved position whose expiry a run has reported, so that --from-now hides no gap.
	expiredCursorPrefix = "expired "
)

type changesFlags struct {
	cursorPath             string
	isFromNow, isFollowing bool
}

func newChangesCommand() *cobra.Command {
	f := &changesFlags{}
	command := newClientCommand(&cobra.Command{
		Use:   "changes [BUCKET[/PREFIX]]",
		Short: "List the changes of keys, with their old and new SHA-256",
		Long: `Print a line for each key that was created, replaced, updated or deleted: the time, the kind, the old and the new SHA-256,
and the name. The changes of one key are in order. The archive keeps those of 30 days, up to a million in each catalog shard.

With --cursor-file, each run continues where the last one ended. An interrupted run may repeat changes, but omits none.`,
		Example: "  holdfast changes family --cursor-file thumbnails.cursor --json",
		Args:    cobra.MaximumNArgs(1),
	}, f.listChanges, completeName)
	command.Flags().StringVar(&f.cursorPath, "cursor-file", "", "continue at the position in this `FILE`, if it exists, and save the new one there")
	command.Flags().BoolVar(&f.isFromNow, "from-now", false, "without a saved position, or after its expiry was reported, skip the earlier changes")
	command.Flags().BoolVarP(&f.isFollowing, "follow", "f", false, "wait for more changes, also through outages, until interrupted")
	return command
}

func (f *changesFlags) readCursor() (string, error) {
	if f.cursorPath != "" {
		text, err := fsutil.ReadTextFile(f.cursorPath)
		cursor, isExpired := strings.CutPrefix(strings.TrimSpace(string(text)), expiredCursorPrefix)
		if cursor != "" && (!isExpired || !f.isFromNow) || err != nil && !errors.Is(err, fs.ErrNotExist) {
			return cursor, err
		}
	}
	if f.isFromNow {
		return client.LatestCursor, nil
	}
	return "", nil
}

func (f *changesFlags) listChanges(ctx context.Context, command *cobra.Command, archive *client.Client, arguments []string) error {
	cursor, err := f.readCursor()
	var prefix client.Name
	if err == nil && len(arguments) == 1 {
		prefix, err = parseName(arguments[0])
	}
	if err != nil {
		return err
	}
	for changeCount, isInOutage := 0, false; ; {
		page, err := archive.ListChanges(ctx, makePrefix(prefix), cursor)
		switch {
		case f.isFollowing && errors.Is(err, client.ErrUnavailable) && ctx.Err() == nil:
			if !isInOutage {
				command.PrintErrln("retrying:", cliutil.EscapeError(err))
			}
		case errors.Is(err, client.ErrCursorExpired):
			err = fmt.Errorf("%w; save a new position with --from-now, and then compare a full listing", err)
			return errors.Join(err, f.saveCursor(expiredCursorPrefix+cursor))
		case err != nil:
			return err
		default:
			if err := f.printPage(command, page); err != nil {
				return err
			}
			if cursor, changeCount = page.Cursor, changeCount+len(page.Changes); !page.HasMore && !f.isFollowing {
				return cliutil.PrintResult(command, map[string]any{"change_count": changeCount, "cursor": cursor}, "")
			}
		}
		if isInOutage = err != nil; !page.HasMore && !syncutil.Sleep(ctx, feedPollInterval) {
			return ctx.Err()
		}
	}
}

// printPage saves the page's cursor after its changes are written.
func (f *changesFlags) printPage(command *cobra.Command, page client.ChangePage) error {
	formatHash := func(version *client.ChangedVersion) string {
		if version == nil {
			return "-"
		}
		return version.SHA256
	}
	for _, change := range page.Changes {
		line := fmt.Sprintf("%s  %-8s  %s  %s  %s\n", formatLocalTime(change.Time), change.Kind, formatHash(change.Old), formatHash(change.New), cliutil.EscapeText(change.String()))
		if err := cliutil.PrintItem(command, change, line); err != nil {
			return err
		}
	}
	return f.saveCursor(page.Cursor)
}

func (f *changesFlags) saveCursor(text string) error {
	if f.cursorPath == "" {
		return nil
	}
	return fsutil.WriteFileAtomic(f.cursorPath, []byte(text+"\n"), 0o600)
}
