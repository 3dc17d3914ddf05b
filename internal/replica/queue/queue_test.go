package queue_test

import (
	"sync"
	"testing"

	"blindcohort/internal/replica/queue"
)

func TestItemsOfEachProducerArriveInOrder(t *testing.T) {
	const producerCount, itemCount = 4, 1000
	type item struct{ producer, number int }
	items, done := queue.New[item](), make(chan struct{})
	var group sync.WaitGroup
	for producer := range producerCount {
		group.Go(func() {
			for number := range itemCount {
				items.Push(item{producer, number})
			}
		})
	}
	var counts [producerCount]int
	for totalCount := 0; totalCount < producerCount*itemCount; {
		for _, next := range items.Wait(done) {
			if next.number != counts[next.producer] {
				t.Fatalf("received %+v, expected number %d", next, counts[next.producer])
			}
			counts[next.producer]++
			totalCount++
		}
	}
	group.Wait()
	close(done)
	if rest := items.Wait(done); rest != nil {
		t.Fatalf("Wait after done = %v, expected nil", rest)
	}
}
