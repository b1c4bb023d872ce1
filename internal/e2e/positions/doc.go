// Package positions tests, on real processes, that peers halt a catalog whose servers all went back in time.
package positions
