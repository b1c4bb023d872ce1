// Package cliutil holds what Holdfast's programs share: exit codes, JSON output, logging and flag types.
package cliutil

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/selwyn-commons/holdfast/client"
)

// ExitCode is a process's exit status. The values are stable.
type ExitCode int

// The exit codes of every command.
const (
	ExitSuccess     ExitCode = 0
	ExitFailure     ExitCode = 1
	ExitUsage       ExitCode = 2
	ExitNotFound    ExitCode = 3
	ExitUnavailable ExitCode = 4
	ExitDenied      ExitCode = 5
	ExitConflict    ExitCode = 6
	ExitCorrupt     ExitCode = 7
	ExitDegraded    ExitCode = 8
	ExitUnreadable  ExitCode = 9
	ExitInterrupted ExitCode = 130
)

var exitCodeNames = map[ExitCode]string{
	ExitSuccess: "success", ExitFailure: "failure", ExitUsage: "usage", ExitNotFound: "not_found",
	ExitUnavailable: "unavailable", ExitDenied: "denied", ExitConflict: "conflict", ExitCorrupt: "corrupt",
	ExitDegraded: "degraded", ExitUnreadable: "unreadable", ExitInterrupted: "interrupted",
}

// String returns the code's name in JSON output.
func (c ExitCode) String() string { return exitCodeNames[c] }

type exitError struct {
	error
	code ExitCode
}

func (e exitError) Unwrap() error { return e.error }

// WithExitCode returns err with the exit code that Execute reports for it. It returns nil for a nil err.
func WithExitCode(code ExitCode, err error) error {
	if err == nil {
		return nil
	}
	return exitError{err, code}
}

// UsageErrorf formats an error in a command's flags or arguments.
func UsageErrorf(format string, args ...any) error {
	return WithExitCode(ExitUsage, fmt.Errorf(format, args...))
}

// GetExitCode returns the exit code for a command's error.
func GetExitCode(err error) ExitCode {
	if coded, ok := errors.AsType[exitError](err); ok {
		return coded.code
	}
	switch {
	case err == nil:
		return ExitSuccess
	case errors.Is(err, client.ErrInvalidHash), errors.Is(err, client.ErrInvalidName):
		return ExitUsage
	case errors.Is(err, client.ErrNotFound):
		return ExitNotFound
	case errors.Is(err, client.ErrUnavailable), errors.Is(err, context.DeadlineExceeded):
		return ExitUnavailable
	case errors.Is(err, client.ErrDenied), errors.Is(err, client.ErrTakenDown), errors.Is(err, client.ErrQuotaExceeded):
		return ExitDenied
	case errors.Is(err, client.ErrReferenced), errors.Is(err, client.ErrConflict):
		return ExitConflict
	case errors.Is(err, client.ErrHashMismatch):
		return ExitCorrupt
	case errors.Is(err, context.Canceled):
		return ExitInterrupted
	}
	return ExitFailure
}

// Main runs root with the process's arguments and exits. The first SIGINT or SIGTERM cancels the command's context;
// a second one ends the process.
func Main(root *cobra.Command) {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)
	os.Exit(int(Execute(ctx, root, os.Args[1:])))
}

// Execute runs root with arguments, reports any error, and returns the exit code. Under --json, a command that fails
// before it prints a result prints {"code", "message"} instead.
func Execute(ctx context.Context, root *cobra.Command, arguments []string) ExitCode {
	root.SilenceErrors, root.SilenceUsage = true, true
	root.SetArgs(append([]string{}, arguments...))
	hasStarted := false
	wrapCommands(root, &hasStarted)
	command, err := root.ExecuteContextC(ctx)
	if err == nil {
		return ExitSuccess
	}
	code := GetExitCode(err)
	if errors.Is(err, context.Canceled) && ctx.Err() != nil {
		err = errors.New(strings.ReplaceAll(err.Error(), context.Canceled.Error(), "interrupted by a signal"))
	}
	if !hasStarted {
		code = ExitUsage
	}
	fmt.Fprintf(root.ErrOrStderr(), "%s: %v\n", command.CommandPath(), err)
	if code == ExitUsage {
		fmt.Fprintf(root.ErrOrStderr(), "Run '%s --help' for usage.\n", command.CommandPath())
	}
	if (IsJSON(command) || hasJSONArgument(arguments)) && command.Annotations[printedAnnotation] == "" {
		result := client.Error{Code: code.String(), Message: err.Error()}
		if errors.Is(err, client.ErrCursorExpired) {
			result.Code = "cursor_expired"
		}
		_ = PrintJSON(command, result)
	}
	return code
}

// wrapCommands sets hasStarted when a command's own code starts, since cobra reports only usage errors before that.
// It also makes an unknown subcommand an error at every level.
func wrapCommands(command *cobra.Command, hasStarted *bool) {
	if run := command.RunE; run != nil {
		command.RunE = func(command *cobra.Command, arguments []string) error {
			*hasStarted = true
			return run(command, arguments)
		}
		if command.Args != nil && !command.HasSubCommands() {
			command.Args = explainArgumentCount(command.Args)
		}
	} else if command.Run == nil && command.HasParent() {
		command.Args = cobra.NoArgs
		command.RunE = func(command *cobra.Command, _ []string) error { return command.Help() }
	}
	for _, child := range command.Commands() {
		wrapCommands(child, hasStarted)
	}
}

// explainArgumentCount replaces the error of validateCount with one that names the expected arguments.
func explainArgumentCount(validateCount cobra.PositionalArgs) cobra.PositionalArgs {
	return func(command *cobra.Command, arguments []string) error {
		err := validateCount(command, arguments)
		switch _, parameters, hasParameters := strings.Cut(command.Use, " "); {
		case err != nil && hasParameters:
			return fmt.Errorf("argument count is %d; expected %s", len(arguments), parameters)
		case err != nil && len(arguments) > 0:
			return fmt.Errorf("argument %q is unexpected; the command takes only flags", arguments[0])
		}
		return err
	}
}
