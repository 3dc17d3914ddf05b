package main

import "fmt"

// The compression function of BLAKE3 on one block of each of 32 messages. A vector has the same word of several
// messages. The arguments are those of the declarations in package merkle.

const (
	blockWordCount = 16
	// stateRowSize is the size in bytes of one word of all chaining values.
	stateRowSize = 128
)

func (a *assembler) beginCompression(name string) {
	a.beginFunction(name, [2]string{"state", "DI"}, [2]string{"data", "SI"}, [2]string{"stride", "DX"}, [2]string{"suffix", "BX"}, [2]string{"scratch", "R10"})
}

// mixing is one call of the function G: the indexes of the state's words a, b, c and d, and of two words of the message.
type mixing struct {
	words        [4]int
	messageWords [2]int
}

// listSteps returns the mixings of all columns, then of all diagonals, for each round.
func listSteps() (steps [][4]mixing) {
	schedule, permutation := [blockWordCount]int{}, [blockWordCount]int{2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8}
	for index := range schedule {
		schedule[index] = index
	}
	for range 7 {
		for shift := range 2 {
			var step [4]mixing
			for column := range step {
				for row := range 4 {
					step[column].words[row] = 4*row + (column+shift*row)%4
				}
				step[column].messageWords = [2]int(schedule[8*shift+2*column:])
			}
			steps = append(steps, step)
		}
		previous := schedule
		for index, source := range permutation {
			schedule[index] = previous[source]
		}
	}
	return steps
}

// mixingRotations holds the two rotations of each half of a mixing.
var mixingRotations = [2][2]int{{16, 12}, {8, 7}}

// transposeWords transposes the 4 by 4 words in each 128 bits of four registers. It overwrites temporaries.
func (a *assembler) transposeWords(rows, temporaries []string) {
	for index := range 4 {
		a.emit([]string{"VPUNPCKLDQ", "VPUNPCKHDQ"}[index%2], rows[index|1], rows[index&2], temporaries[index])
	}
	for index := range 4 {
		a.emit([]string{"VPUNPCKLQDQ", "VPUNPCKHQDQ"}[index%2], temporaries[2+index/2], temporaries[index/2], rows[index])
	}
}

// writeCompressAVX512 interleaves two sets of messages, because the four dependent chains of one leave half of the vector
// units of a Zen 5 idle. Both states are in registers, and the messages in scratch.
func (a *assembler) writeCompressAVX512() {
	const setCount, vectorSize = 2, 64
	states := [setCount][]string{newRegisters(0, blockWordCount), newRegisters(blockWordCount, blockWordCount)}
	getMessageWord := func(set, word int) string { return fmt.Sprintf("%d(R10)", (set*blockWordCount+word)*vectorSize) }
	getChainingWord := func(set, word int) string { return fmt.Sprintf("%d(DI)", word*stateRowSize+set*vectorSize) }
	a.beginCompression("compressBlockAVX512")
	for set := range setCount {
		message, temporaries := states[0], states[1]
		for _, register := range message {
			a.emit("VMOVDQU32", "(SI)", register)
			a.emit("ADDQ", "DX", "SI")
		}
		for first := 0; first < blockWordCount; first += 4 {
			a.transposeWords(message[first:], temporaries)
		}
		for _, step := range []struct{ source, destination []string }{{message, temporaries}, {temporaries, message}} {
			for index, register := range step.destination {
				source := index&3 | index&4<<1
				a.emit("VSHUFI32X4", []string{"$0x88", "$0xdd"}[index/8], step.source[source+4], step.source[source], register)
			}
		}
		for word, register := range message {
			a.emit("VMOVDQU32", register, getMessageWord(set, word))
		}
	}
	for set, state := range states {
		for word := range 8 {
			a.emit("VMOVDQU32", getChainingWord(set, word), state[word])
			a.emit("VPBROADCASTD", fmt.Sprintf("%d(BX)", 4*word), state[8+word])
		}
	}
	for _, step := range listSteps() {
		visitMixings := func(visit func(set int, state []string, m mixing)) {
			for set, state := range states {
				for _, m := range step {
					visit(set, state, m)
				}
			}
		}
		for half, rotations := range mixingRotations {
			visitMixings(func(set int, state []string, m mixing) {
				a.emit("VPADDD", getMessageWord(set, m.messageWords[half]), state[m.words[0]], state[m.words[0]])
			})
			for part, rotation := range rotations {
				visitMixings(func(_ int, state []string, m mixing) {
					sum, addend, rotated := state[m.words[2*part]], state[m.words[1+2*part]], state[m.words[3-2*part]]
					a.emit("VPADDD", addend, sum, sum)
					a.emit("VPXORD", sum, rotated, rotated)
					a.emit("VPRORD", fmt.Sprintf("$%d", rotation), rotated, rotated)
				})
			}
		}
	}
	for set, state := range states {
		for word := range 8 {
			a.emit("VPXORD", state[8+word], state[word], state[word])
			a.emit("VMOVDQU32", state[word], getChainingWord(set, word))
		}
	}
	a.endFunction()
}

