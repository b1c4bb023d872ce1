// Package servers tests changes of the servers' addresses and membership, and failures of their disks, with real processes.
package servers
