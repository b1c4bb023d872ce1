// Package repairs tests, on real processes, repairs that are interrupted or meet a slow destination.
package repairs
