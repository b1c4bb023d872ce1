// Package s3writes tests, on real processes, that a change which reports success has stored what its client sent, and
// has destroyed nothing else.
package s3writes
