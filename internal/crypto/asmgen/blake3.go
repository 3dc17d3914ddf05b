package main

import "fmt"

// The compression function of BLAKE3 on one block of each of 16 messages. A vector has the same word of several
// messages. The arguments are those of the declarations in package merkle.

const (
	blockWordCount = 16
	// stateRowSize is the size in bytes of one word of all chaining values.
	stateRowSize = 64
)

func (a *assembler) beginCompression(name string, frameSize int) {
	a.beginFunctionWithFrame(name, frameSize, [2]string{"state", "DI"}, [2]string{"data", "SI"}, [2]string{"stride", "DX"}, [2]string{"suffix", "BX"})
}

// visitHalfRounds calls visit for each half of the mixing function, on all columns or on all diagonals. It passes the
// state's words a, b, c and d and the message's word of each, and the two rotations.
func visitHalfRounds(visit func(words [4][4]int, messageWords [4]int, rotations [2]int)) {
	schedule, permutation := [blockWordCount]int{}, [blockWordCount]int{2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8}
	for index := range schedule {
		schedule[index] = index
	}
	for range 7 {
		for shift := range 2 {
			for half, rotations := range [2][2]int{{16, 12}, {8, 7}} {
				var (
					words        [4][4]int
					messageWords [4]int
				)
				for column := range words {
					for row := range 4 {
						words[column][row] = 4*row + (column+shift*row)%4
					}
					messageWords[column] = schedule[8*shift+2*column+half]
				}
				visit(words, messageWords, rotations)
			}
		}
		previous := schedule
		for index, source := range permutation {
			schedule[index] = previous[source]
		}
	}
}

// transposeWords transposes the 4 by 4 words in each 128 bits of four registers. It overwrites temporaries.
func (a *assembler) transposeWords(rows, temporaries []string) {
	for index := range 4 {
		a.emit([]string{"VPUNPCKLDQ", "VPUNPCKHDQ"}[index%2], rows[index|1], rows[index&2], temporaries[index])
	}
	for index := range 4 {
		a.emit([]string{"VPUNPCKLQDQ", "VPUNPCKHQDQ"}[index%2], temporaries[2+index/2], temporaries[index/2], rows[index])
	}
}

func (a *assembler) writeCompressAVX512() {
	state, message := newRegisters(0, blockWordCount), newRegisters(blockWordCount, blockWordCount)
	a.beginCompression("compressBlockAVX512", 0)
	for _, register := range message {
		a.emit("VMOVDQU32", "(SI)", register)
		a.emit("ADDQ", "DX", "SI")
	}
	for first := 0; first < blockWordCount; first += 4 {
		a.transposeWords(message[first:], state)
	}
	for _, step := range []struct{ source, destination []string }{{message, state}, {state, message}} {
		for index, register := range step.destination {
			source := index&3 | index&4<<1
			a.emit("VSHUFI32X4", []string{"$0x88", "$0xdd"}[index/8], step.source[source+4], step.source[source], register)
		}
	}
	for word := range 8 {
		a.emit("VMOVDQU32", fmt.Sprintf("%d(DI)", word*stateRowSize), state[word])
		a.emit("VPBROADCASTD", fmt.Sprintf("%d(BX)", 4*word), state[8+word])
	}
	visitHalfRounds(func(words [4][4]int, messageWords [4]int, rotations [2]int) {
		for column, w := range words {
			a.emit("VPADDD", message[messageWords[column]], state[w[0]], state[w[0]])
		}
		for step, rotation := range rotations {
			for _, w := range words {
				sum, addend, rotated := state[w[2*step]], state[w[1+2*step]], state[w[3-2*step]]
				a.emit("VPADDD", addend, sum, sum)
				a.emit("VPXORD", sum, rotated, rotated)
				a.emit("VPRORD", fmt.Sprintf("$%d", rotation), rotated, rotated)
			}
		}
	})
	for word := range 8 {
		a.emit("VPXORD", state[8+word], state[word], state[word])
		a.emit("VMOVDQU32", state[word], fmt.Sprintf("%d(DI)", word*stateRowSize))
	}
	a.endFunction()
}

