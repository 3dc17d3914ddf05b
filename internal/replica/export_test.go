package replica

// Kill stops the replica without handing over the leadership.
func (n *Node) Kill() {
	n.stop(errClosed)
	<-n.done
}
