//go:build !linux

package check

import (
	"errors"
	"net"
)

// loopDisk exists only on Linux, as does every local run.
type loopDisk struct{ mountPoint string }

func (loopDisk) create() error       { return errors.ErrUnsupported }
func (loopDisk) mount() error        { return errors.ErrUnsupported }
func (loopDisk) unmount() error      { return errors.ErrUnsupported }
func (loopDisk) cutPower() error     { return errors.ErrUnsupported }
func (loopDisk) freeze() error       { return errors.ErrUnsupported }
func (loopDisk) thaw() error         { return errors.ErrUnsupported }
func (loopDisk) fill() error         { return errors.ErrUnsupported }
func (loopDisk) removeFiller() error { return errors.ErrUnsupported }

func failWrites(int) (func(), error) { return nil, errors.ErrUnsupported }

func findSocketInode(_, _ *net.TCPAddr) uint32 { return 0 }