// writeCompressAVX2 handles eight messages at a time. The message is in scratch, and so is one word of the state
// while its register holds a shifted value.
func (a *assembler) writeCompressAVX2() {
	const vectorSize = 32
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
	getScratchRow := func(index int) string { return fmt.Sprintf("%d(R10)", index*vectorSize) }
	a.beginCompression("compressBlockAVX2")
	a.emit("MOVQ", fmt.Sprintf("$%d", stateRowSize/vectorSize), "CX")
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
			a.emit("VMOVDQU", state[index], getScratchRow(first+index))
		}
	}
	for word := range 8 {
		a.emit("VMOVDQU", fmt.Sprintf("%d(DI)", word*stateRowSize), state[word])
		a.emit("VPBROADCASTD", fmt.Sprintf("%d(BX)", 4*word), state[8+word])
	}
	for _, step := range listSteps() {
		for half, rotations := range mixingRotations {
			for _, m := range step {
				w := m.words
				a.emit("VPADDD", getScratchRow(m.messageWords[half]), state[w[0]], state[w[0]])
				a.emit("VPADDD", state[w[1]], state[w[0]], state[w[0]])
				a.emit("VPXOR", state[w[0]], state[w[3]], state[w[3]])
				a.emit("VPSHUFB", fmt.Sprintf("rotate%d<>(SB)", rotations[0]), state[w[3]], state[w[3]])
			}
			for _, m := range step {
				a.emit("VPADDD", state[m.words[3]], state[m.words[2]], state[m.words[2]])
				a.emit("VPXOR", state[m.words[2]], state[m.words[1]], state[m.words[1]])
			}
			spilled := state[step[0].words[2]]
			a.emit("VMOVDQU", spilled, getScratchRow(blockWordCount))
			for _, m := range step {
				rotated := state[m.words[1]]
				a.emit("VPSRLD", fmt.Sprintf("$%d", rotations[1]), rotated, spilled)
				a.emit("VPSLLD", fmt.Sprintf("$%d", 32-rotations[1]), rotated, rotated)
				a.emit("VPOR", spilled, rotated, rotated)
			}
			a.emit("VMOVDQU", getScratchRow(blockWordCount), spilled)
		}
	}
	for word := range 8 {
		a.emit("VPXOR", state[8+word], state[word], state[word])
		a.emit("VMOVDQU", state[word], fmt.Sprintf("%d(DI)", word*stateRowSize))
	}
	a.emit("ADDQ", fmt.Sprintf("$%d", vectorSize), "DI")
	a.emit("LEAQ", "(SI)(DX*8)", "SI")
	a.emit("DECQ", "CX")
	a.emit("JNZ", "loop")
	a.endFunction()
}
