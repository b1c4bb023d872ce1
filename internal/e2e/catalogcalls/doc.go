// Package catalogcalls bounds the calls that each kind of operation makes to a catalog of 84 shards, with real processes.
package catalogcalls
