package cliutil

import (
	"encoding/json"
	"io"
	"log/slog"
	"slices"
	"strings"

	"github.com/spf13/cobra"
)

const (
	jsonFlag          = "json"
	printedAnnotation = "printed-json"
)

// AddJSONFlag adds --json to command and its subcommands.
func AddJSONFlag(command *cobra.Command) {
	command.PersistentFlags().Bool(jsonFlag, false, "print one JSON object as the last line of standard output")
}

// IsJSON reports whether the command runs with --json.
func IsJSON(command *cobra.Command) bool {
	isSet, err := command.Flags().GetBool(jsonFlag)
	return err == nil && isSet
}

// hasJSONArgument finds --json even when flag parsing failed before reaching it.
func hasJSONArgument(arguments []string) bool { return slices.Contains(arguments, "--"+jsonFlag) }

// PrintJSON prints result as one line of standard output.
func PrintJSON(command *cobra.Command, result any) error {
	markPrinted(command)
	return printJSONLine(command, result)
}

func markPrinted(command *cobra.Command) {
	if command.Annotations == nil {
		command.Annotations = map[string]string{}
	}
	command.Annotations[printedAnnotation] = "true"
}

// PrintItem is PrintResult for one of the lines that precede a command's result or error.
func PrintItem(command *cobra.Command, item any, text string) error {
	if IsJSON(command) {
		return printJSONLine(command, item)
	}
	return PrintResult(command, nil, text)
}

func printJSONLine(command *cobra.Command, result any) error {
	encoded, err := encodeJSON(result)
	if err == nil {
		_, err = io.WriteString(command.OutOrStdout(), encoded+"\n")
	}
	return err
}

func encodeJSON(value any) (string, error) {
	var encoded strings.Builder
	encoder := json.NewEncoder(&encoded)
	encoder.SetEscapeHTML(false)
	err := encoder.Encode(value)
	return escapeJSON(strings.TrimSuffix(encoded.String(), "\n")), err
}

// PrintResult prints result under --json, and text otherwise.
func PrintResult(command *cobra.Command, result any, text string) error {
	if IsJSON(command) {
		return PrintJSON(command, result)
	}
	_, err := io.WriteString(command.OutOrStdout(), text)
	return err
}

// NewLogger returns a logger that writes text records of at least level to the command's standard error.
func NewLogger(command *cobra.Command, level slog.Level) *slog.Logger {
	return slog.New(slog.NewTextHandler(command.ErrOrStderr(), &slog.HandlerOptions{Level: level}))
}
