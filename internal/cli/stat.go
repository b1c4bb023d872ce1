package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/cliutil"
)

func newStatCommand() *cobra.Command {
	return newClientCommand(&cobra.Command{
		Use: "stat {SHA256 | BUCKET/KEY}", Short: "Show a file's size, hash and copies", Args: cobra.ExactArgs(1),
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
		copies, err := archive.ListCopies(ctx, object.SHA256)
		if err != nil {
			return err
		}
		text := fmt.Sprintf("Size:    %d (%s)\nSHA-256: %s\n%s", object.Size, cliutil.FormatBytes(object.Size), object.SHA256, formatCopies(copies))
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
	}, completeName)
}
