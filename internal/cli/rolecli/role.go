// Package rolecli has the flags that the commands of all long-running roles share.
package rolecli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"strconv"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/selwyn-commons/holdfast/internal/base/fsutil"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
)

const debugHeaderTimeout = 10 * time.Second

// Flags are the flags of every long-running role.
type Flags struct {
	DataDirectory string
	LogLevel      slog.Level
	debugAddress  string
}

// AddFlags adds them, and --config, to command.
func (f *Flags) AddFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.Var((*cliutil.Path)(&f.DataDirectory), "data-directory", "directory for this node's data")
	flags.StringVar(&f.debugAddress, "debug-address", "", "host:port that serves /debug/pprof/ without authentication (default: off)")
	flags.TextVar(&f.LogLevel, "log-level", slog.LevelInfo, "lowest `level` to log: debug, info, warn or error")
	addConfigFlag(command)
}

// RunRole calls run with the debug server started. Stopping through the command's context is a success.
func (f *Flags) RunRole(command *cobra.Command, run func(context.Context, *slog.Logger) error) error {
	ctx, logger := command.Context(), cliutil.NewLogger(command, f.LogLevel)
	if f.debugAddress != "" {
		stop, err := startDebugServer(f.debugAddress, logger)
		if err != nil {
			return err
		}
		defer stop()
	}
	err := run(ctx, logger)
	switch {
	case ctx.Err() != nil && errors.Is(err, context.Canceled):
		return nil
	case errors.Is(err, fsutil.ErrLocked):
		return cliutil.WithExitCode(cliutil.ExitConflict, err)
	}
	return err
}

func startDebugServer(address string, logger *slog.Logger) (stop func(), err error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("--debug-address: %w", err)
	}
	mux := http.NewServeMux()
	mux.HandleFunc("/debug/pprof/", pprof.Index)
	mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("/debug/pprof/symbol", pprof.Symbol)
	mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	server := &http.Server{Handler: mux, ReadHeaderTimeout: debugHeaderTimeout}
	var serving sync.WaitGroup
	serving.Go(func() {
		if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			logger.Warn("debug server stopped", "error", err)
		}
	})
	logger.Info("debug server listening", "address", listener.Addr().String())
	return func() { _ = server.Close(); serving.Wait() }, nil
}

// CheckDialAddresses returns a usage error unless each address names one host and one port.
func CheckDialAddresses(flagName string, addresses ...string) error {
	for _, address := range addresses {
		host, portText, splitErr := net.SplitHostPort(address)
		port, portErr := strconv.ParseUint(portText, 10, 16)
		if splitErr != nil || portErr != nil || port == 0 || host == "" || net.ParseIP(host).IsUnspecified() {
			return cliutil.UsageErrorf("%s has %q; expected a host:port that other nodes can dial", flagName, address)
		}
	}
	return nil
}
