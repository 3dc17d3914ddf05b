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

// beginFunction starts a function and loads its word-sized arguments, given as name and register.
func (a *assembler) beginFunction(name string, arguments ...[2]string) {
	a.beginFunctionWithFrame(name, 0, arguments...)
}

func (a *assembler) beginFunctionWithFrame(name string, frameSize int, arguments ...[2]string) {
	a.writeLine("\nTEXT ·%s(SB), NOSPLIT, $%d-%d", name, frameSize, 8*len(arguments))
	for index, argument := range arguments {
		a.emit("MOVQ", fmt.Sprintf("%s+%d(FP)", argument[0], 8*index), argument[1])
	}
}

func (a *assembler) endFunction() {
	a.emit("VZEROUPPER")
	a.emit("RET")
}
