//go:build amd64 || arm64

// Command peers measures the lattice scheme side by side with Lattigo's multiparty BGV and packed
// threshold Paillier, on the same contributions, and checks that every total is exact.
//
//	go run ./experiments/peers
//
// journal/peers.md describes the method and the tuning of each peer.
package main

import (
	"flag"
	"fmt"
	"io"
	"log"
	"os"
	"runtime"
)

type options struct {
	repeatCount       int
	contributionCount int
	dimension         int
	paillierBits      int
	workerCount       int
}

func main() {
	log.SetFlags(0)
	var o options
	flag.IntVar(&o.repeatCount, "repeats", 3, "number of rounds, each with new keys and contributions")
	flag.IntVar(&o.contributionCount, "contributions", 256, fmt.Sprintf("contributions per round, at most %d", rosterSize))
	flag.IntVar(&o.dimension, "dimension", 4096, "values per slot")
	flag.IntVar(&o.paillierBits, "paillier-bits", 2048, "size of the Paillier modulus; 0 omits Paillier, which takes most of the time")
	flag.IntVar(&o.workerCount, "workers", min(8, runtime.GOMAXPROCS(0)), "Paillier key holders that decrypt concurrently")
	flag.Parse()
	if err := runBenchmark(o, os.Stdout, os.Stderr); err != nil {
		log.Fatal(err)
	}
}

func (o options) validate() error {
	switch {
	case o.repeatCount < 1 || o.workerCount < 1:
		return fmt.Errorf("-repeats is %d and -workers is %d, expected at least 1 each", o.repeatCount, o.workerCount)
	case o.contributionCount < 1 || o.contributionCount > rosterSize:
		return fmt.Errorf("-contributions is %d, expected 1 to %d", o.contributionCount, rosterSize)
	case o.paillierBits != 0 && (o.paillierBits < 256 || o.paillierBits%16 != 0):
		return fmt.Errorf("-paillier-bits is %d, expected 0 or a multiple of 16 from 256", o.paillierBits)
	}
	return nil
}

func runBenchmark(o options, output, progress io.Writer) error {
	if err := o.validate(); err != nil {
		return err
	}
	w, err := newWorkload(o)
	if err != nil {
		return err
	}
	var repeats [][]*recorder
	for repeat := range o.repeatCount {
		fmt.Fprintf(progress, "repeat %d of %d\n", repeat+1, o.repeatCount)
		recorders, err := w.runRound()
		if err != nil {
			return fmt.Errorf("repeat %d: %w", repeat+1, err)
		}
		repeats = append(repeats, recorders)
	}
	return writeReport(output, w, repeats)
}
