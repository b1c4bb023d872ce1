package cliutil

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"

	"github.com/selwyn-commons/holdfast/client"
)

func TestByteSize(t *testing.T) {
	for text, expected := range map[string]ByteSize{"0": 0, "1048577": 1048577, "500MB": 500e6, "1.5GiB": 3 << 29, "50 gb": 50e9} {
		var size, reparsed ByteSize
		if err := errors.Join(size.Set(text), reparsed.Set(size.String())); err != nil || size != expected || reparsed != size {
			t.Errorf("size %q is %d, reparsed as %d, %v; expected %d", text, size, reparsed, err, expected)
		}
	}
	for _, text := range []string{"", "-1", "GB", "1,5GB", "10 parsecs", "9EiB"} {
		if new(ByteSize).Set(text) == nil {
			t.Errorf("size %q was accepted", text)
		}
	}
}

func TestByteRate(t *testing.T) {
	for text, expected := range map[string]ByteRate{"0": 0, "1000": 1000, "2.5MB/s": 2.5e6, "20Mbit/s": 2.5e6, "20Mbps": 2.5e6, "8Mb/s": 1e6} {
		var rate ByteRate
		if err := rate.Set(text); err != nil || rate != expected {
			t.Errorf("rate %q is %d, %v; expected %d", text, rate, err, expected)
		}
	}
	// Rounding down to 0 would mean unlimited.
	if new(ByteRate).Set("1bit/s") == nil {
		t.Error("rate 1bit/s was accepted")
	}
}

func TestDuration(t *testing.T) {
	for text, expected := range map[string]time.Duration{"0": 0, "1.5h": 90 * time.Minute, "1d12h": 36 * time.Hour, "2w": 336 * time.Hour} {
		var duration Duration
		if err := duration.Set(text); err != nil || duration != Duration(expected) {
			t.Errorf("duration %q is %v, %v; expected %v", text, duration, err, expected)
		}
	}
	for _, text := range []string{"", "7", "7 days", "999y"} {
		if new(Duration).Set(text) == nil {
			t.Errorf("duration %q was accepted", text)
		}
	}
}

func TestExecute(t *testing.T) {
	for _, test := range []struct {
		arguments    string
		code         ExitCode
		outputPrefix string
	}{
		{"group missing", ExitNotFound, ""},
		{"group missing --json", ExitNotFound, `{"code":"not_found","message":"read: file not found"}`},
		{"group report --json", ExitFailure, `{"violations":1}`},
		{"group missing --unknown --json", ExitUsage, `{"code":"usage"`},
		{"group unknown", ExitUsage, ""},
		{"unknown", ExitUsage, ""},
	} {
		root, group := &cobra.Command{Use: "program"}, &cobra.Command{Use: "group"}
		AddJSONFlag(root)
		root.AddCommand(group)
		group.AddCommand(
			&cobra.Command{Use: "missing", RunE: func(*cobra.Command, []string) error { return fmt.Errorf("read: %w", client.ErrNotFound) }},
			&cobra.Command{Use: "report", RunE: func(command *cobra.Command, _ []string) error {
				return errors.Join(PrintJSON(command, map[string]int{"violations": 1}), errors.New("violated"))
			}})
		var output strings.Builder
		root.SetOut(&output)
		root.SetErr(io.Discard)
		code := Execute(t.Context(), root, strings.Fields(test.arguments))
		if code != test.code || !strings.HasPrefix(output.String(), test.outputPrefix) || strings.Count(output.String(), "\n") != min(1, len(test.outputPrefix)) {
			t.Errorf("%+v: exit code is %d and output is %q", test, code, output.String())
		}
	}
}

func TestExecuteReportsInterruption(t *testing.T) {
	root := &cobra.Command{Use: "program", RunE: func(command *cobra.Command, _ []string) error {
		return fmt.Errorf("read: %w", command.Context().Err())
	}}
	var output strings.Builder
	root.SetErr(&output)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if code := Execute(ctx, root, nil); code != ExitInterrupted || output.String() != "program: read: interrupted by a signal\n" {
		t.Errorf("exit code is %d and standard error is %q; expected an interruption", code, output.String())
	}
}
