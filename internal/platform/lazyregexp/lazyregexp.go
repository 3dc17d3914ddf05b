// Package lazyregexp compiles a regular expression at its first use. The meter's processes link the file readers, whose patterns
// would otherwise take a megabyte at every start.
package lazyregexp

import (
	"regexp"
	"sync"
)

// Define returns a function that compiles pattern once, and panics if it is invalid.
func Define(pattern string) func() *regexp.Regexp {
	return sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(pattern) })
}
