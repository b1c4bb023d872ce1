package peercli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"time"

	"github.com/kardianos/service"
	"github.com/spf13/cobra"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/peer"
)

const (
	enrollTimeout   = time.Minute
	systemdPlatform = "linux-systemd"
	// systemdUnit replaces the library's unit, which a user's manager never starts and which restarts a peer that has
	// left. Its Arguments are the quoted command line.
	systemdUnit = `[Unit]
Description={{Description}}

[Service]
ExecStart={{range Arguments}}{{.}} {{end}}
Restart=on-failure
RestartSec=30
Nice=10
UMask=0077
NoNewPrivileges=yes

[Install]
WantedBy=default.target
`
)

// foregroundFlags are the flags of a peer that are not stored in its data directory, so a service would not get them.
var foregroundFlags = []string{"gateway-links", "debug-address", "send-delay", "computer-name"}

type serviceFlags struct {
	name     string
	isSystem bool
}

func newPeerServiceCommand(programName string) *cobra.Command {
	f := &serviceFlags{}
	command := &cobra.Command{Use: "service", Short: "Run the peer in the background, under systemd, launchd or the Windows service manager"}
	command.PersistentFlags().StringVar(&f.name, "service-name", "holdfast-peer", "name of the service")
	command.PersistentFlags().BoolVar(&f.isSystem, "system", runtime.GOOS == "windows", "use a system service, which needs an administrator, not one of this user's")
	command.AddCommand(f.newInstallCommand(), f.newRunCommand(programName),
		f.newActionCommand("start", "Start the service", service.Service.Start),
		f.newActionCommand("stop", "Stop the service until the next start or login", service.Service.Stop),
		f.newActionCommand("uninstall", "Stop and remove the service, keeping the peer's data", func(installed service.Service) error {
			_ = installed.Stop() // It may be stopped already.
			return installed.Uninstall()
		}))
	return command
}

// newService describes the service. Its command line has only the directory, because other users can read it.
func (f *serviceFlags) newService(program service.Interface, directory string) (service.Service, error) {
	if f.name == "" || strings.ContainsAny(f.name, `/\ `) || f.name[0] == '-' {
		return nil, cliutil.UsageErrorf("--service-name is %q; expected a name such as holdfast-peer", f.name)
	}
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	config := &service.Config{
		Name: f.name, DisplayName: "Holdfast peer (" + f.name + ")", Description: "Holdfast peer",
		Arguments: []string{"peer", "--data-directory", directory},
		Option: service.KeyValue{
			"UserService": !f.isSystem, "SystemdScript": systemdUnit, "RunAtLoad": true, "OnFailure": "restart", "OnFailureDelayDuration": "30s",
			"LaunchdConfig": formatLaunchdTemplate(directory),
		},
	}
	switch {
	case runtime.GOOS == "windows":
		config.Arguments = []string{"peer", "service", "run", "--service-name", f.name, "--data-directory", directory}
	case service.Platform() == systemdPlatform:
		// systemd reads C escapes inside quotes. It expands % everywhere, and $ in the arguments.
		config.Arguments = []string{strconv.Quote(executable), "peer", "--data-directory", strings.ReplaceAll(strconv.Quote(directory), "$", "$$")}
		for index, argument := range config.Arguments {
			config.Arguments[index] = strings.ReplaceAll(argument, "%", "%%")
		}
	}
	return service.New(program, config)
}

func (f *serviceFlags) newActionCommand(action, summary string, apply func(service.Service) error) *cobra.Command {
	return &cobra.Command{Use: action, Short: summary, Args: cobra.NoArgs, RunE: func(command *cobra.Command, _ []string) error {
		installed, err := f.newService(nil, "")
		if err != nil {
			return err
		}
		if err := apply(installed); err != nil {
			return fmt.Errorf("%s service %s (is it installed, with the same --system?): %w", action, f.name, err)
		}
		return cliutil.PrintResult(command, map[string]string{"service": f.name, "action": action}, "")
	}}
}

func (f *serviceFlags) newInstallCommand() *cobra.Command {
	settings := &peerFlags{}
	command := &cobra.Command{
		Use:     "install",
		Short:   "Join the archive if necessary, then install and start the service",
		Example: "  holdfast peer service install --data-directory ~/holdfast --invitation-file invitation.txt --quota 200GB",
		Args:    cobra.NoArgs,
		RunE:    func(command *cobra.Command, _ []string) error { return f.installService(command, settings) },
	}
	settings.addFlags(command)
	for _, name := range foregroundFlags {
		cobra.CheckErr(command.Flags().MarkHidden(name))
	}
	return command
}

func (f *serviceFlags) installService(command *cobra.Command, settings *peerFlags) error {
	for _, name := range foregroundFlags {
		if command.Flags().Changed(name) {
			return cliutil.UsageErrorf("--%s is not stored, so the service would ignore it; omit it, or run 'holdfast peer' with it", name)
		}
	}
	config, err := settings.getConfig(command)
	if err != nil {
		return err
	}
	if config.DataDirectory, err = filepath.Abs(config.DataDirectory); err != nil {
		return err
	}
	installed, err := f.newService(nil, config.DataDirectory)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(command.Context(), enrollTimeout)
	defer cancel()
	config.EnrollOnly, config.Logger = true, cliutil.NewLogger(command, settings.LogLevel)
	if err := peer.Run(ctx, config); err != nil {
		return fmt.Errorf("prepare the peer: %w", settings.explainEmptyInvitation(err))
	}
	if err := installed.Install(); err != nil {
		return fmt.Errorf("the peer has joined, but service %s was not installed: %w", f.name, err)
	}
	if err := installed.Start(); err != nil {
		return fmt.Errorf("service %s is installed but did not start: %w", f.name, err)
	}
	text := fmt.Sprintf("Service %s is installed and started.\n", f.name)
	if !f.isSystem && service.Platform() == systemdPlatform {
		text += "It runs while you are logged in. 'loginctl enable-linger' makes it run from boot.\n"
	}
	return cliutil.PrintResult(command, map[string]string{"service": f.name, "action": "install"}, text)
}

// peerProgram runs a peer for a service manager that needs its protocol answered, as Windows's does.
type peerProgram struct {
	config peer.Config
	cancel context.CancelFunc
	done   chan struct{}
}

func (p *peerProgram) Start(running service.Service) error {
	ctx, cancel := context.WithCancel(context.Background())
	p.cancel, p.done = cancel, make(chan struct{})
	go func() {
		err := peer.Run(ctx, p.config)
		close(p.done)
		switch {
		case ctx.Err() != nil:
		case err == nil || errors.Is(err, peer.ErrNotEnrolled):
			_ = running.Stop() // The peer has left, and an orderly stop is not restarted.
		default: // The service manager starts the program again, which also completes an update.
			if logger, loggerErr := running.Logger(nil); loggerErr == nil {
				_ = logger.Error(err)
			}
			os.Exit(int(cliutil.ExitFailure))
		}
	}()
	return nil
}

func (p *peerProgram) Stop(service.Service) error {
	p.cancel()
	<-p.done
	return nil
}

func (f *serviceFlags) newRunCommand(programName string) *cobra.Command {
	command := &cobra.Command{Use: "run", Short: "Run the peer for the Windows service manager", Hidden: true}
	return addPeerDirectory(command, func(directory string) error {
		program := &peerProgram{config: peer.Config{DataDirectory: directory, Logger: cliutil.NewLogger(command, slog.LevelInfo), Updates: peer.NewUpdates(programName)}}
		running, err := f.newService(program, directory)
		if err != nil {
			return err
		}
		return running.Run()
	})
}
