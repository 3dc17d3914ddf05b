package main

import (
	"fmt"
	"strings"
)

// assembler accumulates Go assembly. Operands are in Go's order: the destination is last.
type assembler struct{ strings.Builder }

func (a *assembler) writeLine(format string, arguments ...any) {
	fmt.Fprintf(a, format+"\n", arguments...)
}

func (a *assembler) writeComment(text string) { a.writeLine("\n\t// %s", text) }

func (a *assembler) emit(mnemonic string, operands ...string) {
	a.writeLine("\t%s", strings.TrimSpace(mnemonic+" "+strings.Join(operands, ", ")))
}
