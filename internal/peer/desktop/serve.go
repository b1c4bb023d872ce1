package desktop

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"sync"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/fsutil"
	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/peer"
	"github.com/selwyn-commons/holdfast/internal/peer/selfupdate"
	"github.com/selwyn-commons/holdfast/internal/protocol/release"
)

const (
	// lockTimeout outlasts the lock of a simultaneous Launch.
	lockTimeout       = 10 * time.Second
	requestTimeout    = 10 * time.Second
	shutdownTimeout   = 2 * time.Second
	linkCheckInterval = 5 * time.Second
	linkTemplate      = `<!doctype html>
<meta charset="utf-8"><title>Holdfast</title><meta http-equiv="refresh" content="0; url=%[1]s">
<p><a href="%[1]s">Open the Holdfast page</a>. Keep this file private.</p>
`
)

// Serve runs the peer and its page until ctx ends, the volunteer quits, or an updated program has taken over.
func (p Profile) Serve(ctx context.Context, logger *slog.Logger) error {
	updates := peer.NewUpdates(release.PeerProgramName)
	for {
		dataDirectory, err := p.serveWithLock(ctx, updates, logger)
		if errors.Is(err, fsutil.ErrLocked) {
			return nil
		} else if !errors.Is(err, peer.ErrUpdated) {
			return err
		}
		// The trial did not include the page.
		if err = p.startServer(ctx); err == nil || ctx.Err() != nil {
			return nil
		}
		logger.Warn("returning to the previous program", "error", errors.Join(err, selfupdate.Revert(updates.Executable), peer.RejectUpdate(dataDirectory, err)))
	}
}

// serveWithLock also returns the peer's last directory.
func (p Profile) serveWithLock(ctx context.Context, updates *peer.Updates, logger *slog.Logger) (dataDirectory string, err error) {
	unlock, err := fsutil.WaitForLock(ctx, p.directory, lockTimeout)
	if err != nil {
		return "", err
	}
	defer func() { _ = unlock() }()
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	defer listener.Close()
	ctx, quit := context.WithCancel(ctx)
	defer quit()
	s, token := newSupervisor(p, updates, logger), rand.Text()
	link := fmt.Appendf(nil, linkTemplate, "http://"+listener.Addr().String()+"/#"+token)
	if err := fsutil.WriteFileAtomic(p.GetLinkPath(), link, 0o600); err != nil {
		logger.Warn("the page cannot be opened yet", "error", err) // A full disk must not stop the peer.
	}
	server := &http.Server{
		Handler: newHandler(s, listener.Addr().String(), token, quit), ReadTimeout: requestTimeout, IdleTimeout: requestTimeout,
		BaseContext: func(net.Listener) context.Context { return ctx },
	}
	var workers sync.WaitGroup
	workers.Go(func() { _ = server.Serve(listener) })
	workers.Go(func() { p.maintainLink(ctx, link) })
	err = s.run(ctx)
	quit()
	shutdownCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), shutdownTimeout)
	defer cancel()
	_, _ = server.Shutdown(shutdownCtx), server.Close()
	workers.Wait()
	return s.getSnapshot().DataDirectory, errors.Join(err, p.removeLink())
}

// maintainLink writes the link file again if the volunteer deletes it. The check reads only cached attributes.
func (p Profile) maintainLink(ctx context.Context, link []byte) {
	for syncutil.Sleep(ctx, linkCheckInterval) {
		if _, err := os.Stat(p.GetLinkPath()); err != nil {
			_ = fsutil.WriteFileAtomic(p.GetLinkPath(), link, 0o600) // The next check repeats it.
		}
	}
}
