package selfupdate

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"time"
)

const (
	trialCheckInterval = 500 * time.Millisecond
	// trialStartTimeout allows a slow disk's indexes to be read.
	trialStartTimeout = 10 * time.Minute
	trialStopTimeout  = 30 * time.Second
)

// ErrTrialEnded means that the program exited successfully before the end of its trial.
var ErrTrialEnded = errors.New("the new program stopped during its trial")

// RunTrial runs the staged program until isWorking has been true for duration, and then stops it. The error wraps
// ErrBadProgram if the program fails, also as it stops.
func (p *Program) RunTrial(ctx context.Context, arguments []string, duration time.Duration, isWorking func() bool) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	command := exec.CommandContext(ctx, p.path, arguments...)
	input, err := command.StdinPipe()
	if err != nil {
		return err
	}
	command.Stderr, command.Cancel, command.WaitDelay = os.Stderr, input.Close, trialStopTimeout
	if err := command.Start(); err != nil {
		return err
	}
	exited := make(chan struct{})
	go func() {
		_ = command.Wait() // ProcessState has the result.
		close(exited)
	}()
	err = waitUntilWorking(exited, duration, isWorking)
	isInterrupted := ctx.Err() != nil
	stop()
	if <-exited; !command.ProcessState.Success() && !isInterrupted {
		return fmt.Errorf("%w: it ended with %v", ErrBadProgram, command.ProcessState)
	}
	return err
}

func waitUntilWorking(exited <-chan struct{}, duration time.Duration, isWorking func() bool) error {
	ticker := time.NewTicker(trialCheckInterval)
	defer ticker.Stop()
	for startTime, lastFailureTime := time.Now(), time.Now(); time.Since(startTime) < trialStartTimeout+duration; {
		select {
		case <-exited:
			return ErrTrialEnded
		case <-ticker.C:
		}
		if !isWorking() {
			lastFailureTime = time.Now()
		} else if time.Since(lastFailureTime) >= duration {
			return nil
		}
	}
	return fmt.Errorf("the new program did not serve a gateway within %v", trialStartTimeout)
}

// FollowTrial returns a context for the program that is on trial. It ends with the standard input, which the old program
// closes to end the trial, and the operating system if that program dies.
func FollowTrial(ctx context.Context) context.Context {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		_, _ = io.Copy(io.Discard, os.Stdin)
		cancel()
	}()
	return ctx
}
