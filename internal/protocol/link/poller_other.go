//go:build !linux

package link

// poller leaves every socket to the runtime.
type poller struct{}

func (*poller) adoptDistant(*transport) {}
func (*poller) close()                  {}
