//go:build !linux

package reference

import (
	"errors"
	"os/exec"
)

type firewall struct{}

func openFirewall() (*firewall, error)                  { return nil, errors.ErrUnsupported }
func (*firewall) readInterGatewayBytes() (int64, error) { return 0, errors.ErrUnsupported }
func (*firewall) limitOutput(int, bool, uint64) error   { return errors.ErrUnsupported }
func (*firewall) removeLimits() error                   { return errors.ErrUnsupported }
func (*firewall) close() error                          { return errors.ErrUnsupported }

func listAllowedCores() ([]int, error)     { return nil, errors.ErrUnsupported }
func setProcessCores([]int) error          { return errors.ErrUnsupported }
func runOnCores([]int, func() error) error { return errors.ErrUnsupported }
func readCoreTimes() (coreTimes, error)    { return nil, errors.ErrUnsupported }

func addPIDNamespace(*exec.Cmd)      {}
func setGroupPaused(int, bool) error { return errors.ErrUnsupported }
func listGroupPIDs(int) []int        { return nil }
