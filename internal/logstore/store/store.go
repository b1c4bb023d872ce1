// Package store keeps the logs of any number of Raft groups on disk, and serves the methods of package logstore.
//
// One Pebble database has every group's state and entries, so one sync serves all waiting requests. Each snapshot is a
// file, which is synced before the state that names it. ../README.md has the layout.
//
// A fault of the disk never ends the process, which may be a gateway. After a failed write the store answers nothing
// until it has reopened the database. It stops using what fails a checksum, and deletes that once it has a replacement.
package store

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/logstore"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
)

const defaultReopenDelay = 500 * time.Millisecond

// Options configure a Store.
type Options struct {
	Directory string
	// Filesystem defaults to that of the operating system.
	Filesystem vfs.FS
	Logger     *slog.Logger

	reopenDelay time.Duration
}

// Store is safe for concurrent use.
type Store struct {
	options    Options
	cancel     context.CancelFunc
	supervisor sync.WaitGroup

	mutex sync.Mutex
	// Exactly one of database and fault is nil.
	database *database
	fault    error
}

// Open registers the store's methods with mux. It fails only for a directory in a later format; GetFault reports other errors.
func Open(options Options, mux *link.Mux) (*Store, error) {
	options.Filesystem, options.Logger = cmp.Or(options.Filesystem, vfs.Default), cmp.Or(options.Logger, slog.Default())
	options.reopenDelay = cmp.Or(options.reopenDelay, defaultReopenDelay)
	ctx, cancel := context.WithCancel(context.Background())
	d, err := openDatabase(ctx, options)
	if errors.Is(err, errUnknownFormat) {
		cancel()
		return nil, err
	}
	s := &Store{options: options, cancel: cancel, database: d, fault: err}
	s.supervisor.Go(func() { s.superviseDatabase(ctx, d, err) })
	s.registerMethods(mux)
	return s, nil
}

// Close waits for the running requests. Later ones fail.
func (s *Store) Close() {
	s.cancel()
	s.supervisor.Wait()
}

// GetFault returns why the store answers no requests, or nil.
func (s *Store) GetFault() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.fault
}

// ListFilledGroups returns the sorted IDs of the groups of which the store has a log, or none during a fault.
func (s *Store) ListFilledGroups() (groupIDs []uint32) {
	_ = s.useDatabase(func(d *database) error {
		for groupID, state := range d.getStates() {
			if logstore.IsFilled(state) {
				groupIDs = append(groupIDs, groupID)
			}
		}
		return nil
	})
	slices.Sort(groupIDs)
	return groupIDs
}

func (s *Store) setDatabase(d *database, fault error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.database, s.fault = d, fault
}

// superviseDatabase takes the results of openDatabase, and reopens the database after each fault until ctx ends.
func (s *Store) superviseDatabase(ctx context.Context, d *database, fault error) {
	for isLogged := false; ; isLogged = d == nil {
		if d != nil {
			<-d.ctx.Done()
			fault = context.Cause(d.ctx)
			s.setDatabase(nil, fault)
			d.close()
		}
		if ctx.Err() != nil {
			return
		}
		if !isLogged {
			s.options.Logger.Error("the log store has failed, and answers nothing until it can be reopened", "directory", s.options.Directory, "error", fault)
		}
		if pebble.IsCorruptionError(fault) {
			s.options.Logger.Error("replacing the damaged log store with an empty one", "damage", fault, "error", quarantineDatabase(s.options))
		}
		if !syncutil.Sleep(ctx, s.options.reopenDelay) {
			return
		}
		d, fault = openDatabase(ctx, s.options)
		s.setDatabase(d, fault)
	}
}

// useDatabase keeps the database open during use.
func (s *Store) useDatabase(use func(*database) error) error {
	s.mutex.Lock()
	d, err := s.database, s.fault
	if d != nil {
		d.users.Add(1)
		defer d.users.Done()
	}
	s.mutex.Unlock()
	if d != nil {
		err = use(d)
	}
	switch {
	case errors.Is(err, syscall.ENOSPC):
		return link.Errorf(link.CodeFull, "the log store's disk is full: %w", err)
	case link.GetCode(err) == link.CodeInternal:
		return link.Errorf(link.CodeUnavailable, "the log store has failed: %w", err)
	}
	return err
}
