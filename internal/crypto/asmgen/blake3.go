package main

import "fmt"

// The compression function of BLAKE3 on one block of each of 32 messages. A vector has the same word of several
// messages. The arguments are those of the declarations in package merkle.
//
// A round is one dependent chain per column, and four chains leave half of the vector units of a Zen 5 idle. So the
// kernels interleave two sets of messages.

const (
	blockWordCount = 16
	setCount       = 2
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

// writeCompressAVX512 has both states in registers, and the messages in scratch.
func (a *assembler) writeCompressAVX512() {
	const vectorSize = 64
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

// writeCompressAVX2 handles two sets of eight messages at a time. The words b, which end one mixing and begin the next,
// are in registers. The other words and the messages are in scratch.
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
	registers := newRegisters(0, blockWordCount)
	for index := range registers {
		registers[index] = getLowHalf(registers[index])
	}
	getMessageWord := func(set, word int) string { return fmt.Sprintf("%d(R10)", (set*blockWordCount+word)*vectorSize) }
	getChainingWord := func(set, word int) string { return fmt.Sprintf("%d(DI)", word*stateRowSize+set*vectorSize) }
	getStateWord := func(set, word int) string {
		if word/4 == 1 {
			return registers[8+4*set+word%4]
		}
		return getMessageWord(setCount+set, word)
	}
	a.beginCompression("compressBlockAVX2")
	a.emit("MOVQ", "$2", "CX")
	a.writeLine("\nloop:")
	for set := range setCount {
		for first := 0; first < blockWordCount; first += 4 {
			a.emit("MOVQ", "SI", "AX")
			for lane := range 4 {
				a.emit("VMOVDQU", fmt.Sprintf("%d(AX)", 4*first), fmt.Sprint("X", lane))
				a.emit("VINSERTI128", "$1", fmt.Sprintf("%d(AX)(DX*4)", 4*first), registers[lane], registers[lane])
				a.emit("ADDQ", "DX", "AX")
			}
			a.transposeWords(registers, registers[4:])
			for index := range 4 {
				a.emit("VMOVDQU", registers[index], getMessageWord(set, first+index))
			}
		}
		a.emit("LEAQ", "(SI)(DX*8)", "SI")
		for word := range 8 {
			a.emit("VMOVDQU", getChainingWord(set, word), "Y0")
			a.emit("VMOVDQU", "Y0", getStateWord(set, word))
			a.emit("VPBROADCASTD", fmt.Sprintf("%d(BX)", 4*word), "Y0")
			a.emit("VMOVDQU", "Y0", getStateWord(set, 8+word))
		}
	}
	for _, step := range listSteps() {
		for set := range setCount {
			for pair := range 2 {
				// Each mixing of a pair has the registers of a, c, d and a temporary.
				visitMixings := func(visit func(m mixing, stored, words [4]string, temporary string)) {
					for index, m := range step[2*pair:][:2] {
						var stored [4]string
						for row, word := range m.words {
							stored[row] = getStateWord(set, word)
						}
						own := registers[4*index:]
						visit(m, stored, [4]string{own[0], stored[1], own[1], own[2]}, own[3])
					}
				}
				for half, rotations := range mixingRotations {
					visitMixings(func(m mixing, stored, words [4]string, _ string) {
						if half == 0 {
							a.emit("VMOVDQU", stored[0], words[0])
						} else {
							stored = words
						}
						a.emit("VPADDD", getMessageWord(set, m.messageWords[half]), words[0], words[0])
						a.emit("VPADDD", words[1], words[0], words[0])
						a.emit("VPXOR", stored[3], words[0], words[3])
						a.emit("VPSHUFB", fmt.Sprintf("rotate%d<>(SB)", rotations[0]), words[3], words[3])
						a.emit("VPADDD", stored[2], words[3], words[2])
					})
					visitMixings(func(_ mixing, _, words [4]string, temporary string) {
						a.emit("VPXOR", words[2], words[1], words[1])
						a.emit("VPSRLD", fmt.Sprintf("$%d", rotations[1]), words[1], temporary)
						a.emit("VPSLLD", fmt.Sprintf("$%d", 32-rotations[1]), words[1], words[1])
						a.emit("VPOR", temporary, words[1], words[1])
					})
				}
				visitMixings(func(_ mixing, stored, words [4]string, _ string) {
					for _, row := range []int{0, 3, 2} {
						a.emit("VMOVDQU", words[row], stored[row])
					}
				})
			}
		}
	}
	for set := range setCount {
		for word := range 8 {
			a.emit("VMOVDQU", getStateWord(set, word), "Y0")
			a.emit("VPXOR", getStateWord(set, 8+word), "Y0", "Y0")
			a.emit("VMOVDQU", "Y0", getChainingWord(set, word))
		}
	}
	a.emit("ADDQ", fmt.Sprintf("$%d", setCount*vectorSize), "DI")
	a.emit("DECQ", "CX")
	a.emit("JNZ", "loop")
	a.endFunction()
}
