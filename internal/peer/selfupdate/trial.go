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
	// A trial ends once the program has been down for maxDownTime, or has not passed after maxStartTime of further attempts.
	maxDownTime      = time.Minute
	maxStartTime     = 10 * time.Minute
	trialStopTimeout = 30 * time.Second
)

// ErrTrialEnded means that the program exited successfully before the end of its trial.
var ErrTrialEnded = errors.New("the new program stopped during its trial")

// Health is the state of a program on trial.
type Health int

// The values of Health.
const (
	HealthDown Health = iota
	// HealthLoading is that of a program which answers, but is still reading its disk.
	HealthLoading
	HealthServing
)

// RunTrial runs the staged program until it has been serving for duration, and then stops it. The error wraps
// ErrBadProgram if the program fails, also as it stops.
func (p *Program) RunTrial(ctx context.Context, arguments []string, duration time.Duration, getHealth func() Health) error {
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
	err = waitUntilServing(exited, duration, getHealth)
	isInterrupted := ctx.Err() != nil
	stop()
	if <-exited; !command.ProcessState.Success() && !isInterrupted {
		return fmt.Errorf("%w: it ended with %v", ErrBadProgram, command.ProcessState)
	}
	return err
}

func waitUntilServing(exited <-chan struct{}, duration time.Duration, getHealth func() Health) error {
	ticker := time.NewTicker(trialCheckInterval)
	defer ticker.Stop()
	startTime := time.Now()
	for upTime, servingSince := startTime, startTime; time.Since(upTime) < maxDownTime && time.Since(startTime) < maxStartTime+duration; {
		select {
		case <-exited:
			return ErrTrialEnded
		case <-ticker.C:
		}
		health := getHealth()
		if health != HealthDown {
			upTime = time.Now()
		}
		if health != HealthServing {
			servingSince = time.Now()
		} else if time.Since(servingSince) >= duration {
			return nil
		}
	}
	return fmt.Errorf("the new program did not serve a gateway within %v", time.Since(startTime).Round(time.Second))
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
