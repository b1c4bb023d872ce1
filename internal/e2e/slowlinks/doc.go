// Package slowlinks tests, on real processes, reads from holders with slow uplinks.
package slowlinks
