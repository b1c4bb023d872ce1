// Package rollback tests, on real processes, that coordinators on old disks or from a backup remove nothing, claim no
// absence and undo no revocation that a surviving server knows better.
package rollback
