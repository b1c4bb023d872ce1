package peercli

import (
	"log/slog"
	"slices"

	"github.com/pkg/browser"
	"github.com/spf13/cobra"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/peer/desktop"
)

// DefaultToPage makes 'holdfast' and 'holdfast peer' open the local page on a desktop. It returns other arguments unchanged.
func DefaultToPage(arguments []string) []string {
	cobra.MousetrapHelpText = "" // Cobra would refuse a start by a double click on Windows.
	if (len(arguments) == 0 || slices.Equal(arguments, []string{"peer"})) && desktop.IsAvailable() {
		return []string{"peer", "page"}
	}
	return arguments
}

func newPeerPageCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "page",
		Short: "Run the peer in the background, and open its page in the browser",
		Long:  "Run the peer in the background, unless it is running, and open its page. On a desktop, 'holdfast' alone does the same.",
		Args:  cobra.NoArgs,
	}
	skipsBrowser := command.Flags().Bool("no-browser", false, "only start the peer, as at login")
	command.RunE = func(command *cobra.Command, _ []string) error {
		profile, err := desktop.FindProfile()
		if err == nil {
			err = profile.Launch(command.Context())
		}
		if err != nil {
			return err
		}
		path := profile.GetLinkPath()
		if err := cliutil.PrintResult(command, map[string]string{"page_file": path},
			"Holdfast runs in the background. Its page opens from "+path+"\n'holdfast --help' lists the commands.\n"); err != nil || *skipsBrowser {
			return err
		}
		browser.Stdout = command.ErrOrStderr()
		if err := browser.OpenFile(path); err != nil {
			command.PrintErrf("open that file in a browser, because none was started: %v\n", err)
		}
		return nil
	}
	command.AddCommand(&cobra.Command{
		Use: "serve", Short: "Run the peer and its page in the foreground", Hidden: true, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			profile, err := desktop.FindProfile()
			if err != nil {
				return err
			}
			return profile.Serve(command.Context(), cliutil.NewLogger(command, slog.LevelWarn))
		},
	})
	return command
}
