package localcluster

import (
	"fmt"
	"time"
)

// StopNode sends SIGTERM to a running node, and waits until it has exited.
func (c *Cluster) StopNode(name string) error {
	process, err := c.findRunningProcess(name)
	if err != nil {
		return err
	}
	startedAt := time.Now()
	if err := process.Stop(stopTimeout); err != nil || time.Since(startedAt) < stopTimeout {
		return err
	}
	return fmt.Errorf("node %s was killed, because it had not exited %v after SIGTERM", name, stopTimeout)
}
