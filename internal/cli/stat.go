package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
)

func newStatCommand() *cobra.Command {
	return newClientCommand(&cobra.Command{
		Use: "stat {SHA256 | BUCKET/KEY}", Short: "Show a file's size and hash, and check its copies", Args: cobra.ExactArgs(1),
	}, func(ctx context.Context, command *cobra.Command, archive *client.Client, arguments []string) (err error) {
		var object client.Object
		if isHash(arguments[0]) {
			object.File, err = archive.Stat(ctx, arguments[0])
		} else if object.Name, err = parseKey(arguments[0]); err == nil {
			object, err = archive.StatObject(ctx, object.Name)
		}
		if err != nil {
			return err
		}
		copies, err := archive.CheckCopies(ctx, object.SHA256)
		if errors.Is(err, client.ErrDenied) && object.Key != "" {
			command.PrintErrln("The copies were not checked; that needs a credential of the whole cluster.")
			return printDescription(command, object, client.CopyList{})
		} else if err != nil {
			return err
		}
		return errors.Join(printDescription(command, object, copies), checkReachable(copies))
	}, completeName)
}

func printDescription(command *cobra.Command, object client.Object, copies client.CopyList) error {
	text := fmt.Sprintf("Size:    %d (%s)\nSHA-256: %s\n", object.Size, cliutil.FormatBytes(object.Size), object.SHA256)
	if copies.FileID != "" {
		text += formatCopies(copies)
	}
	if object.Key == "" {
		return cliutil.PrintResult(command, struct {
			client.File
			client.CopyList
		}{object.File, copies}, text)
	}
	return cliutil.PrintResult(command, struct {
		client.Object
		client.CopyList
	}{object, copies}, fmt.Sprintf("Name:    %s\nType:    %s\nMtime:   %s\nStored:  %s\n%s", cliutil.EscapeText(object.String()),
		cliutil.EscapeText(object.ContentType), formatLocalTime(object.GetModTime()), formatLocalTime(object.StoredAt), text))
}

// checkReachable fails unless a holder has passed the check of its copy.
func checkReachable(list client.CopyList) error {
	switch {
	case slices.ContainsFunc(list.Copies, func(entry client.Copy) bool { return entry.State == "online" || entry.State == "rejoining" }):
		return nil
	case len(list.Copies) == 0:
		return cliutil.WithExitCode(cliutil.ExitUnavailable, errors.New("the file is lost: no holder has a copy; store it again with 'holdfast put'"))
	}
	return cliutil.WithExitCode(cliutil.ExitUnavailable, fmt.Errorf("the file is unreachable: none of its %d holders answers", len(list.Copies)))
}
