// Package loopdisk provides file systems that can lose power, stall or fill up. It works only on Linux.
package loopdisk

// Disk is an ext4 file system in a sparse image file. Mounting it needs root.
type Disk struct{ MountPoint string }
