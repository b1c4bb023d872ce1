// Package coldstart tests, on clusters of real processes, that the catalog continues without an operator after old disks and power cuts.
package coldstart
