// Package volunteers tests released programs as volunteers use them: the local page in a real browser, and signed updates.
package volunteers
