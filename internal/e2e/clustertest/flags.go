//go:build unix

package clustertest

import "strings"

// GetNodeFlag returns the value of one of a node's flags, or "".
func (c *Cluster) GetNodeFlag(name, flag string) string {
	for _, argument := range c.GetNode(name).Command {
		if value, isMatch := strings.CutPrefix(argument, flag+"="); isMatch {
			return value
		}
	}
	return ""
}
