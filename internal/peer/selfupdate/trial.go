package selfupdate

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
)

const (
	// A program's health is checked checkCount times in a run, within these bounds.
	checkCount       = 120
	minCheckInterval = 200 * time.Millisecond
	maxCheckInterval = 10 * time.Second
	// maxCheckGap bounds the time that one check accounts for, because the computer may have been suspended.
	maxCheckGap = 30 * time.Second
	// A run ends once the program has been down for maxDownTime, less 1/recoveryDivisor of its service in between.
	maxDownTime     = 3 * time.Minute
	recoveryDivisor = 4
	maxLoadTime     = 10 * time.Minute
	// progressInterval is the most service that a crash of the computer takes from a trial.
	progressInterval = time.Hour
	// The final run shows that the program starts on what it has written itself. It takes 1/finalRunDivisor of the trial, up to maxFinalRunTime.
	finalRunDivisor  = 4
	maxFinalRunTime  = time.Minute
	trialStopTimeout = 30 * time.Second
	// shutdownDelay is the time by which a shutdown may reach the program on trial before this one.
	shutdownDelay = time.Second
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
	// HealthPaused is that of a program which answers, and is offline because of its settings.
	HealthPaused
	HealthServing
)

// Trial describes how a staged program proves itself.
type Trial struct {
	Arguments []string
	// Duration is the service that the program must give, of which earlier processes have seen ServedTime.
	Duration, ServedTime time.Duration
	GetHealth            func() Health
	// SaveProgress receives ServedTime after each progressInterval.
	SaveProgress func(time.Duration)
}

// RunTrial runs the staged program until it has served for the trial's duration, restarts it for a short final run, and
// stops it. It updates trial.ServedTime. The error wraps ErrBadProgram if the program fails, also as it stops.
func (p *Program) RunTrial(ctx context.Context, trial *Trial) error {
	if trial.ServedTime < trial.Duration {
		if err := p.runProgram(ctx, trial); err != nil {
			return err
		}
	}
	return p.runProgram(ctx, &Trial{Arguments: trial.Arguments, Duration: min(trial.Duration/finalRunDivisor, maxFinalRunTime), GetHealth: trial.GetHealth})
}

// runProgram runs one process of the staged program. Once ctx has ended, it returns the cause.
func (p *Program) runProgram(ctx context.Context, trial *Trial) error {
	programCtx, stop := context.WithCancel(ctx)
	defer stop()
	command := exec.CommandContext(programCtx, p.path, trial.Arguments...)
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
	if err = trial.waitForService(exited); errors.Is(err, ErrTrialEnded) {
		syncutil.Sleep(ctx, shutdownDelay)
	}
	stop()
	if <-exited; ctx.Err() != nil {
		return context.Cause(ctx)
	} else if !command.ProcessState.Success() {
		return fmt.Errorf("%w: it ended with %v", ErrBadProgram, command.ProcessState)
	}
	return err
}

func (t *Trial) waitForService(exited <-chan struct{}) error {
	ticker := time.NewTicker(min(max(t.Duration/checkCount, minCheckInterval), maxCheckInterval))
	defer ticker.Stop()
	var downTime, loadTime time.Duration
	for checkTime, savedTime := time.Now(), t.ServedTime; t.ServedTime < t.Duration; {
		select {
		case <-exited:
			return ErrTrialEnded
		case <-ticker.C:
		}
		health, elapsed := t.GetHealth(), min(time.Since(checkTime), maxCheckGap)
		switch checkTime = time.Now(); health {
		case HealthDown:
			downTime += elapsed
		case HealthLoading:
			loadTime += elapsed
		case HealthServing:
			t.ServedTime, downTime = t.ServedTime+elapsed, max(0, downTime-elapsed/recoveryDivisor)
		case HealthPaused:
		}
		if downTime >= maxDownTime {
			return fmt.Errorf("the new program did not serve a gateway for %v", maxDownTime)
		} else if loadTime >= maxLoadTime {
			return fmt.Errorf("the new program did not read its disk within %v", maxLoadTime)
		} else if t.ServedTime-savedTime >= progressInterval {
			savedTime = t.ServedTime
			t.SaveProgress(savedTime)
		}
	}
	return nil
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
