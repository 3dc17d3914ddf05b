// Package subprocess ties the lifetime of a child process to that of its parent.
package subprocess
