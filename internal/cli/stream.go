package cli

import (
	"context"
	"io"
	"os"
)

// runUntilCancelled returns the result of operation, or ctx's error as soon as it has one. Opening, reading or writing
// a pipe or terminal cannot be cancelled, so operation is left to end with the process.
func runUntilCancelled[Result any](ctx context.Context, operation func() (Result, error)) (Result, error) {
	var result Result
	done := make(chan error, 1)
	go func() {
		var err error
		result, err = operation()
		done <- err
	}()
	select {
	case err := <-done:
		return result, err
	case <-ctx.Done():
		return *new(Result), ctx.Err()
	}
}

func openStream(ctx context.Context, path string, flag int) (*os.File, error) {
	return runUntilCancelled(ctx, func() (*os.File, error) { return os.OpenFile(path, flag, 0) })
}

func copyStream(ctx context.Context, destination io.Writer, source io.Reader) error {
	_, err := runUntilCancelled(ctx, func() (int64, error) { return io.Copy(destination, source) })
	return err
}

// withSpoolFile removes the file's name at once, so that no signal can leave it behind. Windows refuses that.
func withSpoolFile(use func(*os.File) error) error {
	spool, err := os.CreateTemp("", "holdfast-*")
	if err != nil {
		return err
	}
	if os.Remove(spool.Name()) != nil {
		defer os.Remove(spool.Name())
	}
	defer spool.Close()
	return use(spool)
}
