package loopdisk

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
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

func (d Disk) getImagePath() string { return d.MountPoint + ".img" }

// Create formats the image and mounts it.
func (d Disk) Create() error {
	if err := os.MkdirAll(d.MountPoint, 0o700); err != nil {
		return err
	}
	err := runProgram("mkfs.ext4", "-q", "-m0", "-N8192", "-Jsize=16", "-Elazy_itable_init,lazy_journal_init", d.getImagePath(), fmt.Sprint(imageBytes>>10, "k"))
	if err != nil {
		return err
	}
	return d.mountImage()
}

// Mount follows Unmount. It replaces the image by a copy, because a mount namespace that was created meanwhile keeps the
// file system mounted, and a mount of the same file would share that instance even after CutPower.
func (d Disk) Mount() error {
	copyPath := d.getImagePath() + ".copy"
	if err := runProgram("cp", "--sparse=always", d.getImagePath(), copyPath); err != nil {
		return err
	}
	if err := os.Rename(copyPath, d.getImagePath()); err != nil {
		return err
	}
	return d.mountImage()
}

func (d Disk) mountImage() error {
	return runProgram("mount", "-o", "loop,noatime,noinit_itable", d.getImagePath(), d.MountPoint)
}

// Unmount retries for 5 s while the file system is busy.
func (d Disk) Unmount() (err error) {
	// A child process holds its parent's descriptors between fork and exec.
	for range 100 {
		if err = unix.Unmount(d.MountPoint, 0); !errors.Is(err, unix.EBUSY) {
			break
		}
		time.Sleep(50 * time.Millisecond)
	}
	return err
}

// open fails unless the image is mounted, so that no fault can reach the host's file system.
func (d Disk) open() (*os.File, error) {
	root, err := os.Open(d.MountPoint)
	if err != nil {
		return nil, err
	}
	var own, parent unix.Stat_t
	if err := errors.Join(unix.Fstat(int(root.Fd()), &own), unix.Stat(filepath.Dir(d.MountPoint), &parent)); err != nil || own.Dev == parent.Dev {
		root.Close()
		return nil, errors.Join(fmt.Errorf("%s is not a mount point", d.MountPoint), err)
	}
	return root, nil
}

func (d Disk) control(request uint, argument int) error {
	root, err := d.open()
	if err != nil {
		return err
	}
	defer root.Close()
	return unix.IoctlSetPointerInt(int(root.Fd()), request, argument)
}

// CutPower stops the file system without writing its dirty pages or its journal.
func (d Disk) CutPower() error { return d.control(ioctlShutdown, shutdownNoLogFlush) }

// Freeze blocks every write until Thaw.
func (d Disk) Freeze() error { return d.control(ioctlFreeze, 0) }

// Thaw ends Freeze.
func (d Disk) Thaw() error { return d.control(ioctlThaw, 0) }

func (d Disk) getFillerPath() string { return filepath.Join(d.MountPoint, "filler") }

// RemoveFiller syncs the removal, so that a power loss does not fill the disk again.
func (d Disk) RemoveFiller() error {
	root, err := d.open()
	if err != nil {
		return err
	}
	defer root.Close()
	return errors.Join(os.Remove(d.getFillerPath()), root.Sync())
}

// Fill allocates all free space to a file.
func (d Disk) Fill() error {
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
		return errors.Join(fmt.Errorf("filling %s did not end with ENOSPC", d.MountPoint), err)
	}
	return nil
}

func runProgram(name string, arguments ...string) error {
	if output, err := exec.Command(name, arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s %v: %w: %s", name, arguments, err, output)
	}
	return nil
}
