// Package peer is the daemon on a volunteer's computer. It stores encrypted copies in a pack.Store, and serves them
// over outbound links to two gateways.
//
// No decision depends on the wall clock. Pings and reconnection never wait for the disk.
package peer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/selwyn-commons/holdfast/internal/fsutil"
	"github.com/selwyn-commons/holdfast/internal/identity"
	"github.com/selwyn-commons/holdfast/internal/link"
	"github.com/selwyn-commons/holdfast/internal/pack"
	"github.com/selwyn-commons/holdfast/internal/wire"
)

// Config configures Run.
type Config struct {
	DataDirectory string
	// Invitation is needed only while DataDirectory has no identity.
	Invitation string
	// Spec is what the volunteer declares. A personal invitation overrides its name.
	Spec   *wire.PeerSpec
	Logger *slog.Logger
	// SharedProcess keeps Run from tuning the Go runtime, for a peer that runs inside another program.
	SharedProcess bool
}

// daemon is the state that a peer's links share.
type daemon struct {
	directory string
	logger    *slog.Logger
	store     *pack.Store
	uplink    *link.Uplink
	spec      *wire.PeerSpec
	bootID    uint64
	startTime time.Time

	// enrollment is replaced, never modified, with enrollmentMu held. A signal on saveWakeup has it written to disk.
	enrollment   atomic.Pointer[enrollment]
	enrollmentMu sync.Mutex
	saveWakeup   chan struct{}
	// activityWakeup is signalled by requests that allocate buffers.
	activityWakeup chan struct{}
}

// Run serves until ctx ends, and then returns nil. It returns an error if the data directory is unusable or the
// cluster refuses the peer permanently. Unreachable gateways are retried without limit.
func Run(ctx context.Context, config Config) error {
	if config.DataDirectory == "" {
		return errors.New("data directory is empty; expected a path")
	}
	d := &daemon{
		directory:      config.DataDirectory,
		logger:         cmp.Or(config.Logger, slog.Default()),
		spec:           proto.CloneOf(cmp.Or(config.Spec, &wire.PeerSpec{})),
		bootID:         rand.Uint64(),
		startTime:      time.Now(),
		saveWakeup:     make(chan struct{}, 1),
		activityWakeup: make(chan struct{}, 1),
	}
	if !config.SharedProcess {
		tuneRuntime()
	}
	unlock, err := fsutil.LockDirectory(d.directory)
	if err != nil {
		return err
	}
	defer func() { _ = unlock() }()
	invitation, err := d.loadEnrollment(config.Invitation)
	if err != nil {
		return err
	}
	if d.store, err = pack.Open(d.directory, pack.Options{QuotaBytes: d.spec.QuotaBytes, Logger: d.logger}); err != nil {
		return err
	}
	defer d.store.Close()
	d.uplink = link.NewUplink(d.spec.UplinkBytesPerSecond)

	workerCtx, cancel := context.WithCancel(ctx)
	var workers sync.WaitGroup
	defer workers.Wait()
	defer cancel()
	workers.Go(func() { d.saveEnrollmentChanges(workerCtx) })
	if !config.SharedProcess {
		workers.Go(func() { releaseIdleMemory(workerCtx, d.activityWakeup) })
	}
	if err := d.serve(ctx, config.Invitation, invitation); ctx.Err() == nil {
		return err
	}
	return nil
}

// serve enrols if there is no identity, or if the stored one is refused and invitation is a new one.
func (d *daemon) serve(ctx context.Context, invitationText string, invitation *identity.Invitation) error {
	if stored := d.enrollment.Load(); stored != nil {
		err := d.maintainLinks(ctx, invitation)
		if link.GetCode(err) != link.CodeDenied || invitation == nil || invitation.ID == stored.principal.InvitationID {
			return err
		}
		d.logger.Warn("enrolling again with the new invitation", "error", err)
	}
	if err := d.enroll(ctx, invitationText, invitation); err != nil {
		return fmt.Errorf("enrol: %w", err)
	}
	return d.maintainLinks(ctx, invitation)
}

// Inspect verifies every copy in a data directory. It reads only the disk, and a peer may be running.
func Inspect(dataDirectory string) ([]pack.CopyStatus, error) { return pack.Inspect(dataDirectory) }

func signal(wakeup chan struct{}) {
	select {
	case wakeup <- struct{}{}:
	default:
	}
}

func sleep(ctx context.Context, duration time.Duration) error {
	timer := time.NewTimer(duration)
	defer timer.Stop()
	select {
	case <-timer.C:
	case <-ctx.Done():
	}
	return ctx.Err()
}
