package main

import (
	"errors"
	"fmt"
	"runtime"
	"sync"
)

// A task must keep to the cores that it is given, as taskset names them.
type task func(cores string) error

// inLanes splits the machine into lanes of at least so many cores, and gives each task in order to the next free one.
// A small machine is one lane.
func inLanes(width int, tasks []task) error {
	lanes := max(1, runtime.NumCPU()/width)
	width = runtime.NumCPU() / lanes
	free := make(chan string, lanes)
	for i := range lanes {
		free <- fmt.Sprintf("%d-%d", i*width, (i+1)*width-1)
	}
	errs := make([]error, len(tasks))
	var all sync.WaitGroup
	for i, run := range tasks {
		cores := <-free
		all.Go(func() {
			errs[i] = run(cores)
			free <- cores
		})
	}
	all.Wait()
	return errors.Join(errs...)
}
