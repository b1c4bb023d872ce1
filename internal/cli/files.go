package cli

import (
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/cliutil"
)

// standardStreamPath stands for standard input or standard output.
const standardStreamPath = "-"

func newPutCommand() *cobra.Command {
	return newClientCommand(&cobra.Command{
		Use:   "put FILE",
		Short: "Store a file, or standard input for '-', and print its SHA-256",
		Args:  cobra.ExactArgs(1),
	}, func(ctx context.Context, command *cobra.Command, cluster *client.Client, arguments []string) error {
		result, err := putPath(ctx, cluster, arguments[0], command.InOrStdin())
		if err != nil {
			return err
		}
		return cliutil.PrintResult(command, result, result.SHA256+"\n")
	})
}

func putPath(ctx context.Context, cluster *client.Client, path string, input io.Reader) (result client.PutResult, err error) {
	if path != standardStreamPath {
		file, err := os.Open(path)
		if err != nil {
			return result, err
		}
		defer file.Close()
		info, err := file.Stat()
		switch {
		case err != nil:
			return result, err
		case info.IsDir():
			return result, cliutil.UsageErrorf("%s is a directory; expected a file", path)
		case info.Mode().IsRegular() && info.Size() > 0:
			return cluster.Put(ctx, file, info.Size())
		}
		input = file
	}
	// A retry rereads the content, which a pipe does not allow.
	err = withSpoolFile(func(spool *os.File) error {
		size, err := io.Copy(spool, input)
		if err == nil {
			result, err = cluster.Put(ctx, spool, size)
		}
		return err
	})
	return result, err
}

func withSpoolFile(use func(*os.File) error) error {
	spool, err := os.CreateTemp("", "holdfast-*")
	if err != nil {
		return err
	}
	defer os.Remove(spool.Name())
	defer spool.Close()
	return use(spool)
}

func newGetCommand() *cobra.Command {
	var outputPath string
	command := newClientCommand(&cobra.Command{
		Use:   "get SHA256 [OUTPUT]",
		Short: "Fetch a file and verify its hash",
		Long:  "Fetch a file into OUTPUT, or to standard output. Nothing is output until the whole file has been verified.",
		Args:  cobra.RangeArgs(1, 2),
	}, func(ctx context.Context, command *cobra.Command, cluster *client.Client, arguments []string) error {
		if len(arguments) == 2 {
			if command.Flags().Changed("output") {
				return cliutil.UsageErrorf("both OUTPUT and --output are given; expected one")
			}
			outputPath = arguments[1]
		}
		hash := strings.ToLower(arguments[0])
		if outputPath == standardStreamPath {
			if cliutil.IsJSON(command) {
				return cliutil.UsageErrorf("--json needs an output file, because both would use standard output")
			}
			_, err := getToStream(ctx, cluster, hash, command.OutOrStdout())
			return err
		}
		size, err := getToPath(ctx, cluster, hash, outputPath)
		if err != nil {
			return err
		}
		return cliutil.PrintResult(command, map[string]any{"sha256": hash, "size": size, "path": outputPath}, "")
	})
	command.Flags().StringVarP(&outputPath, "output", "o", standardStreamPath, "file to write")
	return command
}

func getToStream(ctx context.Context, cluster *client.Client, hash string, output io.Writer) (size int64, err error) {
	err = withSpoolFile(func(spool *os.File) error {
		if size, err = cluster.Get(ctx, hash, spool); err != nil {
			return err
		}
		_, err := io.Copy(output, io.NewSectionReader(spool, 0, size))
		return err
	})
	return size, err
}

// getToPath replaces a regular file atomically. A device or a pipe is written to instead, since a rename would remove it.
func getToPath(ctx context.Context, cluster *client.Client, hash, path string) (int64, error) {
	info, statErr := os.Stat(path)
	if statErr == nil && !info.Mode().IsRegular() {
		output, err := os.OpenFile(path, os.O_WRONLY, 0)
		if err != nil {
			return 0, err
		}
		defer output.Close()
		return getToStream(ctx, cluster, hash, output)
	}
	if target, err := filepath.EvalSymlinks(path); err == nil {
		path = target
	}
	mode := os.FileMode(0o666)
	if statErr == nil {
		mode = info.Mode().Perm()
	}
	partialPath := filepath.Join(filepath.Dir(path), ".holdfast-"+rand.Text()+".partial")
	partial, err := os.OpenFile(partialPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if err != nil {
		return 0, fmt.Errorf("write %s: %w", path, err)
	}
	defer os.Remove(partialPath)
	defer partial.Close()
	size, err := cluster.Get(ctx, hash, partial)
	if err != nil {
		return 0, err
	}
	if err := partial.Sync(); err != nil {
		return 0, err
	}
	if err := partial.Close(); err != nil {
		return 0, err
	}
	return size, os.Rename(partialPath, path)
}

func newRemoveCommand() *cobra.Command {
	return newClientCommand(&cobra.Command{
		Use:   "rm SHA256",
		Short: "Delete a file; an unknown file is not an error",
		Args:  cobra.ExactArgs(1),
	}, func(ctx context.Context, command *cobra.Command, cluster *client.Client, arguments []string) error {
		if err := cluster.Delete(ctx, arguments[0]); err != nil {
			return err
		}
		return cliutil.PrintResult(command, map[string]string{"sha256": strings.ToLower(arguments[0])}, "")
	})
}
