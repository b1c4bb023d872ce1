//go:build !linux

package check

import (
	"errors"
	"net"
)

func failWrites(int) (func(), error) { return nil, errors.ErrUnsupported }

func findSocketInode(_, _ *net.TCPAddr) uint32 { return 0 }