// writeCompressAVX2 handles eight messages at a time. The message is on the stack, and so is one word of the state
// while its register holds a shifted value.
func (a *assembler) writeCompressAVX2() {
	const rowSize = 32
	for _, rotation := range []int{8, 16} {
		a.writeLimbTable(fmt.Sprint("rotate", rotation), 4, func(index int) (shuffle uint64) {
			for position := range 8 {
				shuffle |= uint64(8*(index%2)+position&4+(position+rotation/8)%4) << (8 * position)
			}
			return shuffle
		})
	}
	state := newRegisters(0, blockWordCount)
	for index := range state {
		state[index] = getLowHalf(state[index])
	}
	getStackRow := func(index int) string { return fmt.Sprintf("%d(R10)", index*rowSize) }
	a.beginCompression("compressBlockAVX2", (blockWordCount+2)*rowSize)
	a.emit("LEAQ", "31(SP)", "R10")
	a.emit("ANDQ", "$-32", "R10")
	a.emit("MOVQ", "$2", "CX")
	a.writeLine("\nloop:")
	for first := 0; first < blockWordCount; first += 4 {
		a.emit("MOVQ", "SI", "AX")
		for lane := range 4 {
			a.emit("VMOVDQU", fmt.Sprintf("%d(AX)", 4*first), fmt.Sprint("X", lane))
			a.emit("VINSERTI128", "$1", fmt.Sprintf("%d(AX)(DX*4)", 4*first), state[lane], state[lane])
			a.emit("ADDQ", "DX", "AX")
		}
		a.transposeWords(state, state[4:])
		for index := range 4 {
			a.emit("VMOVDQU", state[index], getStackRow(first+index))
		}
	}
	for word := range 8 {
		a.emit("VMOVDQU", fmt.Sprintf("%d(DI)", word*stateRowSize), state[word])
		a.emit("VPBROADCASTD", fmt.Sprintf("%d(BX)", 4*word), state[8+word])
	}
	visitHalfRounds(func(words [4][4]int, messageWords [4]int, rotations [2]int) {
		for column, w := range words {
			a.emit("VPADDD", getStackRow(messageWords[column]), state[w[0]], state[w[0]])
			a.emit("VPADDD", state[w[1]], state[w[0]], state[w[0]])
			a.emit("VPXOR", state[w[0]], state[w[3]], state[w[3]])
			a.emit("VPSHUFB", fmt.Sprintf("rotate%d<>(SB)", rotations[0]), state[w[3]], state[w[3]])
		}
		for _, w := range words {
			a.emit("VPADDD", state[w[3]], state[w[2]], state[w[2]])
			a.emit("VPXOR", state[w[2]], state[w[1]], state[w[1]])
		}
		spilled := state[words[0][2]]
		a.emit("VMOVDQU", spilled, getStackRow(blockWordCount))
		for _, w := range words {
			a.emit("VPSRLD", fmt.Sprintf("$%d", rotations[1]), state[w[1]], spilled)
			a.emit("VPSLLD", fmt.Sprintf("$%d", 32-rotations[1]), state[w[1]], state[w[1]])
			a.emit("VPOR", spilled, state[w[1]], state[w[1]])
		}
		a.emit("VMOVDQU", getStackRow(blockWordCount), spilled)
	})
	for word := range 8 {
		a.emit("VPXOR", state[8+word], state[word], state[word])
		a.emit("VMOVDQU", state[word], fmt.Sprintf("%d(DI)", word*stateRowSize))
	}
	a.emit("ADDQ", fmt.Sprintf("$%d", rowSize), "DI")
	a.emit("LEAQ", "(SI)(DX*8)", "SI")
	a.emit("DECQ", "CX")
	a.emit("JNZ", "loop")
	a.writeComment("The message may be secret.")
	a.emit("VPXOR", "Y0", "Y0", "Y0")
	for index := range blockWordCount + 1 {
		a.emit("VMOVDQU", "Y0", getStackRow(index))
	}
	a.endFunction()
}
