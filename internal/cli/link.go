package cli

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/gateway/api/httpheader"
)

func newLinkCommand() *cobra.Command {
	options := client.LinkOptions{Lifetime: client.DefaultLinkLifetime}
	var isForPlayer, hasDownloadPage bool
	command := newClientCommand(&cobra.Command{
		Use:   "link BUCKET/KEY",
		Short: "Print a presigned URL for a browser",
		Long:  "Print a presigned URL. Anyone who has it can read the object until the link expires, the object is replaced or deleted,\nor your credential is revoked.",
		Args:  cobra.ExactArgs(1),
	}, func(ctx context.Context, command *cobra.Command, archive *client.Client, arguments []string) error {
		if options.Lifetime < time.Second || options.Lifetime > client.MaxLinkLifetime {
			return cliutil.UsageErrorf("--lifetime is %v; expected 1s to %v", options.Lifetime, client.MaxLinkLifetime)
		}
		name, err := parseKey(arguments[0])
		if err != nil {
			return err
		}
		link, err := archive.CreateLink(ctx, name, options)
		if err != nil {
			return err
		}
		if isForPlayer {
			link.URL += "&" + httpheader.PlayerParameter + "=true"
		}
		if hasDownloadPage {
			link.URL += "&" + httpheader.DownloadPageParameter + "=true"
		}
		return cliutil.PrintResult(command, link, link.URL+"\n")
	}, completeName)
	command.Flags().Var((*cliutil.Duration)(&options.Lifetime), "lifetime", "time until the link expires, at most 7d")
	command.Flags().StringVar(&options.Endpoint, "s3-endpoint", "", "public URL of the S3 endpoint (default: the gateway's host and S3 port)")
	command.Flags().BoolVar(&isForPlayer, "player", false, "make a link for a media player, which starts and seeks quickly")
	command.Flags().BoolVar(&hasDownloadPage, "download-page", false, "make a link that shows a browser the progress of a large file, and then downloads it")
	return command
}
