package cli

import (
	"fmt"
	"io"
	"os"
	"strings"
)

const (
	clearLine        = "\r\x1b[K"
	progressBarWidth = 30
)

// progressBar occupies the last line of a terminal. Without an output, it does nothing.
type progressBar struct {
	output io.Writer
	line   string // on the screen
}

// newProgressBar returns a bar that is drawn only if output is a terminal.
func newProgressBar(output io.Writer) *progressBar {
	if file, ok := output.(*os.File); ok {
		if info, err := file.Stat(); err == nil && info.Mode()&os.ModeCharDevice != 0 {
			return &progressBar{output: output}
		}
	}
	return new(progressBar)
}

// drawProgress shows fraction, from 0 to 1, and activity.
func (b *progressBar) drawProgress(fraction float64, activity string) {
	b.replaceLine(fmt.Sprintf("[%-*s] %3d%% %s", progressBarWidth, strings.Repeat("#", int(fraction*progressBarWidth)), int(100*fraction), activity))
}

// erase must precede any other output.
func (b *progressBar) erase() { b.replaceLine("") }

func (b *progressBar) replaceLine(line string) {
	if b.output != nil && line != b.line {
		b.line = line
		_, _ = io.WriteString(b.output, clearLine+line) // the result does not depend on it
	}
}
