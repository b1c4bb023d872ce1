package labcli

import (
	"cmp"
	"errors"
	"os"
	"os/exec"
	"strings"

	"github.com/spf13/cobra"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/lab/homelink"
	"github.com/selwyn-commons/holdfast/internal/lab/reference"
)

func newDemoCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "demo",
		Short: "Read full-size photos from 60 homes through an evening of churn, in about two minutes",
		Long: `Runs a small version of the reference workload in a temporary directory. It needs 2 GB of disk, and no root.
Where this user cannot emulate links below TCP, each peer limits its own rate and delays what it sends.`,
		Args: cobra.NoArgs,
	}
	options, flags := reference.NewDemoOptions(), command.Flags()
	flags.IntVar(&options.MemberCount, "members", options.MemberCount, "number of peers, online or not, which sets the request rates")
	flags.Uint64Var(&options.Seed, "seed", options.Seed, "seed of the trace, links, files and requests")
	flags.StringVar(&options.Executable, "executable", "", "the holdfast program (default: beside this program, or on PATH)")
	flags.StringArrayVar(&options.Directories, "directory", nil, "existing directory for the temporary data (default: the system's)")
	checksEmulation := flags.Bool("check-emulation", false, "only check that links can be emulated")

	command.RunE = func(command *cobra.Command, _ []string) error {
		if err := options.Validate(); err != nil {
			return cliutil.WithExitCode(cliutil.ExitUsage, err)
		}
		if *checksEmulation {
			if err := homelink.Isolate(); err != nil {
				return err
			}
			return reference.CheckEmulation()
		}
		if !homelink.IsIsolated() {
			if err := checkEmulationInChild(); err != nil {
				command.PrintErrf("Peers will limit their own links, because this user cannot emulate them (%v).\n", err)
				options.UsesLoopback = true
			}
		}
		return runReference(command, options, "")
	}
	return command
}

// checkEmulationInChild uses another process, because none can leave a namespace that turns out to be unusable.
func checkEmulationInChild() error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	output, err := exec.Command(executable, "demo", "--check-emulation").CombinedOutput()
	if err != nil {
		_, reason, _ := strings.Cut(strings.TrimSpace(string(output)), ": ")
		return errors.New(cmp.Or(reason, err.Error()))
	}
	return nil
}
