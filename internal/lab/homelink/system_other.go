//go:build !linux

package homelink

import "errors"

var errNeedsLinux = errors.New("network namespaces need Linux")

// Isolate fails on this system.
func Isolate() error { return errNeedsLinux }

// Run fails on this system.
func (h *Home) Run(func() error) error { return errNeedsLinux }

// EnableNAT fails on this system.
func (n *Network) EnableNAT() error { return errNeedsLinux }

func prepareHost() error { return errNeedsLinux }

func (h *Home) createDevices(string, bool) error { return errNeedsLinux }

func (h *Home) configureDevice(Link) error { return errNeedsLinux }
