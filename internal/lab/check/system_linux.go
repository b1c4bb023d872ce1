package check

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

const (
	imageBytes = 2 << 30

	// From linux/fs.h and linux/ext4.h.
	ioctlFreeze        = 0xc0045877
	ioctlThaw          = 0xc0045878
	ioctlShutdown      = 0x8004587d
	shutdownNoLogFlush = 2
)

// loopDisk is an ext4 file system in a sparse image file. Mounting it needs root.
type loopDisk struct{ mountPoint string }

func (d loopDisk) getImagePath() string { return d.mountPoint + ".img" }

func (d loopDisk) create() error {
	if err := os.MkdirAll(d.mountPoint, 0o700); err != nil {
		return err
	}
	err := runProgram("mkfs.ext4", "-q", "-m0", "-N8192", "-Jsize=16", "-Elazy_itable_init,lazy_journal_init", d.getImagePath(), fmt.Sprint(imageBytes>>10, "k"))
	if err != nil {
		return err
	}
	return d.mount()
}

func (d loopDisk) mount() error {
	return runProgram("mount", "-o", "loop,noatime,noinit_itable", d.getImagePath(), d.mountPoint)
}

func (d loopDisk) unmount() (err error) {
	// A child process holds its parent's descriptors between fork and exec.
	for range 100 {
		if err = unix.Unmount(d.mountPoint, 0); !errors.Is(err, unix.EBUSY) {
			break
		}
		time.Sleep(50 * time.Millisecond)
	}
	return err
}

// open fails unless the image is mounted, so that no fault can reach the host's file system.
func (d loopDisk) open() (*os.File, error) {
	root, err := os.Open(d.mountPoint)
	if err != nil {
		return nil, err
	}
	var own, parent unix.Stat_t
	if err := errors.Join(unix.Fstat(int(root.Fd()), &own), unix.Stat(filepath.Dir(d.mountPoint), &parent)); err != nil || own.Dev == parent.Dev {
		root.Close()
		return nil, errors.Join(fmt.Errorf("%s is not a mount point", d.mountPoint), err)
	}
	return root, nil
}

func (d loopDisk) control(request uint, argument int) error {
	root, err := d.open()
	if err != nil {
		return err
	}
	defer root.Close()
	return unix.IoctlSetPointerInt(int(root.Fd()), request, argument)
}

// cutPower stops the file system without writing its dirty pages or its journal.
func (d loopDisk) cutPower() error { return d.control(ioctlShutdown, shutdownNoLogFlush) }

func (d loopDisk) freeze() error { return d.control(ioctlFreeze, 0) }

func (d loopDisk) thaw() error { return d.control(ioctlThaw, 0) }

func (d loopDisk) getFillerPath() string { return filepath.Join(d.mountPoint, "filler") }

// removeFiller syncs the removal, so that a power loss does not fill the disk again.
func (d loopDisk) removeFiller() error {
	root, err := d.open()
	if err != nil {
		return err
	}
	defer root.Close()
	return errors.Join(os.Remove(d.getFillerPath()), root.Sync())
}

// fill allocates all free space to a file.
func (d loopDisk) fill() error {
	root, err := d.open()
	if err != nil {
		return err
	}
	defer root.Close()
	filler, err := os.Create(d.getFillerPath())
	if err != nil {
		return err
	}
	defer filler.Close()
	if err := unix.Fallocate(int(filler.Fd()), 0, 0, imageBytes); !errors.Is(err, unix.ENOSPC) {
		return errors.Join(fmt.Errorf("filling %s did not end with ENOSPC", d.mountPoint), err)
	}
	return nil
}

// failWrites makes every file write of a process fail with EFBIG until the returned function is called.
func failWrites(pid int) (func(), error) {
	var limit unix.Rlimit
	if err := unix.Prlimit(pid, unix.RLIMIT_FSIZE, nil, &limit); err != nil {
		return nil, err
	}
	restore := func() { _ = unix.Prlimit(pid, unix.RLIMIT_FSIZE, &limit, nil) } // The process may have exited.
	return restore, unix.Prlimit(pid, unix.RLIMIT_FSIZE, &unix.Rlimit{Max: limit.Max}, nil)
}

// findSocketInode returns the inode of the IPv4 TCP socket with the given ends, or 0. It uses sock_diag(7), because one
// read of /proc/net/tcp takes a large part of a second on a busy machine.
func findSocketInode(local, remote *net.TCPAddr) uint32 {
	const (
		requestBytes = unix.SizeofNlMsghdr + 56 // struct inet_diag_req_v2
		inodeOffset  = unix.SizeofNlMsghdr + 68 // idiag_inode in struct inet_diag_msg
	)
	socket, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return 0
	}
	defer unix.Close(socket)
	message := make([]byte, 1024)
	binary.NativeEndian.PutUint32(message, requestBytes)
	binary.NativeEndian.PutUint16(message[4:], unix.SOCK_DIAG_BY_FAMILY)
	binary.NativeEndian.PutUint16(message[6:], unix.NLM_F_REQUEST)
	query := message[unix.SizeofNlMsghdr:]
	query[0], query[1] = unix.AF_INET, unix.IPPROTO_TCP
	binary.BigEndian.PutUint16(query[8:], uint16(local.Port))
	binary.BigEndian.PutUint16(query[10:], uint16(remote.Port))
	copy(query[12:], local.IP.To4())
	copy(query[28:], remote.IP.To4())
	binary.NativeEndian.PutUint64(query[48:], ^uint64(0)) // INET_DIAG_NOCOOKIE
	if _, err := unix.Write(socket, message[:requestBytes]); err != nil {
		return 0
	}
	if count, err := unix.Read(socket, message); err != nil || count < inodeOffset+4 || binary.NativeEndian.Uint16(message[4:]) != unix.SOCK_DIAG_BY_FAMILY {
		return 0
	}
	return binary.NativeEndian.Uint32(message[inodeOffset:])
}
